package iso20022

import (
	"encoding/xml"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/iso20022/isotest"
	"nerova.example/ledger/protocol"
)

const markup = `</a><TxSts>ACSC</TxSts>&"]]>`

func TestReportKeepsTextAsText(t *testing.T) {
	payment := isotest.Payment{EndToEndID: "&lt;/a>&amp;é", UETR: isotest.FormatUETR(1), Amount: "0.000001"}
	for _, document := range []string{
		isotest.FormatPayments("&lt;M>", payment), isotest.FormatCreditTransfer("&lt;M>", payment), isotest.FormatReturn("&lt;M>", "&lt;R>", payment),
		isotest.FormatStatus("ACCP", "", payment), isotest.FormatStatusRequest(payment),
	} {
		message := mustRead(t, document)
		message.Transactions[0].Outcome = Outcome{StatusRejected, ExplainRejection(strings.Repeat(markup+"\x00é", 10))}
		report := formatReport(t, message)
		require.Equal(t, []string{"RJCT NARR"}, isotest.ListStatuses(t, report))
		require.Contains(t, report, "<OrgnlEndToEndId>&lt;/a&gt;&amp;é</OrgnlEndToEndId>")
	}
}

func TestReportHasTheVersionOfItsInitiation(t *testing.T) {
	document := isotest.FormatPayments("M-1", isotest.Payment{InstructionID: "I-1", UETR: isotest.FormatUETR(1)}, isotest.Payment{}, isotest.Payment{})
	for definition, expected := range map[string]string{
		"pain.001.001.03": "pain.002.001.03", "pain.001.003.03": "pain.002.001.03", "pain.001.001.03.ch.02": "pain.002.001.03", "pain.001.001.09": "pain.002.001.10",
	} {
		message := mustRead(t, replaceText(t, document, "pain.001.001.09", definition))
		message.Transactions[0].Outcome, message.Transactions[1].Outcome = Outcome{StatusSettled, ReasonPaidEarlier}, Outcome{StatusRejected, NewReason(CodeDuplicate, "text")}
		report, rejection := formatReport(t, message), formatReport(t, message.Reject(CodeFormat, ErrTooLarge))
		require.Equal(t, []string{"ACSC", "RJCT AM05", "PDNG"}, isotest.ListStatuses(t, report))
		require.Empty(t, isotest.ListStatuses(t, rejection))
		require.Equal(t, expected == "pain.002.001.10", strings.Contains(report, "OrgnlUETR"))
		for _, output := range []string{report, rejection} {
			require.Contains(t, output, `xsd:`+expected+`"`)
			require.True(t, IsCustomerReport(strings.NewReader(output)))
		}
	}
}

func TestGroupIsPendingWhileAnyOutcomeIsUnknown(t *testing.T) {
	for expected, statuses := range map[Status][2]Status{
		StatusSettled: {StatusSettled, StatusSettled}, StatusRejected: {StatusRejected, StatusRejected},
		StatusMixed: {StatusSettled, StatusRejected}, StatusPending: {StatusRejected, StatusPending},
	} {
		message := mustRead(t, listTestMessages()[0])
		message.Transactions[0].Outcome.Status, message.Transactions[1].Outcome.Status = statuses[0], statuses[1]
		report := formatReport(t, message)
		isotest.RequireValid(t, report)
		require.Contains(t, report, "<GrpSts>"+expected)
		require.Contains(t, report, "<PmtInfSts>"+expected)
	}
}

func TestReportNamesThePaymentForItsPayer(t *testing.T) {
	original := mustRead(t, isotest.FormatCreditTransfer("M-1", interbankPayment))
	original.Transactions[0].Outcome.Status = StatusSettled
	reported := mustRead(t, formatReport(t, original)).Transactions[0]
	require.Equal(t, original.Transactions[0].PaymentID, reported.PaymentID)
	require.Equal(t, []protocol.Address{payerAddress, payeeAddress}, []protocol.Address{reported.Payer.Address, reported.Payee.Address})
	require.Equal(t, &Original{MessageID: "M-1", Definition: "pacs.008.001.08", Payers: []*Party{reported.Payer}, Money: Money{"12.5", "EUR"}, Status: StatusSettled}, reported.Original)
}

