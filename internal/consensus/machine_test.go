package consensus_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/consensus"
	"nerova.example/ledger/protocol"
)

var blockA, blockB = protocol.Hash{'A'}, protocol.Hash{'B'}

// fixture runs the machine of validator 0 at height 7.
type fixture struct {
	*consensus.Machine
	t          *testing.T
	keys       []*protocol.PrivateKey
	validators *protocol.ValidatorSet
}

func newValidators(t *testing.T, operatorCount int, powers ...uint64) ([]*protocol.PrivateKey, *protocol.ValidatorSet) {
	t.Helper()
	var keys []*protocol.PrivateKey
	var members []protocol.Validator
	for index, power := range powers {
		keys = append(keys, protocol.NewKeyFromSeed([32]byte{byte(index)}))
		members = append(members, protocol.Validator{PublicKey: keys[index].PublicKey(), Power: power, Operator: fmt.Sprint("operator-", index%operatorCount)})
	}
	validators, err := protocol.NewValidatorSet(members)
	require.NoError(t, err)
	return keys, validators
}

func newObserver(t *testing.T, powers ...uint64) *fixture {
	t.Helper()
	keys, validators := newValidators(t, len(powers), powers...)
	return &fixture{Machine: consensus.NewMachine(7, 1, validators), t: t, keys: keys, validators: validators}
}

func newVoter(t *testing.T, powers ...uint64) *fixture {
	t.Helper()
	f := newObserver(t, powers...)
	f.StartVoting(nil, nil)
	f.MarkValid(blockA)
	f.MarkValid(blockB)
	return f
}

func newBallot(voteType protocol.VoteType, round uint32, block protocol.Hash) protocol.Ballot {
	return protocol.Ballot{Version: 1, Height: 7, Round: round, Type: voteType, BlockHash: block}
}

func (f *fixture) signVotes(ballot protocol.Ballot, indexes ...uint16) []protocol.VerifiedVote {
	var votes []protocol.VerifiedVote
	for _, index := range indexes {
		vote := protocol.Vote{Ballot: ballot, ValidatorIndex: index, Signature: f.keys[index].Sign(ballot.ComputeDigest(protocol.Hash{}))}
		verified, err := vote.Verify(protocol.Hash{}, f.validators)
		require.NoError(f.t, err)
		votes = append(votes, verified)
	}
	return votes
}

func (f *fixture) addVotes(ballot protocol.Ballot, indexes ...uint16) {
	for _, vote := range f.signVotes(ballot, indexes...) {
		f.AddVote(vote)
	}
}

func (f *fixture) addTimeouts(round uint32, indexes ...uint16) {
	f.addVotes(newBallot(protocol.VoteTimeout, round, protocol.Hash{}), indexes...)
}

func (f *fixture) certifyPrevotes(round uint32, block protocol.Hash) *protocol.VerifiedCertificate {
	certificate, err := protocol.BuildCertificate(f.validators, f.signVotes(newBallot(protocol.VotePrevote, round, block), 1, 2, 3))
	require.NoError(f.t, err)
	return certificate
}

func (f *fixture) requireEffects(expected ...string) {
	f.t.Helper()
	var actual []string
	for effect, exists := f.NextEffect(); exists; effect, exists = f.NextEffect() {
		switch effect := effect.(type) {
		case consensus.CastVote:
			text := fmt.Sprintf("%s %d", effect.Ballot.Type, effect.Ballot.Round)
			if effect.Ballot.Type != protocol.VoteTimeout {
				text += fmt.Sprintf(" %c", effect.Ballot.BlockHash[0])
			}
			require.Equal(f.t, effect.Ballot.Type == protocol.VotePrecommit, effect.Lock != nil)
			actual = append(actual, text)
			f.addVotes(effect.Ballot, 0)
		case consensus.EnterRound:
			actual = append(actual, fmt.Sprint("enter ", effect.Round))
		case consensus.Commit:
			_, err := effect.Certificate.Certificate().Verify(protocol.Hash{}, f.validators)
			require.NoError(f.t, err)
			actual = append(actual, fmt.Sprintf("commit %c", effect.Certificate.Ballot().BlockHash[0]))
		case consensus.ReportEvidence:
			actual = append(actual, fmt.Sprint("evidence ", effect.Evidence.First.ValidatorIndex))
		}
	}
	require.Equal(f.t, expected, actual)
}

func TestCommitExcludesVotesForAnotherBlock(t *testing.T) {
	f := newVoter(t, 1, 1, 1, 1)
	f.Endorse(blockA)
	f.Endorse(blockB)
	f.requireEffects("prevote 0 A") // R1
	f.addVotes(newBallot(protocol.VotePrevote, 0, blockA), 1, 2)
	f.requireEffects("precommit 0 A") // R3
	f.addVotes(newBallot(protocol.VotePrecommit, 0, blockB), 1)
	f.addVotes(newBallot(protocol.VotePrecommit, 0, blockA), 2, 2)
	f.requireEffects()
	f.addVotes(newBallot(protocol.VotePrecommit, 0, blockA), 3)
	f.requireEffects("commit A") // R4
}

