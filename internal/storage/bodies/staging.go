package bodies

import (
	"slices"

	"nerova.example/ledger/internal/platform/vfs"
	"nerova.example/ledger/protocol"
)

// stagedPayload is the transactions of a block whose header is not yet known. They are durable at offset in the file at fileIndex.
type stagedPayload struct {
	height            uint64
	fileIndex, offset int
	transactions      protocol.Transactions
}

// StagePayload writes transactions ahead, so that SaveBlock of a child of parent with the same transactions
// writes only its header. It discards the heights that SaveBlock would.
// It does nothing once that height has a body, or if no file can be reused. Errors are left to SaveBlock.
//
// It changes only an obsolete file. That keeps the checksum of its old body until SaveBlock,
// so after a crash it holds either that body or none.
func (s *Store) StagePayload(parent protocol.Header, transactions protocol.Transactions) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	height := parent.Height + 1
	if s.isClosed || height < s.minHeight || slices.ContainsFunc(s.files, func(id bodyID) bool { return id.height == height }) {
		return
	}
	// A file without a hash may be unreadable, and SaveBlock truncates it.
	minHeight := max(s.minHeight, computeMinHeight(height, parent.Version))
	index := slices.IndexFunc(s.files, func(id bodyID) bool { return id.height < minHeight && id.hash != protocol.Hash{} })
	if index < 0 {
		return
	}
	s.minHeight, s.staged = minHeight, nil
	// The size of a header changes only with the protocol version.
	offset := computePayloadOffset(parent)
	s.buffer = encodePayload(s.buffer, offset, transactions)
	if s.writeFile(index, s.buffer[offset:], offset, vfs.ReadWrite) == nil {
		s.staged = &stagedPayload{height: height, fileIndex: index, offset: offset, transactions: transactions}
	}
}

// matchesBlock compares pointers, because a transaction is immutable and its ID omits its signatures. p may be nil.
func (p *stagedPayload) matchesBlock(block *protocol.Block) bool {
	return p != nil && p.height == block.Header.Height && p.offset == computePayloadOffset(block.Header) &&
		slices.Equal(p.transactions, block.Transactions)
}

func (s *Store) completeStagedFile(staged *stagedPayload, header protocol.Header, id bodyID) error {
	completeBody(s.buffer, header)
	if err := s.writeFile(staged.fileIndex, s.buffer[:staged.offset], 0, vfs.ReadWrite); err != nil {
		return err
	}
	s.files[staged.fileIndex] = id
	return s.removeExcessFile()
}
