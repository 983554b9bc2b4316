package gateway

import (
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/iso20022/isotest"
	"nerova.example/ledger/internal/testnet/knownissue"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/payment"
	"nerova.example/ledger/protocol/record"
)

const otherIBAN = "DE02120300000000202051"

// addDebtorAccount gives each transaction of a pacs.008 a DbtrAcct.
func addDebtorAccount(document, iban string) string {
	return strings.ReplaceAll(document, "</Dbtr>", "</Dbtr><DbtrAcct><Id><IBAN>"+iban+"</IBAN></Id></DbtrAcct>")
}

func TestStatusOfATakenOverIDIsNotARejection(t *testing.T) {
	runMessageTest(t, func(_ *testing.T, m *messageTest) {
		failed, moved := isotest.Payment{TransactionID: "T-1", Amount: "1000.01"}, isotest.Payment{TransactionID: "T-2"}
		m.requireStatuses(staleGateway, isotest.FormatCreditTransfer("M-1", failed), "RJCT AM04")
		m.requireStatuses(newRow, isotest.FormatCreditTransfer("M-2", moved), "ACSP")
		for _, document := range []string{isotest.FormatStatusRequest(failed, moved), isotest.FormatStatus("ACCP", "", failed, moved)} {
			m.requireStatuses(staleGateway, document, "RJCT DS02", "PDNG NOOR")
			m.requireStatuses(oldRow, document, "RJCT DS02", "PDNG NOOR")
		}
		m.requireStatuses(newRow, isotest.FormatStatusRequest(moved), "ACSP")
	})
}

func TestUnmigratedAccountRejectsNothingThatTheFormerHasPaid(t *testing.T) {
	runMessageTest(t, func(t *testing.T, m *messageTest) {
		m.unmigratedAccount = newAccount
		m.requireStatuses(staleGateway, formatSalaries("M-1", "2025-01-31", "E-1"), "ACSC")
		m.requireStatuses(newRow, formatSalaries("M-2", "2025-01-31", "E-1", "E-2"), "ACSC", "RJCT AG01")
		require.Len(t, m.debits, 1)
	})
}

func TestWatchedFormerAccountReportsItsReservation(t *testing.T) {
	runMessageTest(t, func(t *testing.T, m *messageTest) {
		held, watching := isotest.Payment{TransactionID: "T-1"}, gatewaySetup{payer: newAccount, readOnlyAccount: oldAccount}
		m.requireStatuses(staleGateway, isotest.FormatCreditTransfer("M-1", held), "ACSP")
		m.requireStatuses(watching, isotest.FormatCreditTransfer("M-2", held, isotest.Payment{TransactionID: "T-2"}), "ACSP", "PDNG")
		require.Len(t, m.debits, 1)
	})
}

func TestCustomersOfOneAgentPayIndependently(t *testing.T) {
	runMessageTest(t, func(t *testing.T, m *messageTest) {
		setup := gatewaySetup{customers: map[string]protocol.Address{isotest.PayerIBAN: oldAccount, otherIBAN: newAccount}}
		invoice := isotest.FormatCreditTransfer("M-1", isotest.Payment{EndToEndID: "INVOICE"})
		for range 2 {
			m.requireStatuses(setup, addDebtorAccount(invoice, isotest.PayerIBAN), "ACSP")
			m.requireStatuses(setup, addDebtorAccount(invoice, otherIBAN), "ACSP")
		}
		setup.readOnlyAccount = oldAccount
		m.requireStatuses(setup, addDebtorAccount(isotest.FormatCreditTransfer("M-2", isotest.Payment{TransactionID: "T-1"}), otherIBAN), "ACSP")
		require.Len(t, m.debits, 3)
		require.NotContains(t, m.canceledKeys, payment.AccountKey{Account: oldAccount, Key: record.DeriveKey(m.debits[2].ID)})
	})
}

