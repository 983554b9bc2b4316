package voting

import (
	"nerova.example/ledger/internal/network/effect"
	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/protocol"
)

// ListPrecommitters returns the indexes of the validators of which a precommit of any round is held.
func (e *Exchange) ListPrecommitters() (indexes []int) {
	for held := range e.listHeld {
		if vote := held.verified.Vote(); vote.Type == protocol.VotePrecommit {
			indexes = append(indexes, int(vote.ValidatorIndex))
		}
	}
	return indexes
}

// ExpectRelayedPrecommits lets each validator send one reply that this node has not requested.
func (e *Exchange) ExpectRelayedPrecommits() {
	for index := range e.view.Len() {
		e.repairs[index].unansweredCount++
	}
}

// RelayPrecommit sends every validator the highest prevote certificate and the precommit of validatorIndex. Both must be held.
func (e *Exchange) RelayPrecommit(validatorIndex int) effect.List {
	precommit := e.findHeld(protocol.Vote{Ballot: protocol.Ballot{Type: protocol.VotePrecommit}, ValidatorIndex: uint16(validatorIndex)}).verified.Vote()
	relayed := wire.Votes{Votes: []protocol.Vote{precommit}, Certificate: new(e.state.HighestCertificate().Certificate())}
	return effect.SendTo(relayed, e.view.OtherKeys()...)
}
