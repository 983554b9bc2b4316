package snapshot

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/internal/synchronization/catchup"
	"nerova.example/ledger/protocol"
)

// maxTransitionCount bounds what a retired quorum can make a Fetcher store. It
// allows one transition a day for 40 years.
const maxTransitionCount = 1 << 14

// checkpointBlockTimeout is the least timeout of the request for the block at sync.checkpoint_height.
const checkpointBlockTimeout = 2 * minRequestTimeout

// queryResult is the verified answer of the connected peers to one query. It is immutable.
type queryResult struct {
	// history is the union of this query's transitions and all earlier ones.
	history protocol.TransitionChain
	// offers omits the peers that did not answer or whose headers are not in history.
	offers map[protocol.PublicKey]wire.SnapshotOffer
	// sources holds offers, and the previous offer of each peer that timed out, as all may on a saturated link.
	sources map[protocol.PublicKey]wire.SnapshotOffer
	// hasRefused holds the peers that have no state to offer.
	hasRefused map[protocol.PublicKey]bool
	// networkHeight is the highest head in offers.
	networkHeight uint64
}

func (s *queryResult) hasSnapshot(key protocol.PublicKey, height uint64) bool {
	return slices.ContainsFunc(s.sources[key].Snapshots, func(certified protocol.CertifiedHeader) bool { return certified.Header.Height == height })
}

// answer is one peer's offer, verified against the transitions from that peer alone.
type answer struct {
	peer    *peer
	offer   wire.SnapshotOffer
	history protocol.TransitionChain
	err     error
}

// queryPeers queries every connected peer, asks each in leases to retain that
// height, and publishes the result. One goroutine at a time calls it.
func (f *Fetcher) queryPeers(ctx context.Context, leases map[protocol.PublicKey]*uint64) (*queryResult, error) {
	peers, previous := f.listPeers(), f.lastQuery.Load()
	answers := make([]answer, len(peers))
	var group sync.WaitGroup
	for index, queried := range peers {
		group.Go(func() { answers[index] = f.queryPeer(ctx, queried, leases[queried.key]) })
	}
	group.Wait()
	hasRefused, sources := map[protocol.PublicKey]bool{}, map[protocol.PublicKey]wire.SnapshotOffer{}
	answers = slices.DeleteFunc(answers, func(a answer) bool {
		hasRefused[a.peer.key] = errors.Is(a.err, errRefused)
		if offer, isSource := previous.sources[a.peer.key]; isSource && errors.Is(a.err, errUnanswered) && !hasRefused[a.peer.key] {
			sources[a.peer.key] = offer
		}
		f.peerHistories[a.peer.key] = a.history
		if errors.Is(a.err, errInvalidReply) {
			f.excludePeer(a.peer, a.err)
		}
		return a.err != nil || !f.matchesCheckpoint(a)
	})
	result, err := combineAnswers(previous.history, answers)
	if err != nil || ctx.Err() != nil {
		return nil, errors.Join(err, context.Cause(ctx))
	}
	maps.Copy(sources, result.offers)
	result.hasRefused, result.sources = hasRefused, sources
	f.lastQuery.Store(result)
	if result.history.GetLatest().Header.Height != previous.history.GetLatest().Header.Height {
		f.handleTransition()
	}
	return result, nil
}

// queryPeer continues from the transitions that the peer has sent before.
func (f *Fetcher) queryPeer(ctx context.Context, queried *peer, retainHeight *uint64) answer {
	result := answer{peer: queried, history: f.localHistory}
	if history, isKnown := f.peerHistories[queried.key]; isKnown {
		result.history = history
	}
	for hasMore := true; hasMore; hasMore = len(result.offer.Transitions) == wire.MaxOfferTransitions {
		result.offer, result.err = callPeer[wire.SnapshotOffer](ctx, &f.peerSet, queried, minRequestTimeout, func(id wire.RequestID) wire.Message {
			return wire.SnapshotQuery{RequestID: id, AfterHeight: result.history.GetLatest().Header.Height, RetainHeight: retainHeight}
		})
		if result.err != nil {
			return result
		}
		history, err := result.history.AppendTransitions(result.offer.Transitions, f.lastQuery.Load().history)
		if err == nil && len(history.Checkpoints()) > maxTransitionCount {
			err = fmt.Errorf("history has more than %d transitions", maxTransitionCount)
		}
		if err != nil {
			result.err = fmt.Errorf("%w: %w", errInvalidReply, err)
			return result
		}
		result.history = history
	}
	for _, certified := range listHeaders(result.offer) {
		if err := result.history.VerifyHeader(certified); err != nil {
			result.err = fmt.Errorf("%w: %w", errInvalidReply, err)
			return result
		}
	}
	result.err = f.checkCheckpointBlock(ctx, queried, result.offer)
	return result
}

