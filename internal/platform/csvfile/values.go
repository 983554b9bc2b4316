package csvfile

import (
	"fmt"
	"regexp"
	"strings"
	"unicode"
	"unicode/utf8"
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

// numberFormat requires that all amounts of a file have the same decimal separator.
type numberFormat struct {
	// option is Options.DecimalSeparator.
	option string
	// example is the first amount that is valid with only one separator, at exampleLine.
	example, separator string
	exampleLine        int
}

func (f *numberFormat) checkSeparator(separator, text string, line int) error {
	if f.separator == "" {
		f.example, f.separator, f.exampleLine = text, separator, line
	} else if f.separator != separator {
		return fmt.Errorf("amount %q has another number format than %q in line %d: use one decimal separator, and check that the file is not truncated",
			text, f.example, f.exampleLine)
	}
	return nil
}

// parseNumber reads text with each decimal separator that is allowed, and
// requires that the valid readings agree. Neither the scale nor other rows
// decide: 1.234 in a currency of two decimals may be an unrounded formula result.
func (f *numberFormat) parseNumber(text string, line int) (normalized string, err error) {
	pointText, isPointValid := normalizeNumber(text, ".", ",")
	commaText, isCommaValid := normalizeNumber(text, ",", ".")
	isPointValid, isCommaValid = isPointValid && f.option != ",", isCommaValid && f.option != "."
	var cause string
	switch {
	case isPointValid && isCommaValid && pointText == commaText:
		return pointText, nil
	case isPointValid && isCommaValid:
		cause = fmt.Sprintf("is %s with a decimal point and %s with a decimal comma: set --decimal-separator", pointText, commaText)
	case isPointValid:
		return pointText, f.checkSeparator(".", text, line)
	case isCommaValid:
		return commaText, f.checkSeparator(",", text, line)
	case exponentPattern.MatchString(text):
		cause = "has an exponent and may be rounded: save the column with all its digits"
	case f.option != "":
		cause = fmt.Sprintf("is not an unsigned number with the decimal separator %q", f.option)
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

// isConvertedWord runs for every cell of an output, so it skips the pattern for the starts that it cannot match.
func isConvertedWord(text string) bool {
	const starts = "tru fal jan feb mar apr may jun jul aug sep oct nov dec"
	return len(text) > 3 && strings.Contains(starts, strings.ToLower(text[:3])) && convertedWordPattern.MatchString(text)
}

// EscapeText prefixes an apostrophe to text that a spreadsheet would evaluate
// as a formula or convert to a number.
func EscapeText(text string) string {
	first, _ := utf8.DecodeRuneInString(text)
	if text != "" && (!unicode.IsLetter(first) || isConvertedWord(text)) {
		text = "'" + text
	}
	return EscapeFormulas(text)
}

// EscapeFormulas is EscapeText without the protection of numbers and dates.
func EscapeFormulas(text string) string {
	if !strings.ContainsAny(text, ";\t\r\n") && strings.IndexAny(text, ` "-=+@`) != 0 {
		return text
	}
	return formulaPattern.ReplaceAllString(text, "$1'$2")
}

// formulaPattern also matches what becomes a formula if the spreadsheet
// splits cells at another separator than the comma.
var formulaPattern = regexp.MustCompile(`(^|[;\t\r\n])([ "]*[-=+@])`)
