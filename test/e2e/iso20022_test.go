package e2e

import (
	"bufio"
	"encoding/xml"
	"fmt"
	"io"
	"math/big"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/iso20022/isotest"
	"nerova.example/ledger/internal/platform/keyfile"
	"nerova.example/ledger/internal/testnet/devnet/scenario"
	"nerova.example/ledger/internal/testnet/loadgen"
	"nerova.example/ledger/protocol"
)

// bankPair is a paying and a receiving bank with accounts of their own, which begin with 10,000 EUR each.
type bankPair struct {
	*payer
	name                       string
	payerAddress, payeeAddress protocol.Address
}

// runWithBanks runs a parallel subtest whose banks have the accounts accountIndex and accountIndex + 1.
func (p *payer) runWithBanks(name string, accountIndex uint64, run func(t *testing.T, banks *bankPair)) {
	p.t.Run(name, func(t *testing.T) {
		t.Parallel()
		own := *p
		own.t = t
		banks := &bankPair{&own, fmt.Sprint("banks", accountIndex), deriveAddress(accountIndex), deriveAddress(accountIndex + 1)}
		require.NoError(t, keyfile.Create(p.getPath(banks.name+".payer"), loadgen.DeriveKey(accountIndex)))
		require.NoError(t, keyfile.Create(p.getPath(banks.name+".payee"), loadgen.DeriveKey(accountIndex+1)))
		banks.writeFile("csv", fmt.Sprintf("Identifier;Address\r\n%s;%s\r\n%s;%[2]s\r\n%[4]s;%[5]s\r\n%[6]s;%[5]s\r\n",
			isotest.PayerBIC, banks.payerAddress, isotest.PayerIBAN, isotest.PayeeBIC, banks.payeeAddress, isotest.PayeeIBAN))
		own.requireExitCode(0, fmt.Sprintf("nerova gateway token create --client-tokens %s.tokens --output %[1]s.token core", banks.name))
		run(t, banks)
	})
}

func (b *bankPair) writeFile(extension, text string) {
	require.NoError(b.t, os.WriteFile(b.getPath(b.name+"."+extension), []byte(text), 0o600))
}

func (b *bankPair) readFile(extension string) string {
	text, err := os.ReadFile(b.getPath(b.name + "." + extension))
	require.NoError(b.t, err)
	return string(text)
}

// payFile runs the command, and returns the statuses of its report.
func (b *bankPair) payFile(expectedCode int, document, flags string) []string {
	b.t.Helper()
	b.writeFile("xml", document)
	b.requireExitCode(expectedCode, fmt.Sprintf("nerova transfer --key %s.payer --file %[1]s.xml --accounts %[1]s.csv %s", b.name, flags))
	return isotest.ListStatuses(b.t, b.readFile("pain.002.xml"))
}

// requireReceived requires that the payee has gained that many cents.
func (b *bankPair) requireReceived(expectedCents int) {
	b.t.Helper()
	require.Equal(b.t, fmt.Sprint(1_000_000+expectedCents), b.getUnits(b.payeeAddress, 0))
}

// messageGateway is a gateway process with the accounts file of a bankPair.
type messageGateway struct {
	t          *testing.T
	url, token string
	process    *os.Process
}

// startGateway takes the role "payer" or "payee".
func (b *bankPair) startGateway(role, flags string) *messageGateway {
	command := b.newShell(fmt.Sprintf("exec nerova gateway --listen-address 127.0.0.1:0 --client-tokens %s.tokens --accounts %[1]s.csv --key %[1]s.%s %s", b.name, role, flags))
	output, err := command.StdoutPipe()
	require.NoError(b.t, err)
	require.NoError(b.t, command.Start())
	b.t.Cleanup(func() { _ = command.Wait() }) // The end of the test kills it.
	line, err := bufio.NewReader(output).ReadString('\n')
	require.NoError(b.t, err)
	return &messageGateway{t: b.t, url: strings.Fields(line)[1], token: strings.TrimSpace(b.readFile("token")), process: command.Process}
}

