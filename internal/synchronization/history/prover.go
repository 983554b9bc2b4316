package history

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/internal/storage/blocklog"
	"nerova.example/ledger/protocol"
)

const (
	// Further challenges are dropped, and their senders repeat them.
	maxQueuedChallenges = 512
	proofBytesPerSecond = 48 << 20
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
			size, err := p.answerChallenge(received)
			if err != nil {
				p.Logger.Debug("cannot answer an archive challenge", "error", err)
			}
			_ = throttle(int64(size)) // It fails only when ctx has ended.
		}
	}
}

func (p *prover) answerChallenge(received receivedChallenge) (size int, err error) {
	first, last := received.FirstHeight, received.LastHeight
	if first < p.Log.EarliestHeight() || last > p.Log.Height() || p.hasDamage(first, last) {
		return 0, fmt.Errorf("a block between heights %d and %d is missing or damaged", first, last)
	}
	digest, size, err := computeDigest(p.Log, received.ArchiveChallenge)
	if err == nil {
		p.Sender.Send(wire.ArchiveProof{ArchiveRoute: received.ArchiveRoute, Digest: digest}, received.from)
	}
	return size, err
}

func (p *prover) hasDamage(firstHeight, lastHeight uint64) bool {
	return slices.ContainsFunc(p.Log.ListDamage(), func(damage blocklog.Damage) bool {
		return damage.FirstHeight <= lastHeight && damage.LastHeight >= firstHeight
	})
}
