package csvfile

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

type readingCase struct {
	text    string
	options Options
	// expected is a part of the error, or the rows' amounts.
	expected string
}

var euroOptions = Options{DefaultAsset: "EUR"}

func requireRefusals(t *testing.T, cases []readingCase) {
	t.Helper()
	for _, c := range cases {
		_, err := readAll(c.text, c.options)
		require.ErrorContains(t, err, c.expected, c.text)
	}
}

func requireAmounts(t *testing.T, cases []readingCase) {
	t.Helper()
	for _, c := range cases {
		rows, err := readAll(c.text, c.options)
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
		{"to,amount,Währung\n$A,5,EUR\n$A,5,JPY\n", euroOptions, `line 3: column "Währung" has "JPY"`},
		{"to,amount,\n$A,5,Kwd\n", euroOptions, "intended asset"},
		{"to,amount,unit\n$A,5,¥\n", euroOptions, "intended asset"},
		{"to,amount,Payout currency\n$A,5,Yen\n", euroOptions, "intended asset"},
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
		{"to;amount;Currency no\n$A;5;392\n", euroOptions, "intended asset"},
		{"to;amount;Devise\n$A;5;Yen\n", euroOptions, "intended asset"},
	})
	requireAmounts(t, []readingCase{
		{text: "to,Amount (EUR)\n$A,5\n", expected: "5.00 EUR"},
		{text: "to,amount_kwd\n$A,5\n", expected: "5.000 KWD"},
		{text: "to,Amount in EUR,asset\n$A,5,eur\n", expected: "5.00 EUR"},
		{"to,Amount [€]\n$A,€5\n$A,6.50 EUR\n", euroOptions, "5.00 EUR 6.50 EUR"},
		{"ALL STAFF\nto,amount,unit\n$A,5,eur\n$A,5,€\n", euroOptions, "5.00 EUR 5.00 EUR"},
		{"to,amount,name\n$A,5,BOB\n$A,6,ALICE\n", euroOptions, "5.00 EUR 6.00 EUR"},
		{"Bonuses in all regions, in €\nto,amount\n$A,5\n", euroOptions, "5.00 EUR"},
		{"to,amount,name\n$A,5,Bob\n", euroOptions, "5.00 EUR"},
	})
}

func TestSecondColumnOfAmountsOrAddresses(t *testing.T) {
	requireRefusals(t, []readingCase{
		{"to;balance;net pay\n$A;9000;1200\n", euroOptions, `column "net pay" has "1200", which may be the intended amount`},
		{"to;balance;x\n$A;9000;1200\n", euroOptions, "intended amount"},
		{"to;amount;Net\n$A;9000;1200\n", euroOptions, "intended amount"},
		{"to;amount;Auszahlung\n$A;9000;1200\n$A;9000;1200,5\n", euroOptions, "line 2: column"},
		{"to;amount;x\n$A;9000;9000 JPY\n", euroOptions, "intended amount"},
		{"to;amount;Auszahlung\n$A;9000;1200\n", euroOptions, "intended amount"},
		{"to;amount;Paid\n$A;9000;1200\n", euroOptions, "intended amount"},
		{"to;amount;KWD\n$A;9000;3000\n", euroOptions, "intended amount"},
		{"to;amount;correction\n$A;90;-90.00\n", euroOptions, "intended amount"},
		{"to;amount;net\n$A;90;(10.00)\n", euroOptions, "intended amount"},
		{"to;amount;D/C\n$A;90;C\n$B;5;D\n", euroOptions, "1 rows as debits and 1 as credits"},
		{"account;amount;beneficiary\n$A;5;$B\n", euroOptions, "intended address"},
		{"to;amount;Amount (KWD)\n$A;5;2\n", euroOptions, "same meaning"},
	})
	requireAmounts(t, []readingCase{
		{"to;balance;name\n$A;5;Smith\n", euroOptions, "5.00 EUR"},
		{"to;amount;employee;pay date;net pay\n$A;5;1042;05.01.2027;5,00\n", euroOptions, "5.00 EUR"},
		{";Pos;to;amount;VendorID;Invoice No.;Kundennr;cost_center\n0;1;$A;5;7;8;9;10\n1;2;$B;6;7;8;9;10\n", euroOptions, "5.00 EUR 6.00 EUR"},
		{"to;amount;D/C;grade\n$A;5;C;C\n$B;6;C;D\n$B;7;C;A\n", euroOptions, "5.00 EUR 6.00 EUR 7.00 EUR"},
		{"to;amount;VAT;balance\n$A;5;0,95;7\n", Options{DefaultAsset: "EUR", IgnoredColumns: []string{"vat", "Balance"}}, "5.00 EUR"},
	})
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
		{"to,amount,reference\n$A,10,x\n$A,12", euroOptions, "may be truncated"},
	})
	requireAmounts(t, []readingCase{
		{"to,amount\n$A,10.00\n$A,12\n", euroOptions, "10.00 EUR 12.00 EUR"},
		{"to,amount\n$A,10.00\n$A,12.00", euroOptions, "10.00 EUR 12.00 EUR"},
		{"to,amount\n$A,10\n$A,12", euroOptions, "10.00 EUR 12.00 EUR"},
	})
}

func TestTruncatedLastReference(t *testing.T) {
	const rows = "to;amount;reference\n$A;1;INV-1001\n$A;2;INV-1002\n$A;3;"
	for _, ending := range []string{"I", "INV-", "INV-100"} {
		requireRefusals(t, []readingCase{{rows + ending, euroOptions, "line 4: the file may be truncated"}})
	}
	for _, ending := range []string{"INV-1003", "INV-10003", "INV-100\n", `"INV-100"`, "Rent", ""} {
		requireAmounts(t, []readingCase{{rows + ending, euroOptions, "1.00 EUR 2.00 EUR 3.00 EUR"}})
	}
	requireAmounts(t, []readingCase{{"to;amount;ref\n$A;1;INV-9\n$A;2;INV-10\n$A;3;INV-1", euroOptions, "1.00 EUR 2.00 EUR 3.00 EUR"}})
}

func TestStatusAgainstPayingARow(t *testing.T) {
	const rows = "to;amount;Payment Status\n$A;1;approved\n$B;2;"
	for _, status := range []string{"rejected", "Cancelled", "CANCELED", "rejected by treasury", "on_hold", "not approved", "paid", "RJCT", "storniert"} { //nolint:misspell // Files have both spellings.
		requireRefusals(t, []readingCase{{rows + status + "\n", euroOptions, `line 3: column "Payment Status" has "` + status}})
	}
	requireRefusals(t, []readingCase{{"to;amount;x\n$A;1;\n$B;2;void\n", euroOptions, `line 3: column "x" has "void"`}})
	for _, status := range []string{"", "open", "pending", "unpaid", "not paid", "To be paid", "shareholder"} {
		requireAmounts(t, []readingCase{{rows + status + "\n", euroOptions, "1.00 EUR 2.00 EUR"}})
	}
	requireAmounts(t, []readingCase{
		{"to;amount;note\n$A;1;Refund of a canceled order\n", euroOptions, "1.00 EUR"},
		{rows + "rejected\n", Options{DefaultAsset: "EUR", IgnoredColumns: []string{"payment status"}}, "1.00 EUR 2.00 EUR"},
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
		{single, Options{ExpectedRowCount: new(0)}, "file has 2 rows, but --expect-rows is 0"},
		{mixed, Options{ExpectedTotals: []string{"22"}}, "file has 2 assets"},
		{mixed, Options{ExpectedTotals: []string{"EUR=10"}}, "rows in KWD sum to 12.000"},
	})
}
