// Package isotest writes ISO 20022 messages for tests and benchmarks, and checks documents against the schemas.
package isotest

import (
	"cmp"
	"encoding/xml"
	"fmt"
	"math/big"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// DirectoryVariable names the directory of `make check-iso20022`, which has the subdirectories schemas and samples.
const DirectoryVariable = "NEROVA_ISO20022_DIRECTORY"

// optionalDefinition is the only one whose schema that directory may lack.
const optionalDefinition = "pain.002.001.03"

// The banks and accounts of the messages.
const (
	PayerBIC  = "ALFADEFF"
	PayeeBIC  = "BETAFRPP"
	PayerIBAN = "DE02100100100000000001"
	PayeeIBAN = "FR7610000000000000000000002"
)

// Payment describes a transaction. Each empty field but the identifiers has a default.
type Payment struct {
	InstructionID, EndToEndID, TransactionID, UETR string
	Amount, Currency, CreditorIBAN, Remittance     string
}

// Batch describes a PmtInf.
type Batch struct {
	DebtorIBAN, Date string
	Payments         []Payment
}

// FormatUETR returns a different UETR for each number.
func FormatUETR(number int) string { return fmt.Sprintf("5ca1ab1e-0000-4000-8000-%012x", number) }

func formatOptional(name, text string) string {
	if text == "" {
		return ""
	}
	return "<" + name + ">" + text + "</" + name + ">"
}

func (p Payment) formatReferences(prefix string) string {
	return formatOptional(prefix+"InstrId", p.InstructionID) + formatOptional(prefix+"EndToEndId", cmp.Or(p.EndToEndID, "NOTPROVIDED")) +
		formatOptional(prefix+"TxId", p.TransactionID) + formatOptional(prefix+"UETR", p.UETR)
}

func (p Payment) formatAmount(name string) string {
	return fmt.Sprintf(`<%s Ccy="%s">%s</%[1]s>`, name, cmp.Or(p.Currency, "EUR"), cmp.Or(p.Amount, "10.00"))
}

func (p Payment) formatCreditor() string {
	return "<Cdtr><Nm>Zoé Müller</Nm></Cdtr><CdtrAcct><Id><IBAN>" + cmp.Or(p.CreditorIBAN, PayeeIBAN) + "</IBAN></Id></CdtrAcct>" +
		formatOptional("RmtInf", formatOptional("Ustrd", p.Remittance))
}

func formatAgent(name, bic string) string {
	return formatOptional(name, formatOptional("FinInstnId", formatOptional("BICFI", bic)))
}

func formatTotals(payments []Payment) string {
	sum := new(big.Rat)
	for _, payment := range payments {
		if amount, isValid := new(big.Rat).SetString(cmp.Or(payment.Amount, "10.00")); isValid {
			sum.Add(sum, amount)
		}
	}
	return fmt.Sprintf("<NbOfTxs>%d</NbOfTxs><CtrlSum>%s</CtrlSum>", len(payments), sum.FloatString(6))
}

func formatDocument(definition, root, messageID, header, body string) string {
	return fmt.Sprintf(`%s<Document xmlns="urn:iso:std:iso:20022:tech:xsd:%s"><%s>`+"\n"+
		"<GrpHdr><MsgId>%s</MsgId><CreDtTm>2025-03-03T09:30:00Z</CreDtTm>%s</GrpHdr>\n%s</%[3]s></Document>\n", xml.Header, definition, root, messageID, header, body)
}

// FormatInitiation returns a pain.001.001.09.
func FormatInitiation(messageID string, batches ...Batch) string {
	var body strings.Builder
	var all []Payment
	for index, batch := range batches {
		fmt.Fprintf(&body, "<PmtInf><PmtInfId>B%d</PmtInfId><PmtMtd>TRF</PmtMtd>%s<ReqdExctnDt><Dt>%s</Dt></ReqdExctnDt>"+
			"<Dbtr><Nm>Acme GmbH</Nm></Dbtr><DbtrAcct><Id><IBAN>%s</IBAN></Id></DbtrAcct><DbtrAgt><FinInstnId><BICFI>CUSTDEFF</BICFI></FinInstnId></DbtrAgt>\n",
			index+1, formatTotals(batch.Payments), cmp.Or(batch.Date, "2025-03-03"), cmp.Or(batch.DebtorIBAN, PayerIBAN))
		for _, p := range batch.Payments {
			fmt.Fprintf(&body, "<CdtTrfTxInf><PmtId>%s</PmtId><Amt>%s</Amt>%s</CdtTrfTxInf>\n", p.formatReferences(""), p.formatAmount("InstdAmt"), p.formatCreditor())
		}
		body.WriteString("</PmtInf>\n")
		all = append(all, batch.Payments...)
	}
	return formatDocument("pain.001.001.09", "CstmrCdtTrfInitn", messageID, formatTotals(all)+"<InitgPty><Nm>Acme GmbH</Nm></InitgPty>", body.String())
}

// FormatPayments is FormatInitiation for one batch.
func FormatPayments(messageID string, payments ...Payment) string {
	return FormatInitiation(messageID, Batch{Payments: payments})
}

const settlementMethod = "<SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf>"

func formatEach(payments []Payment, name string, format func(Payment) string) string {
	var body strings.Builder
	for _, payment := range payments {
		body.WriteString(formatOptional(name, format(payment)) + "\n")
	}
	return body.String()
}

// FormatCreditTransfer returns a pacs.008 from PayerBIC to PayeeBIC.
func FormatCreditTransfer(messageID string, payments ...Payment) string {
	header := formatTotals(payments) + "<IntrBkSttlmDt>2025-03-03</IntrBkSttlmDt>" + settlementMethod
	return formatDocument("pacs.008.001.08", "FIToFICstmrCdtTrf", messageID, header, formatEach(payments, "CdtTrfTxInf", func(p Payment) string {
		return formatOptional("PmtId", p.formatReferences("")) + p.formatAmount("IntrBkSttlmAmt") + "<ChrgBr>SLEV</ChrgBr><Dbtr><Nm>Acme GmbH</Nm></Dbtr>" +
			formatAgent("DbtrAgt", PayerBIC) + formatAgent("CdtrAgt", PayeeBIC) + p.formatCreditor()
	}))
}

// FormatStatus returns a pacs.002 from PayeeBIC to PayerBIC. reasonCode is optional.
func FormatStatus(status, reasonCode string, payments ...Payment) string {
	header := formatAgent("InstgAgt", PayeeBIC) + formatAgent("InstdAgt", PayerBIC)
	return formatDocument("pacs.002.001.10", "FIToFIPmtStsRpt", "STATUS-1", header, formatEach(payments, "TxInfAndSts", func(p Payment) string {
		return p.formatReferences("Orgnl") + formatOptional("TxSts", status) + formatOptional("StsRsnInf", formatOptional("Rsn", formatOptional("Cd", reasonCode))) +
			formatOptional("OrgnlTxRef", p.formatAmount("IntrBkSttlmAmt"))
	}))
}

// FormatStatusRequest returns a pacs.028 from PayerBIC.
func FormatStatusRequest(payments ...Payment) string {
	return formatDocument("pacs.028.001.03", "FIToFIPmtStsReq", "REQUEST-1", formatAgent("InstgAgt", PayerBIC),
		formatEach(payments, "TxInf", func(p Payment) string { return p.formatReferences("Orgnl") }))
}

// FormatReturn returns a pacs.004 from PayeeBIC to PayerBIC of the amount of p. returnID is optional.
func FormatReturn(messageID, returnID string, p Payment) string {
	header := formatTotals([]Payment{p}) + settlementMethod + formatAgent("InstgAgt", PayeeBIC) + formatAgent("InstdAgt", PayerBIC)
	return formatDocument("pacs.004.001.09", "PmtRtr", messageID, header, formatOptional("TxInf",
		formatOptional("RtrId", returnID)+p.formatReferences("Orgnl")+p.formatAmount("RtrdIntrBkSttlmAmt")+"<RtrRsnInf><Rsn><Cd>MD06</Cd></Rsn></RtrRsnInf>"))
}

var (
	namespacePattern = regexp.MustCompile(`urn:iso:std:iso:20022:tech:xsd:([a-z]{4}[.0-9]+)`)
	statusPattern    = regexp.MustCompile(`<TxSts>(\w+)</TxSts>(?:\s*<StsRsnInf>\s*<Rsn>\s*<Cd>(\w+))?`)
)

// RequireValid requires that document is well-formed and, if DirectoryVariable is set, that xmllint validates it against its schema.
func RequireValid(t testing.TB, document string) {
	t.Helper()
	require.NoError(t, xml.Unmarshal([]byte(document), new(struct{})), document)
	definition, directory := namespacePattern.FindStringSubmatch(document), os.Getenv(DirectoryVariable)
	require.NotNil(t, definition, document)
	if directory == "" {
		return
	}
	schema := filepath.Join(directory, "schemas", definition[1]+".xsd")
	if _, err := os.Stat(schema); err != nil && definition[1] == optionalDefinition {
		t.Logf("a %s is not validated: %v", optionalDefinition, err)
		return
	}
	command := exec.CommandContext(t.Context(), "xmllint", "--nonet", "--noout", "--schema", schema, "-")
	command.Stdin = strings.NewReader(document)
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s\n%.5000s", output, document)
	t.Logf("xmllint has validated a %s", definition[1])
}

// ListStatuses passes report to RequireValid, and returns the status of each transaction with any reason code, as in "RJCT AM04".
func ListStatuses(t testing.TB, report string) (statuses []string) {
	t.Helper()
	RequireValid(t, report)
	for _, match := range statusPattern.FindAllStringSubmatch(report, -1) {
		statuses = append(statuses, strings.TrimSpace(match[1]+" "+match[2]))
	}
	return statuses
}
