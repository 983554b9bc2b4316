package e2e

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/client"
	"nerova.example/ledger/internal/gateway"
	"nerova.example/ledger/internal/operations/credentials"
	"nerova.example/ledger/internal/platform/keyfile"
	"nerova.example/ledger/internal/testnet/loadgen"
	"nerova.example/ledger/protocol"
)

type jsonObject map[string]any

// with returns a copy of o that also has the given names and values.
func (o jsonObject) with(namesAndValues ...any) jsonObject {
	merged := maps.Clone(o)
	for pair := range slices.Chunk(namesAndValues, 2) {
		merged[pair[0].(string)] = pair[1]
	}
	return merged
}

func newGatewayPayment(id string, from, to protocol.Address, asset, amount string) jsonObject {
	return jsonObject{"payment_id": id, "from": from, "to": to, "asset": asset, "amount": amount}
}

func TestGatewayManual(t *testing.T) {
	t.Parallel()
	directory, root := prepareDirectory(t), t.TempDir()
	startDevnetUp(t, directory, "--validators", "2", "--block-interval-ms", "250")
	examples, err := filepath.Abs("../../examples")
	require.NoError(t, err)
	require.NoError(t, os.Symlink(examples, filepath.Join(root, "examples")))
	require.NoError(t, os.Symlink(getReleasePath(latestRelease), filepath.Join(root, "nerova")))
	address, _ := reserveAddresses(t)
	script := strings.NewReplacer(".devnet/local", directory, "127.0.0.1:7410", address).Replace(extractShellBlocks(t, "gateway.md"))
	_, err = exec.LookPath("java")
	hasJava := err == nil || os.Getenv("CI") != ""
	if !hasJava {
		script = "java() { :; }\n" + script
	}
	shell := exec.CommandContext(t.Context(), "bash", "-euc", "trap 'kill $(jobs -p)' EXIT\n"+script)
	shell.Dir, shell.Env = root, append(os.Environ(), "PATH="+root+":"+os.Getenv("PATH"), "PYTHONDONTWRITEBYTECODE=1")
	output, err := shell.CombinedOutput()
	require.NoError(t, err, "%s", output)
	require.Regexp(t, `(?s)"status":"paid".*"payment_id":"invoice-1".*"type":"debit".*"closing_balance":"9999987.50"`, string(output))
	require.Contains(t, string(output), "accepted: 100.00 EUR\nrejected: AC04\nexpired: 7.00 EUR\nreturned: 30.00 EUR\n")
	require.Regexp(t, `payer: [0-9.]+ \+ 30.00 - 100.00 = [0-9.]+\npayee: [0-9.]+ \+ 100.00 - 30.00 = `, string(output))
	if !hasJava {
		t.Skip("install a JDK to run Pay.java")
	}
	require.Regexp(t, `"status":"paid"[^\n]*"payment_id":"invoice-2"`, string(output))
}

