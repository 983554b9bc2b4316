package csvfile

import (
	"fmt"
	"regexp"
	"strings"

	"nerova.example/ledger/protocol"
)

// The patterns match normalized column names.
var (
	currencyNamePattern = regexp.MustCompile(`currency|ccy`)
	amountNamePattern   = regexp.MustCompile(`amount|amt|(pay|payable|payout|net|gross|total|sum|value|salary|wages?)$`)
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
	// readings is indexed by the column that the values resemble.
	readings [columnAsset + 1]struct {
		cellCount int
		// conflictCell is the first cell that differs from its row, at conflictLine.
		conflictCell string
		conflictLine int
	}
}

// newUnknownColumn treats all numbers as amounts if isAmountUncertain.
func newUnknownColumn(index int, name string, isAmountUncertain bool) unknownColumn {
	return unknownColumn{
		index: index, name: name, holdsCurrencies: currencyNamePattern.MatchString(normalizeName(name)),
		holdsAmounts: isAmountUncertain || amountNamePattern.MatchString(normalizeName(name)),
	}
}

func (c *unknownColumn) addRow(cells []string, row Row, asset protocol.Asset, codes assetIndex, decimalSeparator string) {
	if strings.Trim(cells[c.index], "-") == "" {
		return
	}
	cell := cells[c.index]
	c.filledCount++
	addReading := func(kind column, matchesRow bool) {
		reading := &c.readings[kind]
		if reading.cellCount++; !matchesRow && reading.conflictLine == 0 {
			reading.conflictCell, reading.conflictLine = cell, row.Line
		}
	}
	number, unit := codes.cutUnit(cell)
	switch {
	case isAddress(cell):
		addReading(columnAddress, strings.EqualFold(cell, row.Address.String()))
	case isNumber(number):
		// A spreadsheet saves 900.00 as 900, so one fraction marks the whole column.
		c.holdsAmounts = c.holdsAmounts || unit != "" || strings.ContainsAny(number, ".,")
		amount, err := parseAmount(number, asset.Scale, decimalSeparator)
		addReading(columnAmount, err == nil && amount == row.Amount && (unit == "" || isUnitOf(asset, unit)))
	case c.holdsCurrencies || codes.isCurrency(cell):
		addReading(columnAsset, isUnitOf(asset, cell))
	}
}

// checkReadings is called after the last row.
func (c *unknownColumn) checkReadings() error {
	for kind, meaning := range [...]string{columnAddress: "address", columnAmount: "amount", columnAsset: "asset"} {
		reading := c.readings[kind]
		if reading.conflictLine != 0 && 2*reading.cellCount > c.filledCount && (column(kind) != columnAmount || c.holdsAmounts) {
			return fmt.Errorf("line %d: column %.80q has %.80q, which may be the intended %s: remove the column that does not apply, or pass --ignore-column %.80[2]q",
				reading.conflictLine, c.name, reading.conflictCell, meaning)
		}
	}
	return nil
}
