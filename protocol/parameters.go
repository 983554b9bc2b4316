package protocol

import (
	"errors"
	"fmt"

	"nerova.example/ledger/protocol/codec"
)

const dayMs = 24 * 60 * 60 * 1000

// Parameters are the settings of a network that genesis and governance choose.
type Parameters struct {
	// NetworkName is for display. The genesis hash identifies the network.
	NetworkName     string `json:"network_name" toml:"network_name"`
	BlockIntervalMs uint64 `json:"block_interval_ms" toml:"block_interval_ms"`
	// ActivationDelay is the number of blocks from the block that schedules a
	// version to the first block that may confirm it. From protocol version 6 it is in seconds of block time.
	ActivationDelay uint64 `json:"activation_delay" toml:"activation_delay"`
	// ReadinessNumerator over ReadinessDenominator is the least fraction of
	// total power that schedules a version.
	ReadinessNumerator   uint64 `json:"readiness_numerator" toml:"readiness_numerator"`
	ReadinessDenominator uint64 `json:"readiness_denominator" toml:"readiness_denominator"`
	// ProposalLifetimeMs is the block time for which a governance proposal stays open.
	ProposalLifetimeMs uint64 `json:"proposal_lifetime_ms" toml:"proposal_lifetime_ms"`
}

// NewDefaultParameters returns the parameters of a production network.
func NewDefaultParameters(networkName string) Parameters {
	const blockIntervalMs = 1000
	return Parameters{
		NetworkName: networkName, BlockIntervalMs: blockIntervalMs, ActivationDelay: 7 * dayMs / blockIntervalMs,
		ReadinessNumerator: 5, ReadinessDenominator: 6, ProposalLifetimeMs: 30 * dayMs,
	}
}

// MeetsReadinessThreshold reports whether power is at least the readiness fraction of totalPower.
func (p Parameters) MeetsReadinessThreshold(power, totalPower uint64) bool {
	return power*p.ReadinessDenominator >= totalPower*p.ReadinessNumerator
}

// Range is an inclusive interval.
type Range struct {
	Min uint64 `json:"min"`
	Max uint64 `json:"max"`
}

func (r Range) checkValue(name string, value uint64) error {
	if value < r.Min || value > r.Max {
		return fmt.Errorf("%s is %d, expected %d to %d", name, value, r.Min, r.Max)
	}
	return nil
}

// ParameterRanges bounds the numeric fields of Parameters.
type ParameterRanges struct {
	BlockIntervalMs      Range `json:"block_interval_ms"`
	ActivationDelay      Range `json:"activation_delay"`
	ReadinessDenominator Range `json:"readiness_denominator"`
	ProposalLifetimeMs   Range `json:"proposal_lifetime_ms"`
}

// NewGenesisRanges returns the ranges of the parameters in a genesis.
func NewGenesisRanges() ParameterRanges {
	return ParameterRanges{
		BlockIntervalMs: Range{10, 10_000}, ActivationDelay: Range{1, 1 << 32},
		ReadinessDenominator: Range{1, 1000}, ProposalLifetimeMs: Range{60_000, 365 * dayMs},
	}
}

// CheckParameters checks every field of p. The readiness threshold must exceed
// two thirds, or a version could activate without a quorum.
func (r ParameterRanges) CheckParameters(p Parameters) error {
	if !namePattern.MatchString(p.NetworkName) {
		return fmt.Errorf("network_name %q does not match %s", p.NetworkName, namePattern)
	}
	return errors.Join(
		r.BlockIntervalMs.checkValue("block_interval_ms", p.BlockIntervalMs),
		r.ActivationDelay.checkValue("activation_delay", p.ActivationDelay),
		r.ReadinessDenominator.checkValue("readiness_denominator", p.ReadinessDenominator),
		Range{2*p.ReadinessDenominator/3 + 1, p.ReadinessDenominator}.checkValue("readiness_numerator", p.ReadinessNumerator),
		r.ProposalLifetimeMs.checkValue("proposal_lifetime_ms", p.ProposalLifetimeMs),
	)
}

// Validate checks p against NewGenesisRanges.
func (p Parameters) Validate() error { return NewGenesisRanges().CheckParameters(p) }

// EncodeTo implements codec.Encoder.
func (p Parameters) EncodeTo(w *codec.Writer) {
	w.ShortBytes([]byte(p.NetworkName))
	w.Uint64(p.BlockIntervalMs)
	w.Uint64(p.ActivationDelay)
	w.Uint64(p.ReadinessNumerator)
	w.Uint64(p.ReadinessDenominator)
	w.Uint64(p.ProposalLifetimeMs)
}

// ReadParameters decodes Parameters without validating them.
func ReadParameters(r *codec.Reader) Parameters {
	return Parameters{
		NetworkName: string(r.ShortBytes()), BlockIntervalMs: r.Uint64(), ActivationDelay: r.Uint64(),
		ReadinessNumerator: r.Uint64(), ReadinessDenominator: r.Uint64(), ProposalLifetimeMs: r.Uint64(),
	}
}
