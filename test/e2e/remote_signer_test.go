package e2e

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus/testutil/promlint"
	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/internal/operations/adminsocket"
	"nerova.example/ledger/internal/operations/setup"
	"nerova.example/ledger/internal/platform/vfs"
	"nerova.example/ledger/internal/storage/signer"
	"nerova.example/ledger/internal/testnet/devnet/process"
	nerovav1 "nerova.example/ledger/proto/nerova/v1"
	"nerova.example/ledger/protocol"
)

// signerOperator follows docs/signer.md for one member, and acts as the service manager.
type signerOperator struct {
	t                    *testing.T
	node                 *member
	home, metricsAddress string
	// shell has the directory of the commands.
	shell *payer
	// variables have the form NAME=value, and also apply to the signer.
	variables []string
	process   *process.Process
}

func newSignerOperator(t *testing.T, node *member) *signerOperator {
	o := &signerOperator{t: t, node: node, home: node.home + "-signer", shell: &payer{t: t, directory: t.TempDir()}}
	require.NoError(t, os.Symlink(getReleasePath(latestRelease), o.shell.getPath("nerova")))
	var address string
	address, o.metricsAddress = reserveAddresses(t)
	o.variables = []string{
		"PATH=" + o.shell.directory + ":" + os.Getenv("PATH"), "NODE=" + node.home, "SIGNER=" + o.home, "SIGNER_ADDRESS=" + address,
		"METRICS_ADDRESS=" + o.metricsAddress, "OPERATOR=" + node.Operator, "PEER_ADDRESS=" + node.PeerAddress,
	}
	return o
}

func (o *signerOperator) runScript(expectedExitCode int, script string) string {
	o.t.Helper()
	command := o.shell.newShell(script)
	command.Env = o.variables
	output, err := command.CombinedOutput()
	require.Equal(o.t, expectedExitCode, command.ProcessState.ExitCode(), "%s: %v: %s", script, err, output)
	return string(output)
}

func (o *signerOperator) followManual(section string) (output string) {
	o.t.Helper()
	for line := range strings.Lines(extractShellBlocks(o.t, "signer.md#"+section)) {
		switch strings.Fields(line)[0] {
		case "start_signer":
			o.startSigner()
		case "stop_node":
			o.node.stop()
		case "start_node":
			o.node.start(latestRelease)
			waitUntilCurrent("voting", o.node)
		default:
			output += o.runScript(0, line)
		}
	}
	return output
}

func (o *signerOperator) startSigner() {
	started, err := process.Start(process.Command{
		Path: getReleasePath(latestRelease), Arguments: []string{"signer", "run", "--home", o.home}, Environment: o.variables, LogPath: o.home + ".log",
	})
	require.NoError(o.t, err)
	o.t.Cleanup(started.Kill)
	o.process = started
	waitForResponse(o.t, "http://"+o.metricsAddress+"/metrics", http.StatusOK)
}

func (o *signerOperator) readRecord(home string) signer.Record {
	record, _ := signer.ReadRecord(vfs.OS, config.SignerDirectory(home)) // A read can race with a write.
	return record
}

// waitForVotes returns the record in home once it has a ballot three heights above the current one.
func (o *signerOperator) waitForVotes(home string) (record signer.Record) {
	o.t.Helper()
	previous := o.readRecord(home)
	height := max(previous.GetLastBallot().Height, previous.FenceHeight) + 3
	waitUntil(o.t, func() bool {
		record = o.readRecord(home)
		return record.GetLastBallot().Height >= height
	})
	return record
}

