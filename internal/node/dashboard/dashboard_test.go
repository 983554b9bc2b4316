package dashboard

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"

	"github.com/go-rod/rod/lib/proto"
	"github.com/stretchr/testify/require"

	"nerova.example/ledger/client"
	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/internal/node/api"
	"nerova.example/ledger/internal/node/api/apitest"
	"nerova.example/ledger/internal/node/dashboard/browsertest"
	"nerova.example/ledger/internal/nodeinfo"
	"nerova.example/ledger/internal/operations/credentials"
)

// startServer serves the dashboard as an address other than loopback requires: with TLS and tokens.
func startServer(t *testing.T, sources Config) (url, token string, settings config.API) {
	directory := t.TempDir()
	settings = config.API{
		TLSCertificate: filepath.Join(directory, "api.crt"), TLSKey: filepath.Join(directory, "api.key"), TokensFile: filepath.Join(directory, "tokens"),
	}
	require.NoError(t, credentials.CreateCertificate(settings.TLSCertificate, settings.TLSKey, []string{"127.0.0.1"}))
	token, err := credentials.AddToken(settings.TokensFile, "viewer")
	require.NoError(t, err)
	server := apitest.StartConfiguredServer(t, apitest.NewNetwork(t, 1).AddNode(), settings, api.NewDefaultLimits())
	Register(server.PublicMux(), server.Mux(), sources)
	return "https://" + server.Address, token, settings
}

func TestOnlyStaticFilesAreServedWithoutAToken(t *testing.T) {
	url, _, settings := startServer(t, newFakeNode(t).newConfig())
	tlsConfig, err := client.LoadTLSConfig(settings.TLSCertificate)
	require.NoError(t, err)
	anonymous := http.Client{Transport: &http.Transport{TLSClientConfig: tlsConfig}}
	for path, expectedStatus := range map[string]int{
		"/":                             http.StatusOK,
		"/dashboard/main.js":            http.StatusOK,
		"/dashboard/missing.js":         http.StatusNotFound,
		"/dashboard/api%2Foverview":     http.StatusNotFound,
		"/dashboard/api/overview":       http.StatusUnauthorized,
		"/dashboard/api/evidence":       http.StatusUnauthorized,
		"/dashboard/api/search?query=1": http.StatusUnauthorized,
	} {
		response, err := anonymous.Get(url + path)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Equal(t, expectedStatus, response.StatusCode, path)
		if expectedStatus == http.StatusOK {
			require.Equal(t, contentSecurityPolicy, response.Header.Get("Content-Security-Policy"))
		}
	}
}

func requestOverview(mux *http.ServeMux, afterHeight any) *httptest.ResponseRecorder {
	response := httptest.NewRecorder()
	mux.ServeHTTP(response, httptest.NewRequest(http.MethodGet, fmt.Sprint("/dashboard/api/overview?after=", afterHeight), http.NoBody))
	return response
}

func TestViewersShareHeaderReads(t *testing.T) {
	node, mux := newFakeNode(t), http.NewServeMux()
	Register(mux, mux, node.newConfig())
	for afterHeight, expectedCount := range map[uint64]int{0: minPlottedBlockCount, lastHeight - 2: 2, lastHeight: 0, 1<<64 - 1: 0} {
		var actual overview
		require.NoError(t, json.Unmarshal(requestOverview(mux, afterHeight).Body.Bytes(), &actual))
		require.Len(t, actual.Blocks, expectedCount)
	}
	require.EqualValues(t, minPlottedBlockCount, node.headerReadCount.Load())
	require.Equal(t, http.StatusBadRequest, requestOverview(mux, "-1").Code)
}

func TestShortBlocksCoverFiveMinutes(t *testing.T) {
	node, mux := newFakeNode(t), http.NewServeMux()
	node.system.Parameters.BlockIntervalMs = 200
	Register(mux, mux, node.newConfig())
	var actual overview
	require.NoError(t, json.Unmarshal(requestOverview(mux, 0).Body.Bytes(), &actual))
	require.Len(t, actual.Blocks, 1500)
}

