package devnet

import (
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/testnet/checker"
	"nerova.example/ledger/internal/testnet/loadgen"
)

func TestPhasesShowAHaltThatTheMeanHides(t *testing.T) {
	var report Report
	for _, name := range []string{"steady", "halt"} {
		report.Summary.Phases = append(report.Summary.Phases, loadgen.PhaseSummary{Phase: loadgen.Phase{Name: name, DurationMs: 30_000}})
	}
	for atMs := int64(-700); atMs < 62_000; atMs += 1000 {
		block := checker.BlockReport{AtMs: atMs, ClientCount: 500, TransactionCount: 510}
		if atMs > 35_000 && atMs < 50_000 {
			continue
		} else if atMs == 50_300 {
			block.Round, block.ClientCount = 3, 16*500
		}
		report.Blocks = append(report.Blocks, block)
	}
	for _, rate := range []float64{50_000, 150_000} {
		report.Validators = append(report.Validators, ValidatorReport{Usage: Usage{PhaseSentBytesPerSecond: []float64{rate, 0}}})
	}
	report.computePhases(nil)
	require.Equal(t, []PhaseReport{
		{PhaseSummary: report.Summary.Phases[0], Goodput: 500, WorstGoodput: 500, BlockCount: 30, PeerBytes: BytesPerTransaction{Mean: 200, Max: 300}},
		{PhaseSummary: report.Summary.Phases[1], StartMs: 30_000, Goodput: 500, WorstGoodput: 0, BlockCount: 15, FailedRounds: 3},
	}, report.Phases)
}
