package csvfile

import (
	"regexp"
	"slices"
	"strings"

	"nerova.example/ledger/protocol"
)

// A unit can be written like a name, as in "Payroll 2027 Grand", so no list of units is complete.
// A title therefore passes only if all of its words are known. journal/csv-ambiguous-amounts.md has the alternatives.
var (
	// titleTokenPattern matches a timestamp, a word with its numeric suffixes, or a character other than a space or plain punctuation.
	titleTokenPattern = regexp.MustCompile(`[0-9-]{10}T[0-9:.]+(?:Z|[+-][0-9:]+)?|[\pL\pM\pN]+(?:[.,:/'’-][0-9]+)*|[^\s\pZ\p{Pd}.,:;/'’"“”()\[\]&#_=|]`)
	// dateOrCountPattern matches 17, 1st, 2027-01-05, 10:30 and Q1, in lower case.
	dateOrCountPattern = regexp.MustCompile(`^((q|h|w|cw|fy)?[0-9]+([.,:/'’-][0-9]+)*(st|nd|rd|th|am|pm)?|[0-9-]{10}t.*)$`)
	// powerOfTenPattern matches 000, 1,000, 1000th, 0.01 and 1/100.
	powerOfTenPattern = regexp.MustCompile(`^\pL*(0{3,}|(1[/:])?(10{2,}|[01]+([.,'’]000)+)([.,]0+)?|0[.,]0*1)\pL*$`)
	yearPattern       = regexp.MustCompile(`(^|[^0-9])20[0-9]{2}($|[^0-9])`)
	// harmlessWords say what a file lists, for whom, or when. None of them states a unit.
	harmlessWords = strings.Fields(`
		account accounts amount amounts annual approved balance balances bank batch bonus bonuses confidential contractor contractors
		created creditors currency customer customers daily data date department details disbursements dividend dividends due employee
		employees end ending expense expenses export exported fees figures file final finance generated internal invoice invoices legs list
		month monthly no number opening order orders outgoing overview page pay payable payables payer payment payments payout payouts
		payroll period prepared printed quarter quarterly refunds region regions reimbursements remittance rent report run salaries salary
		schedule settlement settlements sheet staff summary supplier suppliers table time total transfer transfers treasury value values
		vendor vendors wages week weekly year
		january february march april may june july august september october november december jan feb mar apr jun jul aug sep sept oct nov dec
		monday tuesday wednesday thursday friday saturday sunday am pm utc
		all and are as at by for from in of on our the to`)
)

// findUnknownWord returns the first word of title that is not known to leave the unit of the amounts unchanged, or "".
func (t *table) findUnknownWord(title string) string {
	var previous string
	for _, word := range titleTokenPattern.FindAllString(title, -1) {
		if !t.isHarmlessWord(word, strings.EqualFold(previous, "in")) {
			return word
		}
		previous = word
	}
	return ""
}

// isHarmlessWord accepts only a date as the number that follows "in", because "in 10 EUR" states a unit.
func (t *table) isHarmlessWord(word string, followsIn bool) bool {
	switch lowerCase := strings.ToLower(word); {
	case dateOrCountPattern.MatchString(lowerCase):
		return !powerOfTenPattern.MatchString(word) && (!followsIn || yearPattern.MatchString(word) || !isDigits(word[:1]))
	case isCurrencySymbol(word):
		return slices.ContainsFunc(t.options.Assets, func(asset protocol.Asset) bool { return isUnitOf(asset, word) })
	case t.isCurrencyInTitle(word):
		// Markets write a minor unit with a final lower-case letter, as in GBp.
		return word == strings.ToUpper(word) || word[1:] == lowerCase[1:]
	default:
		return isAddress(word) || slices.Contains(harmlessWords, lowerCase)
	}
}
