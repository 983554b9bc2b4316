package rules

import (
	"encoding/json"
	"fmt"

	"nerova.example/ledger/internal/ledger/election"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
	"nerova.example/ledger/protocol/trie"
)

// Config holds every setting on which all releases must agree under one protocol
// version. It has no pointer or slice, so a copy cannot change the original.
//
// A golden file pins the encoding of each version's Config. A new field needs
// the tag omitzero, and its zero value must keep the behavior of released versions.
type Config struct {
	Decoding DecodingLimits    `json:"decoding"`
	Formats  FormatSamples     `json:"formats"`
	Election election.Schedule `json:"election"`

	MaxBlockTransactions int `json:"max_block_transactions"`
	MaxPayloadSize       int `json:"max_payload_size"`
	MaxAssets            int `json:"max_assets"`
	// MaxOpenProposals bounds the state that one validator can occupy.
	MaxOpenProposals int `json:"max_open_proposals"`
	// MaxActionsPerBlock bounds the time that one validator's proposals, valid
	// or not, can take: validating a new key costs a scalar multiplication.
	MaxActionsPerBlock int `json:"max_actions_per_block"`
	// PostponementBlocks is added to Schedule.Height when the block at that height
	// does not confirm the upgrade.
	PostponementBlocks uint64                   `json:"postponement_blocks"`
	ParameterRanges    protocol.ParameterRanges `json:"parameter_ranges"`

	// ReschedulesOnDelayChange restarts a scheduled upgrade's delay when
	// governance changes activation_delay, so that a fix can activate in minutes.
	ReschedulesOnDelayChange bool `json:"reschedules_on_delay_change,omitzero"`
	// ClosesOutdatedProposals closes every open proposal with a
	// protocol.SetParameters when a parameter changes, because it would undo the change.
	ClosesOutdatedProposals bool `json:"closes_outdated_proposals,omitzero"`
	// HasRestrictions makes a payment fail if its asset is paused or a debited balance is frozen.
	HasRestrictions bool `json:"has_restrictions,omitzero"`
	// KeepsGovernanceAccounts lets a validator keep its governance keys when its voting key is rotated.
	KeepsGovernanceAccounts bool          `json:"keeps_governance_accounts,omitzero"`
	Payments                PaymentLimits `json:"payments,omitzero"`
	// PostponementMs, unless 0, replaces PostponementBlocks, and makes activation_delay count seconds of block time.
	PostponementMs  uint64               `json:"postponement_ms,omitzero"`
	ClosedProposals ClosedProposalLimits `json:"closed_proposals,omitzero"`
	// HasLanes makes validators carry transactions in lanes instead of segments. It affects no block, so the digest omits it.
	HasLanes bool `json:"-"`
	// IsInRulesDigest makes a build with another Config signal another digest.
	IsInRulesDigest bool `json:"is_in_rules_digest,omitzero"`
}

// Encode returns the contents of the golden file, which the rules digest hashes.
func (c Config) Encode() []byte {
	encoded, err := json.MarshalIndent(struct {
		Config
		ElectionSample string `json:"election_sample"`
	}{c, c.Election.ComputeSample()}, "", "  ")
	if err != nil {
		panic(fmt.Sprintf("rules: encode Config: %v", err))
	}
	return append(encoded, '\n')
}

// DecodingLimits records the limits that package protocol applies, also in
// clients, before the protocol version of a value is known. They are constants
// there, so changing one changes the Config of every version.
type DecodingLimits struct {
	MaxTransactionSize     int    `json:"max_transaction_size"`
	MaxSigners             int    `json:"max_signers"`
	MaxValidityMs          uint64 `json:"max_validity_ms"`
	MaxHeaderExtensionSize int    `json:"max_header_extension_size"`
	MaxValidators          int    `json:"max_validators"`
	MaxValidatorPower      uint64 `json:"max_validator_power"`
	MaxSignalVersions      int    `json:"max_signal_versions"`
	MaxProposalActions     int    `json:"max_proposal_actions"`
	MaxAssetScale          int    `json:"max_asset_scale"`
	MaxStateValueSize      int    `json:"max_state_value_size"`
	NamePattern            string `json:"name_pattern"`
	AssetCodePattern       string `json:"asset_code_pattern"`
	MaxReferenceSize       int    `json:"max_reference_size,omitzero"`
	MinSettlementLegs      int    `json:"min_settlement_legs,omitzero"`
	MaxSettlementLegs      int    `json:"max_settlement_legs,omitzero"`
}