func TestExactlyTwoThirdsOfPowerIsNoQuorum(t *testing.T) {
	f := newObserver(t, 1, 1, 4)
	f.addVotes(newBallot(protocol.VotePrecommit, 0, blockA), 2)
	f.requireEffects()
	f.addVotes(newBallot(protocol.VotePrecommit, 0, blockA), 1)
	f.requireEffects("commit A")
}

func TestCertificateWaivesEndorsementButNotExecution(t *testing.T) {
	f := newObserver(t, 1, 1, 1, 1)
	f.StartVoting(nil, nil)
	f.AddCertificate(f.certifyPrevotes(0, blockA))
	f.requireEffects()
	f.MarkValid(blockA)
	f.requireEffects("prevote 0 A", "precommit 0 A")
}

func TestSkippedRoundGetsNoOtherVote(t *testing.T) {
	f := newVoter(t, 1, 1, 1, 1)
	f.SkipNextRound()
	f.SkipNextRound()
	f.requireEffects("timeout 1")
	f.AddCertificate(f.certifyPrevotes(0, blockA))
	f.addTimeouts(0, 1, 2)
	f.requireEffects("enter 1") // R5, R6
	f.AddCertificate(f.certifyPrevotes(1, blockA))
	f.addTimeouts(1, 1, 2)
	f.requireEffects("enter 2")
	f.Endorse(blockA)
	f.requireEffects("prevote 2 A")
}

func TestLockYieldsOnlyToLaterCertificate(t *testing.T) {
	f := newVoter(t, 1, 1, 1, 1)
	f.AddCertificate(f.certifyPrevotes(1, blockA))
	f.requireEffects("enter 1", "prevote 1 A", "precommit 1 A") // R7
	f.addTimeouts(2, 1, 2)
	f.requireEffects("enter 2", "timeout 2", "enter 3") // R6, R7
	f.Endorse(blockB)
	f.AddCertificate(f.certifyPrevotes(0, blockB))
	f.requireEffects() // R2
	f.AddCertificate(f.certifyPrevotes(2, blockB))
	f.requireEffects("prevote 3 B")
}

func TestNoVoteFollowsOwnTimeout(t *testing.T) {
	f := newVoter(t, 1, 1, 1, 1)
	f.TimeOut()
	f.Endorse(blockA)
	f.AddCertificate(f.certifyPrevotes(0, blockA))
	f.requireEffects("timeout 0") // R5
}

func TestOneThirdOfPowerCannotAdvanceRounds(t *testing.T) {
	f := newVoter(t, 1, 1, 1)
	f.addTimeouts(1_000_000, 1)
	f.requireEffects()
	f.addTimeouts(0, 2)
	f.requireEffects("timeout 0", "enter 1")
}

func TestRestartResumesRoundStepAndLock(t *testing.T) {
	f := newObserver(t, 1, 1, 1, 1)
	f.MarkValid(blockA)
	f.MarkValid(blockB)
	f.StartVoting(new(newBallot(protocol.VotePrevote, 1, blockA)), f.certifyPrevotes(0, blockA))
	f.Endorse(blockA)
	f.requireEffects("enter 1")
	f.addTimeouts(1, 1, 2, 3)
	f.Endorse(blockB)
	f.requireEffects("timeout 1", "enter 2")
	f.Endorse(blockA)
	f.requireEffects("prevote 2 A")
}

func TestConflictingVotesCountOnceAndAreReported(t *testing.T) {
	f := newObserver(t, 1, 1, 1, 1)
	f.addVotes(newBallot(protocol.VotePrecommit, 0, blockB), 3)
	f.addVotes(newBallot(protocol.VotePrecommit, 0, blockA), 1, 2, 3, 3)
	f.requireEffects("evidence 3")
}

func TestVotesUnderAnotherVersionOrHeightAreIgnored(t *testing.T) {
	f := newObserver(t, 1, 1, 1, 1)
	f.addVotes(protocol.Ballot{Version: 2, Height: 7, Type: protocol.VotePrecommit, BlockHash: blockA}, 1, 2, 3)
	f.addVotes(protocol.Ballot{Version: 1, Height: 8, Type: protocol.VotePrecommit, BlockHash: blockA}, 1, 2, 3)
	f.AddVote(protocol.VerifiedVote{})
	f.requireEffects()
}

