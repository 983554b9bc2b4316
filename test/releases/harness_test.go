package releases_test

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

const (
	repositoryDirectory = "../.."
	// releaseDirectoryVariable passes the built releases on to the processes of `go test -fuzz`.
	releaseDirectoryVariable = "NEROVA_FUZZ_RELEASE_DIRECTORY"
)

var releaseDirectory = os.Getenv(releaseDirectoryVariable)

func TestMain(m *testing.M) {
	if releaseDirectory == "" {
		var err error
		if releaseDirectory, err = os.MkdirTemp("", "nerova-releases-"); err != nil {
			panic(err)
		}
		defer os.RemoveAll(releaseDirectory)
	}
	m.Run()
}

var buildReleases = sync.OnceValue(func() error {
	if os.Getenv(releaseDirectoryVariable) != "" {
		return nil
	}
	if _, err := runCommand(exec.Command(repositoryDirectory+"/scripts/build_releases.sh", releaseDirectory)); err != nil {
		return err
	}
	return os.Setenv(releaseDirectoryVariable, releaseDirectory)
})

func prepareReleases(t testing.TB) {
	t.Helper()
	if testing.Short() {
		t.Skip("builds every release binary")
	}
	require.NoError(t, buildReleases())
}

func runCommand(command *exec.Cmd) (string, error) {
	var stderr bytes.Buffer
	command.Stderr = &stderr
	stdout, err := command.Output()
	if err != nil {
		err = fmt.Errorf("%s: %w: %s", command, err, &stderr)
	}
	return string(stdout), err
}

func runInRepository(t *testing.T, program string, arguments ...string) string {
	t.Helper()
	command := exec.CommandContext(t.Context(), program, arguments...)
	command.Dir = repositoryDirectory
	stdout, err := runCommand(command)
	require.NoError(t, err)
	return stdout
}

// newReleaseCommand gives each release another thread count, so a comparison also
// shows that results do not depend on parallelism.
func newReleaseCommand(t *testing.T, releaseNumber int, arguments ...string) *exec.Cmd {
	command := exec.CommandContext(t.Context(), filepath.Join(releaseDirectory, fmt.Sprintf("nerova-%d", releaseNumber)), arguments...)
	command.Env = append(os.Environ(), "GOMAXPROCS="+strconv.Itoa(releaseNumber))
	return command
}

func runRelease(t *testing.T, releaseNumber int, arguments ...string) (string, error) {
	return runCommand(newReleaseCommand(t, releaseNumber, arguments...))
}

func runVectors(t *testing.T, releaseNumber int, arguments ...string) (string, error) {
	return runRelease(t, releaseNumber, append([]string{"vectors"}, arguments...)...)
}
