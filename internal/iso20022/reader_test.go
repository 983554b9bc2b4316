package iso20022

import (
	"fmt"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"runtime"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/charmap"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/unicode/norm"

	"nerova.example/ledger/internal/iso20022/isotest"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/record"
)

var (
	payerAddress, payeeAddress = protocol.Address{1}, protocol.Address{2}
	testPayment                = isotest.Payment{EndToEndID: "INV-1", Amount: "12.50", Remittance: "Rent for März"}
	interbankPayment           = isotest.Payment{InstructionID: "I-1", EndToEndID: "INV-1", TransactionID: "T-1", UETR: isotest.FormatUETR(1), Amount: "12.50"}
)

func buildAccounts(t testing.TB) *Accounts {
	accounts, err := ReadAccounts(strings.NewReader(fmt.Sprintf("identifier,address\n%s,%s\n%s,%[2]s\n%[4]s,%[5]s\n%[6]s,%[5]s\n",
		isotest.PayerBIC, payerAddress, isotest.PayerIBAN, isotest.PayeeBIC, payeeAddress, isotest.PayeeIBAN)))
	require.NoError(t, err)
	return accounts
}

func mustRead(t testing.TB, document string) *Message {
	t.Helper()
	message, err := ReadMessage(strings.NewReader(document), Options{Accounts: buildAccounts(t)})
	require.NoError(t, err, document)
	return message
}

func replaceText(t testing.TB, document string, pairs ...string) string {
	t.Helper()
	for index := 0; index < len(pairs); index += 2 {
		require.Contains(t, document, pairs[index])
		document = strings.ReplaceAll(document, pairs[index], pairs[index+1])
	}
	return document
}

func formatReport(t testing.TB, message *Message) string {
	var report strings.Builder
	require.NoError(t, WriteReport(&report, message, time.Unix(1.8e9, 0)))
	return report.String()
}

func listTestMessages() []string {
	return []string{
		isotest.FormatPayments("M-1", testPayment, isotest.Payment{Amount: "12.50"}), isotest.FormatCreditTransfer("M-1", interbankPayment),
		isotest.FormatStatus("RJCT", "AC04", interbankPayment), isotest.FormatReturn("M-1", "R-1", interbankPayment), isotest.FormatStatusRequest(interbankPayment),
	}
}

func TestEverySerializationGivesTheSameTransactions(t *testing.T) {
	for _, clean := range listTestMessages() {
		isotest.RequireValid(t, clean)
		expected := mustRead(t, clean)
		require.Nil(t, expected.Transactions[0].Defect)
		require.Equal(t, payerAddress, expected.Transactions[0].Payer.Address)
		_, body, _ := strings.Cut(clean, "\n")
		encode := func(label string, target encoding.Encoding) string {
			encoded, err := target.NewEncoder().String(replaceText(t, clean, "UTF-8", label))
			require.NoError(t, err)
			return encoded
		}
		prefixed := replaceText(t, regexp.MustCompile(`<(/?)([A-Z])`).ReplaceAllString(body, "<${1}ns2:$2"), "xmlns=", "xmlns:ns2=")
		for name, document := range map[string]string{
			"indented":               strings.ReplaceAll(strings.ReplaceAll(clean, "><", ">\r\n\t<"), "Rent for", " Rent\n  for"),
			"prefixes":               prefixed,
			"envelope":               `<Env xmlns="urn:bank"><AppHdr><BizMsgIdr>X</BizMsgIdr></AppHdr><Body><!-- c -->` + prefixed + `</Body><Mac>00</Mac></Env>`,
			"header without a root":  `<AppHdr><BizMsgIdr>X</BizMsgIdr></AppHdr>` + body,
			"byte order mark":        "\uFEFF" + clean,
			"mark and wrong label":   "\uFEFF" + replaceText(t, clean, "UTF-8", "ISO-8859-1"),
			"UTF-8 labeled UTF-16":   replaceText(t, clean, "UTF-8", "utf-16"),
			"UTF-16LE":               encode("UTF-16", unicode.UTF16(unicode.LittleEndian, unicode.UseBOM)),
			"UTF-16BE":               encode("UTF-16", unicode.UTF16(unicode.BigEndian, unicode.UseBOM)),
			"Latin-1":                encode("ISO-8859-1", charmap.ISO8859_1),
			"Latin-9":                encode("iso-8859-15", charmap.ISO8859_15),
			"decomposed":             norm.NFD.String(clean),
			"references and CDATA":   strings.NewReplacer("ü", "&#252;", "INV-1", "<![CDATA[INV]]>-<!-- c -->1").Replace(clean),
			"other number spellings": strings.ReplaceAll(clean, ">12.50<", "> +012.5000 <"),
			"other spellings of IDs": strings.NewReplacer("5ca1ab1e", "5CA1AB1E", isotest.PayeeBIC, isotest.PayeeBIC+"XXX", "FR7610", "fr76 10").Replace(clean),
			"other creation time":    replaceText(t, clean, "09:30:00Z", "17:00:00.123"),
		} {
			actual, err := ReadMessage(iotest.OneByteReader(strings.NewReader(document)), Options{Accounts: buildAccounts(t)})
			require.NoError(t, err, "%s, %s", expected.Type, name)
			for _, transaction := range actual.Transactions {
				require.True(t, transaction.NotBefore.Equal(expected.Transactions[0].NotBefore))
				transaction.NotBefore = expected.Transactions[0].NotBefore
			}
			require.Equal(t, expected, actual, name)
		}
	}
}

