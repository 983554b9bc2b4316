package csvfile

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"

	"nerova.example/ledger/protocol"
)

const withheldWords = `rejected|cancell?ed|declined|denied|refused|void|voided|revoked|reversed|deleted|blocked|stopped|suspended|` +
	`on.hold|do.not.pay|not.approved|unapproved|already.paid|rjct|canc|storniert|abgelehnt|gesperrt|annulée?|rejetée?|(cancel|rechaz|anul)ad[oa]`

var (
	// These match normalized column names.
	currencyNamePattern = regexp.MustCompile(`currency|ccy|^curr?$|währung|devise|divisa|moneda`)
	amountNamePattern   = regexp.MustCompile(`amount|amt|(pay|payable|payout|net|gross|total|sum|value|salary|wages?)$`)
	// identifierNamePattern matches a name whose last word shows that its integers are no amounts.
	identifierNamePattern = regexp.MustCompile(`(\p{Ll}I[Dd]|#|(?i:number|nummer|nr|code|date|` +
		`(^|\PL)(id|no|num|index|line|row|year|month|week|period|employee|customer|vendor|supplier|department|cent(er|re)|zip|phone)))\.?$`)

	debitPattern  = regexp.MustCompile(`(?i)^(d|dr|dbit|debit|s|soll)$`)
	creditPattern = regexp.MustCompile(`(?i)^(c|cr|crdt|credit|h|haben)$`)

	// statusNamePattern matches the normalized name of a column that may withhold a row.
	statusNamePattern = regexp.MustCompile(`status|statut|stato|estado|state$|approv|decision|result|action$|freigabe`)
	// withheldPattern matches a status that says that the row is not, or no longer, to be paid.
	withheldPattern = regexp.MustCompile(`(?i)(^|\PL)(` + withheldWords + `|reject|cancel|hold|held|draft|failed|returned|paid|settled|bezahlt)($|\PL)`)
	// unpaidPattern takes precedence over withheldPattern.
	unpaidPattern = regexp.MustCompile(`(?i)^(not|not.yet|to.be|nicht).(paid|settled|bezahlt)$`)
	// withheldCellPattern matches a cell that is such a status in a column of any name.
	withheldCellPattern = regexp.MustCompile(`(?i)^(` + withheldWords + `)$`)
)

// unknownColumn detects that a column which the reader does not use is a second
// reading of the recipient, the asset or the amount. The values decide, so the
// column may have any name. Most of them must be of one kind, because a single
// BOB among names is not a currency.
type unknownColumn struct {
	index int
	name  string
	// holdsCurrencies makes any text a currency, and holdsAmounts any integer an amount.
	holdsCurrencies, holdsAmounts bool
	filledCount                   int
	// counterCount cells hold the row's ordinal, counted from firstOrdinal.
	counterCount, firstOrdinal int
	debitCount, creditCount    int
	holdsStatuses              bool
	// withheldCell is the first status against paying its row, at withheldLine.
	withheldCell string
	withheldLine int
	// readings is indexed by the column that the values resemble.
	readings [columnAsset + 1]struct {
		cellCount int
		// conflictCell is the first cell that differs from its row, at conflictLine.
		conflictCell string
		conflictLine int
	}
}

// newUnknownColumn treats integers as amounts unless name denotes an identifier, and always if isAmountUncertain.
func newUnknownColumn(index int, name string, isAmountUncertain bool) unknownColumn {
	return unknownColumn{
		index: index, name: name, holdsCurrencies: currencyNamePattern.MatchString(normalizeName(name)),
		holdsStatuses: statusNamePattern.MatchString(normalizeName(name)),
		holdsAmounts:  isAmountUncertain || amountNamePattern.MatchString(normalizeName(name)) || !identifierNamePattern.MatchString(name),
	}
}

func (c *unknownColumn) addRow(cells []string, row Row, asset protocol.Asset, codes assetIndex, decimalSeparator string) {
	if strings.Trim(cells[c.index], "-") == "" {
		return
	}
	cell := cells[c.index]
	c.filledCount++
	if c.withheldLine == 0 && c.isWithheld(cell) {
		c.withheldCell, c.withheldLine = cell, row.Line
	}
	addReading := func(kind column, matchesRow bool) {
		reading := &c.readings[kind]
		if reading.cellCount++; !matchesRow && reading.conflictLine == 0 {
			reading.conflictCell, reading.conflictLine = cell, row.Line
		}
	}
	if c.filledCount == 1 && cell != "0" {
		c.firstOrdinal = 1
	}
	if cell == strconv.Itoa(c.firstOrdinal+c.filledCount-1) {
		c.counterCount++
	}
	magnitude := strings.Trim(cell, "+-\u2212() ")
	number, unit := codes.cutUnit(magnitude)
	switch {
	case c.holdsCurrencies || codes.isCurrency(cell):
		addReading(columnAsset, isUnitOf(asset, cell))
	case isAddress(cell):
		addReading(columnAddress, strings.EqualFold(cell, row.Address.String()))
	case isNumber(number):
		// A spreadsheet saves 900.00 as 900, so one fraction marks the whole column.
		c.holdsAmounts = c.holdsAmounts || unit != "" || strings.ContainsAny(number, ".,")
		amount, err := parseAmount(number, asset.Scale, decimalSeparator)
		addReading(columnAmount, err == nil && amount == row.Amount && magnitude == cell && (unit == "" || isUnitOf(asset, unit)))
	case debitPattern.MatchString(cell):
		c.debitCount++
	case creditPattern.MatchString(cell):
		c.creditCount++
	}
}

func (c *unknownColumn) isWithheld(cell string) bool {
	if c.holdsStatuses {
		return withheldPattern.MatchString(cell) && !unpaidPattern.MatchString(cell)
	}
	return withheldCellPattern.MatchString(cell)
}

// checkStatuses is called after the last row of a file of payments.
func (c *unknownColumn) checkStatuses() error {
	if c.withheldLine == 0 {
		return nil
	}
	return fmt.Errorf("line %d: column %.80q has %.80q, so the row may not be meant to be paid: remove such rows, or pass --ignore-column %.80[2]q to pay them",
		c.withheldLine, c.name, c.withheldCell)
}

// checkReadings is called after the last row.
func (c *unknownColumn) checkReadings() error {
	holdsAmounts := c.holdsAmounts && (c.counterCount < c.filledCount || amountNamePattern.MatchString(normalizeName(c.name)))
	for kind, meaning := range [...]string{columnAddress: "address", columnAmount: "amount", columnAsset: "asset"} {
		reading := c.readings[kind]
		if reading.conflictLine != 0 && 2*reading.cellCount > c.filledCount && (column(kind) != columnAmount || holdsAmounts) {
			return fmt.Errorf("line %d: column %.80q has %.80q, which may be the intended %s: remove the column that does not apply, or pass --ignore-column %.80[2]q",
				reading.conflictLine, c.name, reading.conflictCell, meaning)
		}
	}
	if c.debitCount > 0 && c.creditCount > 0 && c.debitCount+c.creditCount == c.filledCount {
		return fmt.Errorf("column %.80q marks %d rows as debits and %d as credits: remove the rows that do not apply, or pass --ignore-column %.80[1]q",
			c.name, c.debitCount, c.creditCount)
	}
	return nil
}
