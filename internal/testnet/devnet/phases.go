package devnet

import (
	"math"

	"nerova.example/ledger/internal/testnet/checker"
	"nerova.example/ledger/internal/testnet/devnet/breakdown"
	"nerova.example/ledger/internal/testnet/loadgen"
)

const (
	// goodputWindowMs is the length of the windows of PhaseReport.WorstGoodput, which begin every goodputStepMs.
	goodputWindowMs = 10_000
	goodputStepMs   = 500
	// maxBlockSpreadMs is the longest time before its commit over which a block's transactions are spread. Without
	// spreading, a window would hold 9 or 10 blocks of a steady chain by chance; with more, it would hide a halt.
	maxBlockSpreadMs = 1000
)

// PhaseReport describes one phase of the trace. The fields of loadgen.PhaseSummary cover
// the lines that were due in the phase, and the others the blocks that committed in it.
type PhaseReport struct {
	loadgen.PhaseSummary
	StartMs int64 `json:"start_ms"`
	// BlockIntervalMs is the parameter in the middle of the phase.
	BlockIntervalMs uint64 `json:"block_interval_ms"`
	// Goodput is the number of client transactions committed per second.
	Goodput float64 `json:"goodput"`
	// WorstGoodput is the lowest over any 10 s within the phase, or Goodput if it is shorter.
	WorstGoodput float64 `json:"worst_goodput_10s"`
	BlockCount   int     `json:"block_count"`
	FailedRounds uint64  `json:"failed_rounds"`
	// PeerBytes is the payload that validators sent to peers, for each committed client transaction.
	PeerBytes BytesPerTransaction `json:"peer_bytes_per_transaction,omitzero"`
	// WireBytes is what the network interfaces of a fleet's validator machines sent, including
	// packet headers, retransmissions and answers to clients.
	WireBytes BytesPerTransaction `json:"wire_bytes_per_transaction,omitzero"`
	// Heights is nil if no validator had timelines during the phase.
	Heights *breakdown.Phase `json:"heights,omitempty"`
}

// BytesPerTransaction describes the senders: validators or machines.
type BytesPerTransaction struct {
	Mean float64 `json:"mean"`
	Max  float64 `json:"max"`
}

func computeBytesPerTransaction(bytesPerSecond []float64, goodput float64) BytesPerTransaction {
	var sum, highest float64
	for _, rate := range bytesPerSecond {
		sum, highest = sum+rate, max(highest, rate)
	}
	if sum == 0 || goodput == 0 {
		return BytesPerTransaction{}
	}
	return BytesPerTransaction{Mean: math.Round(sum / float64(len(bytesPerSecond)) / goodput), Max: math.Round(highest / goodput)}
}

// computeGoodput requires blocks in order of height.
func computeGoodput(blocks []checker.BlockReport, startMs, endMs int64) float64 {
	var count float64
	previousMs := int64(math.MinInt64)
	for _, block := range blocks {
		fromMs := min(max(previousMs, block.AtMs-maxBlockSpreadMs), block.AtMs-1)
		if overlapMs := min(block.AtMs, endMs) - max(fromMs, startMs); overlapMs > 0 {
			count += float64(block.ClientCount) * float64(overlapMs) / float64(block.AtMs-fromMs)
		}
		previousMs = block.AtMs
	}
	return math.Round(1000 * count / float64(max(endMs-startMs, 1)))
}

func (p *PhaseReport) computeBlockFigures(blocks []checker.BlockReport) {
	endMs := p.StartMs + p.DurationMs
	p.Goodput = computeGoodput(blocks, p.StartMs, endMs)
	p.WorstGoodput = p.Goodput
	for startMs := p.StartMs; startMs+goodputWindowMs <= endMs; startMs += goodputStepMs {
		p.WorstGoodput = min(p.WorstGoodput, computeGoodput(blocks, startMs, startMs+goodputWindowMs))
	}
	for _, block := range blocks {
		if block.AtMs >= p.StartMs && block.AtMs < endMs {
			p.BlockCount++
			p.FailedRounds += uint64(block.Round)
		}
	}
}

// computePhases requires the report's summary, verdict, validators and machines.
func (r *Report) computePhases(heights []breakdown.Height) {
	var startMs int64
	for index, summary := range r.Summary.Phases {
		phase := PhaseReport{PhaseSummary: summary, StartMs: startMs}
		phase.computeBlockFigures(r.Blocks)
		phase.Heights = breakdown.DescribePhase(heights, float64(startMs), float64(startMs+summary.DurationMs))
		var peerRates, wireRates []float64
		for _, validator := range r.Validators {
			if index < len(validator.PhaseSentBytesPerSecond) {
				peerRates = append(peerRates, validator.PhaseSentBytesPerSecond[index])
			}
		}
		for _, machine := range r.Machines {
			if machine.Role == RoleValidator && index < len(machine.PhaseSentBytesPerSecond) {
				wireRates = append(wireRates, machine.PhaseSentBytesPerSecond[index])
			}
		}
		phase.PeerBytes, phase.WireBytes = computeBytesPerTransaction(peerRates, phase.Goodput), computeBytesPerTransaction(wireRates, phase.Goodput)
		r.Phases = append(r.Phases, phase)
		startMs += summary.DurationMs
	}
}
