package v6

import (
	"bytes"
	"fmt"

	"nerova.example/ledger/internal/ledger/rules"
	v1 "nerova.example/ledger/internal/ledger/rules/v1"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
	"nerova.example/ledger/protocol/hold"
	"nerova.example/ledger/protocol/record"
)

// The key indexes of a resolution after those of heldFunds. Only a settlement has the last.
const (
	holdRecordKey = heldFundsKeyCount + iota
	payeeKey
)

// resolution ends a hold. Decoding has checked the account's role, the amount and the preimage against
// the hold that the transaction states, so it remains to check that the record has exactly that hold.
type resolution struct {
	heldFunds
	payee    protocol.Address
	contents []byte
	outcome  record.Status
	// settledAmount and reason are as in record.Record.
	settledAmount protocol.Amount
	reason        string
	// expiryMs is that of the transaction. It bounds the block time, which an early execution does not know.
	expiryMs uint64
	// isByParty means that the account is the payee or the resolver.
	isByParty bool
}

// newResolution takes the encoding of ended from the front of payload, which trailerSize bytes follow.
func newResolution(from origin, ended *hold.Hold, outcome record.Status, payload codec.Reader, trailerSize int) *resolution {
	protocol.ReadAddress(&payload)
	return &resolution{
		heldFunds: newHeldFunds(ended, record.DeriveKey(ended.ID).Series), payee: ended.Payee, contents: payload.Fixed(max(0, payload.Len()-trailerSize)),
		outcome: outcome, expiryMs: from.transaction.ID().ExpiryMs(), isByParty: from.sender == ended.Payee || from.sender == ended.GetResolver(),
	}
}

func decodeSettle(r *codec.Reader, from origin) rules.Instruction {
	payload := *r
	operation := hold.ReadSettle(r, from.sender)
	instruction := newResolution(from, &operation.Hold, record.StatusSettled, payload, protocol.AmountSize+1+len(operation.Preimage))
	instruction.settledAmount = operation.Amount
	return from.authorize(r, instruction)
}

func decodeReject(r *codec.Reader, from origin) rules.Instruction {
	payload := *r
	operation := hold.ReadReject(r, from.sender)
	instruction := newResolution(from, &operation.Hold, record.StatusRejected, payload, 1+len(operation.Reason))
	instruction.reason = operation.Reason
	return from.authorize(r, instruction)
}

func decodeExpire(r *codec.Reader, transaction *protocol.Transaction, signer protocol.Address) rules.Instruction {
	v1.CheckSingleSigner(r, transaction)
	payload := *r
	ended := hold.ReadHold(r)
	return newResolution(origin{transaction: transaction, sender: signer}, &ended, record.StatusExpired, payload, 0)
}

func (e *resolution) AddKeys(keys *protocol.KeyList) {
	e.heldFunds.AddKeys(keys)
	record.AddStateKey(keys, &e.entry.Payer, e.entry.Series)
	if e.outcome == record.StatusSettled {
		keys.AddBalanceKey(&e.payee, e.asset)
	}
}

func (e *resolution) DescribeKey(keyIndex int) string {
	switch keyIndex {
	case holdRecordKey:
		return fmt.Sprintf("payment record of idempotency key %s of %s", protocol.IdempotencyKey{Series: e.entry.Series}, e.entry.Payer)
	case payeeKey:
		return (&rules.Account{Address: e.payee, Asset: e.asset}).String()
	default:
		return e.heldFunds.DescribeKey(keyIndex)
	}
}

// Admit needs no funds of the signer, so it admits a transaction that must fail only from the payee or the resolver.
func (e *resolution) Admit(_ *rules.System, values [][]byte) *protocol.Refusal {
	switch stored, err := record.Decode(values[holdRecordKey]); {
	case err != nil:
		return protocol.NewRefusal(protocol.RefusalUnavailable, "decode the record of a hold of %s: %v", e.entry.Payer, err)
	case !bytes.Equal(stored.HoldContents, e.contents):
		return protocol.NewRefusal(protocol.RefusalUnknownSender, "%s has no hold with this payment ID and these terms", e.entry.Payer)
	case stored.Status != record.StatusReserved && !e.isByParty:
		return protocol.NewRefusal(protocol.RefusalUnknownSender, "the hold of %s has ended", e.entry.Payer)
	default:
		return nil
	}
}

func (*resolution) PredictEntry(_ *rules.System, keyIndex int, _ [][]byte) rules.NewEntry {
	if keyIndex == payeeKey {
		return rules.FundedEntry
	}
	return rules.NoEntry
}

// Apply ends a hold at most once, because every success needs StatusReserved and replaces it. A settlement
// or a rejection needs a time up to the deadline and an expiry a later one, so the order within a block never decides against an expiry.
func (e *resolution) Apply(context *rules.Context) protocol.ResultCode {
	stored := rules.DecodeValue(context, holdRecordKey, record.Decode)
	if !bytes.Equal(stored.HoldContents, e.contents) {
		return protocol.ResultUnknownHold
	}
	switch code, isExpiry := findHoldCode(context, &stored), e.outcome == record.StatusExpired; {
	case stored.Status != record.StatusReserved, !isExpiry && code == protocol.ResultHoldExpired:
		return code
	case isExpiry && code == protocol.ResultHoldReserved:
		return protocol.ResultHoldNotDue
	}
	if code := e.moveFunds(context); code != protocol.ResultSucceeded {
		return code
	}
	stored.Status, stored.Height, stored.SettledAmount, stored.Reason = e.outcome, context.Height, e.settledAmount, e.reason
	if stored.CreatedMs != 0 {
		stored.RetainedUntilMs = max(stored.RetainedUntilMs, e.expiryMs+context.GetSystem().PaymentPolicy.GetRetentionMs())
	}
	rules.SetEncoded(context, holdRecordKey, stored)
	return protocol.ResultSucceeded
}

func (e *resolution) moveFunds(context *rules.Context) protocol.ResultCode {
	isSettlement := e.outcome == record.StatusSettled
	if code := context.CheckRestrictions(availableKey, e.asset, true); isSettlement && code != protocol.ResultSucceeded {
		return code
	}
	// The held amount is the sum of the payer's reserved holds, and all balances together are the supply, so none of these can fail.
	held, isCovered := context.GetAmount(heldKey).Sub(e.amount)
	releasedAmount, _ := e.amount.Sub(e.settledAmount)
	available, isInRange := context.GetAmount(availableKey).Add(releasedAmount)
	if !isCovered || !isInRange {
		return protocol.ResultOverflow
	}
	context.SetBalance(availableKey, available, e.settledAmount)
	rules.SetEncoded(context, heldKey, held)
	context.DeleteValue(deadlineKey)
	if isSettlement {
		credited, isInRange := context.GetAmount(payeeKey).Add(e.settledAmount)
		if !isInRange {
			return protocol.ResultOverflow
		}
		context.SetBalance(payeeKey, credited, protocol.Amount{})
	}
	return protocol.ResultSucceeded
}
