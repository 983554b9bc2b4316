package e2e

import (
	"encoding/json"
	"fmt"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"nerova.example/ledger/client"
	"nerova.example/ledger/internal/ledger/genesis"
	"nerova.example/ledger/internal/ledger/release"
	"nerova.example/ledger/internal/operations/credentials"
	"nerova.example/ledger/internal/operations/setup"
	"nerova.example/ledger/internal/platform/csvfile"
	"nerova.example/ledger/internal/testnet/devnet/process"
	"nerova.example/ledger/internal/testnet/loadgen"
	nerovav1 "nerova.example/ledger/proto/nerova/v1"
	"nerova.example/ledger/protocol"
)

// consortiumToken is an unrestricted token of every member.
const consortiumToken = "test-client"

// consortium is a network whose nodes are set up and governed with the
// operators' commands, and whose membership changes. Its genesis is that of a devnet, so it can use unfrozen rules.
type consortium struct {
	tb        testing.TB
	directory string
	genesis   *genesis.Document
}

// member is one node of a consortium.
type member struct {
	*consortium
	setup.Descriptor
	home, apiAddress string
	process          *process.Process
}

// foundConsortium starts validatorCount validators on release number, which is
// also the first protocol version. editGenesis may change the unsealed document.
func foundConsortium(tb testing.TB, validatorCount, number int, editGenesis ...func(*genesis.Document)) (*consortium, []*member) {
	tb.Helper()
	c := &consortium{tb: tb, directory: prepareDirectory(tb)}
	validators := make([]*member, validatorCount)
	for index := range validators {
		validators[index] = c.createMember(fmt.Sprintf("founder-%d", index), fmt.Sprintf("operator-%d", index))
	}
	c.createGenesis(validators, number, editGenesis...)
	startMembers(validators, number)
	return c, validators
}

func (c *consortium) createGenesis(validators []*member, version int, editGenesis ...func(*genesis.Document)) {
	c.genesis = genesis.New(genesis.DevnetName, uint64(time.Now().UnixMilli()), release.NewRegistry().Supported()[version-1])
	c.genesis.Parameters.BlockIntervalMs, c.genesis.Parameters.ActivationDelay = fastBlockIntervalMs, fastActivationDelay
	for _, validator := range validators {
		c.genesis.AddValidator(validator.PublicKey, 1, validator.Operator, validator.PeerAddress)
	}
	for _, edit := range editGenesis {
		edit(c.genesis)
	}
	c.assembleGenesis()
}

// startMembers installs the genesis, and waits until validators vote on release number.
func startMembers(validators []*member, number int) {
	for _, validator := range validators {
		validator.installGenesis()
		validator.start(number)
	}
	waitUntilCurrent("voting", validators...)
}

func (c *consortium) getGenesisDirectory() string { return filepath.Join(c.directory, "genesis") }

// assembleGenesis funds testAccounts, and adds those of their assets that the genesis lacks.
func (c *consortium) assembleGenesis() {
	supply, _ := testAccounts.InitialBalance.Mul(testAccounts.Accounts)
	for index := len(c.genesis.Assets); index < int(testAccounts.Assets); index++ {
		c.genesis.AddAsset(protocol.Asset{Code: fmt.Sprintf("X%d", index), Issuer: loadgen.DeriveKey(0).PublicKey().Address()}, supply)
	}
	assembly := setup.Assembly{Document: c.genesis, OutputDirectory: c.getGenesisDirectory(), ReportProgress: func(string, uint64) {}}
	assembly.Balances = func(yield func(csvfile.Row, error) bool) {
		for index := range testAccounts.Accounts * uint64(testAccounts.Assets) {
			balance := csvfile.Row{
				Address: loadgen.DeriveKey(index % testAccounts.Accounts).PublicKey().Address(),
				Asset:   protocol.AssetID(index / testAccounts.Accounts), Amount: testAccounts.InitialBalance,
			}
			if !yield(balance, nil) {
				return
			}
		}
	}
	require.NoError(c.tb, assembly.Run(c.tb.Context()))
}

func (c *consortium) createMember(name, operator string, flags ...string) *member {
	peerAddress, apiAddress := reserveAddresses(c.tb)
	m := &member{consortium: c, home: filepath.Join(c.directory, name), apiAddress: apiAddress}
	m.runCommand(0, append([]string{"init", "--operator", operator, "--advertised-address", peerAddress, "--api-address", apiAddress}, flags...)...)
	require.NoError(c.tb, credentials.RegisterToken(filepath.Join(m.home, "tokens"), consortiumToken, consortiumToken))
	var err error
	m.Descriptor, err = setup.LoadDescriptor(m.getDescriptorPath())
	require.NoError(c.tb, err)
	return m
}

// startFollower returns a current follower that only m admits and that knows only m.
func (m *member) startFollower(name string, flags ...string) *member {
	follower := m.createMember(name, m.Operator, append(flags, "--seed", m.getDescriptorPath())...)
	m.runCommand(0, "peer", "add", protocol.ChecksummedKey(follower.PublicKey).String())
	follower.installGenesis()
	follower.start(latestRelease)
	waitUntilCurrent("following", follower)
	return follower
}