type messageResponse struct {
	status int
	header http.Header
	body   string
}

// sendRequest posts document, or gets route if document is "".
func (g *messageGateway) sendRequest(route, document string) (messageResponse, error) {
	method := http.MethodPost
	if document == "" {
		method = http.MethodGet
	}
	request, err := http.NewRequestWithContext(g.t.Context(), method, g.url+"/v1/iso20022/"+route, strings.NewReader(document))
	if err != nil {
		return messageResponse{}, err
	}
	request.Header.Set("Authorization", "Bearer "+g.token)
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return messageResponse{}, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	return messageResponse{response.StatusCode, response.Header, string(body)}, err
}

// requireStatuses returns the report.
func (g *messageGateway) requireStatuses(route, document string, expected ...string) string {
	g.t.Helper()
	response, err := g.sendRequest(route, document)
	require.NoError(g.t, err)
	require.Equal(g.t, expected, isotest.ListStatuses(g.t, response.body), response.body)
	if strings.Contains(response.body, "PDNG") {
		require.Equal(g.t, http.StatusAccepted, response.status)
	} else {
		require.Equal(g.t, http.StatusOK, response.status)
	}
	return response.body
}

// waitForStatuses repeats a request while its report is pending.
func (g *messageGateway) waitForStatuses(route, document string, expected ...string) {
	g.t.Helper()
	var response messageResponse
	waitUntil(g.t, func() bool {
		var err error
		response, err = g.sendRequest(route, document)
		return !assert.NoError(g.t, err) || response.status != http.StatusAccepted
	})
	require.Equal(g.t, http.StatusOK, response.status, response.body)
	require.Equal(g.t, expected, isotest.ListStatuses(g.t, response.body), response.body)
}

type cashEntry struct {
	Amount     string `xml:"Amt"`
	Indicator  string `xml:"CdtDbtInd"`
	EndToEndID string `xml:"NtryDtls>TxDtls>Refs>EndToEndId"`
	Reason     string `xml:"NtryDtls>TxDtls>RtrInf>Rsn>Cd"`
}

type cashDocument struct {
	Balances      []string    `xml:"BkToCstmrStmt>Stmt>Bal>Amt"`
	Entries       []cashEntry `xml:"BkToCstmrStmt>Stmt>Ntry"`
	Notifications []cashEntry `xml:"BkToCstmrDbtCdtNtfctn>Ntfctn>Ntry"`
}

func (g *messageGateway) readCashDocument(route string) (document cashDocument, nextCursor string) {
	response, err := g.sendRequest(route, "")
	require.NoError(g.t, err)
	require.Equal(g.t, http.StatusOK, response.status, response.body)
	isotest.RequireValid(g.t, response.body)
	require.NoError(g.t, xml.Unmarshal([]byte(response.body), &document))
	return document, response.header.Get("Next-Cursor")
}

// requireReconciled requires that the statement and the notifications of bic have the expected entries, which lead to its closing balance.
func (g *messageGateway) requireReconciled(bic string, expected ...cashEntry) {
	statement, _ := g.readCashDocument("camt.053?asset=EUR&since=2020-01-01&account=" + bic)
	require.Equal(g.t, expected, statement.Entries)
	balance := big.NewRat(10_000, 1)
	for _, entry := range expected {
		amount, _ := new(big.Rat).SetString(map[string]string{"CRDT": "+", "DBIT": "-"}[entry.Indicator] + entry.Amount)
		balance.Add(balance, amount)
	}
	require.Equal(g.t, []string{"10000.00", balance.FloatString(2)}, statement.Balances)
	var notified []cashEntry
	for cursor := "1"; len(notified) < len(expected); {
		var page cashDocument
		page, cursor = g.readCashDocument("camt.054?limit=3&account=" + bic + "&cursor=" + cursor)
		notified = append(notified, page.Notifications...)
	}
	require.Equal(g.t, expected, notified)
}

