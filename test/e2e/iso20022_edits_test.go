package e2e

import (
	"fmt"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/internal/iso20022/isotest"
	"nerova.example/ledger/internal/platform/keyfile"
	"nerova.example/ledger/internal/testnet/devnet"
	"nerova.example/ledger/internal/testnet/devnet/scenario"
	"nerova.example/ledger/internal/testnet/loadgen"
)

func TestISO20022ChangedMessages(t *testing.T) {
	t.Parallel()
	p := startPayer(t, latestRelease)
	p.runWithBanks("reused EndToEndId", 10, checkReusedEndToEndID)
	p.runWithBanks("edited copies at once", 12, checkConcurrentEdits)
	p.runWithBanks("debtors", 14, checkChangedDebtors)
	p.runWithBanks("partly funded file", 16, checkPartlyFundedFile)
	p.runWithBanks("status of another message", 18, checkStatusOfAnotherMessage)
	p.runWithBanks("changed row of the payer", 20, checkChangedPayerRow)
}

func formatSalaries(messageID, date string, endToEndIDs ...string) string {
	batch := isotest.Batch{Date: date}
	for _, id := range endToEndIDs {
		batch.Payments = append(batch.Payments, isotest.Payment{EndToEndID: id})
	}
	return isotest.FormatInitiation(messageID, batch)
}

func checkReusedEndToEndID(t *testing.T, banks *bankPair) {
	payer := banks.startGateway("payer", "")
	payer.requireStatuses("outgoing", formatSalaries("M-1", "2025-01-31", "E-1"), "ACSC")
	february := formatSalaries("M-2", "2025-02-28", "E-1", "E-2", "E-3", "E-3")
	require.Contains(t, payer.requireStatuses("outgoing", february, "RJCT AM05", "ACSC", "ACSC", "ACSC"), "unused identifier")
	payer.requireStatuses("outgoing", formatSalaries("M-3", "2025-02-27", "E-1", "E-2"), "RJCT AM05", "RJCT AM05")
	payer.requireStatuses("outgoing", formatSalaries("M-2", "2025-02-28", "E-1/02", "E-2/02"), "RJCT DU01", "RJCT DU01")
	for range 2 {
		payer.requireStatuses("outgoing", formatSalaries("M-4", "2025-02-28", "E-1/02"), "ACSC")
		banks.requireReceived(50_00)
	}
}

func checkChangedPayerRow(t *testing.T, banks *bankPair) {
	const newAccountIndex = 22
	newAddress, newKey := deriveAddress(newAccountIndex), "--key "+banks.name+".new"
	require.NoError(t, keyfile.Create(banks.getPath(banks.name+".new"), loadgen.DeriveKey(newAccountIndex)))
	stale, payee := banks.startGateway("payer", ""), banks.startGateway("payee", "")
	held, unfunded := isotest.Payment{TransactionID: "T-1"}, isotest.Payment{TransactionID: "T-2", Amount: "9995"}
	file, transfer, refund := formatSalaries("M-1", "2025-01-31", "E-1", ""), isotest.FormatCreditTransfer("M-2", held), isotest.FormatReturn("M-3", "R-1", held)
	stale.requireStatuses("outgoing", file, "ACSC", "ACSC")
	stale.requireStatuses("outgoing", transfer, "ACSP")
	stale.requireStatuses("outgoing", isotest.FormatCreditTransfer("M-4", unfunded), "RJCT AM04")
	payee.requireStatuses("outgoing", isotest.FormatStatus("ACCP", "", held), "ACSC")
	payee.requireStatuses("outgoing", refund, "ACSC")

	banks.writeFile("csv", strings.ReplaceAll(banks.readFile("csv"), banks.payerAddress.String(), newAddress.String()))
	payer := banks.startGateway("payer", newKey)
	payer.requireStatuses("outgoing", file, "ACSC", "ACSC")
	require.Equal(t, []string{"ACSC", "ACSC"}, banks.payFile(0, file, newKey))
	payer.requireStatuses("outgoing", formatSalaries("M-1", "2025-01-30", ""), "RJCT DU01")
	payer.requireStatuses("outgoing", transfer, "ACSC")
	payer.requireStatuses("outgoing", isotest.FormatCreditTransfer("M-4", unfunded), "RJCT DS02")
	banks.startGateway("payee", "").requireStatuses("outgoing", refund, "PDNG NOOR")
	require.Equal(t, "1000000", banks.getUnits(newAddress, 0))

	for document, expected := range map[string]string{
		formatSalaries("M-5", "2025-02-28", "E-2"): "ACSC", isotest.FormatCreditTransfer("M-6", isotest.Payment{TransactionID: "T-3"}): "ACSP",
	} {
		payer.requireStatuses("outgoing", document, expected)
		stale.requireStatuses("outgoing", document, "PDNG")
	}
	stale.requireStatuses("outgoing", isotest.FormatStatusRequest(isotest.Payment{TransactionID: "T-3"}, unfunded), "PDNG NOOR", "RJCT DS02")
	require.Equal(t, "998000", banks.getUnits(newAddress, 0))
	require.Equal(t, "998000", banks.getUnits(banks.payerAddress, 0))
	banks.requireReceived(30_00)
}

