package model

import (
	"fmt"
	"math/big"
	"slices"

	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/account"
	"nerova.example/ledger/protocol/codec"
	"nerova.example/ledger/protocol/keyed"
	"nerova.example/ledger/protocol/record"
	"nerova.example/ledger/protocol/settlement"
)

// debitsVersion is the first version in which balances record cumulative debits.
const debitsVersion protocol.Version = 2

// ExecuteTransaction applies an account's operation in the block with header. An
// error means that no block may contain the transaction.
func (l *Ledger) ExecuteTransaction(header *protocol.Header, transaction *protocol.Transaction) (protocol.ResultCode, error) {
	signers := listSignerAddresses(transaction)
	sender, format := signers[0], transaction.Format()
	decoded, err := codec.Decode(transaction.Payload(), func(r *codec.Reader) operation {
		if format.Kind == account.KindDelegated {
			sender, format = account.ReadDelegatedPrefix(r)
		}
		return readOperation(r, format, sender)
	})
	if err != nil {
		return 0, fmt.Errorf("payload: %w", err)
	}
	if prune, isPrune := decoded.command.(record.Prune); isPrune {
		return l.pruneRecords(header.TimeMs, transaction.Signer(0), prune), nil
	}
	parties := parties{accounts: listAccounts(sender, decoded.postings), signers: signers, isDelegated: transaction.Format().Kind == account.KindDelegated}
	executeOperation := func() protocol.ResultCode {
		switch {
		case (decoded.ended == nil || decoded.ended.status != holdExpired) && !l.hasAuthority(parties.accounts, signers):
			return protocol.ResultUnauthorized
		case decoded.reserved != nil:
			return l.reserveFunds(header.TimeMs, decoded.reserved)
		case decoded.ended != nil:
			return l.endHold(header, transaction.ID().ExpiryMs(), decoded.ended)
		case decoded.returned != nil:
			return l.returnPayment(header.Version, sender, decoded.returned)
		case decoded.command != nil:
			return l.executeCommand(header, parties, decoded.command)
		default:
			return l.executePayment(header.Version, format.Kind, sender, decoded.postings)
		}
	}
	if decoded.recorded != nil {
		return l.executeRecorded(header, parties, *decoded.recorded, decoded.reserved, executeOperation), nil
	}
	if decoded.key.IsZero() {
		return executeOperation(), nil
	}
	isCancel := decoded.command != nil
	if code := l.checkEarlierFormat(parties, decoded.key, isCancel); code != protocol.ResultSucceeded {
		return code, nil
	} else if isCancel {
		return executeOperation(), nil
	}
	return l.executeWithKey(locateKey(sender, decoded.key), header.Height, executeOperation), nil
}

func listSignerAddresses(transaction *protocol.Transaction) []protocol.Address {
	signers := make([]protocol.Address, transaction.SignerCount())
	for index := range signers {
		signers[index] = transaction.Signer(index).Address()
	}
	return signers
}

func (l *Ledger) executeCommand(header *protocol.Header, parties parties, command protocol.Operation) protocol.ResultCode {
	sender := parties.accounts[0]
	switch command := command.(type) {
	case record.Cancel:
		return l.cancelRecorded(header, parties, command)
	case record.Migrate:
		l.migrateAccount(header.Height, parties, command)
	case keyed.Cancel:
		return l.cancelKey(locateKey(sender, command.Key), header.Height)
	case account.Freeze:
		return l.executeAsIssuer(sender, command.Asset, func() { l.applyFreeze(command) })
	case account.Pause:
		return l.executeAsIssuer(sender, command.Asset, func() { l.pausedAssets[command.Asset] = command.IsPaused })
	case account.BurnFrozen:
		return l.burnFrozenBalance(header.TimeMs, sender, command)
	case account.SetSigners:
		l.replaceSigners(sender, command.Signers)
	}
	return protocol.ResultSucceeded
}

func (l *Ledger) executePayment(version protocol.Version, kind protocol.Kind, signer protocol.Address, postings []posting) protocol.ResultCode {
	switch {
	case slices.ContainsFunc(postings, func(p posting) bool { return int(p.asset) >= len(l.assets) }):
		return protocol.ResultUnknownAsset
	case slices.ContainsFunc(postings, func(p posting) bool { return p.isSupply && l.assets[p.asset].Issuer != signer }):
		return protocol.ResultUnauthorized
	case slices.ContainsFunc(postings, l.isPaused):
		return protocol.ResultPaused
	case slices.ContainsFunc(postings, l.debitsFrozenBalance):
		return protocol.ResultFrozen
	case kind != settlement.Kind && slices.ContainsFunc(postings, l.exceedsBalance):
		// Only a settlement is netted: a transfer to oneself needs the funds.
		return protocol.ResultInsufficientFunds
	default:
		return l.applyPostings(version, postings)
	}
}

func (l *Ledger) exceedsBalance(p posting) bool {
	return !p.debit.IsZero() && p.debit.Compare(l.GetAmount(p.key)) > 0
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
		after := cell{amount: truncateToWord(p.amount), wordCount: 1, isFrozen: p.before.isFrozen}
		if version >= debitsVersion && !p.isSupply {
			after.debits, after.wordCount = truncateToWord(p.debits), 2
		}
		l.replaceCell(p.key, p.before, after)
	}
	return protocol.ResultSucceeded
}
