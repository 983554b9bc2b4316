package e2e

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/internal/ledger/genesis"
	"nerova.example/ledger/internal/ledger/release"
	"nerova.example/ledger/internal/testnet/devnet"
	nerovav1 "nerova.example/ledger/proto/nerova/v1"
	"nerova.example/ledger/protocol"
)

const unfrozenMessage = "is not frozen in this build"

func skipIfFrozen(t *testing.T) {
	if lastFrozenVersion == latestRelease {
		t.Skip("every protocol version is frozen")
	}
}

func TestRealNetworkDoesNotSignalAnUnfrozenVersion(t *testing.T) {
	t.Parallel()
	skipIfFrozen(t)
	for name, editGenesis := range map[string]func(*genesis.Document){
		"another name": func(document *genesis.Document) { document.Parameters.NetworkName = "bank" },
		"the name of a devnet and a private issuer": func(document *genesis.Document) {
			supply, _ := testAccounts.InitialBalance.Mul(testAccounts.Accounts)
			document.AddAsset(protocol.Asset{Code: "EUR", Issuer: protocol.Address{1}}, supply)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			network, founders := foundConsortium(t, 2, oldestRelease, editGenesis)
			for _, founder := range founders {
				founder.stop()
				founder.start(latestRelease)
			}
			founders[0].waitForStatus(func(status *nerovav1.GetStatusResponse) bool { return status.GetProtocolVersion() == lastFrozenVersion })
			// Only the genesis counts, so governance cannot turn the network into a devnet.
			height := enactProposal(founders, "--set-parameter", "network_name="+genesis.DevnetName, "--set-parameter", "activation_delay=2")
			for _, founder := range founders {
				founder.stop()
				founder.start(latestRelease)
			}
			for _, founder := range founders {
				founder.waitForStatus(func(status *nerovav1.GetStatusResponse) bool {
					return status.GetHeight() > height+4*fastActivationDelay && slices.Max(status.GetSupportedVersions()) == lastFrozenVersion
				})
			}

			status, err := network.newClient(nil, founders...).GetUpgradeStatus(t.Context())
			require.NoError(t, err)
			require.EqualValues(t, lastFrozenVersion, status.GetActiveVersion())
			require.Zero(t, status.GetReadyPower())
			require.Contains(t, founders[0].runCommand(0, "upgrade", "status"), unfrozenMessage)
			require.NotRegexp(t, "(?i)protocol version 6|stops after|upgrade", founders[0].runCommand(0, "status"))
			require.NotContains(t, founders[0].runCommand(0, "upgrade", "check", "--blocks", "1", "--allow-empty-blocks"), "version 6")

			founders[0].stop()
			founders[0].start(previousRelease)
			waitUntilCurrent("voting", founders...)
		})
	}
}

// The genesis hash covers the name and the assets only through state_root, which an existing home does not recompute.
func TestEditedGenesisFileDoesNotMakeADevnet(t *testing.T) {
	t.Parallel()
	skipIfFrozen(t)
	network, founders := foundConsortium(t, 1, lastFrozenVersion, func(document *genesis.Document) { document.Parameters.NetworkName = "bank" })
	founders[0].stop()
	network.genesis.Parameters.NetworkName = genesis.DevnetName
	require.NoError(t, network.genesis.Save(config.GenesisPath(founders[0].home)))
	founders[0].start(latestRelease)
	var highestVersion uint32
	founders[0].waitForStatus(func(status *nerovav1.GetStatusResponse) bool {
		highestVersion = slices.Max(append(status.GetSupportedVersions(), 0))
		return highestVersion > 0
	})
	require.EqualValues(t, lastFrozenVersion, highestVersion, "the node supports an unfrozen version")
}

func TestRealNetworkDoesNotBeginWithAnUnfrozenVersion(t *testing.T) {
	t.Parallel()
	skipIfFrozen(t)
	network := &consortium{tb: t, directory: prepareDirectory(t)}
	founder := network.createMember("founder", "alpha")
	assembleGenesis := func(version int) (string, error) {
		return captureCommand(t, "genesis", "assemble", "--output", network.getGenesisDirectory(), founder.getDescriptorPath(), "--network", writeLines(t,
			"genesis_time = 2026-01-01T00:00:00Z", fmt.Sprint("protocol_version = ", version), `parameters = {network_name = "devnet"}`,
			`operators = [{name = "alpha", validator_count = 1, power_per_validator = 1}]`))
	}
	output, err := assembleGenesis(latestRelease)
	require.Error(t, err)
	require.Contains(t, output, unfrozenMessage)
	require.NoDirExists(t, network.getGenesisDirectory())
	output, err = assembleGenesis(lastFrozenVersion)
	require.NoError(t, err, output)
	output, err = captureCommand(t, "version")
	require.NoError(t, err)
	require.Contains(t, output, unfrozenMessage)

	// A node does not run such a genesis from another source either.
	network.genesis, err = genesis.Load(filepath.Join(network.getGenesisDirectory(), "genesis.json"))
	require.NoError(t, err)
	network.genesis.VersionDigest = release.NewRegistry().Supported()[latestRelease-1]
	require.NoError(t, os.RemoveAll(network.getGenesisDirectory()))
	network.genesis.Parameters.NetworkName = "bank"
	network.assembleGenesis()
	founder.installGenesis()
	founder.start(latestRelease)
	founder.waitForStatus(func(status *nerovav1.GetStatusResponse) bool {
		return status.GetMode() == "unsupported_version" && status.GetHeight() == 0
	})
}

func TestDevnetOfThePreviousReleaseActivatesTheLatestVersion(t *testing.T) {
	t.Parallel()
	directory := prepareDirectory(t)
	plan := newFastScenario(1, previousRelease)
	output, err := exec.CommandContext(t.Context(), getReleasePath(previousRelease), "devnet", "run", "--scenario", writeScenario(t, plan),
		"--trace", writeTrace(t, newWorkload(1, 500, 10)), "--release-directory", releaseDirectory, "--directory", directory).CombinedOutput()
	require.NoError(t, err, "%s", output)

	p := &payer{t: t, directory: releaseDirectory, home: devnet.GetHomeDirectory(directory, 0)}
	peerAddress, apiAddress := reserveAddresses(t)
	editConfig(t, p.home, func(settings *config.Config) {
		settings.Peer.ListenAddress, settings.API.ListenAddress = peerAddress, apiAddress
	})
	startNodeProcess(t, latestRelease, p.home, filepath.Join(directory, "upgraded.log"))
	p.waitForOutput(fmt.Sprintf("nerova-%d upgrade status | grep -E 'Active version: +%[1]d'", latestRelease))
}
