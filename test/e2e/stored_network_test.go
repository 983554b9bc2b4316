package e2e

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/internal/ledger/genesis"
	"nerova.example/ledger/internal/operations/setup"
	"nerova.example/ledger/internal/testnet/devnet/process"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/test/releases"
)

// extractStoredNetwork returns a working directory with the files that
// test/releases/writefixture/network.sh describes. No node is running.
func extractStoredNetwork(t *testing.T, release int) *payer {
	// The stored blocks must be in the past and the stored transactions expired. The stored tokens last a year.
	const minAge, maxAge = 10 * time.Minute, 360 * 24 * time.Hour
	prepareDirectory(t)
	p := &payer{t: t, directory: releases.ExtractNetwork(t, release)}
	p.home = p.getPath("alpha")
	document, err := genesis.Load(config.GenesisPath(p.home))
	require.NoError(t, err)
	if age := time.Since(time.UnixMilli(int64(document.Checkpoint().Header.TimeMs))); age < minAge || age > maxAge {
		buildWithShiftedClock(t, p.getPath("nerova"), minAge-age)
	} else {
		require.NoError(t, os.Symlink(getReleasePath(latestRelease), p.getPath("nerova")))
	}
	p.relocateStoredNodes()
	return p
}

// relocateStoredNodes gives every node reserved ports, because other programs may use the stored ones.
func (p *payer) relocateStoredNodes() {
	names := []string{"alpha", "bravo", "charlie", "reader"}
	nodes, apiAddresses := make([]config.PeerNode, len(names)), make([]string, len(names))
	for index, name := range names {
		descriptor, err := setup.LoadDescriptor(filepath.Join(p.getPath(name), setup.DescriptorFileName))
		require.NoError(p.t, err)
		nodes[index].PublicKey = descriptor.PublicKey
		nodes[index].Address, apiAddresses[index] = reserveAddresses(p.t)
	}
	for index, name := range names {
		editConfig(p.t, p.getPath(name), func(settings *config.Config) {
			settings.Peer.ListenAddress, settings.API.ListenAddress = nodes[index].Address, apiAddresses[index]
			settings.Peer.Nodes = slices.Concat(nodes[:index], nodes[index+1:])
		})
	}
}

// startStoredNode returns the mode and reason of the node in the home name once it has expectedMode.
func (p *payer) startStoredNode(name, expectedMode string) string {
	startNodeBinary(p.t, p.getPath("nerova"), p.getPath(name), p.getPath(name+".log"))
	return p.waitForOutput("nerova status --home " + name + " | grep -E -A 1 '^Mode: +" + expectedMode + "'")
}

// waitForOutput returns the output of the first run of script that succeeds.
func (p *payer) waitForOutput(script string) string {
	p.t.Helper()
	var output []byte
	require.EventuallyWithT(p.t, func(t *assert.CollectT) {
		var err error
		output, err = p.newShell(script).CombinedOutput()
		require.NoError(t, err, "%s", output)
	}, waitTimeout, 5*pollInterval)
	return string(output)
}

func TestStoredNetworkContinues(t *testing.T) { releases.RunForEachNetwork(t, continueStoredNetwork) }

func continueStoredNetwork(t *testing.T, release int) {
	const pay = "nerova transfer --key treasury.key --file "
	const payee = `"$(nerova key show payee.key | awk '/^Address/ {print $2}')"`
	p := extractStoredNetwork(t, release)
	if release >= 4 {
		// The extracted signing record is a copy, and alpha has the whole quorum.
		p.requireExitCode(0, "nerova fence override --accept-double-signing-risk")
	}
	p.startStoredNode("alpha", "voting")

	require.Contains(t, p.requireExitCode(0, "nerova balance --token-file bank.token "+payee), "130.00")
	require.Contains(t, p.requireExitCode(0, "! nerova balance --token-file revoked.token "+payee), "revoked")
	extractEntries := func(statement string) string {
		var fields struct{ Entries json.RawMessage }
		require.NoError(t, json.Unmarshal([]byte(statement), &fields))
		return string(fields.Entries)
	}
	releases.AssertReportContains(t, "statement", extractEntries(p.requireExitCode(0, "cat statement.json")),
		extractEntries(p.waitForOutput("nerova statement --json "+payee)))
	require.Contains(t, p.requireExitCode(0, "nerova transaction submit signed.json"), "succeeded")

	// The release was killed before it learned that rows 6 to 10 were paid.
	p.waitForOutput(fmt.Sprintf(`nerova upgrade status | grep -E 'Active version: +%d'`, lastFrozenVersion))
	p.requireExitCode(0, "nerova account migrate --key treasury.key --no-release-4-ids")
	if release < 5 {
		require.Contains(t, p.requireExitCode(1, pay+"payments.csv --id-column reference"), "run this command with release 5.1")
		p.requireExitCode(0, "nerova transfer --key treasury.key --amount 1 --payment-id INV-11 --to "+payee)
	} else {
		require.Contains(t, p.requireExitCode(0, pay+"payments.csv && nerova receipt verify payments.receipts"), "Verified receipts: 10")
		require.Contains(t, p.requireExitCode(0, `echo INV-11,`+payee+`,EUR,1.00 >> payments.csv && `+pay+"payments.csv"), "11, of which 1 in this run")
	}
	if release >= 4 {
		const supplier = `"$(nerova key show supplier.key | awk '/^Address/ {print $2}')"`
		if release == 4 {
			for _, arguments := range []string{"paid.csv", "payroll.csv", "payroll.csv --state-directory payroll.csv.june.batch"} {
				require.Contains(t, p.requireExitCode(1, pay+arguments), "run this command with release 5.1")
			}
		} else {
			p.continueFilesSinceRelease5(release, supplier)
		}
		p.requireExitCode(0, "nerova transfer --key treasury.key --amount 5 --payment-id Fee-1 --to "+supplier)
		require.Contains(t, p.requireExitCode(0, "nerova balance --token-file auditor.token "+supplier), map[int]string{4: "15.00", 5: "21.00", 6: "21.00"}[release])
		defer p.requireExitCode(0, "nerova certificate activate")
	}
	if release >= 6 {
		p.continueRecordsOfRelease6()
	}

	p.startStoredNode("reader", "following")
	p.waitForOutput("nerova balance --home reader " + payee + " | grep -F 131.00")
	require.NoFileExists(t, config.SnapshotRequestPath(p.getPath("reader")))
	require.Contains(t, p.requireExitCode(0, "nerova balance "+payee), "131.00")
}

