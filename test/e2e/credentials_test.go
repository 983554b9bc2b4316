package e2e

import (
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/client"
	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/protocol"
)

const (
	healthCheckPath = "/grpc.health.v1.Health/Check"
	getAssetsPath   = "/nerova.v1.LedgerService/GetAssets"
)

// sendHTTPRequest sends a GET for /metrics and otherwise an empty JSON call. The
// status code is 0 without a response.
func sendHTTPRequest(transport *http.Transport, url, token string) (statusCode int, body string) {
	request, _ := http.NewRequest(http.MethodPost, url, strings.NewReader("{}"))
	if strings.HasSuffix(url, "/metrics") {
		request, _ = http.NewRequest(http.MethodGet, url, nil)
	}
	request.Header = http.Header{"Content-Type": {"application/json"}, "Authorization": {"Bearer " + strings.TrimSpace(token)}}
	response, err := transport.RoundTrip(request)
	if err != nil {
		return 0, err.Error()
	}
	defer response.Body.Close()
	text, _ := io.ReadAll(response.Body)
	return response.StatusCode, string(text)
}

func waitUntilServing(t *testing.T, transport *http.Transport, baseURL string) {
	t.Helper()
	waitUntil(t, func() bool {
		_, body := sendHTTPRequest(transport, baseURL+healthCheckPath, "")
		return strings.Contains(body, "SERVING_STATUS_SERVING")
	})
}

func TestLoopbackNeedsATokenWhoseScopeARollbackDoesNotWiden(t *testing.T) {
	t.Parallel()
	_, validators := foundConsortium(t, 1, oldestRelease)
	node, transport := validators[0], &http.Transport{DisableKeepAlives: true}
	editConfig(t, node.home, func(settings *config.Config) { settings.Upgrade.MaxSignalVersion = oldestRelease })
	node.runCommand(0, "token", "create", "--scope", "submit,monitor", "--expires-in", "0", "bank")
	node.stop()
	monitorToken := node.runCommand(0, "token", "create", "--scope", "monitor", "prometheus")
	listStatusCodes := func(release int) (codes []int) {
		node.start(release)
		defer node.stop()
		waitUntilCurrent("voting", node)
		node.runCommand(0, "status")
		for _, token := range []string{"", monitorToken} {
			for _, path := range []string{"/metrics", getAssetsPath} {
				code, _ := sendHTTPRequest(transport, "http://"+node.apiAddress+path, token)
				codes = append(codes, code)
			}
		}
		return codes
	}
	for _, release := range []int{latestRelease, previousRelease, oldestRelease} {
		require.Equal(t, []int{401, 401, 200, 403}, listStatusCodes(release), "release %d", release)
	}

	require.NoError(t, os.Chmod(config.KeyPath(node.home), 0o666))
	output, err := captureCommand(t, "node", "--home", node.home)
	require.Error(t, err)
	require.Contains(t, output, "mode is 0666")
}

// createFollowerWithTLS returns a running validator and its follower, which is not started.
func createFollowerWithTLS(t *testing.T) (validator, follower *member) {
	_, validators := foundConsortium(t, 1, latestRelease)
	follower = validators[0].createMember("follower", "operator-0", "--api-host", "localhost", "--seed", validators[0].getDescriptorPath())
	follower.installGenesis()
	return validators[0], follower
}

func TestTokenStaysRevokedAfterARollback(t *testing.T) {
	t.Parallel()
	_, validators := foundConsortium(t, 1, 3)
	node := validators[0]
	node.stop()
	runRelease := func(release int, arguments ...string) {
		output, err := exec.CommandContext(t.Context(), getReleasePath(release), append(arguments, "--home", node.home)...).CombinedOutput()
		require.NoError(t, err, string(output))
	}
	for creator, revokers := range map[int][]int{previousRelease: {3}, latestRelease: {oldestRelease, previousRelease}} {
		for _, revoker := range revokers {
			runRelease(creator, "token", "create", "bank")
			node.start(latestRelease)
			waitUntilCurrent("voting", node)
			node.stop()
			require.Contains(t, node.runCommand(0, "token", "list"), "bank")

			runRelease(revoker, "token", "create", "bank")
			runRelease(revoker, "token", "revoke", "bank")
			require.NotContains(t, node.runCommand(0, "token", "list"), "bank")
		}
	}
}

func (m *member) newTLSTransport(certificateName string) *http.Transport {
	trusted, err := client.LoadTLSConfig(filepath.Join(m.home, certificateName))
	require.NoError(m.tb, err)
	return &http.Transport{TLSClientConfig: trusted, DisableKeepAlives: true}
}

// fetchMetricsOfNodeWithCredentials runs a node that has a certificate and an expiring token.
func fetchMetricsOfNodeWithCredentials(t *testing.T) string {
	validator, node := createFollowerWithTLS(t)
	defer validator.stop()
	validator.runCommand(0, "peer", "add", protocol.ChecksummedKey(node.PublicKey).String())
	token := node.runCommand(0, "token", "create", "--scope", "monitor", "prometheus")
	node.start(latestRelease)
	defer node.stop()
	baseURL, transport := "https://"+node.apiAddress, node.newTLSTransport("api.crt")
	waitUntilServing(t, transport, baseURL)
	statusCode, metrics := sendHTTPRequest(transport, baseURL+"/metrics", token)
	require.Equal(t, http.StatusOK, statusCode, metrics)
	return metrics
}

func TestCertificateIsRenewedWithoutARestart(t *testing.T) {
	t.Parallel()
	validator, node := createFollowerWithTLS(t)
	node.start(latestRelease)
	baseURL, previous := "https://"+node.apiAddress, node.newTLSTransport("api.crt")
	waitUntil(t, func() bool {
		_, body := sendHTTPRequest(previous, baseURL+healthCheckPath, "")
		return strings.Contains(body, "NOT_SERVING")
	})
	validator.runCommand(0, "peer", "add", protocol.ChecksummedKey(node.PublicKey).String())

	node.runCommand(0, "certificate", "renew")
	next := node.newTLSTransport("api.crt.next")
	waitUntilServing(t, previous, baseURL)
	node.runCommand(0, "certificate", "activate")
	require.NoError(t, syscall.Kill(node.process.ID(), syscall.SIGHUP))
	waitUntilServing(t, next, baseURL)
	node.runCommand(0, "status")
	_, metrics := sendHTTPRequest(next, baseURL+"/metrics", consortiumToken)
	require.Contains(t, metrics, "\nnerova_api_certificate_expiry_timestamp_seconds ")
}