func TestDashboardOf150ValidatorsWithAToken(t *testing.T) {
	node := newFakeNode(t)
	url, token, settings := startServer(t, node.newConfig())
	page := browsertest.OpenPage(t, url)
	page.WaitForText("#token-form", "requires a client token")
	page.SubmitText("#token", "incorrect")
	page.WaitForText("#token-error", "unknown or revoked")
	page.CheckLayout("token")
	page.SubmitText("#token", token+" ")

	page.WaitForText("#validator-legend", "5 offline")
	page.WaitForText("#upgrade", "0.7% signals another rules digest")
	page.WaitForText("#network-name", markup)
	page.WaitForText("#operators", longOperator)
	require.Equal(t, operatorCount, page.CountElements("#operators .operator"))
	require.Equal(t, validatorCount, page.CountElements("#operators .validator"))
	require.Equal(t, 3, page.CountElements("#latency .line"))
	page.CheckLayout("150-validators")
	page.SetWidth(390)
	page.CheckLayout("narrow")
	page.SetWidth(1440)

	node.writeEvidence(t, 59)
	node.updateStatus(func(status *nodeinfo.Status) {
		status.Mode, status.Reason, status.IsCurrent, status.EvidenceCount = nodeinfo.ModeDiverged, "the state root differs", false, 1
		status.Divergence = &nodeinfo.Divergence{
			Height: lastHeight + 1, IsCommitted: true,
			Transaction: &nodeinfo.DivergentTransaction{LocalCode: "succeeded", RemoteCode: "succeeded", KeyDescription: markup, LocalValue: "029b", RemoteValue: "029a"},
			Sides:       []nodeinfo.DivergenceSide{{IsLocal: true, Releases: []int{2}, Power: 300}, {Releases: []int{1, 3}, Power: 1200}},
		}
	})
	require.NoError(t, proto.EmulationSetEmulatedMedia{Features: []*proto.EmulationMediaFeature{{Name: "prefers-color-scheme", Value: "dark"}}}.Call(page))
	page.MustReload()
	page.WaitForText("#notices", "This node is not voting: the state root differs")
	page.WaitForText("#divergence", "succeeded, value 029a")
	page.WaitForText("#divergence", "80%")
	page.WaitForText("#evidence", longOperator)
	require.Zero(t, page.CountElements("main img, h1 img"))
	page.CheckLayout("diverged")

	require.NoError(t, os.WriteFile(settings.TokensFile, nil, 0o600))
	page.WaitForText("#token-error", "revoked")
	require.Equal(t, 1, page.CountElements("#overview[hidden]"))
}

func TestDashboardWhileASnapshotIsLoaded(t *testing.T) {
	node := newFakeNode(t)
	node.status.Mode, node.status.Reason, node.status.IsCurrent = nodeinfo.ModeCatchingUp, "loading a snapshot", false
	node.status.Progress = &nodeinfo.Progress{Stage: "state", Fraction: 0.4, BytesPerSecond: 80e6}
	url, token, _ := startServer(t, Config{Sampler: node.newConfig().Sampler})
	page := browsertest.OpenPage(t, url+"/#7")
	page.WaitForText("#token-form", "requires a client token")
	page.SubmitText("#token", token)
	page.WaitForText("#notices", "40.0% at 80.0 MB/s")
	page.WaitForText("#search-result", "the node is loading a snapshot")
	page.WaitForText("#upgrade", "Unknown until the node has caught up")
	page.CheckLayout("snapshot")
}

// BenchmarkPoll measures what one viewer costs each second.
func BenchmarkPoll(b *testing.B) {
	mux := http.NewServeMux()
	Register(mux, mux, newFakeNode(b).newConfig())
	for b.Loop() {
		b.ReportMetric(float64(requestOverview(mux, lastHeight-1).Body.Len()), "B/response")
	}
}

func TestSignOutRemovesTheTokenAndTheData(t *testing.T) {
	url, token, _ := startServer(t, newFakeNode(t).newConfig())
	page := browsertest.OpenPage(t, url)
	page.WaitForText("#token-form", "requires a client token")
	page.SubmitText("#token", token)
	page.WaitForText("#sign-out", "Sign out")
	page.MustElement("#sign-out").MustClick()
	page.WaitForText("#token-form", "requires a client token")
	require.Zero(t, page.CountElements("#operators .operator"))
}
