package csvfile

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/currency"

	"nerova.example/ledger/protocol"
)

// FindAsset resolves a code in any letter case, an ID, or "" if there is a single asset.
func FindAsset(assets []protocol.Asset, name string) (protocol.AssetID, error) {
	const maxListedCodes = 20
	var matches []protocol.AssetID
	var codes []string
	for index, asset := range assets {
		if index < maxListedCodes {
			codes = append(codes, asset.Code)
		}
		if name == "" || strings.EqualFold(name, asset.Code) || name == strconv.Itoa(index) {
			matches = append(matches, protocol.AssetID(index))
		}
	}
	if len(matches) != 1 {
		return 0, fmt.Errorf("asset is %.40q, expected exactly one of: %s", name, strings.Join(codes, ", "))
	}
	return matches[0], nil
}

// assetIndex is the set of a network's asset codes.
type assetIndex map[string]bool

func newAssetIndex(assets []protocol.Asset) assetIndex {
	index := make(assetIndex, len(assets))
	for _, asset := range assets {
		// A code such as 100 cannot be distinguished from a number.
		index[asset.Code] = !isNumber(asset.Code)
	}
	return index
}

// isCurrency reports whether text is an asset code, a currency symbol or an ISO 4217
// code. The last must have one letter case: BOB is a currency, and Bob is not.
func (a assetIndex) isCurrency(text string) bool {
	upperCase := strings.ToUpper(text)
	if a[upperCase] || isCurrencySymbol(text) {
		return true
	}
	_, err := currency.ParseISO(text)
	return err == nil && (text == upperCase || text == strings.ToLower(text))
}

func isCurrencySymbol(text string) bool {
	symbol, size := utf8.DecodeRuneInString(text)
	return size == len(text) && unicode.Is(unicode.Sc, symbol)
}

// isUnitOf reports whether unit is the code or the symbol of asset. Several
// currencies share a symbol, so a symbol confirms an asset and never selects one.
func isUnitOf(asset protocol.Asset, unit string) bool {
	if strings.EqualFold(unit, asset.Code) {
		return true
	}
	isoCurrency, err := currency.ParseISO(asset.Code)
	return err == nil && unit == fmt.Sprint(currency.NarrowSymbol(isoCurrency))
}

// unitPattern captures the text before a number, the number and the text after it.
var unitPattern = regexp.MustCompile(`^([\pL\p{Sc}]*)\p{Zs}*([0-9.,](?:.*[0-9])?)\p{Zs}*([\pL\p{Sc}]*)$`)

// cutUnit splits a cell such as "12.50 EUR" or "€12.50". It returns any other cell as number.
func (a assetIndex) cutUnit(cell string) (number, unit string) {
	if cell == "" || (isDigits(cell[:1]) && isDigits(cell[len(cell)-1:])) {
		return cell, ""
	}
	if match := unitPattern.FindStringSubmatch(cell); match != nil && (match[1] == "" || match[3] == "") && a.isCurrency(match[1]+match[3]) {
		return match[2], match[1] + match[3]
	}
	return cell, ""
}

func (a assetIndex) isAmount(cell string) bool {
	number, _ := a.cutUnit(cell)
	return isNumber(number)
}

// assetResolver gives each row its asset, and requires that everything that
// names one agrees: the row, the header, the title and Options.DefaultAsset.
type assetResolver struct {
	assets []protocol.Asset
	header header
	// defaultName is Options.DefaultAsset.
	defaultName string
	// cache is keyed by upper-case cell.
	cache map[string]protocol.AssetID
}

func (r *assetResolver) resolveCell(cell string) (protocol.AssetID, error) {
	name := strings.ToUpper(cell)
	if id, isCached := r.cache[name]; isCached {
		return id, nil
	}
	if name == "" && r.header.hasColumn(columnAsset) && len(r.assets) > 1 {
		return 0, errors.New("asset is empty")
	}
	unit, headerCode := r.header.amountUnit, ""
	if !isCurrencySymbol(unit) {
		headerCode = unit
	}
	id, err := FindAsset(r.assets, cmp.Or(name, r.defaultName, headerCode))
	if err != nil {
		return 0, err
	}
	if defaultID, err := FindAsset(r.assets, r.defaultName); r.defaultName != "" && (err != nil || defaultID != id) {
		return 0, fmt.Errorf("asset is %s, but --asset is %.40q", r.assets[id].Code, r.defaultName)
	}
	if unit != "" && !isUnitOf(r.assets[id], unit) {
		return 0, fmt.Errorf("asset is %s, but column %.80q has the unit %.40q", r.assets[id].Code, r.header.getName(columnAmount), unit)
	}
	r.cache[strings.Clone(name)] = id
	return id, nil
}

// isPrefixOfName reports whether a longer asset code or ID starts with cell.
func (r *assetResolver) isPrefixOfName(cell string) bool {
	isPrefixOf := func(name string) bool { return len(name) > len(cell) && strings.EqualFold(name[:len(cell)], cell) }
	for id, asset := range r.assets {
		if isPrefixOf(asset.Code) || isPrefixOf(strconv.Itoa(id)) {
			return true
		}
	}
	return false
}
