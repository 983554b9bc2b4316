package v1

import (
	"nerova.example/ledger/internal/ledger/rules"
	"nerova.example/ledger/protocol"
)

// Key indexes of a transfer. A transfer to the sender has only the first key.
const (
	senderKey = iota
	recipientKey
)

type transfer struct {
	sender, recipient rules.Account
	amount            protocol.Amount
}

// NewTransfer returns the instruction that pays from sender.
func NewTransfer(sender protocol.Address, operation protocol.Transfer) rules.Instruction {
	return &transfer{
		sender:    rules.Account{Address: sender, Asset: operation.Asset},
		recipient: rules.Account{Address: operation.To, Asset: operation.Asset},
		amount:    operation.Amount,
	}
}

func (t *transfer) AddKeys(keys *protocol.KeyList) {
	if t.sender.AddKey(keys); t.sender != t.recipient {
		t.recipient.AddKey(keys)
	}
}

func (t *transfer) DescribeKey(keyIndex int) string {
	if keyIndex == senderKey {
		return t.sender.String()
	}
	return t.recipient.String()
}

func (t *transfer) Admit(system *rules.System, values [][]byte) *protocol.Refusal {
	if refusal := AdmitAsset(system, t.sender.Asset); refusal != nil {
		return refusal
	}
	if values[senderKey] == nil {
		return protocol.NewRefusal(protocol.RefusalUnknownSender, "%s has never held asset %d", t.sender.Address, t.sender.Asset)
	}
	return nil
}

func (t *transfer) Apply(context *rules.Context) protocol.ResultCode {
	if !context.GetSystem().HasAsset(t.sender.Asset) {
		return protocol.ResultUnknownAsset
	}
	if code := context.CheckRestrictions(senderKey, t.sender.Asset, true); code != protocol.ResultSucceeded {
		return code
	}
	balance := context.GetAmount(senderKey)
	remainder, ok := balance.Sub(t.amount)
	if !ok {
		return protocol.ResultInsufficientFunds
	}
	if t.sender == t.recipient {
		context.SetBalance(senderKey, balance, t.amount)
		return protocol.ResultSucceeded
	}
	context.SetBalance(senderKey, remainder, t.amount)
	return creditBalance(context, recipientKey, t.amount)
}

func creditBalance(context *rules.Context, keyIndex int, amount protocol.Amount) protocol.ResultCode {
	balance, ok := context.GetAmount(keyIndex).Add(amount)
	if !ok {
		return protocol.ResultOverflow
	}
	context.SetBalance(keyIndex, balance, protocol.Amount{})
	return protocol.ResultSucceeded
}

// AdmitAsset refuses an asset that is not defined.
func AdmitAsset(system *rules.System, asset protocol.AssetID) *protocol.Refusal {
	if !system.HasAsset(asset) {
		return protocol.NewRefusal(protocol.RefusalUnknownAsset, "asset %d is not defined, asset count is %d", asset, len(system.Assets))
	}
	return nil
}