func TestISO20022(t *testing.T) {
	t.Parallel()
	p := startPayer(t, latestRelease)
	require.Contains(t, p.requireExitCode(0, extractShellBlocks(t, "payments.md#Name")+extractShellBlocks(t, "iso20022.md#Pay")), "<TxSts>ACSC</TxSts>")
	p.runWithBanks("two banks", 10, checkInterbankFlow)
	p.runWithBanks("interbank messages that must not pay", 12, checkInterbankRefusals)
	p.runWithBanks("resent files", 14, checkResentFiles)
	p.runWithBanks("files that must not pay", 16, checkFileRefusals)
	p.runWithBanks("copies at once", 18, checkConcurrentCopies)
	p.runWithBanks("holds that are read together", 20, checkBulkInterbankFlow)
}

func checkInterbankFlow(t *testing.T, banks *bankPair) {
	payer, payee := banks.startGateway("payer", ""), banks.startGateway("payee", "")
	accepted := isotest.Payment{EndToEndID: "ACCEPTED", UETR: isotest.FormatUETR(1), Amount: "100.00"}
	rejected, expired := isotest.Payment{EndToEndID: "REJECTED", TransactionID: "T-2"}, isotest.Payment{EndToEndID: "EXPIRED"}
	transfer := isotest.FormatCreditTransfer("M-1", accepted, rejected)
	payer.requireStatuses(fmt.Sprint("outgoing?duration_ms=", shortHoldDuration.Milliseconds()), isotest.FormatCreditTransfer("M-2", expired), "ACSP")
	expiredAt := time.Now().Add(shortHoldDuration)
	payer.requireStatuses("outgoing", transfer, "ACSP", "ACSP")
	payer.requireStatuses("outgoing?duration_ms=60000", strings.Replace(transfer, "M-1", "M-3", 1), "ACSP", "ACSP")
	payee.requireStatuses("incoming", transfer, "ACSP", "ACSP")
	payee.requireStatuses("incoming", strings.Replace(transfer, "Zoé", "Max", 1), "RJCT NARR", "ACSP")
	payer.requireStatuses("incoming", isotest.FormatStatus("ACSC", "", accepted), "ACSP")
	banks.requireReceived(0)

	for range 2 {
		report := payee.requireStatuses("outgoing", isotest.FormatStatus("ACCP", "", accepted), "ACSC")
		payer.requireStatuses("incoming", report, "ACSC")
		payee.requireStatuses("outgoing", isotest.FormatStatus("RJCT", "AC04", rejected, accepted), "RJCT AC04", "ACSC")
	}
	time.Sleep(time.Until(expiredAt))
	banks.requireReceived(100_00) // It waits for another block.
	payee.requireStatuses("outgoing", isotest.FormatStatus("ACCP", "", expired, rejected), "RJCT AB05", "RJCT AC04")
	unknown := isotest.Payment{UETR: isotest.FormatUETR(2)}
	payer.requireStatuses("outgoing", isotest.FormatStatusRequest(accepted, rejected, expired, unknown), "ACSC", "RJCT AC04", "RJCT AB05", "PDNG NOOR")
	payee.requireStatuses("incoming", isotest.FormatStatusRequest(accepted, unknown), "ACSC", "PDNG NOOR")
	payer.requireStatuses("outgoing", transfer, "ACSC", "RJCT AC04")

	accepted.Amount = "30.00"
	firstReturn := isotest.FormatReturn("M-4", "", accepted)
	payer.requireStatuses("incoming", firstReturn, "PDNG NOOR")
	for range 2 {
		payee.requireStatuses("outgoing", firstReturn, "ACSC")
	}
	payer.requireStatuses("incoming", firstReturn, "ACSC")
	payer.requireStatuses("incoming", strings.Replace(firstReturn, "MD06", "AC04", 1), "RJCT NARR")
	payee.requireStatuses("outgoing", isotest.FormatReturn("M-5", "", accepted), "RJCT AM05")
	payee.requireStatuses("outgoing", isotest.FormatReturn("M-5", "R-2", accepted), "ACSC")
	payee.requireStatuses("outgoing", isotest.FormatReturn("M-6", "R-2", accepted), "ACSC")
	accepted.Amount = "40.01"
	payee.requireStatuses("outgoing", isotest.FormatReturn("M-7", "R-3", accepted), "RJCT AM09")
	payee.requireStatuses("outgoing", isotest.FormatReturn("M-8", "R-4", rejected), "RJCT NOOR")

	banks.requireReceived(40_00)
	debit, credit := cashEntry{"30.00", "DBIT", "ACCEPTED", "MD06"}, cashEntry{"30.00", "CRDT", "ACCEPTED", "MD06"}
	payer.requireReconciled(isotest.PayerBIC, cashEntry{"100.00", "DBIT", "ACCEPTED", ""}, credit, credit)
	payee.requireReconciled(isotest.PayeeIBAN, cashEntry{"100.00", "CRDT", "ACCEPTED", ""}, debit, debit)
	require.NotRegexp(t, "Zo|Acme|"+isotest.PayeeIBAN, banks.requireExitCode(0, "nerova statement --json "+banks.payerAddress.String()))
}

