package dashboard

import (
	"sync"
	"time"

	"nerova.example/ledger/internal/node/monitoring"
	"nerova.example/ledger/internal/nodeinfo"
	"nerova.example/ledger/protocol"
)

type blockSummary struct {
	Height      uint64           `json:"height"`
	Hash        protocol.Hash    `json:"hash"`
	TimeMs      uint64           `json:"time_ms"`
	Round       uint32           `json:"round"`
	Version     protocol.Version `json:"protocol_version"`
	NextVersion protocol.Version `json:"next_protocol_version"`
	// ProposerIndex is nil for the block of a leaderless round.
	ProposerIndex *uint16 `json:"proposer_index"`
	// ProposerOperator is empty if the validator set has changed since the block.
	ProposerOperator string  `json:"proposer_operator"`
	TransactionCount uint32  `json:"transaction_count"`
	SignatureCount   int     `json:"signature_count"`
	CommitMs         float64 `json:"commit_ms,omitzero"`
	ReceiptMedianMs  float64 `json:"receipt_p50_ms,omitzero"`
	ReceiptP99Ms     float64 `json:"receipt_p99_ms,omitzero"`
}

func summarizeBlock(block protocol.CertifiedHeader, validators *protocol.ValidatorSet) blockSummary {
	header := block.Header
	summary := blockSummary{
		Height: header.Height, Hash: header.ComputeHash(), TimeMs: header.TimeMs, Round: block.Certificate.Round,
		Version: header.Version, NextVersion: header.NextVersion,
		TransactionCount: header.TransactionCount, SignatureCount: len(block.Certificate.Signatures),
	}
	if header.ProposerIndex != protocol.NoProposer {
		summary.ProposerIndex = new(header.ProposerIndex)
		if header.ValidatorsHash == validators.Hash() {
			summary.ProposerOperator = validators.At(int(header.ProposerIndex)).Operator
		}
	}
	return summary
}

// The plots cover minPlottedBlockCount blocks, or those of plottedDurationMs if they are more. main.js has the same limits.
const (
	minPlottedBlockCount = 300
	plottedDurationMs    = 300_000
)

// blockCache reads each recent header once for all viewers, and none without a viewer.
type blockCache struct {
	mutex     sync.Mutex
	summaries [nodeinfo.RecentBlockCount]blockSummary
}

// listBlocks returns the recent blocks above afterHeight, up to the first that cannot be read.
func (c *blockCache) listBlocks(ledger Ledger, sample *monitoring.Sample, afterHeight uint64) (blocks []blockSummary, err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	lastHeight := sample.Header.Height
	blockCount := min(max(plottedDurationMs/sample.System.Parameters.BlockIntervalMs, minPlottedBlockCount), nodeinfo.RecentBlockCount)
	afterHeight = max(min(afterHeight, lastHeight), lastHeight-min(lastHeight, blockCount))
	for height := max(afterHeight+1, ledger.GetEarliestHeight()); height <= lastHeight; height++ {
		summary := &c.summaries[height%nodeinfo.RecentBlockCount]
		if summary.Height != height {
			block, err := ledger.ReadHeader(height)
			if err != nil {
				return blocks, err
			}
			*summary = summarizeBlock(block, sample.System.Validators)
		}
		latency := ledger.GetBlockLatency(height)
		summary.CommitMs = convertToMilliseconds(latency.Commit)
		summary.ReceiptMedianMs, summary.ReceiptP99Ms = convertToMilliseconds(latency.ReceiptMedian), convertToMilliseconds(latency.ReceiptP99)
		blocks = append(blocks, *summary)
	}
	return blocks, nil
}

func convertToMilliseconds(duration time.Duration) float64 {
	return float64(duration.Microseconds()) / 1000
}