func TestBothVersionsOfAnInitiationAreOnePayment(t *testing.T) {
	latest := isotest.FormatPayments("M-1", testPayment, isotest.Payment{})
	earlier := replaceText(t, latest, "001.001.09", "001.001.03", "BICFI", "BIC", "<Dt>", "", "</Dt>", "")
	isotest.RequireValid(t, earlier)
	require.Equal(t, "pain.001.001.03", mustRead(t, earlier).Definition)
	require.Equal(t, mustRead(t, latest).Transactions, mustRead(t, earlier).Transactions)
}

func TestInvalidMessageIsRejectedAsAWhole(t *testing.T) {
	clean := isotest.FormatPayments("M-1", testPayment)
	edit := func(pairs ...string) string { return replaceText(t, clean, pairs...) }
	const amount = `<InstdAmt Ccy="EUR">12.50</InstdAmt>`
	for _, c := range []struct{ document, code, text string }{
		{"", CodeFormat, "no ISO 20022 message"},
		{"payment_id,to\n", CodeFormat, "no ISO 20022 message"},
		{edit("pain.001", "pain.008", "CstmrCdtTrfInitn", "CstmrDrctDbtInitn"), CodeFormat, "contains pain.008.001.09"},
		{edit("pain.001", "pacs.008"), CodeFormat, "has the namespace of pacs.008"},
		{edit("<Document", `<!DOCTYPE d [<!ENTITY e SYSTEM "secret.txt">]><Document`), CodeFormat, "has a DTD"},
		{edit("INV-1", "&e;"), CodeFormat, "invalid character entity"},
		{edit("UTF-8", "EBCDIC-X"), CodeFormat, "unsupported charset"},
		{edit("ü", "\xfc"), CodeFormat, "invalid UTF-8"},
		{clean[:len(clean)-5], CodeFormat, "unexpected EOF"},
		{clean + edit("pain.001", "pacs.009", "CstmrCdtTrfInitn", "FICdtTrf"), CodeFormat, "contains pacs.009.001.09"},
		{`<Document xmlns="urn:iso:std:iso:20022:tech:xsd:camt.055.001.08"><SplmtryData>` + clean + "</SplmtryData></Document>", CodeFormat, "contains camt.055"},
		{clean + clean, CodeFormat, "second message"},
		{edit("<MsgId>M-1</MsgId>", ""), CodeFormat, "no MsgId"},
		{edit("INV-1", strings.Repeat("é", 36)), CodeFormat, "has 36 characters"},
		{edit("</EndToEndId>", "</EndToEndId><UETR>1</UETR>"), CodeFormat, "not a UUID"},
		{edit("2025-03-03</Dt>", "03.04.2025</Dt>"), CodeFormat, "expected a date"},
		{edit("</PmtInf>", "<DbtrAcct/></PmtInf>"), CodeFormat, "expected CdtTrfTxInf"},
		{edit(amount, amount+amount), CodeFormat, "more than one InstdAmt"},
		{edit(amount, `<InstdAmt Ccy="EUR">12<x>0</x>.50</InstdAmt>`), CodeFormat, "expected only text"},
		{edit(`Ccy="EUR"`, `Ccy="EUR" Ccy="USD"`), CodeFormat, "two attributes"},
		{edit(` Ccy="EUR"`, ""), CodeCurrency, "expected three letters"},
		{edit(amount, ""), CodeInvalidAmount, "either InstdAmt or EqvtAmt"},
		{edit(">12.50<", ">12,50<"), CodeInvalidAmount, `"12,50"`},
		{edit(">12.50<", ">1 2.50<"), CodeInvalidAmount, `"1 2.50"`},
		{edit(">12.50<", ">-12.50<"), CodeInvalidAmount, `"-12.50"`},
		{edit(">12.50<", ">1.25e1<"), CodeInvalidAmount, `"1.25e1"`},
		{edit(">12.50<", "><"), CodeInvalidAmount, `InstdAmt is ""`},
		{edit(">12.50<", ">12.51<"), CodeControlSum, "CtrlSum of PmtInf is 12.5, but the amounts sum to 12.51"},
		{edit("12.500000</CtrlSum><InitgPty>", "125</CtrlSum><InitgPty>"), CodeControlSum, "CtrlSum of GrpHdr is 125"},
		{edit("</PmtMtd><NbOfTxs>1", "</PmtMtd><NbOfTxs>2"), CodeTransactionCount, "NbOfTxs of PmtInf"},
		{edit("</CreDtTm><NbOfTxs>1", "</CreDtTm><NbOfTxs>0"), CodeTransactionCount, "NbOfTxs of GrpHdr"},
		{edit("<NbOfTxs>1</NbOfTxs>", ""), CodeTransactionCount, "no NbOfTxs"},
		{edit("Rent", strings.Repeat("<a>", maxDepth)), CodeFormat, "nested more than 64 deep"},
		{edit("Rent", strings.Repeat("a", 2*maxElementSize)), CodeFormat, "a transaction exceeds"},
		{edit("Rent", strings.Repeat("<a/>", maxElementSize)), CodeFormat, "a transaction exceeds"},
		{replaceText(t, listTestMessages()[1], "</CtrlSum>", `</CtrlSum><TtlIntrBkSttlmAmt Ccy="EUR">1</TtlIntrBkSttlmAmt>`), CodeControlSum, "TtlIntrBkSttlmAmt"},
		{replaceText(t, listTestMessages()[1], "</CtrlSum>", `</CtrlSum><TtlIntrBkSttlmAmt Ccy="USD">12.5</TtlIntrBkSttlmAmt>`), CodeCurrency, "is in USD"},
		{isotest.FormatStatus("ACCP", ""), CodeFormat, "lists no transaction"},
	} {
		message, err := ReadMessage(strings.NewReader(c.document), Options{Accounts: buildAccounts(t)})
		require.ErrorContains(t, err, c.text)
		require.Equal(t, &Reason{c.code, err.Error()}, message.Rejection)
		require.Empty(t, message.Transactions)
		report := formatReport(t, message)
		isotest.RequireValid(t, report)
		require.Contains(t, report, "<GrpSts>RJCT</GrpSts>")
	}
}

