package e2e

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/client"
	"nerova.example/ledger/internal/payments/offline"
	"nerova.example/ledger/internal/platform/keyfile"
	"nerova.example/ledger/internal/testnet/knownissue"
	"nerova.example/ledger/internal/testnet/loadgen"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/keyed"
)

func TestReorderedSettlementWithAPlainKeyPaysOnce(t *testing.T) {
	t.Parallel()
	p, payers := startKeyedPayer(t), []*protocol.PrivateKey{loadgen.DeriveKey(0), loadgen.DeriveKey(1)}
	require.NoError(t, keyfile.Create(p.getPath("other.key"), payers[1]))
	// formatScript returns the script that writes a signed settlement of 2.00 EUR whose first leg debits payers[firstIndex].
	formatScript := func(binary string, recipient protocol.Address, key protocol.IdempotencyKey, firstIndex int) (script, path string) {
		formatLeg := func(index int) string {
			return fmt.Sprintf("%s,%s,EUR,1.00", payers[index].PublicKey().Address(), recipient)
		}
		legs, path := writeLines(t, "from,to,asset,amount", formatLeg(firstIndex), formatLeg(1-firstIndex)), fmt.Sprintf("%d-%d.json", recipient[0], firstIndex)
		return fmt.Sprintf("%s transaction create settlement --file %s --idempotency-key %s --signer %s --signer %s --output %s; "+
			"for key in treasury other; do nerova transaction sign --key $key.key %[6]s; done", binary, legs, key, payers[0].PublicKey(), payers[1].PublicKey(), path), path
	}
	higherIndex := 0
	if payers[0].PublicKey().Address().String() < payers[1].PublicKey().Address().String() {
		higherIndex = 1
	}
	script, _ := formatScript("nerova", protocol.Address{5}, protocol.IdempotencyKey{Series: client.GenerateSeries()}, higherIndex)
	require.Contains(t, p.requireExitCode(2, script), "must debit the lowest debited address, "+payers[1-higherIndex].PublicKey().Address().String())
	// Release 5 writes both orders.
	createDraft := func(recipient protocol.Address, key protocol.IdempotencyKey, firstIndex int) (path string) {
		script, path := formatScript(map[bool]string{true: getReleasePath(5), false: "nerova"}[firstIndex == higherIndex], recipient, key, firstIndex)
		p.requireExitCode(0, script)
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
	p.requireExitCode(0, "nerova transaction submit "+first)
	p.requireExitCode(exitCodeKeyConsumed, "nerova transaction submit "+second)
	p.requireExitCode(0, "nerova transaction submit "+first)
	require.Equal(t, "200", p.getUnits(recipient, 0))

	// Another payer cancels the key of an existing file.
	const exitCodeError = 1
	recipient, key = protocol.Address{3}, protocol.IdempotencyKey{Series: client.GenerateSeries()}
	first = createDraft(recipient, key, 0)
	_, err := p.ledger.CancelKey(t.Context(), keyed.Cancel{Key: key}, payers[1])
	require.NoError(t, err)
	require.Contains(t, p.requireExitCode(exitCodeError, "nerova transaction submit "+first), "has canceled")
	require.Equal(t, "0", p.getUnits(recipient, 0))

	// A program submits the signed bytes itself.
	recipient, key = protocol.Address{4}, protocol.IdempotencyKey{Series: client.GenerateSeries()}
	for _, path := range []string{createDraft(recipient, key, 0), createDraft(recipient, key, 1)} {
		draft, err := offline.LoadDraft(p.getPath(path), p.ledger.GetGenesisHash())
		require.NoError(t, err)
		transaction, err := draft.BuildTransaction()
		require.NoError(t, err)
		_, err = p.ledger.Submit(t.Context(), transaction)
		require.NoError(t, err)
	}
	units := p.getUnits(recipient, 0)
	knownissue.ExpectFailure(t, "paid twice", func(t require.TestingT) { require.Equal(t, "200", units, "paid twice") })
}

func TestSettlementIgnoresAnEqualPaymentIDOfAnotherPayer(t *testing.T) {
	t.Parallel()
	p, payers := startKeyedPayer(t), []*protocol.PrivateKey{loadgen.DeriveKey(0), loadgen.DeriveKey(1)}
	require.NoError(t, keyfile.Create(p.getPath("other.key"), payers[1]))
	recipient, lines := protocol.Address{1}, []string{"from,to,asset,amount"}
	for _, key := range payers {
		lines = append(lines, fmt.Sprintf("%s,%s,EUR,1.00", key.PublicKey().Address(), recipient))
	}
	higher := slices.MaxFunc(payers, func(a, b *protocol.PrivateKey) int {
		return strings.Compare(a.PublicKey().Address().String(), b.PublicKey().Address().String())
	})
	_, err := p.ledger.CancelPayment(t.Context(), client.Payment{ID: "trade", Operation: protocol.Transfer{To: recipient, Amount: protocol.NewAmount(1)}}, higher)
	require.NoError(t, err)
	p.requireExitCode(0, fmt.Sprintf("nerova transaction create settlement --file %s --payment-id trade --signer %s --signer %s --output trade.json; "+
		"for key in treasury other; do nerova transaction sign --key $key.key trade.json; done; nerova transaction submit trade.json",
		writeLines(t, lines...), payers[0].PublicKey(), payers[1].PublicKey()))
	require.Equal(t, "200", p.getUnits(recipient, 0))
}
