package blocklog

import (
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
)

// decodeSections reads and decodes the sections first through last of a height.
func decodeSections[T any](l *Log, height uint64, first, last section, read func(*codec.Reader) T) (T, error) {
	return readConsistently(l, func() (value T, err error) {
		v := l.view.Load()
		found, err := l.findHeight(v, height)
		if err != nil {
			return value, err
		}
		if first <= sectionTransactions && sectionTransactions <= last && !found.getSummary().hasBody() {
			return value, v.newPrunedError(height)
		}
		return decodeSectionsAt(l, found, first, last, read)
	})
}

func decodeSectionsAt[T any](l *Log, at position, first, last section, read func(*codec.Reader) T) (value T, err error) {
	data, err := l.readSections(at, first, last)
	if err != nil {
		return value, err
	}
	if value, err = codec.Decode(data, read); err != nil {
		return value, newCorruptionError(at.blockFile.path, "block %d: %v", at.getSummary().height, err)
	}
	return value, nil
}

func readRecord(r *codec.Reader) *Record {
	record := &Record{CertifiedHeader: protocol.ReadCertifiedHeader(r), Transactions: protocol.ReadTransactions(r)}
	return record.readOutcome(r)
}

// readOutcome decodes the sections after the transactions, and returns r.
func (r *Record) readOutcome(reader *codec.Reader) *Record {
	r.Results = protocol.ReadResults(reader)
	if r.Header.IsTransition() {
		r.NextValidators = protocol.ReadValidatorSet(reader)
	}
	return r
}

// ReadRecord returns the record of height. Like all reads by height, it returns ErrNotCommitted
// above Height, a *PrunedError for data that the log does not hold, and ErrCorrupt for damage.
func (l *Log) ReadRecord(height uint64) (*Record, error) {
	return decodeSections(l, height, sectionHeader, sectionValidators, readRecord)
}

// ReadRecordWithoutTransactions is ReadRecord that also serves a record from InstallSnapshot.
func (l *Log) ReadRecordWithoutTransactions(height uint64) (*Record, error) {
	certified, err := l.ReadHeader(height)
	if err != nil {
		return nil, err
	}
	return decodeSections(l, height, sectionResults, sectionValidators, (&Record{CertifiedHeader: certified}).readOutcome)
}

// ReadHeader returns the certified header of height, also for a record from InstallSnapshot.
func (l *Log) ReadHeader(height uint64) (protocol.CertifiedHeader, error) {
	return decodeSections(l, height, sectionHeader, sectionHeader, protocol.ReadCertifiedHeader)
}

// ReadResults returns the results of height, also for a record from InstallSnapshot.
func (l *Log) ReadResults(height uint64) ([]protocol.Result, error) {
	return decodeSections(l, height, sectionResults, sectionResults, protocol.ReadResults)
}

// ReadEncodedBlock returns the encoded certified header followed by the encoded transactions.
func (l *Log) ReadEncodedBlock(height uint64) ([]byte, error) {
	return decodeSections(l, height, sectionHeader, sectionTransactions, func(r *codec.Reader) []byte { return r.Fixed(r.Len()) })
}
