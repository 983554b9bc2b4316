package gateway

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	"nerova.example/ledger/client"
	"nerova.example/ledger/internal/iso20022"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/keyed"
	"nerova.example/ledger/protocol/payment"
	"nerova.example/ledger/protocol/record"
)

// The ledger pays an ID once for each account, and the accounts file, which can change, selects the account.
// So a request signs a transaction of a pain.001 or a pacs.008 only after these steps, in this order:
//
//  1. registerDebtors cancels the key of the transaction's debtor in the paying account.
//  2. findDebtorAccounts reads that key in the other accounts of the gateway.
//  3. takeOverIDs closes the payment ID in each account that has the key.
//
// Of two requests with different accounts, the one that registers later finds the other's account, provided that its gateway
// has it. The ledger then decides between its cancel and the other's payment, which have one ID in one account.
//
// Step 3 cancels the ID's idempotency key, which writes no record, whereas a failed payment leaves a canceled record.
// Every request can thus tell an ID that another account may pay from one that no account may pay.

// statusTakenOver is that of an ID that step 3 has closed.
const statusTakenOver client.PaymentStatus = "taken_over"

// groupTransactions lists each of transactions under each account that listAccounts returns for it.
func groupTransactions(transactions []*iso20022.Transaction, listAccounts func(*iso20022.Transaction) []protocol.Address) map[protocol.Address][]*iso20022.Transaction {
	groups := map[protocol.Address][]*iso20022.Transaction{}
	for _, transaction := range transactions {
		for _, account := range listAccounts(transaction) {
			groups[account] = append(groups[account], transaction)
		}
	}
	return groups
}

func groupByPayer(transactions []*iso20022.Transaction) map[protocol.Address][]*iso20022.Transaction {
	return groupTransactions(transactions, func(transaction *iso20022.Transaction) []protocol.Address {
		if transaction.Payer == nil {
			return nil
		}
		return []protocol.Address{transaction.Payer.Address}
	})
}

// sortAccounts makes the order of sequential calls reproducible.
func sortAccounts[Value any](byAccount map[protocol.Address]Value) []protocol.Address {
	return slices.SortedFunc(maps.Keys(byAccount), func(a, b protocol.Address) int { return slices.Compare(a[:], b[:]) })
}

// runForAccounts calls run concurrently, and returns its errors by account.
func runForAccounts(accounts []protocol.Address, run func(protocol.Address) error) map[protocol.Address]error {
	var mutex sync.Mutex
	var calls errgroup.Group
	calls.SetLimit(maxConcurrentAccounts)
	failures := map[protocol.Address]error{}
	for _, account := range accounts {
		calls.Go(func() error {
			if err := run(account); err != nil {
				mutex.Lock()
				defer mutex.Unlock()
				failures[account] = err
			}
			return nil
		})
	}
	_ = calls.Wait()
	return failures
}

func listDebtors(transactions []*iso20022.Transaction) []string {
	debtors := map[string]bool{}
	for _, transaction := range transactions {
		debtors[transaction.Debtor] = true
	}
	return slices.Sorted(maps.Keys(debtors))
}

// visitRegistrations tells visit which of debtors account has registered.
func (e *execution) visitRegistrations(ctx context.Context, account protocol.Address, debtors []string, visit func(debtor string, isRegistered bool)) error {
	for batch := range slices.Chunk(debtors, maxStatusBatch) {
		if e.isStalled(ctx) {
			return errStalled
		}
		keys := make([]protocol.IdempotencyKey, len(batch))
		for index, debtor := range batch {
			keys[index] = iso20022.DeriveDebtorKey(debtor)
		}
		statuses, err := e.ledger.GetKeyStatuses(ctx, account, keys)
		if err != nil {
			return err
		}
		e.recordAnswer()
		for index, status := range statuses {
			visit(batch[index], status.Status != keyed.StatusOpen)
		}
	}
	return nil
}

// registerDebtors is step 1. An account that fails, such as one that has never held an asset, can still report statuses.
func (e *execution) registerDebtors(ctx context.Context, valid []*iso20022.Transaction) {
	groups := groupByPayer(valid)
	e.registrationErrors = runForAccounts(sortAccounts(groups), func(account protocol.Address) error {
		var keys []payment.AccountKey
		err := e.visitRegistrations(ctx, account, listDebtors(groups[account]), func(debtor string, isRegistered bool) {
			if !isRegistered {
				keys = append(keys, payment.AccountKey{Account: account, Key: iso20022.DeriveDebtorKey(debtor)})
			}
		})
		if err != nil {
			return err
		}
		return e.cancelKeys(ctx, groups[account][0], keys)
	})
}

