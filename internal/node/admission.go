package node

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"nerova.example/ledger/internal/ledger/rules"
	"nerova.example/ledger/internal/ledger/sigverify"
	"nerova.example/ledger/internal/nodeinfo"
	"nerova.example/ledger/internal/platform/memorybudget"
	"nerova.example/ledger/internal/storage/chain"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/hold"
)

// submission is one entry of a submitted or watched batch.
type submission struct {
	nodeinfo.Outcome
	id protocol.TransactionID
	// transaction is nil for a watched ID.
	transaction *protocol.Transaction
	hints       sigverify.Hints
}

func (s *submission) isUndecided() bool { return s.Receipt == nil && s.Refusal == nil }

// Submit admits transactions on the caller's goroutine. deliver, which must not
// block, receives one final outcome for each index; those known at once arrive
// before Submit returns. cancel ends the delivery but withdraws no transaction.
func (n *Node) Submit(encoded [][]byte, deliver func([]nodeinfo.Outcome), options nodeinfo.SubmitOptions) (cancel func()) {
	startedAt := time.Now()
	head, view := n.chain.AcquireView()
	defer view.Release()
	submissions := n.decodeSubmissions(encoded, head, options)
	n.checkSignatures(submissions, options.SharesSignatures)
	if options.Sequencer != nil {
		options.Sequencer.FinishVerification()
	}
	n.addToPool(submissions, head, view, n.acknowledgedHeight.Load(), options)
	n.countOverloadRefusals(submissions)
	n.metrics.observeStage(stageAdmission, time.Since(startedAt))
	return n.awaitOutcomes(submissions, head, func(outcomes []nodeinfo.Outcome) {
		n.metrics.latency.recordReceipts(outcomes, head.Header.Height, time.Since(startedAt))
		deliver(outcomes)
	})
}

// Watch is Submit for transactions that were submitted to any node.
func (n *Node) Watch(ids []protocol.TransactionID, deliver func([]nodeinfo.Outcome), allowLoad nodeinfo.BlockLoadLimit) (cancel func()) {
	head, unavailable := n.chain.Head(), n.checkAvailability()
	submissions := make([]submission, len(ids))
	for index, id := range ids {
		submissions[index] = submission{Outcome: nodeinfo.Outcome{Index: index}, id: id}
		n.lookUpOutcome(&submissions[index], head, unavailable, allowLoad)
	}
	return n.awaitOutcomes(submissions, head, deliver)
}

// decodeSubmissions applies every check that is cheaper than a signature check.
func (n *Node) decodeSubmissions(encoded [][]byte, head *chain.Head, options nodeinfo.SubmitOptions) []submission {
	unavailable := cmp.Or(n.checkAvailability(), checkBlockTime(head, options))
	if err := n.chain.Registry().CheckSupport(head.System); err != nil {
		unavailable = convertToRefusal(err)
	}
	transactions, decodeErrors := protocol.DecodeEachTransaction(encoded)
	overloaded, freeCount := newOverloadedRefusal(head), n.pool.CountFreeSlots(options.HasPriority)
	if memorybudget.IsExceeded() {
		freeCount = 0
	}
	submissions := make([]submission, len(encoded))
	for index, data := range encoded {
		entry := &submissions[index]
		entry.Index = index
		transaction, err := transactions[index], decodeErrors[index]
		switch {
		case unavailable != nil: // The rules of an old head prove nothing, but its receipts are final.
		case err == nil && transaction.Format() == hold.Expire{}.Format() && !options.IsOwn:
			// It needs neither authority nor funds, so anyone could fill blocks with premature ones.
			err = protocol.NewRefusal(protocol.RefusalPermissionDenied, "only validators submit the expiry of a hold, by themselves after its deadline")
		case err == nil:
			err = n.chain.Registry().Check(head.System, transaction)
		default: // The envelope of an inactive version is not malformed.
			_, err = n.chain.Registry().Decode(head.System, data)
		}
		if err != nil {
			entry.Refusal = cmp.Or(unavailable, convertToRefusal(err))
			continue
		}
		entry.transaction, entry.id = transaction, transaction.ID()
		n.lookUpOutcome(entry, head, unavailable, options.AllowBlockLoad)
		if entry.isUndecided() && !rules.IsSystemTransaction(transaction) {
			if freeCount--; freeCount < 0 && !n.pool.Contains(entry.id) {
				entry.Refusal = overloaded
			} else if refusal := n.reserveDiskSpace(transaction); refusal != nil && !n.pool.Contains(entry.id) {
				entry.Refusal = refusal
			}
		}
	}
	return submissions
}

