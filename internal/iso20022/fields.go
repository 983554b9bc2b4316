package iso20022

import (
	"cmp"
	"regexp"
	"strings"
	"time"
	"unicode/utf8"

	"nerova.example/ledger/protocol"
)

const (
	maxIdentifierLength = 35
	// maxAmountDigits and sumScale are the totalDigits and the greatest fractionDigits of the schemas' numbers.
	maxAmountDigits = 18
	sumScale        = 17
)

var (
	uetrPattern     = regexp.MustCompile(`^[a-f0-9]{8}-[a-f0-9]{4}-4[a-f0-9]{3}-[89ab][a-f0-9]{3}-[a-f0-9]{12}$`)
	currencyPattern = regexp.MustCompile(`^[A-Z]{3}$`)
	codePattern     = regexp.MustCompile(`^[A-Z0-9]{1,4}$`)
)

// fieldReader reads the values of elements, which may be nil. It keeps the first error.
type fieldReader struct {
	rejection *Reason
	// zone applies to dates and times without one.
	zone *time.Location
}

func (f *fieldReader) failf(code, format string, arguments ...any) {
	if f.rejection == nil {
		f.rejection = NewReason(code, format, arguments...)
	}
}

// findElement returns the descendant at path, or nil. A repeated element is an error, because either might be meant.
func (f *fieldReader) findElement(parent *element, path ...string) *element {
	for _, name := range path {
		if parent == nil {
			return nil
		}
		var found *element
		for _, child := range parent.children {
			if child.name == name && found != nil {
				f.failf(CodeFormat, "%s has more than one %s", parent.name, name)
			} else if child.name == name {
				found = child
			}
		}
		parent = found
	}
	return parent
}

// readText returns "" for an absent element.
func (f *fieldReader) readText(parent *element, path ...string) string {
	found := f.findElement(parent, path...)
	if found == nil {
		return ""
	} else if len(found.children) > 0 {
		f.failf(CodeFormat, "%s contains the element %.40s, expected only text", found.name, found.children[0].name)
	}
	return found.text
}

func (f *fieldReader) readIdentifier(parent *element, path ...string) string {
	text := f.readText(parent, path...)
	if length := utf8.RuneCountInString(text); length > maxIdentifierLength {
		f.failf(CodeFormat, "%s %.40q has %d characters, maximum is %d", path[len(path)-1], text, length, maxIdentifierLength)
		return ""
	}
	return text
}

// readReferences reads the children whose names have prefix, which is "" or "Orgnl".
func (f *fieldReader) readReferences(parent *element, prefix string) References {
	references := References{
		InstructionID: f.readIdentifier(parent, prefix+"InstrId"), EndToEndID: f.readIdentifier(parent, prefix+"EndToEndId"),
		TransactionID: f.readIdentifier(parent, prefix+"TxId"), UETR: strings.ToLower(f.readText(parent, prefix+"UETR")),
	}
	if references.UETR != "" && !uetrPattern.MatchString(references.UETR) {
		f.failf(CodeFormat, "%sUETR %.40q is not a UUID of version 4", prefix, references.UETR)
	}
	return references
}

// normalizeDecimal returns an unsigned xs:decimal without its optional characters.
func normalizeDecimal(text string) (_ string, isValid bool) {
	integer, fraction, _ := strings.Cut(strings.TrimPrefix(text, "+"), ".")
	if digits := integer + fraction; digits == "" || strings.Trim(digits, "0123456789") != "" {
		return "", false
	}
	integer, fraction = strings.TrimLeft(integer, "0"), strings.TrimRight(fraction, "0")
	isValid = len(integer)+len(fraction) <= maxAmountDigits && len(fraction) <= sumScale
	if integer = cmp.Or(integer, "0"); fraction == "" {
		return integer, isValid
	}
	return integer + "." + fraction, isValid
}

// readDecimal returns "" if number is nil or invalid.
func (f *fieldReader) readDecimal(number *element) string {
	if number == nil {
		return ""
	}
	normalized, isValid := normalizeDecimal(f.readText(number))
	if !isValid {
		f.failf(CodeInvalidAmount, "%s is %.40q, expected at most %d digits with an optional decimal point", number.name, number.text, maxAmountDigits)
		return ""
	}
	return normalized
}

func (f *fieldReader) readMoney(amount *element) Money {
	if amount == nil {
		return Money{}
	} else if !currencyPattern.MatchString(amount.currency) {
		f.failf(CodeCurrency, "the attribute Ccy of %s is %.40q, expected three letters", amount.name, amount.currency)
	}
	return Money{f.readDecimal(amount), amount.currency}
}

// scaleDecimal converts a result of readDecimal to units of 10^-sumScale. "" becomes 0.
func scaleDecimal(decimal string) protocol.Amount {
	scaled, _ := protocol.ParseDecimal(decimal, sumScale)
	return scaled
}

// formatSum is the inverse of scaleDecimal.
func formatSum(sum protocol.Amount) string {
	return strings.TrimSuffix(strings.TrimRight(sum.FormatDecimal(sumScale), "0"), ".")
}

// SumByCurrency returns the decimal sum in each currency of transactions, which belong to one message.
func SumByCurrency(transactions []*Transaction) map[string]string {
	sums, texts := map[string]protocol.Amount{}, map[string]string{}
	for _, transaction := range transactions {
		sums[transaction.Currency], _ = sums[transaction.Currency].Add(scaleDecimal(transaction.Amount)) // ReadMessage has checked the total.
	}
	for currency, sum := range sums {
		texts[currency] = formatSum(sum)
	}
	return texts
}

// parseTime parses an xs:dateTime or an xs:date.
func parseTime(text string, zone *time.Location) (_ time.Time, isValid bool) {
	layout := time.DateOnly
	if strings.Contains(text, "T") {
		layout = "2006-01-02T15:04:05"
	}
	parsed, err := time.ParseInLocation(layout, text, zone)
	if err != nil {
		parsed, err = time.Parse(layout+"Z07:00", text)
	}
	const maxOffsetSeconds = 14 * 60 * 60
	_, offset := parsed.Zone()
	return parsed, err == nil && max(offset, -offset) <= maxOffsetSeconds
}

// readDate reads a date, or a choice of Dt and DtTm. day is the date as the message states it. Both are zero if date is nil.
func (f *fieldReader) readDate(date *element) (start time.Time, day string) {
	if date == nil {
		return time.Time{}, ""
	}
	text := date.text
	if len(date.children) > 0 {
		text += f.readText(date, "Dt") + f.readText(date, "DtTm")
	}
	start, isValid := parseTime(text, f.zone)
	if !isValid {
		f.failf(CodeFormat, "%s is %.40q, expected a date such as 2027-01-08", date.name, text)
	}
	return start, start.Format(time.DateOnly)
}

// readReasonCode returns the first code below the children of parent with name. Other text may name a person, so it stays off the ledger.
func (f *fieldReader) readReasonCode(parent *element, name string) string {
	if parent == nil {
		return ""
	}
	for _, child := range parent.children {
		if child.name != name {
			continue
		}
		if code := strings.ToUpper(f.readText(child, "Rsn", "Cd")); codePattern.MatchString(code) {
			return code
		}
	}
	return ""
}
