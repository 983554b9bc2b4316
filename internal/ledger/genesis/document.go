// Package genesis defines genesis.json, the document that determines the state
// and the header at height 0, and so the identity of a network.
package genesis

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"nerova.example/ledger/internal/ledger/rules"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
	"nerova.example/ledger/protocol/record"
	"nerova.example/ledger/protocol/trie"
)

// Document is the content of genesis.json. Opening balances are stored apart;
// StateRoot commits to them. Methods that return no error require a document
// that passes Validate, as those from Load and Seal do.
type Document struct {
	// TimeMs is the time of height 0 in Unix milliseconds.
	TimeMs uint64 `json:"time_ms"`
	protocol.VersionDigest
	Parameters protocol.Parameters `json:"parameters"`
	// PaymentRetentionMs needs protocol version 6. It is 0 for protocol.DefaultPaymentRetentionMs.
	PaymentRetentionMs uint64      `json:"payment_retention_ms,omitzero"`
	Validators         []Validator `json:"validators"`
	// PreferredRegions needs protocol version 6. It lists the regions that propose, best first.
	PreferredRegions []string `json:"preferred_regions,omitempty"`
	// Assets is indexed by protocol.AssetID.
	Assets    []Asset       `json:"assets"`
	StateRoot protocol.Hash `json:"state_root"`
}

// Validator is an initial validator.
type Validator struct {
	protocol.Validator
	// Region needs protocol version 6.
	Region string `json:"region,omitempty"`
	// PeerAddress is its host:port. It is a hint that no hash covers.
	PeerAddress string `json:"peer_address,omitempty"`
}

// Asset is an initial asset.
type Asset struct {
	protocol.Asset
	// Supply is the sum of the asset's opening balances.
	Supply protocol.Amount `json:"supply"`
}

// New returns a document with default parameters. The caller adds validators
// and assets, then calls Seal or SealBalances.
func New(networkName string, timeMs uint64, active protocol.VersionDigest) *Document {
	return &Document{TimeMs: timeMs, VersionDigest: active, Parameters: protocol.NewDefaultParameters(networkName)}
}

// AddValidator appends a validator.
func (d *Document) AddValidator(key protocol.PublicKey, power uint64, operator, peerAddress string) {
	validator := protocol.Validator{PublicKey: key, Power: power, Operator: operator}
	d.Validators = append(d.Validators, Validator{Validator: validator, PeerAddress: peerAddress})
}

// AddAsset appends an asset whose opening balances sum to supply.
func (d *Document) AddAsset(asset protocol.Asset, supply protocol.Amount) {
	d.Assets = append(d.Assets, Asset{Asset: asset, Supply: supply})
}

// Validate checks every field but StateRoot, which only the state can confirm.
func (d *Document) Validate() error {
	_, err := d.buildSystem()
	return err
}

func (d *Document) buildSystem() (*rules.System, error) {
	if d.Version == 0 {
		return nil, errors.New("protocol_version is 0, expected at least 1")
	}
	if err := d.Parameters.Validate(); err != nil {
		return nil, err
	}
	members := make([]protocol.Validator, len(d.Validators))
	for index, validator := range d.Validators {
		members[index] = validator.Validator
	}
	validators, err := protocol.NewValidatorSet(members)
	if err != nil {
		return nil, err
	}
	assets, err := d.listAssets()
	if err != nil {
		return nil, err
	}
	policy, err := d.buildPaymentPolicy()
	if err != nil {
		return nil, err
	}
	regions, err := d.buildRegions()
	if err != nil {
		return nil, err
	}
	return &rules.System{
		Version: d.Version, RulesDigest: d.Digest, Validators: validators, NextValidators: validators,
		Parameters: d.Parameters, Assets: assets, PaymentPolicy: policy, Regions: rules.RegionState{Current: regions, Next: regions},
	}, nil
}

// GetRegions returns the regions of Validators.
func (d *Document) GetRegions() protocol.Regions { return d.mustBuildSystem().Regions.Current }

func (d *Document) buildRegions() (protocol.Regions, error) {
	names := make([]string, len(d.Validators))
	for index, validator := range d.Validators {
		if err := protocol.ValidateRegionName(validator.Region); err != nil {
			return protocol.Regions{}, fmt.Errorf("validator %d: %w", index, err)
		}
		names[index] = validator.Region
	}
	regions := protocol.NewRegions(names, d.PreferredRegions)
	if d.Version < rules.FirstRegionsVersion && !regions.Equal(protocol.Regions{}) {
		return regions, fmt.Errorf("region and preferred_regions need protocol_version %d, which is %d", rules.FirstRegionsVersion, d.Version)
	}
	return regions, regions.ValidatePreferred()
}

func (d *Document) buildPaymentPolicy() (policy protocol.PaymentPolicy, _ error) {
	if d.Version >= record.Version {
		policy = protocol.PaymentPolicy{RetentionMs: cmp.Or(d.PaymentRetentionMs, protocol.DefaultPaymentRetentionMs), HasOnlyRecords: true}
		return policy, protocol.ValidatePaymentRetention(policy.RetentionMs)
	} else if d.PaymentRetentionMs != 0 {
		return policy, fmt.Errorf("payment_retention_ms needs protocol_version %d, which is %d", record.Version, d.Version)
	}
	return policy, nil
}

func (d *Document) listAssets() ([]protocol.Asset, error) {
	if len(d.Assets) > protocol.MaxAssets {
		return nil, fmt.Errorf("asset count is %d, maximum is %d", len(d.Assets), protocol.MaxAssets)
	}
	assets := make([]protocol.Asset, len(d.Assets))
	indexes := make(map[string]int, len(assets))
	for index, asset := range d.Assets {
		if err := asset.Validate(); err != nil {
			return nil, fmt.Errorf("asset %d: %w", index, err)
		}
		if previous, exists := indexes[asset.Code]; exists {
			return nil, fmt.Errorf("assets %d and %d share code %s", previous, index, asset.Code)
		}
		assets[index], indexes[asset.Code] = asset.Asset, index
	}
	return assets, nil
}

func (d *Document) mustBuildSystem() *rules.System {
	system, err := d.buildSystem()
	if err != nil {
		panic(fmt.Sprintf("genesis: document was not validated: %v", err))
	}
	return system
}

// SystemEntries returns the state at height 0 without the opening balances, sorted by key.
func (d *Document) SystemEntries() []trie.Entry {
	entries := d.mustBuildSystem().ListEntries()
	for index, asset := range d.Assets {
		entries = append(entries, trie.Entry{Key: protocol.ComputeSupplyKey(protocol.AssetID(index)), Value: codec.Encode(asset.Supply)})
	}
	slices.SortFunc(entries, trie.CompareEntries)
	return entries
}

// Checkpoint returns the header at height 0 with the validators of height 1.
// It validates every validator key, so callers should keep the result.
func (d *Document) Checkpoint() protocol.Checkpoint {
	validators := d.mustBuildSystem().Validators
	header := protocol.Header{
		Version: d.Version, NextVersion: d.Version, TimeMs: d.TimeMs, ProposerIndex: protocol.NoProposer,
		PayloadHash: protocol.Transactions{}.ComputeHash(), StateRoot: d.StateRoot,
		ValidatorsHash: validators.Hash(), NextValidatorsHash: validators.Hash(),
	}
	return protocol.Checkpoint{CertifiedHeader: protocol.CertifiedHeader{Header: header}, NextValidators: validators}
}

// Hash returns the genesis hash. It costs as much as Checkpoint.
func (d *Document) Hash() protocol.Hash { return d.Checkpoint().Header.ComputeHash() }
