package csvfile

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	"nerova.example/ledger/protocol"
)

var (
	titleWordPattern = regexp.MustCompile(`[\pL\pN]+|\p{Sc}`)
	// multiplePattern matches a unit that is a multiple or a fraction of a currency.
	multiplePattern = regexp.MustCompile(`(?i)^(cents|pence|thousands|millions|[kt](eur|usd|gbp|chf))$`)
	// ordinaryWords are ISO 4217 codes that titles more often use as words.
	ordinaryWords = []string{"ALL", "BOB", "CUP", "TOP"}
)

// checkTitle requires that a file without an asset column has exactly one asset, and
// that the rows above the header give the amounts no other unit.
func (t *table) checkTitle() error {
	title := strings.Join(t.header.titleCells, " ")
	words := titleWordPattern.FindAllString(title, -1)
	if index := slices.IndexFunc(words, multiplePattern.MatchString); index >= 0 && !t.codes[strings.ToUpper(words[index])] {
		return fmt.Errorf("the title above the header says %q, but amounts are read in whole currency units: convert them and remove that word", words[index])
	}
	t.titleUnits = slices.DeleteFunc(words, func(word string) bool { return !t.isCurrencyInTitle(word) })
	if err := t.checkDefaultAsset(); err != nil {
		return err
	}
	if word := t.findUnknownWord(title); word != "" && len(t.options.ExpectedTotals) == 0 {
		return fmt.Errorf("the title above the header has the unknown word %.40q, which may give the amounts another unit: "+
			"if they are in whole currency units, pass their sum in --expect-total, or remove the title", word)
	}
	return nil
}

func (t *table) checkDefaultAsset() error {
	if t.header.hasColumn(columnAsset) {
		return nil
	}
	id, err := t.assets.resolveCell("")
	if err != nil {
		return fmt.Errorf(`file has no column "asset", and the default %w`, err)
	}
	asset := t.options.Assets[id]
	if t.header.amountUnit == "" && t.titleContradicts(asset) {
		return fmt.Errorf(`the default asset is %s, but the title above the header names %s: add a column "asset"`, asset.Code, t.titleUnits[0])
	}
	return nil
}

// checkAssetAgainstTitle rejects a row whose amount may be in the currency of the title instead of its own.
func (t *table) checkAssetAgainstTitle(asset protocol.Asset) error {
	if !t.titleContradicts(asset) || len(t.options.ExpectedTotals) > 0 {
		return nil
	}
	return fmt.Errorf("asset is %s, but the title above the header says %s, which may give the amounts another unit: "+
		"if each is in its row's asset, remove the title or pass the sums in --expect-total", asset.Code, t.titleUnits[0])
}

func (t *table) titleContradicts(asset protocol.Asset) bool {
	return len(t.titleUnits) > 0 && !slices.ContainsFunc(t.titleUnits, func(unit string) bool { return isUnitOf(asset, unit) })
}

func (t *table) isCurrencyInTitle(word string) bool {
	upperCase := strings.ToUpper(word)
	isCode := (word == upperCase || t.codes[upperCase]) && !slices.Contains(ordinaryWords, upperCase)
	return t.codes[word] || (t.codes.isCurrency(word) && (isCode || slices.Contains(t.header.titleCells, word)))
}
