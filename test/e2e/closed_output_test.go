package e2e

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCommittedCommandSucceedsAfterItsOutputIsClosed(t *testing.T) {
	t.Parallel()
	_, founders := foundConsortium(t, 1, latestRelease)
	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	defer writer.Close()
	require.NoError(t, reader.Close())
	command := newCommand(t, "governance", "propose", "--home", founders[0].home, "--set-parameter", "activation_delay=77")
	command.Stdout, command.Stderr = writer, writer
	require.NoError(t, command.Run())
	require.Contains(t, founders[0].runCommand(0, "governance", "state", "--json"), `"activation_delay": 77`)
}
