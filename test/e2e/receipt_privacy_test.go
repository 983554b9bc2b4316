package e2e

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/testnet/loadgen"
	"nerova.example/ledger/protocol"
)

// countRevealedBalances returns how many state keys of opening balances occur in contents.
func countRevealedBalances(contents []byte) (count int) {
	for index := range testAccounts.Accounts {
		address := loadgen.DeriveKey(index).PublicKey().Address()
		for asset := range protocol.AssetID(testAccounts.Assets) {
			key := protocol.ComputeBalanceKey(address, asset)
			count += bytes.Count(contents, key[:])
		}
	}
	return count
}

// payWithReceipt pays 12.50 EUR with a release's command, and returns the contents of rent-N.receipts.
func (p *payer) payWithReceipt(release int) []byte {
	p.requireExitCode(0, fmt.Sprintf("%s transfer --key treasury.key --to %s --amount 12.50 --asset EUR --receipt rent-%d.receipts",
		getReleasePath(release), receiver, release))
	contents, err := os.ReadFile(p.getPath(fmt.Sprintf("rent-%d.receipts", release)))
	require.NoError(p.t, err)
	return contents
}

func TestReceiptAndTransactionFilesProveAssetsWithoutBalances(t *testing.T) {
	t.Parallel()
	p := startPayer(t, latestRelease)
	verify := fmt.Sprintf("nerova receipt verify --genesis %s ", p.network.Genesis.Hash())

	contents := p.payWithReceipt(latestRelease)
	require.Zero(t, countRevealedBalances(contents))
	require.Contains(t, p.requireExitCode(0, fmt.Sprintf("%srent-%d.receipts", verify, latestRelease)), "12.50 EUR")

	require.NoError(t, os.WriteFile(p.getPath("forged.receipts"), bytes.Replace(contents, []byte("\x03EUR\x02"), []byte("\x03EUR\x00"), 1), 0o600))
	require.Contains(t, p.requireExitCode(1, verify+"forged.receipts"), "in the asset table")

	var transaction struct {
		ChainProof []byte `json:"chain_proof"`
	}
	p.requireExitCode(0, fmt.Sprintf("nerova transaction create transfer --signer %s --to %s --amount 1 --asset USD --output transfer.json",
		loadgen.DeriveKey(0).PublicKey(), receiver))
	require.NoError(t, json.Unmarshal([]byte(p.requireExitCode(0, "cat transfer.json")), &transaction))
	require.NotEmpty(t, transaction.ChainProof)
	require.Zero(t, countRevealedBalances(transaction.ChainProof))
	require.Contains(t, p.requireExitCode(0, "nerova transaction inspect transfer.json"), "1.00 USD")
}

func TestReceiptFileOmitsAssetsBeforeVersion4(t *testing.T) {
	t.Parallel()
	p := startPayer(t, 3)
	verify := fmt.Sprintf("%s receipt verify rent-%d.receipts", getReleasePath(latestRelease), latestRelease)

	require.Zero(t, countRevealedBalances(p.payWithReceipt(latestRelease)))

	require.Contains(t, p.requireExitCode(0, verify), "12.50 EUR", "the home directory has the genesis file")
	require.Contains(t, p.requireExitCode(0, fmt.Sprintf("%s --genesis %s", verify, p.network.Genesis.Hash())), "1250 smallest units of asset 0")

	verify += fmt.Sprintf(" --json --genesis %s 2>&1", p.network.Genesis.Hash())
	require.Regexp(t, `"warning":"the file does not prove the code and decimals of asset 0.*\n.*"to":"\w+","asset_id":0,"units":"1250"`, p.requireExitCode(0, verify))
	require.Contains(t, p.requireExitCode(0, verify+" --node "+p.network.ListEndpoints()[0]), `"asset":"EUR","amount":"12.50","asset_id":0,"units":"1250"`)
}
