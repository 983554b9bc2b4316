package v4

import (
	"fmt"

	"nerova.example/ledger/internal/ledger/rules"
	"nerova.example/ledger/protocol"
)

// origin is the account for which a transaction claims to act.
type origin struct {
	transaction *protocol.Transaction
	// Unless isDelegated, decoding has shown that the original key of each account signed.
	isDelegated bool
	sender      protocol.Address
}

func (o origin) requireAuthority(instruction rules.Instruction) *authorization {
	return &authorization{instruction: instruction, origin: o}
}

// RequireAuthority returns an instruction that executes instruction only if the signers of sender signed transaction.
func RequireAuthority(instruction rules.Instruction, transaction *protocol.Transaction, sender protocol.Address) rules.Instruction {
	return origin{transaction: transaction, sender: sender, isDelegated: true}.requireAuthority(instruction)
}

// authorization executes an instruction only if the current signers of its accounts
// signed. The keys of their signer sets follow the keys of the instruction.
type authorization struct {
	instruction rules.Instruction
	// otherAccounts are the debited accounts of a settlement after the sender.
	otherAccounts []protocol.Address
	// trailingKeyCount keys of an enclosing instruction follow the signer sets.
	trailingKeyCount int
	origin
}

func (a *authorization) countAccounts() int { return 1 + len(a.otherAccounts) }

func (a *authorization) getAccount(index int) protocol.Address {
	if index == 0 {
		return a.sender
	}
	return a.otherAccounts[index-1]
}

func (a *authorization) isAuthorized(accountIndex int, signers protocol.SignerSet) bool {
	return signers.IsDefault() && !a.isDelegated || signers.Authorizes(a.getAccount(accountIndex), a.transaction.Body().Signers)
}

func (a *authorization) AddKeys(keys *protocol.KeyList) {
	a.instruction.AddKeys(keys)
	for index := range a.countAccounts() {
		keys.AddSignersKey(new(a.getAccount(index)))
	}
}

func (a *authorization) DescribeKey(keyIndex int) string {
	if accountIndex := keyIndex - len(rules.ListKeys(a.instruction)); accountIndex >= 0 {
		return fmt.Sprintf("signers of %s", a.getAccount(accountIndex))
	}
	return a.instruction.DescribeKey(keyIndex)
}

func (a *authorization) Admit(system *rules.System, values [][]byte) *protocol.Refusal {
	firstKeyIndex := len(values) - a.countAccounts()
	for index, value := range values[firstKeyIndex:] {
		if value == nil && !a.isDelegated {
			continue
		}
		if refusal := AdmitSigners(a.transaction, a.getAccount(index), value); refusal != nil {
			return refusal
		}
	}
	return a.instruction.Admit(system, values[:firstKeyIndex])
}

// AdmitSigners refuses transaction unless it has the authority of account, whose signer set has the state value.
func AdmitSigners(transaction *protocol.Transaction, account protocol.Address, value []byte) *protocol.Refusal {
	if signers, err := protocol.DecodeSignerSet(value); err != nil {
		return protocol.NewRefusal(protocol.RefusalUnavailable, "decode the signers of %s: %v", account, err)
	} else if !signers.Authorizes(account, transaction.Body().Signers) {
		return protocol.NewRefusal(protocol.RefusalUnknownSender, "the signers are unauthorized: account %s requires %s", account, signers)
	}
	return nil
}

func (a *authorization) Apply(context *rules.Context) protocol.ResultCode {
	firstKeyIndex := context.CountKeys() - a.trailingKeyCount - a.countAccounts()
	for index := range a.countAccounts() {
		if !a.isAuthorized(index, rules.DecodeValue(context, firstKeyIndex+index, protocol.DecodeSignerSet)) {
			return protocol.ResultUnauthorized
		}
	}
	return a.instruction.Apply(context)
}
