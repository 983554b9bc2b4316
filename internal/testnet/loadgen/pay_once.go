package loadgen

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"nerova.example/ledger/client"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/hold"
	"nerova.example/ledger/protocol/keyed"
)

// maxConcurrentPayments bounds the calls of PayOnce in progress, each of which
// has a goroutine. A line beyond it is refused as overloaded without a call.
const maxConcurrentPayments = 250_000

// Payer is the part of *client.Client that pays the lines with a payment ID.
type Payer interface {
	PayOnce(ctx context.Context, payment client.Payment, signers ...protocol.Signer) (client.PaymentResult, error)
	CancelPayment(ctx context.Context, payment client.Payment, signers ...protocol.Signer) (client.PaymentResult, error)
	ReturnPayment(ctx context.Context, repayment client.Return, signers ...protocol.Signer) (client.PaymentResult, error)
	Reserve(ctx context.Context, reservation client.Reservation, signers ...protocol.Signer) (client.HoldResult, error)
	SettleHold(ctx context.Context, account protocol.Address, settle hold.Settle, signers ...protocol.Signer) (client.HoldResult, error)
	RejectHold(ctx context.Context, account protocol.Address, reject hold.Reject, signers ...protocol.Signer) (client.HoldResult, error)
}

type payFunc = func(Payer, context.Context, client.Payment, ...protocol.Signer) (client.PaymentResult, error)

// paymentCall is one call of a Payer. The SDK builds the transactions
// itself, so the call learns of them as an external signer would: from the digests.
type paymentCall struct {
	// send makes the call, and completes its HistoryRecord.
	send    func(context.Context)
	payment client.Payment
	signers []protocol.Signer

	mutex  sync.Mutex
	signed []Fingerprint
	// hasReturned makes the signers fail, because the history could not list a later transaction.
	hasReturned bool
}

func (c *paymentCall) recordDigest(digest protocol.Hash) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.hasReturned {
		return errors.New("the call to which this signer belongs has returned")
	}
	if fingerprint := NewFingerprint(digest); !slices.Contains(c.signed, fingerprint) {
		c.signed = append(c.signed, fingerprint)
	}
	return nil
}

// closeSigners returns everything that the call's signers will ever have signed.
func (c *paymentCall) closeSigners() []Fingerprint {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.hasReturned = true
	return c.signed
}

type recordingSigner struct {
	*protocol.PrivateKey
	call *paymentCall
}

// SignDigest implements protocol.Signer.
func (s recordingSigner) SignDigest(digest protocol.Hash) (protocol.Signature, error) {
	if err := s.call.recordDigest(digest); err != nil {
		return protocol.Signature{}, err
	}
	return s.Sign(digest), nil
}

// openPayer is called by one goroutine, ahead of the first line for endpoint.
func (r *runner) openPayer(endpoint int) (payer Payer, err error) {
	if r.payers[endpoint] == nil {
		r.payers[endpoint], err = r.OpenPayer(endpoint)
	}
	return r.payers[endpoint], err
}

// preparePayment does the work that can precede the line's send time.
func (s *Signer) preparePayment(payer Payer, operation Operation, record *HistoryRecord) *paymentCall {
	if operation.Kind == KindReserve {
		return s.prepareHold(payer, operation, record)
	}
	call := &paymentCall{payment: client.Payment{ID: operation.PaymentID, Reference: operation.Reference, CreatedAt: s.convertCreationTime(operation)}}
	accounts := operation.listSigners()
	if operation.cancelsID {
		accounts = []uint64{operation.findIDOwner()}
	}
	for _, account := range accounts {
		call.signers = append(call.signers, recordingSigner{s.keys.getKey(account).key, call})
	}
	var legHashes []uint64
	for _, leg := range operation.Legs {
		legHashes = append(legHashes, HashLeg(s.keys.getKey(leg.From).address, s.keys.getKey(leg.To).address, leg.Asset, leg.Amount))
	}
	record.Version = keyed.Version
	record.Payment = &PaymentRecord{
		ID: operation.PaymentID, ContentsHash: HashContents(legHashes, operation.Reference), SpellingHash: hashSpelling(legHashes, operation.PaymentID),
		IsCancel: operation.cancelsID, IsDated: operation.CreatedAtMs != nil,
	}
	operation.Reference = ""
	call.payment.Operation = s.buildPayload(operation)
	pay := Payer.PayOnce
	if operation.cancelsID {
		pay = Payer.CancelPayment
	} else if operation.Kind == KindReturn {
		record.Payment.Original = PaymentName{s.keys.getKey(operation.Legs[0].To).address, operation.OriginalID}
		record.Version, pay = hold.Return{}.Format().Version, bindReturn(record.Payment.Original, operation.Legs[0].Amount)
	}
	call.send = func(ctx context.Context) {
		result, err := pay(payer, ctx, call.payment, call.signers...)
		record.Payment.Status, record.Payment.IsPaid, record.Payment.Signed = result.Status, result.IsPaid, call.closeSigners()
		record.setCallAnswer(result.Receipt, err)
	}
	return call
}

// convertCreationTime returns the zero time for an undated operation.
func (s *Signer) convertCreationTime(operation Operation) time.Time {
	if operation.CreatedAtMs == nil {
		return time.Time{}
	}
	return time.UnixMilli(s.startMs + *operation.CreatedAtMs)
}

func (r *runner) startPayment(ctx context.Context, call *paymentCall, record *HistoryRecord, unanswered *sync.WaitGroup) {
	record.LatenessMs = r.readClockMs() - record.AtMs
	if r.paymentCount.Load() >= maxConcurrentPayments {
		record.DoneMs = r.readClockMs()
		record.setAnswer(nil, protocol.NewRefusal(protocol.RefusalOverloaded, "%d calls of PayOnce are in progress", maxConcurrentPayments))
		r.Progress.addOutcome(record.Outcome)
		return
	}
	r.paymentCount.Add(1)
	unanswered.Go(func() {
		defer r.paymentCount.Add(-1)
		call.send(ctx)
		record.DoneMs = r.readClockMs()
		r.Progress.addOutcome(record.Outcome)
	})
}

func (r *HistoryRecord) setCallAnswer(receipt *protocol.Receipt, err error) {
	if receipt == nil {
		r.setAnswer(nil, cmp.Or(err, errors.New("the call has a status, but no transaction of its own")))
		for sentinel, code := range codesByError {
			if errors.Is(err, sentinel) {
				r.refuseByState(code)
			}
		}
		return
	}
	r.setAnswer(receipt, nil)
	if r.ID = receipt.Result.ID; err != nil {
		r.Error = err.Error()
	}
}
