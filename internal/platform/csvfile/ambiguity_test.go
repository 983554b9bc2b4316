package csvfile

import (
	"errors"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/protocol"
)

type readingCase struct {
	text    string
	options Options
	// expected is a part of the error, or the rows' amounts.
	expected string
}

func (c readingCase) readRows() ([]Row, error) {
	c.options.IgnoredColumns = append(c.options.IgnoredColumns, "name", "note")
	return readAll(c.text, c.options)
}

var euroOptions = Options{DefaultAsset: "EUR"}

func requireRefusals(t *testing.T, cases []readingCase) {
	t.Helper()
	for _, c := range cases {
		_, err := c.readRows()
		require.ErrorContains(t, err, c.expected, c.text)
	}
}

func requireAmounts(t *testing.T, cases []readingCase) {
	t.Helper()
	for _, c := range cases {
		rows, err := c.readRows()
		require.NoError(t, err, c.text)
		var amounts []string
		for _, row := range rows {
			amounts = append(amounts, row.Amount.FormatDecimal(testAssets[row.Asset].Scale), testAssets[row.Asset].Code)
		}
		require.Equal(t, c.expected, strings.Join(amounts, " "), c.text)
	}
}

func TestAmountSplitByAComma(t *testing.T) {
	const header, refusal = "to,asset,amount,reference,note\n", "is either one amount"
	requireRefusals(t, []readingCase{
		{text: "to,asset,amount,reference\n$A,EUR,3,400.00\n", expected: "line 2: 3,400.00 " + refusal},
		{text: "to,asset,amount,reference\n$A,EUR,1.00,x\n$A,EUR,17,25\n", expected: "line 3: 17,25 " + refusal},
		{text: header + "$A,EUR,17,5,INV-1\n", expected: refusal},
		{text: header + "$A,EUR,0,50\n", expected: refusal},
		{text: header + "$A,EUR,17,25 €\n", expected: refusal},
		{text: header + "$A,EUR,1 700,25\n", expected: refusal},
		{text: header + "$A,KWD,1700,255\n", expected: refusal},
		{header + "$A,EUR,1,23,456\n", Options{DecimalSeparator: "."}, refusal},
		{header + "$A,EUR,1.700,25\n", Options{DecimalSeparator: ","}, refusal},
		{"to,amount,note\n$A,17,25\n", Options{DefaultAsset: "EUR", IgnoredColumns: []string{"note"}}, refusal},
	})
	requireAmounts(t, []readingCase{
		{text: header + "$A,EUR,17,20270105\n$A,EUR,17,1000\n", expected: "17.00 EUR 17.00 EUR"},
		{text: header + "$A,EUR,17.00,25\n$A,EUR,3.5,400\n", expected: "17.00 EUR 3.50 EUR"},
		{text: header + "$A,EUR,\"17\",25\n$A,EUR,17,\"25\"\n$A,EUR,\"17,25\"\n", expected: "17.00 EUR 17.00 EUR 17.25 EUR"},
		{text: "to;asset;amount;reference\n$A;EUR;17;25\n", expected: "17.00 EUR"},
		{text: "asset,amount,reference,to\nEUR,17,25,$A\n", expected: "17.00 EUR"},
	})
}

