package sim

import (
	"fmt"
	"sync"
	"time"

	"nerova.example/ledger/internal/ledger/conformance"
	"nerova.example/ledger/internal/ledger/sigverify"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/hold"
	"nerova.example/ledger/protocol/record"
)

const (
	meanReservationGap = 700 * time.Millisecond
	maxHoldDuration    = 8 * time.Second
	holdFundingAmount  = 40
)

// getHoldKeys returns the payer and the payee of all holds. They make no other payments, because a migration ends the earlier keyed formats.
var getHoldKeys = sync.OnceValues(func() (payer, payee *protocol.PrivateKey) {
	return conformance.DeriveAccountKey(accountCount), conformance.DeriveAccountKey(accountCount + 1)
})

// listHoldBalanceKeys returns the keys of the payer's balance, of its held amount and of the payee's balance.
func listHoldBalanceKeys() []protocol.Hash {
	payer, payee := getHoldKeys()
	payerKey := protocol.ComputeBalanceKey(payer.PublicKey().Address(), 0)
	return []protocol.Hash{payerKey, protocol.FindHeldKey(payerKey), protocol.ComputeBalanceKey(payee.PublicKey().Address(), 0)}
}

// scheduleHolds reserves from the activation of holds until endAt.
func (s *simulation) scheduleHolds(endAt time.Duration) {
	r := s.getStream("hold_arrival")
	for reserveAt := s.now; reserveAt < endAt; reserveAt += r.drawDuration(0, 2*meanReservationGap) {
		s.scheduleAt(reserveAt, s.submitReservation)
	}
}

// submitReservation leaves half of the holds to expire, and races a settlement with a rejection near the deadline of the others.
func (s *simulation) submitReservation() {
	if s.ledger.system.Version < record.Version {
		return
	}
	r, count := s.getStream("hold"), s.workload.reservationCount
	payer, payee := getHoldKeys()
	submit := func(operation protocol.Operation, key *protocol.PrivateKey) {
		s.submitTransaction(s.signOperation(operation, longValidity, key))
	}
	if s.workload.reservationCount++; count%8 == 0 {
		submit(protocol.Transfer{To: payer.PublicKey().Address(), Amount: protocol.NewAmount(holdFundingAmount)}, getAccountKeys()[r.IntN(sharedAccountIndex)])
	}
	if count == 0 && !s.ledger.system.PaymentPolicy.HasOnlyRecords {
		submit(record.Migrate{}, payer)
	}
	duration := r.drawDuration(time.Second, maxHoldDuration)
	reserve := hold.Reserve{Details: record.Details{ID: fmt.Sprint(count)}, Terms: hold.Terms{
		DeadlineMs: s.getTrueTimeMs() + uint64(duration.Milliseconds()), DurationMs: uint64(duration.Milliseconds()),
		Payee: payee.PublicKey().Address(), Amount: protocol.NewAmount(1 + r.Uint64N(5)),
	}}
	submit(reserve, payer)
	if held := reserve.BuildHold(payer.PublicKey().Address()); r.drawBool(50) {
		for _, operation := range []protocol.Operation{hold.Settle{Hold: held, Amount: protocol.NewAmount(1)}, hold.Reject{Hold: held}} {
			s.scheduleAfter(r.drawDuration(max(0, duration-2*time.Second), duration), func() { submit(operation, payee) })
		}
	}
}

// submitExpiries is the node's task after each commit. It skips the scan of the deadlines in a schedule without holds.
func (p *process) submitExpiries() {
	if p.simulation.workload.reservationCount == 0 || p.host.isByzantine {
		return
	}
	p.scheduleEvent(0, func() {
		if !p.isCurrent() {
			return
		}
		p.allowDiskAccess(func() {
			_, transactions, err := p.expirer.BuildForHead(p.chain, p.host.key.PublicKey())
			if err != nil {
				p.HandleFailure(err)
			}
			for _, transaction := range transactions {
				_ = p.pool.AddWithPriority(transaction, sigverify.ComputeHints(transaction), true) // The next term repeats a refused one.
			}
		})
	})
}
