package main

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/testnet/devnet/scenario"
)

func TestRunUsesItsOwnExecutableOnlyForAMissingLatestRelease(t *testing.T) {
	directory := t.TempDir()
	selectBinary := func(binaries map[int]string) string {
		plan := scenario.Scenario{Binaries: binaries}
		substituteMissingRelease(&plan, filepath.Join(directory, "nerova"))
		return plan.GetBinary(scenario.LatestRelease)
	}
	require.Equal(t, "nerova", selectBinary(nil))
	require.Equal(t, "named", selectBinary(map[int]string{scenario.LatestRelease: "named"}))

	built := new(scenario.Scenario).GetBinary(scenario.LatestRelease)
	require.NoError(t, os.WriteFile(filepath.Join(directory, built), nil, 0o600))
	require.Equal(t, built, selectBinary(nil))
}
