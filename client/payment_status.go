package client

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/keyed"
	"nerova.example/ledger/protocol/payment"
)

// PaymentStatus is what the ledger proves about a payment with an ID or an idempotency key.
type PaymentStatus = payment.Status

// The statuses of a payment.
const (
	// PaymentOpen means that no payment with the ID or key has succeeded, and one still can.
	PaymentOpen = payment.StatusOpen
	// PaymentPaid means that a transaction with this account, ID or key, and contents succeeded.
	PaymentPaid = payment.StatusPaid
	// PaymentConflict means that a payment with other contents, or with the ID in another letter case, succeeded, or that a hold has the ID.
	PaymentConflict = payment.StatusConflict
	// PaymentConsumed is PaymentPaid or PaymentConflict: a payment without a record has succeeded, and no endpoint
	// supplies its transaction, or the account's migration has listed the ID.
	PaymentConsumed = payment.StatusConsumed
	// PaymentCanceled means that no payment with the ID or key has succeeded or ever will.
	PaymentCanceled = payment.StatusCanceled
	// PaymentUnknown means that an earlier payment may have succeeded, for example one whose record has been pruned.
	PaymentUnknown = payment.StatusUnknown
)

// Resolution is the verified status of a payment.
type Resolution struct {
	Status PaymentStatus
	// Consumer is the successful transaction that closed the ID or key. It is nil unless Status is PaymentPaid
	// or PaymentConflict, and may be nil if the ID has a record, which makes it unnecessary: see FindPayment and WithConsumers.
	Consumer *CommittedTransaction
	// Block is a block at which the payment had Status.
	Block *protocol.CertifiedHeader
	// RecordHeight is the height that wrote the ID's record, if that record was read.
	RecordHeight uint64
}

// ResolveOption changes what ResolvePayments and VisitPayments read.
type ResolveOption uint8

// WithConsumers fills Resolution.Consumer for IDs with a record too, unless no endpoint has the block.
const WithConsumers ResolveOption = 1

// ResolvePayments returns the status of each of operations, which must have payment IDs or
// idempotency keys of account. An ID that has a record needs no history.
//
// The state records one height for keyed.RangeSize keys of a series. That always locates
// the consumer of a payment ID's key. Earlier consumers of a shared range need a backward
// search, which fails after 30 s, or Config.RetryTimeout if longer.
func (c *Client) ResolvePayments(ctx context.Context, account protocol.Address, operations []protocol.Operation, options ...ResolveOption) ([]Resolution, error) {
	resolutions := make([]Resolution, len(operations))
	err := c.VisitPayments(ctx, account, len(operations), func(index int) protocol.Operation { return operations[index] },
		func(index int, resolution Resolution) { resolutions[index] = resolution }, options...)
	if err != nil {
		return nil, err
	}
	return resolutions, nil
}

// VisitPayments is ResolvePayments for a count whose receipts should not all be in memory.
// It calls visit once for each index, in no fixed order, and neither function concurrently.
func (c *Client) VisitPayments(
	ctx context.Context, account protocol.Address, count int, getOperation func(index int) protocol.Operation, visit func(index int, resolution Resolution),
	options ...ResolveOption,
) error {
	return c.visitPayments(ctx, account, count, func(index int) (payment.Payment, error) {
		decoded, err := payment.DecodeOperation(getOperation(index), account)
		if err != nil {
			return decoded, fmt.Errorf("operations[%d]: %w", index, err)
		} else if decoded.Account != account {
			return decoded, fmt.Errorf("the key of operations[%d] belongs to account %s, expected %s", index, decoded.Account, account)
		}
		return decoded, nil
	}, visit, slices.Contains(options, WithConsumers))
}

// ResolveTransaction is ResolvePayments for the payment in body.
func (c *Client) ResolveTransaction(ctx context.Context, body protocol.Body) (Resolution, error) {
	decoded, err := payment.Decode(body)
	if err != nil {
		return Resolution{}, err
	}
	return c.resolvePayment(ctx, decoded)
}

func (c *Client) resolvePayment(ctx context.Context, contents payment.Payment) (result Resolution, err error) {
	err = c.visitPayments(ctx, contents.Account, 1, func(int) (payment.Payment, error) { return contents, nil },
		func(_ int, resolution Resolution) { result = resolution }, false)
	return result, err
}

