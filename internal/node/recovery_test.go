package node

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestExhaustedQuotaIsRecoverable(t *testing.T) {
	isRecoverable, err := PrepareRecovery(t.TempDir(), syscall.EDQUOT)
	require.NoError(t, err)
	require.True(t, isRecoverable)
}
