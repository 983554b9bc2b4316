package gateway

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/iso20022"
	"nerova.example/ledger/internal/iso20022/isotest"
	"nerova.example/ledger/internal/testnet/knownissue"
	"nerova.example/ledger/internal/testnet/loadgen"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/payment"
)

func deriveTestAddress(index uint64) protocol.Address {
	return loadgen.DeriveKey(index).PublicKey().Address()
}

var (
	payingAccounts                  = []protocol.Address{deriveTestAddress(0), deriveTestAddress(1), deriveTestAddress(2)}
	oldAccount, newAccount          = payingAccounts[0], payingAccounts[1]
	payeeAccount, unmappedAddress   = deriveTestAddress(3), protocol.Address{}
	initialBalance, depletedBalance = protocol.NewAmount(1000_00), protocol.NewAmount(0)
)

// gatewaySetup is what the operator of one copy of the gateway chooses.
type gatewaySetup struct {
	// payer is the address in the rows of the payer. With unmappedAddress, the accounts file has none.
	payer protocol.Address
	// accounts are by default payingAccounts. The gateway has no key for readOnlyAccount.
	accounts        []protocol.Address
	readOnlyAccount protocol.Address
	lacksPayee      bool
	// customers has further rows.
	customers map[string]protocol.Address
}

// messageTest sends each message to a gateway of its own.
type messageTest struct {
	*modelLedger
	t            *testing.T
	requestCount int
}

type messageRequest struct {
	name    string
	message *iso20022.Message
	crash   context.CancelFunc
	done    chan struct{}
}

func runMessageTest(t *testing.T, run func(*testing.T, *messageTest)) {
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(time.Date(2026, 1, 1, 0, 0, 0, 0, time.UTC))) // The clock of a bubble begins before the execution dates.
		ledger := &modelLedger{balances: map[protocol.Address]protocol.Amount{}, records: map[payment.AccountKey]modelRecord{}, canceledKeys: map[payment.AccountKey]bool{}}
		for _, account := range payingAccounts {
			ledger.balances[account] = initialBalance
		}
		run(t, &messageTest{modelLedger: ledger, t: t})
	})
}

func (m *messageTest) startRequest(setup gatewaySetup, document string) *messageRequest {
	rows := fmt.Sprintf("identifier,address\nOTHER,%s\n", payeeAccount)
	if setup.payer != unmappedAddress {
		rows += fmt.Sprintf("%s,%s\n%s,%[2]s\n", isotest.PayerIBAN, setup.payer, isotest.PayerBIC)
	}
	if !setup.lacksPayee {
		rows += fmt.Sprintf("%s,%s\n", isotest.PayeeIBAN, payeeAccount)
	}
	for identifier, address := range setup.customers {
		rows += fmt.Sprintf("%s,%s\n", identifier, address)
	}
	accounts, err := iso20022.ReadAccounts(strings.NewReader(rows))
	require.NoError(m.t, err)
	message, err := iso20022.ReadMessage(strings.NewReader(document), iso20022.Options{Accounts: accounts})
	require.NoError(m.t, err)
	config := Config{Accounts: map[protocol.Address][]protocol.Signer{}, Logger: slog.New(slog.DiscardHandler)}
	for _, account := range payingAccounts {
		if account == setup.readOnlyAccount {
			config.Accounts[account] = nil
		} else if setup.accounts == nil || slices.Contains(setup.accounts, account) {
			config.Accounts[account] = make([]protocol.Signer, 1)
		}
	}
	m.requestCount++
	ctx, crash := context.WithCancel(m.t.Context())
	request := &messageRequest{fmt.Sprintf("request %03d", m.requestCount), message, crash, make(chan struct{})}
	service := newService(config, modelClient{ledger: m.modelLedger, name: request.name})
	service.head.setHeader(protocol.Header{Height: 1})
	go func() {
		defer close(request.done)
		defer service.Close()
		assert.NoError(m.t, service.ExecuteMessage(ctx, message, MessageOptions{}))
	}()
	synctest.Wait()
	return request
}

// advanceRequest executes the calls of request, except those to heldMethod.
func (m *messageTest) advanceRequest(request *messageRequest, heldMethod string) {
	for {
		index := slices.IndexFunc(m.listCalls(), func(call modelCall) bool {
			return strings.HasPrefix(call.name, request.name) && !strings.Contains(call.name, " "+heldMethod+" ")
		})
		if index < 0 {
			return
		}
		m.executeCall(index)
	}
}

