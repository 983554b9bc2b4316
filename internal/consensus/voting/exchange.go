// Package voting carries the votes of the current height between validators: it
// decides which received votes count and to whom this node's own are sent, and
// fetches the missing ones while a round is stalled.
package voting

import (
	"fmt"
	"log/slog"
	"time"

	"nerova.example/ledger/internal/consensus"
	"nerova.example/ledger/internal/consensus/peers"
	"nerova.example/ledger/internal/network/effect"
	"nerova.example/ledger/internal/network/wire"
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
}

// Exchange holds the votes of one height that need no second signature check, and this node's own.
type Exchange struct {
	genesis protocol.Hash
	version protocol.Version
	view    *peers.View
	state   consensus.State
	logger  *slog.Logger
	// held is in order of arrival. It spares a signature check when a vote is repeated, and answers requests.
	held      []*heldVote
	heldByKey map[voteKey]*heldVote
	// repairs is indexed by validator.
	repairs      []repairState
	nextRepairAt time.Duration
	// ownVotes holds the latest message of each vote type.
	ownVotes [protocol.VoteTimeout + 1]wire.Message
}

// NewExchange returns the Exchange of the height of view, whose rules have version.
func NewExchange(genesis protocol.Hash, version protocol.Version, view *peers.View, state consensus.State, logger *slog.Logger) *Exchange {
	return &Exchange{
		genesis: genesis, version: version, view: view, state: state, logger: logger,
		heldByKey: make(map[voteKey]*heldVote, 2*view.Len()), repairs: make([]repairState, view.Len()),
	}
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
		if verified.Vote, err = vote.Verify(e.genesis, e.view.Validators()); err == nil && vote.Round >= held.verified.Vote().Round {
			*held = heldVote{verified: verified.Vote}
		}
	}
	if err == nil && certificate != nil {
		verified.Certificate, err = e.verifyNewCertificate(certificate)
	}
	if err != nil {
		e.logger.Debug("rejected a vote", "peer", sender.Key(), "error", err)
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
		e.held = append(e.held, e.heldByKey[key])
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

// verifyNewCertificate returns nil if the block has a known certificate of the same or a later round.
func (e *Exchange) verifyNewCertificate(certificate *protocol.Certificate) (*protocol.VerifiedCertificate, error) {
	if certificate.Type != protocol.VotePrevote || certificate.Height != e.view.Height() {
		return nil, fmt.Errorf("certificate is for a %s at height %d, expected a prevote at %d", certificate.Type, certificate.Height, e.view.Height())
	}
	if round, isKnown := e.state.FindCertifiedRound(certificate.BlockHash); isKnown && round >= certificate.Round {
		return nil, nil
	}
	return certificate.Verify(e.genesis, e.view.Validators())
}

// BroadcastVote sends message, which holds this node's vote of voteType, to the other validators.
func (e *Exchange) BroadcastVote(voteType protocol.VoteType, message wire.Message) effect.List {
	e.ownVotes[voteType] = message
	return e.sendVote(message, e.view.OtherKeys())
}

// sendVote omits the acknowledgements of message for the recipients that lack the capability.
func (e *Exchange) sendVote(message wire.Message, recipients []protocol.PublicKey) (effects effect.List) {
	vote, _ := message.(wire.Vote)
	if len(vote.Acknowledged) == 0 {
		return effect.SendTo(message, recipients...)
	}
	capable, others := e.view.SplitByCapability(wire.CapabilityAcknowledgements, recipients)
	if len(capable) > 0 {
		effects.Send(vote, capable...)
	}
	if vote.Acknowledged = nil; len(others) > 0 {
		effects.Send(vote, others...)
	}
	return effects
}

// ResendVotes repeats the latest vote of each type. The timeout goes first,
// because it may open the round of the others.
func (e *Exchange) ResendVotes(recipients ...protocol.PublicKey) (effects effect.List) {
	for _, voteType := range [...]protocol.VoteType{protocol.VoteTimeout, protocol.VoteProposal, protocol.VotePrevote, protocol.VotePrecommit} {
		if message := e.ownVotes[voteType]; message != nil {
			effects.Add(e.sendVote(message, recipients)...)
		}
	}
	return effects
}
