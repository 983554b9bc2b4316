package e2e

import (
	"fmt"
	"net/http"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"nerova.example/ledger/client"
	"nerova.example/ledger/internal/operations/credentials"
	"nerova.example/ledger/internal/platform/keyfile"
	"nerova.example/ledger/internal/testnet/loadgen"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/account"
)

// startTransfers submits count transfers of payer at once. The result waits, and counts them by result code or refusal.
func startTransfers(t *testing.T, ledger *client.Client, payer *protocol.PrivateKey, count int, amount protocol.Amount) (wait func() map[string]int) {
	var pending sync.WaitGroup
	var mutex sync.Mutex
	counts := map[string]int{}
	for range count {
		transaction, err := ledger.Sign(protocol.Transfer{To: loadgen.DeriveKey(0).PublicKey().Address(), Amount: amount}, payer)
		require.NoError(t, err)
		pending.Add(1)
		ledger.SubmitAsync(t.Context(), transaction, func(receipt *protocol.Receipt, err error) {
			defer pending.Done()
			mutex.Lock()
			defer mutex.Unlock()
			if client.GetRefusalCode(err) != "" {
				description, _, _ := strings.Cut(err.Error(), ";")
				counts[description]++
			} else if assert.NoError(t, err) {
				counts[receipt.Result.Code.String()]++
			}
		})
	}
	return func() map[string]int {
		pending.Wait()
		return counts
	}
}

// readUsage returns the series of the client consortiumToken that has the further labels.
func (m *member) readUsage(name, labels string) int {
	_, metrics := sendHTTPRequest(&http.Transport{DisableKeepAlives: true}, "http://"+m.apiAddress+"/metrics", consortiumToken)
	match := regexp.MustCompile(fmt.Sprintf(`nerova_api_%s_total\{client=%q%s\} (\S+)`, name, consortiumToken, labels)).FindStringSubmatch(metrics)
	require.NotNil(m.tb, match, name)
	value, err := strconv.ParseFloat(match[1], 64)
	require.NoError(m.tb, err)
	return int(value)
}

func TestFailingTransfersAreLimitedAndAttributedWhileValidPaymentsPass(t *testing.T) {
	t.Parallel()
	const floodCount, validCount = 4000, 1000
	c, founders := foundConsortium(t, 1, latestRelease)
	node, ledger, frozen := founders[0], c.newClient(nil, founders...), loadgen.DeriveKey(1)
	freeze, err := ledger.Sign(account.Freeze{Holder: frozen.PublicKey().Address(), IsFrozen: true}, loadgen.DeriveKey(0))
	require.NoError(t, err)
	_, err = ledger.Submit(t.Context(), freeze)
	require.NoError(t, err)
	// A receipt precedes the node's commit, and until then admission cannot foresee these failures. A read waits for it.
	balance, err := ledger.GetBalance(t.Context(), frozen.PublicKey().Address(), 0)
	require.NoError(t, err)
	require.True(t, balance.IsFrozen)

	startedAt := time.Now()
	waitForFlood := startTransfers(t, ledger, frozen, floodCount, protocol.NewAmount(1))
	waitUntil(t, func() bool { return node.readUsage("limited_transactions", `,limit="failure_rate"`) > 0 })
	require.Equal(t, map[string]int{"succeeded": validCount}, startTransfers(t, ledger, loadgen.DeriveKey(2), validCount, protocol.NewAmount(1))())
	paid, err := ledger.PayOnce(t.Context(), client.Payment{ID: "rent", Operation: protocol.Transfer{To: protocol.Address{1}, Amount: protocol.NewAmount(1)}}, loadgen.DeriveKey(2))
	require.NoError(t, err)
	require.Equal(t, client.PaymentPaid, paid.Status)
	failedCount := waitForFlood()["frozen"]

	// The successes have earned failures, which this flood uses up.
	counts := startTransfers(t, ledger, frozen, floodCount, protocol.NewAmount(1))()
	failedCount += counts["frozen"]
	require.Equal(t, floodCount-counts["frozen"], counts["overloaded: client has reached its limit of 100 failing transactions per second, and this one would fail with frozen"], counts)
	require.LessOrEqual(t, float64(failedCount), validCount+1+credentials.DefaultFailureRate*(20+time.Since(startedAt).Seconds()))
	require.Equal(t, failedCount, node.readUsage("transactions", `,outcome="failed"`))
	require.Equal(t, validCount+2, node.readUsage("transactions", `,outcome="succeeded"`))
	require.Equal(t, 2, node.readUsage("new_state_entries", ""))
}

func TestRateLimitSparesFreezesPacesAFileAndSurvivesARollback(t *testing.T) {
	t.Parallel()
	// The second validator stays on release 5, so that the first can roll back.
	node, directory := foundKeyedConsortium(t), t.TempDir()
	ledger, issuer := node.newClient(nil, node), loadgen.DeriveKey(0)
	node.runCommand(1, "token", "limit", "--rate", "5", "nobody")
	node.runCommand(2, "token", "limit", consortiumToken)
	node.runCommand(0, "token", "limit", "--rate", "5", "--failure-rate", "7", consortiumToken)
	tokenPath, keyPath := filepath.Join(directory, "token"), filepath.Join(directory, "key")
	node.runCommand(0, "token", "create", "--output", tokenPath, consortiumToken)
	require.Len(t, regexp.MustCompile(consortiumToken+`.* 5/s +7/s\n`).FindAllString(node.runCommand(0, "token", "list"), -1), 2)
	node.runCommand(0, "status", "--token-file", tokenPath) // An unknown token makes the node read the file.

	startedAt := time.Now()
	waitForTransfers := startTransfers(t, ledger, issuer, 500, protocol.NewAmount(1))
	waitUntil(t, func() bool { return node.readUsage("limited_transactions", `,limit="rate"`) > 0 })
	require.NoError(t, keyfile.Create(keyPath, issuer))
	node.runCommand(0, "freeze", "--key", keyPath, "--asset", "X0", "--token-file", tokenPath, loadgen.DeriveKey(1).PublicKey().Address().String())
	counts := waitForTransfers()
	require.LessOrEqual(t, float64(counts["succeeded"]), 5*(2+time.Since(startedAt).Seconds()))
	require.Equal(t, 500-counts["succeeded"], counts["overloaded: client has reached its limit of 5 transactions per second"], counts)

	node.runCommand(0, "token", "create", "--rate", "50", "--output", tokenPath+"2", "payroll")
	lines := []string{"payment_id,to,asset,amount"}
	for index := range 200 {
		lines = append(lines, fmt.Sprintf("row-%d,%s,X0,1", index, protocol.Address{1}))
	}
	node.runCommand(0, "transfer", "--key", keyPath, "--file", writeLines(t, lines...), "--token-file", tokenPath+"2")

	node.restartWithStatements(previousRelease, "voting")
	require.Equal(t, map[string]int{"succeeded": 100}, startTransfers(t, node.newClient(nil, node), issuer, 100, protocol.NewAmount(1))())
}