func checkConcurrentEdits(t *testing.T, banks *bankPair) {
	const messageCount = 10
	gateways := []*messageGateway{banks.startGateway("payer", ""), banks.startGateway("payer", "")}
	sendCopies := func() (paidCounts [messageCount]int) {
		var responses [messageCount][2]messageResponse
		var requests sync.WaitGroup
		for index := range messageCount {
			for copyIndex, gateway := range gateways {
				file := isotest.FormatPayments(fmt.Sprint("M-", index), isotest.Payment{Remittance: fmt.Sprint("Invoice ", index, ", revision ", copyIndex)})
				requests.Go(func() {
					var err error
					responses[index][copyIndex], err = gateway.sendRequest("outgoing", file)
					assert.NoError(t, err)
				})
			}
		}
		requests.Wait()
		for index := range responses {
			for _, response := range responses[index] {
				if status := isotest.ListStatuses(t, response.body)[0]; status == "ACSC" {
					paidCounts[index]++
				} else {
					require.Equal(t, "RJCT DU01", status)
				}
			}
		}
		return paidCounts
	}
	paidCounts, totalCount := sendCopies(), 0
	for _, count := range paidCounts {
		require.LessOrEqual(t, count, 1)
		totalCount += count
	}
	require.Equal(t, paidCounts, sendCopies())
	banks.requireReceived(totalCount * 10_00)
}

func checkChangedDebtors(_ *testing.T, banks *bankPair) {
	const lowerIBAN = "AT000000000000000001"
	accounts := banks.readFile("csv")
	banks.writeFile("csv", fmt.Sprintf("%s%s;%s\r\n", accounts, lowerIBAN, banks.payerAddress))
	payer := banks.startGateway("payer", "")
	lower, edited := isotest.Batch{DebtorIBAN: lowerIBAN, Payments: []isotest.Payment{{}}}, isotest.Batch{Payments: []isotest.Payment{{Amount: "11"}}}
	file := isotest.FormatInitiation("M-1", lower, isotest.Batch{Payments: lower.Payments})
	payer.requireStatuses("outgoing", file, "ACSC", "ACSC")
	payer.requireStatuses("outgoing", isotest.FormatInitiation("M-1", edited), "RJCT DU01")
	payer.requireStatuses("outgoing", isotest.FormatPayments("M-2", isotest.Payment{EndToEndID: "A"}), "ACSC")
	payer.requireStatuses("outgoing", isotest.FormatInitiation("M-2", isotest.Batch{DebtorIBAN: lowerIBAN, Payments: []isotest.Payment{{EndToEndID: "A"}}}), "ACSC")

	banks.writeFile("csv", accounts)
	stale := banks.startGateway("payer", "")
	stale.requireStatuses("outgoing", file, "PDNG AC02", "ACSC")
	stale.requireStatuses("outgoing", isotest.FormatInitiation("M-3", isotest.Batch{DebtorIBAN: lowerIBAN, Payments: edited.Payments}), "RJCT AC02")
	banks.requireReceived(40_00)
}

