package v4

import (
	"fmt"

	"nerova.example/ledger/internal/ledger/rules"
	v1 "nerova.example/ledger/internal/ledger/rules/v1"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
	"nerova.example/ledger/protocol/keyed"
)

// accountKey is an idempotency key with its account.
type accountKey struct {
	account protocol.Address
	key     protocol.IdempotencyKey
}

func (k accountKey) String() string { return fmt.Sprintf("idempotency key %s of %s", k.key, k.account) }

// closeIfOpen gives an open key the status, and returns the status that the key had.
func (k accountKey) closeIfOpen(context *rules.Context, keyIndex int, status keyed.Status) keyed.Status {
	keyRange := rules.DecodeValue(context, keyIndex, keyed.DecodeKeyRange)
	previous := keyRange.GetStatus(k.key.Index)
	if previous == keyed.StatusOpen {
		keyRange.CloseKey(k.key.Index, status, context.Height)
		context.SetValue(keyIndex, codec.Encode(&keyRange))
	}
	return previous
}

// keyedPayment is a payment that consumes an idempotency key if it succeeds.
type keyedPayment struct {
	payment *authorization
	accountKey
}

// attachKey returns payment itself if key is zero. The key belongs to the paying
// account, whoever signs for it.
func attachKey(payment *authorization, key protocol.IdempotencyKey) rules.Instruction {
	if key.IsZero() {
		return payment
	}
	payment.trailingKeyCount = 1
	return &keyedPayment{payment: payment, accountKey: accountKey{account: payment.sender, key: key}}
}

func (p *keyedPayment) AddKeys(keys *protocol.KeyList) {
	p.payment.AddKeys(keys)
	keyed.AddStateKey(keys, &p.account, p.key)
}

func (p *keyedPayment) DescribeKey(keyIndex int) string {
	if keyIndex < len(rules.ListKeys(p.payment)) {
		return p.payment.DescribeKey(keyIndex)
	}
	return p.String()
}

func (p *keyedPayment) Admit(system *rules.System, values [][]byte) *protocol.Refusal {
	return p.payment.Admit(system, values[:len(values)-1])
}

// Apply checks the key first, so that a copy of a successful payment never
// reports a lack of the funds that the original spent, or a later change of signers.
func (p *keyedPayment) Apply(context *rules.Context) protocol.ResultCode {
	switch p.closeIfOpen(context, context.CountKeys()-1, keyed.StatusConsumed) {
	case keyed.StatusConsumed:
		return protocol.ResultKeyConsumed
	case keyed.StatusCanceled:
		return protocol.ResultKeyCanceled
	default:
		// A failure discards the write, which leaves the key open.
		return p.payment.Apply(context)
	}
}

// cancel closes an idempotency key without a payment. It reads balance only for admission.
type cancel struct {
	balance rules.Account
	accountKey
}

func decodeCancel(r *codec.Reader, from origin) rules.Instruction {
	operation := keyed.ReadCancel(r)
	return from.requireAuthority(&cancel{
		balance: rules.Account{Address: from.sender, Asset: operation.Asset}, accountKey: accountKey{account: from.sender, key: operation.Key},
	})
}

func (c *cancel) AddKeys(keys *protocol.KeyList) {
	c.balance.AddKey(keys)
	keyed.AddStateKey(keys, &c.account, c.key)
}

func (c *cancel) DescribeKey(keyIndex int) string {
	if keyIndex == 0 {
		return c.balance.String()
	}
	return c.String()
}

func (c *cancel) Admit(system *rules.System, values [][]byte) *protocol.Refusal {
	return AdmitKnownAccount(system, c.balance, values[0])
}

// AdmitKnownAccount refuses an account that neither has balance, whose state value is value, nor issues its asset.
func AdmitKnownAccount(system *rules.System, balance rules.Account, value []byte) *protocol.Refusal {
	if refusal := v1.AdmitAsset(system, balance.Asset); refusal != nil {
		return refusal
	}
	if value == nil && system.Assets[balance.Asset].Issuer != balance.Address {
		return protocol.NewRefusal(protocol.RefusalUnknownSender, "%s has never held asset %d and is not its issuer", balance.Address, balance.Asset)
	}
	return nil
}

func (c *cancel) Apply(context *rules.Context) protocol.ResultCode {
	const rangeKeyIndex = 1
	if c.closeIfOpen(context, rangeKeyIndex, keyed.StatusCanceled) == keyed.StatusConsumed {
		return protocol.ResultKeyConsumed
	}
	return protocol.ResultSucceeded
}