// NewDecodingLimits returns the limits of the formats of version 1.
func NewDecodingLimits() DecodingLimits {
	return DecodingLimits{
		MaxTransactionSize: protocol.MaxTransactionSize, MaxSigners: protocol.MaxSigners, MaxValidityMs: protocol.MaxValidityMs,
		MaxHeaderExtensionSize: protocol.MaxHeaderExtensionSize, MaxStateValueSize: trie.MaxValueSize,
		MaxValidators: protocol.MaxValidators, MaxValidatorPower: protocol.MaxValidatorPower,
		MaxSignalVersions: protocol.MaxSignalVersions, MaxProposalActions: protocol.MaxProposalActions,
		MaxAssetScale: protocol.MaxAssetScale, NamePattern: protocol.NamePattern, AssetCodePattern: protocol.AssetCodePattern,
	}
}

// ClosedProposalLimits bounds System.ClosedProposals. It is zero in a version without them.
type ClosedProposalLimits struct {
	MaxCount            int `json:"max_count"`
	MaxCountPerProposer int `json:"max_count_per_proposer"`
}

// PaymentLimits records the constants of packages protocol and record that apply to payment records.
type PaymentLimits struct {
	MaxIDLength        int            `json:"max_id_length"`
	MaxListSize        int            `json:"max_list_size"`
	MaxCreationLeadMs  uint64         `json:"max_creation_lead_ms"`
	DefaultRetentionMs uint64         `json:"default_retention_ms"`
	RetentionMs        protocol.Range `json:"retention_ms"`
	HoldDurationMs     protocol.Range `json:"hold_duration_ms"`
	MaxDeadlineLeadMs  uint64         `json:"max_deadline_lead_ms"`
}

// FormatSamples holds what this build encodes, in hexadecimal, for one value of
// each format that all releases exchange. Every field of a sample has its own
// value, so a moved or resized field changes the sample.
type FormatSamples struct {
	Envelope    string `json:"envelope"`
	Header      string `json:"header"`
	Vote        string `json:"vote"`
	Certificate string `json:"certificate"`
}

// NewFormatSamples encodes the samples.
func NewFormatSamples() FormatSamples {
	encodeSample := func(value codec.Encoder) string { return fmt.Sprintf("%x", codec.Encode(value)) }
	ballot := protocol.Ballot{Version: 1, Height: 2, Round: 4, Type: protocol.VotePrecommit, BlockHash: protocol.Hash{5}}
	return FormatSamples{
		Envelope: encodeSample(protocol.Body{
			Format: protocol.Format{Version: 1, Kind: 2}, Genesis: protocol.Hash{3}, ExpiryMs: 4, Nonce: 5,
			Signers: []protocol.PublicKey{{6}, {7}}, Payload: []byte{8},
		}),
		Header: encodeSample(protocol.Header{
			Version: 1, NextVersion: 2, Height: 3, TimeMs: 4, ParentHash: protocol.Hash{5}, ProposerIndex: 6, TransactionCount: 7,
			PayloadHash: protocol.Hash{8}, ReceiptsRoot: protocol.Hash{9}, StateRoot: protocol.Hash{10},
			ValidatorsHash: protocol.Hash{11}, NextValidatorsHash: protocol.Hash{12}, Extension: []byte{13},
		}),
		Vote: encodeSample(protocol.Vote{Ballot: ballot, ValidatorIndex: 6, Signature: protocol.Signature{7}}),
		Certificate: encodeSample(protocol.Certificate{Ballot: ballot, Signatures: []protocol.CertificateSignature{
			{ValidatorIndex: 6, Signature: protocol.Signature{7}}, {ValidatorIndex: 8, Signature: protocol.Signature{9}},
		}}),
	}
}
