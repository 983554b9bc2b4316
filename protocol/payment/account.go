package payment

import (
	"slices"

	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/account"
)

// AttachAccount returns the oldest operation with which signers perform operation for
// sender. A settlement names its own accounts, so it ignores sender.
func AttachAccount(operation protocol.Operation, sender protocol.Address, signers []protocol.PublicKey) protocol.Operation {
	accounts := ListAuthorizingAccounts(operation, sender)
	if slices.EqualFunc(accounts, signers, func(address protocol.Address, key protocol.PublicKey) bool { return address == key.Address() }) {
		return operation
	}
	return account.NewDelegated(accounts[0], operation)
}

// AttachValidator is AttachAccount for a proposal, an approval or a withdrawal by validator.
func AttachValidator(operation protocol.Operation, validator protocol.PublicKey, signers []protocol.PublicKey) protocol.Operation {
	if len(signers) == 1 && signers[0] == validator {
		return operation
	}
	return account.NewDelegatedGovernance(validator, operation)
}
