// Package iso20022 reads ISO 20022 payment messages, derives the payment ID and the message
// digest of each transaction, and writes status reports and statements. It never calls the ledger.
package iso20022

import (
	"fmt"
	"time"

	"nerova.example/ledger/protocol"
)

// MessageType names a message without its variant and version.
type MessageType string

// The types that ReadMessage accepts.
const (
	TypeInitiation     MessageType = "pain.001"
	TypeCreditTransfer MessageType = "pacs.008"
	TypeStatusReport   MessageType = "pacs.002"
	TypeReturn         MessageType = "pacs.004"
	TypeStatusRequest  MessageType = "pacs.028"
)

// Message is what a message asks of the ledger. It holds no names.
type Message struct {
	Type MessageType
	// Definition is the type with the version in the namespace, such as pain.001.001.09.
	Definition string
	// ID is the MsgId.
	ID string
	// Batches are the PmtInf elements of a pain.001.
	Batches      []Batch
	Transactions []*Transaction
	// Rejection is set if the message as a whole is invalid. It then has no transactions.
	Rejection *Reason
	// contentDigest covers the transactions of a pain.001 in any order.
	contentDigest protocol.Hash
}

// Batch is a part of Message.Transactions with one debtor.
type Batch struct {
	ID           string
	Transactions []*Transaction
}

// References identify a payment. In a pacs.002, pacs.004 or pacs.028, they are those of the original payment.
type References struct {
	InstructionID, EndToEndID, TransactionID, UETR string
}

// Money is a canonical decimal number with its currency. It is zero if the element is absent.
type Money struct{ Amount, Currency string }

// IsEqual reports whether m is amount, in any spelling of that decimal number, of currency.
func (m Money) IsEqual(amount, currency string) bool {
	normalized, isValid := normalizeDecimal(amount)
	return isValid && m == Money{normalized, currency}
}

// IsCurrencyCode reports whether the schemas accept the code of an asset as a currency.
func IsCurrencyCode(code string) bool { return currencyPattern.MatchString(code) }

// Party is an account of the ledger, with the identifier by which a message has named it.
type Party struct {
	Identifier string
	Address    protocol.Address
}

// Transaction is a payment, or a statement about one.
type Transaction struct {
	References
	// PaymentID is the ledger's ID of the payment that References identify, or "" if they identify none.
	PaymentID string
	// Debtor is the message's own name for the payer: the debtor's account in a pain.001, and the first agent or account in a pacs.008.
	Debtor string
	// furtherPayers are the identifiers of a pacs.008's payer that follow Debtor. payerRow is the one that has selected Payer, if any.
	furtherPayers []string
	payerRow      string
	// Payer and Payee are nil if Accounts lacks them. In a pacs.004, they are those of the original payment.
	Payer, Payee *Party
	Money
	// Digest is the message digest of a pain.001, pacs.008 or pacs.004 transaction.
	Digest protocol.Hash
	// NotBefore is the start of the requested execution or settlement date, or zero.
	NotBefore time.Time
	// First is nil unless an earlier transaction of a pain.001 has the same identity. This one must not be paid before First is.
	First *Transaction
	// Original is nil in a pain.001 and a pacs.008.
	Original *Original
	// Defect is set if the transaction cannot be executed, whatever the state of the ledger.
	Defect *Reason
	// Outcome is what WriteReport states. ReadMessage sets it to StatusPending.
	Outcome Outcome
	// day is the requested execution date of a pain.001.
	day string
}

// Original is what a pacs.002, pacs.004 or pacs.028 states about an earlier payment.
type Original struct {
	MessageID, Definition string
	// Payers are the distinct accounts that the message names in a payer's role, beginning with Transaction.Payer.
	Payers []*Party
	// Money is the amount of the payment.
	Money Money
	// Status is that of a pacs.002.
	Status Status
	// ReasonCode is that of a rejection or a return.
	ReasonCode string
	// ReturnID is the optional RtrId, and ReturnPaymentID the ledger's ID of the return.
	ReturnID, ReturnPaymentID string
}

// Status is a code of ExternalPaymentTransactionStatus1Code.
type Status string

// The statuses of a report.
const (
	StatusSettled Status = "ACSC"
	// StatusSettledInPart reports a hold that its payee has settled with less than its amount.
	StatusSettledInPart Status = "ACWC"
	StatusReserved      Status = "ACSP"
	StatusRejected      Status = "RJCT"
	// StatusAccepted reports a transaction of a dry run that would be sent.
	StatusAccepted Status = "ACTC"
	// StatusPending reports an unknown outcome.
	StatusPending Status = "PDNG"
	// StatusMixed is the status of a group whose transactions have different ones.
	StatusMixed Status = "PART"
)

// Outcome is the status of a transaction.
type Outcome struct {
	Status Status
	// Reason is optional.
	Reason *Reason
}

// The codes of ExternalStatusReason1Code that reports use.
const (
	CodeTimeout           = "AB05"
	CodeDebtorAccount     = "AC02"
	CodeCreditorAccount   = "AC03"
	CodeBlockedAccount    = "AC06"
	CodeForbidden         = "AG01"
	CodeZeroAmount        = "AM01"
	CodeCurrency          = "AM03"
	CodeInsufficientFunds = "AM04"
	CodeDuplicate         = "AM05"
	CodeWrongAmount       = "AM09"
	CodeControlSum        = "AM10"
	CodeInvalidAmount     = "AM12"
	CodeTransactionCount  = "AM18"
	CodeCanceled          = "DS02"
	CodeFutureDate        = "DT04"
	CodeDuplicateMessage  = "DU01"
	CodeFormat            = "FF01"
	CodeNarrative         = "NARR"
	CodeNoOriginal        = "NOOR"
)

// Reason explains a status.
type Reason struct {
	// Code is "" if Text is only information.
	Code, Text string
}

// ReasonPaidEarlier accompanies the StatusSettled of a transaction that an earlier message or another copy has paid.
var ReasonPaidEarlier = &Reason{Text: "paid by an earlier request"}

// NewReason formats the text of a Reason.
func NewReason(code, format string, arguments ...any) *Reason {
	return &Reason{Code: code, Text: fmt.Sprintf(format, arguments...)}
}

func (r *Reason) Error() string { return r.Text }

// CountStatuses returns the number of transactions with each status.
func CountStatuses(transactions []*Transaction) map[Status]int {
	counts := map[Status]int{}
	for _, transaction := range transactions {
		counts[transaction.Outcome.Status]++
	}
	return counts
}
