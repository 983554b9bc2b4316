package api_test

import (
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"nerova.example/ledger/client"
	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/internal/node/api"
	"nerova.example/ledger/internal/node/api/apitest"
	"nerova.example/ledger/internal/operations/credentials"
	nerovav1 "nerova.example/ledger/proto/nerova/v1"
	"nerova.example/ledger/protocol"
)

// createCredentials registers the tokens "first" and "second" for clients of the same names.
func createCredentials(t *testing.T) config.API {
	directory := t.TempDir()
	settings := config.API{
		TLSCertificate: filepath.Join(directory, "api.crt"), TLSKey: filepath.Join(directory, "api.key"),
		TokensFile: filepath.Join(directory, "tokens"),
	}
	require.NoError(t, credentials.CreateCertificate(settings.TLSCertificate, settings.TLSKey, []string{"127.0.0.1"}))
	for _, name := range []string{"first", "second"} {
		require.NoError(t, credentials.RegisterToken(settings.TokensFile, name, name))
	}
	return settings
}

// wildcardListener claims to listen on every interface, and has no socket.
type wildcardListener struct{ net.Listener }

func (wildcardListener) Addr() net.Addr { return &net.TCPAddr{IP: net.IPv4zero} }
func (wildcardListener) Close() error   { return nil }

func TestNonLoopbackAddressRequiresTLSAndTokens(t *testing.T) {
	t.Parallel()
	complete := createCredentials(t)
	for _, settings := range []config.API{{}, {TokensFile: complete.TokensFile}, {TLSCertificate: complete.TLSCertificate, TLSKey: complete.TLSKey}} {
		server, err := api.NewServer(apitest.NewNetwork(t, 4).AddNode(), settings, slog.New(slog.DiscardHandler))
		require.NoError(t, err)
		require.ErrorContains(t, server.Serve(wildcardListener{}), "is not loopback")
	}
}

func TestAddedHandlersRequireATokenOverBothHTTPVersions(t *testing.T) {
	t.Parallel()
	settings := createCredentials(t)
	server := apitest.StartConfiguredServer(t, apitest.NewNetwork(t, 4).AddNode(), settings, api.NewDefaultLimits())
	server.Mux().HandleFunc("/metrics", func(http.ResponseWriter, *http.Request) {})
	for _, majorVersion := range []int{1, 2} {
		trusted, err := client.LoadTLSConfig(settings.TLSCertificate)
		require.NoError(t, err)
		transport := &http.Transport{TLSClientConfig: trusted, ForceAttemptHTTP2: majorVersion == 2}
		for token, expected := range map[string]int{"first": http.StatusOK, "third": http.StatusUnauthorized, "": http.StatusUnauthorized} {
			request, err := http.NewRequest(http.MethodGet, "https://"+server.Address+"/metrics", nil)
			require.NoError(t, err)
			response, err := tokenClient{transport, token}.Do(request)
			require.NoError(t, err)
			require.NoError(t, response.Body.Close())
			require.Equal(t, []int{expected, majorVersion, tls.VersionTLS13}, []int{response.StatusCode, response.ProtoMajor, int(response.TLS.Version)})
		}
	}
}

func TestRevocationEndsStreamsAndClientsHaveSeparateLimits(t *testing.T) {
	t.Parallel()
	path := createCredentials(t).TokensFile
	f := newFixture(t, func(settings *config.API, limits *api.Limits) { settings.TokensFile, limits.MaxInFlight = path, 1 })
	revoked, retained := f.openStream(f.newService("first")), f.openStream(f.newService("second"))
	for _, call := range []*settleCall{revoked, retained} {
		require.NoError(t, call.Send(&nerovav1.SettleRequest{Transactions: f.encodeTransfers(1)}))
	}
	f.waitForPending(2)
	require.NoError(t, os.WriteFile(path+".new", fmt.Appendf(nil, "invalid\n%s second", credentials.ComputeTokenHash("second")), 0o600))
	require.NoError(t, credentials.RegisterToken(path+".new", "third", "third"))
	require.NoError(t, os.Rename(path+".new", path))

	_, err := receiveOutcomes(revoked)
	require.Equal(t, connect.CodeUnauthenticated, connect.CodeOf(err))
	_, err = f.newService("first").GetStatus(t.Context(), &nerovav1.GetStatusRequest{})
	require.Equal(t, connect.CodeUnauthenticated, connect.CodeOf(err))
	f.openStream(f.newService("third"))
	f.CommitBlock(apitest.BlockOptions{})
	outcomes, err := receiveOutcomes(retained)
	require.NoError(t, err)
	require.Len(t, outcomes.GetBlocks(), 1)
}