// finishRequest returns the status of each transaction with any reason code.
func (m *messageTest) finishRequest(request *messageRequest) (statuses []string) {
	m.advanceRequest(request, "none")
	<-request.done
	for _, transaction := range request.message.Transactions {
		status := string(transaction.Outcome.Status)
		if reason := transaction.Outcome.Reason; reason != nil && reason.Code != "" {
			status += " " + reason.Code
		}
		statuses = append(statuses, status)
	}
	return statuses
}

// requireStatuses returns the text of the first transaction's reason.
func (m *messageTest) requireStatuses(setup gatewaySetup, document string, expected ...string) string {
	m.t.Helper()
	request := m.startRequest(setup, document)
	require.Equal(m.t, expected, m.finishRequest(request))
	if reason := request.message.Transactions[0].Outcome.Reason; reason != nil {
		return reason.Text
	}
	return ""
}

var (
	oldRow, newRow = gatewaySetup{payer: oldAccount}, gatewaySetup{payer: newAccount}
	// staleGateway has not been told of newAccount.
	staleGateway = gatewaySetup{payer: oldAccount, accounts: []protocol.Address{oldAccount}}
)

func formatSalaries(messageID, date string, endToEndIDs ...string) string {
	batch := isotest.Batch{Date: date}
	for _, id := range endToEndIDs {
		batch.Payments = append(batch.Payments, isotest.Payment{EndToEndID: id})
	}
	return isotest.FormatInitiation(messageID, batch)
}

func TestReusedEndToEndIDIsRefusedUntilItIsChanged(t *testing.T) {
	// 1999-01-01 asks for the earliest execution, so it is the same in each month.
	for _, dates := range [][2]string{{"2025-01-31", "2025-02-28"}, {"1999-01-01", "1999-01-01"}} {
		runMessageTest(t, func(t *testing.T, m *messageTest) {
			for range 2 {
				m.requireStatuses(oldRow, formatSalaries("M-1", dates[0], "E-1"), "ACSC")
			}
			require.Contains(t, m.requireStatuses(oldRow, formatSalaries("M-2", dates[1], "E-1", "E-2"), "RJCT AM05", "ACSC"), "EndToEndId")
			m.requireStatuses(oldRow, formatSalaries("M-2", dates[1], "E-1/02", "E-2/02"), "RJCT DU01", "RJCT DU01")
			for range 2 {
				m.requireStatuses(oldRow, formatSalaries("M-3", dates[1], "E-1/02"), "ACSC")
			}
			require.Len(t, m.debits, 3)
		})
	}
}

func TestResendAfterAChangedRowPaysNothingAgain(t *testing.T) {
	runMessageTest(t, func(t *testing.T, m *messageTest) {
		file, paid := formatSalaries("M-1", "2025-01-31", "E-1", "", "", "E-2", "E-2"), slices.Repeat([]string{"ACSC"}, 5)
		m.requireStatuses(staleGateway, file, paid...)
		m.requireStatuses(newRow, file, paid...)
		m.requireStatuses(gatewaySetup{payer: newAccount, readOnlyAccount: oldAccount}, file, paid...)
		m.requireStatuses(gatewaySetup{payer: newAccount, lacksPayee: true}, file, slices.Repeat([]string{"PDNG AC03"}, 5)...)
		m.requireStatuses(newRow, formatSalaries("M-1", "2025-01-30", ""), "RJCT DU01")
		m.requireStatuses(newRow, formatSalaries("M-2", "2025-01-30", "E-1", "E-3"), "RJCT AM05", "ACSC")
		require.Len(t, m.debits, 6)
		require.Equal(t, newAccount, m.debits[5].From)
		m.balances[newAccount] = depletedBalance
		m.requireStatuses(newRow, file, paid...)
	})
}

func TestFormerAccountWithoutAKeyBlocksNewPayments(t *testing.T) {
	runMessageTest(t, func(t *testing.T, m *messageTest) {
		m.requireStatuses(staleGateway, formatSalaries("M-1", "2025-01-31", "E-1"), "ACSC")
		reason := m.requireStatuses(gatewaySetup{payer: newAccount, readOnlyAccount: oldAccount}, formatSalaries("M-2", "2025-01-31", "E-2"), "PDNG")
		require.Contains(t, reason, oldAccount.String())
		require.Len(t, m.debits, 1)
	})
}

// messageKinds have one transaction each.
var messageKinds = []struct{ document, method, expectedStatus string }{
	{formatSalaries("M-1", "2025-01-31", "E-1"), "PayOnce", "ACSC"},
	{isotest.FormatCreditTransfer("M-1", isotest.Payment{TransactionID: "T-1"}), "Reserve", "ACSP"},
}