// findDebtorAccounts is step 2.
func (e *execution) findDebtorAccounts(ctx context.Context) error {
	var mutex sync.Mutex
	e.debtorAccounts = map[string][]protocol.Address{}
	debtors := listDebtors(e.message.Transactions)
	failures := runForAccounts(e.ListAccounts(ctx), func(account protocol.Address) error {
		hasOtherPayer := func(transaction *iso20022.Transaction) bool {
			return transaction.Payer != nil && transaction.Payer.Address != account
		}
		if !slices.ContainsFunc(e.message.Transactions, hasOtherPayer) {
			return nil
		}
		err := e.visitRegistrations(ctx, account, debtors, func(debtor string, isRegistered bool) {
			if isRegistered {
				mutex.Lock()
				defer mutex.Unlock()
				e.debtorAccounts[debtor] = append(e.debtorAccounts[debtor], account)
			}
		})
		if connect.CodeOf(err) == connect.CodePermissionDenied { // With a node token that excludes account, no copy of this gateway pays from it.
			return nil
		}
		return err
	})
	if accounts := sortAccounts(failures); len(accounts) > 0 {
		return fmt.Errorf("read account %s: %w", accounts[0], failures[accounts[0]])
	}
	return nil
}

// listOtherAccounts returns the accounts besides transaction.Payer that have registered its debtor.
func (e *execution) listOtherAccounts(transaction *iso20022.Transaction) (others []protocol.Address) {
	for _, account := range e.debtorAccounts[transaction.Debtor] {
		if account != transaction.Payer.Address {
			others = append(others, account)
		}
	}
	return others
}

// statusVisitor gets the status of transaction's ID, and the account in which it has that status.
type statusVisitor func(transaction *iso20022.Transaction, status client.PaymentStatus, account protocol.Address)

// visitStatuses is visitAccountStatuses, in which a record in one of listOtherAccounts replaces the status in account.
func (e *execution) visitStatuses(ctx context.Context, account protocol.Address, transactions []*iso20022.Transaction, visit statusVisitor) error {
	type foundRecord struct {
		status  client.PaymentStatus
		account protocol.Address
	}
	// A record of a failure must not hide that of a payment.
	getRank := func(status client.PaymentStatus) int {
		switch status {
		case "", client.PaymentOpen, statusTakenOver:
			return 0
		case client.PaymentCanceled:
			return 1
		default:
			return 2
		}
	}
	records, groups := map[*iso20022.Transaction]foundRecord{}, groupTransactions(transactions, e.listOtherAccounts)
	for _, other := range sortAccounts(groups) {
		err := e.visitAccountStatuses(ctx, other, groups[other], func(transaction *iso20022.Transaction, status client.PaymentStatus) {
			if getRank(status) > getRank(records[transaction].status) {
				records[transaction] = foundRecord{status, other}
			}
		})
		if err != nil {
			return err
		}
	}
	return e.visitAccountStatuses(ctx, account, transactions, func(transaction *iso20022.Transaction, status client.PaymentStatus) {
		if found := records[transaction]; getRank(found.status) > getRank(status) {
			visit(transaction, found.status, found.account)
		} else {
			visit(transaction, status, account)
		}
	})
}

