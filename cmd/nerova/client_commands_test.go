package main

import (
	"encoding/json"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/ledger/genesis"
	"nerova.example/ledger/internal/ledger/release"
	"nerova.example/ledger/internal/node/api/apitest"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
	"nerova.example/ledger/protocol/trie"
)

// requireExitCode runs a command in this process and returns its output.
func requireExitCode(t *testing.T, expected int, arguments ...string) (stdout, stderr string) {
	t.Helper()
	var output, errorOutput strings.Builder
	require.Equal(t, expected, runCommandLine(t.Context(), arguments, &output, &errorOutput), "%q: %s", arguments, &errorOutput)
	return output.String(), errorOutput.String()
}

// startFakeNode names a new network in the environment, and returns the
// arguments of a transfer to protocol.Address{1} without its amount.
func startFakeNode(t *testing.T) (network *apitest.Network, node *apitest.Node, transfer []string) {
	network = apitest.NewNetwork(t, 4)
	node = network.AddNode()
	t.Setenv("NEROVA_NODE", apitest.StartServer(t, node).Address)
	t.Setenv("NEROVA_GENESIS", network.Genesis.String())
	for _, name := range []string{"NEROVA_HOME", "NEROVA_CA_FILE", "NEROVA_TOKEN_FILE"} {
		t.Setenv(name, "")
	}
	t.Setenv("XDG_CONFIG_HOME", t.TempDir())
	keyPath := filepath.Join(t.TempDir(), "sender.key")
	requireExitCode(t, exitSuccess, "key", "create", keyPath)
	return network, node, []string{"transfer", "--key", keyPath, "--to", protocol.Address{1}.String(), "--amount"}
}

func TestKeyIsCreatedOnce(t *testing.T) {
	path := filepath.Join(t.TempDir(), "account.key")
	expected, _ := requireExitCode(t, exitSuccess, "key", "create", path)
	requireExitCode(t, exitFailure, "key", "create", path)
	actual, _ := requireExitCode(t, exitSuccess, "key", "show", path)
	require.Equal(t, expected, actual)
}

func TestInvalidCommandLinesExitWithUsageCode(t *testing.T) {
	_, node, transfer := startFakeNode(t)
	for _, arguments := range [][]string{
		{"unknown"}, {"key", "unknown"}, {"version", "--unknown"}, {"transfer"}, {"balance", "alice"}, {"status", "--genesis", "12"},
		append(transfer, "1.234"), append(transfer, "1,000"), append(transfer, "0"), append(transfer, "1", "--asset", "USD"),
	} {
		requireExitCode(t, exitUsage, arguments...)
	}
	require.Empty(t, node.ListReceived())
}

func TestTransferAndBalanceUseTheAssetScale(t *testing.T) {
	network, node, transfer := startFakeNode(t)
	network.StartCommitting(5*time.Millisecond, apitest.BlockOptions{
		Writes: []trie.Entry{genesis.NewBalanceEntry(protocol.Address{1}, 0, protocol.NewAmount(1250))},
	})
	stdout, _ := requireExitCode(t, exitSuccess, append(transfer, "12.5", "--asset", "eur")...)
	require.Regexp(t, `Result: +succeeded`, stdout)
	require.Equal(t, codec.Encode(protocol.Transfer{To: protocol.Address{1}, Amount: protocol.NewAmount(1250)}), node.ListReceived()[0].Payload())
	stdout, _ = requireExitCode(t, exitSuccess, "balance", protocol.Address{1}.String())
	require.Regexp(t, `EUR +12\.50 `, stdout)
	requireExitCode(t, exitSuccess, append(transfer, "1", "--reference", "INV-1")...)
	require.EqualValues(t, 2, node.ListReceived()[1].Format().Version)
}

func TestUnansweredTransferIsResolvedByItsID(t *testing.T) {
	network, node, transfer := startFakeNode(t)
	_, stderr := requireExitCode(t, exitNoAnswer, append(transfer, "1", "--timeout", "2s", "--json")...)
	var report struct {
		ID string `json:"transaction_id"`
	}
	require.NoError(t, json.Unmarshal([]byte(stderr), &report))
	network.CommitBlock(apitest.BlockOptions{ResultCode: protocol.ResultInsufficientFunds})
	stdout, _ := requireExitCode(t, exitTransactionFailed, "receipt", "wait", report.ID, "--json")
	require.Contains(t, stdout, `"result_code": "insufficient_funds"`)

	node.SetBehavior(apitest.Behavior{Refusal: &protocol.Refusal{Code: protocol.RefusalFeatureNotActive}})
	_, stderr = requireExitCode(t, exitNoAnswer, append(transfer, "1", "--json")...)
	require.Contains(t, stderr, `"code":"feature_not_active"`)
}

func TestTextFromNodeCannotControlTheTerminal(t *testing.T) {
	_, node, transfer := startFakeNode(t)
	const text, escaped = "\x1b[2J\r\u202e", `\x1b[2J\r\u202e`
	node.SetBehavior(apitest.Behavior{Reason: text, Refusal: &protocol.Refusal{Code: protocol.RefusalMalformed, Message: text}})
	stdout, _ := requireExitCode(t, exitSuccess, "status")
	require.Contains(t, stdout, escaped)
	_, stderr := requireExitCode(t, exitNoAnswer, append(transfer, "1")...)
	require.Contains(t, stderr, escaped)
}

func TestStatusCommands(t *testing.T) {
	startFakeNode(t)
	for commandLine, expected := range map[string]string{
		"status --peers":        `operator-1 +1 +true`,
		"status --json":         `"height": 0`,
		"upgrade status":        `0 of 4; 4 required, 4 missing`,
		"upgrade status --json": `"ready_power": 0`,
		"version":               release.NewRegistry().Supported()[0].Digest.String(),
	} {
		stdout, _ := requireExitCode(t, exitSuccess, strings.Fields(commandLine)...)
		require.Regexp(t, expected, stdout)
	}
}
