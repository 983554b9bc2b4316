package e2e

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/client"
	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/internal/platform/keyfile"
	"nerova.example/ledger/internal/testnet/devnet"
	"nerova.example/ledger/internal/testnet/devnet/scenario"
	"nerova.example/ledger/internal/testnet/loadgen"
	"nerova.example/ledger/protocol"
)

// payer is a working directory with treasury.key, beside a network whose
// validator 0 serves statements.
type payer struct {
	t               *testing.T
	network         *devnet.Network
	ledger          *client.Client
	directory, home string
}

// startPayer begins with the protocol version and the commands of release.
func startPayer(t *testing.T, release int) *payer { return startPayerAtVersion(t, release, release) }

// startKeyedPayer runs the latest release at the last protocol version whose payment IDs are idempotency keys.
func startKeyedPayer(t *testing.T) *payer { return startPayerAtVersion(t, latestRelease, 5) }

// runOnBothMechanisms runs test with payment IDs as idempotency keys, and with payment records.
func runOnBothMechanisms(t *testing.T, test func(t *testing.T, p *payer)) {
	for _, version := range []int{5, latestRelease} {
		t.Run(fmt.Sprint("version ", version), func(t *testing.T) {
			t.Parallel()
			test(t, startPayerAtVersion(t, latestRelease, version))
		})
	}
}

// startPayerAtVersion returns a network whose validators signal no later version than that of its genesis.
// They run release, or the latest one if that refuses release as a peer.
func startPayerAtVersion(t *testing.T, release, version int) *payer {
	plan := newFastScenario(2, version)
	plan.Binaries = map[int]string{version: filepath.Base(getReleasePath(release))}
	if release < oldestRelease {
		plan.Binaries[version] = plan.GetBinary(latestRelease)
	}
	network, err := devnet.CreateNetwork(t.Context(), devnet.Specification{Scenario: plan, Accounts: testAccounts, AssetScale: 2},
		devnet.Options{Directory: prepareDirectory(t), ReleaseDirectory: releaseDirectory})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, network.Close()) })
	p := &payer{t: t, network: network, directory: t.TempDir(), home: devnet.GetHomeDirectory(network.Directory, 0)}
	editConfig(t, p.home, func(settings *config.Config) { settings.Statements.IsEnabled = true })
	if version < release || release < oldestRelease {
		p.setMaxSignalVersion(protocol.Version(version))
	}
	require.NoError(t, network.Start())
	require.NoError(t, network.WaitUntilVoting(t.Context(), time.Now().Add(waitTimeout)))
	p.ledger, err = network.NewClient()
	require.NoError(t, err)
	require.NoError(t, keyfile.Create(p.getPath("treasury.key"), loadgen.DeriveKey(0)))
	require.NoError(t, os.Symlink(getReleasePath(release), p.getPath("nerova")))
	return p
}

func (p *payer) setMaxSignalVersion(version protocol.Version) {
	for index := range p.network.ListEndpoints() {
		editConfig(p.t, devnet.GetHomeDirectory(p.network.Directory, index), func(settings *config.Config) { settings.Upgrade.MaxSignalVersion = version })
	}
}

func (p *payer) getPath(name string) string { return filepath.Join(p.directory, name) }

func (p *payer) newShell(script string) *exec.Cmd {
	command := exec.CommandContext(p.t.Context(), "sh", "-euc", script)
	command.Dir, command.Env = p.directory, []string{"PATH=" + p.directory + ":" + os.Getenv("PATH"), "NEROVA_HOME=" + p.home}
	return command
}

func (p *payer) requireExitCode(expected int, script string) string {
	p.t.Helper()
	command := p.newShell(script)
	output, err := command.CombinedOutput()
	require.Equal(p.t, expected, command.ProcessState.ExitCode(), "%v: %s", err, output)
	return string(output)
}

func (p *payer) getUnits(address protocol.Address, asset protocol.AssetID) string {
	// Following one more block makes the read reflect what other clients were told.
	status, err := p.ledger.GetStatus(p.t.Context(), 0)
	require.NoError(p.t, err)
	for _, err := range p.ledger.StreamBlocks(p.t.Context(), client.BlockRange{From: status.GetHeight() + 1, To: status.GetHeight() + 1, HeadersOnly: true}) {
		require.NoError(p.t, err)
	}
	balance, err := p.ledger.GetBalance(p.t.Context(), address, asset)
	require.NoError(p.t, err)
	return balance.Amount.String()
}

func TestPaymentsManual(t *testing.T) {
	t.Parallel()
	p := startPayer(t, latestRelease)
	output := p.requireExitCode(0, extractShellBlocks(t, "payments.md"))
	t.Log(output)
	require.Regexp(t, `settlement +succeeded +-1000\.00 USD`, output)
	key, err := keyfile.Load(p.getPath("bank.key"))
	require.NoError(t, err)
	bank := key.PublicKey().Address()
	require.Equal(t, "101250", p.getUnits(bank, 0))
	require.Equal(t, "0", p.getUnits(bank, 1))
	p.requireExitCode(0, `ID=$(nerova receipt verify rent.receipts | awk '/^Transaction/ {print $2}')
		nerova receipt wait "$ID" --receipt again.receipts && nerova receipt verify again.receipts "$ID"`)

	listEntries := "nerova statement " + bank.String() + " | grep succeeded"
	expected := p.requireExitCode(0, listEntries)
	require.Equal(t, 5, strings.Count(expected, "\n"))
	require.NoError(t, p.network.ApplyEvent(newEvent(0, scenario.Kill, 0, 1)))
	require.Contains(t, p.requireExitCode(0, "nerova receipt verify swap.receipts"), "Verified receipts: 1")
	require.NoError(t, p.network.ApplyEvent(newEvent(0, scenario.Start, 0, 1)))
	require.NoError(t, p.network.WaitUntilVoting(t.Context(), time.Now().Add(waitTimeout)))
	require.Equal(t, expected, p.requireExitCode(0, listEntries))
}
