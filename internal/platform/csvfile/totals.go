package csvfile

import (
	"errors"
	"fmt"
	"maps"
	"math/big"
	"regexp"
	"slices"
	"strings"

	"nerova.example/ledger/protocol"
)

// totalLabelPattern captures the prefix of a subtotal and the asset in a label such as "Total (EUR):".
var totalLabelPattern = regexp.MustCompile(`(?i)^(?:grand |(sub)[ -]?)?(?:totals?|sum)(?: amount)?(?: \(?([\w.-]+)\)?)? ?:?$`)

// totalLabelStarts has the first three letters of each match of totalLabelPattern.
var totalLabelStarts = []string{"gra", "sub", "sum", "tot"}

// totalRow is a row that states a sum instead of a payment.
type totalRow struct {
	line       int
	isSubtotal bool
	// asset is nil if the row sums the whole column, as a spreadsheet does.
	asset *protocol.AssetID
	// sum has a decimal point and no trailing zeros in its fraction.
	sum string
}

// findTotalLabel returns the submatches of totalLabelPattern, or nil for any other row.
func findTotalLabel(cells []string, addressCell string) []string {
	if len(addressCell) > protocol.HashSize {
		return nil
	} else if addressCell != "" {
		return totalLabelPattern.FindStringSubmatch(addressCell)
	}
	if index := slices.IndexFunc(cells, totalLabelPattern.MatchString); index >= 0 {
		return totalLabelPattern.FindStringSubmatch(cells[index])
	}
	return nil
}

// isTotalLabel reports whether cell or its first one or two words are a total's label.
// It runs for every cell, so it skips the pattern for text that is long or has another start.
func isTotalLabel(cell string) bool {
	if len(cell) < 3 || !slices.ContainsFunc(totalLabelStarts, func(start string) bool { return strings.EqualFold(cell[:3], start) }) {
		return false
	}
	isLabel := func(text string) bool { return len(text) <= protocol.HashSize && totalLabelPattern.MatchString(text) }
	firstWord, rest, hasMoreWords := strings.Cut(cell, " ")
	secondWord, _, _ := strings.Cut(rest, " ")
	return isLabel(cell) || hasMoreWords && (isLabel(firstWord) || isLabel(firstWord+" "+secondWord))
}

var errTotalWithAddress = errors.New("the row is either a total or a payment, because it has a total's label and amount, but also an address: " +
	"remove that address, or pass the sum of all rows in --expect-total to pay it")

type assetSums map[protocol.AssetID]protocol.Amount

// selectAsset returns all sums if asset is nil.
func (s assetSums) selectAsset(asset *protocol.AssetID) assetSums {
	if asset == nil {
		return s
	}
	return assetSums{*asset: s[*asset]}
}

// formatSum adds the displayed amounts, in the form of totalRow.sum.
func (s assetSums) formatSum(assets []protocol.Asset) string {
	var sum big.Rat
	for id, amount := range s {
		value, _ := new(big.Rat).SetString(amount.FormatDecimal(assets[id].Scale))
		sum.Add(&sum, value)
	}
	return strings.TrimSuffix(strings.TrimRight(sum.FloatString(protocol.MaxAssetScale), "0"), ".")
}

// controlTotals compares the rows with the file's total rows and with the caller's expectations.
type controlTotals struct {
	assets   []protocol.Asset
	rowCount int
	// sectionSums covers the rows below the last total row of each asset.
	sums, sectionSums assetSums
	// leadingTotals precede all rows and cover the whole file.
	leadingTotals []totalRow
	// lastTotalLines has the line of the last row that stated each asset's total.
	lastTotalLines map[protocol.AssetID]int
	// firstLabeledRow is the first payment with a label such as "Total", which can be a name too.
	firstLabeledRow Row
	labeledRowCount int
}

func newControlTotals(assets []protocol.Asset) controlTotals {
	return controlTotals{assets: assets, sums: assetSums{}, sectionSums: assetSums{}, lastTotalLines: map[protocol.AssetID]int{}}
}

func (c *controlTotals) addRow(row Row) error {
	sum, isInRange := c.sums[row.Asset].Add(row.Amount)
	if !isInRange {
		return fmt.Errorf("the sum of the amounts in %s exceeds 128 bits", c.assets[row.Asset].Code)
	}
	c.rowCount++
	c.sums[row.Asset] = sum
	c.sectionSums[row.Asset], _ = c.sectionSums[row.Asset].Add(row.Amount)
	return nil
}