func TestChangedRowRacesWithASignedTransaction(t *testing.T) {
	for _, kind := range messageKinds {
		for _, isOldFirst := range []bool{true, false} {
			runMessageTest(t, func(t *testing.T, m *messageTest) {
				old := m.startRequest(staleGateway, kind.document)
				m.advanceRequest(old, kind.method)
				resend := m.startRequest(newRow, kind.document)
				if isOldFirst {
					m.advanceRequest(resend, "CancelKeyFor")
					require.Equal(t, []string{kind.expectedStatus}, m.finishRequest(old))
				}
				require.Equal(t, []string{kind.expectedStatus}, m.finishRequest(resend))
				if !isOldFirst {
					require.Equal(t, []string{"PDNG"}, m.finishRequest(old))
					m.requireStatuses(staleGateway, kind.document, "PDNG")
				}
				m.requireStatuses(oldRow, kind.document, kind.expectedStatus)
				m.requireStatuses(newRow, kind.document, kind.expectedStatus)
				require.Len(t, m.debits, 1)
			})
		}
	}
}

func TestFailureStaysFinalAfterAChangedRow(t *testing.T) {
	for _, kind := range messageKinds {
		runMessageTest(t, func(t *testing.T, m *messageTest) {
			failing := m.startRequest(staleGateway, kind.document)
			m.advanceRequest(failing, kind.method)
			m.balances[oldAccount] = depletedBalance
			require.Equal(t, []string{"RJCT AM04"}, m.finishRequest(failing))
			m.requireStatuses(newRow, kind.document, "RJCT DS02")
			require.Empty(t, m.debits)
		})
	}
}

func TestOnlyOneOfTwoRacingSetsOfAnEndToEndIDPays(t *testing.T) {
	runMessageTest(t, func(t *testing.T, m *messageTest) {
		pair := m.startRequest(oldRow, formatSalaries("M-1", "2025-01-31", "E-1", "E-1"))
		m.advanceRequest(pair, "PayOnce")
		m.requireStatuses(oldRow, formatSalaries("M-2", "2025-01-31", "E-1"), "ACSC")
		require.Equal(t, []string{"RJCT AM05", "RJCT AM05"}, m.finishRequest(pair))
		require.Len(t, m.debits, 1)
	})
}

func TestCreditTransferWithoutADateNeedsAUETR(t *testing.T) {
	runMessageTest(t, func(t *testing.T, m *messageTest) {
		dated := isotest.FormatCreditTransfer("M-1", isotest.Payment{TransactionID: "T-1"}, isotest.Payment{UETR: isotest.FormatUETR(1)})
		undated := strings.Replace(dated, "<IntrBkSttlmDt>2025-03-03</IntrBkSttlmDt>", "", 1)
		require.Contains(t, m.requireStatuses(oldRow, undated, "RJCT FF01", "ACSP"), "IntrBkSttlmDt")
		m.requireStatuses(oldRow, dated, "ACSP", "ACSP")
		m.requireStatuses(oldRow, undated, "PDNG FF01", "ACSP")
		require.Len(t, m.debits, 2)
	})
}

func TestResendWithOnlyTheNewAccountPaysNothingAgain(t *testing.T) {
	runMessageTest(t, func(t *testing.T, m *messageTest) {
		file := formatSalaries("M-1", "2025-01-31", "E-1")
		m.requireStatuses(staleGateway, file, "ACSC")
		m.finishRequest(m.startRequest(gatewaySetup{payer: newAccount, accounts: []protocol.Address{newAccount}}, file))
		knownissue.ExpectFailure(t, "paid from both accounts", func(t require.TestingT) { require.Len(t, m.debits, 1, "paid from both accounts") })
	})
}

func TestInterruptedTakeoverIsCompletedWithItsOwnRow(t *testing.T) {
	for _, kind := range messageKinds {
		runMessageTest(t, func(t *testing.T, m *messageTest) {
			m.requireStatuses(staleGateway, strings.NewReplacer("M-1", "M-0", "E-1", "E-0", "T-1", "T-0").Replace(kind.document), kind.expectedStatus)
			interrupted := m.startRequest(newRow, kind.document)
			m.advanceRequest(interrupted, kind.method)
			interrupted.crash()
			require.Contains(t, m.requireStatuses(oldRow, kind.document, "PDNG"), "another address")
			m.requireStatuses(newRow, kind.document, kind.expectedStatus)
			require.Equal(t, []string{"PDNG"}, m.finishRequest(interrupted))
			m.requireStatuses(oldRow, kind.document, kind.expectedStatus)
			require.Len(t, m.debits, 2)
		})
	}
}