func TestLockAheadPredictsTheCertificateThatThePrevoteCompletes(t *testing.T) {
	prevote := newBallot(protocol.VotePrevote, 0, blockA)
	for name, test := range map[string]struct {
		ownPower                     uint64
		prevoters                    []uint16
		isDecided, hasTimedOut       bool
		expectsLock, expectsCastVote bool
	}{
		"below the quorum":  {ownPower: 1, prevoters: []uint16{1}},
		"completes quorum":  {ownPower: 1, prevoters: []uint16{3, 1}, expectsLock: true},
		"already certified": {ownPower: 1, prevoters: []uint16{1, 2, 3}, expectsCastVote: true},
		"already decided":   {ownPower: 1, prevoters: []uint16{1, 2}, isDecided: true, expectsLock: true},
		"already timed out": {ownPower: 1, prevoters: []uint16{1, 2}, hasTimedOut: true, expectsCastVote: true},
		"quorum of one":     {ownPower: 7, expectsLock: true},
	} {
		t.Run(name, func(t *testing.T) {
			f := newVoter(t, test.ownPower, 1, 1, 1)
			if test.isDecided {
				f.addVotes(newBallot(protocol.VotePrecommit, 0, blockA), 1, 2, 3)
				f.NextEffect()
			}
			f.addVotes(prevote, test.prevoters...)
			f.Endorse(blockA)
			first, _ := f.NextEffect()
			require.Equal(t, consensus.CastVote{Ballot: prevote}, first)
			if test.hasTimedOut {
				f.TimeOut()
			}

			predicted := f.LockAhead(prevote, 0)
			require.Equal(t, test.expectsLock, predicted != nil)
			require.Equal(t, test.expectsLock, f.LacksLockCertificate(prevote))
			require.NotContains(t, f.ListPrevoters(0, blockA), 0)
			ownVote := f.signVotes(prevote, 0)[0]
			f.AddVote(ownVote)
			_, hasNext := f.NextEffect()
			require.Equal(t, test.expectsCastVote, hasNext)
			require.False(t, f.LacksLockCertificate(prevote))
			if test.expectsLock {
				predicted.Signatures[0].Signature = ownVote.Vote().Signature
				require.Equal(t, f.HighestCertificate().Certificate(), *predicted)
			}
		})
	}
}

func TestLockAheadBindsLaterRoundsBeforeThePrevoteIsSigned(t *testing.T) {
	f, prevote := newVoter(t, 1, 1, 1, 1), newBallot(protocol.VotePrevote, 0, blockA)
	f.addVotes(prevote, 1, 2)
	f.Endorse(blockA)
	f.NextEffect()
	require.NotNil(t, f.LockAhead(prevote, 0))
	f.addTimeouts(0, 1, 2, 3)
	f.Endorse(blockB)
	f.requireEffects("timeout 0", "enter 1")
	f.Endorse(blockA)
	f.requireEffects("prevote 1 A")
}

func TestDiscardedBlockReleasesOnlyItsOwnLock(t *testing.T) {
	for discarded, expected := range map[protocol.Hash]string{blockA: "prevote 2 B", {'C'}: "prevote 2 A"} {
		f := newObserver(t, 1, 1, 1, 1)
		f.StartVoting(new(newBallot(protocol.VotePrecommit, 0, blockA)), f.certifyPrevotes(0, blockA))
		f.AddCertificate(f.certifyPrevotes(2, discarded))
		f.DiscardBlock(discarded)
		f.AddCertificate(f.certifyPrevotes(3, discarded))
		f.MarkValid(blockA)
		f.MarkValid(blockB)
		f.Endorse(blockB)
		f.Endorse(blockA)
		f.requireEffects("enter 2", expected)
	}
}

func TestBlockThatWasDiscardedBeforeVotingResumesNoLock(t *testing.T) {
	f := newObserver(t, 1, 1, 1, 1)
	f.AddCertificate(f.certifyPrevotes(0, blockA))
	f.DiscardBlock(blockA)
	f.StartVoting(new(newBallot(protocol.VoteProposal, 1, blockB)), f.certifyPrevotes(0, blockA))
	f.MarkValid(blockB)
	f.Endorse(blockB)
	f.requireEffects("enter 1", "prevote 1 B")
}

func TestEarlyPrevoteIsTheOnlyVoteUntilVotingStarts(t *testing.T) { // R8
	f := newObserver(t, 1, 1, 1, 1)
	f.Endorse(blockA)
	_, found := f.PrevoteEarly()
	require.False(t, found, "the block is not valid yet")
	f.MarkValid(blockA)
	f.MarkValid(blockB)
	prevote, _ := f.PrevoteEarly()
	require.Equal(t, newBallot(protocol.VotePrevote, 0, blockA), prevote)

	f.addVotes(newBallot(protocol.VotePrevote, 0, blockB), 1, 2, 3)
	_, found = f.PrevoteEarly()
	require.False(t, found)
	f.TimeOut()
	f.requireEffects()

	f.StartVoting(nil, nil)
	f.requireEffects("precommit 0 B")
}
