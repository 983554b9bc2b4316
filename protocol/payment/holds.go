package payment

import (
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
	"nerova.example/ledger/protocol/hold"
)

// The values of Payment.Kind for holds and returns. Only a settlement and a return have a leg: held funds still belong to the payer.
const (
	KindReserve = "reserve"
	KindSettle  = "settle"
	KindReject  = "reject"
	KindExpire  = "expire"
	KindReturn  = "return"
)

// EndsHold reports whether p is a settlement, a rejection or an expiry of p.Hold, whose ID belongs to its payer and not to p.Account.
func (p Payment) EndsHold() bool { return p.Hold != nil && p.Kind != KindReserve }

// addHoldReaders adds the formats of package hold to readers.
func addHoldReaders(readers map[protocol.Format]readFunc) map[protocol.Format]readFunc {
	readers[hold.Reserve{}.Format()] = func(d *Decoder, r *codec.Reader) Payment {
		operation := hold.ReadReserve(r, d.sender)
		d.hold = operation.BuildHold(d.sender)
		decoded := Payment{Kind: KindReserve, Hold: &d.hold}
		decoded.addRecordDetails(operation.Details)
		return decoded
	}
	readers[hold.Settle{}.Format()] = func(d *Decoder, r *codec.Reader) Payment {
		operation := hold.ReadSettle(r, d.sender)
		decoded := d.newResolution(KindSettle, operation.Hold)
		d.legs[0] = Leg{From: &d.hold.Payer, To: &d.hold.Payee, Asset: d.hold.Asset, Amount: operation.Amount}
		decoded.Legs, decoded.Preimage = d.legs[:], operation.Preimage
		return decoded
	}
	readers[hold.Reject{}.Format()] = func(d *Decoder, r *codec.Reader) Payment {
		operation := hold.ReadReject(r, d.sender)
		decoded := d.newResolution(KindReject, operation.Hold)
		decoded.Reason = operation.Reason
		return decoded
	}
	readers[hold.Expire{}.Format()] = func(d *Decoder, r *codec.Reader) Payment {
		d.sender = protocol.Address{}
		return d.newResolution(KindExpire, hold.ReadHold(r))
	}
	readers[hold.Return{}.Format()] = func(d *Decoder, r *codec.Reader) Payment {
		operation := hold.ReadReturn(r, d.sender)
		decoded := d.newCredit(KindReturn, &d.sender, operation.Transfer)
		decoded.addRecordDetails(operation.Details)
		decoded.Original, decoded.Reason = new(operation.Original), operation.Reason
		return decoded
	}
	return readers
}

func (d *Decoder) newResolution(kind string, ended hold.Hold) Payment {
	d.hold = ended
	decoded := Payment{Kind: kind, Hold: &d.hold}
	decoded.addRecordDetails(ended.BuildDetails())
	return decoded
}

// buildReturn requires that p is a return. It omits the creation time.
func (p Payment) buildReturn() hold.Return {
	leg, label := p.Legs[0], hold.Label{ID: p.ID, Reference: p.Reference, MessageDigest: p.MessageDigest}
	return hold.Return{
		Transfer: protocol.Transfer{To: *leg.To, Asset: leg.Asset, Amount: leg.Amount}, Original: *p.Original, Reason: p.Reason, Details: label.BuildDetails(),
	}
}

// hasSameHoldOrOriginal requires that other has the kind of p. It ignores the deadline of a reservation.
func (p Payment) hasSameHoldOrOriginal(other Payment) bool {
	if p.Hold == nil {
		return p.Original == nil || *p.Original == *other.Original && p.Reason == other.Reason
	}
	held := *p.Hold
	held.DeadlineMs = other.Hold.DeadlineMs
	return held == *other.Hold
}
