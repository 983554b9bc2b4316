package loadgen

import (
	"encoding/binary"
	"slices"
	"time"

	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/account"
	"nerova.example/ledger/protocol/keyed"
	"nerova.example/ledger/protocol/record"
	"nerova.example/ledger/protocol/reference"
	"nerova.example/ledger/protocol/settlement"
)

// validityMs is the time from a line's scheduled send to its expiry. Half the
// maximum leaves equal slack for an outage and for block time that lags.
const validityMs = protocol.MaxValidityMs / 2

// Signer turns trace lines into transactions. The bytes depend only on the line,
// the genesis hash and the start time, so any machine can resubmit any line.
// It is safe for concurrent use.
type Signer struct {
	// UsesRecordFormats gives keys the formats of version 6, which a network that began at that version requires.
	UsesRecordFormats bool

	genesis protocol.Hash
	startMs int64
	keys    keyCache
}

// NewSigner returns the Signer of a run that starts at startTime.
func NewSigner(genesis protocol.Hash, startTime time.Time) *Signer {
	return &Signer{genesis: genesis, startMs: startTime.UnixMilli()}
}

// SignOperation signs a payment or a cancel, valid or not. The error is a
// *protocol.Refusal if the operation does not fit in a transaction envelope.
func (s *Signer) SignOperation(operation Operation) (*protocol.Transaction, error) {
	accounts := operation.listSigners()
	keys, signers := make([]*protocol.PrivateKey, len(accounts)), make([]protocol.PublicKey, len(accounts))
	for index, account := range accounts {
		keys[index] = s.keys.getKey(account).key
		signers[index] = keys[index].PublicKey()
	}
	expiryMs := uint64(s.startMs + operation.AtMs + validityMs)
	return protocol.NewBody(s.genesis, expiryMs, operation.Line, s.buildPayload(operation), signers...).Sign(keys...)
}

func (s *Signer) buildPayload(operation Operation) protocol.Operation {
	switch operation.Kind {
	case KindSettlement:
		return s.buildSettlement(operation)
	case KindCancel:
		if s.UsesRecordFormats {
			return record.Cancel{Details: record.Details{Key: s.buildIdempotencyKey(operation)}, Asset: operation.Legs[0].Asset}
		}
		return keyed.Cancel{Key: s.buildIdempotencyKey(operation), Asset: operation.Legs[0].Asset}
	case KindFreeze, KindUnfreeze:
		return account.Freeze{Holder: s.keys.getKey(operation.Legs[0].To).address, Asset: operation.Legs[0].Asset, IsFrozen: operation.Kind == KindFreeze}
	default:
		return s.buildTransfer(operation)
	}
}

func (s *Signer) buildSettlement(operation Operation) protocol.Operation {
	payment := settlement.Settlement{Legs: make([]settlement.Leg, len(operation.Legs))}
	for index, leg := range operation.Legs {
		from, to := s.keys.getKey(leg.From).address, s.keys.getKey(leg.To).address
		payment.Legs[index] = settlement.Leg{From: from, To: to, Asset: leg.Asset, Amount: leg.Amount}
	}
	if operation.IsKeyed && s.UsesRecordFormats {
		return record.Payment{Operation: payment, Details: record.Details{Key: s.buildIdempotencyKey(operation)}}
	} else if operation.IsKeyed {
		return keyed.Settlement{Settlement: payment, Details: keyed.Details{Key: s.buildIdempotencyKey(operation)}}
	}
	return payment
}

func (s *Signer) buildTransfer(operation Operation) protocol.Operation {
	leg := operation.Legs[0]
	transfer := protocol.Transfer{To: s.keys.getKey(leg.To).address, Asset: leg.Asset, Amount: leg.Amount}
	switch {
	// The format of version 6 cannot encode every reference that is too long. A node refuses it in either.
	case operation.IsKeyed && s.UsesRecordFormats && len(operation.Reference) <= reference.MaxSize:
		return record.Payment{Operation: transfer, Details: record.Details{Key: s.buildIdempotencyKey(operation), Reference: operation.Reference}}
	case operation.IsKeyed:
		return keyed.Transfer{Transfer: transfer, Details: keyed.Details{Key: s.buildIdempotencyKey(operation), Reference: operation.Reference}}
	case operation.Reference != "":
		return reference.Transfer{Transfer: transfer, Reference: operation.Reference}
	default:
		return transfer
	}
}

// buildIdempotencyKey starts a fresh series in each run. The series of all accounts have
// the same bytes, so a ledger that confuses the keys of two accounts fails the check.
func (s *Signer) buildIdempotencyKey(operation Operation) protocol.IdempotencyKey {
	series := binary.BigEndian.AppendUint64([]byte("loadgen "), uint64(s.startMs))
	if s.UsesRecordFormats && operation.hasSettlementKey {
		// The settlement closes its key under every debited account, so no other account may use the series.
		binary.BigEndian.PutUint64(series, operation.listSigners()[0])
	}
	return protocol.IdempotencyKey{Series: protocol.Series(series), Index: operation.KeyIndex}
}

// listSigners returns the debited accounts, adjusted to the count that an
// envelope allows, so that a node gets to refuse an invalid number of legs.
func (o Operation) listSigners() []uint64 {
	var accounts []uint64
	for _, leg := range o.Legs {
		if len(accounts) < protocol.MaxSigners && !slices.Contains(accounts, leg.From) {
			accounts = append(accounts, leg.From)
		}
	}
	if len(accounts) == 0 {
		return []uint64{0}
	}
	return accounts
}

// findPermittedRefusal returns the refusal that the content can justify, or "".
func (o Operation) findPermittedRefusal(header TraceHeader) protocol.RefusalCode {
	hasValidLegCount := o.Kind != KindSettlement || len(o.Legs) >= settlement.MinLegs && len(o.Legs) <= settlement.MaxLegs
	switch {
	case !hasValidLegCount, len(o.Reference) > reference.MaxSize,
		slices.ContainsFunc(o.Legs, func(leg Leg) bool { return leg.Amount.IsZero() }):
		return protocol.RefusalMalformed
	case slices.ContainsFunc(o.Legs, func(leg Leg) bool { return uint32(leg.Asset) >= header.Assets }):
		return protocol.RefusalUnknownAsset
	case header.InitialBalance.IsZero(), !slices.ContainsFunc(o.Legs, func(leg Leg) bool { return leg.From < header.Accounts }):
		return protocol.RefusalUnknownSender
	default:
		return ""
	}
}
