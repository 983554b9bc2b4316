// Package restart decides when a starting validator may sign. Its disk may be old
// or empty, so it first learns from a quorum what an earlier process could have signed.
package restart

import (
	"fmt"
	"math"
	"slices"
	"time"

	"nerova.example/ledger/internal/consensus/peers"
	"nerova.example/ledger/internal/network/effect"
	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/internal/nodeinfo"
	"nerova.example/ledger/internal/storage/signer"
	"nerova.example/ledger/protocol"
)

// helloInterval separates the repetitions of an unanswered Hello.
const helloInterval = time.Second

// MarkStale asks the caller to record durably that the signing record lacks a vote.
type MarkStale struct{}

// SetFence asks the caller to record durably that nothing is signed up to Height.
type SetFence struct{ Height uint64 }

// Completed reports the end of the handshake.
type Completed struct{ FenceHeight uint64 }

// Config identifies the process that a Guard protects.
type Config struct {
	Key     protocol.PublicKey
	Genesis protocol.Hash
	// Nonce must be random for each process.
	Nonce uint64
	// GetSignerState must reflect each MarkStale and SetFence as soon as the caller has performed it.
	GetSignerState func() signer.State
	// GetVersion returns the protocol version of the child of the head.
	GetVersion func() protocol.Version
	// IsRecordConfirmed means that the signer outlives its nodes, and that a handshake has ended since it opened its
	// record, which is intact. The record then holds every vote, so this process waits for no reply.
	IsRecordConfirmed bool
}

// Guard runs both sides of the restart handshake, and holds the fence.
type Guard struct {
	config     Config
	isComplete bool
	// isRecordStale means that the signing record is missing or lacks a known vote.
	isRecordStale bool
	// isOverridden means that the operator accepts the risk of forgotten votes.
	isOverridden bool
	// forgottenBallots are, under or after an override, the latest own ballots that the record lacks.
	forgottenBallots latestVotes
	// abandonedBallots holds the ballots in each peer's first reply that satisfied isAbandonedVote.
	abandonedBallots map[protocol.PublicKey][]protocol.Ballot
	// maxForgottenHeight bounds the votes of earlier processes, once isComplete. Their early ballots may be one height above it.
	maxForgottenHeight uint64
	// resumedHeight is the highest height in the record at the start of this process.
	resumedHeight uint64
	fenceHeight   uint64
	helloAt       time.Duration
	// replyHeights holds the lowest height in each peer's replies.
	replyHeights map[protocol.PublicKey]uint64
	// lastVotes are unverified. Each is only returned to its sender, which verifies it.
	lastVotes map[protocol.PublicKey]latestVotes
}

// NewGuard returns a Guard whose handshake has not begun.
func NewGuard(config Config) *Guard {
	record := config.GetSignerState()
	return &Guard{
		config:        config,
		isRecordStale: !record.HasRecord || record.IsStale, isOverridden: record.IsOverridden, fenceHeight: record.FenceHeight,
		resumedHeight: record.GetHighestSignedHeight(),
		replyHeights:  map[protocol.PublicKey]uint64{}, lastVotes: map[protocol.PublicKey]latestVotes{},
		abandonedBallots: map[protocol.PublicKey][]protocol.Ballot{},
	}
}

func (g *Guard) getRecord() signer.State { return g.config.GetSignerState() }

// SendHello asks recipient for a handshake reply and its status.
func (g *Guard) SendHello(recipient protocol.PublicKey) effect.List {
	return effect.SendTo(wire.Hello{Nonce: g.config.Nonce}, recipient)
}

// RecordVote keeps the latest votes of sender for its next handshake.
func (g *Guard) RecordVote(sender protocol.PublicKey, vote protocol.Vote) {
	g.lastVotes[sender] = g.lastVotes[sender].withVote(vote)
}