func TestStatementsListEveryKindOfEntry(t *testing.T) {
	now, money, longText := time.Unix(1.8e9, 0), Money{"1.50", "EUR"}, strings.Repeat(markup, 5)
	entries := []Entry{
		{ID: "1-0-1", Money: money, Time: now, Counterparty: payeeAddress, PaymentID: isotest.FormatUETR(1), Reference: "INV-1"},
		{ID: "2-0-2", IsCredit: true, Money: money, Time: now, Counterparty: payeeAddress, PaymentID: "R", OriginalPaymentID: "TxId/T-1", OriginalReference: "INV-2", Reason: "MD06"},
		{ID: "3-0-2", IsCredit: true, Money: money, Time: now},
		{ID: "4-0-1", Money: money, Time: now, Counterparty: protocol.Address{3}, PaymentID: longText, Reference: "\x01", OriginalPaymentID: longText, OriginalReference: longText, Reason: longText},
	}
	type parsedEntry struct {
		Indicator  string `xml:"CdtDbtInd"`
		EndToEndID string `xml:"NtryDtls>TxDtls>Refs>EndToEndId"`
		UETR       string `xml:"NtryDtls>TxDtls>Refs>UETR"`
		TxID       string `xml:"NtryDtls>TxDtls>Refs>TxId"`
		Creditor   string `xml:"NtryDtls>TxDtls>RltdAgts>CdtrAgt>FinInstnId>BICFI"`
		Reason     string `xml:"NtryDtls>TxDtls>RtrInf>Rsn>Cd"`
	}
	expected := []parsedEntry{
		{"DBIT", "INV-1", isotest.FormatUETR(1), "", isotest.PayeeBIC, ""}, {"CRDT", "INV-2", "", "T-1", isotest.PayeeBIC, "MD06"},
		{Indicator: "CRDT", EndToEndID: placeholder}, {Indicator: "DBIT"},
	}
	for _, period := range []*Period{nil, {now, now.Add(time.Hour), "EUR", "5.00", "5.00", "3.00", "3.00"}} {
		for _, count := range []int{0, len(entries)} {
			statement, output := &Statement{Account: payerAddress, Entries: entries[:count], Period: period}, new(strings.Builder)
			require.NoError(t, statement.CheckSchema())
			require.NoError(t, WriteStatement(output, statement, buildAccounts(t), now))
			require.Empty(t, isotest.ListStatuses(t, output.String()))
			var parsed struct {
				Statement    []parsedEntry `xml:"BkToCstmrStmt>Stmt>Ntry"`
				Notification []parsedEntry `xml:"BkToCstmrDbtCdtNtfctn>Ntfctn>Ntry"`
			}
			require.NoError(t, xml.Unmarshal([]byte(output.String()), &parsed))
			require.ElementsMatch(t, expected[:count], append(parsed.Statement, parsed.Notification...))
		}
	}
	for _, money := range []Money{{"0.000001", "EUR"}, {"1", "GOLD"}, {strings.Repeat("9", 19), "EUR"}} {
		require.ErrorContains(t, (&Statement{Entries: []Entry{{Money: money}}}).CheckSchema(), "cannot express")
	}
}

// listElementPaths returns the paths of the elements in and below the Stmt or Ntfctn of document.
func listElementPaths(t *testing.T, document string) map[string]bool {
	s, paths := newScanner(strings.NewReader(document)), map[string]bool{}
	var visit func(prefix string) error
	visit = func(prefix string) error {
		return s.visitChildren(func(start xml.StartElement) error {
			if name := start.Name.Local; prefix != "" || name == "Stmt" || name == "Ntfctn" {
				paths[prefix+name] = true
				return visit(prefix + name + "/")
			}
			return visit("")
		})
	}
	require.NoError(t, visit(""))
	return paths
}

func TestStatementsHaveWhatAllPublicSamplesHave(t *testing.T) {
	directory := os.Getenv(isotest.DirectoryVariable)
	if directory == "" {
		t.Skip("run make check-iso20022")
	}
	now := time.Unix(1.8e9, 0)
	entries := []Entry{{ID: "1-0-1", Money: Money{"1.50", "EUR"}, Time: now, Counterparty: payeeAddress, PaymentID: isotest.FormatUETR(1), Reference: "INV-1"}}
	for definition, c := range map[string]struct {
		period          *Period
		expectedMissing []string
	}{
		// A sequence number needs state, and a balance has the other choice of Dt, which is DtTm.
		"camt.053.001.08": {&Period{now, now.Add(time.Hour), "EUR", "5.00", "3.50", "0.00", "1.50"}, []string{"Stmt/LglSeqNb", "Stmt/Bal/Dt/Dt"}},
		"camt.054.001.08": {},
	} {
		samples, err := filepath.Glob(filepath.Join(directory, "samples", definition, "*.xml"))
		require.NoError(t, err)
		require.NotEmpty(t, samples)
		sampleCounts := map[string]int{}
		for _, sample := range samples {
			document, err := os.ReadFile(sample)
			require.NoError(t, err)
			for path := range listElementPaths(t, string(document)) {
				sampleCounts[path]++
			}
		}
		var output strings.Builder
		require.NoError(t, WriteStatement(&output, &Statement{Account: protocol.Address{3}, Entries: entries, Period: c.period}, buildAccounts(t), now))
		written, missing := listElementPaths(t, output.String()), []string(nil)
		for path, count := range sampleCounts {
			if count == len(samples) && !written[path] {
				missing = append(missing, path)
			}
		}
		require.ElementsMatch(t, c.expectedMissing, missing, definition)
	}
}
