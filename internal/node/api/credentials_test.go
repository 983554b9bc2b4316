package api_test

import (
	"crypto/ed25519"
	"crypto/x509"
	"errors"
	"log/slog"
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/internal/node/api"
	"nerova.example/ledger/internal/node/api/apitest"
	"nerova.example/ledger/internal/operations/credentials"
	nerovav1 "nerova.example/ledger/proto/nerova/v1"
)

func TestEachScopePermitsOnlyItsCalls(t *testing.T) {
	t.Parallel()
	path, scopeNames := createCredentials(t).TokensFile, []string{"monitor", "read", "submit"}
	for _, name := range scopeNames {
		scopes, err := credentials.ParseScopes(name)
		require.NoError(t, errors.Join(err, credentials.RegisterGrant(path, name, credentials.Grant{Client: name, Scopes: scopes})))
	}
	f := newFixture(t, func(settings *config.API, _ *api.Limits) { settings.TokensFile = path })
	const prefix = "/nerova.v1.LedgerService/"
	expected := map[string][]string{"/metrics": {"monitor"}, "/dashboard/api/overview": scopeNames, "/dashboard/api/search": {"read", "submit"}}
	methods := nerovav1.File_nerova_v1_ledger_proto.Services().Get(0).Methods()
	for index := range methods.Len() {
		switch name := string(methods.Get(index).Name()); name {
		case "GetStatus", "GetTimeline", "GetUpgradeStatus", "GetGenesis", "GetTransitions":
			expected[prefix+name] = scopeNames
		case "Submit", "SubmitBatch":
			expected[prefix+name] = []string{"submit"}
		default:
			expected[prefix+name] = []string{"read", "submit"}
		}
	}
	for route, permitted := range expected {
		for _, name := range scopeNames {
			request, err := http.NewRequest(http.MethodGet, f.baseURL+route, nil)
			require.NoError(t, err)
			response, err := newHTTP2Client(name).Do(request)
			require.NoError(t, err)
			require.NoError(t, response.Body.Close())
			require.Equal(t, slices.Contains(permitted, name), response.StatusCode != http.StatusForbidden, "%s with scope %s", route, name)
		}
	}

	call := f.openStream(f.newService("read"))
	require.NoError(t, call.Send(&nerovav1.SettleRequest{TransactionIds: []string{f.SignTransfers(1)[0].ID().String()}}))
	f.waitForPending(1)
	require.NoError(t, call.Send(&nerovav1.SettleRequest{Transactions: f.encodeTransfers(1)}))
	_, err := receiveOutcomes(call)
	require.Equal(t, connect.CodePermissionDenied, connect.CodeOf(err))
	require.Empty(t, f.node.ListReceived())
}

func TestExpiryOfATokenEndsItsStream(t *testing.T) {
	t.Parallel()
	path := createCredentials(t).TokensFile
	grant := credentials.Grant{Client: "bank", Scopes: credentials.ScopeRead, Expiry: time.Now().Add(2 * time.Second)}
	require.NoError(t, credentials.RegisterGrant(path, "bank", grant))
	f := newFixture(t, func(settings *config.API, _ *api.Limits) { settings.TokensFile = path })
	for range 2 { // The second call begins after the expiry.
		stream, err := f.newService("bank").StreamBlocks(t.Context(), &nerovav1.StreamBlocksRequest{})
		require.NoError(t, err)
		require.False(t, stream.Receive())
		require.ErrorContains(t, stream.Err(), "unauthenticated: token expired at")
	}
}

func TestExpiringCredentialsAreLoggedOnceAndExported(t *testing.T) {
	t.Parallel()
	settings, log, tomorrow := createCredentials(t), new(strings.Builder), time.Now().Add(24*time.Hour)
	server, err := api.NewServer(apitest.NewNetwork(t, 4).AddNode(), settings, slog.New(slog.NewTextHandler(log, nil)))
	require.NoError(t, err)
	requireGauge := func(name string, expected time.Time) {
		server.ReloadCredentials()
		families, err := server.GetMetrics().Gather()
		require.NoError(t, err)
		gauges := map[string]float64{}
		for _, family := range families {
			gauges[family.GetName()] = family.GetMetric()[0].GetGauge().GetValue()
		}
		require.EqualValues(t, expected.Unix(), gauges["nerova_api_"+name+"_expiry_timestamp_seconds"])
	}
	for _, expiry := range []time.Time{time.Now().Add(-time.Hour), tomorrow, tomorrow.AddDate(1, 0, 0)} {
		_, key, _ := ed25519.GenerateKey(nil)
		certificatePEM, keyPEM, err := credentials.EncodeSelfSigned(x509.Certificate{NotAfter: expiry}, []string{"localhost"}, key)
		require.NoError(t, errors.Join(err, os.WriteFile(settings.TLSCertificate, certificatePEM, 0o600), os.WriteFile(settings.TLSKey, keyPEM, 0o600)))
		requireGauge("certificate", expiry)
		require.NoError(t, os.WriteFile(settings.TLSCertificate, certificatePEM[:100], 0o600))
		requireGauge("certificate", expiry)

		grant := credentials.Grant{Client: "bank", Scopes: credentials.ScopeRead, Expiry: expiry}
		require.NoError(t, credentials.RegisterGrant(settings.TokensFile, credentials.GenerateToken(), grant))
		requireGauge("token", expiry)
	}
	for _, subject := range []string{"API certificate", "client token"} {
		require.Equal(t, 1, strings.Count(log.String(), `level=ERROR msg="`+subject+` has expired"`), log)
		require.Equal(t, 1, strings.Count(log.String(), `level=WARN msg="`+subject+` expires soon"`), log)
	}
}
