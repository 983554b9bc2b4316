package history

import (
	"cmp"
	"context"
	"errors"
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
	// pending is the challenge for the block file that is deleted next, or nil.
	pending atomic.Pointer[challenge]
	// nextUnarchivedIndex rotates, so that a file that no archive can prove does not keep the others.
	nextUnarchivedIndex int
	errorLog            rate.Sometimes
	// firstArchivedHeight is that of the last observation, and has been since backfilledAt.
	firstArchivedHeight uint64
	backfilledAt        time.Time
	chainCheck          chainCheck
}

// advance has one caller at a time.
func (p *pruner) advance(observed *observation) {
	if extents := p.Log.ListExtents(); len(extents) > 0 && extents[len(extents)-1].Size > observed.blockFileSize {
		p.Log.RequestSeal()
	}
	if p.Retention == nodeinfo.RetentionArchive {
		if err := p.Log.UpdateArchiveMarker(); err != nil {
			p.errorLog.Do(func() { p.Logger.Warn("cannot record the archive's first height", "error", err) })
		}
		return
	}
	var err error
	if p.Retention == nodeinfo.RetentionFixed {
		err = p.pruneBelow(p.computeFirstRetainedHeight(), cmp.Or(p.ArchiveDirectory, p.UnarchivedDirectory))
	}
	if err = errors.Join(err, p.deleteProvenBlockFiles(observed), p.Log.UpdateRangeMarker()); err != nil && !errors.Is(err, context.Canceled) {
		p.errorLog.Do(func() { p.Logger.Error("cannot prune blocks", "error", err) })
	}
}

// computeFirstRetainedHeight returns the height from which the settings forbid pruning.
func (p *pruner) computeFirstRetainedHeight() uint64 {
	if p.Retention != nodeinfo.RetentionFixed {
		return p.Log.Height()
	}
	return max(p.Log.Height(), p.RetainedBlocks) - p.RetainedBlocks + 1
}

func (p *pruner) pruneBelow(height uint64, directory string) error {
	if extents := p.Log.ListExtents(); len(extents) < 2 || extents[0].LastHeight >= height {
		return nil
	}
	previousHeight := p.Log.EarliestHeight()
	err := p.Prune(height, directory)
	if p.Log.EarliestHeight() != previousHeight {
		p.Logger.Info("pruned blocks", "earliest_height", p.Log.EarliestHeight())
	}
	return err
}

// deleteProvenBlockFiles is the only path on which a block file is deleted.
func (p *pruner) deleteProvenBlockFiles(observed *observation) (deleteErr error) {
	pending, isLogStalled := p.pending.Load(), false
	if pending != nil && time.Since(pending.createdAt) > challengeLifetime {
		pending, isLogStalled = nil, pending.unarchived == nil
	}
	if pending != nil && pending.countProvenOperators() >= observed.RequiredOperatorCount {
		if deleteErr = p.deleteBlockFiles(pending); pending.unarchived != nil {
			pending = nil
		} else {
			isLogStalled = p.Log.ListExtents()[0].FirstHeight <= pending.message.FirstHeight
		}
	}
	pending, err := p.selectChallenge(observed, pending, isLogStalled)
	if p.pending.Store(pending); pending != nil && time.Since(pending.sentAt) >= resendInterval {
		p.sendChallenge(pending, observed.view)
	}
	return errors.Join(deleteErr, err)
}

// selectChallenge returns pending or its successor. The log precedes UnarchivedDirectory, but yields one
// challenge to it if isLogStalled, which means that its own has expired or has removed no file.
func (p *pruner) selectChallenge(observed *observation, pending *challenge, isLogStalled bool) (*challenge, error) {
	if isLogStalled {
		// An unreadable file must not discard the log's proof.
		if created, _ := p.newUnarchivedChallenge(observed); created != nil {
			created.precedesLog = true
			return created, nil
		}
	}
	switch extents := p.listPrunableExtents(observed); {
	case pending != nil && pending.precedesLog:
	case len(extents) >= 2:
		if pending == nil || pending.unarchived != nil || pending.message.FirstHeight != extents[0].FirstHeight {
			return newChallenge(p.Log, extents)
		}
	case pending == nil || pending.unarchived == nil:
		return p.newUnarchivedChallenge(observed)
	}
	return pending, nil
}

func (p *pruner) deleteBlockFiles(proven *challenge) error {
	if proven.unarchived != nil {
		p.pending.Store(nil)
		p.Logger.Info("deleting pruned blocks that the archives hold", "first_height", proven.message.FirstHeight, "last_height", proven.message.LastHeight)
		return proven.unarchived.Remove()
	}
	if err := p.moveUnarchivedBlockFiles(proven.message.FirstHeight); err != nil {
		return err
	}
	return p.pruneBelow(min(proven.message.LastHeight+1, p.computeFirstRetainedHeight()), p.ArchiveDirectory)
}

// newUnarchivedChallenge returns nil unless enough archives claim the next file of UnarchivedDirectory.
// A file that cannot be sampled stays, because nothing shows that its blocks are those of the archives.
func (p *pruner) newUnarchivedChallenge(observed *observation) (*challenge, error) {
	files, err := p.Log.ListPrunedFiles(p.UnarchivedDirectory)
	archives := observed.view.listArchives()
	isClaimed := func(firstHeight, lastHeight uint64) bool {
		return countClaimingOperators(archives, blocklog.Extent{FirstHeight: firstHeight, LastHeight: lastHeight}) >= observed.RequiredOperatorCount
	}
	files = slices.DeleteFunc(files, func(file blocklog.PrunedFile) bool { return !isClaimed(file.FirstHeight, file.FirstHeight) })
	if err != nil || len(files) == 0 {
		return nil, err
	}
	p.nextUnarchivedIndex++
	file := files[p.nextUnarchivedIndex%len(files)]
	log, err := file.Open()
	if err != nil || log.EarliestHeight() > log.Height() || !isClaimed(file.FirstHeight, log.Height()) {
		return nil, err
	}
	created, err := newChallenge(log, log.ListExtents())
	if err == nil {
		created.unarchived = &file
	}
	return created, err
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
	if p.Retention == nodeinfo.RetentionFixed {
		// These remain only if they cannot be moved, as on a volume that is too full for a new directory.
		retainedIndex := slices.IndexFunc(extents, func(extent blocklog.Extent) bool { return extent.LastHeight >= p.computeFirstRetainedHeight() })
		extents = extents[:retainedIndex+1]
	}
	start := slices.IndexFunc(extents, func(extent blocklog.Extent) bool { return extent.FirstHeight >= observed.firstArchivedHeight })
	if start < 0 || sumSizes(p.Log.ListExtents()) <= observed.BudgetSize {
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
