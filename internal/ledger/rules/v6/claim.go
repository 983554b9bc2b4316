package v6

import (
	"fmt"

	"nerova.example/ledger/internal/ledger/rules"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/keyed"
	"nerova.example/ledger/protocol/record"
)

// claim is the payment ID or the numbered key that a payment or a cancel closes. Its keys follow those of
// the operation: the flags of the parties, the key range of each account and, if the key has index 0,
// the owner's record. A numbered key of index 0 needs the record because it may be a copy of an ID's key.
type claim struct {
	parties
	// key is the key of the ID if hasID.
	key       protocol.IdempotencyKey
	owner     protocol.Address
	createdMs uint64
	hasID     bool
	// isAccountImplicit means that the account is the first signer's only because the payer named none.
	isAccountImplicit bool
}

func newClaim(from origin, accounts []protocol.Address, details *record.Details) claim {
	return claim{
		parties: from.listParties(accounts), key: details.SelectKey(), owner: record.FindOwner(accounts), createdMs: details.CreatedMs,
		hasID: details.ID != "", isAccountImplicit: !from.isDelegated && !details.IsAccountExplicit,
	}
}

// The offsets are relative to the claim's first key.
func (c *claim) getRangesOffset() int { return len(c.addresses) }
func (c *claim) getRecordOffset() int { return len(c.addresses) + c.accountCount }

func (c *claim) countKeys() int {
	if c.key.Index == 0 {
		return c.getRecordOffset() + 1
	}
	return c.getRecordOffset()
}

func (c *claim) addKeys(keys *protocol.KeyList) {
	c.addFlagsKeys(keys)
	for index := range c.accountCount {
		keyed.AddStateKey(keys, &c.addresses[index], c.key)
	}
	if c.key.Index == 0 {
		record.AddStateKey(keys, &c.owner, c.key.Series)
	}
}

func (c *claim) describeKey(offset int) string {
	switch {
	case offset < c.getRangesOffset():
		return c.describeFlags(offset)
	case offset < c.getRecordOffset():
		return fmt.Sprintf("idempotency key %s of %s", c.key, c.addresses[offset-c.getRangesOffset()])
	default:
		return fmt.Sprintf("payment record of idempotency key %s of %s", c.key, c.owner)
	}
}

// createsEntry reports whether a success writes the key at offset.
func (c *claim) createsEntry(offset int) bool {
	if offset < c.getRangesOffset() {
		return offset >= c.accountCount
	}
	return c.hasID == (offset == c.getRecordOffset())
}

// lacksAccount reports whether the signer may have meant the account for which it has signed before.
func (c *claim) lacksAccount(context *rules.Context, firstKeyIndex int) bool {
	return c.isAccountImplicit && hasFlag(context, firstKeyIndex, record.FlagDelegate)
}

// readStatus returns the owner's record, and the status of the claim by that record and the keys. A
// payment outranks a cancel, so no cancel hides one. Release 5 could close the ID of a settlement only
// under its owner, so a cancel of that ID by another account concerns another payment.
func (c *claim) readStatus(context *rules.Context, firstKeyIndex int) (stored record.Record, _ keyed.Status) {
	if c.key.Index == 0 {
		stored = rules.DecodeValue(context, firstKeyIndex+c.getRecordOffset(), record.Decode)
	}
	if stored.Status.IsConsumed() {
		return stored, keyed.StatusConsumed
	}
	isCanceled := stored.Status == record.StatusCanceled
	for index, account := range c.listAccounts() {
		switch readKeyStatus(context, firstKeyIndex+c.getRangesOffset()+index, c.key.Index) {
		case keyed.StatusConsumed:
			return stored, keyed.StatusConsumed
		case keyed.StatusCanceled:
			isCanceled = isCanceled || !c.hasID || account == c.owner
		case keyed.StatusOpen:
		}
	}
	if isCanceled {
		return stored, keyed.StatusCanceled
	}
	return stored, keyed.StatusOpen
}

// isTooOld reports whether the record of a payment with the claim's creation time may have been pruned. The
// ID may since have been paid or canceled again, so no result may then say that this payment is unpaid.
func (c *claim) isTooOld(context *rules.Context) bool {
	return c.createdMs != 0 && context.IsTimeAfter(context.GetSystem().PaymentPolicy.FindLastPayableMs(c.createdMs))
}

// checkOpenID fails an open ID that cannot be closed yet.
func (c *claim) checkOpenID(context *rules.Context, firstKeyIndex int) protocol.ResultCode {
	switch policy := context.GetSystem().PaymentPolicy; {
	case !c.hasID:
		return protocol.ResultSucceeded
	// Release 4 may have paid the ID with other contents, or may pay it later.
	case !policy.HasOnlyRecords && c.countMigrated(context, firstKeyIndex) < c.accountCount:
		return protocol.ResultNotMigrated
	case c.createdMs > protocol.MaxCreationLeadMs && !context.IsTimeAfter(c.createdMs-protocol.MaxCreationLeadMs-1):
		return protocol.ResultTooNew
	default:
		return protocol.ResultSucceeded
	}
}

// close writes closed as the record of an ID. It closes a numbered key under every account instead,
// because a settlement of version 4 checks only the account of whichever leg is first.
func (c *claim) close(context *rules.Context, firstKeyIndex int, closed record.Record) {
	if c.hasID {
		closed.Height = context.Height
		rules.SetEncoded(context, firstKeyIndex+c.getRecordOffset(), closed)
		return
	}
	status := keyed.StatusConsumed
	if closed.Status == record.StatusCanceled {
		status = keyed.StatusCanceled
	}
	for index := range c.accountCount {
		closeOpenKey(context, firstKeyIndex+c.getRangesOffset()+index, c.key.Index, status)
	}
}

func readKeyStatus(context *rules.Context, keyIndex int, index uint64) keyed.Status {
	if context.GetValue(keyIndex) == nil {
		return keyed.StatusOpen
	}
	keyRange := rules.DecodeValue(context, keyIndex, keyed.DecodeKeyRange)
	return keyRange.GetStatus(index)
}

// closeOpenKey does nothing if the key with index in its series is closed.
func closeOpenKey(context *rules.Context, keyIndex int, index uint64, status keyed.Status) {
	if keyRange := rules.DecodeValue(context, keyIndex, keyed.DecodeKeyRange); keyRange.GetStatus(index) == keyed.StatusOpen {
		keyRange.CloseKey(index, status, context.Height)
		rules.SetEncoded(context, keyIndex, &keyRange)
	}
}
