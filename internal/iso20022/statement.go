package iso20022

import (
	"cmp"
	"fmt"
	"io"
	"strconv"
	"strings"
	"time"

	"nerova.example/ledger/protocol"
)

const maxEntryTextLength = 500

// Entry is a debit or a credit.
type Entry struct {
	// ID is unique among the entries of the ledger, and has at most 35 characters.
	ID       string
	IsCredit bool
	Money
	Time time.Time
	// Counterparty is zero in a mint or a burn.
	Counterparty         protocol.Address
	PaymentID, Reference string
	// OriginalPaymentID and OriginalReference are those of the payment that a return repays, and Reason is that of the return.
	OriginalPaymentID, OriginalReference, Reason string
}

// Statement lists the entries of one account.
type Statement struct {
	Account protocol.Address
	Entries []Entry
	// Period is nil in a notification.
	Period *Period
}

// Period has the balances of a statement in one currency, from Since up to, and excluding, Until.
type Period struct {
	Since, Until                      time.Time
	Currency                          string
	Opening, Closing, Credits, Debits string
}

// CheckSchema returns an error if s has a currency or an amount that ISO 20022 cannot express.
func (s *Statement) CheckSchema() (err error) {
	check := func(money Money, subject string) {
		if err == nil && !money.fitsSchema() {
			err = fmt.Errorf("ISO 20022 cannot express %s %s of %s: it allows a code of three letters, 18 digits and 5 decimal places", money.Amount, money.Currency, subject)
		}
	}
	if p := s.Period; p != nil {
		for _, amount := range []string{p.Opening, p.Closing, p.Credits, p.Debits} {
			check(Money{amount, p.Currency}, "the totals")
		}
	}
	for index := range s.Entries {
		check(s.Entries[index].Money, "the entry with the cursor "+s.Entries[index].ID)
	}
	return err
}

// WriteStatement writes a camt.053 if s has a period, and otherwise a camt.054. s must pass CheckSchema.
func WriteStatement(output io.Writer, s *Statement, accounts *Accounts, now time.Time) error {
	definition, root, name, period := "camt.054.001.08", "BkToCstmrDbtCdtNtfctn", "Ntfctn", Period{}
	if s.Period != nil {
		definition, root, name, period = "camt.053.001.08", "BkToCstmrStmt", "Stmt", *s.Period
	}
	w := beginDocument(output, definition, root, now)
	w.beginElement(name)
	w.writeValue("Id", s.deriveID())
	if s.Period != nil {
		w.writeElement("StmtPgntn", func() {
			w.writeValue("PgNb", "1")
			w.writeValue("LastPgInd", "true")
		})
	}
	w.writeTime("CreDtTm", now)
	// Block times are whole milliseconds, and the schema's period includes its end.
	last := period.Until.Add(-time.Millisecond)
	if s.Period != nil {
		w.writeElement("FrToDt", func() {
			w.writeTime("FrDtTm", period.Since)
			w.writeTime("ToDtTm", last)
		})
	}
	identifiers := map[protocol.Address]accountIdentifiers{}
	identify := func(address protocol.Address) accountIdentifiers {
		if _, isCached := identifiers[address]; !isCached {
			identifiers[address] = accountIdentifiers{address, accounts.findIdentifier(address, ibanPattern), accounts.findIdentifier(address, bicPattern)}
		}
		return identifiers[address]
	}
	w.writeAccount("Acct", identify(s.Account), period.Currency)
	if s.Period != nil {
		w.writeBalance("OPBD", Money{period.Opening, period.Currency}, period.Since)
		w.writeBalance("CLBD", Money{period.Closing, period.Currency}, last)
		w.writeSummary(s)
	}
	for index := range s.Entries {
		entry := &s.Entries[index]
		w.writeElement("Ntry", func() { w.writeEntry(entry, identify(entry.Counterparty)) })
	}
	return w.finishDocument()
}

// deriveID is the same for every copy of a statement, so that an importer recognizes it.
func (s *Statement) deriveID() string {
	fields := []string{string(s.Account[:])}
	if p := s.Period; p != nil {
		fields = append(fields, p.Currency, strconv.FormatInt(p.Since.UnixMilli(), 10), strconv.FormatInt(p.Until.UnixMilli(), 10))
	} else if count := len(s.Entries); count > 0 {
		fields = append(fields, s.Entries[0].ID, s.Entries[count-1].ID)
	}
	return deriveHashedID("camt", fields...)
}

// accountIdentifiers has the IBAN and the BIC of an address, each if it has exactly one.
type accountIdentifiers struct {
	address   protocol.Address
	iban, bic string
}

// writeAccount writes the address as the account's proxy, because it is too long for an account number.
func (w *documentWriter) writeAccount(name string, account accountIdentifiers, currency string) {
	address := account.address.String()
	w.writeElement(name, func() {
		if account.iban != "" {
			w.writeValue("Id/IBAN", account.iban)
		} else {
			w.writeText("Id/Othr/Id", cmp.Or(account.bic, address), maxAccountNumberLength)
		}
		w.writeValue("Ccy", currency)
		w.writeText("Prxy/Id", address, len(address))
	})
}