func (o *signerOperator) fetchNodeMetrics() string {
	response, err := (&http.Client{Transport: adminsocket.NewTransport(o.node.home)}).Get("http://localhost/metrics")
	require.NoError(o.t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(o.t, err)
	return string(body)
}

// requireFollowingWithoutSigner requires that the node commits a payment of its own client.
func (o *signerOperator) requireFollowingWithoutSigner() {
	o.t.Helper()
	waitUntil(o.t, func() bool { return strings.Contains(o.fetchNodeMetrics(), "\nnerova_signer_available 0\n") })
	height := settleTransfer(o.t, o.node.newClient(nil, o.node), protocol.Address{1}).Block.Header.Height
	o.node.waitForStatus(func(status *nerovav1.GetStatusResponse) bool {
		return status.GetHeight() > height+3 && status.GetMode() != "voting" && strings.Contains(status.GetReason(), "signer")
	})
}

func requireNoEvidence(t *testing.T, members []*member) {
	for _, m := range members {
		evidence, _ := os.ReadFile(config.EvidencePath(m.home))
		require.Empty(t, evidence)
	}
}

// The network needs both validators, so a fence would halt it. The other one runs release 5.
func TestValidatorMovesToASignerAndBackWithoutAFence(t *testing.T) {
	t.Parallel()
	_, members := foundConsortium(t, 2, previousRelease)
	o := newSignerOperator(t, members[0])
	standbyAddress, _ := reserveAddresses(t)
	o.variables = append(o.variables, "KEY="+config.KeyPath(o.home), "STANDBY="+o.node.home+"-standby", "STANDBY_ADDRESS="+standbyAddress)
	require.Regexp(t, `Record: +intact(?s).*Active node: +primary`, o.followManual("Move a validator"))
	require.Zero(t, o.waitForVotes(o.home).FenceHeight)
	require.NoFileExists(t, config.KeyPath(o.node.home))
	require.True(t, o.readRecord(o.node.home).IsStale)
	settleTransfer(t, o.node.newClient(nil, o.node), protocol.Address{1})
	o.followManual("Add a second node")
	require.Contains(t, o.runScript(0, `nerova signer status --home "$SIGNER"`), "standby")

	o.runScript(0, `nerova descriptor create --home "$NODE" --operator renamed; nerova backup --home "$NODE" backup`)
	descriptor, err := setup.LoadDescriptor(o.node.getDescriptorPath())
	require.NoError(t, err)
	require.Equal(t, o.node.PublicKey, descriptor.PublicKey)
	const propose = `nerova governance propose --home "$NODE" --set-parameter activation_delay=50`
	require.Contains(t, o.runScript(1, propose), "allow_governance")
	o.runScript(0, `sed -i 's/allow_governance = false/allow_governance = true/' "$SIGNER/signer.toml"`)
	o.runScript(0, "for attempt in $(seq 100); do "+propose+" && exit; sleep 0.2; done; exit 1")

	o.node.stop()
	output, err := exec.CommandContext(t.Context(), getReleasePath(previousRelease), "node", "--home", o.node.home).CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(output), "node.key")
	require.NoError(t, o.process.Stop(waitTimeout))
	o.runScript(0, `cp -a "$SIGNER" copy; ID=$(nerova move prepare --home copy); CODE=$(nerova move begin --home "$SIGNER" "$ID")
		rm -r "$SIGNER"; mv copy "$SIGNER"; nerova move finish --home "$SIGNER" "$CODE"
		nerova move finish --home "$NODE" "$(nerova move begin --home "$NODE" "$(nerova move prepare --home "$NODE")")"`)
	o.startSigner()
	o.runScript(0, `nerova restore --home "$NODE" backup`)
	o.node.start(latestRelease)
	require.Zero(t, o.waitForVotes(o.home).FenceHeight)

	o.followManual("Move back")
	require.Contains(t, o.runScript(0, `nerova signer status --home "$SIGNER"`), "revoked")
	o.node.stop()
	o.node.start(previousRelease)
	require.Zero(t, o.waitForVotes(o.node.home).FenceHeight)
	requireNoEvidence(t, members)
}

func TestNodeOutlastsTheFailuresOfItsSigner(t *testing.T) {
	t.Parallel()
	_, members := foundConsortium(t, 7, latestRelease)
	o := newSignerOperator(t, members[0])
	o.variables = append(o.variables, "SIGNER_ADDRESS=unix:signer.sock")
	o.followManual("Move a validator")
	o.requireDocumentedMetrics()

	o.runScript(0, `nerova upgrade can-restart --home "$NODE" --wait`)

	// A snapshot needs the signer for its TLS sessions, and for the certificates that it skips.
	o.node.stop()
	o.runScript(0, `rm -r "$NODE/data"; sed -i "s/^genesis_balances.*//" "$NODE/config.toml"`)
	o.node.start(latestRelease)
	waitUntilCurrent("voting", o.node)
	fenceHeight := o.waitForVotes(o.home).FenceHeight

	// A paused signer executes its requests after the node has given them up, so their replies are lost.
	o.process.Pause()
	o.runScript(0, `cp -a "$SIGNER/data" backup`)
	o.requireFollowingWithoutSigner()
	o.process.Resume()
	o.waitForVotes(o.home)

	o.process.Kill()
	o.requireFollowingWithoutSigner()
	o.startSigner()
	require.Equal(t, fenceHeight, o.waitForVotes(o.home).FenceHeight)

	// Their machine restarts, and the node comes up first.
	o.process.Kill()
	o.node.process.Kill()
	o.node.start(latestRelease)
	o.node.waitForStatus(func(status *nerovav1.GetStatusResponse) bool {
		return strings.Contains(status.GetReason(), signer.ErrUnavailable.Error())
	})
	o.requireFollowingWithoutSigner()
	o.startSigner()
	require.Equal(t, fenceHeight, o.waitForVotes(o.home).FenceHeight)

	o.process.Kill()
	signedHeight := o.readRecord(o.home).GetLastBallot().Height
	o.runScript(0, `rm -r "$SIGNER/data"; cp -a backup "$SIGNER/data"`)
	o.startSigner()
	waitUntil(t, func() bool { return o.readRecord(o.home).FenceHeight > fenceHeight })
	require.GreaterOrEqual(t, o.waitForVotes(o.home).FenceHeight, signedHeight)
	waitUntilAllLive(members...)
	requireNoEvidence(t, members)
}

