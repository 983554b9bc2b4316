package main

import (
	"crypto/ed25519"
	"crypto/x509"
	"encoding/json"
	"encoding/pem"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/ledger/genesis"
	"nerova.example/ledger/internal/node/api/apitest"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/trie"
)

func readKeyFields(t *testing.T, arguments ...string) (fields map[string]string) {
	t.Helper()
	stdout, _ := requireExitCode(t, exitSuccess, append([]string{"key", "show", "--json"}, arguments...)...)
	require.NoError(t, json.Unmarshal([]byte(stdout), &fields))
	return fields
}

func TestSetSignersRequiresItsAccountAndChecksummedKeys(t *testing.T) {
	network, node, transfer := startFakeNode(t)
	network.StartCommitting(5*time.Millisecond, apitest.BlockOptions{})
	key := readKeyFields(t, transfer[2])
	// Another valid key, as one in 16 wrong digits yields.
	mistyped := strings.Replace(key["public_key"], key["public_key_hex"], protocol.GenerateKey().PublicKey().String(), 1)
	direct := []string{"account", "set-signers", "--key", transfer[2], "--threshold", "1", "--signer"}
	draft := []string{
		"transaction", "create", "set-signers", "--signer", key["public_key"], "--output", filepath.Join(t.TempDir(), "signers.json"),
		"--threshold", "1", "--new-signer",
	}
	for _, command := range [][]string{direct, draft} {
		for expected, arguments := range map[string][]string{
			"has no checksum":  {key["public_key_hex"], "--from", key["address"]},
			"invalid checksum": {mistyped, "--from", key["address"]},
			`"from" not set`:   {key["public_key"]},
		} {
			_, stderr := requireExitCode(t, exitUsage, append(command, arguments...)...)
			require.Contains(t, stderr, expected)
		}
	}
	require.Empty(t, node.ListReceived())

	for _, format := range []string{"--json=false", "--json"} {
		stdout, _ := requireExitCode(t, exitSuccess, append(direct, key["public_key"], "--from", key["address"], format)...)
		require.Contains(t, stdout, key["address"])
		require.Contains(t, stdout, key["public_key"])
	}
}

func TestKeyShowReadsAnExportedPublicKey(t *testing.T) {
	key, path := protocol.GenerateKey().PublicKey(), filepath.Join(t.TempDir(), "signer.pem")
	encoded, err := x509.MarshalPKIXPublicKey(ed25519.PublicKey(key[:]))
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, pem.EncodeToMemory(&pem.Block{Type: "PUBLIC KEY", Bytes: encoded}), 0o600))
	require.Equal(t, protocol.ChecksummedKey(key).String(), readKeyFields(t, "--public", path)["public_key"])

	require.NoError(t, os.WriteFile(path, []byte(key.String()), 0o600))
	_, stderr := requireExitCode(t, exitFailure, "key", "show", "--public", path)
	require.Contains(t, stderr, "not an Ed25519 public key in PEM form")
}

func TestMinHeightSkipsALaggingNode(t *testing.T) {
	network, lagging, transfer := startFakeNode(t)
	t.Setenv("NEROVA_NODE", os.Getenv("NEROVA_NODE")+","+apitest.StartServer(t, network.AddNode()).Address)
	network.CommitBlock(apitest.BlockOptions{})
	network.CommitBlock(apitest.BlockOptions{Writes: []trie.Entry{genesis.NewBalanceEntry(protocol.Address{1}, 0, protocol.NewAmount(1250))}})
	lagging.SetBehavior(apitest.Behavior{Lag: 1})
	balance := []string{"balance", protocol.Address{1}.String()}

	stdout, _ := requireExitCode(t, exitSuccess, balance...)
	require.Regexp(t, `EUR +0\.00 +1 `, stdout)
	stdout, _ = requireExitCode(t, exitSuccess, append(balance, "--min-height", "2")...)
	require.Regexp(t, `EUR +12\.50 +2 `, stdout)

	for _, command := range [][]string{append(transfer, "1"), {"account", "show", balance[1]}, {"statement", balance[1]}, {"governance", "state"}} {
		_, stderr := requireExitCode(t, exitNoAnswer, append(command, "--min-height", "3", "--timeout", "100ms")...)
		require.Contains(t, stderr, "wait for --min-height 3")
	}
	require.Empty(t, lagging.ListReceived())
}

func TestEncryptedKeyRequiresItsPassphrase(t *testing.T) {
	keyPath, passphrasePath := filepath.Join(t.TempDir(), "bank.key"), filepath.Join(t.TempDir(), "passphrase")
	t.Setenv(passphraseFileVariable, passphrasePath)
	setPassphrases := func(text string) { require.NoError(t, os.WriteFile(passphrasePath, []byte(text), 0o600)) }
	setPassphrases("\n")
	requireExitCode(t, exitFailure, "key", "create", "--encrypt", keyPath)
	require.NoFileExists(t, keyPath)

	setPassphrases("first passphrase\n")
	stdout, _ := requireExitCode(t, exitSuccess, "key", "create", "--encrypt", keyPath)
	setPassphrases("second passphrase\r\nfirst passphrase\r\n")
	require.Contains(t, stdout, readKeyFields(t, keyPath)["address"])
	setPassphrases("second passphrase")
	_, stderr := requireExitCode(t, exitFailure, "key", "show", keyPath)
	require.Contains(t, stderr, "incorrect passphrase")
}
