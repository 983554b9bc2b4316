package batch

import (
	"crypto/sha256"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/text/unicode/norm"

	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
)

// This file is the key derivation of release 4, and is frozen.

// newKeyAssigner returns a function that gives identical rows consecutive keys of one series.
func newKeyAssigner(label string) func(instruction) protocol.IdempotencyKey {
	counts := map[protocol.Series]uint64{}
	return func(i instruction) protocol.IdempotencyKey {
		w := append(make(codec.Writer, 0, 128), "nerova/payment-row"...)
		w.ShortBytes([]byte(label))
		i.reference = normalizeReference(i.reference)
		i.writeContents(&w)
		digest := sha256.Sum256(w)
		series := protocol.Series(digest[:])
		counts[series]++
		return protocol.IdempotencyKey{Series: series, Index: counts[series] - 1}
	}
}

var (
	// numberPattern captures the significant digits of the integer and of the fraction.
	numberPattern = regexp.MustCompile(`^\+?0*([0-9]+)(?:[.,]([0-9]*?)0*)?$`)
	// dottedMonthPattern matches the numbers that are also a month and a year.
	dottedMonthPattern = regexp.MustCompile(`^[0-9]{1,2}\.20[0-9]{2}$`)
	// datePattern captures two or three fields of a date, the hour and the minute.
	datePattern = regexp.MustCompile(strings.ReplaceAll(
		`^FIELD[-/., ]+FIELD(?:[-/., ]+FIELD)?(?:[ T]([0-9]{1,2}):([0-9]{2})(?::[0-9]{2})?(?: [AP]M)?)?$`,
		"FIELD", `([0-9]{1,2}|(?:19|20)[0-9]{2}|\pL{3,9})`))
	// monthNames has the English and German names, which spreadsheets also abbreviate.
	monthNames = [...]string{
		" JANUARY", " FEBRUARY", " MARCH MÄRZ MRZ", " APRIL", " MAY MAI", " JUNE JUNI", " JULY JULI",
		" AUGUST", " SEPTEMBER", " OCTOBER OKTOBER", " NOVEMBER", " DECEMBER DEZEMBER",
	}
)

// normalizeReference removes the differences that saving a copy introduces: the apostrophe
// that marks text, white space, letter case, and the spelling of an accent, a number or a date.
func normalizeReference(reference string) string {
	reference = strings.ToUpper(norm.NFC.String(strings.Join(strings.Fields(strings.TrimPrefix(reference, "'")), " ")))
	if match := numberPattern.FindStringSubmatch(reference); match != nil && !dottedMonthPattern.MatchString(reference) {
		return strings.TrimSuffix(match[1]+"."+match[2], ".")
	}
	if date, isDate := normalizeDate(reference); isDate {
		return date
	}
	return reference
}

// normalizeDate sorts the fields and omits the century, because the spreadsheet's locale
// decides both. Two dates can thus be equal, which is reported instead of paid twice.
// Its result has lower-case letters, unlike any other normalized reference.
func normalizeDate(reference string) (date string, isDate bool) {
	match := datePattern.FindStringSubmatch(reference)
	if match == nil {
		return "", false
	}
	fields, hasMonth := make([]int, 3), false
	for index := range fields {
		if fields[index], isDate = parseDateField(match[1+index]); !isDate {
			return "", false
		}
		hasMonth = hasMonth || (match[1+index] != "" && fields[index] >= 1 && fields[index] <= len(monthNames))
	}
	slices.Sort(fields)
	// An absent time is midnight.
	hour, _ := strconv.Atoi(match[4])
	minute, _ := strconv.Atoi(match[5])
	return fmt.Sprintf("date %d-%d-%d %d:%d", fields[0], fields[1], fields[2], hour%12, minute), hasMonth
}

func parseDateField(text string) (value int, isValid bool) {
	if text == "" {
		return 1, true // A month without a day becomes its first day.
	} else if number, err := strconv.Atoi(text); err == nil {
		return number % 100, true
	}
	index := slices.IndexFunc(monthNames[:], func(names string) bool { return strings.Contains(names, " "+text) })
	return index + 1, index >= 0
}
