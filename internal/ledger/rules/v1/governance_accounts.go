package v1

import (
	"slices"

	"nerova.example/ledger/internal/ledger/rules"
	"nerova.example/ledger/protocol"
)

// updateGovernanceAccounts applies the removals and rotations among valid actions. A rotation
// keeps the governance account unless the retired key alone could sign for it.
func updateGovernanceAccounts(context *rules.Context, actions []protocol.Action) {
	accounts := slices.Clone(context.GetSystem().GovernanceAccounts)
	deleteEntry := func(validator protocol.PublicKey) {
		accounts = slices.DeleteFunc(accounts, func(entry protocol.GovernanceAccount) bool { return entry.Validator == validator })
	}
	for _, action := range actions {
		switch action := action.(type) {
		case protocol.RemoveValidator:
			deleteEntry(action.PublicKey)
		case protocol.RotateKey:
			account := accounts.FindAccount(action.OldKey)
			deleteEntry(action.OldKey)
			if !context.ReadSigners(account).Authorizes(account, []protocol.PublicKey{action.OldKey}) {
				accounts = append(accounts, protocol.GovernanceAccount{Validator: action.NewKey, Account: account})
			}
		}
	}
	context.EditSystem().GovernanceAccounts = accounts
}
