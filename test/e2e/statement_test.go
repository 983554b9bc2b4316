package e2e

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/client"
	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/internal/testnet/devnet/scenario"
	"nerova.example/ledger/internal/testnet/loadgen"
	nerovav1 "nerova.example/ledger/proto/nerova/v1"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/keyed"
	"nerova.example/ledger/protocol/record"
)

func enableStatements(settings *config.Config) { settings.Statements.IsEnabled = true }

func (m *member) restartWithStatements(release int, mode string) {
	m.stop()
	editConfig(m.tb, m.home, enableStatements)
	m.start(release)
	waitUntilCurrent(mode, m)
}

// readStatement returns the output of the CLI of release.
func (m *member) readStatement(release, expectedExitCode int, address protocol.Address, flags ...string) string {
	m.tb.Helper()
	tokenPath := filepath.Join(m.tb.TempDir(), "token")
	require.NoError(m.tb, os.WriteFile(tokenPath, []byte(consortiumToken), 0o600))
	arguments := append([]string{"statement", address.String(), "--home", m.home, "--token-file", tokenPath}, flags...)
	command := exec.CommandContext(m.tb.Context(), getReleasePath(release), arguments...)
	output, err := command.CombinedOutput()
	require.Equal(m.tb, expectedExitCode, command.ProcessState.ExitCode(), "%v: %s", err, output)
	return string(output)
}

func TestStatementIsCompleteWhenABackupReplacesASnapshot(t *testing.T) {
	t.Parallel()
	network, backup := createAgedNetwork(t, testAccounts), t.TempDir()
	for _, index := range []int{1, returning} {
		network.editConfig(index, enableStatements)
	}
	network.editConfig(returning, forceSnapshot)
	network.applyAction(scenario.WipeDisk, returning)
	network.startUnderLoad()
	_, err := network.stopLoad()
	require.NoError(t, err)
	var query client.StatementQuery
	for block, err := range network.client.StreamBlocks(t.Context(), client.BlockRange{From: 10, To: 10}) {
		require.NoError(t, err)
		query.Address = block.Transactions[len(block.Transactions)-1].Signer(0).Address()
	}
	listIDs := func(index int) (ids []protocol.TransactionID) {
		for query, hasMore := query, true; hasMore; {
			page, err := network.client.GetStatement(t.Context(), query, client.WithOnlyEndpoint(index))
			require.NoError(t, err)
			for _, entry := range page.Entries {
				ids = append(ids, entry.Receipt.Result.ID)
			}
			query.From, hasMore = page.Next, page.HasMore
		}
		return ids
	}
	network.switchRelease(oldestRelease, returning)
	_, err = network.client.GetStatement(t.Context(), query, client.WithOnlyEndpoint(returning))
	require.ErrorContains(t, err, "pruned")

	require.NoError(t, newCommand(t, "backup", "--home", network.getHome(1), backup).Run())
	network.switchRelease(oldestRelease, returning) // A graceful stop saves the index.
	network.applyAction(scenario.Kill, returning)
	require.NoError(t, newCommand(t, "restore", "--home", network.getHome(returning), backup).Run())
	network.switchRelease(latestRelease, returning)
	expected := listIDs(1)
	require.NotEmpty(t, expected)
	require.Equal(t, expected, listIDs(returning))
}

func TestStatementIsCompleteAfterRollbackCrashAndDamage(t *testing.T) {
	t.Parallel()
	network, founders := foundConsortium(t, 2, oldestRelease)
	validator, recipient, paidCount := founders[0], protocol.Address{1}, 0
	validator.restartWithStatements(latestRelease, "voting")
	payThrough := func(m *member) {
		settleTransfer(t, network.newClient(nil, m), recipient)
		paidCount++
	}
	requireComplete := func(output string) {
		t.Helper()
		require.Equal(t, paidCount, strings.Count(output, "succeeded"), output)
	}
	payThrough(validator)
	follower := validator.startFollower("follower")
	follower.restartWithStatements(latestRelease, "following")
	for _, release := range []int{oldestRelease, previousRelease, latestRelease} {
		payThrough(follower)
		requireComplete(follower.readStatement(release, 0, recipient))
	}

	follower.restartWithStatements(oldestRelease, "following")
	payThrough(follower)
	follower.restartWithStatements(latestRelease, "following")
	payThrough(validator)
	requireComplete(follower.readStatement(latestRelease, 0, recipient, "--node", follower.apiAddress+","+validator.apiAddress))

	follower.process.Kill()
	tables, err := filepath.Glob(filepath.Join(config.StatementsDirectory(follower.home), "*.positions"))
	require.NoError(t, err)
	invertBytes(t, tables[0], 10)
	follower.start(latestRelease)
	follower.waitForStatus((*nerovav1.GetStatusResponse).GetIsCurrent)
	requireComplete(follower.readStatement(latestRelease, 0, recipient))
}

func TestStatementSeparatesCreditsFromFailuresAndDuplicates(t *testing.T) {
	t.Parallel()
	plain, key := protocol.Transfer{To: protocol.Address{1}, Amount: protocol.NewAmount(25)}, protocol.IdempotencyKey{Series: protocol.Series{7}, Index: 3}
	for version, transfer := range map[int]protocol.Operation{
		5:             keyed.Transfer{Transfer: plain, Details: keyed.Details{Key: key}},
		latestRelease: record.Payment{Operation: plain, Details: record.Details{Key: key}},
	} {
		requireSeparatedStatement(t, version, transfer, plain.To, key)
	}
}

// requireSeparatedStatement submits transfer, which pays 25 units to recipient under key, twice to a network that begins at version.
func requireSeparatedStatement(t *testing.T, version int, transfer protocol.Operation, recipient protocol.Address, key protocol.IdempotencyKey) {
	// The second validator stays on the release of version, so that no later version activates.
	network, founders := foundConsortium(t, 2, version)
	validator := founders[0]
	validator.restartWithStatements(latestRelease, "voting")
	connection := network.newClient(nil, validator)
	for _, operation := range []protocol.Operation{transfer, transfer, protocol.Transfer{To: recipient, Amount: protocol.NewAmount(9e18)}} {
		transaction, err := connection.Sign(operation, loadgen.DeriveKey(1))
		require.NoError(t, err)
		_, err = connection.Submit(t.Context(), transaction)
		require.NoError(t, err)
	}

	output := validator.readStatement(latestRelease, 0, recipient)
	t.Log(output)
	require.Regexp(t, `succeeded +\+25 X0 .* `+key.String(), output)
	require.Regexp(t, `key_consumed +no credit .* `+key.String()+` +duplicate: an earlier payment with this key succeeded`, output)
	require.Regexp(t, `insufficient_funds +no credit .* failed and moved nothing`, output)
	require.Equal(t, 1, strings.Count(output, " X0"))

	var report struct {
		Entries []struct {
			Legs          []any  `json:"legs"`
			AttemptedLegs []any  `json:"attempted_legs"`
			Key           string `json:"idempotency_key"`
		} `json:"entries"`
	}
	require.NoError(t, json.Unmarshal([]byte(validator.readStatement(latestRelease, 0, recipient, "--json")), &report))
	require.Equal(t, key.String(), report.Entries[1].Key)
	for index, movedCount := range []int{1, 0, 0} {
		require.Len(t, report.Entries[index].Legs, movedCount)
		require.Len(t, report.Entries[index].AttemptedLegs, 1-movedCount)
	}

	output = validator.readStatement(3, exitCodeNoAnswer, recipient)
	require.Contains(t, output, "this release cannot read operation kind")
	require.NotContains(t, output, "succeeded")
}
