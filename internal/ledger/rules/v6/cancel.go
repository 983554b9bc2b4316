package v6

import (
	"cmp"

	"nerova.example/ledger/internal/ledger/rules"
	v4 "nerova.example/ledger/internal/ledger/rules/v4"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
	"nerova.example/ledger/protocol/keyed"
	"nerova.example/ledger/protocol/record"
)

// cancel closes its claim without a payment. The keys of the claim follow those of authority.
type cancel struct {
	authority rules.Instruction
	balance   rules.Account
	claim
}

func decodeCancel(r *codec.Reader, from origin) rules.Instruction {
	operation := record.ReadCancel(r)
	c := &cancel{claim: newClaim(from, []protocol.Address{from.sender}, &operation.Details)}
	c.authority, c.balance = from.requireAuthority(r, operation.Asset)
	return c
}

func (c *cancel) AddKeys(keys *protocol.KeyList) {
	c.authority.AddKeys(keys)
	c.addKeys(keys)
}

func (c *cancel) DescribeKey(keyIndex int) string {
	if keyIndex < authorityKeyCount {
		return c.authority.DescribeKey(keyIndex)
	}
	return c.describeKey(keyIndex - authorityKeyCount)
}

func (c *cancel) Admit(system *rules.System, values [][]byte) *protocol.Refusal {
	return cmp.Or(c.authority.Admit(system, values[:authorityKeyCount]), v4.AdmitKnownAccount(system, c.balance, values[0]))
}

func (c *cancel) PredictEntry(system *rules.System, keyIndex int, values [][]byte) rules.NewEntry {
	if keyIndex < authorityKeyCount || !c.createsEntry(keyIndex-authorityKeyCount) {
		return rules.NoEntry
	}
	return v4.PredictAccountEntry(system, c.balance, keyIndex, values)
}

func (c *cancel) Apply(context *rules.Context) protocol.ResultCode {
	if code := context.ApplyNested(c.authority, authorityKeyCount); code != protocol.ResultSucceeded {
		return code
	}
	if c.lacksAccount(context, authorityKeyCount) {
		return protocol.ResultAccountRequired
	}
	c.markDelegates(context, authorityKeyCount)
	switch _, status := c.readStatus(context, authorityKeyCount); {
	case status == keyed.StatusConsumed:
		return protocol.ResultKeyConsumed
	case c.isTooOld(context):
		return protocol.ResultTooOld
	case status == keyed.StatusCanceled:
		return protocol.ResultSucceeded
	default:
		// The record is permanent whatever the creation time. A failure discards it.
		c.close(context, authorityKeyCount, record.Record{Status: record.StatusCanceled})
		return c.checkOpenID(context, authorityKeyCount)
	}
}
