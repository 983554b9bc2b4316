package blocklog

import (
	"maps"
	"slices"

	"nerova.example/ledger/internal/platform/vfs"
	"nerova.example/ledger/protocol"
)

const bucketDurationMs = 1000

func computeBucketNumber(timeMs uint64) uint64 { return timeMs / bucketDurationMs }

// computeWindowStart returns the earliest block time at which an ID with expiryMs can execute.
func computeWindowStart(expiryMs uint64) uint64 {
	return expiryMs - min(expiryMs, protocol.MaxValidityMs)
}

// computeRebuildStart returns the earliest block time of an ID that is pending after this record.
func (s *summary) computeRebuildStart() uint64 {
	return computeWindowStart(s.firstPendingBucket * bucketDurationMs)
}

// bucket holds the committed IDs that expire within the same second.
type bucket struct {
	table
	// referenceHeight is the height of any one entry.
	referenceHeight uint64
	// flushedLeafCount belongs to the writer. After a restart the bucket is written again from its
	// first leaf, and the duplicate entries change no result.
	flushedLeafCount int
}

// pendingIndex holds the buckets that are not yet completely written as runs.
type pendingIndex struct {
	seed    uint64
	runSize int
	buckets map[uint64]*bucket
}

func (p *pendingIndex) insertID(id *protocol.TransactionID, location Location) {
	number := computeBucketNumber(id.ExpiryMs())
	target := p.buckets[number]
	if target == nil {
		target = &bucket{table: newTable(p.estimateCapacity(number), 0), referenceHeight: location.Height}
		p.buckets[number] = target
	}
	target.insertEntry(newEntry(hashID(p.seed, id), location), p.runSize)
}

// insertResults inserts the IDs of consecutive results, of which the first is at location.
// It reads their home slots first, so that the cache misses overlap.
func (p *pendingIndex) insertResults(results []protocol.Result, location Location) {
	probes := make([]probe, 0, probeBatchSize)
	for batch := range slices.Chunk(results, probeBatchSize) {
		probes = probes[:0]
		for index := range batch {
			probes = p.appendProbe(probes, &batch[index].ID, index)
		}
		readHomeSlots(probes)
		for index := range batch {
			p.insertID(&batch[index].ID, location)
			location.Index++
		}
	}
}

// estimateCapacity sizes a new bucket for the IDs of an adjacent one, which under a steady load saves most rehashing.
func (p *pendingIndex) estimateCapacity(number uint64) int {
	capacity := minTableCapacity
	for _, adjacent := range [...]*bucket{p.buckets[number-1], p.buckets[number+1]} {
		for adjacent != nil && capacity < p.runSize && isOverloaded(adjacent.count, capacity) {
			capacity *= 2
		}
	}
	return capacity
}

// probeBatchSize is the number of lookups whose cache misses can overlap.
const probeBatchSize = 64

// probe is a lookup that has found its table but not yet read a slot.
type probe struct {
	source         *bucket
	home           *entry
	hash, homeHash uint64
	queryIndex     int
}

func (p *pendingIndex) appendProbe(probes []probe, id *protocol.TransactionID, queryIndex int) []probe {
	source := p.buckets[computeBucketNumber(id.ExpiryMs())]
	if source == nil {
		return probes
	}
	hash := hashID(p.seed, id)
	leaf := source.findLeaf(hash)
	return append(probes, probe{source: source, home: &leaf.slots[leaf.computeHomeIndex(hash)], hash: hash, queryIndex: queryIndex})
}

// readHomeSlots is a loop without branches, so that its reads overlap.
func readHomeSlots(probes []probe) {
	for index := range probes {
		probes[index].homeHash = probes[index].home.getHash()
	}
}

func appendCandidates(candidates []candidate, probes []probe, getID func(index int) protocol.TransactionID) []candidate {
	readHomeSlots(probes)
	for _, probe := range probes {
		if probe.homeHash == 0 || probe.homeHash > probe.hash {
			continue
		}
		for _, match := range probe.source.findEntries(probe.hash) {
			candidates = append(candidates, candidate{match.getLocation(probe.source.referenceHeight), getID(probe.queryIndex), probe.queryIndex})
		}
	}
	return candidates
}

func (p *pendingIndex) removeBucketsBelow(firstPendingBucket uint64) {
	maps.DeleteFunc(p.buckets, func(number uint64, _ *bucket) bool { return number < firstPendingBucket })
}

// selectFlush chooses the runs for the record at timeMs, oldest bucket first. Millions of IDs can
// expire at once, after an outage or by a client's choice, so the amount is limited. The limit
// exceeds addedCount, the IDs that this record adds, so a backlog always shrinks.
func (p *pendingIndex) selectFlush(timeMs uint64, addedCount int) indexFlush {
	flush := indexFlush{firstPendingBucket: computeBucketNumber(timeMs)}
	var expiredNumbers []uint64
	for number := range p.buckets {
		if number < flush.firstPendingBucket {
			expiredNumbers = append(expiredNumbers, number)
		}
	}
	slices.Sort(expiredNumbers)

	remainingCount := p.runSize + addedCount
	for _, number := range expiredNumbers {
		expired := p.buckets[number]
		for _, leaf := range expired.appendLeaves(nil)[expired.flushedLeafCount:] {
			if remainingCount <= 0 {
				flush.firstPendingBucket = number
				return flush
			}
			flush.runs = append(flush.runs, run{runHeader{number, p.seed, expired.referenceHeight}, leaf.collectEntries()})
			remainingCount -= leaf.count
			expired.flushedLeafCount++
		}
	}
	return flush
}

func (l *Log) rebuildIndex(v *view) (*pendingIndex, error) {
	index := &pendingIndex{seed: l.options.Seed, runSize: l.options.RunSize, buckets: map[uint64]*bucket{}}
	last := v.active.getLastSummary()
	err := l.walkBackward(v, v.getLastPosition(), func(at position) (bool, error) {
		record := at.getSummary()
		if record.timeMs < last.computeRebuildStart() {
			return false, nil
		}
		results, err := l.readEncodedResults(at)
		l.adviseBackwardScan(at)
		for resultIndex := range results.getCount() {
			if id := results.getID(resultIndex); computeBucketNumber(id.ExpiryMs()) >= last.firstPendingBucket {
				index.insertID(id, Location{record.height, resultIndex})
			}
		}
		return true, err
	})
	return index, err
}

// adviseBackwardScan starts to read the results of an earlier block, and evicts those at the
// position. The scan then reuses a few pages of the page cache instead of touching new ones.
func (l *Log) adviseBackwardScan(at position) {
	const readAheadCount, minSize = 8, 32 << 10
	if at.getSummary().sections[sectionResults].size < minSize {
		return
	}
	file, err := l.fs.Open(at.blockFile.path, vfs.ReadOnly)
	if err != nil {
		return
	}
	defer file.Close()
	adviseResults := func(record *summary, advice vfs.Advice) {
		if size := record.sections[sectionResults].size; size >= minSize {
			file.Advise(record.computeSectionOffset(sectionResults), int64(size), advice)
		}
	}
	if adviseResults(at.getSummary(), vfs.AdviseDontNeed); at.recordIndex >= readAheadCount {
		adviseResults(&at.blockFile.summaries[at.recordIndex-readAheadCount], vfs.AdviseWillNeed)
	}
}
