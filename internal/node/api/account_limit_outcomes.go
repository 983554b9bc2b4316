package api

import (
	"cmp"
	"context"
	"slices"
	"time"

	"nerova.example/ledger/internal/nodeinfo"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
	"nerova.example/ledger/protocol/payment"
)

var errExcludedTransaction = protocol.NewRefusal(protocol.RefusalUnknown, "token is limited to its accounts, which excludes this transaction")

// redactOutcomes withholds from a limited token the receipts of awaited IDs whose transactions name none
// of its accounts, and the dispute notices of all awaited IDs. It modifies and reorders outcomes.
func (s *service) redactOutcomes(ctx context.Context, outcomes []entryOutcome) []entryOutcome {
	c := getCall(ctx)
	if !c.isLimited() {
		return outcomes
	}
	outcomes = slices.DeleteFunc(outcomes, func(outcome entryOutcome) bool { return outcome.isWatched && outcome.IsDisputed })
	slices.SortStableFunc(outcomes, func(a, b entryOutcome) int { return cmp.Compare(a.getHeight(), b.getHeight()) })
	var (
		height       uint64
		transactions [][]byte
		readRefusal  *protocol.Refusal
	)
	for index, outcome := range outcomes {
		if !outcome.isWatched || outcome.Receipt == nil {
			continue
		} else if height != outcome.getHeight() {
			height = outcome.getHeight()
			transactions, readRefusal = s.readTransactions(ctx, outcome.Receipt.Block.Header)
		}
		if readRefusal != nil || !c.isParty(transactions[outcome.Receipt.Index]) {
			outcomes[index].Outcome = nodeinfo.Outcome{Refusal: cmp.Or(readRefusal, errExcludedTransaction), WasAdmitted: true}
		}
	}
	return outcomes
}

// readTransactions waits for the block of header, because its receipts precede the append to the block log.
func (s *service) readTransactions(ctx context.Context, header protocol.Header) ([][]byte, *protocol.Refusal) {
	const appendTimeout = time.Second
	if !getQuota(ctx).lookups.bulk.debt.allowBlockLoad(int(header.TransactionCount)) {
		return nil, errCPUShareExhausted
	}
	ctx, cancel := context.WithTimeout(ctx, appendTimeout)
	defer cancel()
	waitErr := s.backend.WaitForHeight(ctx, header.Height)
	encoded, readErr := s.backend.ReadEncodedBlock(header.Height)
	reader := codec.NewReader(encoded)
	protocol.ReadCertifiedHeader(reader)
	transactions := make([][]byte, reader.Count(protocol.MaxBlockTransactions, 1))
	for index := range transactions {
		transactions[index] = reader.Bytes(protocol.MaxTransactionSize)
	}
	if err := cmp.Or(waitErr, readErr, reader.Finish()); err != nil {
		return nil, protocol.NewRefusal(protocol.RefusalUnavailable, "read the block of an awaited transaction: %v", s.convertError(ctx, err))
	}
	return transactions, nil
}

// isParty reports whether a committed transaction acts for, debits, credits or freezes one of the token's accounts, or concerns one of their holds.
func (c *credential) isParty(encoded []byte) bool {
	transaction, err := protocol.DecodeTransaction(encoded)
	if err != nil {
		return false
	}
	decoded, err := payment.Decode(transaction.Body())
	return err == nil && c.isPartyTo(&decoded)
}

func (c *credential) isPartyTo(decoded *payment.Payment) bool {
	isOwn := func(address *protocol.Address) bool { return address != nil && c.Accounts.Permits(*address) }
	return isOwn(&decoded.Account) || (decoded.Restriction != nil && isOwn(decoded.Restriction.Holder)) ||
		(decoded.Hold != nil && slices.ContainsFunc(decoded.Hold.ListParties(), c.Accounts.Permits)) ||
		slices.ContainsFunc(decoded.Legs, func(leg payment.Leg) bool { return isOwn(leg.From) || isOwn(leg.To) })
}
