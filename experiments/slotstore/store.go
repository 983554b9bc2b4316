package main

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"

	"nerova.example/ledger/internal/platform/parallel"
	"nerova.example/ledger/internal/platform/vfs"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/trie"
)

const (
	entrySize     = protocol.HashSize + 1 + protocol.AmountSize
	maxEntryCount = trie.MaxLeafSize / entrySize
	sectorSize    = 512
	maxReadSize   = 4096 + sectorSize
	batchSize     = 160
	// groupSize slots are below one stored inner hash.
	groupSize = 8
	// A stripe is the unit of the sweep. Its slots are consecutive and unpadded.
	stripeSlotCount = 256
	stripeSize      = 768 << 10
	// changesPerSweep changes of a slot are in memory, on average, when the sweep rewrites it.
	changesPerSweep = 4
	// journalSizePerChange covers a journal record and its share of the periodic image.
	journalSizePerChange = 80 + 362
)

// slot is the subtree under one key prefix.
type slot struct {
	hash protocol.Hash
	// lastDelta is an index in slotStore.deltas, where 0 is no delta.
	offsetInStripe, lastDelta, entryCount uint32
}

type delta struct {
	previous, entryIndex uint32
	amount               int32
}

// slotStore keeps hashes and deltas in memory. It has no cache, views, splits or recovery.
type slotStore struct {
	pages, journal vfs.File
	slots          []slot
	// innerHashes is a binary heap, from index 1, whose leaves are the groups.
	innerHashes []protocol.Hash
	// deltas is a ring that outlasts one sweep.
	deltas                        []delta
	changeCount, sweptStripeCount int
}

func (s *slotStore) importSlots(slotCount int) error {
	s.slots, s.innerHashes, s.deltas = make([]slot, slotCount), make([]protocol.Hash, 2*slotCount/groupSize), make([]delta, (changesPerSweep+1)*slotCount)
	return parallel.ForEachRange(slotCount/stripeSlotCount, 1, func(start, end int) (err error) {
		buffer, random := vfs.NewAlignedBuffer(stripeSize), rand.NewChaCha8([32]byte{byte(start)})
		for stripe := start; stripe < end && err == nil; stripe++ {
			_, _ = random.Read(buffer)
			offset := 0
			for index := stripe * stripeSlotCount; index < (stripe+1)*stripeSlotCount; index++ {
				entryCount := max(1, min(int(58+7.6*rand.NormFloat64()), maxEntryCount))
				s.slots[index] = slot{hash: trie.ComputeLeafHash(buffer[offset:][:entryCount*entrySize]), offsetInStripe: uint32(offset), entryCount: uint32(entryCount)}
				offset += entryCount * entrySize
			}
			_, err = s.pages.WriteAt(buffer, int64(stripe)*stripeSize)
		}
		return err
	})
}

// commitBlock changes one balance in each slot of slotIndexes, which is sorted and unique.
func (s *slotStore) commitBlock(slotIndexes []int) error {
	err := parallel.ForEachRange(len(slotIndexes), batchSize, func(start, end int) (err error) {
		buffer := vfs.NewAlignedBuffer(batchSize * maxReadSize)
		for ; start < end && err == nil; start += batchSize {
			err = s.changeSlots(slotIndexes[start:min(start+batchSize, end)], s.changeCount+start, buffer)
		}
		return err
	})
	s.changeCount += len(slotIndexes)
	s.updateInnerHashes(slotIndexes)
	_, journalErr := s.journal.WriteAt(vfs.NewAlignedBuffer(len(slotIndexes)*journalSizePerChange&^4095), 0)
	return cmp.Or(err, journalErr, s.journal.Sync(), s.sweepStripes())
}

