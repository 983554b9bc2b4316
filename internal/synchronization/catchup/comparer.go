package catchup

import (
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"nerova.example/ledger/internal/network/effect"
	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/internal/nodeinfo"
	"nerova.example/ledger/protocol"
)

const (
	// The intervals between two peers' turns to be compared with the local chain.
	comparisonInterval       = time.Second
	replayComparisonInterval = 100 * time.Millisecond
	// A block older than replayAge was replayed, and is trusted replayAge after the replay's end.
	replayAge = time.Minute
	// unprovenDifferenceDelay is how long a peer's headers are ignored after one differed without proving a conflict.
	unprovenDifferenceDelay = 10 * time.Second
	// stallTimeout is how long the head may stay at one height below a checkpoint that a peer claims to have reached.
	stallTimeout = 10 * time.Second
)

// ConflictFound reports two certified blocks that cannot be on one chain.
type ConflictFound struct{ Conflict *ConflictError }

// PeerHeights lists the peers in a stable order, with the heights that they claim.
type PeerHeights interface {
	ListKeys() []protocol.PublicKey
	GetClaimedHeight(key protocol.PublicKey) uint64
}

// ComparerConfig holds the dependencies and settings of a Comparer.
type ComparerConfig struct {
	Genesis protocol.Checkpoint
	Log     HeaderLog
	Peers   PeerHeights
	// CheckpointValidatorsHash is the set that the operator requires at CheckpointHeight, unless that is zero.
	CheckpointHeight         uint64
	CheckpointValidatorsHash protocol.Hash
	// CheckpointBlockHash is the block that the operator requires there, or nil.
	CheckpointBlockHash *protocol.Hash
	// Nonce selects the first peer.
	Nonce  uint64
	Logger *slog.Logger
}

// Comparer checks that the peers have committed the same blocks as this node.
// journal/history-comparison.md gives the reasons.
type Comparer struct {
	config     ComparerConfig
	headHeight uint64
	validators *protocol.ValidatorSet
	// trustedHeight is the head before the current or recent replay, and otherwise the head.
	trustedHeight           uint64
	turnCount               uint64
	requestedAt, replayedAt time.Duration
	// commonHeights holds the height of each peer's last header that equaled the local one.
	commonHeights map[protocol.PublicKey]uint64
	isComparing   map[protocol.PublicKey]bool
	ignoredUntil  map[protocol.PublicKey]time.Duration
	// isStalled means that no peer has extended the local chain toward the checkpoint by stallDeadline.
	// That chain may be the one that the checkpoint excludes, so none of its blocks is trusted.
	isStalled     bool
	stallDeadline time.Duration
}

// NewComparer returns a Comparer that trusts the chain up to headHeight. SetHead must precede any other event.
func NewComparer(now time.Duration, config ComparerConfig, headHeight uint64) *Comparer {
	return &Comparer{
		config: config, trustedHeight: headHeight, replayedAt: now,
		commonHeights: map[protocol.PublicKey]uint64{}, isComparing: map[protocol.PublicKey]bool{}, ignoredUntil: map[protocol.PublicKey]time.Duration{},
	}
}

// SetHead records the head and the validators of its child. If those contradict the
// operator's checkpoint, it halts the node, which has replayed a forged or abandoned history.
func (c *Comparer) SetHead(height uint64, validators *protocol.ValidatorSet) effect.List {
	hasReachedCheckpoint := c.headHeight < c.config.CheckpointHeight && c.config.CheckpointHeight <= height
	c.headHeight, c.validators, c.isStalled, c.stallDeadline = height, validators, false, 0
	if expected := c.config.CheckpointValidatorsHash; height+1 == c.config.CheckpointHeight && validators.Hash() != expected {
		return effect.List{effect.Halt{Mode: nodeinfo.ModeDiverged, Reason: fmt.Sprintf(
			"height %d has validator set %s, but sync.checkpoint_validators_hash is %s", height+1, validators.Hash(), expected)}}
	}
	if hasReachedCheckpoint && c.config.CheckpointBlockHash != nil {
		return c.compareCheckpointBlock()
	}
	return nil
}

// compareCheckpointBlock reads the log on the event loop, once per process, so that
// the node neither votes nor answers on another chain meanwhile.
func (c *Comparer) compareCheckpointBlock() effect.List {
	height, expected := c.config.CheckpointHeight, *c.config.CheckpointBlockHash
	stored, err := c.config.Log.ReadHeader(height)
	if err != nil {
		c.config.Logger.Warn("cannot compare the local chain with sync.checkpoint_block_hash", "height", height, "error", err)
	} else if actual := stored.Header.ComputeHash(); actual != expected {
		return effect.List{effect.Halt{Mode: nodeinfo.ModeDiverged, Reason: fmt.Sprintf(
			"height %d has block %s, but sync.checkpoint_block_hash is %s", height, actual, expected)}}
	}
	return nil
}

