package devnet

import (
	"math"

	"nerova.example/ledger/internal/testnet/checker"
	"nerova.example/ledger/internal/testnet/devnet/breakdown"
	"nerova.example/ledger/internal/testnet/loadgen"
	"nerova.example/ledger/protocol"
)

// Report is the content of report.json.
type Report struct {
	Seed       uint64 `json:"seed"`
	DurationMs int64  `json:"duration_ms"`
	// TransactionsPerSecond counts the blocks that committed during the trace.
	TransactionsPerSecond float64 `json:"transactions_per_second"`
	// FailedRounds is the sum of the rounds in which the blocks committed.
	FailedRounds uint64       `json:"failed_rounds"`
	Activations  []Activation `json:"activations"`
	// Enactments lists the runner's proposals.
	Enactments []Enactment `json:"enactments,omitempty"`
	loadgen.Summary
	checker.Verdict
	// Phases extends and hides loadgen.Summary.Phases.
	Phases []PhaseReport `json:"phases,omitempty"`
	// Limit is nil if the measured links connect no quorum. It assumes the shortest block interval of the run.
	Limit      *breakdown.Limit  `json:"limit,omitempty"`
	Validators []ValidatorReport `json:"validators"`
	Machines   []MachineReport   `json:"machines"`
}

// Activation is the first block under a new protocol version.
type Activation struct {
	ProtocolVersion protocol.Version `json:"protocol_version"`
	Height          uint64           `json:"height"`
	AtMs            int64            `json:"at_ms"`
}

// ValidatorReport holds a validator's status at the end of the run.
type ValidatorReport struct {
	ValidatorStatus
	Usage
	Region string `json:"region,omitempty"`
	// MissedVotes counts the heights of the trace at which neither a certificate nor its timeline shows a precommit of its key.
	MissedVotes int       `json:"missed_votes"`
	Restarts    []Restart `json:"restarts,omitempty"`
}

// MachineReport describes one machine. Its Usage covers all processes and the kernel.
type MachineReport struct {
	Index int `json:"index"`
	Machine
	Usage
}

// Save writes the report as JSON.
func (r *Report) Save(path string) error { return writeJSON(path, r) }

func (r *Report) computeBlockFigures(genesisVersion protocol.Version) {
	r.Activations = []Activation{}
	version, transactionCount := genesisVersion, 0.0
	for _, block := range r.Blocks {
		r.FailedRounds += uint64(block.Round)
		if block.AtMs >= 0 && block.AtMs <= r.DurationMs {
			transactionCount += float64(block.TransactionCount)
		}
		if block.ProtocolVersion != version {
			version = block.ProtocolVersion
			r.Activations = append(r.Activations, Activation{ProtocolVersion: version, Height: block.Height, AtMs: block.AtMs})
		}
	}
	r.TransactionsPerSecond = math.Round(1000 * transactionCount / float64(max(r.DurationMs, 1)))
}