// addLabeledRow precedes addRow for a payment with a total's label. It rejects one that
// sums the rows above it, unless all of those have such a label too.
func (c *controlTotals) addLabeledRow(row Row) error {
	if c.labeledRowCount++; c.labeledRowCount == 1 {
		c.firstLabeledRow = row
	}
	if c.labeledRowCount <= c.rowCount && (row.Amount == c.sums[row.Asset] || row.Amount == c.sectionSums[row.Asset]) {
		return errTotalWithAddress
	}
	return nil
}

// addTotalRow accepts the sum of all rows above, or of those since the previous total.
func (c *controlTotals) addTotalRow(total totalRow) error {
	if c.rowCount == 0 && len(c.leadingTotals) <= len(c.assets) {
		c.leadingTotals = append(c.leadingTotals, total)
		return nil
	}
	sums := c.sums.selectAsset(total.asset)
	sectionSum := c.sectionSums.selectAsset(total.asset).formatSum(c.assets)
	if total.sum != sectionSum && total.sum != sums.formatSum(c.assets) {
		return fmt.Errorf("total is %s, but the rows above it sum to %s", total.sum, sums.formatSum(c.assets))
	}
	for id := range sums {
		if delete(c.sectionSums, id); !total.isSubtotal {
			c.lastTotalLines[id] = total.line
		}
	}
	return nil
}

// checkTotalRows is called after the last row.
func (c *controlTotals) checkTotalRows() error {
	if row := c.firstLabeledRow; c.labeledRowCount > 0 && c.labeledRowCount < c.rowCount {
		if doubled, isInRange := row.Amount.Add(row.Amount); isInRange && doubled == c.sums[row.Asset] {
			return fmt.Errorf("line %d: %w", row.Line, errTotalWithAddress)
		}
	}
	for _, total := range c.leadingTotals {
		if sum := c.sums.selectAsset(total.asset).formatSum(c.assets); sum != total.sum {
			return fmt.Errorf("line %d: total is %s, but the rows below it sum to %s", total.line, total.sum, sum)
		}
	}
	for _, id := range slices.Sorted(maps.Keys(c.sectionSums)) {
		if line, hasTotal := c.lastTotalLines[id]; hasTotal {
			return fmt.Errorf("line %d: the last total omits the rows in %s below it", line, c.assets[id].Code)
		}
	}
	return nil
}

// checkExpectations is called after the last row.
func (c *controlTotals) checkExpectations(rowCount *int, totals []string) (err error) {
	if rowCount != nil && *rowCount != c.rowCount {
		err = fmt.Errorf("file has %d rows, but --expect-rows is %d", c.rowCount, *rowCount)
	}
	if len(totals) == 0 {
		return err
	}
	expectedSums := assetSums{}
	for _, text := range totals {
		if err := c.parseExpectedTotal(text, expectedSums); err != nil {
			return fmt.Errorf("--expect-total is %.80q, expected one value such as EUR=1234.50 for each asset: %w", text, err)
		}
	}
	for index, asset := range c.assets {
		if actual, expected := c.sums[protocol.AssetID(index)], expectedSums[protocol.AssetID(index)]; actual != expected {
			err = errors.Join(err, fmt.Errorf("the rows in %s sum to %s, but --expect-total is %s",
				asset.Code, actual.FormatDecimal(asset.Scale), expected.FormatDecimal(asset.Scale)))
		}
	}
	return err
}

func (c *controlTotals) parseExpectedTotal(text string, expectedSums assetSums) (err error) {
	var id protocol.AssetID
	switch code, number, hasCode := strings.Cut(text, "="); {
	case hasCode:
		if id, err = FindAsset(c.assets, code); err != nil {
			return err
		}
		text = number
	case len(c.sums) == 1:
		id = slices.Collect(maps.Keys(c.sums))[0]
	default:
		return fmt.Errorf("file has %d assets", len(c.sums))
	}
	if _, isRepeated := expectedSums[id]; isRepeated {
		return fmt.Errorf("%s has two values", c.assets[id].Code)
	}
	expectedSums[id], err = protocol.ParseDecimal(text, c.assets[id].Scale)
	return err
}
