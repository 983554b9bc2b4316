package payment

import (
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
	"nerova.example/ledger/protocol/keyed"
)

func init() {
	systemKinds[protocol.Format{Version: keyed.Version, Kind: protocol.KindPropose}] = "propose"
	systemKinds[protocol.ProposerReport{}.Format()] = "proposer_report"
	readers[keyed.Transfer{}.Format()] = func(r *codec.Reader, signer *protocol.Address) Payment {
		transfer := keyed.ReadTransfer(r)
		return addDetails(newCredit("transfer", signer, transfer.Transfer), transfer.Details)
	}
	readers[keyed.Mint{}.Format()] = func(r *codec.Reader, _ *protocol.Address) Payment {
		mint := keyed.ReadMint(r)
		return addDetails(newCredit("mint", nil, protocol.Transfer(mint.Mint)), mint.Details)
	}
	readers[keyed.Burn{}.Format()] = func(r *codec.Reader, signer *protocol.Address) Payment {
		burn := keyed.ReadBurn(r)
		return addDetails(newBurn(signer, burn.Burn), burn.Details)
	}
	readers[keyed.Settlement{}.Format()] = func(r *codec.Reader, _ *protocol.Address) Payment {
		settlement := keyed.ReadSettlement(r)
		return addDetails(newSettlement(settlement.Settlement), settlement.Details)
	}
	readers[keyed.Cancel{}.Format()] = func(r *codec.Reader, _ *protocol.Address) Payment {
		return Payment{Kind: "cancel", Key: keyed.ReadCancel(r).Key}
	}
}

func addDetails(decoded Payment, details keyed.Details) Payment {
	decoded.Key, decoded.Reference = details.Key, details.Reference
	return decoded
}
