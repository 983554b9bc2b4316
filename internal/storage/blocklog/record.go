package blocklog

import (
	"fmt"
	"slices"
	"sync/atomic"

	"nerova.example/ledger/internal/platform/parallel"
	"nerova.example/ledger/internal/platform/vfs/checksum"
	"nerova.example/ledger/internal/storage/payload"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
)

// Record is everything that the log stores about one committed height.
type Record struct {
	protocol.CertifiedHeader
	Transactions protocol.Transactions
	Results      []protocol.Result
	// NextValidators is set if and only if Header.IsTransition().
	NextValidators *protocol.ValidatorSet
}

// section identifies a separately checksummed part of a stored record, in file order.
type section int

const (
	sectionHeader section = iota
	sectionTransactions
	sectionResults
	sectionValidators
	sectionRunDirectory
	sectionRunPages
	sectionCount
)

var sectionNames = [sectionCount]string{"header", "transactions", "results", "validators", "run directory", "run pages"}

const (
	markerSize       = 8
	summarySize      = 3*8 + int(sectionCount)*8
	recordPrefixSize = markerSize + summarySize + checksum.Size
	// maxRecordSize is above the largest payload with its results and index runs.
	maxRecordSize = 2 * protocol.MaxPayloadSize
)

// summary locates and describes one stored record.
type summary struct {
	// offset is the file position of the record's prefix. It is derived, not stored.
	offset int64
	height uint64
	timeMs uint64
	// firstPendingBucket is the lowest expiry bucket not completely written up to this record.
	firstPendingBucket uint64
	sections           [sectionCount]struct{ size, checksum uint32 }
	// isLost marks a placeholder for a record whose prefix is damaged. It is never stored.
	isLost bool
}

func (s *summary) computeSectionOffset(target section) int64 {
	offset := s.offset + int64(recordPrefixSize)
	for _, earlier := range s.sections[:target] {
		offset += int64(earlier.size)
	}
	return offset
}

func (s *summary) computeEndOffset() int64 { return s.computeSectionOffset(sectionCount) }

// hasBody is false for a record from a snapshot. An empty block still encodes its count.
func (s *summary) hasBody() bool { return s.isLost || s.sections[sectionTransactions].size > 0 }

// EncodeTo implements codec.Encoder.
func (s *summary) EncodeTo(w *codec.Writer) {
	w.Uint64(s.height)
	w.Uint64(s.timeMs)
	w.Uint64(s.firstPendingBucket)
	for _, extent := range s.sections {
		w.Uint32(extent.size)
		w.Uint32(extent.checksum)
	}
}

func readSummary(r *codec.Reader, offset int64) summary {
	s := summary{offset: offset, height: r.Uint64(), timeMs: r.Uint64(), firstPendingBucket: r.Uint64()}
	for index := range s.sections {
		s.sections[index].size, s.sections[index].checksum = r.Uint32(), r.Uint32()
	}
	return s
}

// decodeRecordPrefix reads the prefix at the start of data, which lies at offset in its file.
func decodeRecordPrefix(data []byte, marker uint64, offset int64) (s summary, isValid bool) {
	prefix, isValid := checksum.Strip(data[:min(len(data), recordPrefixSize)])
	r := codec.NewReader(prefix)
	hasMarker := r.Uint64() == marker
	s = readSummary(r, offset)
	return s, isValid && hasMarker && r.Err() == nil
}

