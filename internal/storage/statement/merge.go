package statement

import (
	"bytes"
	"cmp"
	"context"
	"iter"
)

// A query opens each table of its range, so adjacent tables are merged. The
// maxima bound what one damaged file loses.
const (
	mergeInputCount = 16
	maxTableSize    = 4 << 30
	maxTableBlocks  = 1 << 20
)

func (x *Index) mergeTables(ctx context.Context) error {
	inputs, size := selectMergeInputs(x.catalog.listTables())
	if inputs == nil {
		return nil
	} else if err := x.prepareWrite(size); err != nil {
		return err
	}
	newest := inputs[len(inputs)-1]
	// The output omits pruned heights, but must overlap every input to replace it.
	heights := heightRange{min(max(inputs[0].first, x.source.GetEarliestHeight()), inputs[0].last), newest.last}
	layouts := layoutReader{catalog: &x.catalog}
	defer layouts.closeTable()
	err := x.createTable(heights, newest.lastHash, func(yield func(positionKey, error) bool) {
		for key, err := range mergeKeys(inputs) {
			if height, _ := decodeKey(key); (err != nil || heights.contains(height)) && !yield(key, cmp.Or(err, ctx.Err())) {
				return
			}
		}
	}, layouts.findLayout)
	if err != nil {
		return x.discardIfDamaged(err)
	}
	for _, input := range inputs {
		x.deleteFile(input.path)
	}
	return nil
}

// selectMergeInputs returns adjacent tables of which none has over a quarter of
// their size, so that a key is rewritten a logarithmic number of times.
func selectMergeInputs(tables []*table) (inputs []*table, size uint64) {
	for ; len(tables) >= mergeInputCount; tables = tables[1:] {
		var totalSize, maxSize, blockCount uint64
		for _, t := range tables[:mergeInputCount] {
			totalSize, maxSize, blockCount = totalSize+t.size, max(maxSize, t.size), blockCount+t.last-t.first+1
		}
		isContiguous := tables[0].first+blockCount == tables[mergeInputCount-1].last+1
		if isContiguous && 4*maxSize <= totalSize && totalSize <= maxTableSize && blockCount <= maxTableBlocks {
			return tables[:mergeInputCount], totalSize
		}
	}
	return nil, 0
}

// mergeKeys yields every key of tables in increasing order, and each error.
func mergeKeys(tables []*table) iter.Seq2[positionKey, error] {
	if len(tables) == 1 {
		return tables[0].scanKeys(descriptorKey, positionKey(bytes.Repeat([]byte{0xff}, len(positionKey{}))))
	}
	return func(yield func(positionKey, error) bool) {
		readLeft, stop := iter.Pull2(mergeKeys(tables[:len(tables)/2]))
		defer stop()
		left, leftErr, hasLeft := readLeft()
		for right, rightErr := range mergeKeys(tables[len(tables)/2:]) {
			for ; hasLeft && compareKeys(left, right) <= 0; left, leftErr, hasLeft = readLeft() {
				if !yield(left, leftErr) {
					return
				}
			}
			if !yield(right, rightErr) {
				return
			}
		}
		for hasLeft && yield(left, leftErr) {
			left, leftErr, hasLeft = readLeft()
		}
	}
}