// checkCheckpointBlock compares the peer's block at the height of the checkpoint, unless the
// peer has pruned it. Only the validator set of that height can then be compared.
func (f *Fetcher) checkCheckpointBlock(ctx context.Context, queried *peer, offer wire.SnapshotOffer) error {
	settings := f.settings
	if settings.CheckpointBlockHash == nil || queried.hasCheckpointBlock ||
		settings.CheckpointHeight < offer.EarliestHeight || settings.CheckpointHeight > offer.Head.Header.Height {
		return nil
	}
	reply, err := callPeer[wire.Record](ctx, &f.peerSet, queried, checkpointBlockTimeout, func(id wire.RequestID) wire.Message {
		return wire.RecordRequest{RequestID: id, Height: settings.CheckpointHeight}
	})
	if err != nil {
		return err
	}
	if actual := reply.Block.Header.ComputeHash(); actual != *settings.CheckpointBlockHash {
		return fmt.Errorf("%w: block %s is not sync.checkpoint_block_hash", errInvalidReply, actual)
	}
	queried.hasCheckpointBlock = true
	return nil
}

func listHeaders(offer wire.SnapshotOffer) []protocol.CertifiedHeader {
	return append(slices.Clip(offer.Snapshots), offer.Head)
}

// matchesCheckpoint is also false for a correct peer that has not reached the checkpoint.
func (f *Fetcher) matchesCheckpoint(a answer) bool {
	settings := f.settings
	return settings.CheckpointHeight == 0 || (a.offer.Head.Header.Height >= settings.CheckpointHeight &&
		a.history.FindGoverning(settings.CheckpointHeight).Header.NextValidatorsHash == settings.CheckpointValidatorsHash)
}

// combineAnswers ignores an offer that a retired set has signed, because a
// certified transition proves the retirement. Two transitions that exclude each
// other prove nothing about which is false, and are a *catchup.ConflictError.
func combineAnswers(history protocol.TransitionChain, answers []answer) (*queryResult, error) {
	for _, a := range answers {
		merged, err := history.MergeWith(a.history)
		if link, isConflict := errors.AsType[*protocol.LinkError](err); isConflict {
			return nil, &catchup.ConflictError{First: link.Earlier, Second: link.Later}
		}
		history = merged
	}
	result := &queryResult{history: history, offers: map[protocol.PublicKey]wire.SnapshotOffer{}}
	headersByHeight := map[uint64]protocol.CertifiedHeader{}
	for _, checkpoint := range history.Checkpoints() {
		headersByHeight[checkpoint.Header.Height] = checkpoint.CertifiedHeader
	}
	for _, a := range answers {
		headers := listHeaders(a.offer)
		if slices.ContainsFunc(headers, func(certified protocol.CertifiedHeader) bool { return !history.IsEligible(certified.Header) }) {
			continue
		}
		for _, certified := range headers {
			if other, exists := headersByHeight[certified.Header.Height]; exists && !isSameBlock(other.Header, certified.Header) {
				return nil, &catchup.ConflictError{First: other, Second: certified}
			}
			headersByHeight[certified.Header.Height] = certified
		}
		result.offers[a.peer.key] = a.offer
		result.networkHeight = max(result.networkHeight, a.offer.Head.Header.Height)
	}
	return result, nil
}