// requireDocumentedMetrics catches an alert on a misspelled metric, which never fires.
func (o *signerOperator) requireDocumentedMetrics() {
	metrics := waitForResponse(o.t, "http://"+o.metricsAddress+"/metrics", http.StatusOK, "nerova_signer_record_stale 0\n")
	problems, lintErr := promlint.New(strings.NewReader(metrics)).Lint()
	alerts, alertsErr := os.ReadFile("../../deploy/prometheus/signer_alerts.yml")
	manual, manualErr := os.ReadFile("../../docs/signer.md")
	require.NoError(o.t, errors.Join(lintErr, alertsErr, manualErr))
	require.Empty(o.t, problems)
	require.Subset(o.t, listMetricNames(metrics+o.fetchNodeMetrics()), listMetricNames(string(alerts)+string(manual)))
	require.Subset(o.t, listMetricNames(string(manual)), listMetricNames(metrics))
}

func TestOverrideOfASignerWithAnEncryptedKey(t *testing.T) {
	t.Parallel()
	_, members := foundConsortium(t, 2, latestRelease)
	o := newSignerOperator(t, members[0])
	o.variables = append(o.variables, "NEROVA_PASSPHRASE_FILE="+writeLines(t, "correct horse"))
	o.runScript(0, `nerova signer init --home "$SIGNER" --listen-address "$SIGNER_ADDRESS" --metrics-address "$METRICS_ADDRESS" --key "$NODE/node.key" --encrypt
		grep -q age-encryption.org "$SIGNER/node.key"; cp "$NODE/genesis.json" "$SIGNER"; nerova signer authorize --home "$SIGNER" primary --output primary.toml`)
	o.startSigner()
	o.node.stop()
	o.runScript(0, `nerova signer connect --home "$NODE" primary.toml`)
	o.process.Kill()
	require.NoError(t, os.RemoveAll(config.DataDirectory(o.home)))
	o.startSigner()

	const override = `nerova fence override --home "$NODE" --accept-double-signing-risk`
	advice := regexp.MustCompile(`'(nerova fence override.*--node-height \d+)'`).FindStringSubmatch(o.runScript(1, override))
	require.NotNil(t, advice)
	require.Contains(t, o.runScript(1, advice[1]+` --home "$SIGNER"`), "stop the signer first")
	require.NoError(t, o.process.Stop(waitTimeout))
	o.runScript(0, advice[1]+` --home "$SIGNER"`)
	o.startSigner()
	o.runScript(0, override)
	o.node.start(latestRelease)
	o.waitForVotes(o.home)
	requireNoEvidence(t, members)
}

func TestSoleValidatorAbandonsBlocksThroughItsSigner(t *testing.T) {
	t.Parallel()
	_, members := foundConsortium(t, 1, latestRelease)
	o := newSignerOperator(t, members[0])
	o.followManual("Move a validator")
	o.runScript(0, `nerova backup --home "$NODE" backup`)
	abandonedHeight := o.waitForVotes(o.home).GetLastBallot().Height
	o.node.stop()
	o.runScript(0, `rm -r "$NODE/data/blocks" "$NODE/data/state"; nerova restore --home "$NODE" backup`)

	const abandon = `nerova fence override --accept-double-signing-risk --abandon-blocks-after "$(sed 's/.*"height":\([0-9]*\).*/\1/' backup/backup.json)" --home `
	require.Contains(t, o.runScript(1, abandon+`"$NODE"`), "the signing record is at the remote signer")
	require.NoError(t, o.process.Stop(waitTimeout))
	o.runScript(0, abandon+`"$SIGNER"`)
	o.startSigner()
	o.runScript(0, abandon+`"$NODE"`)
	o.node.start(latestRelease)
	o.node.waitForStatus(func(status *nerovav1.GetStatusResponse) bool { return status.GetHeight() > abandonedHeight })
}

func TestNetworkIsFoundedWithAKeyInAToken(t *testing.T) {
	t.Parallel()
	c := &consortium{tb: t, directory: prepareDirectory(t)}
	members := []*member{c.createMember("token", "alpha"), c.createMember("plain", "beta")}
	o := newSignerOperator(t, members[0])
	tokenScript, hasToken := o.shell.prepareTokenKey()
	if !hasToken {
		t.Skip("install softhsm2, opensc and python3-pykcs11 to test the token")
	}
	o.variables = append(o.variables, "SOFTHSM2_CONF="+o.shell.getPath("softhsm2.conf"))
	o.runScript(0, tokenScript+extractShellBlocks(t, "signer.md#Protect")+
		`nerova signer authorize --home "$SIGNER" primary --output primary.toml; nerova signer connect --home "$NODE" primary.toml`)
	require.NoFileExists(t, config.KeyPath(o.home))
	var err error
	o.node.Descriptor, err = setup.LoadDescriptor(filepath.Join(o.home, setup.DescriptorFileName))
	require.NoError(t, err)

	c.createGenesis(members, latestRelease)
	o.runScript(0, fmt.Sprintf(`nerova genesis install --home "$SIGNER" --hash %s %s`, c.genesis.Hash(), c.getGenesisDirectory()))
	o.startSigner()
	startMembers(members, latestRelease)
	settleTransfer(t, c.newClient(nil, o.node), protocol.Address{1})
	require.Zero(t, o.waitForVotes(o.home).FenceHeight)
}