func TestEverySourceOfTheAssetMustAgree(t *testing.T) {
	requireRefusals(t, []readingCase{
		{"to,amount,Currency Code\n$A,5,JPY\n", euroOptions, `asset is "JPY"`},
		{"to,asset,amount\n$A,KWD,5\n", euroOptions, `asset is KWD, but --asset is "EUR"`},
		{"to,asset,amount\n$A,EUR,5\n", Options{DefaultAsset: "USD"}, `--asset is "USD"`},
		{"to,Amount (KWD)\n$A,5\n", euroOptions, `has the unit "KWD"`},
		{"to,Amount (cents)\n$A,5\n", euroOptions, `has the unit "cents"`},
		{text: "to,Amount (1)\n$A,5\n", expected: `has the unit "1"`},
		{text: "to,asset,Amount (EUR)\n$A,KWD,5\n", expected: `has the unit "EUR"`},
		{"to,amount\n$A,£5\n", euroOptions, `has the unit "£"`},
		{"Payroll in KWD\nto,amount\n$A,5\n", euroOptions, "title above the header names KWD"},
		{"Currency,JPY\nto,amount\n$A,5\n", euroOptions, "title above the header names JPY"},
		{"Payroll in JPY\nto,amount\n$A,5\n", euroOptions, "names JPY"},
		{"CURRENCY: GBP\nto,amount\n$A,5\n", euroOptions, "names GBP"},
		{"Payroll in kwd\nto,amount\n$A,5\n", euroOptions, "names kwd"},
		{"All amounts in £\nto,amount\n$A,5\n", euroOptions, "names £"},
		{"Amounts in cents\nto,amount\n$A,5\n", euroOptions, `says "cents"`},
		{text: "Budget (EUR thousands)\nto,asset,amount\n$A,EUR,5\n", expected: `says "thousands"`},
	})
	requireAmounts(t, []readingCase{
		{text: "to,Amount (EUR)\n$A,5\n", expected: "5.00 EUR"},
		{text: "to,amount_kwd\n$A,5\n", expected: "5.000 KWD"},
		{text: "to,Amount in EUR,asset\n$A,5,eur\n", expected: "5.00 EUR"},
		{"to,Amount [€]\n$A,€5\n$A,6.50 EUR\n", euroOptions, "5.00 EUR 6.50 EUR"},
		{"ALL STAFF\nto,amount\n$A,5\n$A,5\n", euroOptions, "5.00 EUR 5.00 EUR"},
		{"Bonuses in all regions, in €\nto,amount\n$A,5\n", euroOptions, "5.00 EUR"},
	})
}

func TestEveryColumnIsKnownOrIgnored(t *testing.T) {
	requireRefusals(t, []readingCase{
		{"to;amount;Approved\n$A;5;No\n", euroOptions, "pass --ignore-column 'Approved'"},
		{"to;amount;tax paid;Währung\n$A;9000;1200;JPY\n", euroOptions, "pass --ignore-column 'tax paid' --ignore-column 'Währung'"},
		{"to;amount;Bob's $(id);\x1b[2J\n", euroOptions, `--ignore-column 'Bob'\''s $(id)' --ignore-column $'\x1b[2J'`},
		{"to;amount;\n$A;5;\n$B;6;void\n", euroOptions, `line 3: column 3 has no name and contains "void"`},
		{"to;amount;Amount (KWD)\n$A;5;2\n", euroOptions, "same meaning"},
		{"payment_id;to;amount\na;$A;5\n", euroOptions, "--ignore-column 'payment_id'"},
	})
	requireAmounts(t, []readingCase{
		{";to;amount;VAT;balance\n0;$A;5;0,95;7\n", Options{DefaultAsset: "EUR", IgnoredColumns: []string{"vat", "Balance", ""}}, "5.00 EUR"},
	})
}

func TestIDColumn(t *testing.T) {
	const text = "Invoice No.;to;amount;reference\nA-1;$A;5;Rent\n"
	for name, expected := range map[string]string{"invoice no.": "A-1", "Reference": "Rent"} {
		rows, err := readAll(text, Options{DefaultAsset: "EUR", IDColumn: name, IgnoredColumns: []string{"Invoice No."}})
		require.NoError(t, err)
		require.Equal(t, []string{expected, "Rent"}, []string{rows[0].ID, rows[0].Reference})
	}
	options := Options{DefaultAsset: "EUR", IDColumn: "payment_id"}
	requireRefusals(t, []readingCase{
		{text, options, `no column "payment_id"`},
		{text, Options{DefaultAsset: "EUR", IDColumn: "amount"}, `no column "amount" of payment IDs`},
		{"payment_id;Payment ID;to;amount\n", options, "same meaning"},
		{"to;amount;payment_id\n$A;5;INV-99\n$A;5;INV-10", options, "line 3: the file may be truncated"},
	})
}

func TestFileHasOneNumberFormat(t *testing.T) {
	requireRefusals(t, []readingCase{
		{"to;amount\n$A;1.100,00\n$B;4.25", euroOptions, `line 3: amount "4.25" has another number format than "1.100,00" in line 2`},
		{"to;amount\n$A;1,100,000\n$B;4,25\n", euroOptions, "another number format"},
		{"to;amount\n$A;1,50\nTotal;1.50\n", euroOptions, "another number format"},
	})
	requireAmounts(t, []readingCase{{"to;amount\n$A;7\n$A;1.100,00\n$B;4,25", euroOptions, "7.00 EUR 1100.00 EUR 4.25 EUR"}})
}

