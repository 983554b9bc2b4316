package statement

import (
	"bytes"
	"fmt"

	"nerova.example/ledger/internal/nodeinfo"
	"nerova.example/ledger/internal/platform/vfs/checksum"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
)

// entryReader reads the entries of one page. It retains the block and the group of the last entry.
type entryReader struct {
	source  Source
	layouts layoutReader

	block      *protocol.CertifiedHeader
	layout     layout
	groupsTree *protocol.MerkleTree
	group      *group
}

type group struct {
	index        int
	transactions [][]byte
	results      []protocol.Result
	tree         *protocol.MerkleTree
	// path leads from the root of tree to the receipts root.
	path []protocol.Hash
}

func (r *entryReader) readEntry(key positionKey) (entry nodeinfo.StatementEntry, err error) {
	height, index := decodeKey(key)
	if r.block == nil || r.block.Header.Height != height {
		block, err := r.source.ReadHeader(height)
		if err != nil {
			return entry, err
		}
		r.block = &block
		r.setLayout(r.layouts.findLayout(height))
	}
	if count := r.block.Header.TransactionCount; index >= count {
		return entry, fmt.Errorf("the statement index names index %d of height %d, which has %d transactions", index, height, count)
	}
	groupIndex, offset := int(index/groupSize), int(index%groupSize)
	if r.group == nil || r.group.index != groupIndex {
		if r.group, err = r.loadGroup(groupIndex); err != nil {
			return entry, err
		}
	}
	entry.Receipt = &protocol.Receipt{Result: r.group.results[offset], Index: index, Path: append(r.group.tree.BuildPath(offset), r.group.path...), Block: r.block}
	// Without the copy, a page would retain one whole group per entry.
	entry.Transaction, err = protocol.DecodeTransaction(bytes.Clone(r.group.transactions[offset]))
	return entry, err
}

func (r *entryReader) setLayout(l layout) { r.layout, r.groupsTree, r.group = l, l.buildTree(), nil }

// loadGroup falls back to reading the whole block, which supplies a missing layout and
// lets the block log detect and repair damage.
func (r *entryReader) loadGroup(groupIndex int) (*group, error) {
	if loaded, err := r.readGroup(groupIndex); err == nil {
		return loaded, nil
	}
	_, computed, err := readBlock(r.source, r.block.Header.Height)
	if err != nil {
		return nil, err
	}
	r.setLayout(computed)
	return r.readGroup(groupIndex)
}

func (r *entryReader) readGroup(groupIndex int) (*group, error) {
	header, groupCount := &r.block.Header, len(r.layout)/encodedGroupSize
	if groupIndex >= groupCount {
		return nil, fmt.Errorf("the layout of height %d lacks group %d", header.Height, groupIndex)
	}
	startOffset, endOffset, expectedChecksum := r.layout.locateGroup(groupIndex)
	encoded, err := r.source.ReadTransactionBytes(header.Height, startOffset, endOffset-startOffset)
	if err != nil {
		return nil, err
	}
	firstIndex := groupIndex * groupSize
	results, err := r.source.ReadResultRange(header.Height, firstIndex, min(groupSize, int(header.TransactionCount)-firstIndex))
	if err != nil {
		return nil, err
	}
	g := &group{groupIndex, make([][]byte, len(results)), results, protocol.NewReceiptsTree(results), r.groupsTree.BuildPath(groupIndex)}
	if checksum.Compute(encoded) != expectedChecksum || !protocol.VerifyMerklePath(header.ReceiptsRoot, g.tree.Root(), groupIndex, groupCount, g.path) {
		return nil, fmt.Errorf("group %d of height %d does not match its checksum or the receipts root", groupIndex, header.Height)
	}
	reader := codec.NewReader(encoded)
	for index := range g.transactions {
		g.transactions[index] = reader.Bytes(protocol.MaxTransactionSize)
	}
	return g, reader.Finish()
}
