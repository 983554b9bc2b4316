package client

import (
	"context"
	"fmt"

	nerovav1 "nerova.example/ledger/proto/nerova/v1"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/keyed"
	"nerova.example/ledger/protocol/payment"
	"nerova.example/ledger/protocol/record"
)

// GetPaymentStatus returns the status of p, for its payer or its payee. p.From is the payer, unless p is a settlement.
// Any node proves an ID that has a record. If p.Operation is nil, PaymentPaid says nothing about the contents.
// Without the p.CreatedAt of a dated payment, one whose record has been pruned reads as PaymentOpen.
//
// A token that is limited to the payee needs p.Operation and Config.TrustsNodeState, and gets PaymentPaid or PaymentUnknown.
func (c *Client) GetPaymentStatus(ctx context.Context, p Payment) (Resolution, error) {
	_, contents, err := p.decodeFor(p.From)
	if err != nil {
		return Resolution{}, err
	}
	resolution, err := c.resolvePayment(ctx, contents)
	if isDenied(err) && p.Operation != nil {
		return c.resolveAsPayee(ctx, contents)
	}
	return resolution, err
}

// FindPayment returns the successful transaction that paid id from account, or nil if there is none or
// no endpoint has its block. It does not find a payment of release 4.
func (c *Client) FindPayment(ctx context.Context, account protocol.Address, id string) (consumer *CommittedTransaction, err error) {
	_, contents, err := Payment{ID: id}.decodeFor(account)
	if err != nil {
		return nil, err
	}
	err = c.visitKeyedPayments(ctx, account, 1, func(int) (payment.Payment, error) { return contents, nil },
		func(_ int, resolution Resolution) { consumer = resolution.Consumer })
	return consumer, err
}

// GetPaymentPolicy returns the proven retention of dated payments, and the block after which it held.
func (c *Client) GetPaymentPolicy(ctx context.Context, options ...Option) (protocol.PaymentPolicy, *protocol.CertifiedHeader, error) {
	return readSystemValue(ctx, c, protocol.KeyPaymentPolicy, protocol.ReadPaymentPolicy, options)
}

func (c *Client) resolveAsPayee(ctx context.Context, contents payment.Payment) (Resolution, error) {
	var legs []*nerovav1.Leg
	var messageDigest string
	if contents.MessageDigest != (protocol.Hash{}) {
		messageDigest = contents.MessageDigest.String()
	}
	for _, leg := range contents.Legs {
		message := &nerovav1.Leg{AssetId: uint32(leg.Asset), Amount: leg.Amount.String()}
		if leg.From != nil {
			message.From = leg.From.String()
		}
		if leg.To != nil {
			message.To = leg.To.String()
		}
		legs = append(legs, message)
	}
	query := stateQuery{keys: []protocol.Hash{record.ComputeStateKey(contents.Account, contents.Key.Series)}}
	query.fetch = func(ctx context.Context, e *endpoint, minHeight uint64) ([]byte, [][]byte, error) {
		response, err := callWithTimeout(ctx, &c.config, e.service.GetPaymentStatus, &nerovav1.GetPaymentStatusRequest{
			Payer: contents.Account.String(), PaymentId: contents.ID, Reference: contents.Reference, MessageDigest: messageDigest, Legs: legs, MinHeight: minHeight,
		})
		proofs := response.GetProofs()
		return response.GetCertifiedHeader(), proofs[:min(1, len(proofs))], err
	}
	var resolution Resolution
	err := c.callWithFailover(ctx, nil, func(ctx context.Context, e *endpoint) error {
		answer, err := c.readCurrentState(ctx, e, query)
		if err != nil {
			return err
		}
		stored, err := record.Decode(answer.values[0])
		resolution = Resolution{Status: PaymentUnknown, Block: answer.block}
		if stored.Status == record.StatusPaid && stored.Digest == contents.ComputeDigest() {
			resolution.Status, resolution.RecordHeight = PaymentPaid, stored.Height
		}
		return err
	})
	return resolution, err
}

// paymentSet names some of the payments of a call by their indexes.
type paymentSet struct {
	indexes []int
	// keys parallels indexes.
	keys []protocol.IdempotencyKey
	// isDated parallels indexes in the set of payments of version 6.
	isDated []bool
}

func (s *paymentSet) add(index int, key protocol.IdempotencyKey) {
	s.indexes, s.keys = append(s.indexes, index), append(s.keys, key)
}

// paymentSets groups payments by the account of a key.
type paymentSets map[protocol.Address]*paymentSet

func (s paymentSets) add(index int, key payment.AccountKey) {
	if s[key.Account] == nil {
		s[key.Account] = new(paymentSet)
	}
	s[key.Account].add(index, key.Key)
}

