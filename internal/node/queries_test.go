package node

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/protocol"
)

func TestDamagedBlockIsRefusedAsUnavailable(t *testing.T) {
	t.Parallel()
	n := startTestNode(t)
	mint := n.signMint(time.Minute)
	height := n.requireSuccess(n.submitBytes(mint.Bytes()))
	require.NoError(t, n.WaitForHeight(t.Context(), height+1))
	require.NoError(t, filepath.WalkDir(config.BlocksDirectory(n.options.Home), func(path string, _ fs.DirEntry, err error) error {
		contents, _ := os.ReadFile(path) // A directory has none.
		offset := bytes.Index(contents, mint.Payload())
		if err != nil || offset < 0 {
			return err
		}
		file, err := os.OpenFile(path, os.O_WRONLY, 0)
		if err != nil {
			return err
		}
		_, err = file.WriteAt([]byte{^contents[offset]}, int64(offset))
		return errors.Join(err, file.Close())
	}))

	_, recordError := n.ReadRecord(height)
	_, blockError := n.ReadEncodedBlock(height)
	for _, err := range []error{recordError, blockError} {
		var refusal *protocol.Refusal
		require.ErrorAs(t, err, &refusal)
		require.Equal(t, protocol.RefusalUnavailable, refusal.Code)
		require.NotContains(t, refusal.Message, n.options.Home)
	}
}
