package payment

import (
	"nerova.example/ledger/protocol/codec"
	"nerova.example/ledger/protocol/settlement"
)

func init() {
	readers[settlement.Settlement{}.Format()] = func(_ *Decoder, r *codec.Reader) Payment {
		return newSettlement(settlement.ReadSettlement(r))
	}
}

func newSettlement(operation settlement.Settlement) Payment {
	decoded := Payment{Kind: "settlement"}
	for _, leg := range operation.Legs {
		decoded.Legs = append(decoded.Legs, Leg{From: &leg.From, To: &leg.To, Asset: leg.Asset, Amount: leg.Amount})
	}
	return decoded
}
