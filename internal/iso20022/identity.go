package iso20022

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/base32"
	"encoding/binary"
	"slices"
	"strconv"
	"strings"
	"time"

	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/record"
)

// A transaction has three kinds of fields. Those of its payment ID tell payments apart. Those that are only in its digest
// make it a conflict if they differ, which neither pays twice nor reports an unpaid payment as paid. All others may change
// in a resent message. No payment ID of a pain.001 or a pacs.008 depends on the accounts file or on an option of the
// request, because a caller that varied it would be paid again. Nothing in this file may change once it is released.

// The prefixes of payment IDs. The ID of a payment with a UETR is that UETR.
const (
	prefixTransactionID = "TxId"
	prefixEndToEndID    = "EndToEndId"
	prefixInitiation    = "pain"
	prefixReturn        = "RtrId"
)

// hashFields is injective in the list of fields.
func hashFields(fields ...string) protocol.Hash {
	input := append(make([]byte, 0, 512), "nerova-iso20022-1"...)
	for _, field := range fields {
		input = append(binary.BigEndian.AppendUint32(input, uint32(len(field))), field...)
	}
	return sha256.Sum256(input)
}

// deriveHashedID keeps 110 bits, so that the ID of a pain.001 fits an element of 35 characters even with the number of a repetition.
func deriveHashedID(prefix string, fields ...string) string {
	hash := hashFields(fields...)
	return prefix + "-" + base32.StdEncoding.EncodeToString(hash[:15])[:22]
}

// deriveLegibleID keeps text in the ID if its syntax allows that, so that a statement can show it.
func deriveLegibleID(prefix, text string) string {
	if id := prefix + "/" + text; record.ValidateID(id) == nil {
		return id
	}
	return deriveHashedID(prefix, strings.ToUpper(text))
}

// isProvided reports whether identifier is more than a placeholder for a mandatory element.
func isProvided(identifier string) bool {
	return !slices.Contains([]string{"", "NOTPROVIDED", "NOT PROVIDED", "NOT_PROVIDED", "NONREF", "N/A", "NA", "NONE", "-"}, strings.ToUpper(identifier))
}

// isScheduled reports whether day is more than a placeholder. Senders ask for the earliest execution with a constant such as 1999-01-01.
func isScheduled(day string) bool { return day > "2000-01-01" }

// SelectReference returns the ledger's reference of a payment: its EndToEndId, unless that is a placeholder.
func (r References) SelectReference() string {
	if !isProvided(r.EndToEndID) {
		return ""
	}
	return r.EndToEndID
}

// deriveInterbankID uses only what a later pacs.002, pacs.004 or pacs.028 quotes. It returns "" if r identifies nothing.
func (r References) deriveInterbankID() string {
	switch {
	case r.UETR != "":
		return r.UETR
	case isProvided(r.TransactionID):
		return deriveLegibleID(prefixTransactionID, r.TransactionID)
	case isProvided(r.EndToEndID):
		return deriveLegibleID(prefixEndToEndID, r.EndToEndID)
	default:
		return ""
	}
}

// recoverReferences returns what the ledger's paymentID and reference show of a payment's References.
func recoverReferences(paymentID, reference string) References {
	references := References{EndToEndID: reference}
	if uetrPattern.MatchString(paymentID) {
		references.UETR = paymentID
	} else if transactionID, hasPrefix := strings.CutPrefix(paymentID, prefixTransactionID+"/"); hasPrefix {
		references.TransactionID = transactionID
	}
	return references
}

// BindDigest returns the digest of a transaction that only its message identifies. In a message
// with another MsgId, an equal transaction may be a repetition or a further payment, so it must conflict.
func (m *Message) BindDigest(digest protocol.Hash) protocol.Hash {
	return hashFields(string(digest[:]), m.ID)
}

// computeDigest covers the names, currencies and values of e's subtree, in a form that every serialization of it shares.
func (e *element) computeDigest() string {
	if e == nil {
		return ""
	} else if e.digest == nil {
		e.digest = new(sha256.Sum256(e.appendCanonical(make([]byte, 0, 512))))
	}
	return string(e.digest[:])
}

