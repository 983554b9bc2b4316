package history

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/internal/storage/blocklog"
	"nerova.example/ledger/protocol"
)

const (
	// Further challenges are dropped, and their senders repeat them.
	maxQueuedChallenges = 512
	proofBytesPerSecond = 48 << 20
	// A verification of a block file counts for this multiple of its duration, six hours for 1 GiB.
	// That bounds the reads however many nodes prune, and at whichever heights.
	verificationLifetimeFactor = 1000
)

type receivedChallenge struct {
	wire.ArchiveChallenge
	from protocol.PublicKey
}

// getRequester returns the last node whose name a validator of this archive's operator has authenticated.
func (c receivedChallenge) getRequester() protocol.PublicKey {
	if len(c.Path) == 0 {
		return c.from
	}
	return c.Path[len(c.Path)-1]
}

// prover answers the challenges to an archive in their order, with at most one queued per requester.
type prover struct {
	Config
	queue chan receivedChallenge
	// requesters is the set of those with a queued challenge.
	requesters sync.Map
	// verifiedUntil holds the block files whose every checksum matched recently. It belongs to run.
	verifiedUntil map[blocklog.Extent]time.Time
}

func (p *prover) addChallenge(received receivedChallenge) {
	if _, isQueued := p.requesters.LoadOrStore(received.getRequester(), nil); isQueued {
		return
	}
	select {
	case p.queue <- received:
	default:
		p.requesters.Delete(received.getRequester())
	}
}

func (p *prover) run(ctx context.Context) {
	throttle := newThrottle(ctx, proofBytesPerSecond)
	for {
		select {
		case <-ctx.Done():
			return
		case received := <-p.queue:
			p.requesters.Delete(received.getRequester())
			size, err := p.answerChallenge(received, throttle)
			if err != nil {
				p.Logger.Debug("cannot answer an archive challenge", "error", err)
			}
			_ = throttle(int64(size)) // It fails only when ctx has ended.
		}
	}
}

func (p *prover) answerChallenge(received receivedChallenge, throttle func(size int64) error) (size int, err error) {
	first, last := received.FirstHeight, received.LastHeight
	if first < p.Log.EarliestHeight() || last > p.Log.Height() || p.hasDamage(first, last) {
		return 0, fmt.Errorf("a block between heights %d and %d is missing or damaged", first, last)
	}
	if err := p.verifyRange(first, last, throttle); err != nil {
		return 0, err
	}
	digest, size, err := computeDigest(p.Log, received.ArchiveChallenge)
	if err == nil {
		p.Sender.Send(wire.ArchiveProof{ArchiveRoute: received.ArchiveRoute, Digest: digest}, received.from)
	}
	return size, err
}

// verifyRange reads the block files of a range completely, because samples miss a single damaged block.
// It fails after resendInterval, so that a long range delays no other requester, and continues at the repetition.
func (p *prover) verifyRange(firstHeight, lastHeight uint64, throttle func(size int64) error) error {
	turnStartedAt := time.Now()
	maps.DeleteFunc(p.verifiedUntil, func(_ blocklog.Extent, expiresAt time.Time) bool { return !turnStartedAt.Before(expiresAt) })
	for _, extent := range p.Log.ListExtents() {
		if _, isVerified := p.verifiedUntil[extent]; isVerified || extent.LastHeight < firstHeight || extent.FirstHeight > lastHeight {
			continue
		}
		startedAt := time.Now()
		if startedAt.Sub(turnStartedAt) > resendInterval {
			return fmt.Errorf("the blocks from height %d are not verified yet", extent.FirstHeight)
		}
		if _, err := p.Log.VerifyBlockFile(extent.FirstHeight, throttle); err != nil {
			return err
		}
		p.verifiedUntil[extent] = time.Now().Add(verificationLifetimeFactor * time.Since(startedAt))
	}
	return nil
}

func (p *prover) hasDamage(firstHeight, lastHeight uint64) bool {
	return slices.ContainsFunc(p.Log.ListDamage(), func(damage blocklog.Damage) bool {
		return damage.FirstHeight <= lastHeight && damage.LastHeight >= firstHeight
	})
}
