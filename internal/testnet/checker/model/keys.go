package model

import (
	"bytes"
	"encoding/binary"

	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/keyed"
)

// The layout of a key range follows docs/specification/state.md. The model does not
// use keyed.KeyRange, so that a defect in that type shows as a difference.
const (
	keysPerRange = 256
	keysPerByte  = 4
	bitsPerKey   = 2
)

type keyStatus byte

const (
	keyOpen keyStatus = iota
	keyConsumed
	keyCanceled
)

type keyRange struct {
	lastWriteHeight uint64
	statuses        [keysPerRange / keysPerByte]byte
}

func (k keyRange) encode() []byte {
	return append(binary.BigEndian.AppendUint64(nil, k.lastWriteHeight), bytes.TrimRight(k.statuses[:], "\x00")...)
}

// keyLocation addresses the status of one idempotency key.
type keyLocation struct {
	stateKey         protocol.Hash
	byteIndex, shift uint64
}

func locateKey(account protocol.Address, key protocol.IdempotencyKey) keyLocation {
	index := key.Index % keysPerRange
	return keyLocation{keyed.ComputeStateKey(account, key), index / keysPerByte, bitsPerKey * (index % keysPerByte)}
}

func (l *Ledger) getKeyStatus(key keyLocation) keyStatus {
	return keyStatus(l.keyRanges[key.stateKey].statuses[key.byteIndex] >> key.shift & (1<<bitsPerKey - 1))
}

// closeKey requires that the key is open.
func (l *Ledger) closeKey(key keyLocation, status keyStatus, height uint64) {
	before := l.keyRanges[key.stateKey]
	after := keyRange{lastWriteHeight: height, statuses: before.statuses}
	after.statuses[key.byteIndex] |= byte(status) << key.shift
	l.keyRanges[key.stateKey] = after
	l.digest += ComputeEntryDigest(key.stateKey, after.encode()) - ComputeEntryDigest(key.stateKey, before.encode())
}

func (l *Ledger) executeWithKey(key keyLocation, height uint64, executePayment func() protocol.ResultCode) protocol.ResultCode {
	switch l.getKeyStatus(key) {
	case keyConsumed:
		return protocol.ResultKeyConsumed
	case keyCanceled:
		return protocol.ResultKeyCanceled
	default:
		code := executePayment()
		if code == protocol.ResultSucceeded {
			l.closeKey(key, keyConsumed, height)
		}
		return code
	}
}

func (l *Ledger) cancelKey(key keyLocation, height uint64) protocol.ResultCode {
	status := l.getKeyStatus(key)
	if status == keyConsumed {
		return protocol.ResultKeyConsumed
	}
	if status == keyOpen {
		l.closeKey(key, keyCanceled, height)
	}
	return protocol.ResultSucceeded
}
