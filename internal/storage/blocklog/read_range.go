package blocklog

import (
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
)

// ReadTransactionBytes returns a part of the encoded list of transactions. The caller must verify it.
func (l *Log) ReadTransactionBytes(height uint64, offset, size int) ([]byte, error) {
	return l.readSectionRange(height, sectionTransactions, offset, size)
}

// ReadResultRange returns count results from firstIndex on. The caller must verify them.
func (l *Log) ReadResultRange(height uint64, firstIndex, count int) ([]protocol.Result, error) {
	const countSize = 4
	encoded, err := l.readSectionRange(height, sectionResults, countSize+firstIndex*protocol.ResultSize, count*protocol.ResultSize)
	if err != nil {
		return nil, err
	}
	r, results := codec.NewReader(encoded), make([]protocol.Result, count)
	for index := range results {
		results[index] = protocol.ReadResult(r)
	}
	return results, r.Finish()
}

func (l *Log) readSectionRange(height uint64, source section, offset, size int) ([]byte, error) {
	return readConsistently(l, func() ([]byte, error) {
		v := l.view.Load()
		found, err := l.findHeight(v, height)
		if err != nil {
			return nil, err
		} else if !found.getSummary().hasBody() {
			return nil, v.newPrunedError(height)
		}
		return l.readUnverifiedRange(found, source, offset, size)
	})
}
