package model

import (
	"fmt"
	"math/big"
	"slices"

	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
	"nerova.example/ledger/protocol/reference"
	"nerova.example/ledger/protocol/settlement"
)

// debitsVersion is the first version in which balances record cumulative debits.
const debitsVersion protocol.Version = 2

// posting subtracts debit from one cell and adds credit to it.
type posting struct {
	key           protocol.Hash
	asset         protocol.AssetID
	isSupply      bool
	debit, credit protocol.Amount
}

func newDebit(address protocol.Address, asset protocol.AssetID, amount protocol.Amount) posting {
	return posting{key: protocol.ComputeBalanceKey(address, asset), asset: asset, debit: amount}
}

func newCredit(address protocol.Address, asset protocol.AssetID, amount protocol.Amount) posting {
	return posting{key: protocol.ComputeBalanceKey(address, asset), asset: asset, credit: amount}
}

// ExecuteTransaction applies a transfer, settlement, mint or burn under the rules
// of version. An error means that no block may contain the transaction.
func (l *Ledger) ExecuteTransaction(version protocol.Version, transaction *protocol.Transaction) (protocol.ResultCode, error) {
	signers := make([]protocol.Address, transaction.SignerCount())
	for index := range signers {
		signers[index] = transaction.Signer(index).Address()
	}
	postings, err := codec.Decode(transaction.Payload(), func(r *codec.Reader) []posting {
		return readPostings(r, transaction.Format(), signers)
	})
	switch {
	case err != nil:
		return 0, fmt.Errorf("payload: %w", err)
	case slices.ContainsFunc(postings, func(p posting) bool { return int(p.asset) >= len(l.assets) }):
		return protocol.ResultUnknownAsset, nil
	case slices.ContainsFunc(postings, func(p posting) bool { return p.isSupply && l.assets[p.asset].Issuer != signers[0] }):
		return protocol.ResultUnauthorized, nil
	case transaction.Format().Kind != settlement.Kind && slices.ContainsFunc(postings, l.exceedsBalance):
		// Only a settlement is netted: a transfer to oneself needs the funds.
		return protocol.ResultInsufficientFunds, nil
	default:
		return l.applyPostings(version, postings), nil
	}
}

func (l *Ledger) exceedsBalance(p posting) bool {
	return !p.debit.IsZero() && p.debit.Compare(l.GetAmount(p.key)) > 0
}

func readPostings(r *codec.Reader, format protocol.Format, signers []protocol.Address) []posting {
	postTransfer := func(t protocol.Transfer) []posting {
		return []posting{newDebit(signers[0], t.Asset, t.Amount), newCredit(t.To, t.Asset, t.Amount)}
	}
	switch format {
	case protocol.Transfer{}.Format():
		return postTransfer(protocol.ReadTransfer(r))
	case reference.Transfer{}.Format():
		return postTransfer(reference.ReadTransfer(r).Transfer)
	case protocol.Mint{}.Format():
		mint := protocol.ReadMint(r)
		supply := posting{key: protocol.ComputeSupplyKey(mint.Asset), asset: mint.Asset, isSupply: true, credit: mint.Amount}
		return []posting{supply, newCredit(mint.To, mint.Asset, mint.Amount)}
	case protocol.Burn{}.Format():
		burn := protocol.ReadBurn(r)
		supply := posting{key: protocol.ComputeSupplyKey(burn.Asset), asset: burn.Asset, isSupply: true, debit: burn.Amount}
		return []posting{supply, newDebit(signers[0], burn.Asset, burn.Amount)}
	case settlement.Settlement{}.Format():
		var postings []posting
		for _, leg := range settlement.ReadSettlement(r).Legs {
			if !slices.Contains(signers, leg.From) {
				r.Failf("debited account %s is not a signer", leg.From)
			}
			postings = append(postings, newDebit(leg.From, leg.Asset, leg.Amount), newCredit(leg.To, leg.Asset, leg.Amount))
		}
		return postings
	default:
		r.Failf("unknown format %+v", format)
		return nil
	}
}

// position is a cell while a transaction is being applied to it.
type position struct {
	key            protocol.Hash
	isSupply       bool
	before         cell
	amount, debits *big.Int
}

func (l *Ledger) netPostings(postings []posting) []position {
	positions := make([]position, 0, len(postings))
	for _, entry := range postings {
		index := slices.IndexFunc(positions, func(p position) bool { return p.key == entry.key })
		if index < 0 {
			before := l.getCell(entry.key)
			index, positions = len(positions), append(positions, position{
				key: entry.key, isSupply: entry.isSupply, before: before,
				amount: new(big.Int).SetBytes(before.amount[:]), debits: new(big.Int).SetBytes(before.debits[:]),
			})
		}
		if p := positions[index]; entry.debit.IsZero() {
			p.amount.Add(p.amount, entry.credit.BigInt())
		} else {
			debit := entry.debit.BigInt()
			p.amount.Sub(p.amount, debit)
			p.debits.Add(p.debits, debit)
		}
	}
	return positions
}

func (l *Ledger) applyPostings(version protocol.Version, postings []posting) protocol.ResultCode {
	positions := l.netPostings(postings)
	if slices.ContainsFunc(positions, func(p position) bool { return p.amount.Sign() < 0 }) {
		return protocol.ResultInsufficientFunds
	}
	if slices.ContainsFunc(positions, func(p position) bool { return p.amount.BitLen() > 8*protocol.AmountSize }) {
		return protocol.ResultOverflow
	}
	for _, p := range positions {
		after := cell{amount: truncateToWord(p.amount), wordCount: 1}
		if version >= debitsVersion && !p.isSupply {
			after.debits, after.wordCount = truncateToWord(p.debits), 2
		}
		l.replaceCell(p.key, p.before, after)
	}
	return protocol.ResultSucceeded
}
