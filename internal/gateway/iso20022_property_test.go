package gateway

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/client"
	"nerova.example/ledger/internal/iso20022"
	"nerova.example/ledger/internal/iso20022/isotest"
	"nerova.example/ledger/protocol"
)

// maxDebitCounts has the number of payments that the sender of listCopies intends, by reference.
var maxDebitCounts = map[string]int{"INVOICE": 1, "SALARY": 2, "": 1, "WITH-UETR": 1}

// listCopies returns a message, followed by resent and edited copies. A transaction without an EndToEndId
// is a new payment if both its MsgId and its amount change, so the copies of one run change only one of them.
func listCopies(random *rand.Rand) []string {
	listPayments := func(amount string) []isotest.Payment {
		return []isotest.Payment{
			{EndToEndID: "WITH-UETR", UETR: isotest.FormatUETR(1), Amount: amount}, {EndToEndID: "INVOICE", Amount: amount},
			{EndToEndID: "SALARY", Amount: amount}, {EndToEndID: "SALARY"}, {Amount: amount},
		}
	}
	original, edited, reversed := listPayments("10.00"), listPayments("11.00"), listPayments("10.00")
	slices.Reverse(reversed)
	if random.IntN(4) == 0 {
		return []string{
			isotest.FormatCreditTransfer("M-1", original[:2]...), isotest.FormatCreditTransfer("M-2", original[:2]...), isotest.FormatCreditTransfer("M-1", edited[:2]...),
		}
	}
	copies := []string{
		isotest.FormatPayments("M-1", original...), isotest.FormatPayments("M-1", reversed...), isotest.FormatPayments("M-2", edited[:4]...),
		isotest.FormatInitiation("M-3", isotest.Batch{Date: "2025-03-04", Payments: original[1:3]}),
	}
	if random.IntN(2) == 0 {
		return append(copies, isotest.FormatPayments("M-1", edited...), isotest.FormatPayments("M-1", edited[4]))
	}
	return append(copies, isotest.FormatPayments("M-4", original...))
}

func hasDebit(debits []client.Payment, transaction *iso20022.Transaction) bool {
	return slices.ContainsFunc(debits, func(debit client.Payment) bool {
		return debit.ID == transaction.PaymentID && debit.MessageDigest == transaction.Digest
	})
}

// checkOutcomes takes the number of debits that preceded request.
func (m *messageTest) checkOutcomes(request *messageRequest, earlierDebitCount int) {
	for _, transaction := range request.message.Transactions {
		switch outcome := transaction.Outcome; {
		case outcome.Status == iso20022.StatusSettled || outcome.Status == iso20022.StatusReserved:
			require.True(m.t, hasDebit(m.debits, transaction), "%s reports an unpaid transaction as paid", request.name)
		case outcome.Status == iso20022.StatusPending:
		case outcome.Reason.Code == iso20022.CodeCanceled:
			require.False(m.t, hasDebit(m.debits, transaction), "%s reports a paid transaction as canceled", request.name)
		case outcome.Reason.Code != iso20022.CodeDuplicate && outcome.Reason.Code != iso20022.CodeDuplicateMessage:
			require.False(m.t, hasDebit(m.debits[:earlierDebitCount], transaction), "%s rejects a paid transaction: %s", request.name, outcome.Reason)
		}
	}
}

// runRandomRequests interleaves the calls of up to six requests with crashes and, if changesBalances, with changes of the balances.
func (m *messageTest) runRandomRequests(random *rand.Rand, changesBalances bool, startRequest func() *messageRequest) {
	var requests []*messageRequest
	var earlierDebitCounts []int
	// The gap between two requests is from one call to more than a whole request.
	requestCount, meanGap, callIndex := 2+random.IntN(5), 1<<random.IntN(8), 0
	for calls := m.listCalls(); len(calls) > 0 || len(requests) < requestCount; calls = m.listCalls() {
		switch {
		case len(requests) < requestCount && (len(calls) == 0 || random.IntN(meanGap) == 0):
			earlierDebitCounts = append(earlierDebitCounts, len(m.debits))
			requests = append(requests, startRequest())
		case len(requests) > 0 && random.IntN(60) == 0:
			requests[random.IntN(len(requests))].crash()
		case changesBalances && random.IntN(15) == 0:
			m.balances[payingAccounts[random.IntN(len(payingAccounts))]] = []protocol.Amount{depletedBalance, initialBalance}[random.IntN(2)]
		default:
			// Keeping callIndex lets one request run while another waits with a signed transaction.
			if callIndex >= len(calls) || random.IntN(4) == 0 {
				callIndex = random.IntN(len(calls))
			}
			m.executeCall(callIndex)
		}
	}
	for index, request := range requests {
		<-request.done
		m.checkOutcomes(request, earlierDebitCounts[index])
	}
}

func (m *messageTest) requireNoExcessDebit() {
	counts := map[string]int{}
	for _, debit := range m.debits {
		counts[debit.Reference]++
		require.LessOrEqual(m.t, counts[debit.Reference], maxDebitCounts[debit.Reference], "payments with the reference %q", debit.Reference)
	}
}

func runSeeds(t *testing.T, seedCount uint64, run func(*testing.T, *messageTest, *rand.Rand)) {
	for seed := range seedCount {
		isPassed := t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			runMessageTest(t, func(t *testing.T, m *messageTest) { run(t, m, rand.New(rand.NewPCG(seed, 0))) })
		})
		if !isPassed {
			return
		}
	}
}

func TestRandomCopiesPayNothingTwice(t *testing.T) {
	runSeeds(t, 500, func(_ *testing.T, m *messageTest, random *rand.Rand) {
		copies, accountCount := listCopies(random), 1+random.IntN(len(payingAccounts))
		m.runRandomRequests(random, random.IntN(2) == 0, func() *messageRequest {
			setup := gatewaySetup{payer: payingAccounts[random.IntN(accountCount)]}
			switch random.IntN(12) {
			case 0:
				setup.payer = unmappedAddress
			case 1:
				setup.lacksPayee = true
			case 2:
				setup.readOnlyAccount = payingAccounts[random.IntN(accountCount)]
			}
			return m.startRequest(setup, copies[random.IntN(len(copies))])
		})
		m.requireNoExcessDebit()
	})
}

// A gateway with the old row is interrupted, and the resends with the new row race with its signed transactions and with each other.
func TestResendCompletesAnInterruptedMessage(t *testing.T) {
	runSeeds(t, 100, func(t *testing.T, m *messageTest, random *rand.Rand) {
		document := listCopies(random)[0]
		interrupted := m.startRequest(staleGateway, document)
		for range random.IntN(25) {
			if calls := m.listCalls(); len(calls) > 0 {
				m.executeCall(random.IntN(len(calls)))
			}
		}
		interrupted.crash()
		<-interrupted.done
		m.runRandomRequests(random, false, func() *messageRequest { return m.startRequest(newRow, document) })
		statuses := m.finishRequest(m.startRequest(newRow, document))
		require.Subset(t, []string{"ACSC", "ACSP"}, statuses)
		require.Len(t, m.debits, len(statuses))
		m.requireNoExcessDebit()
	})
}
