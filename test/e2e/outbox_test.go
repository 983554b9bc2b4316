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

	"nerova.example/ledger/benchmarks/rejoin/fixture"
	"nerova.example/ledger/client"
	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/internal/ledger/release"
	"nerova.example/ledger/internal/ledger/rules"
	"nerova.example/ledger/internal/platform/keyfile"
	"nerova.example/ledger/internal/platform/vfs"
	"nerova.example/ledger/internal/storage/blocklog"
	"nerova.example/ledger/internal/storage/chain"
	"nerova.example/ledger/internal/storage/state"
	"nerova.example/ledger/internal/testnet/devnet"
	"nerova.example/ledger/internal/testnet/loadgen"
	"nerova.example/ledger/protocol"
)

// outboxRun runs examples/outbox for account 0. Payment i pays 100+i units to a new account.
type outboxRun struct {
	testNetwork
	directory string
}

type outboxRecord struct {
	Status      string
	Transaction []byte
}

func buildOutbox(t *testing.T, network *devnet.Network, connection *client.Client) *outboxRun {
	o := &outboxRun{testNetwork: testNetwork{Network: network, t: t, client: connection}, directory: t.TempDir()}
	output, err := exec.CommandContext(t.Context(), "go", "build", "-o", o.directory, "../../examples/outbox").CombinedOutput()
	require.NoError(t, err, "%s", output)
	require.NoError(t, keyfile.Create(filepath.Join(o.directory, "payer.key"), loadgen.DeriveKey(0)))
	return o
}

func formatOutboxPayment(index int) string {
	return fmt.Sprintf("invoice-%d,%s,%d\n", index, protocol.Address{byte(index)}, 100+index)
}

// runOutbox requires that the process is killed after crashStep, or succeeds if that is empty.
func (o *outboxRun) runOutbox(input, crashStep string, flags ...string) {
	o.t.Helper()
	command := exec.CommandContext(o.t.Context(), filepath.Join(o.directory, "outbox"), append(flags, "-crash-after", crashStep, "-key", "payer.key",
		"-database", ".", "-nodes", strings.Join(o.ListEndpoints(), ","), "-genesis", o.Genesis.Checkpoint().Header.ComputeHash().String())...)
	command.Dir, command.Stdin = o.directory, strings.NewReader(input)
	if output, err := command.CombinedOutput(); crashStep == "" {
		require.NoError(o.t, err, "%s", output)
	} else {
		require.EqualError(o.t, err, "signal: killed", "%s", output)
	}
}

func (o *outboxRun) readDatabase() (contents []byte, records []outboxRecord) {
	contents, err := os.ReadFile(filepath.Join(o.directory, "outbox.json"))
	require.NoError(o.t, err)
	require.NoError(o.t, json.Unmarshal(contents, &records))
	return contents, records
}

func (o *outboxRun) readLastTransaction() *protocol.Transaction {
	_, records := o.readDatabase()
	transaction, err := protocol.DecodeTransaction(records[len(records)-1].Transaction)
	require.NoError(o.t, err)
	return transaction
}

func (o *outboxRun) requireLastStatuses(expected ...string) {
	o.t.Helper()
	_, records := o.readDatabase()
	for index, record := range records[len(records)-len(expected):] {
		require.Equal(o.t, expected[index], record.Status)
	}
}

func (o *outboxRun) requireEachPaidOnce(paymentCount int) {
	o.t.Helper()
	o.waitForBlocks(2)
	for index := range paymentCount {
		balance, err := o.client.GetBalance(o.t.Context(), protocol.Address{byte(index)}, 0)
		require.NoError(o.t, err)
		require.Equal(o.t, fmt.Sprint(100+index), balance.Amount.String())
	}
}

func TestOutboxPaysExactlyOnceThroughCrashesExpiryAndRestore(t *testing.T) {
	t.Parallel()
	runOnBothMechanisms(t, requireOutboxPaysExactlyOnce)
}

func requireOutboxPaysExactlyOnce(t *testing.T, p *payer) {
	connection := p.ledger
	o, paymentCount := buildOutbox(t, p.network, connection), 0
	addPayment := func() string {
		paymentCount++
		return formatOutboxPayment(paymentCount - 1)
	}
	for _, step := range []string{"added", "signed", "stored", "submitted", "paid"} {
		input := addPayment()
		o.runOutbox(input, step)
		o.runOutbox(input, "")
		o.requireLastStatuses("paid")
	}
	for _, step := range []string{"submitted", "key_closed", "canceled"} {
		overdraft := fmt.Sprintf("overdraft-%s,%s,99999999999\n", step, protocol.Address{})
		o.runOutbox(overdraft, step)
		o.runOutbox(overdraft, "")
		o.requireLastStatuses("canceled")
	}

	o.runOutbox(addPayment(), "stored", "-validity", "500ms")
	expired := o.readLastTransaction()
	_, err := connection.WaitForReceipt(t.Context(), expired.ID())
	require.ErrorContains(t, err, "expired")
	o.runOutbox("", "")
	o.requireLastStatuses("paid")
	require.NotEqual(t, expired.ID(), o.readLastTransaction().ID())

	// The backup has one pending payment, and lacks the next one.
	o.runOutbox(addPayment(), "added")
	backup, _ := o.readDatabase()
	o.runOutbox(addPayment(), "")
	require.NoError(t, os.WriteFile(filepath.Join(o.directory, "outbox.json"), backup, 0o600))
	o.runOutbox(addPayment(), "")
	o.requireLastStatuses("key_consumed", "paid")

	o.requireEachPaidOnce(paymentCount)
}

