package iso20022

import (
	"cmp"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"nerova.example/ledger/protocol"
)

var (
	typesByRoot = map[string]MessageType{
		"CstmrCdtTrfInitn": TypeInitiation, "FIToFICstmrCdtTrf": TypeCreditTransfer, "FIToFIPmtStsRpt": TypeStatusReport,
		"PmtRtr": TypeReturn, "FIToFIPmtStsReq": TypeStatusRequest,
	}
	definitionPattern = regexp.MustCompile(`[a-z]{4}\.[0-9]{3}\.[0-9]{3}\.[0-9]{2}`)
)

// Options are what a message does not state.
type Options struct {
	Accounts *Accounts
	// Size is the length of the input, or 0 if it is unknown.
	Size int64
	// ReserveMemory is optional, and gets each increase of the estimated memory of the message. Its error ends the read.
	ReserveMemory func(size int64) error
}

type messageReader struct {
	*scanner
	fieldReader
	options Options
	message *Message
	// applicationHeader is the AppHdr of an envelope, and header the GrpHdr.
	applicationHeader, header *element
	total                     controlTotal
	interbank                 interbankContext
}

// ReadMessage reads the one message of a document, which may have any envelope. An invalid message
// gives an error, and a Message whose Rejection explains it. The error may wrap ErrTooLarge.
func ReadMessage(input io.Reader, options Options) (*Message, error) {
	r := &messageReader{scanner: newScanner(input), fieldReader: fieldReader{zone: time.UTC}, options: options, message: &Message{}}
	r.reserveMemory = options.ReserveMemory
	if options.Size > MaxMessageSize {
		r.source.refusal = errMessageTooLarge
	}
	err := r.visitChildren(r.readEnvelope)
	if r.source.refusal != nil {
		err, r.rejection = r.source.refusal, nil
	} else if _, namesLine := errors.AsType[*xml.SyntaxError](err); err != nil && !namesLine {
		err = fmt.Errorf("line %d: %w", r.getLine(), err)
	} else if err == nil && r.message.Type == "" {
		err = newForeignMessageError("no ISO 20022 message")
	}
	if err != nil {
		return r.message.Reject(cmp.Or(r.rejection, &Reason{Code: CodeFormat}).Code, err), err
	}
	r.separateRepetitions()
	return r.message, nil
}

// Reject returns the Message that reports the rejection of m as a whole.
func (m *Message) Reject(code string, cause error) *Message {
	return &Message{Type: m.Type, Definition: m.Definition, ID: m.ID, Rejection: &Reason{Code: code, Text: cause.Error()}}
}

func newForeignMessageError(contents string) error {
	return fmt.Errorf("the document contains %s, expected only one pain.001, pacs.008, pacs.002, pacs.004 or pacs.028", contents)
}

// isAcceptedDefinition reports whether definition is that of a MessageType, or of a header that may enclose one.
func isAcceptedDefinition(definition string) bool {
	isMatch := func(messageType MessageType) bool { return strings.HasPrefix(definition, string(messageType)) }
	return strings.HasPrefix(definition, "head.") || slices.ContainsFunc(slices.Collect(maps.Values(typesByRoot)), isMatch)
}

func (r *messageReader) readEnvelope(start xml.StartElement) (err error) {
	messageType, isRoot := typesByRoot[start.Name.Local]
	definition := definitionPattern.FindString(start.Name.Space)
	switch {
	case start.Name.Local == "AppHdr":
		r.applicationHeader, err = r.readElement(start)
		return err
	case start.Name.Local == "Document" && definition != "" && !isAcceptedDefinition(definition):
		// Skipping it could drop payments, and reading on could execute a message that it only quotes.
		return newForeignMessageError(definition)
	case !isRoot:
		return r.visitChildren(r.readEnvelope)
	case r.message.Type != "":
		return errors.New("the document contains a second message: send each by itself")
	case definition != "" && !strings.HasPrefix(definition, string(messageType)):
		return fmt.Errorf("%s has the namespace of %s, expected that of %s", start.Name.Local, definition, messageType)
	}
	r.message.Type, r.message.Definition = messageType, cmp.Or(definition, string(messageType))
	if err := r.visitChildren(r.readRootChild); err != nil {
		return err
	}
	r.checkMessage()
	return r.getError()
}

func (r *messageReader) getError() error {
	if r.rejection == nil {
		return r.source.refusal
	}
	return r.rejection
}

