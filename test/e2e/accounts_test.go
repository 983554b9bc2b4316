package e2e

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/client"
	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/internal/platform/keyfile"
	"nerova.example/ledger/internal/testnet/devnet"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/keyed"
)

func TestAccountsManual(t *testing.T) {
	t.Parallel()
	p := startPayer(t, latestRelease)
	tokenScript, _ := p.prepareTokenKey()
	output := p.requireExitCode(0, "set -a; FAULTY_NODE="+p.startOmittingNode("INV-20")+" OTHER_HOME="+devnet.GetHomeDirectory(p.network.Directory, 1)+"\n"+
		tokenScript+extractShellBlocks(t, "accounts.md")+"export -p > variables.sh")
	require.Regexp(t, `Signers: +2 of 3`, output)
	require.Regexp(t, `(?s)statement is incomplete.*Opening balance: +1000\.00.*Closing balance: +970\.00`, output)
	loadKey := func(name string) *protocol.PrivateKey {
		key, err := keyfile.Load(p.getPath(name + ".key"))
		require.NoError(t, err)
		return key
	}
	bank, treasury := loadKey("bank").PublicKey().Address(), loadKey("treasury").PublicKey().Address()
	require.Equal(t, "97000", p.getUnits(bank, 0))

	const exitCodeUsage = 2
	const pay, current = `nerova transfer --to $TREASURY --amount 10 --asset EUR `, ` --from $BANK --key dora.key --key $TOKEN_KEY`
	payFile := "nerova transfer --file " + writeLines(t, "payment_id,to,asset,amount", "rent-1,"+treasury.String()+",EUR,5.00")
	for _, step := range []struct {
		expectedCode            int
		expectedOutput, command string
	}{
		{exitCodeNoAnswer, "requires 2 of the keys", pay + "--key bank.key"},
		{exitCodeNoAnswer, "requires 2 of the keys", pay + "--from $BANK --key ann.key --key cleo.key"},
		{exitCodeNoAnswer, "requires 1 of the keys", "nerova governance propose --set-issuer EUR=$TREASURY"},
		{exitCodeTransactionFailed, "frozen", pay + "--key treasury.key"},
		{0, `1\.00 EUR`, "nerova mint --key issuer.key --to $TREASURY --amount 1 --asset EUR --receipt mint.receipts; nerova receipt verify mint.receipts"},
		{0, `burn_frozen.*500\.00`, "nerova statement $TREASURY"},
		{1, "no open proposal", "nerova burn-frozen --key issuer.key --asset EUR $TREASURY"},
		{exitCodeUsage, "mixes burns", "nerova governance propose --burn-frozen EUR:$BANK=1 --set-issuer EUR=$BANK"},
		{exitCodeUsage, "--from", pay + "--key ann.key --key $TOKEN_KEY"},
		{exitCodeUsage, "threshold is 2", "nerova account set-signers --signer $ANN --threshold 2" + current},
		{exitCodeUsage, "requires 2 of the keys", "nerova transaction create cancel --asset EUR --from $BANK --signer $ANN --output cancel.json --idempotency-key 0123456789abcdef0123456789abcdef:0"},
		{0, `970\.00 .*frozen`, "nerova freeze --key issuer.key --asset EUR $BANK; nerova balance $BANK"},
		{exitCodeTransactionFailed, "frozen", pay + current},
		{exitCodeUsage, "the issuer of EUR is", "nerova unfreeze --asset EUR $BANK" + current},
		{0, `Operation: +unfreeze\n.*\nAsset: +EUR.*\nHolder: +` + bank.String(), `nerova transaction create unfreeze --asset EUR $BANK --output unfreeze.json --signer ` +
			loadKey("issuer").PublicKey().String() + `; nerova transaction sign --key issuer.key unfreeze.json; nerova transaction submit unfreeze.json`},
		{0, `970\.00 .*paused`, "nerova pause --key issuer.key --asset EUR; nerova balance $BANK"},
		{exitCodeTransactionFailed, "paused", pay + current},
		{0, "succeeded", "nerova unpause --key issuer.key --asset EUR"},
		{0, "paid by an earlier transaction", pay + "--payment-id fee-1" + current},
		{0, "(?i)paid", payFile + current},
		{0, "(?i)paid", payFile + " --from $BANK --key ann.key --key $TOKEN_KEY"},
		{0, `(?s)10\.00.*20\.00.*5\.00`, "nerova statement $BANK"},
		{0, `(?s)Account: +` + bank.String() + `\nNew signers: +1 of 1.*succeeded`, `nerova transaction create set-signers --from $BANK --signer $ANN,$BEN --new-signer $ANN --threshold 1 --output signers.json
			for key in ann.key $TOKEN_KEY; do nerova transaction sign --key $key signers.json; done; nerova transaction submit signers.json`},
	} {
		require.Regexp(t, step.expectedOutput, p.requireExitCode(step.expectedCode, ". ./variables.sh; "+step.command), step.command)
	}

	mint, err := p.ledger.Sign(protocol.Mint{To: treasury, Amount: protocol.NewAmount(1)}, loadKey("treasury"))
	require.NoError(t, err)
	_, err = p.ledger.Submit(t.Context(), mint)
	require.ErrorContains(t, err, "is not the issuer")

	fee := client.Payment{ID: "fee-2", From: bank, Operation: protocol.Transfer{To: treasury, Amount: protocol.NewAmount(100)}}
	result, err := p.ledger.PayOnce(t.Context(), fee, loadKey("ann"))
	require.NoError(t, err)
	status, err := p.ledger.CancelKeyFor(t.Context(), bank, keyed.Cancel{Key: result.Key}, loadKey("ann"))
	require.NoError(t, err)
	require.Equal(t, keyed.StatusConsumed, status)
	require.Equal(t, "96400", p.getUnits(bank, 0))
}

func TestGovernanceKeysStayThroughARotation(t *testing.T) {
	t.Parallel()
	_, founders := foundConsortium(t, 1, latestRelease)
	founder, councilPath := founders[0], filepath.Join(t.TempDir(), "council.key")
	council, governanceAccount := protocol.GenerateKey(), founder.PublicKey.Address().String()
	require.NoError(t, keyfile.Create(councilPath, council))
	setSigners := []string{"account", "set-signers", "--from", governanceAccount, "--threshold", "1", "--signer"}
	founder.runCommand(0, append(setSigners, protocol.ChecksummedKey(council.PublicKey()).String(), "--key", config.KeyPath(founder.home))...)

	successor := founder.startFollower("successor")
	proposeAsCouncil := []string{"propose", "--validator", founder.Operator, "--key", councilPath}
	founder.runGovernance(0, append(proposeAsCouncil, "--rotate-key", founder.Operator+"="+successor.getDescriptorPath())...)
	waitUntilAllLive(successor)

	successor.requireUnknownSender("requires 1 of the keys", "governance", "propose", "--set-parameter", "activation_delay=50")
	successor.runGovernance(0, append(proposeAsCouncil, "--set-parameter", "activation_delay=50")...)
	successor.runCommand(0, append(setSigners, protocol.ChecksummedKey(successor.PublicKey).String(), "--key", councilPath)...)
	successor.runGovernance(0, "propose", "--set-parameter", "activation_delay=60")
}
