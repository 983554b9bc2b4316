package keyed

import (
	"bytes"
	"encoding/binary"
	"fmt"

	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
)

// Status is the state of one idempotency key. Only StatusOpen can change.
type Status uint8

// The statuses, as KeyRange encodes them.
const (
	// StatusOpen means that no payment with the key has succeeded, and one still can.
	StatusOpen Status = 0
	// StatusConsumed means that a payment with the key succeeded. It does not say which.
	StatusConsumed Status = 1
	// StatusCanceled means that no payment with the key has succeeded or ever will.
	StatusCanceled Status = 2
)

var statusNames = [...]string{StatusOpen: "open", StatusConsumed: "consumed", StatusCanceled: "canceled"}

func (s Status) String() string {
	if int(s) < len(statusNames) {
		return statusNames[s]
	}
	return fmt.Sprintf("status_%d", uint8(s))
}

const (
	// RangeSize is the number of consecutive indexes that share a state entry.
	RangeSize = 256

	statusBits      = 2
	statusMask      = 1<<statusBits - 1
	statusesPerByte = 8 / statusBits
)

// KeyRange is the state value of RangeSize consecutive keys of a series. The
// zero value is an absent entry, whose keys are all open.
type KeyRange struct {
	// LastWriteHeight is the last height at which any key of the range was closed.
	LastWriteHeight uint64
	statuses        [RangeSize / statusesPerByte]byte
}

// ComputeStateKey returns the state key of the KeyRange that holds key of account.
func ComputeStateKey(account protocol.Address, key protocol.IdempotencyKey) protocol.Hash {
	return protocol.ComputeStateKey(protocol.KeyIdempotencyRange, account[:], key.Series[:], encodeRangeIndex(key))
}

// AddStateKey adds ComputeStateKey(account, key) to keys.
func AddStateKey(keys *protocol.KeyList, account *protocol.Address, key protocol.IdempotencyKey) {
	keys.AddKey(protocol.KeyIdempotencyRange, account[:], key.Series[:], encodeRangeIndex(key))
}

func encodeRangeIndex(key protocol.IdempotencyKey) []byte {
	return binary.BigEndian.AppendUint64(make([]byte, 0, 8), key.Index/RangeSize)
}

func locateStatus(index uint64) (byteIndex, shift uint64) {
	return index % RangeSize / statusesPerByte, index % statusesPerByte * statusBits
}

// GetStatus returns the status of the key with index in its series.
func (k *KeyRange) GetStatus(index uint64) Status {
	byteIndex, shift := locateStatus(index)
	return Status(k.statuses[byteIndex] >> shift & statusMask)
}

// CloseKey sets the status of the open key with index in its series.
func (k *KeyRange) CloseKey(index uint64, status Status, height uint64) {
	byteIndex, shift := locateStatus(index)
	k.statuses[byteIndex] |= byte(status) << shift
	k.LastWriteHeight = height
}

// EncodeTo implements codec.Encoder. It omits trailing zero bytes, so a series
// with a single key takes 9 bytes.
func (k *KeyRange) EncodeTo(w *codec.Writer) {
	w.Uint64(k.LastWriteHeight)
	w.Fixed(bytes.TrimRight(k.statuses[:], "\x00"))
}

// DecodeKeyRange decodes the state value at ComputeStateKey, which is nil if absent.
func DecodeKeyRange(value []byte) (KeyRange, error) {
	if value == nil {
		return KeyRange{}, nil
	}
	return codec.Decode(value, readKeyRange)
}

func readKeyRange(r *codec.Reader) KeyRange {
	keyRange := KeyRange{LastWriteHeight: r.Uint64()}
	statuses := r.Fixed(min(r.Len(), len(keyRange.statuses)))
	if len(statuses) == 0 || statuses[len(statuses)-1] == 0 {
		r.Failf("statuses of a key range are empty or end with a zero byte")
	}
	for _, packed := range statuses {
		if packed&(packed>>1)&0b01010101 != 0 {
			r.Failf("key range has the undefined status %d", statusMask)
		}
	}
	copy(keyRange.statuses[:], statuses)
	return keyRange
}
