package v4

import (
	"fmt"

	"nerova.example/ledger/internal/ledger/rules"
	v1 "nerova.example/ledger/internal/ledger/rules/v1"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
	"nerova.example/ledger/protocol/keyed"
)

// accountKey is an idempotency key with its account. Its state entry is the
// last key of an instruction.
type accountKey struct {
	account protocol.Address
	key     protocol.IdempotencyKey
}

func (k accountKey) computeStateKey() protocol.Hash { return keyed.ComputeStateKey(k.account, k.key) }

func (k accountKey) String() string { return fmt.Sprintf("idempotency key %s of %s", k.key, k.account) }

// closeIfOpen gives an open key the status, and returns the status that the key had.
func (k accountKey) closeIfOpen(context *rules.Context, status keyed.Status) keyed.Status {
	keyIndex := context.CountKeys() - 1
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
	payment rules.Instruction
	accountKey
}

// attachKey returns payment itself if key is zero. In every payment format, the
// first signer is the paying account.
func attachKey(payment rules.Instruction, transaction *protocol.Transaction, key protocol.IdempotencyKey) rules.Instruction {
	if key.IsZero() {
		return payment
	}
	return &keyedPayment{payment: payment, accountKey: accountKey{account: transaction.Signer(0).Address(), key: key}}
}

func (p *keyedPayment) AppendKeys(keys []protocol.Hash) []protocol.Hash {
	return append(p.payment.AppendKeys(keys), p.computeStateKey())
}

func (p *keyedPayment) DescribeKey(keyIndex int) string {
	if keyIndex < len(p.payment.AppendKeys(nil)) {
		return p.payment.DescribeKey(keyIndex)
	}
	return p.String()
}

func (p *keyedPayment) Admit(system *rules.System, values [][]byte) *protocol.Refusal {
	return p.payment.Admit(system, values[:len(values)-1])
}

// Apply checks the key first, so that a copy of a successful payment never
// reports a lack of the funds that the original spent.
func (p *keyedPayment) Apply(context *rules.Context) protocol.ResultCode {
	switch p.closeIfOpen(context, keyed.StatusConsumed) {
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

func newCancel(transaction *protocol.Transaction, operation keyed.Cancel) rules.Instruction {
	account := transaction.Signer(0).Address()
	return &cancel{balance: rules.Account{Address: account, Asset: operation.Asset}, accountKey: accountKey{account: account, key: operation.Key}}
}

func (c *cancel) AppendKeys(keys []protocol.Hash) []protocol.Hash {
	return append(keys, c.balance.ComputeKey(), c.computeStateKey())
}

func (c *cancel) DescribeKey(keyIndex int) string {
	if keyIndex == 0 {
		return c.balance.String()
	}
	return c.String()
}

func (c *cancel) Admit(system *rules.System, values [][]byte) *protocol.Refusal {
	if refusal := v1.AdmitAsset(system, c.balance.Asset); refusal != nil {
		return refusal
	}
	if values[0] == nil && system.Assets[c.balance.Asset].Issuer != c.account {
		return protocol.NewRefusal(protocol.RefusalUnknownSender, "%s has never held asset %d and is not its issuer", c.account, c.balance.Asset)
	}
	return nil
}

func (c *cancel) Apply(context *rules.Context) protocol.ResultCode {
	if c.closeIfOpen(context, keyed.StatusCanceled) == keyed.StatusConsumed {
		return protocol.ResultKeyConsumed
	}
	return protocol.ResultSucceeded
}
