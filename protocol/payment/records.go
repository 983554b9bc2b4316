package payment

import (
	"fmt"

	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
	"nerova.example/ledger/protocol/record"
	"nerova.example/ledger/protocol/settlement"
)

// NewRecorded returns the operation of version 6 that carries a transfer, mint, burn or settlement with
// details. A settlement names its own accounts, so it drops details.IsAccountExplicit.
func NewRecorded(operation protocol.Operation, details record.Details) (record.Payment, error) {
	switch operation.(type) {
	case protocol.Transfer, protocol.Mint, protocol.Burn:
	case settlement.Settlement:
		details.IsAccountExplicit = false
	default:
		return record.Payment{}, fmt.Errorf("operation is a %T, expected a transfer, mint, burn or settlement without details", operation)
	}
	return record.Payment{Operation: operation, Details: details}, details.Validate()
}

// ComputeDigest returns what the record of p.ID holds if p has paid it. p must be a transfer, mint, burn, settlement or return.
func (p Payment) ComputeDigest() record.Digest {
	if p.Original != nil {
		return p.buildReturn().ComputeDigest(p.Account)
	}
	operation := p.BuildOperation()
	details := record.Details{ID: p.ID, Reference: p.Reference, MessageDigest: p.MessageDigest}
	return record.ComputeDigest(&p.Account, operation.Format().Kind, codec.Encode(operation), &details)
}

// ListAuthorizingAccounts returns the debited accounts of a settlement in order of first appearance, or else Account.
func (p Payment) ListAuthorizingAccounts() []protocol.Address {
	if p.Kind == "settlement" {
		return ListAuthorizingAccounts(p.BuildOperation(), p.Account)
	}
	return []protocol.Address{p.Account}
}

// addRecordedReaders adds the formats of version 6 to readers.
func addRecordedReaders(readers map[protocol.Format]readFunc) map[protocol.Format]readFunc {
	for _, plain := range []protocol.Operation{protocol.Transfer{}, protocol.Mint{}, protocol.Burn{}, settlement.Settlement{}} {
		readPlain, kind := readers[plain.Format()], plain.Format().Kind
		readers[record.Payment{Operation: plain}.Format()] = func(d *Decoder, r *codec.Reader) Payment {
			decoded := readPlain(d, r)
			decoded.addRecordDetails(record.ReadDetails(r, kind))
			return decoded
		}
	}
	readers[record.Cancel{}.Format()] = func(_ *Decoder, r *codec.Reader) Payment {
		decoded := Payment{Kind: "cancel"}
		decoded.addRecordDetails(record.ReadCancel(r).Details)
		return decoded
	}
	readers[record.Migrate{}.Format()] = func(_ *Decoder, r *codec.Reader) Payment {
		return Payment{Kind: "migrate", Migration: new(record.ReadMigrate(r))}
	}
	return readers
}

func (p *Payment) addRecordDetails(details record.Details) {
	p.ID, p.Key, p.Reference = details.ID, details.SelectKey(), details.Reference
	p.MessageDigest, p.CreatedMs, p.HasRecordFormat = details.MessageDigest, details.CreatedMs, true
}
