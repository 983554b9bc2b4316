package e2e

import (
	"io"
	"net/http"
	"os"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus/testutil/promlint"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"nerova.example/ledger/client"
	"nerova.example/ledger/internal/node/dashboard/browsertest"
	"nerova.example/ledger/internal/testnet/devnet/scenario"
	"nerova.example/ledger/internal/testnet/loadgen"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/account"
	"nerova.example/ledger/protocol/keyed"
	"nerova.example/ledger/protocol/reference"
)

// monitoredTransfer pays an account without an opening balance.
var monitoredTransfer = protocol.Transfer{To: loadgen.DeriveKey(5000).PublicKey().Address(), Amount: protocol.NewAmount(1234)}

func submitMonitoredOperation(t *testing.T, connection *client.Client, operation protocol.Operation) (*protocol.Receipt, error) {
	t.Helper()
	transaction, err := connection.Sign(operation, loadgen.DeriveKey(0))
	require.NoError(t, err)
	return connection.Submit(t.Context(), transaction, client.WithOnlyEndpoint(0), client.WithFirstSubmission())
}

// newMonitoredScenario runs the latest release on validator 0, and initialRelease on the three others.
func newMonitoredScenario(initialRelease int) *scenario.Scenario {
	plan := newFastScenario(4, initialRelease)
	plan.InitialBinaries = map[int]string{0: getReleasePath(latestRelease)}
	return plan
}

func TestDashboardFollowsARollingUpgradeAndItsOwnNodeRestart(t *testing.T) {
	t.Parallel()
	network, connection := startNetwork(t, newMonitoredScenario(previousRelease))
	page := browsertest.OpenPage(t, network.ListEndpoints()[0])
	page.WaitForText("#validator-legend", "4 voting")
	page.WaitForText("#upgrade", "25% of power is ready. The threshold is 100%.")
	page.WaitForText("#releases", "Release 6: 25%, 1 validator")

	require.NoError(t, network.ApplyEvent(newEvent(0, scenario.Kill, 2, 3)))
	page.WaitForText("#notices", "connected to no more than two thirds of power")
	page.WaitForText("#validator-legend", "2 offline")
	page.WaitForText("#figures", " missing")
	page.CheckLayout("lost-quorum")
	require.NoError(t, network.ApplyEvent(newUpgrade(0, latestRelease, 2, 3)))
	page.WaitForText("#upgrade", "75% of power is ready")

	require.NoError(t, network.ApplyEvent(newEvent(0, scenario.Kill, 0)))
	page.WaitForText("#connection", "The node does not answer")
	page.CheckLayout("unreachable")
	require.NoError(t, network.ApplyEvent(newUpgrade(0, latestRelease, 0)))
	page.WaitForText("#mode", "voting")
	page.WaitForText("#node-name", "release 6")
	require.NoError(t, network.ApplyEvent(newUpgrade(0, latestRelease, 1)))
	page.WaitForText("#figures", "protocol version 6")
	page.WaitForText("#mode", "voting")
	page.WaitForText("#throughput", "version 5 → 6")
	page.WaitForText("#upgrade", "no upgrade in progress")
	page.WaitForText("#upgrade", "Protocol version 6 became active after height")

	const markup = `<img src=x onerror="document.title=1"><b>INV-1</b>`
	transfer := keyed.Transfer{
		Transfer: monitoredTransfer, Details: keyed.Details{Key: protocol.IdempotencyKey{Series: protocol.Series{1}}, Reference: markup + "\u202e"},
	}
	receipt, err := submitMonitoredOperation(t, connection, transfer)
	require.NoError(t, err)
	duplicate, err := submitMonitoredOperation(t, connection, transfer)
	require.NoError(t, err)
	page.SubmitText("#query", duplicate.Result.ID.String())
	page.WaitForText("#search-result", "an earlier payment with this idempotency key succeeded")
	page.WaitForText("#search-result", transfer.Key.String())
	page.SubmitText("#query", " "+strings.ToUpper(receipt.Result.ID.String()))
	page.WaitForText("#search-result", markup+`\u202e`)
	page.WaitForText("#search-result .badge", "succeeded")
	require.Zero(t, page.CountElements("#search-result img, #search-result b"))
	page.CheckLayout("transaction")

	page.MustElement("#search-result td:nth-child(2) a").MustClick()
	page.WaitForText("#search-result", monitoredTransfer.To.String())
	page.WaitForText("#search-result", "1,234 "+network.Genesis.Assets[0].Code)
	for query, expected := range map[string]string{
		strconv.FormatUint(receipt.Block.Header.Height, 10): receipt.Block.Header.StateRoot.String(),
		protocol.TransactionID{}.String():                   "no transaction has this ID",
		"999,999,999":                                       "has not committed height 999999999",
		"nrv" + strings.Repeat("0", 72):                     "invalid checksum",
		"<script>":                                          `"<script>" is not a height`,
	} {
		page.SubmitText("#query", query)
		page.WaitForText("#search-result", expected)
	}
	checkAccountControls(t, page, connection)
}

