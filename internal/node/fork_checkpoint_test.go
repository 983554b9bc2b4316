package node

import (
	"errors"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/internal/storage/blocklog"
	"nerova.example/ledger/protocol"
)

func TestNodeServesNoBlockAfterAForkUntilItHoldsTheCheckpoint(t *testing.T) {
	t.Parallel()
	n := startTestNode(t)
	require.NoError(t, n.WaitForHeight(t.Context(), 1))
	mint, expiredID := n.signMint(time.Minute), n.signMint(-time.Minute).ID()
	height := n.requireSuccess(n.submitBytes(mint.Bytes()))
	require.NoError(t, n.WaitForHeight(t.Context(), height))
	stored, err := n.ReadHeader(height)
	require.NoError(t, err)
	n.stop()

	for name, checkpoint := range map[string]struct {
		height   uint64
		hash     protocol.Hash
		isServed bool
	}{
		"above the log":    {height + 1_000_000, protocol.Hash{1}, false},
		"of another chain": {height, protocol.Hash{1}, false},
		"in the log":       {height, stored.Header.ComputeHash(), true},
	} {
		t.Run(name, func(t *testing.T) {
			settings := &n.options.Config.Sync
			settings.CheckpointHeight, settings.CheckpointBlockHash = checkpoint.height, &checkpoint.hash
			settings.CheckpointCommonHeight, settings.CheckpointValidatorsHash = height-1, stored.Header.ValidatorsHash
			opened, err := Open(n.options)
			require.NoError(t, err)
			defer opened.Close()

			require.Equal(t, checkpoint.isServed, opened.FindTransaction(mint.ID()).Receipt != nil)
			expectedCode := protocol.RefusalUnavailable
			if checkpoint.isServed {
				expectedCode = protocol.RefusalExpired
			}
			require.Equal(t, expectedCode, opened.FindTransaction(expiredID).Refusal.Code)
			_, headerErr := opened.ReadHeader(height)
			_, blockErr := opened.ReadEncodedBlock(height)
			_, resultsErr := opened.ReadResults(height)
			_, recordErr := opened.ReadRecord(height)
			for _, err := range []error{headerErr, blockErr, resultsErr, recordErr} {
				refusal, isRefused := errors.AsType[*protocol.Refusal](err)
				require.Equal(t, checkpoint.isServed, err == nil)
				require.Equal(t, !checkpoint.isServed, isRefused && refusal.Code == protocol.RefusalUnavailable)
			}
			_, err = opened.ReadRecord(height - 1)
			require.NoError(t, err, "both chains share this block")
		})
	}
}

// fakeHeaderReader returns the zero header and readErr for each of its 10 heights.
type fakeHeaderReader struct{ readErr error }

func (*fakeHeaderReader) Height() uint64 { return 10 }

func (r *fakeHeaderReader) ReadHeader(uint64) (protocol.CertifiedHeader, error) {
	return protocol.CertifiedHeader{}, r.readErr
}

func TestReadErrorDoesNotConfirmTheForkCheckpoint(t *testing.T) {
	t.Parallel()
	log := &fakeHeaderReader{}
	createCheckpoint := func(hash protocol.Hash) *forkCheckpoint {
		return &forkCheckpoint{log: log, settings: config.Sync{CheckpointHeight: 8, CheckpointBlockHash: &hash, CheckpointCommonHeight: 5}}
	}
	for _, readErr := range []error{blocklog.ErrCorrupt, syscall.EIO, syscall.EMFILE} {
		matching, conflicting := createCheckpoint(new(protocol.Header).ComputeHash()), createCheckpoint(protocol.Hash{1})
		log.readErr = readErr
		require.Error(t, conflicting.checkHeight(6), readErr)
		require.Error(t, matching.checkHeight(6), readErr)
		require.NoError(t, conflicting.checkHeight(5), "both chains share this block")
		log.readErr = nil
		require.Error(t, conflicting.checkHeight(6), readErr)
		require.NoError(t, matching.checkHeight(6), readErr)
	}
	log.readErr = &blocklog.PrunedError{Height: 8, EarliestHeight: 9}
	require.NoError(t, createCheckpoint(protocol.Hash{1}).checkHeight(10))
}
