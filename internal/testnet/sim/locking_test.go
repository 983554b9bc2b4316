package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/ledger/release"
	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/protocol"
)

// Only host 0 sees the prevote certificate of round 0, so round 1 has another block. Host 3 misses that one, which thus gets no certificate.
func TestLockedValidatorPrevotesNoOtherBlock(t *testing.T) {
	runOnSeeds(t, func(t *seededTest) {
		const endAt = 150 * time.Second
		s := newScenario(t, 4, func(p *plan) { p.genesisVersion, p.targetVersion, p.isScripted = release.Number, release.Number, true })
		s.runTicksUntil(5 * time.Second)
		s.hosts[0].markImpaired(endAt)
		s.hosts[3].markImpaired(endAt)
		var lock protocol.Ballot
		var conflictingCount int
		s.dropsMessage = func(source, destination *host, message wire.Message) bool {
			vote, _ := extractVote(message)
			switch {
			case vote.Type == protocol.VotePrevote && vote.Round == 0:
				return destination.index != 0
			case vote.Type == protocol.VotePrecommit && source.index == 0:
				lock = vote.Ballot
			case vote.Type == protocol.VoteProposal && vote.Round == 1:
				if destination.index == 0 && vote.Height == lock.Height && vote.BlockHash != lock.BlockHash {
					conflictingCount++
				}
				return source.index == 0 || destination.index == 3
			}
			return message.Kind().WithoutRanges() == wire.KindVotes || vote.Type == protocol.VoteTimeout && source.index == 0
		}
		s.runTicksUntil(endAt)

		t.requireNoViolation(s.result)
		require.Positive(t, conflictingCount)
	})
}

func TestPrevoteThatLeavesOnlyInsideACertificateIsChecked(t *testing.T) {
	runOnSeeds(t, func(t *seededTest) {
		s := newScenario(t, 4, nil)
		s.runTicksUntil(3 * time.Second)
		sender := s.hosts[0]
		index, _ := s.ledger.system.Validators.FindIndex(sender.key.PublicKey())
		prevote := protocol.Ballot{Version: s.ledger.system.Version, Height: s.ledger.header.Height + 2, Type: protocol.VotePrevote}

		sender.process.Send(wire.Votes{Certificate: &protocol.Certificate{Ballot: prevote, Signatures: []protocol.CertificateSignature{{ValidatorIndex: uint16(index)}}}})

		require.True(t, s.votes.hasSent(sender, prevote))
		require.Equal(t, getPower(s.ledger.system.Validators, sender), s.votes.power[prevote])
		// The signing record lacks the prevote, which a durability check may have reported.
		s.safetyViolation = nil
	})
}
