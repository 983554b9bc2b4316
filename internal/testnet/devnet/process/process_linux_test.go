package process

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
)

// startScript returns once the shell has executed setup and entered its loop.
func startScript(t *testing.T, setup string) *Process {
	t.Helper()
	logPath := filepath.Join(t.TempDir(), "log")
	p, err := Start(Command{
		Path:        "sh",
		Arguments:   []string{"-c", setup + `; echo "$MESSAGE"; while :; do sleep 0.01; done`},
		Environment: []string{"MESSAGE=started"},
		LogPath:     logPath,
	})
	require.NoError(t, err)
	t.Cleanup(p.Kill)
	require.Eventually(t, func() bool {
		output, _ := os.ReadFile(logPath)
		return string(output) == "started\n"
	}, time.Minute, 5*time.Millisecond)
	return p
}

func TestStopEndsAPausedProcessGracefully(t *testing.T) {
	p := startScript(t, "trap 'exit 0' TERM")
	p.Pause()
	entry, err := procfs.NewProc(p.ID())
	require.NoError(t, err)
	stat, err := entry.Stat()
	require.NoError(t, err)
	require.Equal(t, "T", stat.State)

	usage, err := p.ReadUsage()
	require.NoError(t, err)
	require.Positive(t, usage.PeakMemoryBytes)
	require.NoError(t, p.Stop(time.Minute))
}

func TestStopReportsFailures(t *testing.T) {
	require.ErrorContains(t, startScript(t, "trap 'exit 3' TERM").Stop(time.Minute), "exit status 3")

	p := startScript(t, "trap '' TERM QUIT")
	require.ErrorContains(t, p.Stop(10*time.Millisecond), "no exit within 10ms of SIGTERM")
	require.True(t, p.HasExited())
}
