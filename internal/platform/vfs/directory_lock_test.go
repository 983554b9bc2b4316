package vfs

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestClosedLockIsFreeWhileACopyOfItsDescriptorIsOpen(t *testing.T) {
	directory := t.TempDir()
	closer, err := OS.LockDirectory(directory)
	require.NoError(t, err)
	lock, isDirectoryLock := closer.(directoryLock)
	require.True(t, isDirectoryLock)
	descriptor, err := syscall.Dup(int(lock.file.Fd()))
	require.NoError(t, err)
	require.NoError(t, lock.Close())

	closer, err = OS.LockDirectory(directory)
	require.NoError(t, err)
	require.NoError(t, closer.Close())
	require.NoError(t, syscall.Close(descriptor))
}