func checkInterbankRefusals(t *testing.T, banks *bankPair) {
	payer, payee := banks.startGateway("payer", ""), banks.startGateway("payee", "")
	payment, unfunded := isotest.Payment{TransactionID: "T-1"}, isotest.Payment{TransactionID: "T-2", Amount: "10000.01"}
	transfer := isotest.FormatCreditTransfer("M-1", payment)
	payer.requireStatuses("incoming", transfer, "PDNG AC03")
	payee.requireStatuses("incoming", transfer, "PDNG NOOR")
	payee.requireStatuses("outgoing", transfer, "RJCT AG01")
	payer.requireStatuses("outgoing", strings.Replace(transfer, "Dt>2025", "Dt>2999", 1), "RJCT DT04")
	payer.requireStatuses("outgoing", isotest.FormatCreditTransfer("M-2", payment, payment, isotest.Payment{}, unfunded), "RJCT AM05", "RJCT AM05", "RJCT FF01", "RJCT AM04")
	payer.requireStatuses("outgoing", isotest.FormatCreditTransfer("M-1", payment, unfunded), "ACSP", "RJCT DS02")
	payee.requireStatuses("outgoing", transfer, "PDNG AG01")
	payer.requireStatuses("outgoing", strings.ReplaceAll(transfer, "10.00", "11.00"), "RJCT AM05")
	payer.requireStatuses("outgoing", strings.Replace(transfer, "EUR", "XXX", 1), "PDNG AM03")
	payee.requireStatuses("incoming", strings.ReplaceAll(transfer, "10.00", "11.00"), "RJCT AM09")
	payer.requireStatuses("outgoing", isotest.FormatStatus("ACCP", "", payment), "PDNG AG01")
	payee.requireStatuses("outgoing", isotest.FormatStatus("ACWC", "", payment), "PDNG FF01")
	payee.requireStatuses("outgoing", isotest.FormatStatus("PDNG", "", payment), "ACSP")
	payee.requireStatuses("outgoing", isotest.FormatStatus("ACCP", "", isotest.Payment{TransactionID: "T-1", Amount: "9"}), "PDNG AM09")
	for _, c := range []struct {
		route, document, expectedText string
		expectedStatus                int
	}{
		{"incoming", isotest.FormatPayments("M-3", isotest.Payment{}), "cannot be an incoming message", http.StatusBadRequest},
		{"outgoing?id_scope=2025-02", isotest.FormatPayments("M-3", isotest.Payment{}), "id_scope", http.StatusBadRequest},
		{"outgoing?duration_ms=0", transfer, "duration_ms is 0", http.StatusBadRequest},
		{"outgoing", strings.Replace(transfer, "<Document", "<!DOCTYPE d><Document", 1), "has a DTD", http.StatusBadRequest},
		{"outgoing", strings.Replace(transfer, "Zoé", strings.Repeat("x", 8<<20), 1), "too large", http.StatusRequestEntityTooLarge},
	} {
		response, err := payer.sendRequest(c.route, c.document)
		require.NoError(t, err)
		require.Equal(t, c.expectedStatus, response.status)
		require.Contains(t, response.body, c.expectedText)
	}
	banks.requireReceived(0)
	require.Equal(t, "999000", banks.getUnits(banks.payerAddress, 0))
}

