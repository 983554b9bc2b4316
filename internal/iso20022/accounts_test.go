package iso20022

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"

	"nerova.example/ledger/internal/iso20022/isotest"
)

var addressExpander = strings.NewReplacer("$A", payerAddress.String(), "$B", payeeAddress.String())

func TestSavedFormsGiveTheSameAccounts(t *testing.T) {
	clean := addressExpander.Replace("identifier,address\nALFADEFF,$A\nDE02100100100000000001,$B\n")
	expected, err := ReadAccounts(strings.NewReader(clean))
	require.NoError(t, err)
	utf16, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(strings.ReplaceAll(clean, ",", "\t"))
	require.NoError(t, err)
	for _, text := range []string{
		utf16, "\uFEFF" + strings.ReplaceAll(clean, "\n", "\r\n"), clean + clean,
		"Our banks;;\n\nName;Address;IDENTIFIER\nAlfa;$A; alfadeffxxx \n;;\n\"Acme; GmbH\";$B;DE02 1001 0010 0000 0000 01",
	} {
		actual, err := ReadAccounts(strings.NewReader(addressExpander.Replace(text)))
		require.NoError(t, err, text)
		require.Equal(t, expected, actual, text)
	}
}

func TestInvalidAccountsNameTheCause(t *testing.T) {
	const header = "identifier,address\n"
	for text, expected := range map[string]string{
		"ALFADEFF,$A\n":                          "no header row with the columns identifier and address",
		header:                                   "no row below its header",
		header + ",$A\n":                         "line 2: identifier is empty",
		header + "ALFADEFF,nrv1\n":               "line 2: address",
		header + "1.23457E+15,$A\n":              "a spreadsheet has rounded",
		header + "ALFADEFF,$A\nalfadeffXXX,$B\n": `line 3: identifier "ALFADEFF" has the address`,
	} {
		_, err := ReadAccounts(strings.NewReader(addressExpander.Replace(text)))
		require.ErrorContains(t, err, expected)
	}
}

func TestCustomerAccountPrecedesItsBank(t *testing.T) {
	document := replaceText(t, isotest.FormatPayments("M-1", testPayment), "<IBAN>"+isotest.PayeeIBAN+"</IBAN>", "<Othr><Id>123</Id></Othr>",
		"<Cdtr>", "<CdtrAgt><FinInstnId><BICFI>BETAFRPP001</BICFI><ClrSysMmbId><MmbId>40</MmbId></ClrSysMmbId></FinInstnId></CdtrAgt><Cdtr>")
	rows := "identifier,address\n"
	for _, identifier := range []string{"40", "BETAFRPP", "BETAFRPP001", "123", "40/123"} {
		rows += identifier + ",$B\n"
		accounts, err := ReadAccounts(strings.NewReader(addressExpander.Replace(rows)))
		require.NoError(t, err)
		message, err := ReadMessage(strings.NewReader(document), Options{Accounts: accounts})
		require.NoError(t, err)
		require.Equal(t, identifier, message.Transactions[0].Payee.Identifier)
	}
}
