package csvfile

import (
	"errors"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"

	"nerova.example/ledger/protocol"
)

var (
	testAssets      = []protocol.Asset{{Code: "EUR", Scale: 2}, {Code: "KWD", Scale: 3}}
	addressExpander = strings.NewReplacer("$A", protocol.Address{1}.String(), "$B", strings.ToUpper(protocol.Address{2}.String()))
)

func readAll(text string, options Options) (rows []Row, err error) {
	options.Assets = testAssets
	for row, rowError := range ReadPayments(strings.NewReader(addressExpander.Replace(text)), options) {
		if err = errors.Join(err, rowError); rowError == nil {
			row.Line = 0
			rows = append(rows, row)
		}
	}
	return rows, err
}

func TestSavedFormsGiveTheSameRows(t *testing.T) {
	const clean = "to,asset,amount,reference\n$A,EUR,1234.50,Müller\n$B,KWD,0.125,\n"
	utf16, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(addressExpander.Replace(clean))
	require.NoError(t, err)
	expected := []Row{
		{Address: protocol.Address{1}, Amount: protocol.NewAmount(123450), Reference: "Müller"},
		{Address: protocol.Address{2}, Asset: 1, Amount: protocol.NewAmount(125)},
	}
	for _, text := range []string{
		clean, utf16, "\uFEFF" + strings.ReplaceAll(clean, "\n", "\r\n"), strings.ReplaceAll(clean, "\n", "\r"),
		"Payments \"May\", 2027\nPayer,$A\n,,,\n\n" + clean + ",,,\n  \n",
		"sep=;\nRecipient;Currency;AMOUNT;Payment Reference\n$A;eur;1.234,50;Müller\n$B;1;0,125\n",
		"reference;to;asset;amount\nMüller;$A;EUR;1.234,50\n;$B;KWD;0,125",
		"reference\tamount\tname\tto\tasset\nMüller\t1\u202f234,5\t\t$A\tEUR\n\t,12500\tBob\t$B\tKWD\n",
		"to, asset, amount, reference,\n$A, EUR, \"1,234.50\", Müller ,,\nto,asset,amount,reference,\n$B,KWD,0.125\n",
	} {
		actual, err := readAll(text, Options{IgnoredColumns: []string{"Name"}})
		require.NoError(t, err, text)
		require.Equal(t, expected, actual, text)
	}
}

func TestInvalidFilesNameTheCause(t *testing.T) {
	const header = "to,asset,amount,reference\n"
	for text, expected := range map[string]string{
		"":                                   "no header row",
		"$A,EUR,1\n":                         "no header row",
		"$A,EUR,1\n" + header:                "line 1 has an address and an amount",
		"to,amount\n$A,1\n":                  `no column "asset"`,
		"to,asset,amount,Amount\n":           "same meaning",
		"to,asset,amount,\n$A,EUR,12,50\n":   "quote a value",
		header + "$A,EUR,12,50,\n":           "quote a value",
		header + "$A,EUR,12,a,b\n":           "row has 5 cells",
		header + "$A,EUR,0\n\n$A,USD,1\n":    "line 2: amount is 0, expected a positive amount\nline 4: asset is \"USD\"",
		header + "$A,,1\n":                   "asset is empty",
		header + "Total,EUR,1\n":             "total is 1, but the rows below it sum to 0",
		header + "Smith,EUR,1\n":             `address "Smith"`,
		header + "$A,EUR,1,\"a\n$B,EUR,1,\n": "line 2",
		header + "$A,EUR,1," + strings.Repeat("a", 2*maxRowSize): "row exceeds",
	} {
		rows, err := readAll(text, Options{})
		require.ErrorContains(t, err, expected, "%.200s", text)
		require.Empty(t, rows)
	}
}

func TestAddressOfASmallOrderKeyIsInvalid(t *testing.T) {
	address := protocol.PublicKey{}.Address()
	_, err := readAll("to,asset,amount\n"+address.String()+",EUR,1\n", Options{})
	require.EqualError(t, err, "line 2: "+address.Validate().Error())
}

func parseAmount(text string, scale uint8, decimalSeparator string) (protocol.Amount, error) {
	number, err := (&numberFormat{option: decimalSeparator}).parseNumber(text, 1)
	if err != nil {
		return protocol.Amount{}, err
	}
	return protocol.ParseDecimal(number, scale)
}

func TestAmountsAreNeverGuessed(t *testing.T) {
	for _, text := range []string{
		"1.234", "1,234", "12.500", "1.2345", "1.2E+5", "-1", "(1)", "€1", "1,23,4", "12 50", "1.234.56", "1,234 567.8", "1_000", "1 000_000", "", ".",
	} {
		_, err := parseAmount(text, 2, "")
		require.Error(t, err, text)
	}
	for _, c := range []struct {
		text, decimalSeparator string
		expected               uint64
	}{
		{"1.234", ".", 1_234}, {"1.234", ",", 1_234_000}, {"1,234", ",", 1_234}, {"1234.567", "", 1_234_567},
		{"1,234,567", "", 1_234_567_000}, {"12,34,567.8", "", 1_234_567_800}, {"1'234", "", 1_234_000},
	} {
		actual, err := parseAmount(c.text, 3, c.decimalSeparator)
		require.NoError(t, err, c.text)
		require.Equal(t, protocol.NewAmount(c.expected), actual, c.text)
	}
	_, err := parseAmount("12.50", 2, ",")
	require.ErrorContains(t, err, `decimal separator ","`)
}

func TestEscapeText(t *testing.T) {
	for text, expected := range map[string]string{
		"": "", "INV-1": "INV-1", "=1+1": "'=1+1", "@SUM(A1)": "'@SUM(A1)", "007": "'007", "MAR-1": "'MAR-1", "a;=1": "a;'=1", "a\n=1": "a\n'=1",
	} {
		require.Equal(t, expected, EscapeText(text))
	}
}

func FuzzReadPayments(f *testing.F) {
	f.Add("title\nto;asset;amount;from\n$A;EUR;1.234,5;$B\n")
	f.Fuzz(func(t *testing.T, text string) {
		rows, _ := readAll(text, Options{DefaultAsset: "EUR"})
		for _, row := range rows {
			require.False(t, row.Amount.IsZero())
			require.Less(t, int(row.Asset), len(testAssets))
		}
	})
}