func (m *member) getDescriptorPath() string { return filepath.Join(m.home, setup.DescriptorFileName) }

func (m *member) installGenesis() {
	m.runCommand(0, "genesis", "install", "--hash", m.genesis.Hash().String(), m.getGenesisDirectory())
}

func (m *member) start(number int) {
	m.process = startNodeProcess(m.tb, number, m.home, m.home+".log")
}

func (m *member) stop() { require.NoError(m.tb, m.process.Stop(waitTimeout)) }

// runCommand runs the latest release on m's home directory and returns its standard output.
func (m *member) runCommand(expectedExitCode int, arguments ...string) string {
	m.tb.Helper()
	stdout, _ := m.captureStreams(expectedExitCode, arguments...)
	return stdout
}

// requireUnknownSender checks standard error too, because a timeout has the same exit code.
func (m *member) requireUnknownSender(expectedMessage string, arguments ...string) {
	m.tb.Helper()
	_, stderr := m.captureStreams(exitCodeNoAnswer, arguments...)
	require.Contains(m.tb, stderr, string(protocol.RefusalUnknownSender))
	require.Contains(m.tb, stderr, expectedMessage)
}

func (m *member) captureStreams(expectedExitCode int, arguments ...string) (standardOutput, standardError string) {
	m.tb.Helper()
	var stdout, stderr strings.Builder
	command := exec.CommandContext(m.tb.Context(), getReleasePath(latestRelease), append(arguments, "--home", m.home)...)
	command.Stdout, command.Stderr = &stdout, &stderr
	err := command.Run()
	require.Equal(m.tb, expectedExitCode, command.ProcessState.ExitCode(), "%v: %v\n%s%s", command.Args, err, &stdout, &stderr)
	return stdout.String(), stderr.String()
}

type governanceOutput struct {
	ProposalID string `json:"proposal_id"`
	ResultCode string `json:"result_code"`
	Height     uint64 `json:"height"`
	Receipt    []byte `json:"receipt"`
	Status     string `json:"status"`
}

func (m *member) runGovernance(expectedExitCode int, arguments ...string) (output governanceOutput) {
	m.tb.Helper()
	require.NoError(m.tb, json.Unmarshal([]byte(m.runCommand(expectedExitCode, append([]string{"governance", "--json"}, arguments...)...)), &output))
	return output
}

// enactProposal has quorum[0] propose and the others approve, and returns the height of the enactment.
func enactProposal(quorum []*member, flags ...string) uint64 {
	tb := quorum[0].tb
	tb.Helper()
	output := quorum[0].runGovernance(0, append([]string{"propose"}, flags...)...)
	for _, approver := range quorum[1:] {
		require.Equal(tb, "open", output.Status)
		output = approver.runGovernance(0, "approve", output.ProposalID)
	}
	require.Equal(tb, "enacted", output.Status)
	return output.Height
}

// newClient returns a client that trusts the genesis hash and, unless it is nil, checkpoint.
func (c *consortium) newClient(checkpoint *protocol.Checkpoint, members ...*member) *client.Client {
	settings := client.Config{Genesis: c.genesis.Hash(), Checkpoint: checkpoint, Token: consortiumToken}
	for _, m := range members {
		settings.Endpoints = append(settings.Endpoints, m.apiAddress)
	}
	connection, err := client.New(settings)
	require.NoError(c.tb, err)
	c.tb.Cleanup(connection.Close)
	return connection
}

func (m *member) waitForStatus(isExpected func(*nerovav1.GetStatusResponse) bool) {
	m.tb.Helper()
	connection := m.newClient(nil, m)
	require.EventuallyWithT(m.tb, func(t *assert.CollectT) {
		status, err := connection.GetStatus(m.tb.Context(), 0)
		require.NoError(t, err)
		require.True(t, isExpected(status), "%s: %v", m.home, status)
	}, waitTimeout, pollInterval)
}

func waitUntilCurrent(mode string, members ...*member) {
	for _, m := range members {
		m.tb.Helper()
		m.waitForStatus(func(status *nerovav1.GetStatusResponse) bool {
			return status.GetMode() == mode && status.GetIsCurrent()
		})
	}
}

// waitUntilAllLive waits until each of validators receives the votes of all the others.
func waitUntilAllLive(validators ...*member) {
	for _, m := range validators {
		m.tb.Helper()
		m.waitForStatus(func(status *nerovav1.GetStatusResponse) bool {
			liveCount := 1
			for _, peer := range status.GetPeers() {
				if peer.GetIsLive() {
					liveCount++
				}
			}
			return status.GetMode() == "voting" && liveCount == len(validators)
		})
	}
}

// settleTransfer returns the verified receipt of a transfer of one unit to recipient.
func settleTransfer(tb testing.TB, connection *client.Client, recipient protocol.Address) *protocol.Receipt {
	tb.Helper()
	transaction, err := connection.Sign(protocol.Transfer{To: recipient, Amount: protocol.NewAmount(1)}, loadgen.DeriveKey(1))
	require.NoError(tb, err)
	receipt, err := connection.Submit(tb.Context(), transaction)
	require.NoError(tb, err)
	require.Equal(tb, protocol.ResultSucceeded, receipt.Result.Code)
	return receipt
}