// takeOverIDs is step 3. It returns those of transactions that may be signed, and sets the outcome of the others.
// One whose ID has been used gets the account of that record as its Payer, where the ledger only compares it.
func (e *execution) takeOverIDs(ctx context.Context, transactions []*iso20022.Transaction) []*iso20022.Transaction {
	var shared []*iso20022.Transaction
	ready := make([]*iso20022.Transaction, 0, len(transactions))
	for _, transaction := range transactions {
		if err := e.registrationErrors[transaction.Payer.Address]; err != nil {
			transaction.Outcome = newReadFailureOutcome(err)
		} else if len(e.listOtherAccounts(transaction)) > 0 {
			shared = append(shared, transaction)
		} else {
			ready = append(ready, transaction)
		}
	}
	var mutex sync.Mutex
	groups := groupByPayer(shared)
	runForAccounts(sortAccounts(groups), func(account protocol.Address) error {
		selectOpen := func(candidates []*iso20022.Transaction) (open []*iso20022.Transaction, _ error) {
			// The outcome stays pending if the read fails.
			setOutcomes(candidates, stalledOutcome)
			err := e.visitStatuses(ctx, account, candidates, func(transaction *iso20022.Transaction, status client.PaymentStatus, owner protocol.Address) {
				switch status {
				case client.PaymentOpen:
					open = append(open, transaction)
				case client.PaymentCanceled:
					transaction.Outcome = canceledOutcome
				case statusTakenOver:
					transaction.Outcome = takenOverOutcome
				default:
					transaction.Payer = &iso20022.Party{Identifier: transaction.Payer.Identifier, Address: owner}
					mutex.Lock()
					defer mutex.Unlock()
					ready = append(ready, transaction)
				}
			})
			return open, err
		}
		// The first read keeps a request from closing the last account in which an ID is open.
		open, err := selectOpen(groups[account])
		if err == nil {
			err = e.closeOtherIDs(ctx, open)
		}
		if err == nil {
			open, err = selectOpen(open)
		}
		if err != nil {
			setOutcomes(open, newReadFailureOutcome(err))
			return nil
		}
		mutex.Lock()
		defer mutex.Unlock()
		ready = append(ready, open...)
		return nil
	})
	return ready
}

// closeOtherIDs cancels the key of each transaction's ID in listOtherAccounts, unless a payment consumes it first.
func (e *execution) closeOtherIDs(ctx context.Context, transactions []*iso20022.Transaction) error {
	if len(transactions) == 0 {
		return nil
	}
	var keys []payment.AccountKey
	for _, transaction := range transactions {
		for _, account := range e.listOtherAccounts(transaction) {
			keys = append(keys, payment.AccountKey{Account: account, Key: record.DeriveKey(transaction.PaymentID)})
		}
	}
	return e.cancelKeys(ctx, transactions[0], keys)
}

// translateDebit is translateOutcome for a payment or a reservation, whose ID may be closed only because another account pays it.
func (e *execution) translateDebit(ctx context.Context, outcome Outcome, err error) (iso20022.Outcome, error) {
	if err != nil || outcome.Status != StatusFailed {
		return translateOutcome(outcome, err)
	}
	status, err := runCall(ctx, e.Service, func(ctx context.Context) (client.KeyStatus, error) {
		return e.ledger.GetKeyStatus(ctx, outcome.Payer, record.DeriveKey(outcome.PaymentID))
	})
	if err == nil && status.Record.Status != record.StatusCanceled {
		return takenOverOutcome, nil
	}
	return translateOutcome(outcome, err)
}

// cancelKeys closes keys. Each cancel names the asset of transaction, or another that its account has held.
func (e *execution) cancelKeys(ctx context.Context, transaction *iso20022.Transaction, keys []payment.AccountKey) error {
	assets := map[protocol.Address]protocol.AssetID{}
	for _, key := range keys {
		if len(e.config.Accounts[key.Account]) == 0 {
			return fmt.Errorf("account %s has also paid for %s, and its key is needed to close the payment ID there", key.Account, transaction.Payer.Identifier)
		} else if _, isSelected := assets[key.Account]; !isSelected {
			assets[key.Account] = e.ledger.SelectCancelAsset(ctx, key.Account, e.assets[transaction.Currency].ID)
		}
	}
	cancels, cancelContext := errgroup.WithContext(ctx)
	cancels.SetLimit(interbankWindow)
	for _, key := range keys {
		if err := e.messageSlots.Acquire(cancelContext, 1); err != nil {
			return cmp.Or(cancels.Wait(), err)
		}
		cancels.Go(func() error {
			defer e.messageSlots.Release(1)
			ctx, cancel := context.WithTimeout(cancelContext, e.config.RequestTimeout)
			defer cancel()
			_, err := e.ledger.CancelKeyFor(ctx, key.Account, keyed.Cancel{Key: key.Key, Asset: assets[key.Account]}, e.config.Accounts[key.Account]...)
			if err == nil {
				e.recordAnswer()
			}
			return err
		})
	}
	return cancels.Wait()
}
