package main

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/node/api/apitest"
	"nerova.example/ledger/internal/platform/keyfile"
	"nerova.example/ledger/proto/nerova/v1/nerovav1connect"
)

func TestProxyThatLacksTheKeyLookupLeavesTheOutcomeUnknown(t *testing.T) {
	network, _, transfer := startFakeNode(t)
	network.CommitBlock(apitest.BlockOptions{NextVersion: 4})
	network.StartCommitting(5*time.Millisecond, apitest.BlockOptions{})
	routes := http.NewServeMux()
	routes.Handle("/", httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: os.Getenv("NEROVA_NODE")}))
	routes.Handle(nerovav1connect.LedgerServiceGetKeyStatusesProcedure, http.NotFoundHandler())
	proxy := httptest.NewServer(routes)
	defer proxy.Close()
	t.Setenv("NEROVA_NODE", proxy.URL)
	key, err := keyfile.Load(transfer[2])
	require.NoError(t, err)
	for _, name := range []string{"transfer", "cancel"} {
		_, stderr := requireExitCode(t, exitNoAnswer, name, "--key", transfer[2], "--from", key.PublicKey().Address().String(), "--to", transfer[4], "--amount", "1", "--payment-id", "rent")
		require.Contains(t, stderr, "feature_not_active")
	}
}
