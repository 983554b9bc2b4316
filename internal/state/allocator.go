package state

import (
	"fmt"
	"math"
	"math/bits"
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

// allocator sweeps the file circularly, so that it reaches each region when the
// most pages there have been freed. If one sweep is not enough, the file grows.
type allocator struct {
	// reserved holds the pages that are readable or already allocated.
	reserved        pageSet
	cursor          uint32
	targetPageCount uint32
	hasWrapped      bool
}

// allocatePages sets r.page to the first of r.pageCount consecutive free pages.
func (a *allocator) allocatePages(r *extent) error {
	for freeCount := uint8(0); freeCount < r.pageCount; a.cursor++ {
		if a.cursor >= a.targetPageCount && !a.hasWrapped {
			a.cursor, a.hasWrapped, freeCount = 0, true, 0
		}
		if a.cursor == maxPageCount {
			return fmt.Errorf("page file has reached its maximum of %d pages", a.cursor)
		}
		if freeCount++; a.reserved.containsPage(a.cursor) {
			freeCount = 0
		}
	}
	r.page = a.cursor - uint32(r.pageCount)
	a.reserved.addPages(*r)
	return nil
}