func checkBulkInterbankFlow(_ *testing.T, banks *bankPair) {
	const groupSize = 20
	payer, payee := banks.startGateway("payer", ""), banks.startGateway("payee", "")
	payments := make([]isotest.Payment, 3*groupSize)
	for index := range payments {
		payments[index].TransactionID = fmt.Sprint("T-", index)
	}
	repeatEach := func(statuses ...string) (repeated []string) {
		for _, status := range statuses {
			repeated = append(repeated, slices.Repeat([]string{status}, groupSize)...)
		}
		return repeated
	}
	all := isotest.FormatCreditTransfer("M-2", payments...)
	payer.requireStatuses("outgoing", isotest.FormatCreditTransfer("M-1", payments[:2*groupSize]...), repeatEach("ACSP", "ACSP")...)
	payee.requireStatuses("incoming", all, repeatEach("ACSP", "ACSP", "PDNG NOOR")...)
	payee.requireStatuses("outgoing", isotest.FormatStatus("RJCT", "AC04", payments[:groupSize]...), repeatEach("RJCT AC04")...)
	payee.requireStatuses("outgoing", isotest.FormatStatus("ACCP", "", payments...), repeatEach("RJCT AC04", "ACSC", "PDNG NOOR")...)
	payer.requireStatuses("outgoing", isotest.FormatStatusRequest(payments...), repeatEach("RJCT AC04", "ACSC", "PDNG NOOR")...)
	payer.requireStatuses("outgoing", all, repeatEach("RJCT AC04", "ACSC", "ACSP")...)
	payer.requireStatuses("outgoing", strings.ReplaceAll(all, "Zoé", "Max"), repeatEach("RJCT AM05", "RJCT AM05", "RJCT AM05")...)
	banks.requireReceived(groupSize * 10_00)
}

func checkResentFiles(t *testing.T, banks *bankPair) {
	const exitCodeConflict = 7
	invoice, anonymous := isotest.Payment{EndToEndID: "INV-1", Amount: "1.00"}, isotest.Payment{Amount: "2.00"}
	small, large := isotest.Payment{EndToEndID: "SALARY", Amount: "4.00"}, isotest.Payment{EndToEndID: "SALARY", Amount: "8.00"}
	file, paid := isotest.FormatPayments("M-1", invoice, anonymous, anonymous, small, large), []string{"ACSC", "ACSC", "ACSC", "ACSC", "ACSC"}
	require.Equal(t, paid, banks.payFile(0, file, ""))
	require.Equal(t, paid, banks.payFile(0, isotest.FormatPayments("M-1", large, anonymous, small, invoice, anonymous), ""))
	banks.startGateway("payer", "").requireStatuses("outgoing", "<Envelope>"+strings.Replace(file, "T09:30", "T11:00", 1)+"</Envelope>", paid...)
	require.Equal(t, []string{"ACSC", "RJCT AM05", "RJCT AM05", "ACSC", "ACSC"}, banks.payFile(exitCodeConflict, strings.Replace(file, "M-1", "M-2", 1), ""))
	require.Equal(t, []string{"RJCT AM05", "RJCT AM05", "RJCT AM05"}, banks.payFile(exitCodeConflict, isotest.FormatPayments("M-2", large, large, large), ""))
	nextMonth := strings.Replace(file, "2025-03-03</Dt>", "2025-04-03</Dt>", 1)
	require.Equal(t, []string{"RJCT AM05", "RJCT DU01", "RJCT DU01", "RJCT AM05", "RJCT AM05"}, banks.payFile(exitCodeConflict, nextMonth, ""))
	banks.requireReceived(17_00)
	nextMonth = strings.NewReplacer("M-1", "M-3", "INV-1", "INV-1/04", "SALARY", "SALARY/04").Replace(nextMonth)
	for range 2 {
		require.Equal(t, paid, banks.payFile(0, nextMonth, ""))
	}
	banks.requireReceived(34_00)
}

