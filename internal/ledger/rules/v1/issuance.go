package v1

import (
	"cmp"
	"fmt"

	"nerova.example/ledger/internal/ledger/rules"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
)

// Key indexes of an issuance.
const (
	holderKey = iota
	supplyKey
)

// issuance is a mint or a burn: the issuer changes a balance and the supply by
// the same amount.
type issuance struct {
	sender protocol.Address
	holder rules.Account
	amount protocol.Amount
	isBurn bool
}

// NewMint returns the instruction of a mint by sender.
func NewMint(sender protocol.Address, operation protocol.Mint) rules.Instruction {
	holder := rules.Account{Address: operation.To, Asset: operation.Asset}
	return &issuance{sender: sender, holder: holder, amount: operation.Amount}
}

// NewBurn returns the instruction of a burn by sender.
func NewBurn(sender protocol.Address, operation protocol.Burn) rules.Instruction {
	holder := rules.Account{Address: sender, Asset: operation.Asset}
	return &issuance{sender: holder.Address, holder: holder, amount: operation.Amount, isBurn: true}
}

func (i *issuance) AddKeys(keys *protocol.KeyList) {
	i.holder.AddKey(keys)
	keys.AddSupplyKey(i.holder.Asset)
}

func (i *issuance) DescribeKey(keyIndex int) string {
	if keyIndex == holderKey {
		return i.holder.String()
	}
	return fmt.Sprintf("supply of asset %d", i.holder.Asset)
}

func (i *issuance) Admit(system *rules.System, _ [][]byte) *protocol.Refusal {
	return AdmitIssuer(system, i.sender, i.holder.Asset)
}

func (i *issuance) Apply(context *rules.Context) protocol.ResultCode {
	code := cmp.Or(CheckIssuer(context.GetSystem(), i.sender, i.holder.Asset), context.CheckRestrictions(holderKey, i.holder.Asset, i.isBurn))
	switch {
	case code != protocol.ResultSucceeded:
		return code
	case i.isBurn:
		return BurnAmount(context, i.amount)
	default:
		return mintAmount(context, i.amount)
	}
}

// AdmitIssuer refuses what CheckIssuer fails.
func AdmitIssuer(system *rules.System, sender protocol.Address, asset protocol.AssetID) *protocol.Refusal {
	if CheckIssuer(system, sender, asset) == protocol.ResultUnauthorized {
		return protocol.NewRefusal(protocol.RefusalUnknownSender, "%s is not the issuer of asset %d", sender, asset)
	}
	return AdmitAsset(system, asset)
}

// CheckIssuer succeeds if asset is defined and sender is its issuer.
func CheckIssuer(system *rules.System, sender protocol.Address, asset protocol.AssetID) protocol.ResultCode {
	if !system.HasAsset(asset) {
		return protocol.ResultUnknownAsset
	}
	if system.Assets[asset].Issuer != sender {
		return protocol.ResultUnauthorized
	}
	return protocol.ResultSucceeded
}

func mintAmount(context *rules.Context, amount protocol.Amount) protocol.ResultCode {
	supply, ok := context.GetAmount(supplyKey).Add(amount)
	if !ok {
		return protocol.ResultOverflow
	}
	context.SetValue(supplyKey, codec.Encode(supply))
	return creditBalance(context, holderKey, amount)
}

// BurnAmount subtracts amount from both keys of a mint or a burn, whatever the restrictions.
func BurnAmount(context *rules.Context, amount protocol.Amount) protocol.ResultCode {
	balance, hasBalance := context.GetAmount(holderKey).Sub(amount)
	supply, hasSupply := context.GetAmount(supplyKey).Sub(amount)
	if !hasBalance || !hasSupply {
		return protocol.ResultInsufficientFunds
	}
	context.SetBalance(holderKey, balance, amount)
	context.SetValue(supplyKey, codec.Encode(supply))
	return protocol.ResultSucceeded
}
