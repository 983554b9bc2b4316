package e2e

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/platform/keyfile"
	"nerova.example/ledger/internal/testnet/loadgen"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/keyed"
)

const unreadableFormatMessage = "this release cannot read operation kind 1 of protocol version 4"

// buildOldClients returns the source tree of a pinned release, with testdata/old_clients built against its SDKs.
func buildOldClients(t *testing.T, release int) string {
	prepareDirectory(t)
	pins, err := exec.CommandContext(t.Context(), "../../scripts/list_pinned_releases.sh").Output()
	require.NoError(t, err)
	// The last line of a release names its latest correction.
	pin := regexp.MustCompile(fmt.Sprintf(`(?ms).*^%d[.\d]* (\w+)$`, release)).FindSubmatch(pins)
	if pin == nil {
		t.Skipf("needs release %d from its pinned commit", release)
	}
	source := t.TempDir()
	output, err := exec.CommandContext(t.Context(), "bash", "-euo", "pipefail", "-c", `
		git -C ../.. archive "$1" | tar --extract --directory "$2"
		cp testdata/old_clients/main.go "$2" && cp testdata/old_clients/transfer.mjs "$2/clients/typescript"
		CGO_ENABLED=0 go -C "$2" build -trimpath -buildvcs=false -o go-client .
		cd "$2/clients/typescript" && npm ci --prefer-offline --no-audit --no-fund && npm run build`,
		"bash", string(pin[1]), source).CombinedOutput()
	require.NoError(t, err, "%s", output)
	return source
}

// payRepeatedly has release 5, whose payment IDs have the formats of version 4, pay recipient in most blocks until the test ends, the
// first time before it returns. flags may use $INDEX, the number of earlier payments.
func (p *payer) payRepeatedly(recipient protocol.Address, flags string) {
	require.NoError(p.t, keyfile.Create(p.getPath("background.key"), loadgen.DeriveKey(1)))
	formatCommand := func(index int) string {
		return fmt.Sprintf("INDEX=%d; exec %s transfer --key background.key --asset EUR --amount 0.01 --to %s %s", index, getReleasePath(5), recipient, flags)
	}
	p.requireExitCode(0, formatCommand(0))
	ended := make(chan error)
	go func() {
		for index := 1; ; index++ {
			if output, err := p.newShell(formatCommand(index)).CombinedOutput(); err != nil {
				ended <- errors.Join(p.t.Context().Err(), fmt.Errorf("%w: %s", err, output))
				return
			}
		}
	}()
	p.t.Cleanup(func() { require.ErrorIs(p.t, <-ended, context.Canceled) })
}

func TestClientsOfEarlierReleasesWorkWithTheLatestRelease(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		clientRelease   int
		version         protocol.Version
		backgroundFlags string
		// The statement is that of the account which receives the background payments.
		statementExitCode int
		expectedStatement string
	}{
		{clientRelease: 3, version: 3, backgroundFlags: "--reference $INDEX", expectedStatement: "succeeded"},
		{clientRelease: 3, version: latestRelease, backgroundFlags: "--payment-id $INDEX", statementExitCode: exitCodeNoAnswer, expectedStatement: unreadableFormatMessage},
		{clientRelease: 4, version: latestRelease, backgroundFlags: "--payment-id $INDEX", expectedStatement: "succeeded"},
		{clientRelease: 5, version: latestRelease, backgroundFlags: "--payment-id $INDEX", expectedStatement: "succeeded"},
	} {
		t.Run(fmt.Sprintf("release %d under protocol version %d", test.clientRelease, test.version), func(t *testing.T) {
			t.Parallel()
			source := buildOldClients(t, test.clientRelease)
			manual, err := os.ReadFile(filepath.Join(source, "docs/payments.md"))
			require.NoError(t, err)
			p, busyAccount := startPayer(t, test.clientRelease), loadgen.DeriveKey(2).PublicKey().Address()
			network := testNetwork{Network: p.network, t: t, client: p.ledger}
			p.setMaxSignalVersion(test.version)
			network.switchRelease(latestRelease, 0, 1)
			network.waitForVersion(uint32(test.version))
			p.payRepeatedly(busyAccount, test.backgroundFlags)
			connection := fmt.Sprint(p.network.ListEndpoints()[0], " ", p.ledger.GetGenesisHash())

			require.Regexp(t, `settlement +succeeded +-1000\.00 USD`, p.requireExitCode(0, joinShellBlocks(string(manual))))
			bank, err := keyfile.Load(p.getPath("bank.key"))
			require.NoError(t, err)
			// Only release 3's page also pays a file.
			require.Equal(t, map[int]string{3: "601350", 4: "101250", 5: "101250"}[test.clientRelease], p.getUnits(bank.PublicKey().Address(), 0))
			p.requireExitCode(0, "nerova status; nerova upgrade status; nerova governance state; nerova balance "+busyAccount.String())
			require.Contains(t, p.requireExitCode(test.statementExitCode, "nerova statement "+busyAccount.String()), test.expectedStatement)

			output := p.requireExitCode(0, fmt.Sprintf("%s/go-client %s %x %s", source, connection, loadgen.DeriveKey(0).Seed(), busyAccount))
			require.Regexp(t, fmt.Sprintf("^transfer: succeeded 1250\nnetwork: EUR 2 250\nhighest format version in blocks: %d\nstatement: .*%s", min(test.version, keyed.Version), test.expectedStatement), output)

			output = p.requireExitCode(0, fmt.Sprintf("node %s/clients/typescript/transfer.mjs %s treasury.key %s", source, connection, protocol.Address{1}))
			require.Equal(t, "succeeded 7\n", output)
		})
	}
}