func TestSizeLimitAppliesToTheWholeInput(t *testing.T) {
	source := &limitedSource{input: strings.NewReader("more"), size: MaxMessageSize + 1, elementStart: MaxMessageSize}
	_, err := io.ReadAll(source)
	require.ErrorIs(t, err, ErrTooLarge)

	message, err := ReadMessage(strings.NewReader(listTestMessages()[0]), Options{Accounts: buildAccounts(t), Size: MaxMessageSize + 1})
	require.ErrorIs(t, err, ErrTooLarge)
	require.Regexp(t, `(?s)pain\.002.*<OrgnlMsgId>M-1<`, formatReport(t, message))
}

func TestReservedMemoryCoversTheParsedMessage(t *testing.T) {
	request := isotest.FormatStatusRequest(interbankPayment)
	for name, document := range map[string]string{
		"empty transactions": replaceText(t, request, "<TxInf>", strings.Repeat("<TxInf/>", 100_000)+"<TxInf>"),
		"empty elements":     replaceText(t, request, "</GrpHdr>", strings.Repeat("<a/>", 200_000)+"</GrpHdr>"),
	} {
		var reservedSize, peakSize int64
		measureHeap := func() int64 {
			var statistics runtime.MemStats
			runtime.GC()
			runtime.ReadMemStats(&statistics)
			return int64(statistics.HeapAlloc)
		}
		initialSize := measureHeap()
		// The reader is still live when it reaches the end of its input.
		end := readerFunc(func([]byte) (int, error) { peakSize = measureHeap() - initialSize; return 0, io.EOF })
		_, err := ReadMessage(io.MultiReader(strings.NewReader(document), end), Options{
			Accounts: buildAccounts(t), ReserveMemory: func(size int64) error { reservedSize += size; return nil },
		})
		require.NoError(t, err)
		require.Greater(t, peakSize, int64(10*len(document)), name)
		require.Less(t, peakSize, reservedSize, name)
	}
	_, err := ReadMessage(strings.NewReader(request), Options{Accounts: buildAccounts(t), ReserveMemory: func(int64) error { return io.ErrShortBuffer }})
	require.ErrorIs(t, err, io.ErrShortBuffer)
}