func TestOutboxFinishesItsStoredTransactionAfterAMigration(t *testing.T) {
	t.Parallel()
	p := startKeyedPayer(t)
	o := buildOutbox(t, p.network, p.ledger)
	o.runOutbox(formatOutboxPayment(0), "stored")
	stored := o.readLastTransaction()
	p.activateRecords()
	p.requireExitCode(0, "nerova account migrate --key treasury.key --no-release-4-ids")
	o.runOutbox(formatOutboxPayment(1), "")
	o.requireLastStatuses("paid", "paid")
	receipt, err := p.ledger.Submit(t.Context(), stored)
	require.NoError(t, err)
	require.Equal(t, protocol.ResultMigrated, receipt.Result.Code)
	o.requireEachPaidOnce(2)
}

// commitPastBlocks gives the only validator one block a second, the first with transaction.
func (o *outboxRun) commitPastBlocks(blockCount int, transaction *protocol.Transaction) {
	store, err := state.Open(vfs.OS, config.StateDirectory(o.getHome(0)), state.Options{})
	require.NoError(o.t, err)
	defer func() { require.NoError(o.t, store.Close()) }()
	log, err := blocklog.Open(vfs.OS, config.BlocksDirectory(o.getHome(0)), blocklog.Options{BlockFileSize: 16 << 10})
	require.NoError(o.t, err)
	defer log.Close()
	target, err := chain.Open(o.Genesis.Checkpoint(), release.NewRegistry(), store, log)
	require.NoError(o.t, err)
	generator, transactions := fixture.NewGenerator(target, o.GetSpecification(), fixture.History{}), protocol.Transactions{transaction}
	for range blockCount {
		parent := target.Head()
		executed, err := target.Execute(parent, rules.Input{TimeMs: parent.Header.TimeMs + 1000, NextVersion: parent.System.Version, Transactions: transactions})
		require.NoError(o.t, err)
		certificate, err := generator.CertifyHeader(executed.Header, parent.System.Validators)
		require.NoError(o.t, err)
		_, err = target.Commit(executed, certificate)
		require.NoError(o.t, err)
		transactions = nil
	}
}

// Nodes keep at least five minutes of blocks, so the test writes the downtime's blocks itself.
func TestOutboxPaysExactlyOnceAfterPruning(t *testing.T) {
	t.Parallel()
	const downtime = 15 * time.Minute
	// Without a node, the outbox signs in the format of version 4, which a network that begins at version 6 fails.
	plan := newFastScenario(1, 5)
	plan.Binaries = map[int]string{5: plan.GetBinary(latestRelease)}
	specification := devnet.Specification{Scenario: plan, Accounts: testAccounts, GenesisTime: time.Now().Add(-downtime)}
	network, err := devnet.CreateNetwork(t.Context(), specification, devnet.Options{Directory: prepareDirectory(t), ReleaseDirectory: releaseDirectory})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, network.Close()) })
	o := buildOutbox(t, network, nil)
	expiry := specification.GenesisTime.Add(time.Minute)
	o.runOutbox(formatOutboxPayment(0), "stored", "-validity", time.Until(expiry).String())
	paid := o.readLastTransaction()
	o.commitPastBlocks(int(downtime.Seconds()), paid)

	o.editConfig(0, func(settings *config.Config) { settings.History.RetainedBlocks = 10 })
	require.NoError(t, network.Start())
	require.NoError(t, network.WaitUntilVoting(t.Context(), time.Now().Add(waitTimeout)))
	o.client, err = network.NewClient()
	require.NoError(t, err)
	waitUntil(t, func() bool {
		_, err = o.client.Submit(t.Context(), paid)
		return err != nil
	})
	require.ErrorIs(t, err, client.ErrOutcomeUnknown)
	require.ErrorContains(t, err, "does not hold every block")

	o.runOutbox(formatOutboxPayment(0)+formatOutboxPayment(1), "")
	o.requireLastStatuses("key_consumed", "paid")
	o.requireEachPaidOnce(2)
}
