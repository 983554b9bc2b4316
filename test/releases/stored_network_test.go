package releases_test

import (
	"encoding/json"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/internal/ledger/release"
	"nerova.example/ledger/internal/network/discovery"
	"nerova.example/ledger/internal/network/transport"
	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/internal/nodeinfo"
	"nerova.example/ledger/internal/operations/datadir"
	"nerova.example/ledger/internal/operations/setup"
	"nerova.example/ledger/internal/platform/vfs"
	"nerova.example/ledger/internal/synchronization/catchup"
	"nerova.example/ledger/internal/synchronization/recovery"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/test/releases"
)

// storedNetwork is a copy of the files that writefixture/network.sh describes.
// The tests that start its nodes are in test/e2e.
type storedNetwork struct {
	t         *testing.T
	release   int
	directory string
}

func runOnStoredNetworks(t *testing.T, test func(*testing.T, storedNetwork)) {
	releases.RunForEachNetwork(t, func(t *testing.T, number int) {
		test(t, storedNetwork{t: t, release: number, directory: releases.ExtractNetwork(t, number)})
	})
}

func (n storedNetwork) readFile(path string) []byte {
	contents, err := os.ReadFile(filepath.Join(n.directory, path))
	require.NoError(n.t, err)
	return contents
}

// runLatestRelease runs the binary of the working tree in the network's directory.
func (n storedNetwork) runLatestRelease(commandLine string) string {
	prepareReleases(n.t)
	command := newReleaseCommand(n.t, release.Number, strings.Fields(commandLine)...)
	command.Dir = n.directory
	output, err := runCommand(command)
	require.NoError(n.t, err)
	return output
}

// readReports returns the JSON output of the release that wrote the files, by command line.
func (n storedNetwork) readReports() (reports map[string]string) {
	require.NoError(n.t, json.Unmarshal(n.readFile("reports.json"), &reports))
	require.NotEmpty(n.t, reports)
	return reports
}

func TestStoredFilesGiveTheReportsOfTheirRelease(t *testing.T) {
	runOnStoredNetworks(t, func(t *testing.T, network storedNetwork) {
		for commandLine, expected := range network.readReports() {
			releases.AssertReportContains(t, commandLine, expected, network.runLatestRelease(commandLine+" --json"))
		}
	})
}

func TestStoredFaultReportsKeepEveryField(t *testing.T) {
	runOnStoredNetworks(t, func(t *testing.T, network storedNetwork) {
		for path, value := range map[string]any{
			"bravo/data/evidence.jsonl":  new(protocol.Evidence),
			"bravo/data/divergence.json": new(nodeinfo.Divergence),
			"charlie/data/conflict.json": new(catchup.ConflictError),
			"reader/data/snapshot.json":  new(recovery.Request),
		} {
			require.NoError(t, json.Unmarshal(network.readFile(path), value))
			encoded, err := json.Marshal(value)
			require.NoError(t, err)
			releases.AssertReportContains(t, path, string(network.readFile(path)), string(encoded))
		}
	})
}

func TestStoredDescriptorsAssembleTheStoredGenesis(t *testing.T) {
	runOnStoredNetworks(t, func(t *testing.T, network storedNetwork) {
		definitions := map[string]string{"genesis": "network.toml"}
		if network.release >= 6 {
			definitions["latest"] = "latest.toml"
		}
		for directory, definition := range definitions {
			network.runLatestRelease(fmt.Sprintf("genesis assemble --network %s --balances balances.csv --output second-%s ", definition, directory) +
				"alpha/descriptor.toml bravo/descriptor.toml charlie/descriptor.toml")
			for _, name := range []string{"/genesis.json", "/balances.entries"} {
				assert.Equal(t, network.readFile(directory+name), network.readFile("second-"+directory+name), directory+name)
			}
		}
	})
}

func TestStoredBackupIsRestored(t *testing.T) {
	runOnStoredNetworks(t, func(t *testing.T, network storedNetwork) {
		network.runLatestRelease("restore --home bravo backup")
		releases.AssertReportContains(t, "verify", network.readReports()["verify --home backup"], network.runLatestRelease("verify --home bravo --json"))
	})
}

func TestStoredTransactionFilesAreSignedAndCombined(t *testing.T) {
	const trusted = "--genesis genesis/genesis.json"
	runOnStoredNetworks(t, func(t *testing.T, network storedNetwork) {
		network.runLatestRelease("transaction sign unsigned.json --key payee.key " + trusted)
		network.runLatestRelease("transaction combine unsigned.json partial.json " + trusted)
		expected := network.readReports()[fmt.Sprintf("transaction inspect %s signed.json", trusted)]
		releases.AssertReportContains(t, "inspect", expected, network.runLatestRelease("transaction inspect unsigned.json --json "+trusted))
	})
}

// peerList is a discovery.Network that keeps the last list of peers.
type peerList []transport.Peer

func (l *peerList) SetPeers(peers []transport.Peer)        { *l = peers }
func (*peerList) Send(wire.Message, ...protocol.PublicKey) {}

// A node ignores saved addresses that it cannot read, so starting it would not show a change.
func TestStoredPeerAddressesAreDialed(t *testing.T) {
	runOnStoredNetworks(t, func(t *testing.T, network storedNetwork) {
		home := filepath.Join(network.directory, "reader")
		key, document, err := datadir.LoadIdentity(home)
		require.NoError(t, err)
		expected, err := setup.LoadDescriptor(filepath.Join(network.directory, "alpha", setup.DescriptorFileName))
		require.NoError(t, err)

		var peers peerList
		validators := document.Checkpoint().NextValidators
		discovery.New(discovery.Config{
			Key: key, Genesis: document.Hash(), FS: vfs.OS, Path: config.PeerAddressesPath(home), Network: &peers, Logger: slog.Default(),
			Settings: config.Peer{AdvertisedAddress: "127.0.0.1:1"}, // Only a node of a local network dials loopback addresses.
		}).SetValidators(validators, validators)
		require.Contains(t, peers, transport.Peer{PublicKey: expected.PublicKey, Address: expected.PeerAddress, IsValidator: true, MayRefuse: true})
	})
}
