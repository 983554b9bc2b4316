package gateway

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing/synctest"
	"time"

	"nerova.example/ledger/client"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/hold"
	"nerova.example/ledger/protocol/keyed"
	"nerova.example/ledger/protocol/payment"
	"nerova.example/ledger/protocol/record"
)

// modelLedger follows docs/specification/payment-records.md for one asset. Each call of a
// modelClient waits until the test executes it, so a test in a synctest bubble chooses the interleaving.
type modelLedger struct {
	balances     map[protocol.Address]protocol.Amount
	records      map[payment.AccountKey]modelRecord
	canceledKeys map[payment.AccountKey]bool
	// unmigratedAccount is zero, or has client.PaymentModeUnmigrated.
	unmigratedAccount protocol.Address
	// debits has the payments and the reservations that have succeeded.
	debits []client.Payment

	mutex sync.Mutex
	calls []modelCall
}

type modelRecord struct {
	status   record.Status
	contents client.Payment
}

type modelCall struct {
	// name begins with that of the client, and does not depend on the order of goroutines.
	name    string
	execute func()
}

// listCalls returns the waiting calls once every goroutine is blocked.
func (l *modelLedger) listCalls() []modelCall {
	synctest.Wait()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	slices.SortStableFunc(l.calls, func(a, b modelCall) int { return strings.Compare(a.name, b.name) })
	return slices.Clone(l.calls)
}

// executeCall takes an index in the last result of listCalls.
func (l *modelLedger) executeCall(index int) {
	l.mutex.Lock()
	call := l.calls[index]
	l.calls = slices.Delete(l.calls, index, index+1)
	l.mutex.Unlock()
	call.execute()
	synctest.Wait()
}

func (l *modelLedger) getKeyStatus(key payment.AccountKey) client.KeyStatus {
	switch status := l.records[key].status; {
	case status == record.StatusCanceled:
		return client.KeyStatus{Status: keyed.StatusCanceled, Record: record.Record{Status: status, Height: 1}}
	case status != record.StatusAbsent:
		return client.KeyStatus{Status: keyed.StatusConsumed, Record: record.Record{Status: status, Height: 1}}
	case l.canceledKeys[key]:
		return client.KeyStatus{Status: keyed.StatusCanceled}
	default:
		return client.KeyStatus{}
	}
}

func deriveAccountKey(p client.Payment) payment.AccountKey {
	return payment.AccountKey{Account: p.From, Key: record.DeriveKey(p.ID)}
}

func (l *modelLedger) resolvePayment(p client.Payment) client.Resolution {
	status := l.getKeyStatus(deriveAccountKey(p))
	resolution := client.Resolution{Status: client.PaymentPaid, RecordHeight: status.Record.Height}
	switch {
	case status.Status == keyed.StatusOpen:
		resolution.Status = client.PaymentOpen
	case status.Status == keyed.StatusCanceled:
		resolution.Status = client.PaymentCanceled
	case status.Record.Status == record.StatusReserved:
		resolution.Status = client.HoldReserved
	case p.Operation != nil && l.records[deriveAccountKey(p)].contents != p:
		resolution.Status = client.PaymentConflict
	}
	return resolution
}

// debitAccount executes a payment or a reservation, whose record gets status.
func (l *modelLedger) debitAccount(p client.Payment, status record.Status) *protocol.Receipt {
	key, code := deriveAccountKey(p), protocol.ResultSucceeded
	remainder, isFunded := l.balances[p.From].Sub(p.Operation.(protocol.Transfer).Amount)
	switch keyStatus := l.getKeyStatus(key).Status; {
	case l.records[key] == modelRecord{status, p}:
		code = protocol.ResultAlreadyPaid
	case keyStatus == keyed.StatusConsumed:
		code = protocol.ResultPaymentConflict
	case keyStatus == keyed.StatusCanceled:
		code = protocol.ResultKeyCanceled
	case !isFunded:
		code = protocol.ResultInsufficientFunds
	default:
		l.balances[p.From], l.records[key], l.debits = remainder, modelRecord{status, p}, append(l.debits, p)
	}
	return &protocol.Receipt{Result: protocol.Result{Code: code}}
}

