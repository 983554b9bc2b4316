package record

import (
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/keyed"
)

// FindStateKey returns the state key of the record beside the key range at rangeKey.
func FindStateKey(rangeKey protocol.Hash) protocol.Hash { return Locator(rangeKey[:]).StateKey() }

// KeyEntries are the state entries that decide the statuses of keyed.RangeSize consecutive keys of an account.
type KeyEntries struct {
	Range keyed.KeyRange
	// Record applies to the key with index 0.
	Record Record
}

// DecodeKeyEntries decodes the values at keyed.ComputeStateKey and at FindStateKey, which are nil if absent.
func DecodeKeyEntries(rangeValue, recordValue []byte) (entries KeyEntries, err error) {
	if entries.Range, err = keyed.DecodeKeyRange(rangeValue); err == nil {
		entries.Record, err = Decode(recordValue)
	}
	return entries, err
}

// GetStatus returns the status of the key with index in its series, and a height at or before which it was closed.
func (e *KeyEntries) GetStatus(index uint64) (_ keyed.Status, lastWriteHeight uint64) {
	switch status := e.Range.GetStatus(index); {
	case index == 0 && e.Record.Status.IsConsumed():
		return keyed.StatusConsumed, e.Record.Height
	case index == 0 && e.Record.Status == StatusCanceled && status == keyed.StatusOpen:
		return keyed.StatusCanceled, e.Record.Height
	default:
		return status, e.Range.LastWriteHeight
	}
}
