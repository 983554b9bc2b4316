package iso20022

import (
	"cmp"
	"encoding/xml"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"
)

// maxBatchFieldCount exceeds the number of children that the schemas allow before the transactions of a PmtInf.
const maxBatchFieldCount = 32

// batchContext is what the transactions of a PmtInf share.
type batchContext struct {
	Batch
	// debtor identifies the debtor's account in the message.
	debtor    string
	payer     *Party
	notBefore time.Time
	day       string
	defect    *Reason
	// inherited are the elements that the digest of each transaction covers.
	inherited []*element
}

// readBatch reads a PmtInf of a pain.001.
func (r *messageReader) readBatch() error {
	header := &element{name: "PmtInf"}
	var batch *batchContext
	var total controlTotal
	err := r.visitChildren(func(start xml.StartElement) error {
		child, err := r.readElement(start)
		switch {
		case err != nil:
			return err
		case child.name != "CdtTrfTxInf" && (batch != nil || len(header.children) == maxBatchFieldCount):
			return fmt.Errorf("PmtInf has the element %.40s, expected CdtTrfTxInf", child.name)
		case child.name != "CdtTrfTxInf":
			header.children = append(header.children, child)
			return nil
		case batch == nil:
			batch = r.readBatchContext(header)
		}
		transaction := r.readInitiation(child, batch)
		batch.Transactions = append(batch.Transactions, transaction)
		r.addToTotal(&total, transaction)
		return r.addTransaction(transaction)
	})
	if err != nil {
		return err
	} else if batch == nil {
		return errors.New("PmtInf has no CdtTrfTxInf")
	}
	r.message.Batches = append(r.message.Batches, batch.Batch)
	r.checkTotal(header, total)
	return r.getError()
}

// listCustomer returns the identifiers of a debtor or a creditor: those of its account, and then those
// of its agent. identity is the one that does not depend on the accounts file or on optional elements.
func (f *fieldReader) listCustomer(account, agent *element) (identifiers []string, identity string) {
	agents := f.listAgents(agent)
	if identifiers = f.listAccount(account, agents); len(identifiers) > 0 {
		identity = identifiers[len(identifiers)-1]
	} else if len(agents) > 0 {
		identity = agents[0]
	}
	return append(identifiers, agents...), identity
}

func (r *messageReader) readBatchContext(header *element) *batchContext {
	batch := &batchContext{Batch: Batch{ID: r.readIdentifier(header, "PmtInfId")}}
	if batch.notBefore, batch.day = r.readDate(r.findElement(header, "ReqdExctnDt")); batch.day == "" {
		r.failf(CodeFormat, "PmtInf has no ReqdExctnDt")
	}
	var debtors []string
	debtors, batch.debtor = r.listCustomer(r.findElement(header, "DbtrAcct"), r.findElement(header, "DbtrAgt"))
	batch.payer, batch.defect = r.options.Accounts.selectParty(debtors, CodeDebtorAccount, "debtor")
	if method := r.readText(header, "PmtMtd"); !slices.Contains([]string{"TRF", "TRA"}, strings.ToUpper(method)) {
		batch.defect = NewReason(CodeForbidden, "PmtMtd is %.40q, expected TRF or TRA", method)
	}
	for _, name := range []string{"PmtTpInf", "Dbtr", "DbtrAcct", "DbtrAgt", "UltmtDbtr", "ChrgBr"} {
		batch.inherited = append(batch.inherited, r.findElement(header, name))
	}
	return batch
}

func (r *messageReader) readInitiation(source *element, batch *batchContext) *Transaction {
	transaction := &Transaction{References: r.readReferences(r.findElement(source, "PmtId"), ""), Debtor: batch.debtor, Payer: batch.payer}
	transaction.NotBefore, transaction.day = batch.notBefore, batch.day
	var amountDefect, payeeDefect *Reason
	transaction.Money, amountDefect = r.readInstructedAmount(r.findElement(source, "Amt"))
	creditors, creditor := r.listCustomer(r.findElement(source, "CdtrAcct"), r.findElement(source, "CdtrAgt"))
	transaction.Payee, payeeDefect = r.options.Accounts.selectParty(creditors, CodeCreditorAccount, "creditor")
	transaction.Defect = cmp.Or(batch.defect, payeeDefect, amountDefect)

	// A UETR is unique, so a resent transaction may have another date or InstrId. Anywhere else, those may mean a further payment.
	fields := []string{string(TypeInitiation), transaction.EndToEndID}
	switch {
	case transaction.UETR != "":
		transaction.PaymentID = transaction.UETR
	case isProvided(transaction.EndToEndID):
		transaction.PaymentID = deriveHashedID(prefixInitiation, batch.debtor, creditor, strings.ToUpper(transaction.EndToEndID))
		fields = append(fields, batch.day, transaction.InstructionID)
		if !isScheduled(batch.day) { // Only the MsgId then tells next month's equal payment from a repetition.
			fields = append(fields, r.message.ID)
		}
	default:
		transaction.PaymentID = deriveHashedID(prefixInitiation, batch.debtor, creditor,
			batch.day, transaction.Amount, transaction.Currency, r.findElement(source, "RmtInf").computeDigest())
		fields = append(fields, batch.day, transaction.InstructionID, batch.ID, r.message.ID)
	}
	transaction.Digest = digestTransaction(source, batch.inherited, []string{"PmtId"}, fields...)
	return transaction
}

// readInstructedAmount reads the choice Amt. An amount that needs a conversion still counts in the control sums.
func (f *fieldReader) readInstructedAmount(choice *element) (Money, *Reason) {
	instructed, equivalent := f.findElement(choice, "InstdAmt"), f.findElement(choice, "EqvtAmt", "Amt")
	if (instructed == nil) == (equivalent == nil) {
		f.failf(CodeInvalidAmount, "CdtTrfTxInf must have an Amt with either InstdAmt or EqvtAmt")
	}
	money := f.readMoney(cmp.Or(instructed, equivalent))
	if target := f.readText(choice, "EqvtAmt", "CcyOfTrf"); equivalent != nil && !strings.EqualFold(target, money.Currency) {
		return money, NewReason(CodeCurrency, "EqvtAmt needs a conversion from %s to %.40q: state the amount in InstdAmt", money.Currency, target)
	}
	return money, nil
}