// Each request selects any account, by the row of the agent or by that of the customer.
func TestRandomRowsOfAnAgentAndItsCustomerReserveNothingTwice(t *testing.T) {
	document := addDebtorAccount(isotest.FormatCreditTransfer("M-1", isotest.Payment{EndToEndID: "INVOICE"}), isotest.PayerIBAN)
	runSeeds(t, 200, func(_ *testing.T, m *messageTest, random *rand.Rand) {
		m.runRandomRequests(random, false, func() *messageRequest {
			identifier := []string{isotest.PayerBIC, isotest.PayerIBAN}[random.IntN(2)]
			return m.startRequest(gatewaySetup{customers: map[string]protocol.Address{identifier: payingAccounts[random.IntN(len(payingAccounts))]}}, document)
		})
		m.requireNoExcessDebit()
	})
}

const instructingBIC, instructingMemberID = "GAMMITMM", "50010517"

// addInstructingAgent gives each transaction of a pacs.008 an InstgAgt with instructingBIC and any memberID.
func addInstructingAgent(document, memberID string) string {
	if memberID != "" {
		memberID = "<ClrSysMmbId><MmbId>" + memberID + "</MmbId></ClrSysMmbId>"
	}
	return strings.ReplaceAll(document, "<Dbtr>", "<InstgAgt><FinInstnId><BICFI>"+instructingBIC+"</BICFI>"+memberID+"</FinInstnId></InstgAgt><Dbtr>")
}

// The two customers of one message can have different payers, which any identifier of the chain selects.
func TestRandomRowsOfAChainOfAgentsReserveNothingTwice(t *testing.T) {
	formatCopy := func(messageID, amount string) string {
		document := isotest.FormatCreditTransfer(messageID,
			isotest.Payment{EndToEndID: "INVOICE", Amount: amount}, isotest.Payment{EndToEndID: "WITH-UETR", UETR: isotest.FormatUETR(1), Amount: amount})
		return strings.Replace(addInstructingAgent(addDebtorAccount(document, isotest.PayerIBAN), instructingMemberID), isotest.PayerIBAN, otherIBAN, 1)
	}
	respell := strings.NewReplacer(instructingBIC, instructingBIC+"XXX", instructingMemberID, "500 105 17")
	copies := []string{formatCopy("M-1", "10.00"), respell.Replace(formatCopy("M-2", "10.00")), formatCopy("M-1", "11.00")}
	runSeeds(t, 200, func(_ *testing.T, m *messageTest, random *rand.Rand) {
		m.runRandomRequests(random, random.IntN(2) == 0, func() *messageRequest {
			setup := gatewaySetup{customers: map[string]protocol.Address{}, lacksPayee: random.IntN(12) == 0}
			for index, identifier := range []string{instructingBIC, instructingMemberID, isotest.PayerBIC, isotest.PayerIBAN, otherIBAN} {
				if random.IntN(6) <= index {
					setup.customers[identifier] = payingAccounts[random.IntN(len(payingAccounts))]
				}
			}
			if random.IntN(8) == 0 {
				setup.readOnlyAccount = payingAccounts[random.IntN(len(payingAccounts))]
			}
			return m.startRequest(setup, copies[random.IntN(len(copies))])
		})
		m.requireNoExcessDebit()
	})
}

// Both copies have the same first agent, contents and accounts file.
func TestResendWithoutTheIdentifierOfItsRowPaysNothingAgain(t *testing.T) {
	runMessageTest(t, func(t *testing.T, m *messageTest) {
		setup := gatewaySetup{customers: map[string]protocol.Address{instructingMemberID: oldAccount, isotest.PayerBIC: newAccount}}
		document := isotest.FormatCreditTransfer("M-1", isotest.Payment{TransactionID: "T-1"})
		m.requireStatuses(setup, addInstructingAgent(document, instructingMemberID), "ACSP")
		m.requireStatuses(setup, addInstructingAgent(document, ""), "ACSP")
		knownissue.ExpectFailure(t, "paid from both accounts", func(t require.TestingT) { require.Len(t, m.debits, 1, "paid from both accounts") })
	})
}
