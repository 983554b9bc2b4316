package v6

import (
	"fmt"

	"nerova.example/ledger/internal/ledger/rules"
	v3 "nerova.example/ledger/internal/ledger/rules/v3"
	v4 "nerova.example/ledger/internal/ledger/rules/v4"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
	"nerova.example/ledger/protocol/hold"
	"nerova.example/ledger/protocol/keyed"
	"nerova.example/ledger/protocol/record"
	"nerova.example/ledger/protocol/settlement"
)

// recordedPayment is a payment that closes its claim if it succeeds. Its keys are those of
// operation, those of the claim and, if readsRelease4Key, the key range of release 4.
type recordedPayment struct {
	operation rules.Instruction
	claim
	// A reservation has holdContents instead of digest.
	digest       record.Digest
	holdContents codec.Writer
	// These four fields determine the key of release 4, which has no holds and no returns.
	kind             protocol.Kind
	payload          []byte
	id, reference    string
	readsRelease4Key bool
	isCircular       bool
	// sender spares a payment of one account the allocation of a list.
	sender [1]protocol.Address
}

func newPaymentFormat(plain protocol.Operation) accountFormat {
	return accountFormat{record.Payment{Operation: plain}.Format(), func(r *codec.Reader, from origin) rules.Instruction {
		return decodePayment(r, from, plain.Format())
	}}
}

func decodePayment(r *codec.Reader, from origin, plain protocol.Format) rules.Instruction {
	start := *r
	p := &recordedPayment{operation: v4.DecodeOperation(r, from.transaction, from.sender, plain, from.isDelegated)}
	payload := start.Fixed(start.Len() - r.Len())
	details := record.ReadDetails(r, plain.Kind)
	if r.Err() != nil {
		return nil
	}
	p.sender[0] = from.sender
	accounts := p.sender[:]
	if plain.Kind == settlement.Kind {
		operation := settlement.ReadSettlement(codec.NewReader(payload))
		accounts, p.isCircular, details.IsAccountExplicit = operation.ListSigners(), v3.IsCircular(operation), true
	}
	p.claim = newClaim(from, accounts, &details)
	if p.hasID {
		p.digest = record.ComputeDigest(&p.owner, plain.Kind, payload, &details)
		p.kind, p.payload, p.id, p.reference = plain.Kind, payload, details.ID, details.Reference
	}
	return p
}

// newSingleAccountPayment returns a payment of the sender that still lacks its operation and its contents.
func newSingleAccountPayment(from origin, details *record.Details) *recordedPayment {
	p := &recordedPayment{sender: [1]protocol.Address{from.sender}}
	p.claim = newClaim(from, p.sender[:], details)
	return p
}

// BindNetwork spares a read of a random leaf on a network that no client of release 4 has used.
func (p *recordedPayment) BindNetwork(system *rules.System) {
	p.readsRelease4Key = p.id != "" && !system.PaymentPolicy.HasOnlyRecords
}

func (p *recordedPayment) deriveRelease4Key() protocol.IdempotencyKey {
	return record.DeriveRelease4Key(p.id, p.kind, p.payload, p.reference)
}

// countOperationKeys returns the index of the claim's first key among keyCount.
func (p *recordedPayment) countOperationKeys(keyCount int) int {
	if p.readsRelease4Key {
		keyCount--
	}
	return keyCount - p.countKeys()
}

func (p *recordedPayment) AddKeys(keys *protocol.KeyList) {
	p.operation.AddKeys(keys)
	p.addKeys(keys)
	if p.readsRelease4Key {
		keyed.AddStateKey(keys, &p.sender[0], p.deriveRelease4Key())
	}
}

func (p *recordedPayment) DescribeKey(keyIndex int) string {
	switch offset := keyIndex - len(rules.ListKeys(p.operation)); {
	case offset < 0:
		return p.operation.DescribeKey(keyIndex)
	case offset < p.countKeys():
		return p.describeKey(offset)
	default:
		return fmt.Sprintf("idempotency key %s of %s", p.deriveRelease4Key(), p.sender[0])
	}
}