// visitPayments decides the payments of version 6 by the state where it can, and all others by history.
func (c *Client) visitPayments(
	ctx context.Context, account protocol.Address, count int, getPayment func(index int) (payment.Payment, error), visit func(int, Resolution), needsConsumers bool,
) error {
	var recorded paymentSet
	otherKeys, needsHistory, hasOnlyRecords := paymentSets{}, paymentSets{}, c.hasOnlyRecords()
	for index := range count {
		contents, err := getPayment(index)
		if err != nil {
			return err
		} else if !contents.HasRecordFormat {
			needsHistory.add(index, payment.AccountKey{Account: account, Key: contents.Key})
			continue
		}
		recorded.add(index, contents.Key)
		recorded.isDated = append(recorded.isDated, contents.CreatedMs != 0)
		if contents.ID == "" || !hasOnlyRecords {
			keys := contents.ListClosingKeys()
			for _, key := range keys[:len(keys)-1] {
				otherKeys.add(index, key)
			}
		}
	}
	decided := map[int]Resolution{}
	err := c.visitRecordedPayments(ctx, account, recorded, otherKeys, getPayment, func(index int, resolution Resolution, key payment.AccountKey) {
		if isPaid := resolution.Status == PaymentPaid || resolution.Status == PaymentConflict; isPaid && needsConsumers {
			decided[index] = resolution
		} else if resolution.Status != PaymentConsumed {
			visit(index, resolution)
			return
		}
		needsHistory.add(index, key)
	})
	if err != nil {
		return err
	}
	for keyAccount, set := range needsHistory {
		err := c.visitKeyedPayments(ctx, keyAccount, len(set.indexes), func(position int) (payment.Payment, error) {
			contents, err := getPayment(set.indexes[position])
			contents.Key = set.keys[position]
			return contents, err
		}, func(position int, resolution Resolution) {
			if byRecord, isDecided := decided[set.indexes[position]]; isDecided {
				resolution.Status, resolution.RecordHeight, resolution.Block = byRecord.Status, byRecord.RecordHeight, byRecord.Block
			}
			visit(set.indexes[position], resolution)
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// visitRecordedPayments reads no history. It passes visit the key under which a payment has succeeded, if any has.
func (c *Client) visitRecordedPayments(
	ctx context.Context, account protocol.Address, recorded paymentSet, otherKeys paymentSets,
	getPayment func(index int) (payment.Payment, error), visit func(int, Resolution, payment.AccountKey),
) error {
	closedKeys, err := c.readClosedKeys(ctx, otherKeys)
	if err != nil {
		return err
	}
	ownStatuses, err := c.GetKeyStatuses(ctx, account, recorded.keys)
	if err != nil {
		return err
	}
	var policy protocol.PaymentPolicy
	var policyBlock *protocol.CertifiedHeader
	for position, index := range recorded.indexes {
		own := &ownStatuses[position]
		if own.Status == keyed.StatusOpen && len(closedKeys) == 0 && !recorded.isDated[position] {
			// The contents cannot matter, and the rows of a new file need not be decoded again.
			visit(index, Resolution{Status: PaymentOpen, Block: own.Block}, payment.AccountKey{})
			continue
		}
		contents, err := getPayment(index)
		if err != nil {
			return err
		}
		status, consumed := contents.DecideStatus(own.Record, func(key payment.AccountKey) keyed.Status {
			if key == (payment.AccountKey{Account: account, Key: contents.Key}) {
				return own.Status
			}
			return closedKeys[key]
		})
		if status.IsHold() {
			status = payment.FindHoldStatus(&own.Record, own.Block.Header.TimeMs)
		}
		// The watermark never decreases, so one that is read after the records is at least that of their pruning.
		needsWatermark := contents.NeedsWatermark(status, own.Record)
		if needsWatermark && policyBlock == nil {
			if policy, policyBlock, err = c.GetPaymentPolicy(ctx); err != nil {
				return fmt.Errorf("read the payment policy: %w", err)
			}
		}
		if needsWatermark && policy.IsTooOld(contents.CreatedMs, policyBlock.Header.TimeMs) {
			status = PaymentUnknown
		}
		visit(index, Resolution{Status: status, Block: own.Block, RecordHeight: own.Record.Height}, consumed)
	}
	return nil
}

// readClosedKeys omits records, because the record of another account belongs to that account's own payment.
func (c *Client) readClosedKeys(ctx context.Context, sets paymentSets) (map[payment.AccountKey]keyed.Status, error) {
	closedKeys := map[payment.AccountKey]keyed.Status{}
	for account, set := range sets {
		statuses, err := c.GetKeyStatuses(ctx, account, set.keys)
		if err != nil {
			return nil, err
		}
		for position, status := range statuses {
			if status.rangeStatus != keyed.StatusOpen {
				closedKeys[payment.AccountKey{Account: account, Key: set.keys[position]}] = status.rangeStatus
			}
		}
	}
	return closedKeys, nil
}
