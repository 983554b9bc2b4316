package iso20022

import (
	"bytes"
	"cmp"
	"io"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"
)

const (
	placeholder              = "NOTPROVIDED"
	maxReasonTextLength      = 105
	maxAccountNumberLength   = 34
	definitionCustomerStatus = "pain.002.001.10"
	// definitionCustomerStatus2009 answers version 3 of pain.001. Of the elements that a report has, it lacks only OrgnlUETR.
	definitionCustomerStatus2009 = "pain.002.001.03"
	definitionStatusReport       = "pacs.002.001.10"
)

// WriteReport writes the outcomes of m: a pain.002 for a pain.001, and a pacs.002 for any other message.
func WriteReport(output io.Writer, m *Message, now time.Time) error {
	if m.Type != TypeInitiation {
		return writeInterbankReport(output, m, now)
	}
	definition := definitionCustomerStatus
	if strings.HasSuffix(m.Definition, ".03") {
		definition = definitionCustomerStatus2009
	}
	w := beginDocument(output, definition, "CstmrPmtStsRpt", now)
	w.writeGroupStatus(m)
	for _, batch := range m.Batches {
		w.writeElement("OrgnlPmtInfAndSts", func() {
			w.writeValue("OrgnlPmtInfId", cmp.Or(batch.ID, placeholder))
			w.writeValue("PmtInfSts", string(combineStatuses(CountStatuses(batch.Transactions))))
			for _, transaction := range batch.Transactions {
				references := References{InstructionID: transaction.InstructionID, EndToEndID: transaction.EndToEndID}
				if definition == definitionCustomerStatus {
					references.UETR = transaction.UETR
				}
				w.writeElement("TxInfAndSts", func() {
					w.writeStatus(references, transaction.Outcome)
					w.writeLedgerID(transaction.PaymentID)
					if transaction.fitsSchema() {
						w.writeElement("OrgnlTxRef/Amt", func() { w.writeMoney("InstdAmt", transaction.Money) })
					}
				})
			}
		})
	}
	return w.finishDocument()
}

// IsCustomerReport reports whether input begins as a pain.002 of WriteReport does.
func IsCustomerReport(input io.Reader) bool {
	const maxPrologSize = 256
	start, _ := io.ReadAll(io.LimitReader(input, maxPrologSize))
	return bytes.Contains(start, []byte(definitionCustomerStatus)) || bytes.Contains(start, []byte(definitionCustomerStatus2009))
}

// combineStatuses returns the status of a group. StatusMixed means that some are accepted, so it must not hide an unknown outcome.
func combineStatuses(counts map[Status]int) Status {
	if len(counts) == 1 {
		return slices.Collect(maps.Keys(counts))[0]
	} else if counts[StatusPending] > 0 {
		return StatusPending
	}
	return StatusMixed
}

func (w *documentWriter) writeGroupStatus(m *Message) {
	w.writeElement("OrgnlGrpInfAndSts", func() {
		w.writeValue("OrgnlMsgId", cmp.Or(m.ID, placeholder))
		w.writeValue("OrgnlMsgNmId", cmp.Or(m.Definition, placeholder))
		if m.Rejection != nil {
			w.writeValue("GrpSts", string(StatusRejected))
			w.writeReason(m.Rejection)
			return
		}
		counts := CountStatuses(m.Transactions)
		w.writeValue("OrgnlNbOfTxs", strconv.Itoa(len(m.Transactions)))
		w.writeValue("GrpSts", string(combineStatuses(counts)))
		for _, status := range slices.Sorted(maps.Keys(counts)) {
			w.writeElement("NbOfTxsPerSts", func() {
				w.writeValue("DtldNbOfTxs", strconv.Itoa(counts[status]))
				w.writeValue("DtldSts", string(status))
			})
		}
	})
}

func (w *documentWriter) writeReason(reason *Reason) {
	if reason != nil {
		w.writeElement("StsRsnInf", func() {
			w.writeValue("Rsn/Cd", reason.Code)
			w.writeNarrative("AddtlInf", reason.Text, maxReasonTextLength)
		})
	}
}

func (w *documentWriter) writeStatus(references References, outcome Outcome) {
	w.writeValue("OrgnlInstrId", references.InstructionID)
	w.writeValue("OrgnlEndToEndId", references.EndToEndID)
	w.writeValue("OrgnlTxId", references.TransactionID)
	w.writeText("OrgnlUETR", references.UETR, len(references.UETR))
	w.writeValue("TxSts", string(outcome.Status))
	w.writeReason(outcome.Reason)
}

// writeLedgerID writes paymentID unless it is too long, in which case the references of the transaction show it.
func (w *documentWriter) writeLedgerID(paymentID string) {
	if len(paymentID) <= maxIdentifierLength {
		w.writeValue("ClrSysRef", paymentID)
	}
}

// writeInterbankReport writes a report that the payee's bank can send to the payer's as it is.
func writeInterbankReport(output io.Writer, m *Message, now time.Time) error {
	w := beginDocument(output, definitionStatusReport, "FIToFIPmtStsRpt", now)
	// The transactions of a pacs.002 or pacs.028 are those of other messages, so their statuses are not that of m.
	isAboutOriginals := m.Type == TypeStatusReport || m.Type == TypeStatusRequest
	if m.Rejection != nil || !isAboutOriginals {
		w.writeGroupStatus(m)
	}
	for _, transaction := range m.Transactions {
		group, references, paymentID := Original{MessageID: m.ID, Definition: m.Definition}, transaction.References, transaction.PaymentID
		money, payer, payee := transaction.Money, transaction.Payer, transaction.Payee
		if isAboutOriginals {
			group = *transaction.Original
		} else if m.Type == TypeReturn {
			references.InstructionID, paymentID, payer, payee = transaction.Original.ReturnID, transaction.Original.ReturnPaymentID, payee, payer
		}
		w.writeElement("TxInfAndSts", func() {
			if group.MessageID != "" {
				w.writeElement("OrgnlGrpInf", func() {
					w.writeValue("OrgnlMsgId", group.MessageID)
					w.writeValue("OrgnlMsgNmId", cmp.Or(group.Definition, placeholder))
				})
			}
			w.writeStatus(references, transaction.Outcome)
			w.writeLedgerID(paymentID)
			w.writeParties(money, payer, payee)
		})
	}
	return w.finishDocument()
}

func (w *documentWriter) writeParties(money Money, payer, payee *Party) {
	debtor, creditor := cmp.Or(payer, &Party{}).Identifier, cmp.Or(payee, &Party{}).Identifier
	w.writeAgent("InstgAgt", creditor)
	w.writeAgent("InstdAgt", debtor)
	w.writeElement("OrgnlTxRef", func() {
		if money.fitsSchema() {
			w.writeMoney("IntrBkSttlmAmt", money)
		}
		if ibanPattern.MatchString(debtor) {
			w.writeValue("DbtrAcct/Id/IBAN", debtor)
		}
		if ibanPattern.MatchString(creditor) {
			w.writeValue("CdtrAcct/Id/IBAN", creditor)
		}
	})
}

// ExplainRejection returns the Reason for the reason of a hold's rejection, which a payee may have given as any text.
func ExplainRejection(reason string) *Reason {
	if codePattern.MatchString(reason) {
		return &Reason{Code: reason, Text: "the payee has rejected the payment"}
	}
	return NewReason(CodeNarrative, "the payee has rejected the payment with the reason %q", reason)
}