func (p *recordedPayment) Admit(system *rules.System, values [][]byte) *protocol.Refusal {
	return p.operation.Admit(system, values[:p.countOperationKeys(len(values))])
}

// ReduceForAdmission lets the usual payment cost admission no more reads than its operation. It takes the record for new.
func (p *recordedPayment) ReduceForAdmission() (rules.Instruction, rules.Growth) {
	switch {
	case !p.hasID || p.isCircular || len(p.addresses) > p.accountCount:
		return p, rules.Growth{}
	case p.createdMs != 0:
		return p.operation, rules.Growth{}
	default:
		return p.operation, rules.Growth{FundedCount: 1}
	}
}

// PredictEntry does not count a dated record, which is not permanent.
func (p *recordedPayment) PredictEntry(system *rules.System, keyIndex int, values [][]byte) rules.NewEntry {
	firstKeyIndex := p.countOperationKeys(len(values))
	switch offset := keyIndex - firstKeyIndex; {
	case offset < 0:
		return p.operation.PredictEntry(system, keyIndex, values[:firstKeyIndex])
	case offset == p.countKeys() || !p.createsEntry(offset):
		return rules.NoEntry
	case p.isCircular:
		return rules.UnfundedEntry
	case p.createdMs != 0 && offset == p.getRecordOffset():
		return rules.NoEntry
	default:
		return rules.FundedEntry
	}
}

// Apply checks the claim first, so that a copy of a successful payment never reports
// a lack of the funds that the original spent, or a later change of signers.
func (p *recordedPayment) Apply(context *rules.Context) protocol.ResultCode {
	firstKeyIndex := p.countOperationKeys(context.CountKeys())
	if code := p.checkClaim(context, firstKeyIndex); code != protocol.ResultSucceeded {
		return code
	}
	if code := context.ApplyNested(p.operation, firstKeyIndex); code != protocol.ResultSucceeded {
		return code
	}
	paid := record.Record{Status: record.StatusPaid, Digest: p.digest, HoldContents: p.holdContents}
	if p.holdContents != nil {
		paid.Status = record.StatusReserved
	}
	if p.createdMs != 0 {
		paid.CreatedMs, paid.RetainedUntilMs = p.createdMs, p.createdMs+context.GetSystem().PaymentPolicy.GetRetentionMs()
	}
	p.markDelegates(context, firstKeyIndex)
	p.close(context, firstKeyIndex, paid)
	return protocol.ResultSucceeded
}

func (p *recordedPayment) checkClaim(context *rules.Context, firstKeyIndex int) protocol.ResultCode {
	if p.lacksAccount(context, firstKeyIndex) {
		return protocol.ResultAccountRequired
	}
	stored, status := p.readStatus(context, firstKeyIndex)
	release4Status := keyed.StatusOpen
	if p.readsRelease4Key {
		release4Status = readKeyStatus(context, context.CountKeys()-1, 0)
	}
	switch hasRecord := p.hasID && stored.Status.IsConsumed(); {
	case hasRecord && stored.Status == record.StatusPaid && p.holdContents == nil && stored.Digest == p.digest:
		return protocol.ResultAlreadyPaid
	case hasRecord && stored.CreatedMs != p.createdMs && p.isTooOld(context):
		return protocol.ResultTooOld
	case hold.IsRepetition(stored.HoldContents, p.holdContents):
		return findHoldCode(context, &stored)
	case hasRecord:
		return protocol.ResultPaymentConflict
	case status == keyed.StatusConsumed || release4Status == keyed.StatusConsumed:
		return protocol.ResultKeyConsumed
	case p.isTooOld(context):
		return protocol.ResultTooOld
	case status == keyed.StatusCanceled || release4Status == keyed.StatusCanceled:
		return protocol.ResultKeyCanceled
	default:
		return p.checkOpenID(context, firstKeyIndex)
	}
}
