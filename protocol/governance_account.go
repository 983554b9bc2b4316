package protocol

import (
	"slices"

	"nerova.example/ledger/protocol/codec"
)

// GovernanceAccount names the account whose signers govern for Validator.
type GovernanceAccount struct {
	Validator PublicKey `json:"validator"`
	Account   Address   `json:"account"`
}

// EncodeTo implements codec.Encoder.
func (a GovernanceAccount) EncodeTo(w *codec.Writer) {
	a.Validator.EncodeTo(w)
	a.Account.EncodeTo(w)
}

// GovernanceAccounts lists the validators that have kept their governance keys through a rotation.
type GovernanceAccounts []GovernanceAccount

// FindAccount returns the listed account of validator, or else the address of that key.
func (a GovernanceAccounts) FindAccount(validator PublicKey) Address {
	if index := slices.IndexFunc(a, func(entry GovernanceAccount) bool { return entry.Validator == validator }); index >= 0 {
		return a[index].Account
	}
	return validator.Address()
}

// EncodeTo implements codec.Encoder.
func (a GovernanceAccounts) EncodeTo(w *codec.Writer) { codec.WriteList(w, a) }

// ReadGovernanceAccounts decodes the state value of KeyGovernanceAccounts, which may be absent.
func ReadGovernanceAccounts(r *codec.Reader) GovernanceAccounts {
	if r.Len() == 0 {
		return nil
	}
	return codec.ReadList(r, MaxValidators, PublicKeySize+HashSize, func(r *codec.Reader) GovernanceAccount {
		return GovernanceAccount{Validator: ReadPublicKey(r), Account: ReadAddress(r)}
	})
}
