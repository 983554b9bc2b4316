package iso20022

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/iso20022/isotest"
	"nerova.example/ledger/protocol/record"
)

// The results of compareTransactions, which are what the ledger does with the second.
const (
	isRepetition = "repetition"
	isConflict   = "conflict"
	isDistinct   = "distinct"
)

func compareTransactions(first, second *Transaction) string {
	switch {
	case record.DeriveKey(first.PaymentID) != record.DeriveKey(second.PaymentID):
		return isDistinct
	case first.PaymentID == second.PaymentID && first.Digest == second.Digest && first.SelectReference() == second.SelectReference():
		return isRepetition
	default:
		return isConflict
	}
}

func TestWhatAChangeMeans(t *testing.T) {
	base := isotest.Payment{InstructionID: "I-1", Amount: "12.50", Remittance: "Rent"}
	withEndToEndID := base
	withEndToEndID.EndToEndID = "INV-1"
	withTransactionID, withUETR := withEndToEndID, withEndToEndID
	withTransactionID.TransactionID, withUETR.UETR = "T-1", isotest.FormatUETR(1)
	documents := []string{
		isotest.FormatPayments("M-1", withUETR), isotest.FormatPayments("M-1", withEndToEndID), isotest.FormatPayments("M-1", base),
		isotest.FormatCreditTransfer("M-1", withUETR), isotest.FormatCreditTransfer("M-1", withTransactionID), isotest.FormatCreditTransfer("M-1", withEndToEndID),
	}
	const r, c, d, none = isRepetition, isConflict, isDistinct, ""
	for _, change := range []struct {
		old, new string
		expected [6]string
	}{
		{"T09:30", "T18:00", [6]string{r, r, r, r, r, r}},
		{"M-1", "M-2", [6]string{r, r, c, r, r, r}},
		{">B1<", ">B2<", [6]string{r, r, c, none, none, none}},
		{">I-1", ">I-2", [6]string{r, c, c, r, r, c}},
		{"2025-03-03<", "2025-03-04<", [6]string{r, c, d, r, c, c}},
		{"12.50", "12.60", [6]string{c, c, d, c, c, c}},
		{"EUR", "USD", [6]string{c, c, d, c, c, c}},
		{"Rent", "Fee", [6]string{c, c, d, c, c, c}},
		{"Zoé", "Max", [6]string{c, c, c, c, c, c}},
		{"Acme", "Apex", [6]string{c, c, c, c, c, c}},
		{isotest.PayeeIBAN, "FR7610000000000000000000003", [6]string{c, d, d, c, c, c}},
		{isotest.PayerIBAN, "DE02100100100000000002", [6]string{c, d, d, none, none, none}},
		{"INV-1", "inv-1", [6]string{c, c, none, c, c, c}},
		{"INV-1", "INV-2", [6]string{c, d, none, c, c, d}},
		{">T-1", ">T-2", [6]string{none, none, none, none, d, none}},
		{"5ca1ab1e", "5ca1ab1f", [6]string{d, none, none, d, none, none}},
		{"<Dbtr>", "<InstgAgt><FinInstnId><BICFI>ALFADEFF</BICFI></FinInstnId></InstgAgt><Dbtr>", [6]string{none, none, none, r, r, r}},
	} {
		for index, document := range documents {
			if expected := change.expected[index]; expected != none {
				changed := mustRead(t, replaceText(t, document, change.old, change.new))
				require.Equal(t, expected, compareTransactions(mustRead(t, document).Transactions[0], changed.Transactions[0]), "%s in document %d", change.new, index)
			}
		}
	}
}

func TestRepeatedIdentityIsNumberedIndependentlyOfTheOrder(t *testing.T) {
	small, large := isotest.Payment{EndToEndID: "SALARY", Amount: "1"}, isotest.Payment{EndToEndID: "SALARY", Amount: "2"}
	mapByID := func(payments ...isotest.Payment) map[string]*Transaction {
		byID := map[string]*Transaction{}
		for _, transaction := range mustRead(t, isotest.FormatPayments("M-1", payments...)).Transactions {
			require.Nil(t, transaction.Defect)
			byID[transaction.PaymentID] = transaction
		}
		require.Len(t, byID, len(payments))
		return byID
	}
	whole := mapByID(small, large, small)
	require.Equal(t, whole, mapByID(small, small, large))
	for _, subset := range [][]isotest.Payment{{small}, {large}, {small, small}, {large, small}} {
		for id, transaction := range mapByID(subset...) {
			require.Equal(t, isConflict, compareTransactions(whole[id], transaction))
			require.Equal(t, whole[id].First == nil, transaction.First == nil)
		}
	}
}