// addToPool admits the undecided entries. Only a state at minRefusalHeight or later can refuse one.
func (n *Node) addToPool(submissions []submission, head *chain.Head, state rules.StateReader, minRefusalHeight uint64, options nodeinfo.SubmitOptions) {
	entries, transactions := selectSubmissions(submissions, (*submission).isUndecided)
	if len(entries) == 0 {
		return
	}
	admissions, err := n.chain.Registry().AdmitAndPredict(head.System, state, &head.Header, transactions)
	isRefused := func(admission rules.Admission) bool { return admission.Refusal != nil }
	if minRefusalHeight > head.Header.Height && slices.ContainsFunc(admissions, isRefused) {
		if err = n.WaitForHeight(n.loop.lifetime, minRefusalHeight); err == nil {
			n.repeatAdmission(submissions, options)
			return
		}
	}
	n.stopIfCorrupt(err)
	if options.Sequencer != nil {
		options.Sequencer.WaitForEarlierBatches()
	}
	growth := growthCharger{options: options}
	for position, entry := range entries {
		if err != nil {
			entry.Refusal = convertToRefusal(err)
		} else if entry.Refusal = admissions[position].Refusal; entry.Refusal == nil {
			entry.Refusal = n.chargeClient(entry, admissions[position], &growth)
		}
		if entry.Refusal == nil && n.pool.AddWithPriority(entry.transaction, entry.hints, options.HasPriority) != nil {
			entry.Refusal = newOverloadedRefusal(head)
		}
	}
}

// chargeClient charges only the CPU time for a copy of a pending transaction.
func (n *Node) chargeClient(entry *submission, admission rules.Admission, growth *growthCharger) *protocol.Refusal {
	options := &growth.options
	if n.pool.Contains(entry.id) {
		if options.ChargeCopy != nil {
			options.ChargeCopy(entry.CheckedSignatureCount)
		}
		return nil
	}
	if options.ChargeUsage != nil {
		usage := nodeinfo.Usage{
			Transaction: entry.transaction, ExpectedResult: admission.ExpectedResult, NewEntryCount: admission.Growth.FundedCount + admission.Growth.UnfundedCount,
		}
		if refusal := options.ChargeUsage(entry.Index, usage); refusal != nil {
			return refusal
		}
	}
	return growth.chargeTransaction(admission.Growth)
}

// repeatAdmission decides the undecided entries by the latest block. Receipts leave before
// their block is committed, and a refusal must contradict none, including the entry's own.
func (n *Node) repeatAdmission(submissions []submission, options nodeinfo.SubmitOptions) {
	head, view := n.chain.AcquireView()
	defer view.Release()
	unavailable := checkBlockTime(head, options)
	for index := range submissions {
		if entry := &submissions[index]; entry.isUndecided() {
			n.lookUpOutcome(entry, head, unavailable, options.AllowBlockLoad)
		}
	}
	n.addToPool(submissions, head, view, head.Header.Height, options)
}

func checkBlockTime(head *chain.Head, options nodeinfo.SubmitOptions) *protocol.Refusal {
	if options.MaxBlockTimeMs == 0 || head.Header.TimeMs <= options.MaxBlockTimeMs {
		return nil
	}
	return protocol.NewRefusal(protocol.RefusalUnavailable, "block time %d is after max_block_time_ms %d", head.Header.TimeMs, options.MaxBlockTimeMs)
}

// awaitOutcomes delivers the decided entries and registers the others.
func (n *Node) awaitOutcomes(submissions []submission, head *chain.Head, deliver func([]nodeinfo.Outcome)) (cancel func()) {
	var decided []nodeinfo.Outcome
	var ids []protocol.TransactionID
	var indexes []int
	for _, entry := range submissions {
		if entry.isUndecided() {
			ids, indexes = append(ids, entry.id), append(indexes, entry.Index)
		} else {
			decided = append(decided, entry.Outcome)
		}
	}
	if len(decided) > 0 {
		deliver(decided)
	}
	cancel = n.waiters.add(ids, indexes, deliver)
	if n.chain.Log().Height() != head.Header.Height {
		n.resolveCommitted(ids)
	}
	return cancel
}

// resolveCommitted handles IDs whose block committed between their look-up and
// their registration.
func (n *Node) resolveCommitted(ids []protocol.TransactionID) {
	var results []protocol.Result
	for _, id := range ids {
		receipt, err := n.receipts.findReceipt(id, nil)
		if err != nil {
			// Waiting longer would end in a false "expired".
			n.waiters.refuseID(id, convertToRefusal(err))
		} else if receipt != nil {
			results = append(results, receipt.Result)
			n.waiters.resolveReceipt(receipt)
		}
	}
	if len(results) > 0 {
		n.pool.RemoveSettled(results, 0)
	}
}

func selectSubmissions(submissions []submission, isSelected func(*submission) bool) ([]*submission, protocol.Transactions) {
	entries := make([]*submission, 0, len(submissions))
	transactions := make(protocol.Transactions, 0, len(submissions))
	for index := range submissions {
		if entry := &submissions[index]; isSelected(entry) {
			entries, transactions = append(entries, entry), append(transactions, entry.transaction)
		}
	}
	return entries, transactions
}

const overloadedMessage = "this node holds as many pending transactions as it can commit soon"

func newOverloadedRefusal(head *chain.Head) *protocol.Refusal {
	return &protocol.Refusal{
		Code: protocol.RefusalOverloaded, Message: overloadedMessage,
		RetryAfter: time.Duration(head.System.Parameters.BlockIntervalMs) * time.Millisecond,
	}
}

// convertToRefusal reports any local failure as `unavailable`, so that the client asks another node.
func convertToRefusal(err error) *protocol.Refusal {
	if refusal, isRefusal := errors.AsType[*protocol.Refusal](err); isRefusal {
		return refusal
	}
	return protocol.NewRefusal(protocol.RefusalUnavailable, "%v", err)
}