// visitKeyedPayments resolves payments by their keys and by history.
func (c *Client) visitKeyedPayments(
	ctx context.Context, account protocol.Address, count int, getPayment func(index int) (payment.Payment, error), visit func(int, Resolution),
) error {
	keys := make([]protocol.IdempotencyKey, count)
	for index := range keys {
		contents, err := getPayment(index)
		if err != nil {
			return err
		}
		keys[index] = contents.Key
	}
	statuses, err := c.GetKeyStatuses(ctx, account, keys)
	if err != nil {
		return err
	}
	indexesByHeight, unresolvedIndexes := map[uint64][]int{}, map[protocol.IdempotencyKey][]int{}
	for index, status := range statuses {
		switch status.Status {
		case keyed.StatusOpen:
			visit(index, Resolution{Status: PaymentOpen, Block: status.Block})
		case keyed.StatusCanceled:
			visit(index, Resolution{Status: PaymentCanceled, Block: status.Block})
		case keyed.StatusConsumed:
			indexesByHeight[status.LastWriteHeight] = append(indexesByHeight[status.LastWriteHeight], index)
			unresolvedIndexes[keys[index]] = append(unresolvedIndexes[keys[index]], index)
		}
	}
	visitConsumer := func(found keyConsumer) error {
		for _, index := range unresolvedIndexes[found.contents.Key] {
			resolution := Resolution{Status: PaymentConflict, Consumer: found.buildTransaction(), Block: statuses[index].Block}
			if contents, err := getPayment(index); err != nil {
				return err
			} else if found.contents.HasSameContents(contents) || contents.HasRecordFormat && len(contents.Legs) == 0 {
				resolution.Status = PaymentPaid
			}
			visit(index, resolution)
		}
		delete(unresolvedIndexes, found.contents.Key)
		return nil
	}
	for _, height := range slices.Sorted(maps.Keys(indexesByHeight)) {
		search := consumerSearch{account: account, heights: BlockRange{From: height, To: height}, mintRecipients: listMintRecipients(indexesByHeight[height], getPayment)}
		for _, index := range indexesByHeight[height] {
			search.keys = append(search.keys, keys[index])
		}
		consumers, err := c.fetchConsumers(ctx, search)
		if err != nil {
			return fmt.Errorf("read the block at height %d: %w", height, err)
		}
		if err := visitConsumers(consumers, visitConsumer); err != nil {
			return err
		}
	}
	listUnresolved := func() []int { return slices.Concat(slices.Collect(maps.Values(unresolvedIndexes))...) }
	search := consumerSearch{account: account, mintRecipients: listMintRecipients(listUnresolved(), getPayment)}
	if err := c.searchEarlierConsumers(ctx, search, mapSharedRangeHeights(listUnresolved(), keys, statuses), visitConsumer); err != nil {
		return err
	}
	for _, index := range listUnresolved() {
		visit(index, Resolution{Status: PaymentConsumed, Block: statuses[index].Block})
	}
	return nil
}

// listMintRecipients returns the accounts whose statements have the mints, which that of the issuer lacks.
func listMintRecipients(indexes []int, getPayment func(index int) (payment.Payment, error)) []protocol.Address {
	recipients := map[protocol.Address]bool{}
	for _, index := range indexes {
		if contents, err := getPayment(index); err == nil && contents.Kind == "mint" {
			recipients[*contents.Legs[0].To] = true
		}
	}
	return slices.Collect(maps.Keys(recipients))
}

// keyConsumer is a successful payment.
type keyConsumer struct {
	contents         payment.Payment
	buildTransaction func() *CommittedTransaction
}

// consumerSearch names keys of account and the heights in which to look for their consumers.
type consumerSearch struct {
	account        protocol.Address
	heights        BlockRange
	keys           []protocol.IdempotencyKey
	mintRecipients []protocol.Address
}

func addBlockConsumers(addConsumer func(keyConsumer), account protocol.Address, block *Block) {
	for index, transaction := range block.Transactions {
		if transaction.Format().Version < keyed.Version || block.Results[index].Code != protocol.ResultSucceeded {
			continue
		}
		// A format of a later release does not decode, which leaves PaymentConsumed.
		if decoded, err := payment.Decode(transaction.Body()); err == nil && decoded.UsesKeyOf(account) && len(decoded.Legs) > 0 {
			addConsumer(keyConsumer{decoded, func() *CommittedTransaction { return block.copyTransaction(index) }})
		}
	}
}

// addStatementConsumers serves a token that may read only its accounts. Until it has every key, it reads the account's
// statement, its mints, and the statements of the recipients, which are the only source of mints at an earlier build.
func (c *Client) addStatementConsumers(
	ctx context.Context, e *endpoint, addConsumer func(keyConsumer), missingKeys map[protocol.IdempotencyKey]bool, search consumerSearch,
) error {
	sources := []StatementQuery{{Address: search.account}, {Address: search.account, selectsMints: true}}
	for _, recipient := range search.mintRecipients {
		sources = append(sources, StatementQuery{Address: recipient})
	}
	var denial error
	for _, source := range sources {
		err := visitPages(source.Address, search.heights, func(entry *StatementEntry) error {
			if entry.Payment.UsesKeyOf(search.account) && len(entry.MovedLegs) > 0 {
				addConsumer(keyConsumer{entry.Payment, func() *CommittedTransaction { return new(entry.CommittedTransaction) }})
			}
			return nil
		}, func(query StatementQuery) (*StatementPage, error) {
			query.selectsMints = source.selectsMints
			return c.fetchStatementPage(ctx, e, query)
		})
		if isDenied(err) {
			if source.Address != search.account {
				err = fmt.Errorf("%w: %w", errRecipientDenied, err)
			}
			denial = cmp.Or(denial, err)
		} else if err != nil || len(missingKeys) == 0 {
			return err
		}
	}
	return denial // Another endpoint may list the mints.
}
