package e2e

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/nodeinfo"
	"nerova.example/ledger/internal/testnet/devnet/scenario"
	"nerova.example/ledger/internal/testnet/loadgen"
	nerovav1 "nerova.example/ledger/proto/nerova/v1"
)

// followRunbook runs the sh blocks of a section for the validators at indexes, each line for all of them
// before the next. The network acts as the service manager. variables have the form NAME=value.
func (n *testNetwork) followRunbook(section string, variables []string, indexes ...int) (output string) {
	const stopLine, startLine = `stop_node "$NODE"`, `start_node "$NODE" nerova`
	t, directory := n.t, n.t.TempDir()
	t.Helper()
	require.NoError(t, os.Symlink(getReleasePath(latestRelease), filepath.Join(directory, "nerova")))
	script := extractShellBlocks(t, "runbooks/"+section)
	if len(indexes) == 1 {
		script = strings.ReplaceAll(script, stopLine+"\n"+startLine, startLine) // An upgrade stops the node gracefully.
	}
	for line := range strings.Lines(script) {
		switch strings.TrimSpace(line) {
		case stopLine:
			n.applyAction(scenario.Kill, indexes...)
		case startLine:
			require.NoError(t, n.ApplyEvent(newUpgrade(0, latestRelease, indexes...)))
		default:
			for _, index := range indexes {
				shell := exec.CommandContext(t.Context(), "sh", "-euc", line)
				shell.Dir, shell.Env = directory, append([]string{"PATH=" + directory + ":" + os.Getenv("PATH"), "NODE=" + n.getHome(index)}, variables...)
				lineOutput, err := shell.CombinedOutput()
				require.NoError(t, err, "%s%s", line, lineOutput)
				output += string(lineOutput)
			}
		}
	}
	return output
}

func TestRunbookCancelsTheActivationOfDefectiveRules(t *testing.T) {
	t.Parallel()
	plan := newFastScenario(4, previousRelease)
	plan.ActivationDelay, plan.Binaries = 10_000, map[int]string{previousRelease: filepath.Base(getReleasePath(latestRelease))}
	n := startTestNetwork(t, plan)
	n.waitForUpgradeStatus(func(status *nerovav1.GetUpgradeStatusResponse) bool { return status.GetScheduledHeight() != 0 })

	n.followRunbook("rules-defect.md#The version", []string{fmt.Sprint("ACTIVE_VERSION=", previousRelease)}, 3)

	status := n.waitForUpgradeStatus(func(status *nerovav1.GetUpgradeStatusResponse) bool { return status.GetScheduledHeight() == 0 })
	require.EqualValues(t, previousRelease, status.GetActiveVersion())
}

func TestRunbookCorrectsAWrongResultThatAQuorumCommitted(t *testing.T) {
	t.Parallel()
	prepareFaultyBuild(t)
	plan := newFastScenario(4, latestRelease)
	plan.InitialBinaries = map[int]string{0: faultWrongResult, 1: faultWrongResult, 2: faultWrongResult}
	n := startTestNetwork(t, plan)
	keyPaths, payer, payee := n.ListAccountKeyPaths(), loadgen.DeriveKey(1).PublicKey().Address(), loadgen.DeriveKey(2).PublicKey().Address()
	payDefectiveAmount := func() {
		n.runCommand(0, "transfer", "--key", keyPaths[1], "--to", payee.String(), "--amount", fmt.Sprint(defectiveAmount), "--asset", "EUR")
	}
	payDefectiveAmount()
	n.waitForMode(nodeinfo.ModeDiverged, 3)
	variables := []string{"ASSET=EUR", "ISSUER_KEY=" + keyPaths[0], "OVERPAID_KEY=" + keyPaths[2], "UNDERPAID=" + payer.String(), "DIFFERENCE=1"}

	n.followRunbook("rules-defect.md#1.", variables, 0)
	require.Contains(t, n.followRunbook("rules-defect.md#2.", nil, 3), "Divergence report")
	for index := range 3 {
		n.followRunbook("rules-defect.md#3.", nil, index)
	}
	n.followRunbook("rules-defect.md#4.", variables, 0)

	payDefectiveAmount()
	n.waitForBlocks(1)
	requireConvergence(t, n.Network)
	require.Contains(t, n.runCommand(0, "balance", payee.String(), "--asset", "EUR"), fmt.Sprint(1_000_000+2*defectiveAmount))
}

func TestRunbookRepairsOneDivergedNode(t *testing.T) {
	t.Parallel()
	prepareFaultyBuild(t)
	plan := newFastScenario(4, latestRelease)
	plan.InitialBinaries = map[int]string{3: faultWrongResult}
	n := startTestNetwork(t, plan)
	n.runCommand(0, "transfer", "--key", n.ListAccountKeyPaths()[3], "--to", receiver.String(), "--amount", fmt.Sprint(defectiveAmount), "--asset", "EUR")
	n.waitForMode(nodeinfo.ModeDiverged, 3)

	require.Contains(t, n.followRunbook("divergence.md#One node", nil, 3), "Divergence report")

	require.Contains(t, n.runCommand(3, "balance", receiver.String(), "--asset", "EUR"), fmt.Sprint(1_000_000+defectiveAmount))
}

func TestRunbookResumesOneSideOfAFork(t *testing.T) {
	t.Parallel()
	n := createFork(t)

	n.followRunbook("divergence.md#1.", nil, 3)
	n.followRunbook("divergence.md#2.", nil, 0, 1, 2, 3)

	n.runCommand(3, "transfer", "--key", n.ListAccountKeyPaths()[3], "--to", receiver.String(), "--amount", "1", "--asset", "EUR")
}

// Each of three validators is needed for a quorum, so a fence would halt the network.
func TestRunbookMovesAHomeWithoutAFence(t *testing.T) {
	t.Parallel()
	n := startTestNetwork(t, newFastScenario(3, latestRelease))
	n.waitForBlocks(1)
	n.applyAction(scenario.Kill, 0)
	oldHome := filepath.Join(n.Directory, "old-home")
	require.NoError(t, os.Rename(n.getHome(0), oldHome))

	n.followRunbook("restore.md#Move", []string{"OLD_HOME=" + oldHome, "NEW_HOME=" + n.getHome(0)}, 0)

	n.applyAction(scenario.Start, 0)
	n.waitForBlocks(3)
	require.Empty(t, n.findLogEntries(0, "signing record"))
}
