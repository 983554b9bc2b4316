package lanes

import (
	"cmp"
	"slices"

	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/protocol"
)

const (
	// MaxRegions bounds the copies that an owner sends, and the lanes of a term.
	MaxRegions = 8
	// maxGroupSize bounds the copies that a relay sends to the members of its group.
	maxGroupSize = 32
	// A set with fewer than minRegions regions is divided into up to splitRegionCount parts of
	// at least minSplitSize validators, so that no single owner carries all traffic.
	minRegions       = 2
	splitRegionCount = 5
	minSplitSize     = 4
	// assignedCount validators of a region may cut batches. If a third of the set is down, all are in one term of 27.
	assignedCount = 3
)

// region holds validator indexes. Its groups partition its members.
type region struct {
	members []uint16
	// firstGroup and groupCount locate its groups in Layout.groups.
	firstGroup, groupCount int
	// owners holds the owner of its lane, and then the standbys.
	owners []uint16
}

// Layout assigns the lanes and the relay groups of one term. It is immutable, and
// is computed from committed state alone, so every validator has the same one.
type Layout struct {
	term       uint64
	validators *protocol.ValidatorSet
	regions    []region
	groups     [][]uint16
	// regionOf and groupOf are indexed by validator.
	regionOf, groupOf []int
}

// A term's number holds a period of block time above termShift, and a count of membership changes below.
const (
	termPeriodMs = 10_000
	termShift    = 16
)

// ListTerms returns the terms that are open after a block with timeMs, for the membership with changeCount. The first is
// for new transactions. The previous one stays open until its batches have committed, and peers may enter the next earlier.
func ListTerms(timeMs, changeCount uint64) [3]uint64 {
	current := timeMs/termPeriodMs<<termShift | changeCount%(1<<termShift)
	return [...]uint64{current, current - 1<<termShift, current + 1<<termShift}
}

// NewLayout returns the layout of term. regionNames is nil or has the region of each validator, which may be empty.
func NewLayout(term uint64, validators *protocol.ValidatorSet, regionNames []string) *Layout {
	count := validators.Len()
	assertInvariant(regionNames == nil || len(regionNames) == count, "regionNames has %d entries for %d validators", len(regionNames), count)
	layout := &Layout{term: term, validators: validators, regionOf: make([]int, count), groupOf: make([]int, count)}
	for regionIndex, members := range partitionRegions(count, regionNames) {
		added := region{members: members, firstGroup: len(layout.groups), groupCount: (len(members) + maxGroupSize - 1) / maxGroupSize}
		for rank := range min(assignedCount, len(members)) {
			// The first standby of one term is the owner of the next.
			added.owners = append(added.owners, members[(term>>termShift+uint64(rank))%uint64(len(members))])
		}
		for _, group := range splitEvenly(members, added.groupCount) {
			for _, index := range group {
				layout.regionOf[index], layout.groupOf[index] = regionIndex, len(layout.groups)
			}
			layout.groups = append(layout.groups, group)
		}
		layout.regions = append(layout.regions, added)
	}
	return layout
}

// partitionRegions returns the members of each region, largest first. The smallest regions beyond MaxRegions form one.
func partitionRegions(count int, regionNames []string) (regions [][]uint16) {
	indexByName := map[string]int{}
	for index := range count {
		name := ""
		if regionNames != nil {
			name = regionNames[index]
		}
		if _, exists := indexByName[name]; !exists {
			indexByName[name], regions = len(regions), append(regions, nil)
		}
		regions[indexByName[name]] = append(regions[indexByName[name]], uint16(index))
	}
	if len(regions) < minRegions {
		return splitEvenly(regions[0], min(splitRegionCount, max(1, count/minSplitSize)))
	}
	slices.SortStableFunc(regions, func(a, b []uint16) int { return cmp.Compare(len(b), len(a)) })
	if len(regions) > MaxRegions {
		return append(regions[:MaxRegions-1], slices.Concat(regions[MaxRegions-1:]...))
	}
	return regions
}

