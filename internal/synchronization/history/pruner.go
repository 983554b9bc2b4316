package history

import (
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/internal/nodeinfo"
)

const (
	// challengeLifetime bounds the age of a proof on which a segment is pruned.
	challengeLifetime = 2 * time.Minute
	resendInterval    = 5 * time.Second
	errorLogInterval  = time.Minute
)

// pruner removes the oldest segments as Config.Retention says.
type pruner struct {
	Config
	// pending is the challenge for the oldest segment, or nil.
	pending  atomic.Pointer[challenge]
	errorLog rate.Sometimes
}

// advance has one caller at a time.
func (p *pruner) advance(observed *observation) {
	if extents := p.Log.ListExtents(); len(extents) > 0 && extents[len(extents)-1].Size > observed.segmentSize {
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
	err := p.Prune(height)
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
		if err := p.pruneBelow(pending.message.LastHeight + 1); err != nil {
			return err
		}
	}
	extents := p.Log.ListExtents()
	if len(extents) < 2 || sumSizes(extents) <= observed.BudgetSize || observed.ArchiveOperatorCount < observed.RequiredOperatorCount {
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
