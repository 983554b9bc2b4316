package blocklog

import (
	"cmp"
	"errors"
	"slices"
	"sort"

	"nerova.example/ledger/protocol"
)

// resultsPerPointRead is about how many results a sequential read returns for the cost of one
// separate read.
const resultsPerPointRead = 256

// Location is the position of a committed transaction.
type Location struct {
	Height uint64
	Index  uint32
}

// candidate is an index entry with the hash of id, the queried ID at queryIndex.
type candidate struct {
	Location
	id         protocol.TransactionID
	queryIndex int
}

// FindTransaction locates id in any block whose results the log holds, also after its expiry.
func (l *Log) FindTransaction(id protocol.TransactionID) (location Location, isFound bool, err error) {
	matches, err := l.findIDs(1, func(int) protocol.TransactionID { return id })
	if len(matches) == 0 {
		return Location{}, false, err
	}
	return matches[0].Location, true, nil
}

// FindCachedTransaction is FindTransaction without a disk read if isCached confirms
// that a location from the in-memory index holds id.
func (l *Log) FindCachedTransaction(id protocol.TransactionID, isCached func(Location) bool) (location Location, isFound bool, err error) {
	_, candidates, expiredIndexes := l.searchPendingIndex(1, func(int) protocol.TransactionID { return id })
	if len(candidates)+len(expiredIndexes) == 0 {
		return Location{}, false, nil
	}
	if len(candidates) > 0 && isCached(candidates[0].Location) {
		return candidates[0].Location, true, nil
	}
	return l.FindTransaction(id)
}

// FindExecuted returns the ascending indexes of the transactions committed below belowHeight. An
// absent ID that had not expired at the last block costs no disk read. Each expired ID costs
// several, so check the expiry of untrusted transactions first.
func (l *Log) FindExecuted(transactions protocol.Transactions, belowHeight uint64) ([]int, error) {
	matches, err := l.findIDs(len(transactions), func(index int) protocol.TransactionID { return transactions[index].ID() })
	var indexes []int
	for _, match := range matches {
		if match.Height < belowHeight {
			indexes = append(indexes, match.queryIndex)
		}
	}
	slices.Sort(indexes)
	return slices.Compact(indexes), err
}

// CoversValidityWindow reports whether committed time has passed the expiry of id and the log
// holds the results of every block in which id could have executed.
func (l *Log) CoversValidityWindow(id protocol.TransactionID) bool {
	v := l.view.Load()
	return v.active.getLastSummary().timeMs > id.ExpiryMs() && v.coverageStartMs <= computeWindowStart(id.ExpiryMs())
}

func (l *Log) findIDs(count int, getID func(index int) protocol.TransactionID) ([]candidate, error) {
	return readConsistently(l, func() ([]candidate, error) {
		v, candidates, expiredIndexes := l.searchPendingIndex(count, getID)
		for _, queryIndex := range expiredIndexes {
			locations, err := l.searchRuns(v, getID(queryIndex))
			if err != nil {
				return nil, err
			}
			for _, location := range locations {
				candidates = append(candidates, candidate{location, getID(queryIndex), queryIndex})
			}
		}
		return l.confirmCandidates(v, candidates)
	})
}

// searchPendingIndex also returns the view that it searched, and the queries whose buckets are
// on disk in that view.
func (l *Log) searchPendingIndex(
	count int, getID func(index int) protocol.TransactionID,
) (v *view, candidates []candidate, expiredIndexes []int) {
	l.indexMutex.RLock()
	defer l.indexMutex.RUnlock()
	v = l.view.Load()
	firstPendingBucket := v.active.getLastSummary().firstPendingBucket
	probes := make([]probe, 0, probeBatchSize)
	for queryIndex := range count {
		if id := getID(queryIndex); computeBucketNumber(id.ExpiryMs()) >= firstPendingBucket {
			probes = l.index.appendProbe(probes, &id, queryIndex)
		} else {
			expiredIndexes = append(expiredIndexes, queryIndex)
		}
		if len(probes) == probeBatchSize {
			candidates, probes = appendCandidates(candidates, probes, getID), probes[:0]
		}
	}
	// Append indexes a record before it is durable.
	isUnpublished := func(found candidate) bool { return found.Height > v.getHeight() }
	return v, slices.DeleteFunc(appendCandidates(candidates, probes, getID), isUnpublished), expiredIndexes
}

// confirmCandidates keeps the candidates whose location stores their ID, in order of height.
func (l *Log) confirmCandidates(v *view, candidates []candidate) (confirmed []candidate, err error) {
	slices.SortFunc(candidates, func(a, b candidate) int { return cmp.Compare(a.Height, b.Height) })
	for len(candidates) > 0 {
		height := candidates[0].Height
		group := candidates[:sort.Search(len(candidates), func(index int) bool { return candidates[index].Height > height })]
		candidates = candidates[len(group):]

		at, err := l.findHeight(v, height)
		if errors.Is(err, ErrPruned) {
			continue // A run outlives the earlier block files to which it refers.
		} else if err != nil {
			return nil, err
		}
		if group, err = l.confirmInBlock(at, group); err != nil {
			return nil, err
		}
		confirmed = append(confirmed, group...)
	}
	return confirmed, nil
}

// confirmInBlock accepts a match from an unverified read, because corruption cannot produce the
// queried ID. It rejects a candidate only on verified bytes: a false "absent" would let a
// transaction execute twice.
func (l *Log) confirmInBlock(at position, group []candidate) ([]candidate, error) {
	isSparse := len(group)*resultsPerPointRead*protocol.ResultSize < int(at.getSummary().sections[sectionResults].size)
	if isSparse && !slices.ContainsFunc(group, func(c candidate) bool {
		stored, err := l.readUnverifiedRange(at, sectionResults, computeResultOffset(c.Index), protocol.TransactionIDSize)
		return err != nil || protocol.TransactionID(stored) != c.id
	}) {
		return group, nil
	}
	results, err := l.readEncodedResults(at)
	return slices.DeleteFunc(group, func(c candidate) bool {
		return c.Index >= results.getCount() || *results.getID(c.Index) != c.id
	}), err
}

// encodedResults gives access to the IDs of a results section without decoding it.
type encodedResults []byte

func (l *Log) readEncodedResults(at position) (encodedResults, error) {
	return l.readSections(at, sectionResults, sectionResults)
}

func computeResultOffset(index uint32) int { return 4 + int(index)*protocol.ResultSize }

func (r encodedResults) getCount() uint32 { return uint32(max(len(r)-4, 0) / protocol.ResultSize) }

func (r encodedResults) getID(index uint32) *protocol.TransactionID {
	return (*protocol.TransactionID)(r[computeResultOffset(index):])
}