// HandleHello answers the handshake of sender. committedHeight is the highest block that this node holds.
func (g *Guard) HandleHello(sender protocol.PublicKey, hello wire.Hello, committedHeight uint64) effect.List {
	// The height of a wiped or restored node bounds nothing until it has a fence. The sender asks again.
	if g.isRecordStale && !g.isComplete {
		return nil
	}
	// The log may have been truncated or replaced.
	height := max(committedHeight, g.getRecord().GetParentHeight())
	reply := wire.HelloReply{Nonce: hello.Nonce, Height: height}
	reply.LastVote, reply.ParentVote = g.lastVotes[sender].getVotes()
	return effect.SendTo(reply, sender)
}

// HandleHelloReply records an answer to this process's Hello, and ignores any other.
func (g *Guard) HandleHelloReply(now time.Duration, sender protocol.PublicKey, reply wire.HelloReply) (effects effect.List) {
	if reply.Nonce != g.config.Nonce {
		return nil
	}
	// Every reply follows this process's start, so the lowest suffices. A false height
	// must not keep its sender from counting once that is repaired.
	height, hasReplied := g.replyHeights[sender]
	if !hasReplied || reply.Height < height {
		g.replyHeights[sender] = reply.Height
	}
	for _, vote := range [...]*protocol.Vote{reply.LastVote, reply.ParentVote} {
		if vote == nil || !g.config.Key.Verify(vote.ComputeDigest(g.config.Genesis), vote.Signature) {
			continue
		}
		// The handshake does not bound the votes of an abandoned chain, which a peer returns at its first contact.
		if g.isOverridden && !hasReplied && !g.getRecord().Covers(vote.Ballot) {
			g.maxForgottenHeight = max(g.maxForgottenHeight, vote.Height)
		} else if !hasReplied && g.isAbandonedVote(vote.Ballot, reply.Height) {
			g.abandonedBallots[sender] = append(g.abandonedBallots[sender], vote.Ballot)
			g.forgottenBallots = g.forgottenBallots.withVote(*vote)
		}
		if !slices.Contains(g.abandonedBallots[sender], vote.Ballot) {
			effects.Add(g.HandleOwnBallot(vote.Ballot)...)
		}
	}
	return append(effects, effect.Wake{At: now})
}

// getVotingHeight returns the child of the head at which ballot was signed, or its lowest value if ballot can be early.
func getVotingHeight(ballot protocol.Ballot) uint64 { return ballot.GetProvenHeight() + 1 }

// isAbandonedVote reports whether an override that has ended explains ballot, which a peer at peerHeight
// returned. A vote on the current chain is signed at most two heights above the peers that committed its parent.
func (g *Guard) isAbandonedVote(ballot protocol.Ballot, peerHeight uint64) bool {
	height, lastHeight := getVotingHeight(ballot), max(peerHeight, g.getRecord().GetLastBallot().Height)
	return !g.isOverridden && g.getRecord().WasOverridden && height > max(g.maxForgottenHeight, 2) && height-2 > lastHeight
}

// HandleOwnBallot compares a ballot that this node's key verifiably signed with the signing record.
func (g *Guard) HandleOwnBallot(ballot protocol.Ballot) effect.List {
	switch {
	case g.getRecord().Covers(ballot):
	case g.isComplete && getVotingHeight(ballot) > max(g.maxForgottenHeight, g.forgottenBallots.last.Height),
		// Once an override has ended, an abandoned ballot excuses no lower one.
		g.isComplete && !g.isOverridden && getVotingHeight(ballot) > g.maxForgottenHeight:
		return effect.List{effect.Halt{Mode: nodeinfo.ModeDuplicateKey, Reason: fmt.Sprintf(
			"another process signed a %s at height %d, round %d with this node's key", ballot.Type, ballot.Height, ballot.Round)}}
	case g.isOverridden:
		g.forgottenBallots = g.forgottenBallots.withVote(protocol.Vote{Ballot: ballot})
	case !g.isRecordStale:
		// A completed handshake counted this node's own power, so its bound no longer holds.
		g.isComplete, g.isRecordStale = false, true
		return effect.List{MarkStale{}}
	}
	return nil
}

