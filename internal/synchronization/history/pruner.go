package history

import (
	"cmp"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/internal/nodeinfo"
	"nerova.example/ledger/internal/storage/blocklog"
)

const (
	// challengeLifetime bounds the age of a proof on which a block file is pruned.
	challengeLifetime = 2 * time.Minute
	resendInterval    = 5 * time.Second
	errorLogInterval  = time.Minute
	// Archives get a quarter of the time until the volume is full, within these limits, to backfill one more block file.
	minBackfillTimeout = 30 * time.Second
	maxBackfillTimeout = 24 * time.Hour
)

// pruner removes the oldest block files as Config.Retention says.
type pruner struct {
	Config
	// pending is the challenge for the oldest block file, or nil.
	pending  atomic.Pointer[challenge]
	errorLog rate.Sometimes
	// firstArchivedHeight is that of the last observation, and has been since backfilledAt.
	firstArchivedHeight uint64
	backfilledAt        time.Time
}

// advance has one caller at a time.
func (p *pruner) advance(observed *observation) {
	if extents := p.Log.ListExtents(); len(extents) > 0 && extents[len(extents)-1].Size > observed.blockFileSize {
		p.Log.RequestSeal()
	}
	var err error
	if height := p.Log.Height(); p.Retention == nodeinfo.RetentionFixed && height > p.RetainedBlocks {
		err = p.pruneBelow(height - p.RetainedBlocks + 1)
	} else if p.Retention == nodeinfo.RetentionBudget {
		err = p.enforceBudget(observed)
	}
	if err != nil {
		p.errorLog.Do(func() { p.Logger.Error("cannot prune blocks", "error", err) })
	}
}

func (p *pruner) pruneBelow(height uint64) error {
	previousHeight := p.Log.EarliestHeight()
	err := p.Prune(height, p.ArchiveDirectory)
	if p.Log.EarliestHeight() != previousHeight {
		p.Logger.Info("pruned blocks", "earliest_height", p.Log.EarliestHeight())
	}
	return err
}

func (p *pruner) enforceBudget(observed *observation) (err error) {
	pending := p.pending.Load()
	if pending != nil && time.Since(pending.createdAt) > challengeLifetime {
		pending = nil
	}
	if pending != nil && pending.countProvenOperators() >= observed.RequiredOperatorCount {
		if err := p.moveUnarchivedBlockFiles(pending.message.FirstHeight); err != nil {
			return err
		}
		if err := p.pruneBelow(pending.message.LastHeight + 1); err != nil {
			return err
		}
	}
	extents := p.listPrunableExtents(observed)
	if len(extents) < 2 {
		p.pending.Store(nil)
		return nil
	}
	if pending == nil || pending.message.FirstHeight != extents[0].FirstHeight {
		if pending, err = newChallenge(p.Log, extents); err != nil {
			return err
		}
		p.pending.Store(pending)
	}
	if time.Since(pending.sentAt) >= resendInterval {
		p.sendChallenge(pending, observed.view)
	}
	return nil
}

// listPrunableExtents returns the block files from the oldest that enough archives claim, or nil if
// none may be pruned now. Older ones stay in the log while archives may still backfill them.
func (p *pruner) listPrunableExtents(observed *observation) []blocklog.Extent {
	if observed.ArchiveOperatorCount < observed.RequiredOperatorCount {
		p.firstArchivedHeight = 0
		return nil
	}
	if observed.firstArchivedHeight != p.firstArchivedHeight {
		p.firstArchivedHeight, p.backfilledAt = observed.firstArchivedHeight, time.Now()
	}
	extents := p.Log.ListExtents()
	start := slices.IndexFunc(extents, func(extent blocklog.Extent) bool { return extent.FirstHeight >= observed.firstArchivedHeight })
	if start < 0 || sumSizes(extents) <= observed.BudgetSize {
		return nil
	}
	timeout := min(max(time.Duration(observed.DaysLeft/4*24*float64(time.Hour)), minBackfillTimeout), maxBackfillTimeout)
	// A new archive claims only its newest blocks for minutes before its backfill starts.
	if start > 0 && (time.Since(p.backfilledAt) < timeout || sumSizes(extents[start:]) < sumSizes(extents)/4) {
		return nil
	}
	return extents[start:]
}

// moveUnarchivedBlockFiles takes the block files below height out of the log, and keeps their files.
func (p *pruner) moveUnarchivedBlockFiles(height uint64) error {
	getFirstHeight := func() uint64 { return p.Log.ListExtents()[0].FirstHeight }
	firstHeight, directory := getFirstHeight(), cmp.Or(p.ArchiveDirectory, p.UnarchivedDirectory)
	if firstHeight >= height {
		return nil
	}
	if err := p.Prune(height, directory); err != nil {
		return err
	}
	if remaining := getFirstHeight(); remaining < height {
		return fmt.Errorf("block %d is still needed for recovery or for a peer's snapshot", remaining)
	}
	p.Logger.Warn("moved blocks that too few archives hold out of the block log; keep these files",
		"directory", directory, "first_height", firstHeight, "last_height", height-1)
	return nil
}

func (p *pruner) sendChallenge(pending *challenge, view *peerView) {
	pending.sentAt = time.Now()
	for _, archive := range view.listArchives() {
		message := pending.message
		if _, isProven := pending.provenOperators.Load(archive.ID.Operator); !isProven && claimsRange(archive, message.FirstHeight, message.LastHeight) {
			message.Archive = archive.ID
			relay, _ := view.selectRelay(archive.ID)
			p.Sender.Send(message, relay)
		}
	}
}

func (p *pruner) recordProof(proof wire.ArchiveProof) {
	if pending := p.pending.Load(); pending != nil {
		pending.recordProof(proof)
	}
}
