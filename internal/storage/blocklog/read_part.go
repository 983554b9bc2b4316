package blocklog

import (
	"io"
	"slices"

	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
)

// PartRange selects bytes of a block's encoded list of transactions, and up to MaxResultCount of its results.
type PartRange struct {
	StartOffset, EndOffset, FirstResultIndex, MaxResultCount int
	// Buffer becomes BlockPart.TransactionBytes if its capacity suffices.
	Buffer []byte
}

// BlockPart is the contents of a PartRange. Only its header is verified.
type BlockPart struct {
	Block            protocol.CertifiedHeader
	TransactionBytes []byte
	Results          []protocol.Result
}

// ReadBlockPart reads a part of the block at height. It shortens a range that exceeds the block.
func (l *Log) ReadBlockPart(height uint64, selected PartRange) (*BlockPart, error) {
	return readConsistently(l, func() (*BlockPart, error) {
		v := l.view.Load()
		found, err := l.findHeight(v, height)
		if err != nil {
			return nil, err
		} else if !found.getSummary().hasBody() {
			return nil, v.newPrunedError(height)
		}
		return readBlockFile(l.fs, found.blockFile.path, func(file blockFileReader) (*BlockPart, error) { return file.readPart(found.getSummary(), selected) })
	})
}

func (f blockFileReader) readPart(record *summary, selected PartRange) (*BlockPart, error) {
	readSectionRange := func(buffer []byte, source section, start, end int) ([]byte, error) {
		size := max(min(end, int(record.sections[source].size))-start, 0)
		buffer = slices.Grow(buffer[:0], size)[:size]
		_, err := io.ReadFull(io.NewSectionReader(f, record.computeSectionOffset(source)+int64(start), int64(size)), buffer)
		return buffer, classifyReadError(f.path, err)
	}
	var part BlockPart
	encoded, err := f.readSections(record, sectionHeader, sectionHeader)
	if err != nil {
		return nil, err
	} else if part.Block, err = codec.Decode(encoded, protocol.ReadCertifiedHeader); err != nil {
		return nil, err
	} else if part.TransactionBytes, err = readSectionRange(selected.Buffer, sectionTransactions, selected.StartOffset, selected.EndOffset); err != nil {
		return nil, err
	}
	const countSize = 4
	offset := countSize + selected.FirstResultIndex*protocol.ResultSize
	if encoded, err = readSectionRange(nil, sectionResults, offset, offset+selected.MaxResultCount*protocol.ResultSize); err != nil {
		return nil, err
	}
	r := codec.NewReader(encoded)
	part.Results = make([]protocol.Result, len(encoded)/protocol.ResultSize)
	for index := range part.Results {
		part.Results[index] = protocol.ReadResult(r)
	}
	return &part, r.Finish()
}