// Advance completes the handshake once a quorum of next, the set of head+2, has answered
// with heights up to the head. Height head+2 then had no certificate, whose signers
// would have committed head+1, so no earlier process signed above head+2, except early ballots at head+3.
func (g *Guard) Advance(now time.Duration, next *peers.View, listConnectedKeys func() []protocol.PublicKey) (effects effect.List) {
	if g.isComplete {
		return nil
	}
	if g.config.IsRecordConfirmed && g.isRecordIntact() {
		g.isComplete, g.maxForgottenHeight = true, max(next.Height(), g.getRecord().GetLastBallot().Height)
		return effect.List{Completed{FenceHeight: g.fenceHeight}}
	}
	// The original of a copy from before the first start may have voted in a chain that has blocks.
	isCopy := g.getRecord().IsUnconfirmedCopy
	if isCopy && next.Height() > 2 && !g.isRecordStale {
		g.isRecordStale = true
		effects.Add(MarkStale{})
	}
	if !g.hasQuorumOfReplies(next, next.Height()-2) {
		return append(effects, g.repeatHello(now, listConnectedKeys())...)
	}
	g.isComplete, g.maxForgottenHeight = true, next.Height()
	if g.isRecordStale {
		g.fenceHeight = max(g.fenceHeight, g.maxForgottenHeight)
	}
	if g.isRecordStale || isCopy {
		effects.Add(SetFence{Height: g.fenceHeight})
	}
	return append(effects, Completed{FenceHeight: g.fenceHeight})
}

func (g *Guard) repeatHello(now time.Duration, connected []protocol.PublicKey) (effects effect.List) {
	if deadline := g.helloAt + helloInterval; now < deadline {
		return effect.WakeAt(deadline)
	}
	g.helloAt = now
	for _, key := range connected {
		if _, hasReplied := g.replyHeights[key]; !hasReplied {
			effects.Add(g.SendHello(key)...)
		}
	}
	return effects
}

// hasQuorumOfReplies counts a reply once this node has itself verified the height in it,
// so a false height never counts. It counts this node too, unless its record is stale, or its
// ballots or fence show a committed block above headHeight, after which view may be outdated.
func (g *Guard) hasQuorumOfReplies(view *peers.View, headHeight uint64) bool {
	record := g.getRecord()
	countsSelf := !g.isRecordStale && record.GetLastBallot().Height <= headHeight+1 && record.FenceHeight <= headHeight+2
	return view.IsQuorum(func(index int) bool {
		height, hasReplied := g.replyHeights[view.At(index).Key()]
		return (hasReplied && height <= headHeight) || (index == view.SelfIndex() && countsSelf)
	})
}

// GetMaxCommittedHeight returns the parent of the highest height at which this node's key
// may have voted. It is math.MaxUint64 while a stale record has no fence.
func (g *Guard) GetMaxCommittedHeight() uint64 {
	if g.isRecordStale && !g.isComplete {
		return math.MaxUint64
	}
	return g.getRecord().GetParentHeight()
}

// GetMaxForgottenHeight returns the highest height at which an earlier process may have voted, early or not.
func (g *Guard) GetMaxForgottenHeight() uint64 {
	if !g.isComplete {
		return math.MaxUint64
	}
	height := max(g.maxForgottenHeight, g.forgottenBallots.last.Height)
	if g.hasOverlap() {
		height++
	}
	return height
}

func (g *Guard) hasOverlap() bool { return g.config.GetVersion() >= protocol.FirstOverlapVersion }

// IsComplete reports whether the handshake has ended.
func (g *Guard) IsComplete() bool { return g.isComplete }

// CanSign reports whether signing at current, the child of the head, is safe. An intact
// record needs no fence, and so no bound on later heights: the last height of a
// validator set does not wait for a quorum of the next set.
func (g *Guard) CanSign(current *peers.View) bool {
	return current.IsValidator() && g.isAboveFence(current.Height()) &&
		(g.isComplete || (g.isRecordIntact() && g.hasQuorumOfReplies(current, current.Height()-1)))
}