func TestStrayQuotesHideNoRow(t *testing.T) {
	requireRefusals(t, []readingCase{
		{"to,amount,note\n$A,1,\"\n$B,2,\"\n", euroOptions, "line 2: a cell contains a line break"},
		{"to,amount,note\r$A,1,\"\r$B,2,\"\r", euroOptions, "line 2: a cell contains a line break"},
		{"\"May\nto,amount\n$A,1\nJune\"\nto,amount\n$B,2\n", euroOptions, "line 1: a cell contains a line break"},
	})
	requireAmounts(t, []readingCase{{"to,\"Amount\n(EUR)\",note\r\n\r\n$A,1,\"5\"\" disk\"\r\n", euroOptions, "1.00 EUR"}})
}

func TestRoundedReference(t *testing.T) {
	for _, reference := range []string{"1.23457E+15", "1,23457E+15", "1E+15", "1.2e15", "1234567890123450000"} {
		requireRefusals(t, []readingCase{{"to;amount;ref\n$A;5;" + reference + "\n", euroOptions, "a spreadsheet has rounded"}})
	}
	requireRefusals(t, []readingCase{{"to;amount;ref\n$A;5;#REF!\n", euroOptions, "error value"}})
	requireAmounts(t, []readingCase{{"to;amount;ref\n$A;5;1234567890123456\n$A;6;4E12\n", euroOptions, "5.00 EUR 6.00 EUR"}})
}

func TestTruncatedLastRow(t *testing.T) {
	requireRefusals(t, []readingCase{
		{"to,amount\n$A,10.00\n$A,12", euroOptions, "line 3: the file may be truncated"},
		{"to,amount\n$A,10.00\n$A,1250.7", euroOptions, "may be truncated"},
		{"to,amount\n$A,10\n$A,12", euroOptions, "may be truncated"},
		{"to;amount\n$A;10\n$A;4.25", euroOptions, "may be truncated"},
		{"to,amount\n$A,12.00", euroOptions, "may be truncated"},
		{"to,amount,reference\n$A,10,x\n$A,12", euroOptions, "may be truncated"},
	})
	requireAmounts(t, []readingCase{
		{"to,amount\n$A,10.00\n$A,12\n", euroOptions, "10.00 EUR 12.00 EUR"},
		{"to,amount\n$A,10.00\n$A,12.00", euroOptions, "10.00 EUR 12.00 EUR"},
		{"to,amount\n$A,1200.00", euroOptions, "1200.00 EUR"},
	})
}

func TestTruncatedLastAsset(t *testing.T) {
	assets := make([]protocol.Asset, 11)
	assets[0].Code, assets[1].Code = "EUR", "EURC"
	for ending, isRefused := range map[string]bool{"eur": true, "1": true, "EUR\n": false, "EURC": false, "10": false} {
		text := "to,amount,asset\n" + protocol.Address{1}.String() + ",5," + ending
		for _, err := range ReadPayments(strings.NewReader(text), Options{Assets: assets}) {
			if isRefused {
				require.ErrorContains(t, err, "may be truncated", ending)
			} else {
				require.NoError(t, err, ending)
			}
		}
	}
}

func TestTruncatedLastReference(t *testing.T) {
	const rows = "to;amount;reference\n$A;1;INV-1001\n$A;2;INV-1002\n$A;3;"
	for _, ending := range []string{"", "I", "INV-", "INV-100", "INV-1003", "INV-10003", `"INV-100"`, "Rent"} {
		requireRefusals(t, []readingCase{{rows + ending, euroOptions, "line 4: the file may be truncated"}})
		requireAmounts(t, []readingCase{{rows + ending + "\n", euroOptions, "1.00 EUR 2.00 EUR 3.00 EUR"}})
	}
}

