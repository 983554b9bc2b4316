package sim

import (
	"cmp"
	"slices"
	"time"

	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/protocol"
)

type servedBlock struct {
	source *host
	height uint64
}

// interceptDownload counts each downloaded block, and delivers it itself if DownloadDelay is set.
func (f *fleet) interceptDownload(source, destination *host, message wire.Message) (isIntercepted bool) {
	block, isBlock := message.(wire.Block)
	if !isBlock {
		return false
	}
	served := servedBlock{source, block.Block.Header.Height}
	f.copyCounts[served]++
	f.measured.MaxCopyCount = max(f.measured.MaxCopyCount, f.copyCounts[served])
	recipient := destination.process
	if f.DownloadDelay == 0 || recipient == nil {
		return false
	}
	f.scheduleAfter(f.getRoundTrip(source, destination)/2+f.DownloadDelay, func() {
		recipient.postEvent(func() { recipient.receiveMessage(source, message) })
	})
	return true
}

// selectFailedRegions marks FailedCount hosts, in the order of regionNames. A BitRate limits their links from now on.
func (f *fleet) selectFailedRegions() {
	byRegion := slices.SortedStableFunc(slices.Values(f.hosts), func(a, b *host) int { return cmp.Compare(a.region, b.region) })
	for _, target := range byRegion[:f.FailedCount] {
		f.isFailed[target.index] = true
		if f.BitRate != 0 {
			f.limitBitRates(target, f.BitRate, f.BitRate, f.LoadDuration)
		}
	}
}

// recordRejoin notes the first prevote that a failed validator sends after its return, for a height that no node has committed.
func (f *fleet) recordRejoin(source *host, message wire.Message) {
	if !f.isFailed[source.index] || f.rejoinedAt[source.index] != 0 || f.now < f.faultAt+f.OutageDuration {
		return
	}
	vote, _ := extractVote(message)
	if bundle, isBundle := message.(wire.Bundle); isBundle {
		selfIndex, _ := f.ledger.system.Validators.FindIndex(source.key.PublicKey())
		for bundled := range bundle.AllVotes {
			if int(bundled.ValidatorIndex) == selfIndex {
				vote = bundled
			}
		}
	}
	if vote.Type == protocol.VotePrevote && vote.Height > f.ledger.header.Height {
		f.rejoinedAt[source.index] = f.now
		f.addTimelineEntry("  %s votes again, at height %d", source, vote.Height)
	}
}

// measureRejoin counts a validator that never votes again with the time until the end of the run.
func (f *fleet) measureRejoin() (median, maximum time.Duration) {
	var durations []time.Duration
	for index, rejoinedAt := range f.rejoinedAt {
		if f.isFailed[index] {
			durations = append(durations, max(0, cmp.Or(rejoinedAt, f.now)-f.faultAt-f.OutageDuration))
		}
	}
	if len(durations) == 0 {
		return 0, 0
	}
	slices.Sort(durations)
	return durations[len(durations)/2], durations[len(durations)-1]
}
