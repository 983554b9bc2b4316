package api

import (
	"slices"

	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/payment"
)

// maxPendingCreditCount bounds the balances in pendingCredits, because each transaction in flight can credit many.
// No count leaks: a transaction's outcome removes its credits, also after the end of its call.
const maxPendingCreditCount = maxEarnedFailureCount

type balanceKey struct {
	address protocol.Address
	asset   protocol.AssetID
}

// pendingCredits counts the credits of one client's pending transactions by balance. Admission executes a transaction
// alone, so it predicts an overdraft for a payment that such a credit funds.
type pendingCredits map[balanceKey]int

// fundsAnyLeg ignores the amounts. A client that pays a cent to disguise overdrafts gains only what
// two payments of the same funds give it: the budget for unexpected failures.
func (c pendingCredits) fundsAnyLeg(legs []payment.Leg) bool {
	return slices.ContainsFunc(legs, func(leg payment.Leg) bool { return leg.From != nil && c[balanceKey{*leg.From, leg.Asset}] > 0 })
}

// addCredits returns the argument for removeCredits. It omits new balances beyond maxPendingCreditCount.
func (c *pendingCredits) addCredits(legs []payment.Leg) (credited []balanceKey) {
	if *c == nil {
		*c = pendingCredits{}
	}
	for _, leg := range legs {
		if leg.To == nil {
			continue
		}
		if key := (balanceKey{*leg.To, leg.Asset}); (*c)[key] > 0 || len(*c) < maxPendingCreditCount {
			(*c)[key]++
			credited = append(credited, key)
		}
	}
	return credited
}

func (c *pendingCredits) removeCredits(credited []balanceKey) {
	for _, key := range credited {
		if (*c)[key] > 1 {
			(*c)[key]--
		} else if delete(*c, key); len(*c) == 0 {
			*c = nil // An empty map keeps its buckets.
		}
	}
}

// decodeLegs returns nil for a transaction that moves no funds. The next use of decoder invalidates the result.
func decodeLegs(decoder *payment.Decoder, transaction *protocol.Transaction) []payment.Leg {
	decoded, _ := decoder.DecodePayload(transaction.Format(), transaction.Payload(), transaction.Signer(0).Address())
	return decoded.Legs
}
