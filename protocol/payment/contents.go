package payment

import (
	"bytes"
	"slices"

	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/settlement"
)

// OrderLegs returns a settlement with the first leg of its lowest debited address in
// front, so that the account of its idempotency key does not depend on the order of the
// legs. It returns any other operation unchanged.
func OrderLegs(operation protocol.Operation) protocol.Operation {
	original, isSettlement := operation.(settlement.Settlement)
	if !isSettlement || len(original.Legs) == 0 {
		return operation
	}
	return MoveLegToFront(operation, slices.MinFunc(original.Legs, func(a, b settlement.Leg) int { return bytes.Compare(a.From[:], b.From[:]) }).From)
}

// MoveLegToFront returns a settlement whose idempotency key belongs to payer, which it must
// debit. It returns any other operation unchanged.
func MoveLegToFront(operation protocol.Operation, payer protocol.Address) protocol.Operation {
	original, isSettlement := operation.(settlement.Settlement)
	if !isSettlement {
		return operation
	}
	legs := original.Legs
	index := slices.IndexFunc(legs, func(leg settlement.Leg) bool { return leg.From == payer })
	return settlement.Settlement{Legs: slices.Concat(legs[index:index+1], legs[:index], legs[index+1:])}
}

// HasSameContents reports whether other has the kind, the reference and, in any order, the legs of p.
// The spelling of an ID and a message digest count only if the formats of both can carry them.
func (p Payment) HasSameContents(other Payment) bool {
	if p.ID != "" && other.ID != "" && p.ID != other.ID || p.HasRecordFormat && other.HasRecordFormat && p.MessageDigest != other.MessageDigest {
		return false
	}
	if p.Kind == other.Kind && !p.hasSameHoldOrOriginal(other) {
		return false
	}
	unmatched := slices.Clone(other.Legs)
	for _, leg := range p.Legs {
		index := slices.IndexFunc(unmatched, leg.isEqual)
		if index < 0 {
			return false
		}
		unmatched = slices.Delete(unmatched, index, index+1)
	}
	return len(unmatched) == 0 && p.Kind == other.Kind && p.Reference == other.Reference
}

func (l Leg) isEqual(other Leg) bool {
	isSameAddress := func(a, b *protocol.Address) bool { return a == b || (a != nil && b != nil && *a == *b) }
	return isSameAddress(l.From, other.From) && isSameAddress(l.To, other.To) && l.Asset == other.Asset && l.Amount == other.Amount
}
