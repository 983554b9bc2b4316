package e2e

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFollowerWithoutSigningRecordDoesNotCountAsOnline(t *testing.T) {
	t.Parallel()
	_, founders := foundConsortium(t, 2, latestRelease)
	follower := founders[0].startFollower("joining")
	arguments := []string{"governance", "propose", "--dry-run", "--add-validator", follower.getDescriptorPath() + "=1"}
	founders[0].runCommand(0, arguments...)
	follower.stop()
	require.NoError(t, os.RemoveAll(filepath.Join(follower.home, "data")))
	follower.start(latestRelease)
	waitUntilCurrent("following", follower)
	founders[0].runCommand(1, arguments...)
	require.Contains(t, follower.runCommand(0, "status"), "could not vote")
}