func splitEvenly(members []uint16, partCount int) (parts [][]uint16) {
	for part := range partCount {
		parts = append(parts, members[part*len(members)/partCount:(part+1)*len(members)/partCount])
	}
	return parts
}

// Term returns the number of the term.
func (l *Layout) Term() uint64 { return l.term }

// ListOwners returns the owner of each region's lane, without the standbys.
func (l *Layout) ListOwners() (owners []uint16) {
	for _, region := range l.regions {
		owners = append(owners, region.owners[0])
	}
	return owners
}

func (l *Layout) getKey(index uint16) protocol.PublicKey {
	return l.validators.At(int(index)).PublicKey
}

func (l *Layout) isAssigned(index uint16) bool {
	return slices.Contains(l.regions[l.regionOf[index]].owners, index)
}

// chooseRelays returns a relay for each group. Consecutive batches rotate through the live members, and the
// lanes start at different offsets. An owner's uplink is already full, so it relays only if nobody else can.
// Those for which isSlow holds are skipped if at least a third remains, so that a few prompt relays do not get all of the work.
func (l *Layout) chooseRelays(owner uint16, sequence uint32, peers Peers, isSlow func(protocol.PublicKey) bool) []uint16 {
	relays := make([]uint16, len(l.groups))
	for groupIndex, group := range l.groups {
		live := slices.DeleteFunc(slices.Clone(group), func(index uint16) bool { return index != owner && !peers.IsLive(l.getKey(index)) })
		others := slices.DeleteFunc(slices.Clone(live), func(index uint16) bool {
			return index == owner || index == l.regions[l.regionOf[index]].owners[0]
		})
		prompt := slices.DeleteFunc(slices.Clone(others), func(index uint16) bool { return isSlow(l.getKey(index)) })
		if 3*len(prompt) < len(others) {
			prompt = nil
		}
		for _, candidates := range [][]uint16{group, live, others, prompt} {
			if len(candidates) > 0 {
				relays[groupIndex] = candidates[(int(sequence)+l.regionOf[owner]*len(candidates)/len(l.regions))%len(candidates)]
			}
		}
	}
	return relays
}

// hasValidRelays reports whether header names one member of each group. Hence no
// owner can make a validator receive a batch from more than one correct relay.
func (l *Layout) hasValidRelays(header *wire.BatchHeader) bool {
	if len(header.Relays) != len(l.groups) {
		return false
	}
	for groupIndex, relay := range header.Relays {
		if int(relay) >= len(l.groupOf) || l.groupOf[relay] != groupIndex {
			return false
		}
	}
	return true
}

// listRecipients returns the children of sender in the tree of a batch. The owner sends to one relay
// in each region, that relay to the region's other relays, and each relay to its group.
func (l *Layout) listRecipients(header *wire.BatchHeader, sender uint16) (recipients []uint16) {
	for _, region := range l.regions {
		relays := header.Relays[region.firstGroup:][:region.groupCount]
		entry := relays[int(header.Sequence)%len(relays)]
		switch sender {
		case entry:
			recipients = append(recipients, relays...)
		case header.Lane.Owner:
			recipients = append(recipients, entry)
		}
	}
	if groupIndex := l.groupOf[sender]; header.Relays[groupIndex] == sender {
		// The first recipient rotates, so that no member is always the last.
		group := l.groups[groupIndex]
		start := slices.Index(group, sender)
		recipients = slices.Concat(recipients, group[start:], group[:start])
	}
	return slices.DeleteFunc(recipients, func(index uint16) bool { return index == sender || index == header.Lane.Owner })
}

func (l *Layout) hasMember(key protocol.PublicKey) bool {
	_, isMember := l.validators.FindIndex(key)
	return isMember
}

// ListFirstRelays returns the first member of each group, which a batch of any owner may name as its relays.
func (l *Layout) ListFirstRelays() (relays []uint16) {
	for _, group := range l.groups {
		relays = append(relays, group[0])
	}
	return relays
}
