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
//  1. registerDebtors cancels the key of the transaction's debtor, or those of its row, in the paying account.
//  2. findDebtorAccounts reads, in the other accounts of the gateway, the keys that any accounts file would register.
//  3. takeOverIDs closes the payment ID in each account that has one.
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

// listRegistrations returns the distinct results of list for transactions, in their order.
func listRegistrations(transactions []*iso20022.Transaction, list func(*iso20022.Transaction) []iso20022.Registration) (distinct []iso20022.Registration) {
	isListed := map[iso20022.Registration]bool{}
	for _, transaction := range transactions {
		for _, registration := range list(transaction) {
			if !isListed[registration] {
				isListed[registration], distinct = true, append(distinct, registration)
			}
		}
	}
	return distinct
}

// readRegistrations returns those of registrations that account has.
func (e *execution) readRegistrations(ctx context.Context, account protocol.Address, registrations []iso20022.Registration) (map[iso20022.Registration]bool, error) {
	isRegistered := map[iso20022.Registration]bool{}
	for batch := range slices.Chunk(registrations, maxStatusBatch) {
		if e.isStalled(ctx) {
			return nil, errStalled
		}
		keys := make([]protocol.IdempotencyKey, len(batch))
		for index, registration := range batch {
			keys[index] = registration.DeriveKey()
		}
		statuses, err := e.ledger.GetKeyStatuses(ctx, account, keys)
		if err != nil {
			return nil, err
		}
		e.recordAnswer()
		for index, status := range statuses {
			if status.Status != keyed.StatusOpen {
				isRegistered[batch[index]] = true
			}
		}
	}
	return isRegistered, nil
}

// registerDebtors is step 1. An account that fails, such as one that has never held an asset, can still report statuses.
func (e *execution) registerDebtors(ctx context.Context, valid []*iso20022.Transaction) {
	groups := groupByPayer(valid)
	e.registrationErrors = runForAccounts(sortAccounts(groups), func(account protocol.Address) error {
		registrations := listRegistrations(groups[account], (*iso20022.Transaction).ListOwnRegistrations)
		isRegistered, err := e.readRegistrations(ctx, account, registrations)
		if err != nil {
			return err
		}
		var keys []payment.AccountKey
		for _, registration := range registrations {
			if !isRegistered[registration] {
				keys = append(keys, payment.AccountKey{Account: account, Key: registration.DeriveKey()})
			}
		}
		return e.cancelKeys(ctx, groups[account][0], keys)
	})
}

// findDebtorAccounts is step 2.
func (e *execution) findDebtorAccounts(ctx context.Context) error {
	var mutex sync.Mutex
	e.registeredAccounts = map[iso20022.Registration][]protocol.Address{}
	debtors := listRegistrations(e.message.Transactions, (*iso20022.Transaction).ListDebtorRegistrations)
	failures := runForAccounts(e.ListAccounts(ctx), func(account protocol.Address) error {
		hasOtherPayer := func(transaction *iso20022.Transaction) bool {
			return transaction.Payer != nil && transaction.Payer.Address != account
		}
		if !slices.ContainsFunc(e.message.Transactions, hasOtherPayer) {
			return nil
		}
		registrations, err := e.readAccountRegistrations(ctx, account, debtors)
		if connect.CodeOf(err) == connect.CodePermissionDenied { // With a node token that excludes account, no copy of this gateway pays from it.
			return nil
		}
		mutex.Lock()
		defer mutex.Unlock()
		for registration := range registrations {
			e.registeredAccounts[registration] = append(e.registeredAccounts[registration], account)
		}
		return err
	})
	if accounts := sortAccounts(failures); len(accounts) > 0 {
		return fmt.Errorf("read account %s: %w", accounts[0], failures[accounts[0]])
	}
	return nil
}

// readAccountRegistrations is readRegistrations for debtors, and then for the rows of those that account has registered in part.
func (e *execution) readAccountRegistrations(ctx context.Context, account protocol.Address, debtors []iso20022.Registration) (map[iso20022.Registration]bool, error) {
	isRegistered, err := e.readRegistrations(ctx, account, debtors)
	if len(isRegistered) == 0 || e.message.Type != iso20022.TypeCreditTransfer {
		return isRegistered, err
	}
	rows, err := e.readRegistrations(ctx, account, listRegistrations(e.message.Transactions, func(transaction *iso20022.Transaction) []iso20022.Registration {
		if !isRegistered[transaction.GetAnyRowRegistration()] {
			return nil
		}
		return transaction.ListRowRegistrations()
	}))
	maps.Copy(isRegistered, rows)
	return isRegistered, err
}

// listOtherAccounts returns the accounts besides transaction.Payer that have registered its debtor, or one of its rows.
func (e *execution) listOtherAccounts(transaction *iso20022.Transaction) (others []protocol.Address) {
	for _, registration := range append(transaction.ListRowRegistrations(), iso20022.Registration{Debtor: transaction.Debtor}) {
		for _, account := range e.registeredAccounts[registration] {
			if account != transaction.Payer.Address && !slices.Contains(others, account) {
				others = append(others, account)
			}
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
	isTakenOver, err := e.isTakenOver(ctx, outcome)
	if isTakenOver {
		return takenOverOutcome, nil
	}
	return translateOutcome(outcome, err)
}

// isTakenOver reports whether step 3 has closed the ID of failure, which has StatusFailed.
func (e *execution) isTakenOver(ctx context.Context, failure Outcome) (bool, error) {
	status, err := runCall(ctx, e.Service, func(ctx context.Context) (client.KeyStatus, error) {
		return e.ledger.GetKeyStatus(ctx, failure.Payer, record.DeriveKey(failure.PaymentID))
	})
	return err == nil && status.Record.Status != record.StatusCanceled, err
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