func TestNoCutInsideARowChangesThePayment(t *testing.T) {
	for _, c := range []readingCase{
		{text: "to;asset;amount\r\n$A;EUR;2.000,00\r\n$B;EUR;1.250.000,00\r\n", options: Options{DecimalSeparator: ","}},
		{text: "to\tasset\tamount\n$A\tEUR\t2,000.00\n$B\tKWD\t1,250,000.125\n", options: Options{DecimalSeparator: "."}},
		{text: "to,asset,amount\n$A,EUR,7\n$B,EUR,1.250.000\n"},
		{text: "to;asset;amount\n$A;EUR;€1 250 000,55\n$B;EUR;1'250,55 EUR\n"},
		{text: "to,asset,amount,reference\n$A,EUR,1.50,Rent for May\n$B,EUR,\"2.50\",\"5\"\" disk\"\n"},
		{text: "amount,asset,to,note,reference\n1.50,EUR,$A,x,INV-1\n"},
	} {
		expected, err := c.readRows()
		require.NoError(t, err, c.text)
		text := addressExpander.Replace(c.text)
		for size := range len(text) {
			c.text = text[:size]
			if actual, err := c.readRows(); err == nil && len(actual) > 0 {
				require.Equal(t, expected[:len(actual)], actual, c.text)
			}
		}
	}
}

func TestTruncatedLastBalance(t *testing.T) {
	var errs []error
	for _, err := range ReadBalances(strings.NewReader(addressExpander.Replace("address,asset,balance\n$A,EUR,125")), Options{Assets: testAssets}) {
		errs = append(errs, err)
	}
	require.ErrorContains(t, errors.Join(errs...), "may be truncated")
}

func TestTitleThatMayStateAUnit(t *testing.T) {
	const rows = "\nto;asset;amount\n$A;EUR;1250\n"
	for _, title := range []string{
		"Amounts in euro cent", "Amounts in thousand EUR", "Amounts in EUR '000", "Payroll (EUR 000s)", "EUR x 1,000", "EUR × 10", "Payments, 1/100 EUR",
		"Beträge in Tsd. EUR", "Zahlungen 2027 Mio. €", "BETRÄGE 2027 IN RAPPEN", "Montants en centimes", "Einheit;Cent", "Minor Units", "単位：千円",
		"Суммы в тыс.", "Payroll May (Lakhs)", "Payroll MEUR", "Payroll Eurocent", "Payroll €k", "Payroll € M", "Payments 2027 Lakhs Of EUR",
		"Payroll 2027 Rappen", "Payroll May - Cent", "Thousand 2027 EUR", "Zahlungen Tsd. 2027", "PAGOS 2027 CÉNTIMOS", "Minor Units 2027", "Payroll 2027 Mio EUR",
		"Amounts in ¢", "Amounts in EUR ¢", "Amounts in 1,000.00 EUR", "Amounts in USD",
		"Payroll 2027 Ribuan", "Payroll 2027 Grand", "Payroll 2027 Maelfu", "Payroll;2027;Ribuan", "Payroll 2027\nGrand", "Payroll 2027 K", "Payroll 2027 ‰",
		"Amounts in 10 EUR", "Amounts in;10;EUR", "Amounts in 1/10 EUR", "Amounts in EUr", "Payroll 1 000", "Payroll 10³", "Payroll 1E3", "Amounts per 10",
		"ACME Trading Ltd - supplier payments in EUR", "Zahlungen März 2027", "Müller & Söhne GmbH",
	} {
		requireRefusals(t, []readingCase{{text: title + rows, expected: "may give the amounts another unit"}})
		requireAmounts(t, []readingCase{{title + rows, Options{ExpectedTotals: []string{"1250"}}, "1250.00 EUR"}})
	}
	for _, title := range []string{
		"Payroll 2027", "Supplier payments in EUR", "Payments in 2027", "Created: 2027-01-05T10:00:00Z", "Payment run Q1 2027\nExported on 2027-01-05 10:00", "All amounts are in EUR",
		"Salaries & bonuses, 1st week of FY2027", "Payroll (October 2026)", "Batch 001", "Payments in USD and EUR", "Payroll in €",
	} {
		requireAmounts(t, []readingCase{{text: title + rows, expected: "1250.00 EUR"}})
	}
}

func TestAmountSplitBeforeOtherText(t *testing.T) {
	const header = "to,asset,amount,reference\n$A,EUR,"
	for _, cells := range []string{"1,250.-", "1, 250.00", "17,25 Euro", "1,250/-", "€1,250.--", "1,5k"} {
		requireRefusals(t, []readingCase{{text: header + cells + "\n", expected: "is either one amount"}})
	}
	for _, reference := range []string{"05/2027", "12-345", "2027 rent", `"250.-"`} {
		requireAmounts(t, []readingCase{{text: header + "1," + reference + "\n", expected: "1.00 EUR"}})
	}
}

