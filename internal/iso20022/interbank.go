package iso20022

import (
	"cmp"
	"regexp"
	"slices"
	"strings"
	"time"
)

// transactionNames has the element of a transaction in each interbank message.
var transactionNames = map[MessageType]string{
	TypeCreditTransfer: "CdtTrfTxInf", TypeStatusReport: "TxInfAndSts", TypeReturn: "TxInf", TypeStatusRequest: "TxInf",
}

// interbankContext is what the transactions of a pacs message share.
type interbankContext struct {
	// instructing and instructed are the agents of the group header, and sender and receiver those of the application header.
	instructing, instructed, sender, receiver []string
	paymentType                               *element
	// notBefore and day are the settlement date of the group header.
	notBefore time.Time
	day       string
	// groups has the original groups by their MsgIds, and onlyGroup is empty if there are several.
	groups    map[string]Original
	onlyGroup Original
}

func (r *messageReader) readInterbankContext(header *element) interbankContext {
	notBefore, day := r.readDate(r.findElement(header, "IntrBkSttlmDt"))
	return interbankContext{
		instructing: r.listAgents(r.findElement(header, "InstgAgt")), instructed: r.listAgents(r.findElement(header, "InstdAgt")),
		sender: r.listAgents(r.findElement(r.applicationHeader, "Fr", "FIId")), receiver: r.listAgents(r.findElement(r.applicationHeader, "To", "FIId")),
		notBefore: notBefore, day: day, paymentType: r.findElement(header, "PmtTpInf"), groups: map[string]Original{},
	}
}

func (r *messageReader) addOriginalGroup(source *element) {
	group := Original{
		MessageID: r.readIdentifier(source, "OrgnlMsgId"), Definition: r.readIdentifier(source, "OrgnlMsgNmId"),
		Status:     Status(strings.ToUpper(r.readIdentifier(source, "GrpSts"))),
		ReasonCode: cmp.Or(r.readReasonCode(source, "StsRsnInf"), r.readReasonCode(source, "RtrRsnInf")),
	}
	groups := r.interbank.groups
	if _, isRepeated := groups[group.MessageID]; isRepeated || r.total.count > 0 || len(groups) == MaxTransactionCount {
		r.failf(CodeFormat, "%s of message %q is repeated, or follows a transaction", source.name, group.MessageID)
	}
	if groups[group.MessageID], r.interbank.onlyGroup = group, group; len(groups) > 1 {
		r.interbank.onlyGroup = Original{}
	}
}

// listChain returns the identifiers of the side with prefix "Dbtr" or "Cdtr". Banks settle with each other, so the agent comes first.
func (f *fieldReader) listChain(parent *element, prefix string) []string {
	agents := f.listAgents(f.findElement(parent, prefix+"Agt"))
	return slices.Concat(agents, f.listAccount(f.findElement(parent, prefix+"Acct"), agents))
}

func (r *messageReader) readInterbankTransaction(source *element) *Transaction {
	instructing := append(r.listAgents(r.findElement(source, "InstgAgt")), r.interbank.instructing...)
	instructed := append(r.listAgents(r.findElement(source, "InstdAgt")), r.interbank.instructed...)
	if r.message.Type == TypeCreditTransfer {
		return r.readCreditTransfer(source, instructing, instructed)
	}
	sender, receiver := r.interbank.sender, r.interbank.receiver
	if r.message.Type != TypeStatusRequest { // A status and a return travel against the payment.
		instructing, instructed, sender, receiver = instructed, instructing, receiver, sender
	}
	quoted, returnChain := r.findElement(source, "OrgnlTxRef"), r.findElement(source, "RtrChain")
	payers := slices.Concat(instructing, r.listChain(quoted, "Dbtr"), r.listChain(returnChain, "Cdtr"), sender)
	payees := slices.Concat(instructed, r.listChain(quoted, "Cdtr"), r.listChain(returnChain, "Dbtr"), receiver)
	transaction := &Transaction{References: r.readReferences(source, "Orgnl"), Original: r.readOriginal(source)}
	transaction.Original.Payers = r.options.Accounts.listParties(payers)
	payeeDefect := r.identifyPayment(transaction, payers, payees)
	if r.message.Type == TypeReturn {
		transaction.Defect = cmp.Or(transaction.Defect, payeeDefect)
		r.readReturn(source, transaction)
	}
	transaction.Defect = cmp.Or(checkOriginalType(transaction.Original.Definition), transaction.Defect)
	return transaction
}

var typePattern = regexp.MustCompile(`[a-z]{4}\.[0-9]{3}`)

// checkOriginalType refuses a status or a return of a message that only shares the references of a payment,
// such as its cover or a request to cancel it. definition may also be a legacy name, which says nothing.
func checkOriginalType(definition string) *Reason {
	switch original := MessageType(typePattern.FindString(strings.ToLower(definition))); original {
	case "", TypeCreditTransfer, TypeInitiation:
		return nil
	case TypeReturn:
		return NewReason(CodeNoOriginal, "the references of a return are those of its original payment: send the pacs.004 itself to learn its status")
	default:
		return NewReason(CodeNoOriginal, "OrgnlMsgNmId is %q, expected a pacs.008 or a pain.001", definition)
	}
}