// CanSignEarly reports whether early ballots at child, the height after that of CanSign, are safe. It waits until no
// earlier process can have signed there, so that no recorded, forgotten or fenced ballot occupies their steps.
func (g *Guard) CanSignEarly(child *peers.View) bool {
	record := g.getRecord()
	return g.hasOverlap() && child.IsValidator() && child.Height() > max(g.GetMaxForgottenHeight(), g.fenceHeight+1, g.resumedHeight) &&
		child.Height() > record.GetLastBallot().Height
}

// IsFirstRoundFenced reports whether the proposal and the prevote of round 0 are forbidden at height, although CanSign may hold.
func (g *Guard) IsFirstRoundFenced(height uint64) bool {
	return g.getRecord().IsFenced(g.buildFirstPrevote(height))
}

func (g *Guard) buildFirstPrevote(height uint64) protocol.Ballot {
	return protocol.Ballot{Version: g.config.GetVersion(), Height: height, Type: protocol.VotePrevote}
}

// CanSignAsMember reports whether the signing record would let a follower vote from the height of current.
// A stale record needs replies from a quorum without this node, which a set that depends on it lacks.
func (g *Guard) CanSignAsMember(current *peers.View) bool {
	return (g.isComplete || g.isRecordIntact()) && g.isAboveFence(current.Height())
}

func (g *Guard) isRecordIntact() bool {
	return !g.isRecordStale && !g.getRecord().IsUnconfirmedCopy
}

func (g *Guard) isAboveFence(height uint64) bool {
	return height > g.fenceHeight && height >= g.getRecord().GetLastBallot().Height
}

// GetMode returns the mode of a validator at current, the child of the head, and the reason unless that is ModeVoting.
func (g *Guard) GetMode(current *peers.View) (mode nodeinfo.Mode, reason string) {
	switch {
	case !g.isComplete && g.areCommittedBlocksMissing(current):
		return nodeinfo.ModeStarting, fmt.Sprintf(
			"signing records show committed blocks after height %d that no connected validator stores; see docs/runbooks/lost-history.md", current.Height()-1)
	case !g.isComplete && g.isRecordStale:
		return nodeinfo.ModeStarting, "the signing record is missing, copied or outdated, so other validators with more than two thirds of power must answer the handshake"
	case !g.isComplete:
		return nodeinfo.ModeStarting, "waiting for handshake replies from more than two thirds of power"
	case current.Height() <= g.fenceHeight:
		return nodeinfo.ModeFenced, fmt.Sprintf("the signing record may lack votes, so nothing is signed until height %d is committed", g.fenceHeight)
	case g.getRecord().GetLastBallot().Height > current.Height():
		return nodeinfo.ModeFenced, fmt.Sprintf("the signing record has a vote at height %d, so nothing is signed below it", g.getRecord().GetLastBallot().Height)
	}
	return nodeinfo.ModeVoting, ""
}

// areCommittedBlocksMissing reports whether a quorum has answered, and the handshake waits
// only for blocks that validators have voted beyond and no longer hold.
func (g *Guard) areCommittedBlocksMissing(current *peers.View) bool {
	hasAnswered := func(index int) bool {
		_, hasReplied := g.replyHeights[current.At(index).Key()]
		return index == current.SelfIndex() || (hasReplied && current.At(index).Status().Versions != nil)
	}
	holdsBlock := func(index int) bool { return current.At(index).Status().Height >= current.Height() }
	// A fenced validator replies with the height after the head without having committed it.
	hasVotedBeyond := func(index int) bool { return g.replyHeights[current.At(index).Key()] > current.Height() }
	return current.IsQuorum(hasAnswered) && current.SumPower(holdsBlock) == 0 &&
		(g.getRecord().GetLastBallot().Height > current.Height() || current.ExceedsOneThird(hasVotedBeyond))
}
