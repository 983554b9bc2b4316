package e2e

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/client"
	"nerova.example/ledger/internal/platform/keyfile"
	"nerova.example/ledger/internal/testnet/knownissue"
	"nerova.example/ledger/internal/testnet/loadgen"
	"nerova.example/ledger/protocol"
)

func TestReorderedSettlementWithAPlainKeyPaysOnce(t *testing.T) {
	t.Parallel()
	p, payers := startPayer(t, latestRelease), []*protocol.PrivateKey{loadgen.DeriveKey(0), loadgen.DeriveKey(1)}
	require.NoError(t, keyfile.Create(p.getPath("other.key"), payers[1]))
	// createDraft writes a signed settlement of 2.00 EUR whose first leg debits payers[firstIndex].
	createDraft := func(recipient protocol.Address, key protocol.IdempotencyKey, firstIndex int) (path string) {
		formatLeg := func(index int) string {
			return fmt.Sprintf("%s,%s,EUR,1.00", payers[index].PublicKey().Address(), recipient)
		}
		legs, path := writeLines(t, "from,to,asset,amount", formatLeg(firstIndex), formatLeg(1-firstIndex)), fmt.Sprintf("%d-%d.json", recipient[0], firstIndex)
		p.requireExitCode(0, fmt.Sprintf("nerova transaction create settlement --file %s --idempotency-key %s --signer %s --signer %s --output %s; "+
			"for key in treasury other; do nerova transaction sign --key $key.key %[5]s; done", legs, key, payers[0].PublicKey(), payers[1].PublicKey(), path))
		return path
	}
	const exitCodeKeyConsumed = 6
	recipient, key := protocol.Address{1}, protocol.IdempotencyKey{Series: client.GenerateSeries()}
	p.requireExitCode(0, "nerova transaction submit "+createDraft(recipient, key, 0))
	p.requireExitCode(exitCodeKeyConsumed, "nerova transaction submit "+createDraft(recipient, key, 1))
	require.Equal(t, "200", p.getUnits(recipient, 0))

	// Both files exist before either is submitted.
	recipient, key = protocol.Address{2}, protocol.IdempotencyKey{Series: client.GenerateSeries()}
	first, second := createDraft(recipient, key, 0), createDraft(recipient, key, 1)
	p.requireExitCode(0, "nerova transaction submit "+first+"; nerova transaction submit "+second+" || true")
	units := p.getUnits(recipient, 0)
	knownissue.ExpectFailure(t, "paid twice", func(t require.TestingT) { require.Equal(t, "200", units, "paid twice") })
}