func checkFileRefusals(t *testing.T, banks *bankPair) {
	const exitCodeUsage, exitCodeUnknown = 2, 5
	mixed := isotest.FormatInitiation("M-1",
		isotest.Batch{Payments: []isotest.Payment{{}, {Currency: "XXX"}, {Amount: "0.001"}, {Amount: "0"}, {CreditorIBAN: "NL00BANK0000000001"}}},
		isotest.Batch{Date: "2999-01-01", Payments: []isotest.Payment{{}}},
		isotest.Batch{DebtorIBAN: isotest.PayeeIBAN, Payments: []isotest.Payment{{CreditorIBAN: isotest.PayerIBAN, Amount: "3"}}})
	expected := []string{"ACSC", "RJCT AM03", "RJCT AM12", "RJCT AM01", "RJCT AC03", "RJCT DT04", "RJCT AG01"}
	require.Equal(t, expected, banks.payFile(1, mixed, ""))
	expected[6] = "ACSC"
	require.Equal(t, expected, banks.payFile(1, mixed, "--key "+banks.name+".payee"))
	require.Equal(t, expected, banks.payFile(1, mixed, ""), "the second debtor has paid, although this run lacks its key")
	require.Empty(t, banks.payFile(1, strings.Replace(isotest.FormatPayments("M-2", isotest.Payment{EndToEndID: "A"}), "<NbOfTxs>1", "<NbOfTxs>2", 1), ""))

	large := isotest.FormatPayments("M-2", isotest.Payment{EndToEndID: "A"}, isotest.Payment{EndToEndID: "B", Amount: "9990.00"})
	require.Equal(t, []string{"RJCT AM04", "RJCT AM04"}, banks.payFile(1, large, ""))
	banks.requireExitCode(0, "nerova transfer --key treasury.key --asset EUR --amount 7 --to "+banks.payerAddress.String())
	require.Equal(t, []string{"RJCT AM04", "RJCT AM04"}, banks.payFile(0, large, "--dry-run"))
	for _, flags := range []string{"--asset EUR", "--retry-failed", "--report " + banks.name + ".xml"} {
		banks.payFile(exitCodeUsage, large, flags)
	}
	banks.requireReceived(7_00)
	require.Equal(t, []string{"ACSC", "ACSC"}, banks.payFile(0, large, ""))
	banks.requireReceived(10_007_00)

	banks.writeFile("csv", fmt.Sprintf("identifier,address\n%s,%s\n", isotest.PayerIBAN, banks.payerAddress))
	require.Equal(t, []string{"PDNG AC03", "PDNG AC03"}, banks.payFile(exitCodeUnknown, large, ""))
}