type readerFunc func([]byte) (int, error)

func (read readerFunc) Read(destination []byte) (int, error) { return read(destination) }

func TestDefectConcernsOneTransaction(t *testing.T) {
	document := isotest.FormatInitiation("M-1",
		isotest.Batch{Payments: []isotest.Payment{testPayment, {CreditorIBAN: "NL00BANK0000000001"}, {Amount: "7.00"}, {UETR: isotest.FormatUETR(1)}, {UETR: isotest.FormatUETR(1)}}},
		isotest.Batch{DebtorIBAN: "NL00BANK0000000002", Payments: []isotest.Payment{testPayment}})
	document = replaceText(t, document, `<InstdAmt Ccy="EUR">7.00</InstdAmt>`, `<EqvtAmt><Amt Ccy="EUR">7.00</Amt><CcyOfTrf>USD</CcyOfTrf></EqvtAmt>`)
	message := mustRead(t, document)
	for _, transaction := range message.Transactions {
		transaction.Outcome = Outcome{StatusRejected, transaction.Defect}
	}
	require.Equal(t, []string{"RJCT", "RJCT AC03", "RJCT AM03", "RJCT AM05", "RJCT AM05", "RJCT AC02"}, isotest.ListStatuses(t, formatReport(t, message)))
	require.Equal(t, CodeForbidden, mustRead(t, replaceText(t, document, ">TRF<", ">CHK<")).Transactions[0].Defect.Code)
}

func TestDateWithoutAZoneIsInThatOfTheMessage(t *testing.T) {
	for created, expected := range map[string]string{"09:30:00+09:00": "2025-03-02T15:00:00Z", "09:30:00": "2025-03-03T00:00:00Z", "09:30:00+23:00": "2025-03-03T00:00:00Z"} {
		message := mustRead(t, replaceText(t, isotest.FormatPayments("M-1", testPayment), "09:30:00Z", created))
		require.Equal(t, expected, message.Transactions[0].NotBefore.UTC().Format(time.RFC3339))
	}
}

