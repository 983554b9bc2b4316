package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/testnet/devnet/scenario"
)

// writeHeldBinary returns a script that runs release with upgrade.max_signal_version set to maxVersion.
func writeHeldBinary(t *testing.T, release, maxVersion int) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), fmt.Sprintf("nerova-%d-signaling-%d", release, maxVersion))
	script := fmt.Sprintf(`#!/bin/sh -e
[ "$1 $2" != "node --home" ] || sed -i 's/^ *max_signal_version *=.*/max_signal_version = %d/' "$3/config.toml"
exec '%s' "$@"
`, maxVersion, getReleasePath(release))
	require.NoError(t, os.WriteFile(path, []byte(script), 0o700))
	return path
}

// replaceRefusedReleases lets plan name releases 1 to 3 beside the latest one, which refuses such peers. Release 4
// takes the place of 1 and 2, and release 5 that of 3. Each signals only the versions of the release that it replaces.
func replaceRefusedReleases(t *testing.T, plan *scenario.Scenario) *scenario.Scenario {
	t.Helper()
	plan.Binaries = map[int]string{1: writeHeldBinary(t, 4, 1), 2: writeHeldBinary(t, 4, 2), 3: writeHeldBinary(t, 5, 3)}
	for release := 4; release <= latestRelease; release++ {
		plan.Binaries[release] = writeHeldBinary(t, release, release)
	}
	return plan
}