// encodeRecord encodes record for the end of target, reusing buffer. It omits the transactions
// below the block file's firstBodyHeight.
func encodeRecord(buffer []byte, target *blockFile, record *Record, flush indexFlush) ([]byte, summary) {
	s := summary{
		offset: target.computeEndOffset(), height: record.Header.Height, timeMs: record.Header.TimeMs,
		firstPendingBucket: flush.firstPendingBucket,
	}
	w := codec.Writer(slices.Grow(buffer[:0], recordPrefixSize)[:recordPrefixSize])
	writeSection := func(index section, encode func(*codec.Writer)) {
		start := len(w)
		encode(&w)
		s.sections[index].size, s.sections[index].checksum = uint32(len(w)-start), checksum.Compute(w[start:])
	}
	writeSection(sectionHeader, record.EncodeTo)
	if s.height >= target.firstBodyHeight {
		writeSection(sectionTransactions, func(w *codec.Writer) { payload.WriteTransactions(w, record.Transactions) })
	}
	writeSection(sectionResults, func(w *codec.Writer) { writeResults(w, record.Results) })
	if record.Header.IsTransition() {
		writeSection(sectionValidators, record.NextValidators.EncodeTo)
	}
	if len(flush.runs) > 0 {
		writeSection(sectionRunDirectory, flush.encodeDirectory)
		writeSection(sectionRunPages, flush.encodePages)
	}

	prefix := w[:0]
	prefix.Uint64(target.marker)
	s.EncodeTo(&prefix)
	prefix.Uint32(checksum.Compute(prefix))
	return w, s
}

// writeResults is codec.WriteList on all cores.
func writeResults(w *codec.Writer, results []protocol.Result) {
	w.Uint32(uint32(len(results)))
	offset, size := len(*w), len(results)*protocol.ResultSize
	*w = slices.Grow(*w, size)[:offset+size]
	_ = parallel.ForEachRange(len(results), minConcurrentCount, func(start, end int) error {
		part := (*w)[:offset+start*protocol.ResultSize]
		for index := start; index < end; index++ {
			results[index].EncodeTo(&part)
		}
		return nil
	})
}

// validate checks what the log itself relies on: consecutive heights, increasing time, and IDs
// within their validity window. Certificates and roots are the caller's responsibility.
func (r *Record) validate(previous summary) error {
	header := &r.Header
	switch {
	case header.Height != previous.height+1:
		return fmt.Errorf("record has height %d, expected %d", header.Height, previous.height+1)
	case header.TimeMs <= previous.timeMs:
		return fmt.Errorf("block %d has time %d ms, expected more than %d ms", header.Height, header.TimeMs, previous.timeMs)
	case len(r.Results) != int(header.TransactionCount) || len(r.Results) > protocol.MaxBlockTransactions:
		return fmt.Errorf("block %d has %d results, expected its transaction count %d and at most %d",
			header.Height, len(r.Results), header.TransactionCount, protocol.MaxBlockTransactions)
	}
	for index := range r.Results {
		if expiryMs := r.Results[index].ID.ExpiryMs(); expiryMs < header.TimeMs || expiryMs-header.TimeMs > protocol.MaxValidityMs {
			return fmt.Errorf("result %d of block %d has expiry %d ms, which is not valid at block time %d ms",
				index, header.Height, expiryMs, header.TimeMs)
		}
	}
	if header.IsTransition() {
		return r.getCheckpoint().Validate()
	}
	return nil
}

func (r *Record) validateBody() error {
	if len(r.Transactions) != len(r.Results) {
		return r.newIDMismatchError()
	}
	emptySize := protocol.Transactions{}.ComputeSize()
	var entriesSize atomic.Int64
	err := parallel.ForEachRange(len(r.Results), minConcurrentCount, func(start, end int) error {
		entriesSize.Add(int64(r.Transactions[start:end].ComputeSize() - emptySize))
		for index := start; index < end; index++ {
			if r.Transactions[index].ID() != r.Results[index].ID {
				return r.newIDMismatchError()
			}
		}
		return nil
	})
	if size := emptySize + int(entriesSize.Load()); err == nil && size > protocol.MaxPayloadSize {
		return fmt.Errorf("block %d has a payload of %d bytes, maximum is %d", r.Header.Height, size, protocol.MaxPayloadSize)
	}
	return err
}

func (r *Record) newIDMismatchError() error {
	return fmt.Errorf("results of block %d do not have the IDs of its transactions", r.Header.Height)
}

func (r *Record) getCheckpoint() protocol.Checkpoint {
	return protocol.Checkpoint{CertifiedHeader: r.CertifiedHeader, NextValidators: r.NextValidators}
}
