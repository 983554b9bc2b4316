package replica

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"time"

	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/internal/nodeinfo"
	"nerova.example/ledger/internal/platform/vfs"
	"nerova.example/ledger/internal/synchronization/catchup"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
)

const (
	// The intervals between two peers' turns to be compared with the local chain.
	comparisonInterval       = time.Second
	replayComparisonInterval = 100 * time.Millisecond
	// A block older than replayAge was replayed, and is trusted replayAge after the replay's end.
	replayAge = time.Minute
	// unprovenDifferenceDelay is how long a peer's headers are ignored after one differed without proving a conflict.
	unprovenDifferenceDelay = 10 * time.Second
)

// comparison checks that the peers have committed the same blocks as this node.
// journal/history-comparison.md gives the reasons.
type comparison struct {
	turnCount               int
	requestedAt, replayedAt time.Duration
	// trustedHeight is the head before the current or recent replay, and otherwise the head.
	trustedHeight uint64
}

// peerComparison is the part of comparison for one peer.
type peerComparison struct {
	// commonHeight is the height of the last header that equaled the local one.
	commonHeight uint64
	isRunning    bool
	ignoredUntil time.Duration
}

func (r *Replica) advanceComparison() {
	state, now, interval := &r.comparison, r.environment.Now(), comparisonInterval
	if r.computeBlockAge(r.head.Header.TimeMs) > replayAge && r.head.Header.Height > state.trustedHeight {
		state.replayedAt, interval = now, replayComparisonInterval
	} else if now >= state.replayedAt+replayAge {
		state.trustedHeight = r.head.Header.Height
	}
	if !r.isDue(state.requestedAt + interval) {
		return
	}
	state.requestedAt = now
	for range r.peers {
		state.turnCount++
		if other := r.peers[(r.config.Nonce+uint64(state.turnCount))%uint64(len(r.peers))]; other.Status().Height > 0 {
			r.requestHeader(other)
			return
		}
	}
}

func (r *Replica) getLocalHistory() catchup.LocalHistory {
	return catchup.LocalHistory{
		Genesis: r.config.Chain.Genesis(), Log: r.config.Chain.Log(), Validators: r.current.Validators(),
		TrustedHeight: max(r.comparison.trustedHeight, r.config.CheckpointHeight),
	}
}

// requestHeader compares replayed blocks one validator set at a time, because
// only the first difference has a certificate that this node can verify.
func (r *Replica) requestHeader(other *peer) {
	height := min(r.head.Header.Height, other.Status().Height)
	if height == 0 {
		return
	}
	history := r.getLocalHistory()
	request := wire.HeaderRequest{AfterHeight: min(max(other.comparison.commonHeight, history.TrustedHeight), height-1), Height: height}
	r.runAsync(func() error {
		if transitions, err := history.Log.ReadTransitions(request.AfterHeight, 1); err == nil && len(transitions) > 0 {
			request.Height = min(height, transitions[0].Header.Height)
		}
		return nil
	}, func() { r.environment.Send(request, other.Key()) })
}

func (r *Replica) handleHeaderRequest(sender *peer, request wire.HeaderRequest) {
	history := r.getLocalHistory()
	r.enqueueLogRequest(sender, func() (wire.Message, int, error) {
		reply, err := history.AnswerRequest(request)
		return reply, len(codec.Encode(reply)), err
	})
}

func (r *Replica) handleHeaders(sender *peer, headers []protocol.CertifiedHeader) {
	state := &sender.comparison
	// A checkpoint is the operator's decision on every conflict up to its height.
	if len(headers) == 0 || headers[0].Header.Height <= r.config.CheckpointHeight || state.isRunning || r.environment.Now() < state.ignoredUntil {
		return
	}
	state.isRunning = true
	history, header := r.getLocalHistory(), headers[0].Header
	var isEqual bool
	var err error
	r.runAsync(func() error {
		isEqual, err = history.CompareHeader(headers[0])
		return nil
	}, func() {
		state.isRunning = false
		switch conflict, isConflict := errors.AsType[*catchup.ConflictError](err); {
		case isConflict:
			r.stopOnConflict(conflict)
		case err != nil:
			state.ignoredUntil = r.environment.Now() + unprovenDifferenceDelay
			r.logger.Warn("rejected a peer's header", "height", header.Height, "peer", sender.Key(), "error", err)
		case isEqual && header.Height > state.commonHeight:
			if state.commonHeight = header.Height; header.IsTransition() {
				r.requestHeader(sender)
			}
		}
		r.handleHeaders(sender, headers[1:])
	})
}

// stopOnConflict sends both certificates to every peer, so that both sides of a fork stop at once.
func (r *Replica) stopOnConflict(conflict *catchup.ConflictError) {
	if r.isStopped() {
		return
	}
	r.haltOnConflict(conflict)
	r.environment.Send(wire.Headers{Headers: []protocol.CertifiedHeader{conflict.First, conflict.Second}}, r.table.ListConnectedKeys()...)
	if err := conflict.Save(r.config.FS, config.ConflictPath(r.config.Home)); err != nil {
		r.fail(err)
	}
}

func (r *Replica) haltOnConflict(conflict *catchup.ConflictError) {
	r.halt(nodeinfo.ModeDiverged, fmt.Sprintf("%v; see %s", conflict, config.ConflictPath(r.config.Home)))
}

// loadConflict keeps the node stopped across restarts.
func (r *Replica) loadConflict() error {
	path := config.ConflictPath(r.config.Home)
	data, err := vfs.ReadFile(r.config.FS, path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	var conflict catchup.ConflictError
	if err == nil {
		err = json.Unmarshal(data, &conflict)
	}
	if err != nil {
		return fmt.Errorf("read %s: %w", path, err)
	}
	r.haltOnConflict(&conflict)
	return nil
}