func (s *slotStore) changeSlots(slotIndexes []int, firstChange int, buffer []byte) error {
	requests, leaves := make([]vfs.Request, len(slotIndexes)), make([][]byte, len(slotIndexes))
	for position, index := range slotIndexes {
		offset, size := index/stripeSlotCount*stripeSize+int(s.slots[index].offsetInStripe), int(s.slots[index].entryCount)*entrySize
		sectors := buffer[position*maxReadSize:][:(offset%sectorSize+size+sectorSize-1)&^(sectorSize-1)]
		requests[position], leaves[position] = vfs.Request{Buffer: sectors, Offset: int64(offset &^ (sectorSize - 1))}, sectors[offset%sectorSize:][:size]
	}
	vfs.ReadBatch(s.pages, requests)
	stripes, firstStripes := make([][]byte, 0, 8*len(leaves)), make([]int, len(leaves)+1)
	for position, leaf := range leaves {
		s.applyDeltas(leaf, s.slots[slotIndexes[position]].lastDelta)
		stripes = slices.AppendSeq(stripes, slices.Chunk(leaf, trie.StripeSize))
		firstStripes[position+1] = len(stripes)
	}
	stripeHashes := computeHashes(protocol.DomainStateStripe, stripes)
	changedStripes, changedIndexes := make([][]byte, len(leaves)), make([]int, len(leaves))
	for position, hash := range computeLeafHashes(stripeHashes, firstStripes) {
		changed := &s.slots[slotIndexes[position]]
		if hash != changed.hash {
			return cmp.Or(requests[position].Err, fmt.Errorf("slot %d has hash %s, expected %s", slotIndexes[position], hash, changed.hash))
		}
		added := delta{previous: changed.lastDelta, entryIndex: rand.Uint32N(changed.entryCount), amount: 1 + rand.Int32N(100)}
		changed.lastDelta = uint32(1 + (firstChange+position)%(len(s.deltas)-1))
		s.deltas[changed.lastDelta] = added
		changedIndexes[position] = firstStripes[position] + added.applyTo(leaves[position])/trie.StripeSize
		changedStripes[position] = stripes[changedIndexes[position]]
	}
	for position, hash := range computeHashes(protocol.DomainStateStripe, changedStripes) {
		stripeHashes[changedIndexes[position]] = hash
	}
	for position, hash := range computeLeafHashes(stripeHashes, firstStripes) {
		s.slots[slotIndexes[position]].hash = hash
	}
	return nil
}

// applyTo changes only the last byte of a balance, and returns its offset.
func (d delta) applyTo(leaf []byte) int {
	offset := int(d.entryIndex+1)*entrySize - 1
	leaf[offset] += byte(d.amount)
	return offset
}

func (s *slotStore) applyDeltas(leaf []byte, index uint32) {
	for ; index != 0; index = s.deltas[index].previous {
		s.deltas[index].applyTo(leaf)
	}
}

func computeHashes(domain protocol.Domain, messages [][]byte) []protocol.Hash {
	hashes := make([]protocol.Hash, len(messages))
	protocol.ComputeHashes(domain, messages, hashes)
	return hashes
}

func computeLeafHashes(stripeHashes []protocol.Hash, firstStripes []int) []protocol.Hash {
	joined, messages := make([]byte, 0, len(stripeHashes)*protocol.HashSize), make([][]byte, len(firstStripes)-1)
	for index := range stripeHashes {
		joined = append(joined, stripeHashes[index][:]...)
	}
	for index := range messages {
		messages[index] = joined[firstStripes[index]*protocol.HashSize : firstStripes[index+1]*protocol.HashSize]
	}
	return computeHashes(protocol.DomainStateLeaf, messages)
}

func (s *slotStore) updateInnerHashes(slotIndexes []int) {
	nodes, groupCount := make([]int, len(slotIndexes)), len(s.innerHashes)/2
	for position, index := range slotIndexes {
		nodes[position] = groupCount + index/groupSize
	}
	var hashes []protocol.Hash
	for nodes = slices.Compact(nodes); nodes[0] > 0; nodes = slices.Compact(nodes) {
		for batch := range slices.Chunk(nodes, batchSize) {
			for hashes = s.appendChildHashes(hashes[:0], batch); len(hashes) > len(batch); hashes = hashes[:len(hashes)/2] {
				protocol.ComputePairHashes(protocol.DomainStateNode, hashes, hashes[:len(hashes)/2])
			}
			for position, node := range batch {
				s.innerHashes[node], batch[position] = hashes[position], node/2
			}
		}
	}
}

func (s *slotStore) appendChildHashes(hashes []protocol.Hash, nodes []int) []protocol.Hash {
	for _, node := range nodes {
		if group := node - len(s.innerHashes)/2; group < 0 {
			hashes = append(hashes, s.innerHashes[2*node:][:2]...)
		} else {
			for index := range groupSize {
				hashes = append(hashes, s.slots[group*groupSize+index].hash)
			}
		}
	}
	return hashes
}

// sweepStripes overwrites each stripe, where a store that survives crashes would write a free one.
func (s *slotStore) sweepStripes() error {
	buffer := vfs.NewAlignedBuffer(stripeSize)
	for ; s.sweptStripeCount < s.changeCount/changesPerSweep/stripeSlotCount; s.sweptStripeCount++ {
		stripe := s.sweptStripeCount % (len(s.slots) / stripeSlotCount)
		if _, err := s.pages.ReadAt(buffer, int64(stripe)*stripeSize); err != nil {
			return err
		}
		for index := range stripeSlotCount {
			swept := &s.slots[stripe*stripeSlotCount+index]
			s.applyDeltas(buffer[swept.offsetInStripe:], swept.lastDelta)
			swept.lastDelta = 0
		}
		if _, err := s.pages.WriteAt(buffer, int64(stripe)*stripeSize); err != nil {
			return err
		}
	}
	return s.pages.Sync()
}