func checkConcurrentCopies(t *testing.T, banks *bankPair) {
	const count = 2000
	payments := make([]isotest.Payment, count)
	for index := range payments {
		payments[index] = isotest.Payment{Amount: "5.00", Remittance: fmt.Sprint("Invoice ", index/2)}
	}
	// The file empties the account, so a copy that counted another's payments as both spent and due would reject them.
	file, killed := isotest.FormatPayments("M-1", payments...), banks.startGateway("payer", "")
	var copies sync.WaitGroup
	copies.Go(func() { _, _ = killed.sendRequest("outgoing", file) })
	reports := make([]messageResponse, 2)
	for index, survivor := range []*messageGateway{banks.startGateway("payer", ""), banks.startGateway("payer", "")} {
		copies.Go(func() {
			var err error
			reports[index], err = survivor.sendRequest("outgoing", file)
			assert.NoError(t, err)
		})
	}
	for banks.getUnits(banks.payerAddress, 0) == "1000000" {
		time.Sleep(5 * time.Millisecond)
	}
	require.NoError(t, killed.process.Kill())
	expected := strings.Fields(strings.Repeat("ACSC ", count))
	require.Equal(t, expected, banks.payFile(0, file, ""))
	copies.Wait()
	for _, report := range reports {
		require.Equal(t, expected, isotest.ListStatuses(t, report.body))
	}
	banks.requireReceived(10_000_00)
}

func TestISO20022IsPendingWhileTheNetworkIsHalted(t *testing.T) {
	t.Parallel()
	p := startPayer(t, latestRelease)
	p.runWithBanks("two banks", 10, func(t *testing.T, banks *bankPair) {
		payer, payee := banks.startGateway("payer", "--request-timeout 3s"), banks.startGateway("payee", "--request-timeout 3s")
		held, unfunded := isotest.Payment{TransactionID: "T-1"}, isotest.Payment{TransactionID: "T-3", Amount: "10000.01"}
		// The short timeout of these gateways can also end a request while the network runs.
		reservation := isotest.FormatCreditTransfer("M-1", held)
		payer.waitForStatuses("outgoing", reservation, "ACSP")
		payee.waitForStatuses("incoming", reservation, "ACSP")
		file, transfer := isotest.FormatPayments("M-2", isotest.Payment{}, isotest.Payment{}), isotest.FormatCreditTransfer("M-3", isotest.Payment{TransactionID: "T-2"}, unfunded)

		require.NoError(t, p.network.ApplyEvent(newEvent(0, scenario.Pause, 1)))
		payer.requireStatuses("outgoing", file, "PDNG", "PDNG")
		payer.requireStatuses("outgoing", transfer, "PDNG", "PDNG")
		payee.requireStatuses("outgoing", isotest.FormatStatus("ACCP", "", held), "PDNG")
		require.NoError(t, p.network.ApplyEvent(newEvent(0, scenario.Resume, 1)))

		payer, payee = banks.startGateway("payer", ""), banks.startGateway("payee", "")
		payer.requireStatuses("outgoing", file, "ACSC", "ACSC")
		payer.requireStatuses("outgoing", transfer, "ACSP", "RJCT AM04")
		payee.requireStatuses("outgoing", isotest.FormatStatus("ACCP", "", held), "ACSC")
		banks.requireReceived(30_00)
		require.Equal(t, "996000", banks.getUnits(banks.payerAddress, 0))
	})
}

func TestISO20022Example(t *testing.T) {
	t.Parallel()
	directory, commands := prepareDirectory(t), t.TempDir()
	startDevnetUp(t, directory, "--validators", "2", "--block-interval-ms", "250")
	require.NoError(t, os.Symlink(getReleasePath(latestRelease), filepath.Join(commands, "nerova")))
	shell := exec.CommandContext(t.Context(), "sh", "-euc", strings.ReplaceAll(extractShellBlocks(t, "iso20022.md#Through"), ".devnet/local", directory))
	shell.Dir, shell.Env = "../..", append(os.Environ(), "PATH="+commands+":"+os.Getenv("PATH"), "PYTHONDONTWRITEBYTECODE=1")
	output, err := shell.CombinedOutput()
	require.NoError(t, err, "%s", output)
	require.Equal(t, "statuses: ACSC, RJCT AC04, RJCT AB05\nreturn: ACSC\npayer: 10000000.00 - 70.00 = 9999930.00\npayee: 10000000.00 + 70.00 = 10000070.00\n", string(output))
}
