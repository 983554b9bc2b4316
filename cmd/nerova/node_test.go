package main

import (
	"io"
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestFailedNodeExitsAlthoughItsLogReaderStalls(t *testing.T) {
	home := filepath.Join(t.TempDir(), "home")
	require.NoError(t, os.Mkdir(home, 0o700))
	require.NoError(t, os.WriteFile(filepath.Join(home, "config.toml"), []byte("unknown = 1"), 0o600))
	stalledReader, stderr := net.Pipe()
	defer stalledReader.Close()

	exitCodes := make(chan int, 1)
	go func() { exitCodes <- runCommandLine(t.Context(), []string{"node", "--home", home}, io.Discard, stderr) }()
	select {
	case exitCode := <-exitCodes:
		require.Equal(t, exitFailure, exitCode)
	case <-time.After(20 * time.Second):
		require.Fail(t, "the command did not exit")
	}
}