func TestStatusInheritsFromItsGroupAndHeader(t *testing.T) {
	document := replaceText(t, isotest.FormatStatus("", "", interbankPayment), "<InstdAgt><FinInstnId><BICFI>ALFADEFF</BICFI></FinInstnId></InstdAgt></GrpHdr>",
		"</GrpHdr><OrgnlGrpInfAndSts><OrgnlMsgId>M-1</OrgnlMsgId><OrgnlMsgNmId>pacs.008</OrgnlMsgNmId><GrpSts>RJCT</GrpSts>"+
			"<StsRsnInf><Rsn><Cd>AC04</Cd></Rsn></StsRsnInf></OrgnlGrpInfAndSts>")
	require.Equal(t, CodeDebtorAccount, mustRead(t, document).Transactions[0].Defect.Code)
	transaction := mustRead(t, "<AppHdr><To><FIId><FinInstnId><BICFI>ALFADEFF123</BICFI></FinInstnId></FIId></To></AppHdr>"+document).Transactions[0]
	expected := &Original{
		MessageID: "M-1", Definition: "pacs.008", Payers: []*Party{{isotest.PayerBIC, payerAddress}}, Money: Money{"12.5", "EUR"}, Status: StatusRejected, ReasonCode: "AC04",
	}
	require.Equal(t, expected, transaction.Original)
}

// TestPublicSamples reads each sample with an accounts file of all its identifiers.
func TestPublicSamples(t *testing.T) {
	directory := os.Getenv(isotest.DirectoryVariable)
	if directory == "" {
		t.Skip("run make check-iso20022")
	}
	paths, err := filepath.Glob(filepath.Join(directory, "samples", "pa*", "*.xml"))
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		document, err := os.ReadFile(path)
		require.NoError(t, err)
		accounts := &Accounts{parties: map[string]*Party{}}
		for index, match := range regexp.MustCompile(`(?:IBAN|BIC|BICFI|Id)>([^<\s]+)<`).FindAllStringSubmatch(string(document), -1) {
			identifier := normalizeIdentifier(match[1])
			accounts.parties[identifier] = &Party{identifier, protocol.Address{byte(index), byte(index >> 8)}}
		}
		message, err := ReadMessage(strings.NewReader(string(document)), Options{Accounts: accounts})
		require.NoError(t, err, path)
		require.Equal(t, filepath.Base(filepath.Dir(path)), message.Definition)
		for _, transaction := range message.Transactions {
			require.Nil(t, transaction.Defect, path)
			t.Log(filepath.Base(path), transaction.PaymentID, transaction.Payer.Identifier, transaction.Payee, transaction.Money)
		}
		require.Len(t, isotest.ListStatuses(t, formatReport(t, message)), len(message.Transactions))
	}
}

func FuzzReadMessage(f *testing.F) {
	for _, document := range listTestMessages() {
		f.Add(document)
	}
	f.Add(isotest.FormatPayments("M-1", testPayment, testPayment))
	options := Options{Accounts: buildAccounts(f)}
	f.Fuzz(func(t *testing.T, document string) {
		message, err := ReadMessage(strings.NewReader(document), options)
		require.Equal(t, err != nil, len(message.Transactions) == 0)
		for _, transaction := range message.Transactions {
			transaction.Outcome.Reason = transaction.Defect
			if transaction.Defect == nil || transaction.PaymentID != "" {
				details := record.Details{ID: transaction.PaymentID, Reference: transaction.SelectReference()}
				require.NoError(t, details.Validate())
				require.True(t, transaction.Payer != nil || transaction.Defect != nil)
			}
		}
		require.Len(t, isotest.ListStatuses(t, formatReport(t, message)), len(message.Transactions))
	})
}

func BenchmarkReadMessage(b *testing.B) {
	payments := make([]isotest.Payment, 10_000)
	for index := range payments {
		payments[index] = isotest.Payment{EndToEndID: fmt.Sprint("INV-", index), Remittance: "Invoice of March"}
	}
	document := isotest.FormatPayments("M-1", payments...)
	b.SetBytes(int64(len(document)))
	for b.Loop() {
		mustRead(b, document)
	}
}
