package api

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/nodeinfo"
	"nerova.example/ledger/internal/operations/credentials"
	"nerova.example/ledger/protocol"
	restrictions "nerova.example/ledger/protocol/account"
	"nerova.example/ledger/protocol/codec"
	"nerova.example/ledger/protocol/hold"
)

const defaultFailureBurst = 20 * credentials.DefaultFailureRate

func newUsageMeter(limit credentials.ClientLimit) *usageMeter {
	meter := new(usageMeter)
	meter.setLimit(limit)
	return meter
}

func buildTransaction(t *testing.T, operation protocol.Operation) *protocol.Transaction {
	t.Helper()
	body := protocol.Body{Format: operation.Format(), Signers: []protocol.PublicKey{{1}}, Payload: codec.Encode(operation)}
	transaction, err := body.AttachSignatures(protocol.Signature{})
	require.NoError(t, err)
	return transaction
}

// commitBatch offers count copies of operation, commits those that meter admits with actual, and returns their number.
func commitBatch(t *testing.T, meter *usageMeter, operation protocol.Operation, count int, expected, actual protocol.ResultCode) int {
	t.Helper()
	transaction := buildTransaction(t, operation)
	batch, receipt := meter.beginBatch(count), &protocol.Receipt{Result: protocol.Result{Code: actual}}
	outcomes, admittedCount := make([]nodeinfo.Outcome, count), 0
	for index := range outcomes {
		refusal := batch.chargeAdmission(index, nodeinfo.Usage{Transaction: transaction, ExpectedResult: expected})
		if outcomes[index] = (nodeinfo.Outcome{Index: index, Refusal: refusal}); refusal == nil {
			outcomes[index].Receipt = receipt
			admittedCount++
		}
	}
	batch.chargeOutcomes(outcomes)
	return admittedCount
}

func TestFailureBudget(t *testing.T) {
	const succeeded, frozen, conflict, repeated = protocol.ResultSucceeded, protocol.ResultFrozen, protocol.ResultPaymentConflict, protocol.ResultAlreadyPaid
	type batch struct {
		delay                       time.Duration
		expected, actual            protocol.ResultCode
		offeredCount, admittedCount int
	}
	for name, batches := range map[string][]batch{
		"expected failures do not delay valid payments": {
			{0, frozen, frozen, 50_000, defaultFailureBurst}, {0, succeeded, succeeded, 50_000, 50_000}, {0, frozen, frozen, 60_000, 50_000}, {time.Second, frozen, frozen, 500, 100},
		},
		"a wrong expectation is refunded": {{0, frozen, succeeded, 5000, defaultFailureBurst}, {0, frozen, succeeded, 5000, 2 * defaultFailureBurst}},
		"unexpected failures pass once, and valid payments then double beside expected failures": {
			{0, succeeded, conflict, 50_000, 50_000}, {time.Second, succeeded, conflict, 50_000, 100}, {time.Second, succeeded, succeeded, 50_000, 100},
			{0, frozen, frozen, 50_000, defaultFailureBurst + 100}, {0, succeeded, succeeded, 50_000, 200}, {8 * time.Minute, succeeded, succeeded, 50_000, 50_000},
		},
		"prepayment lasts as long as the rate needs for the excess": {
			{0, succeeded, conflict, defaultFailureBurst + 1000, defaultFailureBurst + 1000}, {9 * time.Second, succeeded, conflict, 50_000, 900},
			{time.Second, succeeded, succeeded, 50_000, 50_000},
		},
		"repetitions after a crash pass, and endless ones do not": {
			{0, succeeded, repeated, repetitionBurstCount, repetitionBurstCount}, {0, succeeded, succeeded, 3000, 3000},
			{0, succeeded, repeated, 6000, 6000}, {time.Second, succeeded, repeated, 6000, 100},
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				meter := newUsageMeter(credentials.ClientLimit{})
				for index, b := range batches {
					time.Sleep(b.delay)
					require.Equal(t, b.admittedCount, commitBatch(t, meter, protocol.Transfer{}, b.offeredCount, b.expected, b.actual), "batch %d", index)
				}
			})
		})
	}
}

func TestControlTransactionsPassAnExhaustedLimitButCannotFailWithoutBound(t *testing.T) {
	terms := hold.Terms{DeadlineMs: 1, DurationMs: 1000, Payee: protocol.Address{2}, Amount: protocol.NewAmount(1)}
	held := hold.Hold{Payer: protocol.Address{1}, Terms: terms, Label: hold.Label{ID: "a"}}
	synctest.Test(t, func(t *testing.T) {
		for _, operation := range []protocol.Operation{restrictions.Freeze{IsFrozen: true}, restrictions.Pause{}, hold.Expire{Hold: held}, protocol.Approve{}} {
			meter := newUsageMeter(credentials.ClientLimit{Rate: 10, FailureRate: 1})
			require.Equal(t, 20, commitBatch(t, meter, protocol.Transfer{}, 100, protocol.ResultSucceeded, protocol.ResultPaymentConflict))
			require.Equal(t, 100, commitBatch(t, meter, operation, 100, protocol.ResultSucceeded, protocol.ResultSucceeded), "%T", operation)
			require.Equal(t, 120, commitBatch(t, meter, operation, 1000, protocol.ResultUnauthorized, protocol.ResultUnauthorized), "%T", operation)
		}
	})
}

func TestOnlyAPendingCreditExcusesAnExpectedOverdraft(t *testing.T) {
	const overdraft = protocol.ResultInsufficientFunds
	synctest.Test(t, func(t *testing.T) {
		meter := newUsageMeter(credentials.ClientLimit{})
		toSigner := protocol.Transfer{To: protocol.PublicKey{1}.Address(), Amount: protocol.NewAmount(1)}
		toOther := protocol.Transfer{To: protocol.Address{2}, Amount: toSigner.Amount}
		require.Equal(t, defaultFailureBurst, commitBatch(t, meter, toSigner, 5000, overdraft, overdraft), "an overdraft funds nothing")

		funding := meter.beginBatch(1)
		require.Nil(t, funding.chargeAdmission(0, nodeinfo.Usage{Transaction: buildTransaction(t, toSigner)}))
		require.Zero(t, commitBatch(t, meter, toOther, 5000, protocol.ResultFrozen, protocol.ResultFrozen))
		require.Zero(t, commitBatch(t, meter, protocol.Transfer{To: toOther.To, Asset: 1, Amount: toOther.Amount}, 5000, overdraft, overdraft))
		require.Equal(t, 1000, commitBatch(t, meter, toOther, 1000, overdraft, overdraft))

		funding.chargeOutcomes([]nodeinfo.Outcome{{Receipt: &protocol.Receipt{}}})
		require.Equal(t, 1, commitBatch(t, meter, toOther, 1000, overdraft, overdraft), "the funding has earned one token")
		require.Empty(t, meter.credits)
	})
}

func TestValidBatchPassesMinutesAfterOneBurstOfOverdrafts(t *testing.T) {
	const validCount = 50_000
	admittedCount := 0
	synctest.Test(t, func(t *testing.T) {
		meter := newUsageMeter(credentials.ClientLimit{})
		commitBatch(t, meter, protocol.Transfer{}, 3000, protocol.ResultSucceeded, protocol.ResultInsufficientFunds)
		time.Sleep(30 * time.Minute)
		admittedCount = commitBatch(t, meter, protocol.Transfer{}, validCount, protocol.ResultSucceeded, protocol.ResultSucceeded)
	})
	require.Equal(t, validCount, admittedCount)
}