// continueFilesSinceRelease5 pays the two rows of payroll.csv, and nothing else.
func (p *payer) continueFilesSinceRelease5(release int, supplier string) {
	const pay = "nerova transfer --key treasury.key --file "
	require.Contains(p.t, p.requireExitCode(0, pay+"approved.csv"), "2, of which 0 in this run")
	require.Contains(p.t, p.requireExitCode(0, pay+"payroll.csv"), "2, of which 2 in this run")
	require.Contains(p.t, p.requireExitCode(0, "nerova transaction submit keyed.json"), "succeeded")
	p.requireExitCode(0, "nerova balance --trust-node-state --token-file supplier.token "+supplier+" && ! nerova balance --trust-node-state --token-file supplier.token "+protocol.Address{1}.String())
	p.requireExitCode(0, `NEROVA_PASSPHRASE_FILE=passphrase nerova key show vault.key | grep -F "$(awk '/^Address/ {print $2}' vault.txt)"`)
	// The period begins after the last stored block, so the check begins at the stored proof.
	require.Regexp(p.t, `(?s)Opening balance: +15\.00.*Checked between: +the balance at height \d\d and`,
		p.requireExitCode(0, "nerova reconcile "+supplier+" --asset EUR --proof-directory proofs --since "+map[int]string{5: "2027-01-10T13:12:00Z", 6: "2027-01-10T22:23:00Z"}[release]))
}

// continueRecordsOfRelease6 repeats each operation that left a record, so only the last return moves funds.
func (p *payer) continueRecordsOfRelease6() {
	const prologue = `TREASURY=$(nerova key show treasury.key | awk '/^Address/ {print $2}'); CUSTOMER=$(nerova key show customer.key | awk '/^Address/ {print $2}'); `
	const showStatus, returnPart = prologue + `nerova payment status --payer "$TREASURY" --payment-id `, prologue + `nerova return --key customer.key --payer "$TREASURY" --original-id Settled-1 `
	for id, expected := range map[string]string{"Dated-1": "paid", "Listed-1": "consumed", "Canceled-1": "canceled", "Settled-1": "settled", "Rejected-1": "rejected", "Expiring-1": "expired"} {
		require.Regexp(p.t, `(?m)^\w+: +`+expected, p.requireExitCode(0, showStatus+id), id)
	}
	p.waitForOutput(prologue + `nerova hold status --json --payer "$TREASURY" --payment-id Expiring-1 | grep -E '"is_released": *true'`)
	p.requireExitCode(0, "nerova transfer --key treasury.key --file initiation.xml --accounts accounts.csv")
	p.requireExitCode(0, returnPart+"--payment-id Return-1 --amount 3")
	require.Contains(p.t, p.requireExitCode(exitCodeTransactionFailed, returnPart+"--payment-id Return-2 --amount 5.01"), "return_exceeded")
	p.requireExitCode(0, returnPart+"--payment-id Return-2 --amount 5")
	p.waitForOutput(prologue + `nerova balance "$CUSTOMER" | grep -E 'EUR +7\.00 '`)
	require.Regexp(p.t, `(?s)payment_retention_ms +315360000000\n.*preferred_regions +east,west\n`, p.requireExitCode(0, "nerova governance state"))
}

func TestStoredSignersKeepTheirNodeAndTheirRevocation(t *testing.T) {
	t.Parallel()
	p := extractStoredNetwork(t, 6)
	address, _ := reserveAddresses(t)
	p.requireExitCode(0, `sed -i -E 's/127\.0\.0\.1:[0-9]+/`+address+`/' signer/signer.toml delta/remote-signer.toml`)
	signer, err := process.Start(process.Command{Path: p.getPath("nerova"), Arguments: []string{"signer", "run", "--home", p.getPath("signer")}, LogPath: p.getPath("signer.log")})
	require.NoError(t, err)
	t.Cleanup(signer.Kill)

	require.NotContains(t, p.waitForOutput("nerova signer status --home delta"), "revoked")
	require.Regexp(t, "Record: +revoked", p.requireExitCode(0, "nerova signer status --home former-signer"))
}

func TestStoredNodesThatStoppedStayStopped(t *testing.T) {
	releases.RunForEachNetwork(t, func(t *testing.T, release int) {
		p := extractStoredNetwork(t, release)
		require.Contains(t, p.startStoredNode("bravo", "diverged"), "divergence.json")
		require.Contains(t, p.startStoredNode("charlie", "diverged"), "conflicting certificates")
	})
}
