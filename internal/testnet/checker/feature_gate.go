package checker

import (
	"math"
	"slices"

	"nerova.example/ledger/internal/testnet/loadgen"
	"nerova.example/ledger/protocol"
)

// Near an activation both answers are right: a node may lag, and failover may
// delay a line. The margin is in both blocks and time, so neither an outage nor
// a short block interval uses it up.
const (
	activationMarginBlocks = 10
	activationMarginMs     = 10_000
)

// activationWindow is the part of the trace clock in which a line of one version
// may be either accepted or refused.
type activationWindow struct{ startMs, endMs int64 }

// featureGate checks clients' answers against the activations in the chain.
type featureGate struct {
	blocks  []BlockSummary
	startMs int64
	windows map[protocol.Version]activationWindow
}

func newFeatureGate(blocks []BlockSummary, startMs int64) *featureGate {
	return &featureGate{blocks: blocks, startMs: startMs, windows: map[protocol.Version]activationWindow{}}
}

func (g *featureGate) computeWindow(version protocol.Version) activationWindow {
	window := activationWindow{startMs: math.MinInt64, endMs: math.MaxInt64}
	height := slices.IndexFunc(g.blocks, func(block BlockSummary) bool { return block.NextVersion >= version })
	switch {
	case height == 0:
		window.endMs = math.MinInt64
	case height < 0:
		height = len(g.blocks) - 1
	case height+activationMarginBlocks < len(g.blocks):
		window.endMs = max(g.blocks[height+activationMarginBlocks].TimeMs, g.blocks[height+1].TimeMs+activationMarginMs) - g.startMs
	}
	if height > activationMarginBlocks {
		window.startMs = min(g.blocks[height-activationMarginBlocks].TimeMs, g.blocks[height].TimeMs-activationMarginMs) - g.startMs
	}
	return window
}

func (g *featureGate) checkRecord(record *loadgen.HistoryRecord, violations *Violations) {
	window, found := g.windows[record.Version]
	if !found {
		window = g.computeWindow(record.Version)
		g.windows[record.Version] = window
	}
	sentMs := record.AtMs + record.LatenessMs
	switch protocol.RefusalCode(record.Code) {
	case protocol.RefusalFeatureNotActive:
		if sentMs > window.endMs {
			violations.addf(KindFeatureGate, "line %d was sent at %d ms, long after version %d became active, but was refused with %s",
				record.Line, sentMs, record.Version, record.Code)
		}
	case protocol.RefusalOverloaded, protocol.RefusalUnavailable:
		// A node may give these answers without reading the transaction.
	default:
		// The SDK withholds the refusal while a silent node holds a copy.
		if sentMs < window.startMs && !record.WasInactive {
			violations.addf(KindFeatureGate, "line %d was sent at %d ms, long before version %d was active, and is %s with code %q, expected %s",
				record.Line, sentMs, record.Version, record.Outcome, record.Code, protocol.RefusalFeatureNotActive)
		}
	}
}
