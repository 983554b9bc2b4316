package e2e

import (
	"debug/elf"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/testnet/loadgen"
)

// runInstallScript runs script in directory, with arguments as $1 and so on, and returns its output.
func runInstallScript(t *testing.T, directory, script string, arguments ...string) string {
	t.Helper()
	command := newBuildCommand(t.Context(), append([]string{"bash", "-euc", script, "bash"}, arguments...)...)
	command.Dir, command.Stderr = directory, t.Output()
	output, err := command.Output()
	require.NoError(t, err, "%s\n%s", script, output)
	return string(output)
}

// TestInstallation uses clones, so it tests the last commit and not the working tree.
func TestInstallation(t *testing.T) {
	t.Parallel()
	repository, err := filepath.Abs("../..")
	require.NoError(t, err)
	if _, err := os.Stat(filepath.Join(repository, ".git")); err != nil || testing.Short() {
		t.Skip("clones the repository and builds it for two architectures")
	}
	firstClone, secondClone := t.TempDir(), t.TempDir()
	runInstallScript(t, firstClone, `git clone --quiet "file://$1" . && make dist`, repository)

	t.Run("archives are reproducible", func(t *testing.T) {
		runInstallScript(t, secondClone, `umask 077 && git clone --quiet "file://$1" . && TZ=Asia/Tokyo make dist`, repository)
		runInstallScript(t, secondClone, `diff --recursive dist "$1/dist"`, firstClone)
	})

	t.Run("from the archive", func(t *testing.T) {
		target := t.TempDir()
		runInstallScript(t, firstClone, `cd dist; sha256sum --check SHA256SUMS; for archive in *.tar.gz; do tar -xzf "$archive" -C "$1"; done`, target)
		requireStaticBinary(t, filepath.Join(target, "nerova-linux-amd64", "nerova"), elf.EM_X86_64)
		requireStaticBinary(t, filepath.Join(target, "nerova-linux-arm64", "nerova"), elf.EM_AARCH64)
		up := startInstalledDevnet(t, filepath.Join(target, "nerova-linux-"+runtime.GOARCH, "nerova"))
		up.requireTransfer(t)
		waitForResponse(t, up.DashboardURL, http.StatusOK, "<title>Nerova</title>")
	})

	t.Run("from a git URL, with the SDK in another module", func(t *testing.T) {
		target, module := t.TempDir(), t.TempDir()
		runInstallScript(t, firstClone, `GOBIN="$1" make install`, target)
		up := startInstalledDevnet(t, filepath.Join(target, "nerova"))
		up.requireTransfer(t)

		require.NoError(t, os.CopyFS(module, os.DirFS("testdata/sdk_user")))
		output := runInstallScript(t, module, `
			go mod init bank.example/payments
			go mod edit -require nerova.example/ledger@v0.0.0 -replace nerova.example/ledger="$1"
			go mod tidy
			go run . "$2" "$3" "$4"`,
			firstClone, up.Validators[0].Endpoint, up.GenesisHash, fmt.Sprintf("%x", loadgen.DeriveKey(0).Seed()))
		require.Equal(t, "succeeded 1250\n", output)
	})
}

func startInstalledDevnet(t *testing.T, binaryPath string) *runningDevnet {
	t.Helper()
	command := exec.CommandContext(t.Context(), binaryPath, "devnet", "up", "--json", "--validators", "4", "--directory", t.TempDir())
	command.Dir, command.Stderr = t.TempDir(), t.Output()
	command.Cancel = func() error { return command.Process.Signal(os.Interrupt) }
	return startDevnetCommand(t, command)
}

func requireStaticBinary(t *testing.T, path string, expectedMachine elf.Machine) {
	t.Helper()
	binary, err := elf.Open(path)
	require.NoError(t, err)
	defer binary.Close()
	require.Equal(t, expectedMachine, binary.Machine)
	for _, segment := range binary.Progs {
		require.NotContains(t, []elf.ProgType{elf.PT_INTERP, elf.PT_DYNAMIC}, segment.Type)
	}
}
