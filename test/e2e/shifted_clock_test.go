package e2e

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// buildWithShiftedClock builds the latest release with offset added to time.Now. A Go
// program reads the clock without the C library, so no preloaded library can do that.
func buildWithShiftedClock(t *testing.T, outputPath string, offset time.Duration) {
	const clockRead = "sec, nsec, mono := runtimeNow()\n"
	installedRoot, err := exec.CommandContext(t.Context(), "go", "env", "GOROOT").Output()
	require.NoError(t, err)
	directory, sourcePath := t.TempDir(), filepath.Join(strings.TrimSpace(string(installedRoot)), "src", "time", "time.go")
	source, err := os.ReadFile(sourcePath)
	require.NoError(t, err)
	require.Contains(t, string(source), clockRead)
	shifted := strings.Replace(string(source), clockRead, clockRead+"offset, _ := atoi(offsetSeconds)\nsec += int64(offset)\n", 1) + "var offsetSeconds string\n"
	shiftedPath, overlayPath := filepath.Join(directory, "time.go"), filepath.Join(directory, "overlay.json")
	overlay, err := json.Marshal(map[string]any{"Replace": map[string]string{sourcePath: shiftedPath}})
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(shiftedPath, []byte(shifted), 0o600))
	require.NoError(t, os.WriteFile(overlayPath, overlay, 0o600))
	output, err := newBuildCommand(t.Context(), "go", "build", "-trimpath", "-buildvcs=false", "-overlay", overlayPath,
		fmt.Sprintf("-ldflags=-X=time.offsetSeconds=%d", offset/time.Second), "-o", outputPath, "../../cmd/nerova").CombinedOutput()
	require.NoError(t, err, "%s", output)
}