// identifyPayment sets the ID and the parties of transaction. Not every message needs a payee, so it only returns that defect.
func (r *messageReader) identifyPayment(transaction *Transaction, payers, payees []string) (payeeDefect *Reason) {
	transaction.Payer, transaction.Defect = r.options.Accounts.selectParty(payers, CodeDebtorAccount, "payer")
	transaction.Payee, payeeDefect = r.options.Accounts.selectParty(payees, CodeCreditorAccount, "payee")
	if transaction.PaymentID = transaction.deriveInterbankID(); transaction.PaymentID == "" {
		transaction.Defect = NewReason(CodeFormat, "the transaction names no payment: it needs a UETR, a TxId or an EndToEndId")
	}
	return payeeDefect
}

// readSettlement sets the amount and the date of transaction.
func (r *messageReader) readSettlement(source *element, amountName string, transaction *Transaction) (day string) {
	if transaction.Money = r.readMoney(r.findElement(source, amountName)); transaction.Amount == "" {
		r.failf(CodeInvalidAmount, "%s has no %s", source.name, amountName)
	}
	if transaction.NotBefore, day = r.readDate(r.findElement(source, "IntrBkSttlmDt")); day == "" {
		transaction.NotBefore, day = r.interbank.notBefore, r.interbank.day
	}
	return day
}

// hopElements are those that a clearing system or a resending bank rewrites, or that the digest covers in another form.
var hopElements = []string{"PmtId", "InstgAgt", "InstdAgt", "IntrBkSttlmDt", "SttlmTmIndctn", "ClrSysRef", "OrgnlGrpInf", "OrgnlInstrId"}

func (r *messageReader) readCreditTransfer(source *element, instructing, instructed []string) *Transaction {
	transaction := &Transaction{References: r.readReferences(r.findElement(source, "PmtId"), "")}
	payers := slices.Concat(instructing, r.listChain(source, "Dbtr"))
	if len(payers) > 0 {
		transaction.Debtor, transaction.furtherPayers = payers[0], payers[1:]
	}
	if index := slices.IndexFunc(payers, func(payer string) bool { return r.options.Accounts.FindParty(payer) != nil }); index > 0 {
		transaction.payerRow = payers[index]
	}
	payeeDefect := r.identifyPayment(transaction, payers,
		slices.Concat(instructed, r.listAgents(r.findElement(source, "IntrmyAgt1")), r.listChain(source, "Cdtr")))
	transaction.Defect = cmp.Or(transaction.Defect, payeeDefect)
	day := r.readSettlement(source, "IntrBkSttlmAmt", transaction)
	fields := []string{string(TypeCreditTransfer), transaction.EndToEndID, transaction.TransactionID}
	if transaction.UETR == "" { // Other identifiers are unique only for some time.
		fields = append(fields, day)
		if day == "" && transaction.Defect == nil {
			transaction.Defect = NewReason(CodeFormat, "the transaction needs an IntrBkSttlmDt or a UETR, or a later payment with its identifier would count as a repetition")
		}
	}
	if transaction.UETR == "" && !isProvided(transaction.TransactionID) {
		fields = append(fields, transaction.InstructionID)
	}
	transaction.Digest = digestTransaction(source, []*element{r.interbank.paymentType}, hopElements, fields...)
	return transaction
}

func (r *messageReader) readOriginal(source *element) *Original {
	original := r.interbank.onlyGroup
	if own := r.findElement(source, "OrgnlGrpInf"); own != nil {
		messageID := r.readIdentifier(own, "OrgnlMsgId")
		original = r.interbank.groups[messageID]
		original.MessageID, original.Definition = messageID, r.readIdentifier(own, "OrgnlMsgNmId")
	}
	original.Money = r.readMoney(cmp.Or(r.findElement(source, "OrgnlIntrBkSttlmAmt"), r.findElement(source, "OrgnlTxRef", "IntrBkSttlmAmt")))
	original.Status = cmp.Or(Status(strings.ToUpper(r.readIdentifier(source, "TxSts"))), original.Status)
	original.ReasonCode = cmp.Or(r.readReasonCode(source, "StsRsnInf"), r.readReasonCode(source, "RtrRsnInf"), original.ReasonCode)
	return &original
}

func (r *messageReader) readReturn(source *element, transaction *Transaction) {
	r.readSettlement(source, "RtrdIntrBkSttlmAmt", transaction)
	original := transaction.Original
	if returnID := r.readIdentifier(source, "RtrId"); isProvided(returnID) {
		original.ReturnID = returnID
	}
	if transaction.Payer != nil && transaction.PaymentID != "" {
		// The ID belongs to the payee, whose payers choose their IDs independently.
		original.ReturnPaymentID = deriveHashedID(prefixReturn,
			string(transaction.Payer.Address[:]), strings.ToUpper(transaction.PaymentID), strings.ToUpper(original.ReturnID))
	}
	transaction.Digest = digestTransaction(source, nil, hopElements, string(TypeReturn))
}
