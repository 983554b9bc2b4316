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
	// version to the first block that may confirm it.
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

// Validate checks the range of every field. The readiness threshold must
// exceed two thirds, or a version could activate without a quorum.
func (p Parameters) Validate() error {
	if !namePattern.MatchString(p.NetworkName) {
		return fmt.Errorf("network_name %q does not match %s", p.NetworkName, namePattern)
	}
	return errors.Join(
		checkRange("block_interval_ms", p.BlockIntervalMs, 10, 10_000),
		checkRange("activation_delay", p.ActivationDelay, 1, 1<<32),
		checkRange("readiness_denominator", p.ReadinessDenominator, 1, 1000),
		checkRange("readiness_numerator", p.ReadinessNumerator, 2*p.ReadinessDenominator/3+1, p.ReadinessDenominator),
		checkRange("proposal_lifetime_ms", p.ProposalLifetimeMs, 60_000, 365*dayMs),
	)
}

func checkRange(name string, value, minValue, maxValue uint64) error {
	if value < minValue || value > maxValue {
		return fmt.Errorf("%s is %d, expected %d to %d", name, value, minValue, maxValue)
	}
	return nil
}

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
