package model

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"math/big"
	"slices"

	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
	"nerova.example/ledger/protocol/hold"
	"nerova.example/ledger/protocol/record"
)

// The rules and layouts follow docs/specification/holds.md. The model takes only the payloads from package hold.
const (
	heldKeySuffix     = "held amount\x00\x00\x00\x00\x06"
	deadlineKeyPrefix = "\xff\xff\xff\xfd"
	deadlineKeyKind   = 24
	deadlineValueSize = 48
	stateKeyDomain    = 9
	maxDeadlineLeadMs = 300_000
)

// holdStatus has the values of the first byte of a record.
type holdStatus uint8

const (
	holdReserved holdStatus = 3 + iota
	holdSettled
	holdRejected
	holdExpired
)

var holdResultCodes = map[holdStatus]protocol.ResultCode{
	holdReserved: protocol.ResultHoldReserved, holdSettled: protocol.ResultHoldSettled, holdRejected: protocol.ResultHoldRejected, holdExpired: protocol.ResultHoldExpired,
}

// holdState is the part of a record that only a hold has. It is immutable.
type holdState struct {
	hold.Hold
	status        holdStatus
	settledAmount protocol.Amount
	reason        string
}

func isDeadlineEntry(key protocol.Hash, value []byte) bool {
	return len(value) == deadlineValueSize && bytes.HasPrefix(key[:], []byte(deadlineKeyPrefix))
}

func (h *holdState) getStatusAt(timeMs uint64) holdStatus {
	if h.status == holdReserved && timeMs > h.DeadlineMs {
		return holdExpired
	}
	return h.status
}

// appendValue appends the end of the record.
func (h *holdState) appendValue(value []byte) []byte {
	if h.status == holdSettled {
		value = append(value, codec.Encode(h.settledAmount)...)
	}
	if h.status == holdRejected {
		value = append(append(value, byte(len(h.reason))), h.reason...)
	}
	return append(value, codec.Encode(hold.Expire{Hold: h.Hold})[len(h.Payer):]...)
}

// computeDeadlineDigest accepts nil.
func (h *holdState) computeDeadlineDigest() Digest {
	if h == nil || h.status != holdReserved {
		return 0
	}
	series, deadline := deriveKey(record.Details{ID: h.ID}).Series, binary.BigEndian.AppendUint64(nil, h.DeadlineMs)
	value := slices.Concat(h.Payer[:], series[:])
	hash := sha256.Sum256(slices.Concat([]byte{stateKeyDomain, deadlineKeyKind}, deadline, value))
	return ComputeEntryDigest(protocol.Hash(slices.Concat([]byte(deadlineKeyPrefix), []byte{hash[4] & 63}, deadline[2:], hash[11:])), value)
}

func locateID(payer protocol.Address, id string) locator {
	return parties{accounts: []protocol.Address{payer}}.locateRecord(deriveKey(record.Details{ID: id}))
}

// moveToHeld moves amount, which is negative in a release, from the payer's available to its held balance.
func (l *Ledger) moveToHeld(held *hold.Hold, amount *big.Int) {
	balanceKey := protocol.ComputeBalanceKey(held.Payer, held.Asset)
	before := l.getCell(balanceKey)
	after := before
	after.amount, after.wordCount = truncateToWord(new(big.Int).Sub(new(big.Int).SetBytes(before.amount[:]), amount)), 2
	l.replaceCell(balanceKey, before, after)

	// getCell would find the opening balance, whose key has the same first half.
	heldKey := protocol.Hash(append(balanceKey[:16:16], heldKeySuffix...))
	before = l.written[heldKey]
	l.replaceCell(heldKey, before, cell{amount: truncateToWord(new(big.Int).Add(new(big.Int).SetBytes(before.amount[:]), amount)), wordCount: 1})
}

// reserveFunds requires that the signers have the payer's authority, and that the ID is open.
func (l *Ledger) reserveFunds(timeMs uint64, held *hold.Hold) protocol.ResultCode {
	switch debit := newDebit(held.Payer, held.Asset, held.Amount); {
	case held.DeadlineMs < timeMs || held.DeadlineMs > timeMs+held.DurationMs+maxDeadlineLeadMs:
		return protocol.ResultInvalidDeadline
	case int(held.Asset) >= len(l.assets):
		return protocol.ResultUnknownAsset
	case l.isPaused(debit):
		return protocol.ResultPaused
	case l.debitsFrozenBalance(debit):
		return protocol.ResultFrozen
	case l.exceedsBalance(debit):
		return protocol.ResultInsufficientFunds
	}
	l.moveToHeld(held, held.Amount.BigInt())
	return protocol.ResultSucceeded
}

// isRepetition reports whether reserved differs from the hold at most in its deadline. It accepts nil for both.
func (h *holdState) isRepetition(reserved *hold.Hold) bool {
	if h == nil || reserved == nil {
		return false
	}
	other := *reserved
	other.DeadlineMs = h.DeadlineMs
	return other == h.Hold
}

