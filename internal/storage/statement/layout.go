package statement

import (
	"bytes"
	"math"
	"slices"

	"nerova.example/ledger/internal/platform/vfs/checksum"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
)

const (
	// groupSize is a power of two, so that the results of a group form a subtree of the receipts tree.
	groupSize        = 32
	encodedGroupSize = 4 + 4 + protocol.HashSize
	// A span is groupsPerSpan groups, and also forms a subtree.
	groupsPerSpan   = 8
	encodedSpanSize = groupsPerSpan*encodedGroupSize + protocol.HashSize
	// layoutIndex marks the key of a layout. No transaction has this index.
	layoutIndex = math.MaxUint32
	// countSize is the length prefix of an encoded list or transaction.
	countSize = 4
)

// layoutAddress sorts the layouts of a table after its positions.
var layoutAddress = protocol.Address(bytes.Repeat([]byte{0xff}, protocol.HashSize))

func encodeLayoutKey(height uint64) positionKey { return encodeKey(layoutAddress, height, layoutIndex) }

// layout lets a query read and prove one group of consecutive transactions instead of their
// block. For each group it holds the end offset, the checksum and the root of the results.
// The root of a span follows its groups, so that a path needs no hashing of the other spans.
type layout []byte

// readBlock reads a whole block, which the block log verifies, and computes its layout.
func readBlock(source Source, height uint64) (*protocol.Block, layout, error) {
	encoded, err := source.ReadEncodedBlock(height)
	if err != nil {
		return nil, nil, err
	}
	r := codec.NewReader(encoded)
	block := &protocol.Block{Header: protocol.ReadCertifiedHeader(r).Header}
	section := encoded[len(encoded)-r.Len():]
	if block.Transactions = protocol.ReadTransactions(r); r.Finish() != nil {
		return nil, nil, r.Finish()
	}
	results, err := source.ReadResults(height)
	if err != nil {
		return nil, nil, err
	}
	var w codec.Writer
	var groupRoots []protocol.Hash
	for start, offset := 0, countSize; start < len(results); start += groupSize {
		end := min(start+groupSize, len(results))
		group := section[offset:][:block.Transactions[start:end].ComputeSize()-countSize]
		offset += len(group)
		w.Uint32(uint32(offset))
		w.Uint32(checksum.Compute(group))
		root := protocol.NewReceiptsTree(results[start:end]).Root()
		root.EncodeTo(&w)
		if groupRoots = append(groupRoots, root); len(groupRoots) == groupsPerSpan || end == len(results) {
			protocol.NewMerkleTree(groupRoots).Root().EncodeTo(&w)
			groupRoots = groupRoots[:0]
		}
	}
	return block, layout(w), nil
}

func (l layout) countGroups() int {
	return len(l)/encodedSpanSize*groupsPerSpan + (len(l)%encodedSpanSize-protocol.HashSize)/encodedGroupSize
}

func (l layout) openGroup(groupIndex int) *codec.Reader {
	return codec.NewReader(l[groupIndex*encodedGroupSize+groupIndex/groupsPerSpan*protocol.HashSize:])
}

// locateGroup returns offsets in the block's encoded list of transactions.
func (l layout) locateGroup(groupIndex int) (startOffset, endOffset int, expectedChecksum uint32) {
	if startOffset = countSize; groupIndex > 0 {
		startOffset = int(l.openGroup(groupIndex - 1).Uint32())
	}
	r := l.openGroup(groupIndex)
	return startOffset, int(r.Uint32()), r.Uint32()
}

// buildPath returns the path from the root of a group to the receipts root.
func (l layout) buildPath(groupIndex int) []protocol.Hash {
	spanIndex := groupIndex / groupsPerSpan
	groups := l[spanIndex*encodedSpanSize : min((spanIndex+1)*encodedSpanSize, len(l))-protocol.HashSize]
	return slices.Concat(buildTree(groups, encodedGroupSize).BuildPath(groupIndex%groupsPerSpan), buildTree(l, encodedSpanSize).BuildPath(spanIndex))
}

// buildTree has as its leaves the hashes that end the records. The last record may be shorter.
func buildTree(records []byte, recordSize int) *protocol.MerkleTree {
	leaves := make([]protocol.Hash, 0, len(records)/recordSize+1)
	for record := range slices.Chunk(records, recordSize) {
		if len(record) >= protocol.HashSize {
			leaves = append(leaves, protocol.Hash(record[len(record)-protocol.HashSize:]))
		}
	}
	return protocol.NewMerkleTree(leaves)
}

// layoutReader keeps the table of the last height open, because heights are read in order.
type layoutReader struct {
	catalog *catalog
	table   *table
	cursor  *tableCursor
}

// findLayout returns nil if the table is unreadable or has no layouts, like those of release 4.
func (r *layoutReader) findLayout(height uint64) layout {
	if r.table == nil || !r.table.contains(height) {
		r.closeTable()
		var recent memtable
		if r.table, recent = r.catalog.findTable(height); r.table == nil {
			return recent.findLayout(height)
		}
		r.cursor, _ = r.table.openCursor() // A scan of the positions reports the error.
	}
	if r.cursor == nil {
		return nil
	}
	return r.cursor.findValue(encodeLayoutKey(height))
}

func (r *layoutReader) closeTable() {
	if r.cursor != nil {
		r.cursor.closeFile()
	}
	r.table, r.cursor = nil, nil
}