func (r *messageReader) readRootChild(start xml.StartElement) error {
	name := start.Name.Local
	if isFirst := r.header == nil; isFirst != (name == "GrpHdr") {
		return fmt.Errorf("unexpected %.40s: a message begins with its only GrpHdr", name)
	} else if name == "PmtInf" && r.message.Type == TypeInitiation {
		return r.readBatch()
	}
	child, err := r.readElement(start)
	switch {
	case err != nil:
		return err
	case name == "GrpHdr":
		r.readHeader(child)
	case name == transactionNames[r.message.Type]:
		return r.addTransaction(r.readInterbankTransaction(child))
	case name == "OrgnlGrpInf" || name == "OrgnlGrpInfAndSts":
		r.addOriginalGroup(child)
	case name != "SplmtryData":
		return fmt.Errorf("%s has the unknown element %.40s", r.message.Type, name)
	}
	return r.getError()
}

func (r *messageReader) readHeader(header *element) {
	r.header, r.message.ID = header, r.readIdentifier(header, "MsgId")
	if r.message.ID == "" {
		r.failf(CodeFormat, "GrpHdr has no MsgId")
	}
	if created, isValid := parseTime(r.readText(header, "CreDtTm"), time.UTC); isValid {
		_, offset := created.Zone()
		r.zone = time.FixedZone("", offset)
	}
	r.interbank = r.readInterbankContext(header)
}

func (r *messageReader) addTransaction(transaction *Transaction) error {
	if len(r.message.Transactions) == MaxTransactionCount {
		return fmt.Errorf("%w: it exceeds %d transactions", ErrTooLarge, MaxTransactionCount)
	}
	transaction.Outcome.Status = StatusPending
	r.message.Transactions = append(r.message.Transactions, transaction)
	r.addToTotal(&r.total, transaction)
	r.transactionCount, r.elementCount = r.transactionCount+1, 0
	return r.getError()
}

// controlTotal is the number and the sum of some transactions, whatever their currencies.
type controlTotal struct {
	count int
	sum   protocol.Amount
}

func (f *fieldReader) addToTotal(total *controlTotal, transaction *Transaction) {
	sum, isInRange := total.sum.Add(scaleDecimal(transaction.Amount))
	if !isInRange {
		f.failf(CodeControlSum, "the sum of the amounts has more than %d digits", maxAmountDigits)
	}
	*total = controlTotal{total.count + 1, sum}
}

// checkTotal compares total with those of NbOfTxs and CtrlSum that header has.
func (f *fieldReader) checkTotal(header *element, total controlTotal) {
	if stated := f.findElement(header, "NbOfTxs"); stated != nil {
		if count, err := strconv.Atoi(f.readText(stated)); err != nil || count != total.count {
			f.failf(CodeTransactionCount, "NbOfTxs of %s is %.40q, but there are %d transactions", header.name, stated.text, total.count)
		}
	}
	f.checkSum(header, "CtrlSum", total)
}

func (f *fieldReader) checkSum(header *element, name string, total controlTotal) {
	if stated := f.readDecimal(f.findElement(header, name)); stated != "" && scaleDecimal(stated) != total.sum {
		f.failf(CodeControlSum, "%s of %s is %s, but the amounts sum to %s", name, header.name, stated, formatSum(total.sum))
	}
}

func (r *messageReader) checkMessage() {
	if r.total.count == 0 {
		r.failf(CodeFormat, "the message lists no transaction: name each payment, because the ledger knows no groups")
	}
	if r.message.Type == TypeStatusReport || r.message.Type == TypeStatusRequest {
		return
	} else if r.findElement(r.header, "NbOfTxs") == nil {
		r.failf(CodeTransactionCount, "GrpHdr has no NbOfTxs")
	}
	r.checkTotal(r.header, r.total)
	for _, name := range []string{"TtlIntrBkSttlmAmt", "TtlRtrdIntrBkSttlmAmt"} {
		r.checkSum(r.header, name, r.total)
		currency := r.readMoney(r.findElement(r.header, name)).Currency
		for _, transaction := range r.message.Transactions {
			if currency != "" && transaction.Currency != currency {
				r.failf(CodeCurrency, "%s is in %s, but a transaction is in %s", name, currency, transaction.Currency)
			}
		}
	}
}

func (r *messageReader) separateRepetitions() {
	transactions, getPaymentID := r.message.Transactions, func(transaction *Transaction) string { return transaction.PaymentID }
	switch r.message.Type {
	case TypeInitiation:
		r.message.contentDigest = combineDigests(transactions)
		visitRepetitions(transactions, getPaymentID, func(set []*Transaction) {
			if set[0].UETR != "" {
				rejectRepetitions(set)
			} else {
				numberRepetitions(set)
			}
		})
	case TypeCreditTransfer, TypeStatusReport:
		visitRepetitions(transactions, getPaymentID, rejectRepetitions)
	case TypeReturn:
		visitRepetitions(transactions, func(transaction *Transaction) string { return transaction.Original.ReturnPaymentID }, rejectRepetitions)
	case TypeStatusRequest:
	}
}
