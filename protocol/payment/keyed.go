package payment

import (
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
	"nerova.example/ledger/protocol/keyed"
)

func init() {
	systemKinds[protocol.Format{Version: keyed.Version, Kind: protocol.KindPropose}] = "propose"
	systemKinds[protocol.ProposerReport{}.Format()] = "proposer_report"
	readers[keyed.Transfer{}.Format()] = func(d *Decoder, r *codec.Reader) Payment {
		transfer := keyed.ReadTransfer(r)
		return addDetails(d.newCredit("transfer", &d.sender, transfer.Transfer), transfer.Details)
	}
	readers[keyed.Mint{}.Format()] = func(d *Decoder, r *codec.Reader) Payment {
		mint := keyed.ReadMint(r)
		return addDetails(d.newCredit("mint", nil, protocol.Transfer(mint.Mint)), mint.Details)
	}
	readers[keyed.Burn{}.Format()] = func(d *Decoder, r *codec.Reader) Payment {
		burn := keyed.ReadBurn(r)
		return addDetails(newBurn(&d.sender, burn.Burn), burn.Details)
	}
	readers[keyed.Settlement{}.Format()] = func(_ *Decoder, r *codec.Reader) Payment {
		settlement := keyed.ReadSettlement(r)
		return addDetails(newSettlement(settlement.Settlement), settlement.Details)
	}
	readers[keyed.Cancel{}.Format()] = func(_ *Decoder, r *codec.Reader) Payment {
		return Payment{Kind: "cancel", Key: keyed.ReadCancel(r).Key}
	}
}

func addDetails(decoded Payment, details keyed.Details) Payment {
	decoded.Key, decoded.Reference = details.Key, details.Reference
	return decoded
}
