package payment

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
	"nerova.example/ledger/protocol/keyed"
	"nerova.example/ledger/protocol/record"
	"nerova.example/ledger/protocol/settlement"
)

// MaxIDLength is the greatest number of characters of an ID.
const MaxIDLength = record.MaxIDLength

// The parts of a value that spreadsheets convert, in lower case.
const (
	dayPattern         = `\d\d?`
	yearPattern        = `(19\d\d|[2-9]\d{3})`
	fieldPattern       = `(` + dayPattern + `|` + yearPattern + `)`
	monthPattern       = `(jan(uary)?|feb(ruary)?|mar(ch)?|apr(il)?|may|june?|july?|aug(ust)?|sep(t|tember)?|oct(ober)?|(nov|dec)(ember)?)`
	timePattern        = `\d+:\d\d?(:\d\d?(\.\d+)?)?( ?[ap]m|z)?`
	numberPattern      = `\d[\d.,]*(e[+-]?\d{1,3})?%?`
	numericDatePattern = fieldPattern + `[-/.]` + dayPattern + `([-/.]` + fieldPattern + `)?|` + dayPattern + `[-/.]` + yearPattern
)

// formatDatePattern matches the dates whose month matches month.
func formatDatePattern(month string) string {
	return `(` + fieldPattern + `[-/. ]*)?` + month + `[-/. ]*` + fieldPattern + `([-/., ]+` + fieldPattern + `)?|` + fieldPattern + `[-/. ]*` + month
}

var (
	integerSyntax = regexp.MustCompile(`^(0|[1-9]\d{0,14})$`)
	numberSyntax  = regexp.MustCompile(`^` + numberPattern + `$`)
	dateSyntax    = regexp.MustCompile(`^((` + numericDatePattern + `|` + formatDatePattern(monthPattern) + `)([ t]` + timePattern + `)?|` + timePattern + `)$`)
)

// ID is the payer's name for one payment of an account, such as an invoice number.
// IDs that differ only in letter case are equal. The zero value is not valid.
type ID struct{ lowerCase string }

// ParseID is record.ValidateID for a cell of a file. It also rejects the values that a
// spreadsheet converts when it saves the file, whose second spelling would be paid again.
func ParseID(text string) (ID, error) {
	const prefixAdvice = `which a spreadsheet would respell: unless release 4 has paid it, add a prefix such as "inv-"`
	if err := record.ValidateID(text); err != nil {
		return ID{}, err
	}
	lowerCase := strings.ToLower(text)
	switch {
	case !mayBeConverted(lowerCase):
	case dateSyntax.MatchString(lowerCase):
		return ID{}, fmt.Errorf("payment ID %q reads as a date or a time, %s", text, prefixAdvice)
	case numberSyntax.MatchString(lowerCase):
		return ID{}, fmt.Errorf("payment ID %q is a number with leading zeros, a separator, an exponent or over 15 digits, %s", text, prefixAdvice)
	}
	return ID{lowerCase}, nil
}

// Key returns the idempotency key of the payment, whatever its contents are.
func (id ID) Key() protocol.IdempotencyKey { return record.DeriveKey(id.lowerCase) }

// DeriveRelease4Key returns the key with which the clients of release 4 paid operation
// and reference under idText, whose letter case matters. operation is as in AttachDetails.
func DeriveRelease4Key(idText string, operation protocol.Operation, reference string) protocol.IdempotencyKey {
	return record.DeriveRelease4Key(idText, operation.Format().Kind, codec.Encode(operation), reference)
}

// BuildOperation returns the transfer, mint, burn or settlement of p without its details, or nil for another kind.
func (p Payment) BuildOperation() protocol.Operation {
	switch p.Kind {
	case "transfer":
		return protocol.Transfer{To: *p.Legs[0].To, Asset: p.Legs[0].Asset, Amount: p.Legs[0].Amount}
	case "mint":
		return protocol.Mint{To: *p.Legs[0].To, Asset: p.Legs[0].Asset, Amount: p.Legs[0].Amount}
	case "burn":
		return protocol.Burn{Asset: p.Legs[0].Asset, Amount: p.Legs[0].Amount}
	case "settlement":
		var legs []settlement.Leg
		for _, leg := range p.Legs {
			legs = append(legs, settlement.Leg{From: *leg.From, To: *leg.To, Asset: leg.Asset, Amount: leg.Amount})
		}
		return settlement.Settlement{Legs: legs}
	default:
		return nil
	}
}

// HasRelease4ID reports whether release 4 derived the key of p from idText: as it is, in lower case or in upper case.
func (p Payment) HasRelease4ID(idText string) bool {
	operation := p.BuildOperation()
	return operation != nil && slices.ContainsFunc([]string{idText, strings.ToLower(idText), strings.ToUpper(idText)}, func(text string) bool {
		return DeriveRelease4Key(text, operation, p.Reference) == p.Key
	})
}

// PrefersRelease4Key reports whether the status of a payment is that of its key of release 4, and
// not that of its ID's key. A cancel of either key never hides a payment under the other.
// To select the key that a cancel must carry, pass keyed.StatusCanceled as idStatus.
func PrefersRelease4Key(release4Status, idStatus keyed.Status) bool {
	return release4Status == keyed.StatusConsumed || release4Status == keyed.StatusCanceled && idStatus == keyed.StatusOpen
}