func TestMarkerOfAMessageIDIgnoresOtherDebtors(t *testing.T) {
	own := isotest.Batch{DebtorIBAN: isotest.PayeeIBAN, Payments: []isotest.Payment{testPayment}}
	original := mustRead(t, isotest.FormatInitiation("M-1", own)).DeriveIDMarker(isotest.PayeeIBAN)
	edited := mustRead(t, isotest.FormatInitiation("M-1", isotest.Batch{Payments: own.Payments}, own)).DeriveIDMarker(isotest.PayeeIBAN)
	require.Equal(t, original[0].Series, edited[0].Series)
	require.NotEqual(t, original, edited)
}

func TestLaterMessagesNameTheSamePayment(t *testing.T) {
	for _, payment := range []isotest.Payment{interbankPayment, {TransactionID: "T-1"}, {TransactionID: "Überweisung 1"}, {EndToEndID: "INV-1"}} {
		expected := mustRead(t, isotest.FormatCreditTransfer("M-1", payment)).Transactions[0].PaymentID
		require.NoError(t, record.ValidateID(expected))
		for _, document := range []string{isotest.FormatStatus("ACCP", "", payment), isotest.FormatStatusRequest(payment), isotest.FormatReturn("M-2", "", payment)} {
			require.Equal(t, expected, mustRead(t, document).Transactions[0].PaymentID)
		}
	}
	require.Equal(t, CodeFormat, mustRead(t, isotest.FormatCreditTransfer("M-1", isotest.Payment{})).Transactions[0].Defect.Code)
}

// A change of these values would pay every resent message again, or make it a conflict.
func TestIdentitiesAreFrozen(t *testing.T) {
	messages, actual := listTestMessages(), ""
	initiation := mustRead(t, messages[0])
	for _, transaction := range append(initiation.Transactions, mustRead(t, messages[1]).Transactions[0], mustRead(t, messages[3]).Transactions[0]) {
		actual += fmt.Sprintf("%s %.16s\n", transaction.PaymentID, transaction.Digest)
	}
	actual += fmt.Sprintln(DeriveDebtorKey(initiation.Transactions[0].Debtor), DeriveDebtorKey(mustRead(t, messages[1]).Transactions[0].Debtor))
	actual += fmt.Sprintln(mustRead(t, messages[3]).Transactions[0].Original.ReturnPaymentID, initiation.DeriveContentKey(), initiation.DeriveIDMarker(isotest.PayerIBAN)[3])
	require.Equal(t, `pain-ZVQL5GCGRNJWE5VO3CZWX5 40d91dad2859bac5
pain-AUFJVLJBTSU5DLY6ERSQS3 1d60281f13124012
5ca1ab1e-0000-4000-8000-000000000001 caa89d6cf924ab37
5ca1ab1e-0000-4000-8000-000000000001 dfc92481f5f70ce0
4f76735a5b28fb73afe4db9bfd244b02:0 7cd145ba8a66eb1f39602b952336ba9f:0
RtrId-S6D3CXD63ASEMY7RPRDY4F 2e46147a9911bc2677519a1d1fcea97c:0 b6585f8ea3b76ddd882a34a0d4fd5fb7:194
`, actual)
}

func TestRegistrationsOfARowAreFrozen(t *testing.T) {
	transaction := Transaction{Debtor: isotest.PayerBIC, payerRow: isotest.PayerIBAN}
	var actual string
	for _, registration := range transaction.ListOwnRegistrations() {
		actual += fmt.Sprintln(registration.DeriveKey())
	}
	require.Equal(t, "3e79b82d62e38de9fbffa90edc3b14ff:0\n5dea6d0febe1dec9fcf764d0ec4c1db0:0\n", actual)
}
