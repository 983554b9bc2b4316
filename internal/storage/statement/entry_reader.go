package statement

import (
	"bytes"
	"fmt"

	"nerova.example/ledger/internal/nodeinfo"
	"nerova.example/ledger/internal/platform/vfs/checksum"
	"nerova.example/ledger/internal/storage/blocklog"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
)

// entryReader reads the entries of one page. It retains the block and the group of the last entry.
type entryReader struct {
	source  Source
	layouts layoutReader

	height uint64
	layout layout
	group  *group
	// buffer holds the transactions of group.
	buffer []byte
}

type group struct {
	*blocklog.BlockPart
	index        int
	transactions [][]byte
	tree         *protocol.MerkleTree
	// path leads from the root of tree to the receipts root.
	path []protocol.Hash
}

func (r *entryReader) readEntry(key positionKey) (entry nodeinfo.StatementEntry, err error) {
	height, index := decodeKey(key)
	if r.height != height {
		r.height, r.layout, r.group = height, r.layouts.findLayout(height), nil
	}
	groupIndex, offset := int(index/groupSize), int(index%groupSize)
	if r.group == nil || r.group.index != groupIndex {
		if r.group, err = r.loadGroup(groupIndex); err != nil {
			return entry, err
		}
	}
	g := r.group
	if offset >= len(g.Results) {
		return entry, fmt.Errorf("the statement index names index %d of height %d, which has %d transactions", index, height, g.Block.Header.TransactionCount)
	}
	// Without the two copies, a page would retain one whole group per entry.
	entry.Receipt = &protocol.Receipt{Result: g.Results[offset], Index: index, Path: append(g.tree.BuildPath(offset), g.path...), Block: new(g.Block)}
	entry.Transaction, err = protocol.DecodeTransaction(bytes.Clone(g.transactions[offset]))
	return entry, err
}

// loadGroup falls back to reading the whole block, which supplies a missing layout and
// lets the block log detect and repair damage.
func (r *entryReader) loadGroup(groupIndex int) (*group, error) {
	if loaded, err := r.readGroup(groupIndex); err == nil {
		return loaded, nil
	}
	_, computed, err := readBlock(r.source, r.height)
	if err != nil {
		return nil, err
	}
	r.layout = computed
	return r.readGroup(groupIndex)
}

func (r *entryReader) readGroup(groupIndex int) (*group, error) {
	groupCount := r.layout.countGroups()
	if groupIndex >= groupCount {
		return nil, fmt.Errorf("the layout of height %d lacks group %d", r.height, groupIndex)
	}
	startOffset, endOffset, expectedChecksum := r.layout.locateGroup(groupIndex)
	part, err := r.source.ReadBlockPart(r.height, blocklog.PartRange{
		StartOffset: startOffset, EndOffset: endOffset, FirstResultIndex: groupIndex * groupSize, MaxResultCount: groupSize, Buffer: r.buffer,
	})
	if err != nil {
		return nil, err
	}
	r.buffer = part.TransactionBytes
	g := &group{part, groupIndex, make([][]byte, len(part.Results)), protocol.NewReceiptsTree(part.Results), r.layout.buildPath(groupIndex)}
	if checksum.Compute(part.TransactionBytes) != expectedChecksum || !protocol.VerifyMerklePath(part.Block.Header.ReceiptsRoot, g.tree.Root(), groupIndex, groupCount, g.path) {
		return nil, fmt.Errorf("group %d of height %d does not match its checksum or the receipts root", groupIndex, r.height)
	}
	reader := codec.NewReader(part.TransactionBytes)
	for index := range g.transactions {
		g.transactions[index] = reader.Bytes(protocol.MaxTransactionSize)
	}
	return g, reader.Finish()
}
