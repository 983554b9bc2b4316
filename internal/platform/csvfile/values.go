package csvfile

import (
	"fmt"
	"regexp"
	"strings"
	"unicode"
	"unicode/utf8"

	"nerova.example/ledger/protocol"
)

const (
	maxAmountSize = 128
	// groupSeparators have the same meaning in every locale.
	groupSeparators = " \u00a0\u202f'\u2019"
)

var (
	exponentPattern = regexp.MustCompile(`^[0-9.,]+[eE][+-]?[0-9]+$`)
	// groupedIntegerPattern matches 1_234_567 and the Indian 12_34_567.
	groupedIntegerPattern = regexp.MustCompile(`^[1-9]([0-9]{0,2}(_[0-9]{3})*|[0-9]?(_[0-9]{2})+)_[0-9]{3}$`)
)

func parseAmount(text string, scale uint8, decimalSeparator string) (protocol.Amount, error) {
	number, err := parseNumber(text, decimalSeparator)
	if err != nil {
		return protocol.Amount{}, err
	}
	return protocol.ParseDecimal(number, scale)
}

// parseNumber reads text with each decimal separator that is allowed, and
// requires that the valid readings agree. Neither the scale nor other rows
// decide: 1.234 in a currency of two decimals may be an unrounded formula result.
func parseNumber(text, decimalSeparator string) (normalized string, err error) {
	pointText, isPointValid := normalizeNumber(text, ".", ",")
	commaText, isCommaValid := normalizeNumber(text, ",", ".")
	isPointValid, isCommaValid = isPointValid && decimalSeparator != ",", isCommaValid && decimalSeparator != "."
	var cause string
	switch {
	case isPointValid && isCommaValid && pointText != commaText:
		cause = fmt.Sprintf("is %s with a decimal point and %s with a decimal comma: set --decimal-separator", pointText, commaText)
	case isPointValid:
		return pointText, nil
	case isCommaValid:
		return commaText, nil
	case exponentPattern.MatchString(text):
		cause = "has an exponent and may be rounded: save the column with all its digits"
	case decimalSeparator != "":
		cause = fmt.Sprintf("is not an unsigned number with the decimal separator %q", decimalSeparator)
	default:
		cause = "is not an unsigned number such as 1234.50"
	}
	return "", fmt.Errorf("amount %.80q %s", text, cause)
}

// normalizeNumber returns text with a decimal point, and without group
// separators or trailing zeros in the fraction.
func normalizeNumber(text, decimalSeparator, groupSeparator string) (normalized string, isValid bool) {
	integer, fraction, hasFraction := strings.Cut(text, decimalSeparator)
	if len(text) > maxAmountSize || (hasFraction && !isDigits(fraction)) {
		return "", false
	}
	if index := strings.IndexAny(integer, groupSeparator+groupSeparators); index >= 0 {
		separator, _ := utf8.DecodeRuneInString(integer[index:])
		if !groupedIntegerPattern.MatchString(strings.ReplaceAll(integer, string(separator), "_")) {
			return "", false
		}
		integer = strings.ReplaceAll(integer, string(separator), "")
	}
	if integer == "" && hasFraction {
		integer = "0"
	}
	return strings.TrimSuffix(integer+"."+strings.TrimRight(fraction, "0"), "."), isDigits(integer)
}

func isDigits(text string) bool { return text != "" && strings.Trim(text, "0123456789") == "" }

func isNumber(text string) bool {
	_, isPointValid := normalizeNumber(text, ".", ",")
	_, isCommaValid := normalizeNumber(text, ",", ".")
	return isPointValid || isCommaValid
}

// convertedWordPattern matches text that starts with a letter and that a
// spreadsheet still converts, to a date or a Boolean.
var convertedWordPattern = regexp.MustCompile(`(?i)^(true|false|(jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)[a-z]*[-/., 0-9]+)$`)

// EscapeText prefixes an apostrophe to text that a spreadsheet would evaluate
// as a formula or convert to a number.
func EscapeText(text string) string {
	first, _ := utf8.DecodeRuneInString(text)
	if text != "" && (!unicode.IsLetter(first) || convertedWordPattern.MatchString(text)) {
		text = "'" + text
	}
	return embeddedFormulaPattern.ReplaceAllString(text, "$1'$2")
}

// embeddedFormulaPattern matches what becomes a formula if the spreadsheet
// splits cells at another separator than the comma.
var embeddedFormulaPattern = regexp.MustCompile(`([;\t\r\n])([ "]*[-=+@])`)