// modelClient panics in the methods that it does not override.
type modelClient struct {
	ledgerClient
	ledger *modelLedger
	name   string
}

// awaitCall leaves its call waiting when ctx ends, as a signed transaction stays valid after a crash.
func awaitCall[Result any](ctx context.Context, c modelClient, name string, execute func() Result) (result Result, _ error) {
	if ctx.Err() != nil {
		return result, ctx.Err()
	}
	done := make(chan Result, 1)
	c.ledger.mutex.Lock()
	c.ledger.calls = append(c.ledger.calls, modelCall{c.name + " " + name, func() { done <- execute() }})
	c.ledger.mutex.Unlock()
	select {
	case result = <-done:
		return result, nil
	case <-ctx.Done():
		return result, ctx.Err()
	}
}

func (modelClient) HasPaymentRecords(context.Context) (bool, error) { return true, nil }

func (modelClient) EstimateBlockTime(context.Context) time.Time { return time.UnixMilli(0) }

func (modelClient) GetAssets(context.Context, ...client.Option) ([]protocol.Asset, error) {
	return []protocol.Asset{{Code: "EUR", Scale: 2}}, nil
}

func (c modelClient) GetPaymentMode(_ context.Context, account protocol.Address) (client.PaymentMode, error) {
	if account == c.ledger.unmigratedAccount {
		return client.PaymentModeUnmigrated, nil
	}
	return client.PaymentModeRecords, nil
}

func (c modelClient) GetPaymentStatus(ctx context.Context, p client.Payment) (client.Resolution, error) {
	return awaitCall(ctx, c, fmt.Sprint("GetPaymentStatus ", p.From, p.ID), func() client.Resolution { return c.ledger.resolvePayment(p) })
}

func (modelClient) SelectCancelAsset(_ context.Context, _ protocol.Address, asset protocol.AssetID) protocol.AssetID {
	return asset
}

func (c modelClient) GetBalance(ctx context.Context, account protocol.Address, _ protocol.AssetID, _ ...client.Option) (*client.Balance, error) {
	return awaitCall(ctx, c, fmt.Sprint("GetBalance ", account), func() *client.Balance { return &client.Balance{Amount: c.ledger.balances[account], Exists: true} })
}

func (c modelClient) GetKeyStatuses(ctx context.Context, account protocol.Address, keys []protocol.IdempotencyKey, _ ...client.Option) ([]client.KeyStatus, error) {
	return awaitCall(ctx, c, fmt.Sprint("GetKeyStatuses ", account, keys[0]), func() []client.KeyStatus {
		statuses := make([]client.KeyStatus, len(keys))
		for index, key := range keys {
			statuses[index] = c.ledger.getKeyStatus(payment.AccountKey{Account: account, Key: key})
		}
		return statuses
	})
}

func (c modelClient) GetKeyStatus(ctx context.Context, account protocol.Address, key protocol.IdempotencyKey, _ ...client.Option) (client.KeyStatus, error) {
	return awaitCall(ctx, c, fmt.Sprint("GetKeyStatus ", account, key), func() client.KeyStatus {
		return c.ledger.getKeyStatus(payment.AccountKey{Account: account, Key: key})
	})
}

func (c modelClient) VisitPayments(
	ctx context.Context, account protocol.Address, count int, getOperation func(int) protocol.Operation, visit func(int, client.Resolution), _ ...client.ResolveOption,
) error {
	for index := range count {
		p := client.Payment{From: account}
		switch operation := getOperation(index).(type) {
		case record.Payment:
			p.ID, p.Operation, p.Reference, p.MessageDigest = operation.ID, operation.Operation, operation.Reference, operation.MessageDigest
		case record.Cancel:
			p.ID = operation.ID
		}
		resolution, err := awaitCall(ctx, c, fmt.Sprint("VisitPayments ", account, p.ID), func() client.Resolution { return c.ledger.resolvePayment(p) })
		if err != nil {
			return err
		}
		visit(index, resolution)
	}
	return nil
}