// checkPartlyFundedFile leaves a file as an interruption does: its second payment is unsent, and then unfunded.
func checkPartlyFundedFile(_ *testing.T, banks *bankPair) {
	const laterIBAN = "NL00BANK0000000001"
	file := isotest.FormatPayments("M-1", isotest.Payment{EndToEndID: "A"}, isotest.Payment{EndToEndID: "B", Amount: "10000", CreditorIBAN: laterIBAN})
	banks.startGateway("payer", "").requireStatuses("outgoing", file, "ACSC", "RJCT AC03")
	banks.writeFile("csv", fmt.Sprintf("%s%s;%s\r\n", banks.readFile("csv"), laterIBAN, banks.payeeAddress))
	payer := banks.startGateway("payer", "")
	payer.requireStatuses("outgoing", file, "ACSC", "PDNG AM04")
	banks.requireExitCode(0, "nerova transfer --key treasury.key --asset EUR --amount 10 --to "+banks.payerAddress.String())
	payer.requireStatuses("outgoing", file, "ACSC", "ACSC")
	banks.requireReceived(10_010_00)
}

func checkStatusOfAnotherMessage(_ *testing.T, banks *bankPair) {
	payer, payee := banks.startGateway("payer", ""), banks.startGateway("payee", "")
	payment := isotest.Payment{UETR: isotest.FormatUETR(1)}
	payer.requireStatuses("outgoing", isotest.FormatCreditTransfer("M-1", payment), "ACSP")
	formatStatus := func(status, definition string) string {
		return strings.Replace(isotest.FormatStatus(status, "", payment), "<TxInfAndSts>",
			"<TxInfAndSts><OrgnlGrpInf><OrgnlMsgId>M-1</OrgnlMsgId><OrgnlMsgNmId>"+definition+"</OrgnlMsgNmId></OrgnlGrpInf>", 1)
	}
	payee.requireStatuses("outgoing", formatStatus("ACCP", "pacs.009.001.08"), "PDNG NOOR")
	payee.requireStatuses("outgoing", formatStatus("RJCT", "CAMT.056.001.08"), "PDNG NOOR")
	payer.requireStatuses("outgoing", isotest.FormatPayments("M-2", payment), "RJCT AM05")
	banks.requireReceived(0)
	payee.requireStatuses("outgoing", formatStatus("ACCP", "pacs.008.001.08"), "ACSC")
	banks.requireReceived(10_00)
}

func TestISO20022ReturnWithALimitedToken(t *testing.T) {
	t.Parallel()
	startPayer(t, latestRelease).runWithBanks("two banks", 10, checkReturnWithLimitedToken)
}

func checkReturnWithLimitedToken(t *testing.T, banks *bankPair) {
	home := devnet.GetHomeDirectory(banks.network.Directory, 1)
	editConfig(t, home, func(settings *config.Config) {
		settings.Statements.IsEnabled, settings.API.TokensFile = true, filepath.Join(home, "tokens")
	})
	banks.requireExitCode(0, fmt.Sprintf("nerova token create limited --home %s --account %s --output limited.token", home, banks.payerAddress))
	require.NoError(t, banks.network.ApplyEvent(newEvent(0, scenario.Kill, 1)))
	require.NoError(t, banks.network.ApplyEvent(newEvent(0, scenario.Start, 1)))
	flags := "--token-file limited.token --trust-node-state --home " + home
	waitUntil(t, func() bool {
		return banks.newShell(fmt.Sprintf("nerova balance %s %s", banks.payerAddress, flags)).Run() == nil
	})
	require.Error(t, banks.newShell(fmt.Sprintf("nerova balance %s %s", banks.payeeAddress, flags)).Run())
	payer, payee := banks.startGateway("payer", flags+" --use-index"), banks.startGateway("payee", "")
	payment := isotest.Payment{TransactionID: "T-1"}
	payer.requireStatuses("outgoing", isotest.FormatPayments("M-0", isotest.Payment{}), "ACSC")
	payer.requireStatuses("outgoing", isotest.FormatCreditTransfer("M-1", payment), "ACSP")
	payee.requireStatuses("outgoing", isotest.FormatStatus("ACCP", "", payment), "ACSC")
	payment.Amount = "4.00"
	message := isotest.FormatReturn("M-2", "R-1", payment)
	payer.requireStatuses("incoming", message, "PDNG NOOR")
	payee.requireStatuses("outgoing", message, "ACSC")
	payer.requireStatuses("incoming", message, "ACSC")
	payer.requireStatuses("incoming", strings.ReplaceAll(message, ">4.00", ">5.00"), "RJCT NARR")
	payer.requireStatuses("incoming", strings.Replace(message, "MD06", "AC04", 1), "RJCT NARR")
	banks.requireReceived(16_00)
}