func (e *element) appendCanonical(output []byte) []byte {
	name, text := e.name, e.text
	switch {
	case name == "BIC" || name == "BICFI":
		name, text = "BICFI", normalizeIdentifier(text)
	case name == "OrgnlUETR":
		text = strings.ToLower(text)
	case name == "IBAN":
		text = normalizeIdentifier(text)
	case e.currency != "" || name == "XchgRate":
		if normalized, isValid := normalizeDecimal(text); isValid {
			text = normalized
		}
	case strings.HasSuffix(name, "DtTm"):
		if instant, isValid := parseTime(text, time.UTC); isValid {
			text = instant.UTC().Format(time.RFC3339Nano)
		}
	}
	// XML has no character below 9, so these delimiters are unambiguous.
	output = append(append(append(append(append(output, name...), 0), e.currency...), 0), text...)
	for _, child := range e.children {
		output = child.appendCanonical(append(output, 1))
	}
	return append(output, 2)
}

// digestTransaction covers fields, the children of transaction that excluded does not name, and those of inherited that none overrides.
func digestTransaction(transaction *element, inherited []*element, excluded []string, fields ...string) protocol.Hash {
	children := slices.DeleteFunc(slices.Clone(transaction.children), func(child *element) bool { return slices.Contains(excluded, child.name) })
	for _, shared := range inherited {
		if shared != nil && !slices.ContainsFunc(transaction.children, func(child *element) bool { return child.name == shared.name }) {
			children = append(children, shared)
		}
	}
	slices.SortStableFunc(children, func(a, b *element) int { return strings.Compare(a.name, b.name) })
	for _, child := range children {
		fields = append(fields, child.computeDigest())
	}
	return hashFields(fields...)
}

// visitRepetitions passes visit each set of two or more transactions with one result of getID, which ignores letter case and "".
// A set is sorted by date and digest, so its order does not depend on that of the message.
func visitRepetitions(transactions []*Transaction, getID func(*Transaction) string, visit func([]*Transaction)) {
	type identity struct {
		payer protocol.Address
		key   protocol.Series
	}
	firsts, sets := make(map[identity]*Transaction, len(transactions)), map[*Transaction][]*Transaction{}
	for _, transaction := range transactions {
		if id := getID(transaction); id != "" && transaction.Payer != nil {
			key := identity{transaction.Payer.Address, record.DeriveKey(id).Series}
			if first := firsts[key]; first == nil {
				firsts[key] = transaction
			} else {
				sets[first] = append(sets[first], transaction)
			}
		}
	}
	for first, others := range sets {
		set := slices.Insert(others, 0, first)
		slices.SortStableFunc(set, func(a, b *Transaction) int {
			return cmp.Or(strings.Compare(a.day, b.day), bytes.Compare(a.Digest[:], b.Digest[:]))
		})
		visit(set)
	}
}

// rejectRepetitions marks transactions that claim to be one payment, since any of them might be the intended one.
func rejectRepetitions(set []*Transaction) {
	defect := NewReason(CodeDuplicate, "%d transactions of the message have the same identifier: give each its own UETR, TxId or RtrId", len(set))
	for _, transaction := range set {
		transaction.Defect = cmp.Or(transaction.Defect, defect)
	}
}

// numberRepetitions gives the transactions of a pain.001 that share an identity IDs of their own.
//
// A number means nothing in another message, where the same payment may have another. So each digest covers the
// whole set, and the others are paid only after the first, which keeps the ID. Whatever other set of that identity
// is sent, before, after or at the same time, the ledger pays the first of only one, and the other pays nothing.
func numberRepetitions(set []*Transaction) {
	setDigest := combineDigests(set)
	for index, transaction := range set {
		transaction.Digest = hashFields(string(transaction.Digest[:]), string(setDigest[:]))
		if index > 0 {
			transaction.PaymentID, transaction.First = set[0].PaymentID+"-"+strconv.Itoa(index+1), set[0]
		}
	}
}

// combineDigests covers the IDs and digests of transactions in any order.
func combineDigests(transactions []*Transaction) protocol.Hash {
	digests := make([]protocol.Hash, len(transactions))
	for index, transaction := range transactions {
		digests[index] = hashFields(transaction.PaymentID, string(transaction.Digest[:]))
	}
	slices.SortFunc(digests, func(a, b protocol.Hash) int { return bytes.Compare(a[:], b[:]) })
	hasher := sha256.New()
	for index := range digests {
		hasher.Write(digests[index][:])
	}
	return protocol.Hash(hasher.Sum(nil))
}