func (w *documentWriter) writeBalance(code string, balance Money, instant time.Time) {
	w.writeElement("Bal", func() {
		w.writeValue("Tp/CdOrPrtry/Cd", code)
		w.writeMoney("Amt", balance)
		w.writeValue("CdtDbtInd", "CRDT")
		w.writeTime("Dt/DtTm", instant)
	})
}

func (w *documentWriter) writeSummary(s *Statement) {
	var creditCount int
	for index := range s.Entries {
		if s.Entries[index].IsCredit {
			creditCount++
		}
	}
	writeTotal := func(name string, count int, sum string) {
		w.writeElement(name, func() {
			w.writeValue("NbOfNtries", strconv.Itoa(count))
			w.writeText("Sum", sum, len(sum))
		})
	}
	w.writeElement("TxsSummry", func() {
		w.writeValue("TtlNtries/NbOfNtries", strconv.Itoa(len(s.Entries)))
		writeTotal("TtlCdtNtries", creditCount, s.Period.Credits)
		writeTotal("TtlDbtNtries", len(s.Entries)-creditCount, s.Period.Debits)
	})
}

func (w *documentWriter) writeEntry(entry *Entry, counterparty accountIdentifiers) {
	indicator, family, subfamily, side := "DBIT", "ICDT", "OTHR", "Cdtr"
	isReturn, references := entry.OriginalPaymentID != "", recoverReferences(entry.PaymentID, entry.Reference)
	if entry.IsCredit {
		indicator, side = "CRDT", "Dbtr"
	}
	if entry.IsCredit != isReturn { // A return belongs to the family of its original.
		family = "RCDT"
	}
	if isReturn {
		subfamily, references = "RRTN", recoverReferences(entry.OriginalPaymentID, entry.OriginalReference)
		side = map[string]string{"Cdtr": "Dbtr", "Dbtr": "Cdtr"}[side]
	}
	w.writeValue("NtryRef", entry.ID)
	w.writeMoney("Amt", entry.Money)
	w.writeValue("CdtDbtInd", indicator)
	w.writeValue("Sts/Cd", "BOOK")
	w.writeTime("BookgDt/DtTm", entry.Time)
	w.writeValue("ValDt/Dt", entry.Time.UTC().Format(time.DateOnly))
	w.writeValue("AcctSvcrRef", entry.ID)
	w.writeElement("BkTxCd/Domn", func() {
		w.writeValue("Cd", "PMNT")
		w.writeElement("Fmly", func() {
			w.writeValue("Cd", family)
			w.writeValue("SubFmlyCd", subfamily)
		})
	})
	w.writeElement("NtryDtls/TxDtls", func() {
		w.writeEntryReferences(references, entry.PaymentID)
		w.writeMoney("Amt", entry.Money)
		w.writeValue("CdtDbtInd", indicator)
		if entry.Counterparty != (protocol.Address{}) {
			w.writeElement("RltdPties", func() { w.writeAccount(side+"Acct", counterparty, "") })
		}
		if counterparty.bic != "" {
			w.writeValue("RltdAgts/"+side+"Agt/FinInstnId/BICFI", counterparty.bic)
		}
		if entry.Reference != "" {
			w.writeText("RmtInf/Ustrd", entry.Reference, len(entry.Reference))
		}
		if isReturn {
			w.writeElement("RtrInf", func() { w.writeReturnReason(entry.Reason) })
		}
		w.writeText("AddtlTxInf", describeIDs(entry), maxEntryTextLength)
	})
}

// writeEntryReferences omits an identifier that is too long, because a part of it could match another payment.
func (w *documentWriter) writeEntryReferences(references References, paymentID string) {
	w.writeElement("Refs", func() {
		if _, rest := cutText(references.EndToEndID, maxIdentifierLength); rest == "" {
			w.writeValue("EndToEndId", cmp.Or(references.EndToEndID, placeholder))
		}
		w.writeText("UETR", references.UETR, len(references.UETR))
		if len(references.TransactionID) <= maxIdentifierLength {
			w.writeValue("TxId", references.TransactionID)
		}
		w.writeLedgerID(paymentID)
	})
}

func (w *documentWriter) writeReturnReason(reason string) {
	if codePattern.MatchString(reason) {
		w.writeValue("Rsn/Cd", reason)
	} else {
		w.writeNarrative("AddtlInf", reason, maxReasonTextLength)
	}
}

func describeIDs(entry *Entry) string {
	var parts []string
	if entry.PaymentID != "" {
		parts = append(parts, "payment ID "+entry.PaymentID)
	}
	if entry.OriginalPaymentID != "" {
		parts = append(parts, "returns payment ID "+entry.OriginalPaymentID)
	}
	return strings.Join(parts, ", ")
}
