package state

import (
	"fmt"
	"math"
	"math/bits"

	"nerova.example/ledger/protocol/codec"
)

// pageSet is a bitmap of page numbers that grows as needed.
type pageSet []uint64

func (s *pageSet) containsPage(page uint32) bool {
	return int(page/64) < len(*s) && (*s)[page/64]&(1<<(page%64)) != 0
}

func (s *pageSet) growTo(wordCount int) {
	if wordCount > len(*s) {
		*s = append(*s, make(pageSet, wordCount-len(*s))...)
	}
}

func (s *pageSet) addPages(r extent) {
	for page := r.page; page < r.page+uint32(r.pageCount); page++ {
		s.growTo(int(page/64) + 1)
		(*s)[page/64] |= 1 << (page % 64)
	}
}

func (s *pageSet) removePages(r extent) {
	for page := r.page; page < r.page+uint32(r.pageCount) && int(page/64) < len(*s); page++ {
		(*s)[page/64] &^= 1 << (page % 64)
	}
}

func (s *pageSet) addSet(other pageSet) {
	s.growTo(len(other))
	for index, word := range other {
		(*s)[index] |= word
	}
}

func (s *pageSet) countPages() (pageCount int64) {
	for _, word := range *s {
		pageCount += int64(bits.OnesCount64(word))
	}
	return pageCount
}

func (s *pageSet) encodeTo(w *codec.Writer) {
	w.Uint32(uint32(len(*s)))
	for _, word := range *s {
		w.Uint64(word)
	}
}

func readPageSet(r *codec.Reader) pageSet {
	return codec.ReadList(r, maxPageCount/64, 8, (*codec.Reader).Uint64)
}

const (
	// maxPageCount leaves room for the last node's pages below 2^32.
	maxPageCount = math.MaxUint32 - math.MaxUint8

	// Free pages are what makes writes consecutive, so the file grows before pages
	// are reused: by the live size over slackLiveDivisor, by maxSlackSize, or by the
	// free disk space over slackDiskDivisor, whichever is least.
	slackLiveDivisor = 2
	maxSlackSize     = 16 << 30
	slackDiskDivisor = 4
)

// computeTargetPageCount returns the file size in pages at which allocation
// returns to the first page.
func computeTargetPageCount(liveSize, fileSize, availableSize int64) uint32 {
	freeSize := min(availableSize, maxSlackSize*slackDiskDivisor) + fileSize - liveSize
	slackSize := min(liveSize/slackLiveDivisor, maxSlackSize, freeSize/slackDiskDivisor)
	return uint32(min(max(fileSize, liveSize+slackSize)/pageSize, maxPageCount))
}

// sweep visits the pages from start to end circularly, so that it reaches each
// when the most pages around it have been freed.
type sweep struct {
	start, end, cursor uint32
	hasWrapped         bool
}

// findFreePages sets r.page to the first of r.pageCount consecutive pages outside
// reserved. It fails when it reaches the end for the second time.
func (s *sweep) findFreePages(r *extent, reserved *pageSet) (isFound bool) {
	for freeCount := uint8(0); freeCount < r.pageCount; s.cursor++ {
		if (s.cursor < s.start || s.cursor >= s.end) && !s.hasWrapped {
			s.cursor, s.hasWrapped, freeCount = s.start, true, 0
		}
		if s.cursor >= s.end {
			return false
		}
		if freeCount++; reserved.containsPage(s.cursor) {
			freeCount = 0
		}
	}
	r.page = s.cursor - uint32(r.pageCount)
	return true
}

// allocator assigns the pages of one savepoint. If one sweep is not enough, the file grows.
type allocator struct {
	// reserved holds the pages that are readable or already allocated.
	reserved pageSet
	// branches may be empty. What does not fit there goes to the general sweep.
	general, branches sweep
}

// separateBranches gives branches the end of the file. They are replaced far sooner
// than leaves, so without leaves between them their free pages are consecutive.
func (a *allocator) separateBranches(livePageCount, cursor uint32) {
	branchCount, end := livePageCount/(maxChildCount/2), a.general.end
	a.general.end -= min(2*branchCount, (branchCount+end-livePageCount)/2)
	a.branches = sweep{start: a.general.end, end: end, cursor: cursor}
}

func (a *allocator) allocatePages(r *extent, isLeaf bool) error {
	isFound := !isLeaf && a.branches.findFreePages(r, &a.reserved) || a.general.findFreePages(r, &a.reserved)
	if !isFound {
		if a.general.end = maxPageCount; !a.general.findFreePages(r, &a.reserved) {
			return fmt.Errorf("page file has reached its maximum of %d pages", a.general.end)
		}
	}
	a.reserved.addPages(*r)
	return nil
}