// GetLocalHistory returns the committed chain as of now.
func (c *Comparer) GetLocalHistory() LocalHistory {
	history := LocalHistory{Genesis: c.config.Genesis, Log: c.config.Log, Validators: c.validators}
	if !c.isStalled {
		history.TrustedHeight = max(c.trustedHeight, c.config.CheckpointHeight)
	}
	return history
}

func (c *Comparer) claimsCheckpoint(peer protocol.PublicKey) bool {
	return c.config.Peers.GetClaimedHeight(peer) >= c.config.CheckpointHeight
}

func (c *Comparer) detectStall(now time.Duration, peers []protocol.PublicKey) {
	if c.stallDeadline == 0 || c.headHeight >= c.config.CheckpointHeight || !slices.ContainsFunc(peers, c.claimsCheckpoint) {
		c.stallDeadline = now + stallTimeout
	}
	c.isStalled = now >= c.stallDeadline
}

// Advance asks the next peer for a header when its turn is due. headAge is the local wall time minus the head's block time.
func (c *Comparer) Advance(now, headAge time.Duration) effect.List {
	interval := comparisonInterval
	if headAge > replayAge && c.headHeight > c.trustedHeight {
		c.replayedAt, interval = now, replayComparisonInterval
	} else if now >= c.replayedAt+replayAge {
		c.trustedHeight = c.headHeight
	}
	if deadline := c.requestedAt + interval; now < deadline {
		return effect.WakeAt(deadline)
	}
	c.requestedAt = now
	keys := c.config.Peers.ListKeys()
	c.detectStall(now, keys)
	for range keys {
		c.turnCount++
		if key := keys[(c.config.Nonce+c.turnCount)%uint64(len(keys))]; c.config.Peers.GetClaimedHeight(key) > 0 {
			return c.requestHeader(key)
		}
	}
	return nil
}

// requestHeader compares replayed blocks one validator set at a time, because
// only the first difference has a certificate that this node can verify.
func (c *Comparer) requestHeader(peer protocol.PublicKey) effect.List {
	height := min(c.headHeight, c.config.Peers.GetClaimedHeight(peer))
	if height == 0 {
		return nil
	}
	history := c.GetLocalHistory()
	request := wire.HeaderRequest{AfterHeight: min(max(c.commonHeights[peer], history.TrustedHeight), height-1), Height: height}
	return effect.List{effect.Run{Name: "read transitions", Work: func() error {
		if transitions, err := history.Log.ReadTransitions(request.AfterHeight, 1); err == nil && len(transitions) > 0 {
			request.Height = min(height, transitions[0].Header.Height)
		}
		return nil
	}, Done: func(time.Duration) effect.List { return effect.SendTo(request, peer) }}}
}

// HandleHeaders compares headers in order. It ignores them while an earlier comparison with sender is running.
func (c *Comparer) HandleHeaders(now time.Duration, sender protocol.PublicKey, headers []protocol.CertifiedHeader) effect.List {
	if len(headers) == 0 || c.isComparing[sender] || now < c.ignoredUntil[sender] {
		return nil
	}
	// A checkpoint is the operator's decision on every conflict up to its height, so only a chain that cannot reach it is refuted.
	if headers[0].Header.Height <= c.config.CheckpointHeight && (!c.isStalled || !c.claimsCheckpoint(sender)) {
		return nil
	}
	c.isComparing[sender] = true
	history, header := c.GetLocalHistory(), headers[0].Header
	var isEqual bool
	var err error
	return effect.List{effect.Run{Name: "compare header", Work: func() error {
		isEqual, err = history.CompareHeader(headers[0])
		return nil
	}, Done: func(now time.Duration) (effects effect.List) {
		delete(c.isComparing, sender)
		switch conflict, isConflict := errors.AsType[*ConflictError](err); {
		case isConflict:
			effects.Add(ConflictFound{Conflict: conflict})
		case err != nil:
			c.ignoredUntil[sender] = now + unprovenDifferenceDelay
			c.config.Logger.Warn("rejected a peer's header", "height", header.Height, "peer", sender, "error", err)
		case isEqual && header.Height > c.commonHeights[sender]:
			if c.commonHeights[sender] = header.Height; header.IsTransition() {
				effects = c.requestHeader(sender)
			}
		}
		return append(effects, c.HandleHeaders(now, sender, headers[1:])...)
	}}}
}
