package history

import (
	"maps"
	"time"

	"nerova.example/ledger/internal/nodeinfo"
	"nerova.example/ledger/protocol"
)

// archiveStallTimeout is how long an archive may stay at one height before it counts as having no other source.
const archiveStallTimeout = 5 * time.Second

// archiveProgress is the last height that an archive has announced.
type archiveProgress struct {
	height    uint64
	reachedAt time.Time
}

// archiveTracker holds the progress of the connected archives.
type archiveTracker map[protocol.PublicKey]archiveProgress

func (t archiveTracker) recordHeights(heights map[protocol.PublicKey]uint64) {
	maps.DeleteFunc(t, func(peer protocol.PublicKey, progress archiveProgress) bool { return heights[peer] != progress.height })
	for peer, height := range heights {
		// An empty archive loads a snapshot instead.
		if _, isKnown := t[peer]; !isKnown && height > 0 {
			t[peer] = archiveProgress{height, time.Now()}
		}
	}
}

// isAnyStalledBelow reports whether an archive waits for a block below earliestHeight.
func (t archiveTracker) isAnyStalledBelow(earliestHeight uint64) bool {
	for _, progress := range t {
		if progress.height < earliestHeight-1 && time.Since(progress.reachedAt) >= archiveStallTimeout {
			return true
		}
	}
	return false
}

// ShouldBackfill reports whether the node should fetch the blocks before its earliest: as an archive, or
// for a connected archive that needs them. It is false well before that would pause payments or start pruning.
func (r *Retainer) ShouldBackfill() bool {
	o := r.latest.Load()
	fitsBudget := o.Retention == nodeinfo.RetentionBudget && o.LogSize+o.blockFileSize < o.BudgetSize
	return (o.Retention == nodeinfo.RetentionArchive || (o.hasStalledArchive && fitsBudget)) && o.AvailableSize > 2*o.ReserveSize
}
