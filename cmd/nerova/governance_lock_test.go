package main

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"
)

func TestSignerProgramCanLockItself(t *testing.T) {
	path := filepath.Join(t.TempDir(), "signer.sh")
	require.NoError(t, os.WriteFile(path, []byte("#!/bin/sh\n"), 0o700)) //nolint:gosec // The signer must be executable.
	signer := governanceSigner{command: &cobra.Command{}, keyFiles: []string{"exec:" + path}}
	signer.command.SetContext(t.Context())
	defer signer.lockKey()()

	tryLock := func(path string) error {
		file, err := os.Open(path)
		require.NoError(t, err)
		defer file.Close()
		return syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB)
	}
	require.NoError(t, tryLock(path))
	require.ErrorIs(t, tryLock(filepath.Dir(path)), syscall.EWOULDBLOCK)
}