func (c modelClient) CancelKeyFor(ctx context.Context, account protocol.Address, cancel keyed.Cancel, _ ...protocol.Signer) (keyed.Status, error) {
	return awaitCall(ctx, c, fmt.Sprint("CancelKeyFor ", account, cancel.Key), func() keyed.Status {
		key := payment.AccountKey{Account: account, Key: cancel.Key}
		if c.ledger.getKeyStatus(key).Status == keyed.StatusOpen {
			c.ledger.canceledKeys[key] = true
		}
		return c.ledger.getKeyStatus(key).Status
	})
}

func (c modelClient) CancelPayment(ctx context.Context, p client.Payment, _ ...protocol.Signer) (client.PaymentResult, error) {
	return awaitCall(ctx, c, "CancelPayment "+p.ID, func() client.PaymentResult {
		if c.ledger.resolvePayment(p).Status == client.PaymentOpen {
			c.ledger.records[deriveAccountKey(p)] = modelRecord{status: record.StatusCanceled}
		}
		return client.PaymentResult{Resolution: c.ledger.resolvePayment(p)}
	})
}

func (c modelClient) PayOnce(ctx context.Context, p client.Payment, _ ...protocol.Signer) (client.PaymentResult, error) {
	receipt, err := awaitCall(ctx, c, "PayOnce "+p.ID, func() *protocol.Receipt { return c.ledger.debitAccount(p, record.StatusPaid) })
	if err != nil {
		return client.PaymentResult{}, err
	} else if receipt.Result.Code == protocol.ResultPaymentConflict {
		err = client.ErrPaymentConflict
	}
	return client.PaymentResult{Resolution: client.Resolution{Status: client.ClassifyReceipt(receipt.Result.Code, false)}, Receipt: receipt}, err
}

func buildReservedState(p client.Payment) client.HoldState {
	transfer := p.Operation.(protocol.Transfer)
	return client.HoldState{Status: client.HoldReserved, Hold: hold.Hold{
		Payer: p.From, Terms: hold.Terms{Payee: transfer.To, Amount: transfer.Amount}, Label: hold.Label{ID: p.ID, Reference: p.Reference, MessageDigest: p.MessageDigest},
	}}
}

func (c modelClient) Reserve(ctx context.Context, r client.Reservation, _ ...protocol.Signer) (client.HoldResult, error) {
	p := client.Payment{ID: r.ID, From: r.From, Operation: r.Transfer, Reference: r.Reference, MessageDigest: r.MessageDigest}
	receipt, err := awaitCall(ctx, c, "Reserve "+p.ID, func() *protocol.Receipt { return c.ledger.debitAccount(p, record.StatusReserved) })
	if err != nil {
		return client.HoldResult{}, err
	} else if code := receipt.Result.Code; code != protocol.ResultSucceeded && code != protocol.ResultAlreadyPaid {
		return client.HoldResult{}, &client.FailureError{Receipt: receipt}
	}
	return client.HoldResult{HoldState: buildReservedState(p), Receipt: receipt}, nil
}

func (c modelClient) GetHold(ctx context.Context, payer protocol.Address, id string, _ ...client.Option) (client.HoldState, error) {
	stored, err := awaitCall(ctx, c, "GetHold "+id, func() modelRecord { return c.ledger.records[deriveAccountKey(client.Payment{From: payer, ID: id})] })
	if err != nil {
		return client.HoldState{}, err
	} else if stored.status != record.StatusReserved {
		return client.HoldState{}, client.ErrNoHold
	}
	return buildReservedState(stored.contents), nil
}
