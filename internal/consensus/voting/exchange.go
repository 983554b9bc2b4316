// Package voting carries the votes of the current height between validators: it
// decides which received votes count and to whom this node's own are sent, and
// fetches the missing ones while a round is stalled.
//
// Every validator gets every vote. In a large set, and in a smaller one with short blocks, collectors relay them in
// bundles: a validator sends its votes to two near ones (election.go, subscription.go), and each collector shares those
// with all others and delivers a quorum at once (collector.go). A collector can only withhold or delay, as the network
// can. A smaller set sends everything else directly, and also its votes when the collectors make no progress (fallback.go).
// In a large set, the messages that are otherwise unsigned travel as signed notices. See journal/vote-relays.md.
package voting

import (
	"fmt"
	"log/slog"
	"slices"
	"time"

	"nerova.example/ledger/internal/consensus"
	"nerova.example/ledger/internal/consensus/peers"
	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/internal/platform/votingkey"
	"nerova.example/ledger/protocol"
)

// Verified is a vote that may enter the consensus.Machine.
type Verified struct {
	Vote protocol.VerifiedVote
	// Certificate is the prevote certificate that accompanied Vote, or nil if there is none or it is known.
	Certificate *protocol.VerifiedCertificate
}

type voteKey struct {
	validatorIndex uint16
	voteType       protocol.VoteType
}

// heldVote is the verified vote of the highest round for one voteKey.
type heldVote struct {
	verified protocol.VerifiedVote
	// proposal is the message of a proposal that may be served, or nil.
	proposal *wire.Proposal
	// hasConflict means that a copy of a vote for another block in the same round was accepted.
	hasConflict bool
}

// recordVote takes a vote that is new, and keeps the first of each round.
func (h *heldVote) recordVote(verified protocol.VerifiedVote) (isConflicting bool) {
	if h.hasConflict = h.verified.Vote().CompareStep(verified.Vote().Ballot) == 0; !h.hasConflict {
		h.verified = verified
	}
	return h.hasConflict
}

// Config holds what the exchanges of all heights share.
type Config struct {
	Key     votingkey.Key
	Genesis protocol.Hash
	Logger  *slog.Logger
	// PenaltyEnds holds, by sender, the end of the penalty for a bundle with an invalid signature.
	PenaltyEnds map[*peers.Peer]time.Duration
}

// Exchange holds the votes of one height that need no second signature check, and this node's own.
type Exchange struct {
	config  Config
	version protocol.Version
	view    *peers.View
	state   consensus.State
	// held is in order of arrival. It spares a signature check when a vote is repeated, and answers requests.
	held      []*heldVote
	heldByKey map[voteKey]*heldVote
	// repairs is indexed by validator.
	repairs      []repairState
	nextRepairAt time.Duration
	// ownVotes holds the latest message of each vote type.
	ownVotes [protocol.VoteTimeout + 1]wire.Message
	notices  statementSet[wire.Notice]
	// noticeSequences holds the last sequence of each type that this node has asked its key to sign.
	noticeSequences [wire.NoticeAcknowledgement + 1]uint32
	// hasTimeout means that held has a timeout.
	hasTimeout bool

	assignment
	// relaysAll is View.HasCollectors. hasFallenBack means that this node sends its votes directly.
	relaysAll, hasFallenBack bool
	otherCollectorKeys       []protocol.PublicKey
	collector                *collector
	subscription             subscription
}

// NewExchange returns the Exchange of the height of view, whose rules have version.
func NewExchange(config Config, version protocol.Version, view *peers.View, state consensus.State) *Exchange {
	e := &Exchange{
		config: config, version: version, view: view, state: state,
		heldByKey: make(map[voteKey]*heldVote, 2*view.Len()), repairs: make([]repairState, view.Len()),
		assignment: assignCollectors(view), relaysAll: view.HasCollectors(),
	}
	for _, other := range e.collectors {
		if other != view.Self() && (e.canCollect(other) || !other.IsConnected()) {
			e.otherCollectorKeys = append(e.otherCollectorKeys, other.Key())
		}
	}
	e.subscription = e.newSubscription()
	if slices.Contains(e.collectors, view.Self()) {
		e.collector = e.newCollector()
	}
	return e
}

// VerifyVote accepts the sender's own vote of this height, with the certificate that accompanies it, if any.
func (e *Exchange) VerifyVote(sender *peers.Peer, vote protocol.Vote, certificate *protocol.Certificate) (Verified, bool) {
	if signer, found := e.FindSigner(vote); !found || signer != sender {
		return Verified{}, false
	}
	held := e.findHeld(vote)
	verified := Verified{Vote: held.verified}
	var err error
	if verified.Vote.Vote() != vote {
		if verified.Vote, err = vote.Verify(e.config.Genesis, e.view.Validators()); err == nil && vote.Round >= held.verified.Vote().Round {
			*held = heldVote{verified: verified.Vote}
		}
	}
	if err == nil && certificate != nil {
		verified.Certificate, err = e.verifyNewCertificate(certificate)
	}
	if err != nil {
		e.config.Logger.Debug("rejected a vote", "peer", sender.Key(), "error", err)
		return Verified{}, false
	}
	return verified, true
}

// FindSigner returns the validator that vote names, if vote is for this height and version. It checks no signature.
func (e *Exchange) FindSigner(vote protocol.Vote) (*peers.Peer, bool) {
	if vote.Height != e.view.Height() || vote.Version != e.version || int(vote.ValidatorIndex) >= e.view.Len() {
		return nil, false
	}
	return e.view.At(int(vote.ValidatorIndex)), true
}

func (e *Exchange) findHeld(vote protocol.Vote) *heldVote {
	key := voteKey{vote.ValidatorIndex, vote.Type}
	if e.heldByKey[key] == nil {
		e.heldByKey[key] = &heldVote{}
		e.held, e.hasTimeout = append(e.held, e.heldByKey[key]), e.hasTimeout || vote.Type == protocol.VoteTimeout
	}
	return e.heldByKey[key]
}

func (e *Exchange) listHeld(yield func(*heldVote) bool) {
	for _, held := range e.held {
		if held.verified.Vote().Type != 0 && !yield(held) {
			return
		}
	}
}

// ListVotes returns the held votes of round. No copy of them is accepted again, although they may have arrived too early to be counted.
func (e *Exchange) ListVotes(round uint32) (votes []protocol.VerifiedVote) {
	for held := range e.listHeld {
		if held.verified.Vote().Round == round {
			votes = append(votes, held.verified)
		}
	}
	return votes
}

// verifyNewCertificate returns nil if the block has a known certificate of the same or a later round.
func (e *Exchange) verifyNewCertificate(certificate *protocol.Certificate) (*protocol.VerifiedCertificate, error) {
	if certificate.Type != protocol.VotePrevote || certificate.Height != e.view.Height() {
		return nil, fmt.Errorf("certificate is for a %s at height %d, expected a prevote at %d", certificate.Type, certificate.Height, e.view.Height())
	}
	if round, isKnown := e.state.FindCertifiedRound(certificate.BlockHash); isKnown && round >= certificate.Round {
		return nil, nil
	}
	return certificate.Verify(e.config.Genesis, e.view.Validators())
}
