package e2e

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/protocol"
)

// prepareTokenKey returns the commands that set TOKEN_KEY. Outside CI, a machine without
// SoftHSM gets a key file instead.
func (p *payer) prepareTokenKey() (script string, hasToken bool) {
	err := exec.Command("sh", "-ec", "command -v softhsm2-util; command -v pkcs11-tool; /usr/bin/python3 -c 'import PyKCS11'").Run()
	if err != nil && os.Getenv("CI") == "" {
		return "TOKEN_KEY=token.key; nerova key create $TOKEN_KEY\n", false
	}
	require.NoError(p.t, err)
	adapterPath, err := filepath.Abs("../../examples/signer/pkcs11_signer.py")
	require.NoError(p.t, err)
	require.NoError(p.t, os.Symlink(adapterPath, p.getPath("pkcs11_signer.py")))
	return extractShellBlocks(p.t, "keys.md#Keep"), true
}

func TestCommandsSignWithoutAPlaintextKey(t *testing.T) {
	t.Parallel()
	p, recipient := startPayer(t, latestRelease), protocol.Address{1}
	tokenScript, hasToken := p.prepareTokenKey()
	p.requireExitCode(0, "set -a; TO="+recipient.String()+"\n"+extractShellBlocks(t, "keys.md#Encrypt")+tokenScript+"export -p > variables.sh")
	runWithKey := func(key, script string) {
		p.requireExitCode(0, ". ./variables.sh; KEY="+key+`
			set -- $(nerova key show $KEY | awk '{print $NF}'); ADDRESS=$1 SIGNER=$2
			nerova transfer --key treasury.key --to $ADDRESS --amount 1000 --asset EUR
			`+script)
	}
	writePayments := func(prefix string) string {
		lines := []string{"payment_id,to,asset,amount"}
		for index := range 200 {
			lines = append(lines, fmt.Sprintf("%s-%d,%s,EUR,0.01", prefix, index, recipient))
		}
		return writeLines(t, lines...)
	}
	runWithKey("vault.key", "nerova transfer --key $KEY --file "+writePayments("encrypted"))
	require.Equal(t, "200", p.getUnits(recipient, 0))

	if !hasToken {
		t.Skip("install softhsm2, opensc and python3-pykcs11 to test the token")
	}
	runWithKey("$TOKEN_KEY", `nerova transfer --key $KEY --file `+writePayments("direct")+`
		nerova approval create --signer $SIGNER --output rows.approval --file `+writePayments("approved")+`
		nerova approval sign --key $KEY rows.approval
		nerova transfer --approval rows.approval --file `+writePayments("approved")+`
		nerova transaction create transfer --signer $SIGNER --to $TO --amount 0.01 --asset EUR --output payment.json
		nerova transaction sign --key $KEY payment.json
		nerova transaction submit payment.json
		set -- $(nerova key show $NEROVA_HOME/node.key | awk '{print $NF}')
		nerova account set-signers --from $1 --key $NEROVA_HOME/node.key --signer $SIGNER --threshold 1
		nerova governance propose --validator $2 --key $KEY --set-parameter activation_delay=50`)
	require.Equal(t, "601", p.getUnits(recipient, 0))
	require.Contains(t, p.requireExitCode(1, ". ./variables.sh; echo 000000 > pin; nerova key show $TOKEN_KEY"), "CKR_PIN_INCORRECT")
}
