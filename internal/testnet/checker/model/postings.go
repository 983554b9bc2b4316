package model

import (
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/account"
	"nerova.example/ledger/protocol/codec"
	"nerova.example/ledger/protocol/hold"
	"nerova.example/ledger/protocol/keyed"
	"nerova.example/ledger/protocol/record"
	"nerova.example/ledger/protocol/reference"
	"nerova.example/ledger/protocol/settlement"
)

// posting subtracts debit from one cell and adds credit to it.
type posting struct {
	key   protocol.Hash
	asset protocol.AssetID
	// payer is set in a debit of a balance.
	payer         *protocol.Address
	isSupply      bool
	debit, credit protocol.Amount
}

func newDebit(address protocol.Address, asset protocol.AssetID, amount protocol.Amount) posting {
	return posting{key: protocol.ComputeBalanceKey(address, asset), asset: asset, payer: &address, debit: amount}
}

func newCredit(address protocol.Address, asset protocol.AssetID, amount protocol.Amount) posting {
	return posting{key: protocol.ComputeBalanceKey(address, asset), asset: asset, credit: amount}
}

// operation is a decoded payload. Only a payment has postings.
type operation struct {
	postings []posting
	// key is that of a payment or cancel of format version 4.
	key protocol.IdempotencyKey
	// recorded is a payment of format version 6.
	recorded *record.Payment
	// reserved or returned is set together with recorded. ended is what a settlement, a rejection or an expiry makes of its hold.
	reserved *hold.Hold
	returned *hold.Return
	ended    *holdState
	// command is any other operation.
	command protocol.Operation
}

func readOperation(r *codec.Reader, format protocol.Format, sender protocol.Address) operation {
	switch format {
	case protocol.Transfer{}.Format():
		return operation{postings: postTransfer(sender, protocol.ReadTransfer(r))}
	case reference.Transfer{}.Format():
		return operation{postings: postTransfer(sender, reference.ReadTransfer(r).Transfer)}
	case protocol.Mint{}.Format():
		return operation{postings: postMint(protocol.ReadMint(r))}
	case protocol.Burn{}.Format():
		return operation{postings: postBurn(sender, protocol.ReadBurn(r))}
	case settlement.Settlement{}.Format():
		return operation{postings: postSettlement(settlement.ReadSettlement(r))}
	case keyed.Transfer{}.Format():
		payment := keyed.ReadTransfer(r)
		return operation{postings: postTransfer(sender, payment.Transfer), key: payment.Key}
	case keyed.Mint{}.Format():
		payment := keyed.ReadMint(r)
		return operation{postings: postMint(payment.Mint), key: payment.Key}
	case keyed.Burn{}.Format():
		payment := keyed.ReadBurn(r)
		return operation{postings: postBurn(sender, payment.Burn), key: payment.Key}
	case keyed.Settlement{}.Format():
		payment := keyed.ReadSettlement(r)
		return operation{postings: postSettlement(payment.Settlement), key: payment.Key}
	case keyed.Cancel{}.Format():
		cancel := keyed.ReadCancel(r)
		return operation{command: cancel, key: cancel.Key}
	case record.Payment{Operation: protocol.Transfer{}}.Format():
		transfer := protocol.ReadTransfer(r)
		return readRecorded(r, transfer, postTransfer(sender, transfer))
	case record.Payment{Operation: protocol.Mint{}}.Format():
		mint := protocol.ReadMint(r)
		return readRecorded(r, mint, postMint(mint))
	case record.Payment{Operation: protocol.Burn{}}.Format():
		burn := protocol.ReadBurn(r)
		return readRecorded(r, burn, postBurn(sender, burn))
	case record.Payment{Operation: settlement.Settlement{}}.Format():
		payment := settlement.ReadSettlement(r)
		return readRecorded(r, payment, postSettlement(payment))
	case record.Cancel{}.Format():
		return operation{command: record.ReadCancel(r)}
	case record.Migrate{}.Format():
		return operation{command: record.ReadMigrate(r)}
	case record.Prune{}.Format():
		return operation{command: record.ReadPrune(r)}
	case account.SetSigners{}.Format():
		return operation{command: account.ReadSetSigners(r)}
	case account.Freeze{}.Format():
		return operation{command: account.ReadFreeze(r)}
	case account.Pause{}.Format():
		return operation{command: account.ReadPause(r)}
	case account.BurnFrozen{}.Format():
		return operation{command: account.ReadBurnFrozen(r)}
	default:
		decoded, isHoldFormat := readHoldOperation(r, format, sender)
		if !isHoldFormat {
			r.Failf("unknown format %+v", format)
		}
		return decoded
	}
}

func readRecorded(r *codec.Reader, plain protocol.Operation, postings []posting) operation {
	return operation{postings: postings, recorded: &record.Payment{Operation: plain, Details: record.ReadDetails(r, plain.Format().Kind)}}
}

func postTransfer(sender protocol.Address, transfer protocol.Transfer) []posting {
	return []posting{newDebit(sender, transfer.Asset, transfer.Amount), newCredit(transfer.To, transfer.Asset, transfer.Amount)}
}

func postMint(mint protocol.Mint) []posting {
	supply := posting{key: protocol.ComputeSupplyKey(mint.Asset), asset: mint.Asset, isSupply: true, credit: mint.Amount}
	return []posting{supply, newCredit(mint.To, mint.Asset, mint.Amount)}
}

func postBurn(issuer protocol.Address, burn protocol.Burn) []posting {
	supply := posting{key: protocol.ComputeSupplyKey(burn.Asset), asset: burn.Asset, isSupply: true, debit: burn.Amount}
	return []posting{supply, newDebit(issuer, burn.Asset, burn.Amount)}
}

func postSettlement(payment settlement.Settlement) (postings []posting) {
	for _, leg := range payment.Legs {
		postings = append(postings, newDebit(leg.From, leg.Asset, leg.Amount), newCredit(leg.To, leg.Asset, leg.Amount))
	}
	return postings
}
