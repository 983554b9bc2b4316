package blocklog

import (
	"encoding/binary"
	"slices"
	"sort"

	"nerova.example/ledger/internal/platform/vfs/checksum"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
)

// pageEntryCount gives pages of 4 KiB with their checksum.
const pageEntryCount = 341

type runHeader struct {
	bucketNumber    uint64
	seed            uint64
	referenceHeight uint64
}

// run is all or part of an expired bucket, in hash order.
type run struct {
	runHeader
	entries []entry
}

// indexFlush is the part of the index that one record stores.
type indexFlush struct {
	runs               []run
	firstPendingBucket uint64
}

func computePageCount(entryCount int) int { return (entryCount + pageEntryCount - 1) / pageEntryCount }

func computePagesSize(entryCount int) int {
	return entryCount*entrySize + computePageCount(entryCount)*checksum.Size
}

func (f indexFlush) encodeDirectory(w *codec.Writer) {
	for _, flushed := range f.runs {
		w.Uint64(flushed.bucketNumber)
		w.Uint64(flushed.seed)
		w.Uint64(flushed.referenceHeight)
		w.Uint32(uint32(len(flushed.entries)))
		for page := range slices.Chunk(flushed.entries, pageEntryCount) {
			w.Uint64(page[0].getHash())
		}
	}
}

func (f indexFlush) encodePages(w *codec.Writer) {
	for _, flushed := range f.runs {
		for page := range slices.Chunk(flushed.entries, pageEntryCount) {
			start := len(*w)
			for _, stored := range page {
				w.Uint64(uint64(stored.high)<<32 | uint64(stored.middle))
				w.Uint32(stored.low)
			}
			w.Uint32(checksum.Compute((*w)[start:]))
		}
	}
}

// storedRun is one element of a record's run directory.
type storedRun struct {
	runHeader
	entryCount int
	// pagesOffset is relative to the record's run pages.
	pagesOffset int
	// firstHashes holds the encoded first hash of each page.
	firstHashes []byte
}

func readRunDirectory(r *codec.Reader) []storedRun {
	var runs []storedRun
	for pagesOffset := 0; r.Len() > 0; {
		stored := storedRun{runHeader: runHeader{r.Uint64(), r.Uint64(), r.Uint64()}, entryCount: int(r.Uint32()), pagesOffset: pagesOffset}
		stored.firstHashes = r.Fixed(8 * computePageCount(stored.entryCount))
		pagesOffset += computePagesSize(stored.entryCount)
		runs = append(runs, stored)
	}
	return runs
}

// countPagesBelow returns the number of pages whose first hash is below hash.
func (r *storedRun) countPagesBelow(hash uint64) int {
	return sort.Search(len(r.firstHashes)/8, func(index int) bool { return binary.BigEndian.Uint64(r.firstHashes[8*index:]) >= hash })
}

// findBucketEnd returns the record that completed a written bucket, unless it is pruned.
func (l *Log) findBucketEnd(v *view, bucketNumber uint64) (end position, isHeld bool, err error) {
	blockFileIndex := sort.Search(len(v.names), func(index int) bool { return v.names[index].firstPendingBucket > bucketNumber }) - 1
	if blockFileIndex < 0 {
		return position{}, false, nil
	}
	found, err := l.loadBlockFile(v, blockFileIndex)
	if err != nil {
		return position{}, false, err
	}
	recordIndex := sort.Search(len(found.summaries), func(index int) bool { return found.summaries[index].firstPendingBucket > bucketNumber })
	if recordIndex == len(found.summaries) {
		if v.allowsGapBefore(blockFileIndex + 1) {
			return position{}, false, nil
		}
		return position{}, false, newCorruptionError(found.path, "the block file after this one is missing")
	}
	return position{blockFileIndex, found, recordIndex}, true, nil
}

// searchRuns returns the candidate locations of an ID whose bucket is completely written.
func (l *Log) searchRuns(v *view, id protocol.TransactionID) (locations []Location, err error) {
	bucketNumber := computeBucketNumber(id.ExpiryMs())
	end, isHeld, err := l.findBucketEnd(v, bucketNumber)
	if !isHeld {
		return nil, err
	}
	err = l.walkBackward(v, end, func(at position) (bool, error) {
		record := at.getSummary()
		isPartialFlush := record.firstPendingBucket == bucketNumber && computeBucketNumber(record.timeMs) > bucketNumber
		if at != end && !isPartialFlush {
			return false, nil
		}
		runs, err := decodeSectionsAt(l, at, sectionRunDirectory, sectionRunDirectory, readRunDirectory)
		for index := 0; index < len(runs) && err == nil; index++ {
			if stored := &runs[index]; stored.bucketNumber == bucketNumber {
				locations, err = l.appendRunMatches(locations, at, stored, hashID(stored.seed, &id))
			}
		}
		return true, err
	})
	return locations, err
}

func (l *Log) appendRunMatches(locations []Location, at position, stored *storedRun, hash uint64) ([]Location, error) {
	endPage := stored.countPagesBelow(hash + 1)
	for pageIndex := max(stored.countPagesBelow(hash)-1, 0); pageIndex < endPage; pageIndex++ {
		precedingCount := pageIndex * pageEntryCount
		encoded, err := l.readUnverifiedRange(at, sectionRunPages,
			stored.pagesOffset+computePagesSize(precedingCount), computePagesSize(min(stored.entryCount-precedingCount, pageEntryCount)))
		if err != nil {
			return nil, err
		}
		page, isValid := checksum.Strip(encoded)
		if !isValid {
			return nil, newCorruptionError(at.blockFile.path, "checksum mismatch in a run page of block %d", at.getSummary().height)
		}
		for fields := range slices.Chunk(page, entrySize) {
			decoded := entry{binary.BigEndian.Uint32(fields), binary.BigEndian.Uint32(fields[4:]), binary.BigEndian.Uint32(fields[8:])}
			if decoded.getHash() == hash {
				locations = append(locations, decoded.getLocation(stored.referenceHeight))
			}
		}
	}
	return locations, nil
}
