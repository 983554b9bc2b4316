package v4

import (
	"slices"

	"nerova.example/ledger/internal/ledger/rules"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/account"
	"nerova.example/ledger/protocol/codec"
)

// signersKeyIndex is the key that the authorization of a signerChange appends.
const signersKeyIndex = 1

// signerChange replaces the signer set of an account. It reads balance only for admission.
type signerChange struct {
	balance rules.Account
	signers protocol.SignerSet
}

func decodeSetSigners(r *codec.Reader, from origin) rules.Instruction {
	operation := account.ReadSetSigners(r)
	return from.requireAuthority(&signerChange{balance: rules.Account{Address: from.sender, Asset: operation.Asset}, signers: operation.Signers})
}

func (c *signerChange) AddKeys(keys *protocol.KeyList) {
	c.balance.AddKey(keys)
}

func (c *signerChange) DescribeKey(int) string { return c.balance.String() }

// Admit also accepts the governance account of a validator, whose signers are its governance keys.
func (c *signerChange) Admit(system *rules.System, values [][]byte) *protocol.Refusal {
	refusal, address := AdmitKnownAccount(system, c.balance, values[0]), c.balance.Address
	if refusal == nil || slices.ContainsFunc(system.GovernanceAccounts, func(entry protocol.GovernanceAccount) bool { return entry.Account == address }) {
		return nil
	}
	for index := range system.NextValidators.Len() {
		key := system.NextValidators.At(index).PublicKey
		if key.Address() != address {
			continue
		}
		if account := system.GovernanceAccounts.FindAccount(key); account != address {
			return protocol.NewRefusal(protocol.RefusalUnknownSender, "the governance keys of validator %s are the signers of account %s", key, account)
		}
		return nil
	}
	return refusal
}

func (c *signerChange) Apply(context *rules.Context) protocol.ResultCode {
	context.SetValue(signersKeyIndex, codec.Encode(c.signers))
	return protocol.ResultSucceeded
}
