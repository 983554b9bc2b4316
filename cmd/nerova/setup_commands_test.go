package main

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/internal/ledger/genesis"
	"nerova.example/ledger/internal/operations/credentials"
	"nerova.example/ledger/internal/operations/governance"
	nerovav1 "nerova.example/ledger/proto/nerova/v1"
	"nerova.example/ledger/protocol"
)

// writeGenesisInputs changes to a new directory with two homes, a network
// definition and opening balances, and returns the command that assembles them.
func writeGenesisInputs(t *testing.T) (assemble []string) {
	t.Helper()
	t.Chdir(t.TempDir())
	for index, operator := range []string{"alpha", "bravo"} {
		requireExitCode(t, exitSuccess, "init", "--home", operator, "--operator", operator, "--advertised-address", fmt.Sprintf("localhost:%d", index+1))
	}
	require.NoError(t, os.WriteFile("network.toml", fmt.Appendf(nil, `genesis_time = 2026-01-15T09:00:00Z
protocol_version = 1
parameters.network_name = "test"
operators = [{name = "alpha", validator_count = 1, power_per_validator = 3}, {name = "bravo", validator_count = 1, power_per_validator = 4}]
assets = [{code = "EUR", scale = 2, issuer = "%s", supply = "3.50"}]
`, protocol.Address{1}), 0o600))
	require.NoError(t, os.WriteFile("balances.csv",
		fmt.Appendf(nil, "address,asset,amount\n%s,EUR,1.25\n%s,EUR,2.25\n", protocol.Address{1}, protocol.Address{2}), 0o600))
	return strings.Fields("genesis assemble --network network.toml --balances balances.csv alpha/descriptor.toml bravo/descriptor.toml --output")
}

func replaceInFile(t *testing.T, path, oldText, newText string) (restore func()) {
	t.Helper()
	contents, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Contains(t, string(contents), oldText)
	require.NoError(t, os.WriteFile(path, []byte(strings.Replace(string(contents), oldText, newText, 1)), 0o600))
	return func() { require.NoError(t, os.WriteFile(path, contents, 0o600)) }
}

func readGenesisHash(t *testing.T, directory string) string {
	t.Helper()
	document, err := genesis.Load(config.GenesisPath(directory))
	require.NoError(t, err)
	return document.Hash().String()
}

func TestAssembleNamesTheCauseAndLeavesNoFile(t *testing.T) {
	assemble := append(writeGenesisInputs(t), "genesis")
	for _, test := range []struct{ path, oldText, newText, expected string }{
		{"balances.csv", "2.25", "2.26", "sum to 3.51, but its supply is 3.50"},
		{"balances.csv", "2.25", "2.2501", "line 3"},
		{"balances.csv", "2.25", protocol.MaxAmount().FormatDecimal(2), "line 3: the sum of the amounts in EUR exceeds 128 bits"},
		{"balances.csv", protocol.Address{2}.String(), protocol.Address{1}.String(), "lines 2 and 3 both give"},
		{"network.toml", "00Z", "00", "with a UTC offset"},
		{"network.toml", `"3.50"`, "3.50", "quoted decimal"},
		{"network.toml", "scale = 2,", "", "scale, issuer and supply are required"},
		{"network.toml", "version = 1", "version = 9", "protocol_version is 9"},
		{"network.toml", "network_name", "name", `line 3: unknown key "parameters.name"`},
		{"network.toml", "count = 1", "count = 2", `"alpha" has validator_count 2 and 1 descriptors`},
		{"network.toml", `"bravo"`, `"charlie"`, `"bravo" has a descriptor but is not listed`},
		{"network.toml", "validator = 3", "validator = 0", `operator "alpha": power is 0`},
		{"bravo/descriptor.toml", "localhost:2", "localhost:3", "signature does not match"},
	} {
		restore := replaceInFile(t, test.path, test.oldText, test.newText)
		_, stderr := requireExitCode(t, exitFailure, assemble...)
		require.Contains(t, stderr, test.expected)
		files, _ := filepath.Glob("genesis/*")
		require.Empty(t, files, test.expected)
		restore()
	}
	requireExitCode(t, exitSuccess, assemble...)
	_, stderr := requireExitCode(t, exitFailure, assemble...)
	require.Contains(t, stderr, "is not empty")
}

func TestInstallRefusesOtherHashBalancesAndNetwork(t *testing.T) {
	assemble := writeGenesisInputs(t)
	requireExitCode(t, exitSuccess, append(assemble, "first")...)
	replaceInFile(t, "balances.csv", protocol.Address{2}.String(), protocol.Address{3}.String())
	requireExitCode(t, exitSuccess, append(assemble, "second")...)
	install := func(expected int, home, directory, hashDirectory string) string {
		_, stderr := requireExitCode(t, expected, "genesis", "install", "--home", home, "--hash", readGenesisHash(t, hashDirectory), directory)
		return stderr
	}
	require.Contains(t, install(exitFailure, "alpha", "second", "first"), "has hash")
	install(exitSuccess, "alpha", "first", "first")
	install(exitSuccess, "alpha", "first", "first")
	require.Contains(t, install(exitFailure, "alpha", "second", "second"), "already belongs")
	require.NoError(t, os.Rename("second/balances.entries", "first/balances.entries"))
	require.Contains(t, install(exitFailure, "bravo", "first", "first"), "state root")
	require.NoFileExists(t, config.GenesisPath("bravo"))
}

