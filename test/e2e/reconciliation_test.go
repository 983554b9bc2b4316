package e2e

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/internal/testnet/loadgen"
	nerovav1 "nerova.example/ledger/proto/nerova/v1"
	"nerova.example/ledger/proto/nerova/v1/nerovav1connect"
	"nerova.example/ledger/protocol"
)

// startOmittingNode returns the URL of a proxy that removes the entries with reference from statements.
func (p *payer) startOmittingNode(reference string) string {
	settings, err := config.Load(p.home)
	require.NoError(p.t, err)
	proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: settings.API.ListenAddress})
	proxy.ModifyResponse = func(response *http.Response) error {
		if response.Request.URL.Path != nerovav1connect.LedgerServiceGetStatementProcedure || response.StatusCode != http.StatusOK {
			return nil
		}
		defer response.Body.Close()
		var page nerovav1.GetStatementResponse
		if encoded, err := io.ReadAll(response.Body); err != nil {
			return err
		} else if err := proto.Unmarshal(encoded, &page); err != nil {
			return err
		}
		for _, block := range page.GetBlocks() {
			block.Entries = slices.DeleteFunc(block.GetEntries(), func(entry *nerovav1.StatementEntry) bool { return entry.GetReference() == reference })
		}
		encoded, err := proto.Marshal(&page)
		response.Body = io.NopCloser(bytes.NewReader(encoded))
		response.Header.Del("Content-Length")
		return err
	}
	server := httptest.NewServer(proxy)
	p.t.Cleanup(server.Close)
	return server.URL
}