func TestAmountShiftedByASeparatorInText(t *testing.T) {
	const header, refusal = "to,reference,amount,note\n$A,", "the amount is either"
	requireRefusals(t, []readingCase{
		{header + "Invoices 1001,1002,50.00\n", euroOptions, refusal + ` "1002", or "50.00"`},
		{header + "Rent May, 2027,5000\n", euroOptions, refusal},
		{"to,id,amount,reference\n$A,Invoices 1001,1002,5000\n", Options{DefaultAsset: "EUR", IDColumn: "id"}, refusal},
		{"to,id,amount,reference\n$A,INV1001,1002,50.00\n", Options{DefaultAsset: "EUR", IDColumn: "id"}, refusal},
		{"to,name,note,amount,reference\n$A,Acme, Inc,19.00,100.00\n", euroOptions, refusal},
		{header + "Invoices 27.01,27.02,50.00\n", euroOptions, refusal},
		{header + "Rent for unit B, 2.05,50.00\n", euroOptions, refusal},
		{header + "Part of 1,250.00,50.00\n", euroOptions, refusal},
		{"to;name;amount;reference\n$A;Flats 1;2;50,00\n", euroOptions, refusal},
	})
	requireAmounts(t, []readingCase{
		{header + "\"Invoices 1001,1002\",50,9.50\n", euroOptions, "50.00 EUR"},
		{header + "INV-1001,100.00,19.00\n$A,Rent,100,urgent\n$A,,5,1000\n", euroOptions, "100.00 EUR 100.00 EUR 5.00 EUR"},
		{"to,id,amount,reference\n$A,INV1001,100,1900\n", Options{DefaultAsset: "EUR", IDColumn: "id"}, "100.00 EUR"},
		{header + " Rent, 100.00, 19.00\n", euroOptions, "100.00 EUR"},
		{header + "Rent,100,1900\n", Options{DefaultAsset: "EUR", ExpectedTotals: []string{"100"}}, "100.00 EUR"},
		{"reference,to,amount,note\nRent,$A,100,1900\n", euroOptions, "100.00 EUR"},
		{"to,reference,amount,id\n$A,Rent,100,1900\n", Options{DefaultAsset: "EUR", IDColumn: "id"}, "100.00 EUR"},
	})
}

func TestTotalRows(t *testing.T) {
	const rows, amounts = "name,to,asset,amount\nx,$A,EUR,1.50\ny,$B,EUR,2\n", "1.50 EUR 2.00 EUR"
	requireAmounts(t, []readingCase{
		{text: rows + ",Total,EUR,3.50\n", expected: amounts},
		{text: rows + "Grand total:,,,3.5\n", expected: amounts},
		{text: rows + ",,SUM,3.5\n", expected: amounts},
		{text: rows + ",Total,,3.50\n\uFEFF" + rows + ",Total,,3.50\n,Total,,7\n", expected: amounts + " " + amounts},
		{text: rows + ",Subtotal,,3.50\nz,$A,EUR,1\n", expected: amounts + " 1.00 EUR"},
		{text: rows + "z,$A,KWD,0.125\n,Total (EUR),,3.50\n,Total,KWD,0.125\n,Total,,3.6250\n", expected: amounts + " 0.125 KWD"},
		{"to,amount\nTotal,100\n$A,100\n", euroOptions, "100.00 EUR"},
	})
	requireRefusals(t, []readingCase{
		{text: rows + ",Total,EUR,13.50\n", expected: "line 4: total is 13.5, but the rows above it sum to 3.5"},
		{text: rows + ",Total,KWD,3.50\n", expected: "sum to 0"},
		{text: rows + ",Total,,3.50\nz,$A,EUR,1\n", expected: "line 4: the last total omits"},
		{text: rows + ",,EUR,3.50\n", expected: `line 4: address ""`},
	})
}

