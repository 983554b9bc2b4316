package protocol

import (
	"fmt"
	"regexp"

	"nerova.example/ledger/protocol/codec"
)

// Limits of the asset list.
const (
	MaxAssets     = 1 << 14
	MaxAssetScale = 18
)

// AssetCodePattern is the regular expression that Asset.Code must match.
const AssetCodePattern = `^[A-Z0-9][A-Z0-9._-]{0,15}$`

var assetCodePattern = regexp.MustCompile(AssetCodePattern)

// AssetID numbers the assets from 0 in the order of their creation.
type AssetID uint32

// Asset defines a currency or another unit of account.
type Asset struct {
	// Code is unique in a network, for example "EUR".
	Code string `json:"code"`
	// Scale is the number of decimal places of one displayed unit.
	Scale uint8 `json:"scale"`
	// Issuer is the only account that can mint, burn, freeze and pause the asset. Governance can replace it.
	Issuer Address `json:"issuer"`
}

// Validate checks the code and the scale.
func (a Asset) Validate() error {
	if !assetCodePattern.MatchString(a.Code) {
		return fmt.Errorf("asset code %q does not match %s", a.Code, assetCodePattern)
	}
	if a.Scale > MaxAssetScale {
		return fmt.Errorf("asset %s has scale %d, maximum is %d", a.Code, a.Scale, MaxAssetScale)
	}
	return nil
}

// EncodeTo implements codec.Encoder.
func (a Asset) EncodeTo(w *codec.Writer) {
	w.ShortBytes([]byte(a.Code))
	w.Uint8(a.Scale)
	a.Issuer.EncodeTo(w)
}

// ReadAsset decodes an Asset without validating it.
func ReadAsset(r *codec.Reader) Asset {
	return Asset{Code: string(r.ShortBytes()), Scale: r.Uint8(), Issuer: ReadAddress(r)}
}