// checkAccountControls restricts the issuer's own account, and looks up that account and each transaction.
func checkAccountControls(t *testing.T, page *browsertest.Page, connection *client.Client) {
	issuer := loadgen.DeriveKey(0).PublicKey().Address()
	signers := protocol.SignerSet{Threshold: 1, Keys: []protocol.PublicKey{protocol.GenerateKey().PublicKey()}}
	signerText := signers.ListChecksummedKeys()[0].String()
	page.SetWidth(390)
	for _, step := range []struct {
		operation                    protocol.Operation
		transactionText, accountText string
	}{
		{account.Freeze{Holder: issuer, IsFrozen: true}, "Holder\n" + issuer.String(), "balance frozen"},
		{account.Pause{IsPaused: true}, "pause\nAccount\n" + issuer.String() + "\nAsset", "asset paused"},
		{account.SetSigners{Signers: signers}, "New signers\n1 of these keys", signerText},
	} {
		receipt, err := submitMonitoredOperation(t, connection, step.operation)
		require.NoError(t, err)
		page.SubmitText("#query", receipt.Result.ID.String())
		page.WaitForText("#search-result", step.transactionText)
		page.SubmitText("#query", issuer.String())
		page.WaitForText("#search-result", step.accountText)
	}
	page.CheckLayout("restricted-account")
}

// waitForResponse returns the body once url answers with expectedStatus and every expected text.
func waitForResponse(t *testing.T, url string, expectedStatus int, expectedTexts ...string) (text string) {
	t.Helper()
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		response, err := http.Get(url)
		require.NoError(collect, err)
		defer response.Body.Close()
		body, err := io.ReadAll(response.Body)
		require.NoError(collect, err)
		require.Equal(collect, expectedStatus, response.StatusCode)
		text = string(body)
		for _, expected := range expectedTexts {
			require.Contains(collect, text, expected)
		}
	}, waitTimeout, pollInterval)
	return text
}

func listMetricNames(text string) (names []string) {
	for _, match := range regexp.MustCompile(`\b(nerova_\w+?)(_bucket|_sum|_count)?\b`).FindAllStringSubmatch(text, -1) {
		names = append(names, match[1])
	}
	return names
}

func TestMetricsAndProbesReportTrafficAndALostQuorum(t *testing.T) {
	t.Parallel()
	network, connection := startNetwork(t, replaceRefusedReleases(t, newMonitoredScenario(1)))
	endpoint := network.ListEndpoints()[0]
	_, err := submitMonitoredOperation(t, connection, monitoredTransfer)
	require.NoError(t, err)
	_, err = submitMonitoredOperation(t, connection, reference.Transfer{Transfer: monitoredTransfer, Reference: "INV-1"})
	require.ErrorContains(t, err, "feature_not_active")

	waitForResponse(t, endpoint+"/readyz", http.StatusOK, "ok: voting")
	metrics := waitForResponse(t, endpoint+"/metrics", http.StatusOK,
		`nerova_status{mode="voting"} 1`, "nerova_connected_peers 3\n", "nerova_receipt_latency_seconds_count 1\n",
		`nerova_refusals_total{code="feature_not_active"}`)
	problems, err := promlint.New(strings.NewReader(metrics)).Lint()
	require.NoError(t, err)
	require.Empty(t, problems)

	// promtool cannot know whether a metric exists, and an alert on a misspelled one never fires.
	alerts, err := os.ReadFile("../../deploy/prometheus/alerts.yml")
	require.NoError(t, err)
	manual, err := os.ReadFile("../../docs/monitoring.md")
	require.NoError(t, err)
	metrics += waitForResponse(t, endpoint+"/metrics?per_validator=true", http.StatusOK, "nerova_validator_vote_ratio{")
	metrics += fetchMetricsOfNodeWithCredentials(t) // A devnet has no credentials.
	require.Subset(t, listMetricNames(metrics), listMetricNames(string(alerts)+string(manual)))
	require.Subset(t, listMetricNames(string(manual)), listMetricNames(metrics))

	require.NoError(t, network.ApplyEvent(newEvent(0, scenario.Kill, 2, 3)))
	waitForResponse(t, endpoint+"/readyz", http.StatusServiceUnavailable)
	waitForResponse(t, endpoint+"/healthz", http.StatusOK)
	livePower := strconv.FormatUint(2*network.Genesis.Validators[0].Power, 10)
	waitForResponse(t, endpoint+"/metrics", http.StatusOK, "nerova_ready 0\n", "nerova_live_power "+livePower+"\n")
}
