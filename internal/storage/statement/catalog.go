package statement

import (
	"cmp"
	"iter"
	"slices"
	"sync"
)

// scanFunc is the scanKeys method of a table or a memtable.
type scanFunc func(lowerBound, upperBound positionKey) iter.Seq2[positionKey, error]

// catalog records which heights are indexed: those of its tables and its memtable, and no others.
type catalog struct {
	mutex sync.Mutex
	// tables are disjoint and in increasing order of height.
	tables []*table
	recent memtable
}

// findScanner returns the part that covers height, or nil, and its last height.
func (c *catalog) findScanner(height uint64) (scan scanFunc, lastHeight uint64) {
	if t, recent := c.findTable(height); t != nil {
		return t.scanKeys, t.last
	} else if recent.contains(height) {
		return recent.scanKeys, recent.last
	}
	return nil, 0
}

// findTable returns the table that covers height, or nil, and the memtable.
func (c *catalog) findTable(height uint64) (*table, memtable) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if index := c.searchTables(height); index < len(c.tables) && c.tables[index].contains(height) {
		return c.tables[index], c.recent
	}
	return nil, c.recent
}

// searchTables returns the index of the first table that ends at or above height.
func (c *catalog) searchTables(height uint64) int {
	index, _ := slices.BinarySearchFunc(c.tables, height, func(t *table, height uint64) int { return cmp.Compare(t.last, height) })
	return index
}

func (c *catalog) setRecent(recent memtable) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.recent = recent
}

// insertTable replaces the tables that end within the heights of added.
func (c *catalog) insertTable(added *table) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.tables = slices.Replace(c.tables, c.searchTables(added.first), c.searchTables(added.last+1), added)
}

// removeTable calls deleteFile if removed is listed. It holds the mutex
// meanwhile, so that a rebuilt table of the same name is never deleted.
func (c *catalog) removeTable(removed *table, deleteFile func(path string)) (wasListed bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	index := slices.Index(c.tables, removed)
	if index >= 0 {
		c.tables = slices.Delete(c.tables, index, index+1)
		deleteFile(removed.path)
	}
	return index >= 0
}

func (c *catalog) listTables() []*table {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.Clone(c.tables)
}

// listGaps returns the parts of heights that no table covers, in increasing order.
func (c *catalog) listGaps(heights heightRange) (gaps []heightRange) {
	for _, t := range c.listTables() {
		if last := min(t.first-1, heights.last); heights.first <= last {
			gaps = append(gaps, heightRange{heights.first, last})
		}
		heights.first = max(heights.first, t.last+1)
	}
	if heights.first <= heights.last {
		gaps = append(gaps, heights)
	}
	return gaps
}
