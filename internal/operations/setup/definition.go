package setup

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"nerova.example/ledger/internal/ledger/genesis"
	"nerova.example/ledger/protocol"
)

// Definition is what the founders of a network agree on, apart from descriptors
// and opening balances. Nothing in it depends on the machine, time or release
// that assembles the genesis.
type Definition struct {
	// GenesisTime and AssetDefinition.Supply accept any TOML value, because the
	// decoder would silently apply the local time zone or round a number.
	GenesisTime     any                  `toml:"genesis_time"`
	ProtocolVersion protocol.Version     `toml:"protocol_version"`
	Parameters      ParametersDefinition `toml:"parameters"`
	Operators       []OperatorDefinition `toml:"operators"`
	Assets          []AssetDefinition    `toml:"assets"`
	// Regions lists, for each region, its operators or the public keys or peer addresses of its validators.
	Regions          map[string][]string `toml:"regions"`
	PreferredRegions []string            `toml:"preferred_regions"`
}

// ParametersDefinition has every setting that governance can change later.
type ParametersDefinition struct {
	protocol.Parameters
	PaymentRetentionMs uint64 `toml:"payment_retention_ms"`
}

// OperatorDefinition fixes an operator's power, so that its descriptors cannot raise it.
type OperatorDefinition struct {
	Name              string `toml:"name"`
	ValidatorCount    int    `toml:"validator_count"`
	PowerPerValidator uint64 `toml:"power_per_validator"`
}

// AssetDefinition is an initial asset.
type AssetDefinition struct {
	Code   string            `toml:"code"`
	Scale  *uint8            `toml:"scale"`
	Issuer *protocol.Address `toml:"issuer"`
	// Supply is the control total of the opening balances, as a decimal string.
	Supply any `toml:"supply"`
}

// BuildDocument returns the unsealed genesis document of the definition at path.
// supported lists the rules of this release. The order of descriptors has no effect.
func BuildDocument(path string, descriptors []Descriptor, supported []protocol.VersionDigest) (*genesis.Document, error) {
	definition := Definition{Parameters: ParametersDefinition{Parameters: protocol.NewDefaultParameters("")}}
	document := &genesis.Document{}
	err := readTOMLFile(path, &definition)
	if err == nil {
		err = definition.fillDocument(document, descriptors, supported)
	}
	if err != nil {
		return nil, fmt.Errorf("network definition %s: %w", path, err)
	}
	return document, nil
}

func (d *Definition) fillDocument(document *genesis.Document, descriptors []Descriptor, supported []protocol.VersionDigest) (err error) {
	if document.TimeMs, err = parseGenesisTime(d.GenesisTime); err != nil {
		return err
	}
	if d.ProtocolVersion == 0 || int(d.ProtocolVersion) > len(supported) {
		return fmt.Errorf("protocol_version is %d, this release supports 1 to %d", d.ProtocolVersion, len(supported))
	}
	document.VersionDigest, document.Parameters = supported[d.ProtocolVersion-1], d.Parameters.Parameters
	document.PaymentRetentionMs = d.Parameters.PaymentRetentionMs
	if document.Validators, err = d.listValidators(descriptors); err != nil {
		return err
	}
	if err := d.assignRegions(document); err != nil {
		return err
	}
	for index, definition := range d.Assets {
		asset, err := definition.buildAsset()
		if err != nil {
			return fmt.Errorf("assets[%d]: %w", index, err)
		}
		document.Assets = append(document.Assets, asset)
	}
	return document.Validate()
}

func parseGenesisTime(value any) (uint64, error) {
	instant, _ := value.(time.Time)
	if text, isText := value.(string); isText {
		instant, _ = time.Parse(time.RFC3339, text) // An error leaves the zero time.
	}
	if instant.UnixMilli() <= 0 {
		return 0, fmt.Errorf("genesis_time is %v, expected a date and time with a UTC offset, such as 2026-01-15T09:00:00Z", cmp.Or(value, "missing"))
	}
	return uint64(instant.UnixMilli()), nil
}

func (a AssetDefinition) buildAsset() (genesis.Asset, error) {
	text, isText := a.Supply.(string)
	if a.Scale == nil || a.Issuer == nil || !isText {
		return genesis.Asset{}, errors.New(`scale, issuer and supply are required, and supply is a quoted decimal such as "1000.00" or "0"`)
	}
	asset := protocol.Asset{Code: a.Code, Scale: *a.Scale, Issuer: *a.Issuer}
	if err := asset.Validate(); err != nil {
		return genesis.Asset{}, err
	}
	supply, err := protocol.ParseDecimal(text, asset.Scale)
	if err != nil {
		return genesis.Asset{}, fmt.Errorf("supply of %s: %w", a.Code, err)
	}
	return genesis.Asset{Asset: asset, Supply: supply}, nil
}

// listValidators returns the validators sorted by operator and key.
func (d *Definition) listValidators(descriptors []Descriptor) ([]genesis.Validator, error) {
	powers, err := d.checkValidatorCounts(descriptors)
	if err != nil {
		return nil, err
	}
	validators := make([]genesis.Validator, len(descriptors))
	addressOwners := map[string]string{}
	for index, descriptor := range descriptors {
		validator, err := descriptor.BuildValidator(powers[descriptor.Operator])
		if err = cmp.Or(err, validator.Validate()); err != nil {
			return nil, fmt.Errorf("operator %q: %w", descriptor.Operator, err)
		}
		if owner, exists := addressOwners[descriptor.PeerAddress]; exists {
			return nil, fmt.Errorf("descriptors of %q and %q share peer_address %s", owner, descriptor.Operator, descriptor.PeerAddress)
		}
		addressOwners[descriptor.PeerAddress] = descriptor.Operator
		validators[index] = genesis.Validator{Validator: validator, PeerAddress: descriptor.PeerAddress}
	}
	slices.SortFunc(validators, func(a, b genesis.Validator) int {
		return cmp.Or(cmp.Compare(a.Operator, b.Operator), bytes.Compare(a.PublicKey[:], b.PublicKey[:]))
	})
	return validators, nil
}

// checkValidatorCounts reports every missing or extra descriptor, and returns
// the power per validator of each operator.
func (d *Definition) checkValidatorCounts(descriptors []Descriptor) (powers map[string]uint64, err error) {
	powers = map[string]uint64{}
	counts := map[string]int{}
	for _, descriptor := range descriptors {
		counts[descriptor.Operator]++
	}
	for _, operator := range d.Operators {
		if _, exists := powers[operator.Name]; exists {
			return nil, fmt.Errorf("operator %q is listed twice", operator.Name)
		}
		powers[operator.Name] = operator.PowerPerValidator
		if count := counts[operator.Name]; count != operator.ValidatorCount || count == 0 {
			err = errors.Join(err, fmt.Errorf("operator %q has validator_count %d and %d descriptors", operator.Name, operator.ValidatorCount, count))
		}
		delete(counts, operator.Name)
	}
	for _, name := range slices.Sorted(maps.Keys(counts)) {
		err = errors.Join(err, fmt.Errorf("operator %q has a descriptor but is not listed in operators", name))
	}
	return powers, err
}
