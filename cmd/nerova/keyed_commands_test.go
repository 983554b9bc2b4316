package main

import (
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/node/api/apitest"
	"nerova.example/ledger/protocol"
)

func TestUnsafePaymentFlagsAreRejected(t *testing.T) {
	_, node, transfer := startFakeNode(t)
	unprotected := protocol.PublicKey{}
	for expected, arguments := range map[string][]string{
		"payment ID is empty": {"--payment-id", ""},
		"not SERIES:INDEX":    {"--idempotency-key", ""},
		"is zero":             {"--idempotency-key", strings.Repeat("0", 32) + ":0"},
		"white space":         {"--payment-id", "rent\r"},
		`has the value "1"`:   {"--amount", "7"},
		`has the value "nrv`:  {"--to", protocol.Address{2}.String()},
		`has the value "USD"`: {"--asset", "USD", "--asset", "EUR"},
	} {
		_, stderr := requireExitCode(t, exitUsage, append(append(transfer, "1"), arguments...)...)
		require.Contains(t, stderr, expected)
	}
	_, stderr := requireExitCode(t, exitUsage, append(transfer[:3:3], "--amount", "1", "--to", unprotected.Address().String())...)
	require.Contains(t, stderr, "anyone can spend")
	_, stderr = requireExitCode(t, exitUsage, "transaction", "create", "transfer", "--signer", unprotected.String(),
		"--to", protocol.Address{1}.String(), "--amount", "1", "--output", filepath.Join(t.TempDir(), "transfer.json"))
	require.Contains(t, stderr, "prime order")
	requireExitCode(t, exitUsage, append(transfer[:3:3], "--payment-id", "rent", "--file", "payments.csv")...)
	require.Empty(t, node.ListReceived())
}

func TestOverloadLeavesTheOutcomeOfAPaymentOpen(t *testing.T) {
	_, node, transfer := startFakeNode(t)
	node.SetBehavior(apitest.Behavior{Refusal: &protocol.Refusal{Code: protocol.RefusalOverloaded, RetryAfter: time.Millisecond}})
	_, stderr := requireExitCode(t, exitNoAnswer, append(transfer, "1", "--json")...)
	require.Contains(t, stderr, `"code":"overloaded"`)
	_, stderr = requireExitCode(t, exitNoAnswer, append(transfer, "1", "--payment-id", "rent", "--json")...)
	require.Regexp(t, `"idempotency_key":"[0-9a-f]{32}:0"`, stderr)
}

func TestTransferSucceedsWithAWrongLocalClock(t *testing.T) {
	network, _, transfer := startFakeNode(t)
	network.CommitBlock(apitest.BlockOptions{TimeMs: uint64(time.Now().Add(10 * time.Minute).UnixMilli())})
	network.StartCommitting(5*time.Millisecond, apitest.BlockOptions{})
	requireExitCode(t, exitSuccess, append(transfer, "1")...)
}
