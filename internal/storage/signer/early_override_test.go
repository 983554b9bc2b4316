package signer

import (
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/platform/vfs/memfs"
	"nerova.example/ledger/protocol"
)

// requireBothHeightsBind requires the lock and the early prevote of createEarlyVoter.
func requireBothHeightsBind(t *testing.T, signer *Signer) {
	t.Helper()
	require.ErrorIs(t, signBallot(signer, newOverlapBallot(5, 1, protocol.VotePrevote, 2)), ErrLocked)
	require.ErrorIs(t, signEarly(signer, newEarlyBallot(6, protocol.VotePrevote, 1, 2)), ErrConflict)
	require.ErrorIs(t, signBallot(signer, newOverlapBallot(6, 0, protocol.VotePrevote, 2)), ErrConflict)
}

func TestOverrideKeepsTheLockAndTheEarlyBallots(t *testing.T) {
	fs, signer, _ := createEarlyVoter(t)
	_, err := signer.Execute(Request{Fence: new(uint64(7))})
	require.NoError(t, err)
	require.NoError(t, signer.OverrideFence())
	fs.Crash(0)
	requireBothHeightsBind(t, openSigner(t, fs))
}

func TestCrashWhileAbandoningKeepsOrFreesBothHeights(t *testing.T) {
	initial, signer, _ := createEarlyVoter(t)
	require.False(t, signer.ShowsCommitAfter(4), "an early ballot proves no commit")
	require.True(t, signer.ShowsCommitAfter(3))
	for operationCount, isComplete := 0, false; !isComplete; operationCount++ {
		for seed := range uint64(20) {
			fs := initial.CloneImage()
			interrupted := openSigner(t, fs)
			fs.FailAfter(operationCount)
			err := interrupted.DiscardVotes()
			if isComplete = err == nil; !isComplete {
				require.ErrorIs(t, err, memfs.ErrInjected)
			}
			fs.Crash(seed * uint64(operationCount+1))
			recovered := openSigner(t, fs)
			require.NoError(t, recovered.Defect())
			if !recovered.Record().IsOverridden {
				require.False(t, isComplete)
				requireBothHeightsBind(t, recovered)
				require.NoError(t, recovered.DiscardVotes())
			}
			require.Nil(t, recovered.Record().EarlyHeader)
			require.NoError(t, signBallot(recovered, newOverlapBallot(4, 0, protocol.VotePrecommit, 2)))
			require.NoError(t, signBallot(recovered, newOverlapBallot(5, 0, protocol.VotePrecommit, 2)))
			require.NoError(t, signEarly(recovered, newEarlyBallot(6, protocol.VotePrevote, 2, 1)))
		}
	}
}