func TestExpectedTotalsAndRowCount(t *testing.T) {
	const single, mixed = "to,asset,amount\n$A,EUR,10\n$A,EUR,12", "to,asset,amount\n$A,EUR,10\n$A,KWD,12\nTotal,,22\n"
	requireAmounts(t, []readingCase{
		{single, Options{ExpectedTotals: []string{"22.00"}}, "10.00 EUR 12.00 EUR"},
		{mixed, Options{ExpectedTotals: []string{"eur=10", "KWD=12"}, ExpectedRowCount: new(2)}, "10.00 EUR 12.000 KWD"},
	})
	requireRefusals(t, []readingCase{
		{single, Options{ExpectedTotals: []string{"1260"}}, "sum to 22.00, but --expect-total is 1260.00"},
		{single, Options{ExpectedTotals: []string{""}}, "--expect-total is"},
		{single, Options{ExpectedTotals: []string{"1", "22"}}, "two values"},
		{single, Options{ExpectedTotals: []string{"EUR=22", "KWD=1"}}, "rows in KWD sum to 0.000"},
		{single + "\n", Options{ExpectedRowCount: new(0)}, "file has 2 rows, but --expect-rows is 0"},
		{mixed, Options{ExpectedTotals: []string{"22"}}, "file has 2 assets"},
		{mixed, Options{ExpectedTotals: []string{"EUR=10"}}, "rows in KWD sum to 12.000"},
	})
}

func TestTotalRowWithAnAddressIsNotPaid(t *testing.T) {
	const header, rows = "reference,to,asset,amount\n", "x,$A,EUR,1\ny,$A,EUR,2\n"
	const amounts, refusal = "1.00 EUR 2.00 EUR ", "either a total or a payment"
	requireRefusals(t, []readingCase{
		{text: header + rows + "Total,$A,EUR,3\n", expected: refusal},
		{text: header + "Total,$A,EUR,3\n" + rows, expected: refusal},
		{text: header + rows + "Grand total for March,$A,EUR,3\n", expected: refusal},
		{text: header + rows + "Total January 2027,$A,EUR,3\n", expected: refusal},
		{text: header + rows + "Subtotal,,EUR,3\n" + rows + "Subtotal,$A,EUR,3\n", expected: refusal},
	})
	requireAmounts(t, []readingCase{
		{text: header + rows + "Total,$A,EUR,40\n", expected: amounts + "40.00 EUR"},
		{text: header + "Total,$A,EUR,1\nTotal,$A,EUR,2\nTotal,$A,EUR,3\n", expected: amounts + "3.00 EUR"},
		{header + rows + "Total,$A,EUR,3\n", Options{ExpectedTotals: []string{"6"}}, amounts + "3.00 EUR"},
	})
}

func TestTitleWithTheMinorUnitOfAnyCurrencyIsRefused(t *testing.T) {
	for _, unit := range []string{"Santims", "Santīmi", "Tambala", "Chetrums", "Ngwee", "Qəpik", "Centai", "Senttiä", "Λεπτά", "Tūkstoši"} {
		requireRefusals(t, []readingCase{{text: "Payroll 2027 " + unit + "\nto;asset;amount\n$A;EUR;1250\n", expected: "may give the amounts another unit"}})
	}
}

func TestBalanceIsNeverTheAmountOfAPayment(t *testing.T) {
	const refusal = `line 1 has no column "amount"`
	ignoresDebit := Options{DefaultAsset: "EUR", IgnoredColumns: []string{"Debit Amount"}}
	for _, name := range []string{"Balance", "balance", "Balance (EUR)", "Balance in EUR", "EUR Balance", "Running Balance", "Balance Amount"} {
		text := "Recipient,Debit Amount," + name + "\n$A,1250.00,48750.00\n"
		requireRefusals(t, []readingCase{{text, euroOptions, refusal}, {text, ignoresDebit, refusal}})
		text = "Recipient,Amount," + name + "\n$A,1250.00,48750.00\n"
		requireRefusals(t, []readingCase{
			{text, euroOptions, "pass --ignore-column '" + name + "'"},
			{text, Options{DefaultAsset: "EUR", IgnoredColumns: []string{"Amount"}}, refusal},
		})
		requireAmounts(t, []readingCase{{text, Options{DefaultAsset: "EUR", IgnoredColumns: []string{name}}, "1250.00 EUR"}})
	}
}

func TestAdviceIgnoresNoColumnThatMayHoldTheAmounts(t *testing.T) {
	for _, name := range []string{"Debit Amount", "Debit", "Net pay", "Amount due", "Amount to pay (EUR)", "Payment amount", "Total"} {
		_, err := readAll("to;Amount;"+name+";Date\n$A;9000;1200;May\n", euroOptions)
		require.ErrorContains(t, err, `columns "Amount" and "`+name+`" may each hold the amounts`)
		require.ErrorContains(t, err, `the amount in column "Amount", whatever they contain, pass --ignore-column 'Date'`)
		require.NotContains(t, err.Error(), "'"+name+"'")
	}
}