func TestReconciliationManual(t *testing.T) {
	t.Parallel()
	p := startPayer(t, latestRelease)
	output := p.requireExitCode(0, fmt.Sprintf(`set -a; FAULTY_NODE=%s CORRECT_NODE=%s OTHER=%s
		BANK=$(nerova key create bank.key | awk '/^Address/ {print $2}')
		nerova transfer --key treasury.key --to $BANK --amount 7 --asset EUR
		%s export -p > variables.sh`, p.startOmittingNode("INV-1"), p.startOmittingNode("none"), protocol.Address{1}, extractShellBlocks(t, "reconciliation.md")))
	const daySummary = `Opening balance: +7\.00\nCredits: +155\.50\nDebits: +0\.00\nClosing balance: +162\.50\nMovements: +2\n`
	require.Regexp(t, daySummary, output)
	require.Regexp(t, `the statement is incomplete: .* from 700 to 4250 units, but the closing balance is 16250\nAn entry is missing`, output)

	const reconcile = "nerova reconcile $BANK --asset EUR --proof-directory "
	const reconcilePair = reconcile + "zero --since $(cat since) --node "
	const listReferences = ` | grep -o '"reference":"[^"]*"' | tr -d '\n"'`
	for _, step := range []struct {
		expectedCode            int
		expectedOutput, command string
	}{
		{0, `^\x{FEFF}time,.*\n.*,EUR,120\.00,127\.00,INV-1,,\n.*,EUR,35\.50,162\.50,INV-2,,\n$`, "cat day.csv"},
		{0, `^TIME.*\n.*"INV-2".*\n\n`, "nerova statement $BANK --reference INV-2"},
		{exitCodeTransactionFailed, "insufficient_funds", "nerova transfer --key treasury.key --to $BANK --amount 900000 --asset EUR --reference FAILED"},
		{0, "succeeded", "nerova transfer --key bank.key --to $OTHER --amount 0.50 --asset EUR --reference =1+1"},
		{0, `Debits: +0\.50\nClosing balance: +162\.00(?s:.*),-0\.50,162\.00,'=1\+1,`, reconcile + "proofs --since $UNTIL --csv next.csv; cat next.csv"},
		{0, daySummary + ".*assumed balance of zero", reconcile + "empty --since $SINCE --until $UNTIL"},
		{0, "incomplete", reconcile + "proofs --since $SINCE --node $FAULTY_NODE --use-index --csv faulty.csv || test ! -e faulty.csv"},
		{0, daySummary, reconcile + "proofs --since $SINCE --until $UNTIL --csv day.csv"},
		{2, "not an exported statement", reconcile + "proofs --csv bank.key"},
		{2, "expected a date", reconcile + "proofs --since ''"},
		{1, "has not ended", reconcile + "proofs --until 2999-01-01"},
		{2, "a time with a zone", reconcile + "proofs --since 2027-01-08T17:00:00"},
		{1, "another account, asset or time", `set -- proofs/*; cp $2 $1;` + reconcile + "proofs --since $SINCE"},
		{0, "^reference:reference:INV-1reference:INV-2$", "cat credits.jsonl" + listReferences},
		{0, "^" + strings.Repeat("reference:INV-2", 2) + "$", `NEXT=$(grep INV-1 credits.jsonl | sed 's/.*"next":"//; s/".*//')
			HEIGHT=$(nerova balance $BANK --asset EUR | awk '/^EUR/ {print $3 + 3}')
			for flag in false true; do nerova credits $BANK --from $NEXT --to-height $HEIGHT --use-index=$flag; done` + listReferences},
		// The node omits a credit and an equal debit, so the entries add up.
		{1, "incomplete: .* a balance of -13800 units", reconcile + `pair --save-only
			sleep 1; SINCE=$(date -u +%FT%TZ); sleep 1
			nerova transfer --key treasury.key --to $BANK --amount 200 --asset EUR --reference INV-1
			nerova transfer --key bank.key --to $OTHER --amount 300 --asset EUR
			nerova transfer --key treasury.key --to $BANK --amount 200 --asset EUR --reference INV-3
			nerova transfer --key bank.key --to $OTHER --amount 200 --asset EUR --reference INV-1
			` + reconcile + "pair --since $SINCE --node $FAULTY_NODE --use-index"},
		// Such a pair can also leave every balance positive.
		{0, `Credits: +9\.00\nDebits: +9\.00\n`, reconcile + `zero --save-only
			sleep 1; date -u +%FT%TZ > since; sleep 1
			nerova transfer --key treasury.key --to $BANK --amount 9 --asset EUR --reference INV-1
			nerova transfer --key bank.key --to $OTHER --amount 9 --asset EUR --reference INV-1
			` + reconcilePair + "$FAULTY_NODE"},
		{1, "incomplete: the 0 entries of .* differ from the 2 entries of ", reconcilePair + "$FAULTY_NODE,$CORRECT_NODE --use-index"},
		{1, "incomplete: the 2 entries of .* differ from the 0 entries of ", reconcilePair + "$CORRECT_NODE,$FAULTY_NODE --use-index"},
		{0, `Movements: +0\n.*\nEqual statements: +1;`, reconcilePair + "$FAULTY_NODE --use-index"},
		{0, `Movements: +2\n.*\nEqual statements: +2;`, reconcilePair + "$CORRECT_NODE," + p.startOmittingNode("none") + " --use-index"},
	} {
		require.Regexp(t, step.expectedOutput, p.requireExitCode(step.expectedCode, ". ./variables.sh; "+step.command), step.command)
	}
}

func TestReconciliationShowsNoBalanceBetweenTheLegsOfASettlement(t *testing.T) {
	t.Parallel()
	p := startPayer(t, latestRelease)
	output := p.requireExitCode(0, fmt.Sprintf(`BANK=$(nerova key create bank.key | awk '/^Address/ {print $2}')
		nerova transfer --key treasury.key --to $BANK --amount 40 --asset EUR
		printf 'from,to,asset,amount\n%%s,%%s,EUR,500.00\n%%s,%%s,EUR,490.00\n' $BANK %[1]s %[1]s $BANK > ring.csv
		nerova transaction create settlement --file ring.csv --output ring.json $(for name in bank treasury; do nerova key show $name.key | awk '/^Public/ {print "--signer", $NF}'; done)
		for name in bank treasury; do nerova transaction sign --key $name.key ring.json; done
		nerova transaction submit ring.json
		nerova reconcile $BANK --asset EUR --proof-directory proofs --csv day.csv
		cut -d, -f8,9 day.csv`, loadgen.DeriveKey(0).PublicKey().Address()))
	require.Contains(t, output, "amount,balance\n40.00,40.00\n-500.00,30.00\n490.00,30.00\n")
}