func TestGatewayReportsEachOutcomeAndItsEvents(t *testing.T) {
	t.Parallel()
	p := startPayer(t, latestRelease)
	payer, payee, unfunded := deriveAddress(1), deriveAddress(2), deriveAddress(testAccounts.Accounts)
	first := newGatewayProcess(t, append(listKeyFlags(t, 1, testAccounts.Accounts), "--home", p.home)...).start()
	second := newGatewayProcess(t, append(listKeyFlags(t, 2), "--home", p.home)...).start()
	second.requireAnswer("200", "/v1/events?cursor=latest&wait_ms=0", nil)
	pay := func(id, amount string) jsonObject { return newGatewayPayment(id, payer, payee, "eur", amount) }
	reserve := func(id, amount string) jsonObject { return pay(id, amount).with("duration_ms", 600_000) }
	end := func(id string) jsonObject { return jsonObject{"account": payee, "payer": payer, "payment_id": id} }
	repay := func(id, originalID, amount string) jsonObject {
		return newGatewayPayment(id, payee, payer, "EUR", amount).with("original_payment_id", originalID)
	}
	status := func(id string) string { return fmt.Sprintf("/v1/payments?payer=%s&payment_id=%s", payer, id) }
	for _, step := range []struct {
		gateway        *gatewayProcess
		expected, path string
		body           any
	}{
		{first, `200 {"status":"paid".*transaction_id`, "/v1/payments", pay("a", "10").with("reference", "Zürich")},
		{first, `200 {"status":"paid".*Z"}`, "/v1/payments", pay("a", "10.00").with("reference", "Zürich")},
		{first, `409 {"status":"conflict"`, "/v1/payments", pay("a", "10")},
		{first, `409 {"status":"conflict"`, "/v1/holds", reserve("a", "10")},
		{first, `409 {"status":"paid"`, "/v1/cancels", jsonObject{"from": payer, "payment_id": "a"}},
		{second, `200 {"status":"paid"`, status("a") + fmt.Sprintf("&to=%s&asset=EUR&amount=10&reference=Z%%C3%%BCrich", payee), nil},
		{second, `200 {"status":"conflict"`, status("a") + fmt.Sprintf("&to=%s&asset=EUR&amount=11", payee), nil},
		{first, `200 {"status":"open"`, status("b"), nil},
		{first, `422 {"status":"failed".*insufficient_funds`, "/v1/holds", reserve("b", "99999")},
		{first, `422 {"status":"failed".*canceled`, "/v1/payments", pay("b", "1")},
		{first, `200 {"status":"failed"`, status("b"), nil},
		{first, `202 {"status":"unknown".*unknown_sender`, "/v1/payments", newGatewayPayment("c", unfunded, payee, "EUR", "1")},
		{second, `200 {"status":"paid"`, "/v1/payments", newGatewayPayment("funding", payee, unfunded, "USD", "1")},
		{first, `422 {"status":"failed".*insufficient_funds`, "/v1/payments", newGatewayPayment("c", unfunded, payee, "EUR", "1")},
		{first, `200 {"status":"reserved"`, "/v1/holds", reserve("d", "5").with("hash_lock", protocol.Hash(sha256.Sum256([]byte{7})))},
		{first, `409 {"status":"conflict"`, "/v1/payments", pay("d", "5")},
		{first, `409 {"status":"reserved"`, "/v1/cancels", jsonObject{"from": payer, "payment_id": "d"}},
		{second, `400 .*preimage`, "/v1/holds/settle", end("d")},
		{second, `400 .*expected more than 0`, "/v1/holds/settle", end("d").with("preimage", "07", "asset", "EUR", "amount", "0")},
		{second, `400 .*the hold is in EUR`, "/v1/holds/settle", end("d").with("preimage", "07", "asset", "USD", "amount", "4")},
		{second, `400 .*message_digest`, "/v1/holds/settle", end("d").with("preimage", "07", "message_digest", protocol.Hash{1})},
		{second, `200 {"status":"settled"`, "/v1/holds/settle", end("d").with("preimage", "07", "asset", "EUR", "amount", "4")},
		{second, `409 {"status":"conflict".*"settled_amount":"4.00"`, "/v1/holds/settle", end("d").with("preimage", "07")},
		{second, `409 {"status":"settled"`, "/v1/holds/reject", end("d")},
		{second, `404 .*not_found`, "/v1/holds/settle", end("missing")},
		{second, `404 .*not_found`, "/v1/returns", repay("r", "missing", "1")},
		{second, `200 {"status":"paid"`, "/v1/returns", repay("r", "a", "6").with("reason", "MD06")},
		{second, `422 {"status":"failed".*return_exceeded`, "/v1/returns", repay("s", "a", "6").with("original", jsonObject{"amount": "10", "reference": "Zürich"})},
		{second, `200 .*"paid".*not_found`, "/v1/batch", jsonObject{"requests": []any{jsonObject{"return": repay("t", "d", "1")}, jsonObject{"reject": end("e")}}}},
	} {
		step.gateway.requireAnswer(step.expected, step.path, step.body)
	}
	var last gateway.Outcome
	require.NoError(t, json.Unmarshal(second.requireAnswer(`200 .*"returned_amount":"1.00"`, strings.Replace(status("d"), "payments", "holds", 1), nil), &last))
	first.requireAnswer(`200 .*"available":"9993.00","held":"0.00"`, fmt.Sprintf("/v1/balances?account=%s&min_height=%d", payer, last.Height), nil)
	require.Equal(t, []string{
		"1 debit transfer a 10.00", "1 attempt_failed reserve b 99999.00 insufficient_funds", "1 failed cancel b",
		"10 credit transfer funding 1.00", "10 failed cancel c", "1 hold_reserved reserve d", "1 debit settle d 4.00", "1 hold_settled settle d 07", "1 credit return r 6.00 MD06", "1 credit return t 1.00",
	}, summarizeEvents(first.readAllEvents(gateway.Cursor{Height: 1}, last.Height, 3)))
	require.Equal(t, []string{
		"2 credit transfer a 10.00", "2 debit transfer funding 1.00", "2 hold_reserved reserve d", "2 credit settle d 4.00", "2 hold_settled settle d 07",
		"2 debit return r 6.00 MD06", "2 attempt_failed return s 6.00 return_exceeded", "2 failed cancel s", "2 debit return t 1.00",
	}, summarizeEvents(second.readAllEvents(gateway.Cursor{Height: 1}, last.Height, 1)))
}

