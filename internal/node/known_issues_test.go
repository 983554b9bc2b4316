package node

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/testnet/knownissue"
)

func TestExhaustedQuotaIsRecoverable(t *testing.T) {
	isRecoverable, err := PrepareRecovery(t.TempDir(), syscall.EDQUOT)
	require.NoError(t, err)
	knownissue.ExpectFailure(t, "EDQUOT ends the process", func(t require.TestingT) {
		require.True(t, isRecoverable, "EDQUOT ends the process")
	})
}
