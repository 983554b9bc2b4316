package record

import (
	"bytes"
	"slices"

	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
	"nerova.example/ledger/protocol/keyed"
	"nerova.example/ledger/protocol/settlement"
)

// Status is the state of a payment ID.
type Status uint8

// The statuses, as Record encodes them. Values are frozen.
const (
	// StatusAbsent means that the ID has no record. It may still be closed by its key or by that of release 4.
	StatusAbsent   Status = 0
	StatusPaid     Status = 1
	StatusCanceled Status = 2
	// The others are those of a hold.
	StatusReserved Status = 3
	StatusSettled  Status = 4
	StatusRejected Status = 5
	StatusExpired  Status = 6
)

// IsHold reports whether a reservation has used the ID.
func (s Status) IsHold() bool { return s >= StatusReserved }

// IsConsumed reports whether a payment or a reservation has used the ID, whatever became of the hold.
func (s Status) IsConsumed() bool { return s == StatusPaid || s.IsHold() }

// Digest identifies the contents of a payment. A collision, with which a payer could
// prove a payment that it never made, costs 2^96 hashes.
type Digest [24]byte

// ComputeDigest returns the digest of a payment of account. payload is the encoding of its operation without
// details. The digest ignores the order of a settlement's legs, the creation time and IsAccountExplicit.
func ComputeDigest(account *protocol.Address, kind protocol.Kind, payload []byte, details *Details) Digest {
	input := append(make([]byte, 0, typicalHashInputSize), account[:]...)
	input = append(append(input, uint8(kind), uint8(len(details.ID))), details.ID...)
	input = append(append(input, uint8(len(details.Reference))), details.Reference...)
	input = append(input, details.MessageDigest[:]...)
	if kind == settlement.Kind {
		const countSize, legSize = 4, 2*len(protocol.Address{}) + 4 + protocol.AmountSize
		payload = slices.Concat(payload[:countSize], slices.Concat(slices.SortedFunc(slices.Chunk(payload[countSize:], legSize), bytes.Compare)...))
	}
	hash := protocol.ComputeHash(protocol.DomainPaymentContents, append(input, payload...))
	return Digest(hash[:])
}

// The bits of the second byte of a Record.
const (
	isDated = 1 << iota
	hasReturns
)

// Record is the state value of a closed payment ID. The zero value is an absent entry.
type Record struct {
	Status Status
	// Height is that of the transaction that set Status.
	Height uint64
	// Digest is zero unless Status is StatusPaid.
	Digest Digest
	// CreatedMs and RetainedUntilMs are 0 in a permanent record.
	CreatedMs, RetainedUntilMs uint64
	// ReturnedAmount is the total of the returns of a transfer or a settled hold.
	ReturnedAmount protocol.Amount
	// SettledAmount is 0 unless Status is StatusSettled, and Reason is empty unless it is StatusRejected.
	SettledAmount protocol.Amount
	Reason        string
	// HoldContents is nil unless Status.IsHold; see hold.DecodeContents. It aliases the state value.
	HoldContents []byte
}

func (r *Record) computeFlags() (flags uint8) {
	if r.CreatedMs != 0 {
		flags |= isDated
	}
	if !r.ReturnedAmount.IsZero() {
		flags |= hasReturns
	}
	return flags
}

// EncodeTo implements codec.Encoder.
func (r Record) EncodeTo(w *codec.Writer) {
	w.Uint8(uint8(r.Status))
	w.Uint8(r.computeFlags())
	w.Uint64(r.Height)
	if r.Status == StatusPaid {
		w.Fixed(r.Digest[:])
	}
	if r.CreatedMs != 0 {
		w.Uint64(r.CreatedMs)
		w.Uint64(r.RetainedUntilMs)
	}
	if !r.ReturnedAmount.IsZero() {
		r.ReturnedAmount.EncodeTo(w)
	}
	if r.Status == StatusSettled {
		r.SettledAmount.EncodeTo(w)
	}
	if r.Status == StatusRejected {
		w.ShortBytes([]byte(r.Reason))
	}
	w.Fixed(r.HoldContents)
}

// Decode decodes the state value at ComputeStateKey, which is nil if absent.
func Decode(value []byte) (Record, error) {
	if value == nil {
		return Record{}, nil
	}
	return codec.Decode(value, readRecord)
}

func readRecord(r *codec.Reader) Record {
	status, flags := Status(r.Uint8()), r.Uint8()
	record := Record{Status: status, Height: r.Uint64()}
	if status == StatusPaid {
		r.Fill(record.Digest[:])
	}
	if flags&isDated != 0 {
		record.CreatedMs, record.RetainedUntilMs = r.Uint64(), r.Uint64()
	}
	if flags&hasReturns != 0 {
		record.ReturnedAmount = protocol.ReadAmount(r)
	}
	if status == StatusSettled {
		record.SettledAmount = protocol.ReadPositiveAmount(r)
	}
	if status == StatusRejected {
		record.Reason = string(r.ShortBytes())
	}
	if status.IsHold() {
		record.HoldContents = r.Fixed(max(1, r.Len()))
	}
	canHaveReturns := status == StatusPaid || status == StatusSettled
	if status == StatusAbsent || status > StatusExpired || flags != record.computeFlags() || status == StatusCanceled && flags != 0 || flags&hasReturns != 0 && !canHaveReturns {
		r.Failf("payment record has the undefined status %d or flags %d", status, flags)
	}
	return record
}

// FindLastRetainedMs returns the last block time at which a Prune leaves the record under policy.
// The record outlives the watermark, so a repetition finds the one or fails at the other. That of a reserved hold is never pruned.
func (r *Record) FindLastRetainedMs(policy protocol.PaymentPolicy) (timeMs uint64, isPrunable bool) {
	return max(r.RetainedUntilMs, policy.FindLastPayableMs(r.CreatedMs)), r.CreatedMs != 0 && r.Status != StatusReserved
}

// Locator is the part of a record's state key before protocol.RecordKeySuffix.
type Locator [protocol.HashSize - len(protocol.RecordKeySuffix)]byte

// StateKey returns the state key of the record.
func (l Locator) StateKey() (key protocol.Hash) {
	copy(key[copy(key[:], l[:]):], protocol.RecordKeySuffix)
	return key
}

// FindLocator reports whether key is that of a record.
func FindLocator(key *protocol.Hash) (_ Locator, isRecord bool) {
	return Locator(key[:]), string(key[len(Locator{}):]) == protocol.RecordKeySuffix
}

// ComputeStateKey returns the state key of the record of the payment ID whose key has series. It shares its
// first half with keyed.ComputeStateKey of that key, so one leaf, and thus one read or proof, covers both.
func ComputeStateKey(account protocol.Address, series protocol.Series) protocol.Hash {
	return FindStateKey(keyed.ComputeStateKey(account, protocol.IdempotencyKey{Series: series}))
}

// AddStateKey adds ComputeStateKey(account, series) to keys.
func AddStateKey(keys *protocol.KeyList, account *protocol.Address, series protocol.Series) {
	keyed.AddStateKey(keys, account, protocol.IdempotencyKey{Series: series})
	keys.AttachRecordSuffix()
}