func TestInitProtectsAPublicAPIAndNeverOverwrites(t *testing.T) {
	home := filepath.Join(t.TempDir(), "home")
	t.Setenv("NEROVA_HOME", home)
	initialize := strings.Fields("init --operator alpha --api-address :7401 --advertised-address")
	requireExitCode(t, exitFailure, append(initialize, "0.0.0.0:7400")...)
	require.NoDirExists(t, home)
	requireExitCode(t, exitSuccess, append(initialize, "localhost:7400")...)
	requireExitCode(t, exitFailure, append(initialize, "localhost:7400")...)

	first, _ := requireExitCode(t, exitSuccess, "token", "create", "bank")
	second, _ := requireExitCode(t, exitSuccess, "token", "create", "bank")
	computeID := func(token string) string {
		return credentials.FormatTokenID(credentials.ComputeTokenHash(strings.TrimSpace(token)))
	}
	requireExitCode(t, exitSuccess, "token", "revoke", computeID(first))
	list, _ := requireExitCode(t, exitSuccess, "token", "list")
	require.Regexp(t, "^CLIENT +ID +SCOPES +EXPIRY +ACCOUNTS +RATE +FAILURE RATE\nbank +"+computeID(second)+" +submit,read +2.*Z +all +unlimited +100/s\n"+
		"operator +[0-9a-f]+ +submit,read,monitor +never +all +unlimited +100/s\n$", list)
	requireExitCode(t, exitSuccess, "token", "revoke", "bank")
	requireExitCode(t, exitFailure, "token", "revoke", "bank")
	requireExitCode(t, exitFailure, "token", "create", "bank", "--output", config.KeyPath(home))

	for _, name := range []string{"node.key", "api.key", "tokens", "operator.token"} {
		info, err := os.Stat(filepath.Join(home, name))
		require.NoError(t, err)
		require.EqualValues(t, 0o600, info.Mode(), name)
	}
	replaceInFile(t, config.FilePath(home), "advertised_address = 'localhost:7400'", "advertised_address = 'localhost:7500'")
	requireExitCode(t, exitSuccess, "descriptor", "create", "--operator", "alpha")
	node, err := parsePeerNode(filepath.Join(home, "descriptor.toml"))
	require.NoError(t, err)
	require.Equal(t, "localhost:7500", node.Address)
}

func TestProposeRefusesInvalidFlagsAndDescribesValidOnes(t *testing.T) {
	writeGenesisInputs(t)
	alpha, err := loadValidator("alpha/descriptor.toml", 5)
	require.NoError(t, err)
	validators, err := protocol.NewValidatorSet([]protocol.Validator{alpha})
	require.NoError(t, err)
	state := governance.State{Version: 3, Validators: validators, Parameters: protocol.NewDefaultParameters("test")}
	for _, test := range []struct {
		parse          func(governance.State, string) (protocol.Action, error)
		text, expected string
	}{
		{parseAddValidator, "bravo/descriptor.toml", "expected =POWER"},
		{parseAddValidator, "bravo/node.key=1", "line 1"},
		{parseSetPower, "alpha=-1", "expected =POWER"},
		{parseRemoveValidator, alpha.PublicKey.String()[:8], "matches 0 validators"},
		{parseRotateKey, "alpha=bravo/descriptor.toml", "names operator bravo, expected alpha"},
		{parseAddAsset, "USD:19:" + protocol.Address{1}.String(), "scale 19"},
	} {
		_, err := test.parse(state, test.text)
		require.ErrorContains(t, err, test.expected)
	}
	for assignment, expected := range map[string]string{"delay=1": "is unknown", "activation_delay=7d": "an integer", "readiness_numerator=4": "expected 5 to 6"} {
		_, err := parseActions(state, nil, []string{assignment}, regionFlags{})
		require.ErrorContains(t, err, expected)
	}

	actions, err := parseActions(state, nil, []string{"activation_delay=9"}, regionFlags{})
	require.NoError(t, err)
	state.Parameters.BlockIntervalMs = 400
	require.Equal(t, "set parameters: block_interval_ms from 400 to 1000, activation_delay from 604800 to 9", state.ReviewActions(actions).Actions[0].Description)
	addition, err := parseAddValidator(state, "bravo/descriptor.toml=5")
	require.NoError(t, err)
	alphaStatus := &nerovav1.GetStatusResponse{PublicKey: alpha.PublicKey.String(), IsCurrent: true, Mode: "voting", Power: 5}
	err = governance.Observation{Statuses: []*nerovav1.GetStatusResponse{alphaStatus}}.CheckLiveQuorum(state.FindNewValidators([]protocol.Action{addition}).Validators())
	require.ErrorContains(t, err, "power 5 of 10 is online")
}