func TestForeignHostHeaderIsRefusedWithoutTokens(t *testing.T) {
	t.Parallel()
	request, err := http.NewRequest(http.MethodGet, newFixture(t, nil).baseURL, nil)
	require.NoError(t, err)
	request.Host = "site.example"
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	require.Equal(t, http.StatusUnauthorized, response.StatusCode)
}

func TestOversizedRequestsAreRefused(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	_, err := f.service.SubmitBatch(t.Context(), &nerovav1.SubmitBatchRequest{Transactions: make([][]byte, 10_001)})
	requireRefusalDetail(t, protocol.RefusalOversized, err)
	_, err = f.service.Submit(t.Context(), &nerovav1.SubmitRequest{Transaction: make([]byte, 4<<20)})
	require.Equal(t, connect.CodeInvalidArgument, connect.CodeOf(err))
	requireRefusalDetail(t, protocol.RefusalOversized, err)
	require.Zero(t, f.node.CountBatches())
}

func TestSlowRequestsAreDisconnected(t *testing.T) {
	t.Parallel()
	f := newFixture(t, func(_ *config.API, limits *api.Limits) { limits.ReadTimeout = 100 * time.Millisecond })
	const header = "POST /nerova.v1.LedgerService/Submit HTTP/1.1\r\nHost: localhost\r\n"
	for _, prefix := range []string{header, header + "Content-Type: application/json\r\nContent-Length: 9\r\n\r\n{"} {
		connection, err := net.Dial("tcp", f.server.Address)
		require.NoError(t, err)
		require.NoError(t, connection.SetDeadline(time.Now().Add(time.Minute)))
		_, _ = io.WriteString(connection, prefix) // The timeout may already have passed.
		_, err = io.ReadAll(connection)
		require.NotErrorIs(t, err, os.ErrDeadlineExceeded)
		require.NoError(t, connection.Close())
	}
}

func TestConcurrencyLimitsAreEnforcedAndReleased(t *testing.T) {
	t.Parallel()
	for _, edit := range []func(*config.API, *api.Limits){
		func(_ *config.API, limits *api.Limits) { limits.MaxMemorySize = 48 << 10 },
		func(_ *config.API, limits *api.Limits) { limits.MaxBlockStreams = 1 },
	} {
		f := newFixture(t, edit)
		f.CommitBlock(apitest.BlockOptions{})
		followChain := func(ctx context.Context) error {
			stream, err := f.service.StreamBlocks(ctx, &nerovav1.StreamBlocksRequest{HeadersOnly: true})
			if err != nil || stream.Receive() {
				return err
			}
			return stream.Err()
		}
		ctx, cancel := context.WithCancel(t.Context())
		require.NoError(t, followChain(ctx))
		requireRefusalDetail(t, protocol.RefusalOverloaded, followChain(ctx))
		cancel()
		apitest.WaitUntil(t, func() bool { return followChain(t.Context()) == nil })
	}
}

func TestOnlyAnInvalidTokensFileAtTheFirstStartIsFatal(t *testing.T) {
	backend, settings := apitest.NewNetwork(t, 4).AddNode(), config.API{TokensFile: filepath.Join(t.TempDir(), "tokens")}
	first, err := api.NewServer(backend, settings, slog.New(slog.DiscardHandler))
	require.NoError(t, err, "a missing file admits no one")
	require.NoError(t, os.WriteFile(settings.TokensFile, []byte("invalid line\n"), 0o600))
	_, err = api.NewServer(backend, settings, slog.New(slog.DiscardHandler))
	require.ErrorContains(t, err, "load api.tokens_file")
	_, err = first.NewSuccessor(backend)
	require.NoError(t, err)
}