// endHold treats a settlement as a release of the whole hold and a transfer. It requires that the signers have the authority of their account.
func (l *Ledger) endHold(header *protocol.Header, expiryMs uint64, ended *holdState) protocol.ResultCode {
	location := locateID(ended.Payer, ended.ID)
	stored, debit := l.records[location], newDebit(ended.Payer, ended.Asset, ended.settledAmount)
	switch isDue := header.TimeMs > ended.DeadlineMs; {
	case stored.hold == nil || stored.hold.Hold != ended.Hold:
		return protocol.ResultUnknownHold
	case stored.hold.status != holdReserved:
		return holdResultCodes[stored.hold.status]
	case isDue && ended.status != holdExpired:
		return protocol.ResultHoldExpired
	case !isDue && ended.status == holdExpired:
		return protocol.ResultHoldNotDue
	case ended.status == holdSettled && l.isPaused(debit):
		return protocol.ResultPaused
	case ended.status == holdSettled && l.debitsFrozenBalance(debit):
		return protocol.ResultFrozen
	}
	l.moveToHeld(&ended.Hold, new(big.Int).Neg(ended.Amount.BigInt()))
	if stored.hold, stored.height = ended, header.Height; stored.createdMs != 0 {
		stored.retainedUntilMs = max(stored.retainedUntilMs, expiryMs+l.policy.retentionMs)
	}
	l.replaceRecord(location, stored)
	if ended.status != holdSettled {
		return protocol.ResultSucceeded
	}
	return l.applyPostings(header.Version, []posting{debit, newCredit(ended.Payee, ended.Asset, ended.settledAmount)})
}

// returnPayment requires that the signers have the authority of sender, and that the ID is open.
func (l *Ledger) returnPayment(version protocol.Version, sender protocol.Address, operation *hold.Return) protocol.ResultCode {
	payer, original := operation.Transfer.To, operation.Original
	location, paid := locateID(payer, original.ID), protocol.Transfer{To: sender, Asset: operation.Transfer.Asset, Amount: original.Amount}
	stored := l.records[location]
	isOriginal := stored.status == keyConsumed && stored.digest == computeContentsDigest(payer, record.Payment{Operation: paid, Details: original.BuildDetails()})
	if held := stored.hold; held != nil {
		isOriginal = held.status == holdSettled && held.Label == original.Label && paid == protocol.Transfer{To: held.Payee, Asset: held.Asset, Amount: held.settledAmount}
	}
	total := new(big.Int).Add(new(big.Int).SetBytes(stored.returned[:]), operation.Transfer.Amount.BigInt())
	if !isOriginal {
		return protocol.ResultUnknownOriginal
	} else if total.Cmp(original.Amount.BigInt()) > 0 {
		return protocol.ResultReturnExceeded
	}
	code := l.executePayment(version, protocol.KindTransfer, sender, postTransfer(sender, operation.Transfer))
	if code == protocol.ResultSucceeded {
		stored.returned = truncateToWord(total)
		l.replaceRecord(location, stored)
	}
	return code
}

// plainPayload is the part of a payload before its details.
type plainPayload struct {
	format protocol.Format
	bytes  []byte
}

func (p plainPayload) Format() protocol.Format  { return p.format }
func (p plainPayload) EncodeTo(w *codec.Writer) { w.Fixed(p.bytes) }

// splitPayload returns operation, which ends with details, in the form of any other payment with a record.
func splitPayload(operation protocol.Operation, details record.Details) *record.Payment {
	encoded := codec.Encode(operation)
	return &record.Payment{Operation: plainPayload{operation.Format(), encoded[:len(encoded)-len(codec.Encode(details))]}, Details: details}
}

// readHoldOperation reports whether format is one of package hold.
func readHoldOperation(r *codec.Reader, format protocol.Format, sender protocol.Address) (_ operation, isHoldFormat bool) {
	switch format {
	case hold.Reserve{}.Format():
		reserve := hold.ReadReserve(r, sender)
		return operation{reserved: new(reserve.BuildHold(sender)), recorded: splitPayload(reserve, reserve.Details)}, true
	case hold.Settle{}.Format():
		settle := hold.ReadSettle(r, sender)
		return operation{ended: &holdState{Hold: settle.Hold, status: holdSettled, settledAmount: settle.Amount}}, true
	case hold.Reject{}.Format():
		reject := hold.ReadReject(r, sender)
		return operation{ended: &holdState{Hold: reject.Hold, status: holdRejected, reason: reject.Reason}}, true
	case hold.Expire{}.Format():
		return operation{ended: &holdState{Hold: hold.ReadHold(r), status: holdExpired}}, true
	case hold.Return{}.Format():
		returned := hold.ReadReturn(r, sender)
		return operation{returned: &returned, recorded: splitPayload(returned, returned.Details)}, true
	default:
		return operation{}, false
	}
}
