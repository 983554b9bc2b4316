package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/internal/consensus/consensustest"
	"nerova.example/ledger/internal/ledger/rules"
	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/internal/nodeinfo"
	"nerova.example/ledger/internal/platform/vfs"
	"nerova.example/ledger/internal/platform/vfs/memfs"
	"nerova.example/ledger/internal/synchronization/catchup"
	"nerova.example/ledger/protocol"
)

func TestNothingIsSignedUntilAQuorumAnswersTheHandshake(t *testing.T) {
	f := newFixture(t)
	f.answerHandshake("v1")
	f.runFor(10 * time.Second)
	require.Empty(t, f.events)
	require.Equal(t, nodeinfo.ModeStarting, f.availability.Mode)

	f.answerHandshake("v2")
	f.runFor(500 * time.Millisecond)
	require.Equal(t, []string{"proposal 0", "prevote 0"}, f.events)
	require.Equal(t, nodeinfo.ModeVoting, f.replica.GetStatus().Mode)
}

func TestOwnTransactionCommitsInTheOwnBlock(t *testing.T) {
	f := newFixture(t)
	blockHash := f.proposeTransfer()
	f.receiveVotes(protocol.VotePrevote, 0, blockHash, "v1", "v2")
	f.receiveVotes(protocol.VotePrecommit, 0, blockHash, "v1", "v2")
	require.Equal(t, []string{"proposal 0", "prevote 0", "precommit 0", "decision", "commit of 1"}, f.events)
	require.Zero(t, f.replica.GetStatus().PendingCount)
}

func TestMessageToItselfWaitsForTheEndOfTheStep(t *testing.T) {
	f := newFixture(t)
	f.replica.sendMessage(wire.Vote{Vote: f.node.SignVote("v0", protocol.VoteTimeout, 0, protocol.Hash{})}, f.getKey("v0"))
	require.False(t, f.replica.machine.HasTimedOut(0, 0))
	f.replica.Advance()
	require.True(t, f.replica.machine.HasTimedOut(0, 0))
}

func TestRestartRepeatsTheVotesAndProposesTheLockedBlock(t *testing.T) {
	f := newFixture(t)
	blockHash := f.proposeTransfer()
	f.receiveVotes(protocol.VotePrevote, 0, blockHash, "v1", "v2")

	f.restartProcess()
	f.answerHandshake("v1", "v2")
	f.receiveVotes(protocol.VoteTimeout, 0, protocol.Hash{}, "v1", "v2")
	require.Equal(t, blockHash, f.proposeTransfer())
	require.Equal(t, []string{"prevote 0", "precommit 0", "timeout 0", "proposal 1", "prevote 1"}, f.events)
}

// buildBlock returns an empty child of the genesis by v1.
func (f *fixture) buildBlock() *protocol.Block {
	executed, err := f.node.Chain.Execute(f.node.Chain.Head(), rules.Input{TimeMs: consensustest.GenesisTimeMs + 1, ProposerIndex: 1, NextVersion: 1})
	require.NoError(f.t, err)
	return executed.Block()
}

// receiveCertifiedBlock delivers the votes of the other validators, and then the body that v0 requests.
func (f *fixture) receiveCertifiedBlock(voteType protocol.VoteType, block *protocol.Block) {
	const leaderlessRound = 2
	f.receiveVotes(voteType, leaderlessRound, block.Header.ComputeHash(), "v1", "v2", "v3")
	f.runFor(300 * time.Millisecond)
	f.receiveMessage("v1", wire.Body{Block: block})
}

func TestLateVoterSendsBothVotesOrNoneWhereverItsDiskFails(t *testing.T) {
	for operationCount := 0; ; operationCount++ {
		f := newFixture(t)
		f.answerHandshake("v1", "v2")
		f.disk.FailAfter(operationCount)
		f.receiveCertifiedBlock(protocol.VotePrevote, f.buildBlock())
		if f.failure == nil {
			require.Equal(t, []string{"prevote 2", "precommit 2"}, f.events)
			return
		}
		f.answerHandshake("v3")
		require.ErrorIs(t, f.failure, memfs.ErrInjected)
		require.Empty(t, f.events, "after %d disk operations", operationCount)
	}
}

func TestDivergedReplicaStaysHaltedButAnswersHandshakes(t *testing.T) {
	f := newFixture(t)
	f.answerHandshake("v1", "v2")
	block := f.buildBlock()
	block.Header.StateRoot[0]++
	f.receiveCertifiedBlock(protocol.VotePrecommit, block)
	require.Equal(t, nodeinfo.ModeDiverged, f.availability.Mode)

	f.restartProcess()
	f.answerHandshake("v1", "v2")
	f.runFor(10 * time.Second)
	f.receiveMessage("v3", wire.Hello{Nonce: 7})
	require.Equal(t, nodeinfo.ModeDiverged, f.replica.GetStatus().Mode)
	require.Empty(t, f.events)
	require.Contains(t, f.sent, wire.HelloReply{Nonce: 7})
}

func TestStatusShowsAHaltOnlyOnceItsFileIsDurable(t *testing.T) {
	f := newFixture(t)
	f.replica.stopOnConflict(&catchup.ConflictError{})
	var mode nodeinfo.Mode
	f.replica.ReportStatus(func(status nodeinfo.Status) {
		_, err := vfs.ReadFile(f.disk.CloneDurable(), config.ConflictPath("home"))
		require.NoError(t, err)
		mode = status.Mode
	})
	require.Equal(t, nodeinfo.ModeDiverged, f.availability.Mode, "clients are refused at once")
	f.runFor(time.Millisecond)
	require.Equal(t, nodeinfo.ModeDiverged, mode)
}

// receiveBlockWithOwnPrecommit delivers a committed block whose certificate holds a vote that the record of v0 lacks.
func (f *fixture) receiveBlockWithOwnPrecommit() {
	block := f.buildBlock()
	var votes []protocol.VerifiedVote
	validators := f.node.Current.Validators()
	for _, name := range []string{"v0", "v1", "v2"} {
		verified, err := f.node.SignVote(name, protocol.VotePrecommit, 1, block.Header.ComputeHash()).Verify(f.node.Genesis, validators)
		require.NoError(f.t, err)
		votes = append(votes, verified)
	}
	certificate, err := protocol.BuildCertificate(validators, votes)
	require.NoError(f.t, err)
	f.receiveMessage("v1", wire.Status{Height: 1, EarliestHeight: 1})
	f.receiveMessage("v1", wire.Block{Block: block, Certificate: certificate.Certificate()})
}

func TestCertificateWithAnUnrecordedOwnVoteMarksTheRecordAsStale(t *testing.T) {
	f := newFixture(t)
	f.answerHandshake("v1", "v2")
	f.receiveBlockWithOwnPrecommit()
	require.Equal(t, nodeinfo.ModeStarting, f.availability.Mode)
	require.True(t, f.openSigner(f.disk.CloneDurable()).Record().IsStale)
}

// A validator that missed the abandonment of lost blocks still has its lock at their last height, and sends that certificate.
func TestPrevoteCertificateOfAnotherChainDoesNotStopTheHeight(t *testing.T) {
	f := newFixture(t)
	f.answerHandshake("v1", "v2")
	abandoned := f.buildBlock()
	abandoned.Header.ParentHash[0]++
	f.receiveCertifiedBlock(protocol.VotePrevote, abandoned)

	for round := 2; round < 8; round++ {
		f.receiveVotes(protocol.VoteTimeout, round, protocol.Hash{}, "v1", "v2")
		f.runFor(500 * time.Millisecond)
	}
	require.Contains(t, f.events, "prevote 8")
}