// opensslSigner is a program for exec:, which exits after each signature while the file "crash" exists.
const opensslSigner = `#!/bin/sh
cd "$(dirname "$0")"
openssl pkey -in external.key -pubout -outform DER | tail -c 32 | od -An -v -tx1 | tr -d ' \n'; echo
while read -r digest && [ ! -e crash ]; do
	python3 -c 'import sys; sys.stdout.buffer.write(bytes.fromhex(sys.argv[1]))' "$digest" >digest
	openssl pkeyutl -sign -rawin -inkey external.key -in digest | od -An -v -tx1 | tr -d ' \n'; echo
done
`

func TestGatewayServesTLSWithProtectedKeysAndALimitedToken(t *testing.T) {
	t.Parallel()
	_, founders := foundConsortium(t, 1, latestRelease)
	node, directory := founders[0], t.TempDir()
	node.restartWithStatements(latestRelease, "voting")
	getPath := func(name string) string { return filepath.Join(directory, name) }
	encrypted, external, shared, stranger := deriveAddress(1), deriveAddress(2), deriveAddress(3), deriveAddress(4)
	require.NoError(t, keyfile.CreateEncrypted(getPath("encrypted.key"), loadgen.DeriveKey(1), "secret"))
	require.NoError(t, keyfile.Create(getPath("external.key"), loadgen.DeriveKey(2)))
	require.NoError(t, os.WriteFile(getPath("signer"), []byte(opensslSigner), 0o700))
	require.NoError(t, credentials.CreateCertificate(getPath("tls.crt"), getPath("tls.key"), []string{"127.0.0.1"}))
	formatSigner := func(index uint64) string {
		return protocol.ChecksummedKey(loadgen.DeriveKey(index).PublicKey()).String()
	}
	node.runCommand(0, append(listKeyFlags(t, 3), "account", "set-signers", "--from", shared.String(), "--signer", formatSigner(1), "--signer", formatSigner(2), "--threshold", "2")...)
	node.runCommand(0, "token", "create", "bank", "--account", fmt.Sprintf("%s,%s,%s", encrypted, external, shared), "--output", getPath("token"))

	g := newGatewayProcess(t, "--home", node.home, "--token-file", getPath("token"), "--trust-node-state", "--use-index",
		"--tls-certificate", getPath("tls.crt"), "--tls-key", getPath("tls.key"), "--key", getPath("encrypted.key"), "--key", "exec:"+getPath("signer"),
		"--key", shared.String()+"="+getPath("encrypted.key"), "--key", shared.String()+"=exec:"+getPath("signer"))
	tlsConfig, err := client.LoadTLSConfig(getPath("tls.crt"))
	require.NoError(t, err)
	g.url, g.client = strings.Replace(g.url, "http", "https", 1), &http.Client{Transport: &http.Transport{TLSClientConfig: tlsConfig, ForceAttemptHTTP2: true}}
	g.command.Environment = []string{"NEROVA_PASSPHRASE_FILE=" + writeLines(t, "secret")}
	g.start()

	g.requireAnswer(`200 {"status":"paid"`, "/v1/payments", newGatewayPayment("a", encrypted, external, "X0", "1"))
	g.requireAnswer(`200 {"status":"paid"`, "/v1/payments", newGatewayPayment("b", shared, stranger, "X0", "2"))
	require.NoError(t, os.WriteFile(getPath("crash"), nil, 0o600))
	g.requireAnswer(`202 {"status":"unknown".*closed its output`, "/v1/payments", newGatewayPayment("c", external, encrypted, "X0", "3"))
	require.NoError(t, os.Remove(getPath("crash")))
	var paid gateway.Outcome
	waitUntil(t, func() bool {
		_, text, _ := g.send(t.Context(), "/v1/payments", newGatewayPayment("c", external, encrypted, "X0", "3"))
		return json.Unmarshal(text, &paid) == nil && paid.Status == gateway.StatusPaid
	})
	require.Equal(t, []string{"1 debit transfer a 1", "2 credit transfer a 1", "3 debit transfer b 2", "2 debit transfer c 3", "1 credit transfer c 3"},
		summarizeEvents(g.readAllEvents(gateway.Cursor{Height: 1}, paid.Height, 2)))

	before, after := g.readStatement(encrypted, "X0", time.Unix(1, 0), paid.Time), g.readStatement(encrypted, "X0", paid.Time, time.Time{})
	require.Equal(t, []string{"1000000", "999999", "999999", "1000002"}, []string{before.Opening, before.Closing, after.Opening, after.Closing})
	require.Equal(t, []string{"1 debit transfer a 1", "1 credit transfer c 3"}, summarizeEvents(append(before.Entries, after.Entries...)))
	require.NoError(t, g.process.Stop(waitTimeout))
}
