package blocklog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/platform/vfs/memfs"
	"nerova.example/ledger/protocol"
)

func TestPrunedHistoryIsCompleteOnlyWithEveryAncestor(t *testing.T) {
	const prunedFileCount = 3
	createHistory := func(fs *memfs.FS, directory string, proposerIndex uint16) *PrunedHistory {
		log, err := Open(fs, directory, Options{BlockFileSize: 1})
		require.NoError(t, err)
		header := protocol.Header{ProposerIndex: proposerIndex}
		for range 2 * prunedFileCount {
			header.Height, header.TimeMs, header.ParentHash = header.Height+1, header.TimeMs+2*protocol.MaxValidityMs, header.ComputeHash()
			certificate := protocol.Certificate{Ballot: protocol.Ballot{Height: header.Height, Type: protocol.VotePrecommit}}
			require.NoError(t, log.Append(&Record{CertifiedHeader: protocol.CertifiedHeader{Header: header, Certificate: certificate}}))
		}
		history := &PrunedHistory{Log: log, Directory: directory + "/unarchived"}
		require.False(t, history.IsComplete())
		require.NoError(t, log.Prune(prunedFileCount+1, history.Directory))
		require.True(t, history.IsComplete())
		return history
	}
	for index := range prunedFileCount {
		fs := memfs.New()
		history, fork := createHistory(fs, "/blocks", 0), createHistory(fs, "/fork", 1)
		require.NoError(t, history.files[index].Remove())
		require.False(t, history.IsComplete(), "file %d is missing", index)
		require.NoError(t, fork.files[index].MoveTo(history.Directory))
		require.False(t, history.IsComplete(), "file %d is of another chain", index)
	}
}
