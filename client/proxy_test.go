package client

import (
	"bytes"
	"context"
	"crypto/tls"
	"io"
	"log"
	"maps"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/node/api/apitest"
	"nerova.example/ledger/protocol"
)

const proxyBodyLimit = 1 << 20

// newBufferingProxy returns a server that is not started. It reads each whole
// request and response, and speaks HTTP/1.1 to node 0.
func (c *cluster) newBufferingProxy() *httptest.Server {
	forwarder := &httputil.ReverseProxy{
		Rewrite: func(request *httputil.ProxyRequest) {
			request.SetURL(&url.URL{Scheme: "http", Host: c.servers[0].Address})
		},
		ErrorLog: log.New(io.Discard, "", 0),
	}
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		body, err := io.ReadAll(http.MaxBytesReader(w, request.Body, proxyBodyLimit))
		if err != nil {
			w.WriteHeader(http.StatusRequestEntityTooLarge)
			return
		}
		request.Body = io.NopCloser(bytes.NewReader(body))
		response := httptest.NewRecorder()
		forwarder.ServeHTTP(response, request)
		maps.Copy(w.Header(), response.Header())
		w.WriteHeader(response.Code)
		_, _ = response.Body.WriteTo(w)
	}))
	c.t.Cleanup(server.Close)
	return server
}

func getTLSConfig(server *httptest.Server) *tls.Config {
	return server.Client().Transport.(*http.Transport).TLSClientConfig
}

func (c *cluster) newProxiedClient(endpoint string, tlsConfig *tls.Config) *Client {
	ledger, err := New(Config{Genesis: c.Genesis, Endpoints: []string{endpoint}, TLS: tlsConfig})
	require.NoError(c.t, err)
	c.t.Cleanup(ledger.Close)
	return ledger
}

func TestClientWorksThroughBufferingReverseProxy(t *testing.T) {
	t.Parallel()
	for name, startProxy := range map[string]func(*httptest.Server){
		"HTTP/1.1":          (*httptest.Server).Start,
		"HTTP/1.1 with TLS": (*httptest.Server).StartTLS,
		"HTTP/2 with TLS": func(server *httptest.Server) {
			server.EnableHTTP2 = true
			server.StartTLS()
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, 1)
			proxy := c.newBufferingProxy()
			startProxy(proxy)
			ledger := c.newProxiedClient(proxy.URL, getTLSConfig(proxy))
			transactions, key := c.SignTransfers(100), protocol.GenerateKey()
			for nonce := range uint64(12) {
				body := transactions[0].Body()
				body.Nonce, body.Signers, body.Payload = nonce, []protocol.PublicKey{key.PublicKey()}, make([]byte, proxyBodyLimit/10)
				large, err := body.Sign(key)
				require.NoError(t, err)
				transactions = append(transactions, large)
			}
			results := submitAll(t.Context(), ledger, transactions)
			apitest.WaitUntil(t, func() bool { return len(results) > 0 || len(c.nodes[0].ListReceived()) >= len(transactions) })
			time.Sleep(1500 * time.Millisecond) // The receipts arrive after the first calls have ended.
			c.StartCommitting(100*time.Millisecond, apitest.BlockOptions{})
			c.requireReceipts(results, c.GenesisCommittee)

			c.nodes[0].SetBehavior(newRefusingBehavior(protocol.RefusalUnknownSender))
			_, err := ledger.Submit(t.Context(), c.SignTransfers(1)[0], WithFirstSubmission())
			requireInconclusiveRefusal(t, protocol.RefusalUnknownSender, err)

			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			for block, err := range ledger.StreamBlocks(ctx, BlockRange{HeadersOnly: true}) {
				require.NoError(t, err)
				if block.Header.Height == 50 {
					break
				}
			}
		})
	}
}

func TestOutcomeIsUnknownWhenNodeFailsBehindProxy(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1)
	proxy := c.newBufferingProxy()
	proxy.Start()
	ledger := c.newProxiedClient(proxy.URL, nil)
	results := submitAll(t.Context(), ledger, c.SignTransfers(1))
	c.waitForPending(0, 1)
	c.servers[0].Stop()
	apitest.WaitUntil(t, func() bool {
		ledger.dispatcher.mutex.Lock()
		defer ledger.dispatcher.unlock()
		return slices.ContainsFunc(slices.Collect(ledger.dispatcher.iterateSubmissions), func(s *submission) bool { return s.hasUnansweredCopy })
	})
	ledger.Close()
	require.ErrorIs(t, (<-results).err, ErrOutcomeUnknown)
}

func TestClientUsesHTTPSProxy(t *testing.T) {
	c := newCluster(t, 1)
	c.StartCommitting(testBlockInterval, apitest.BlockOptions{})
	target := c.newBufferingProxy()
	target.StartTLS()
	const endpoint = "node.invalid:443"
	tunnel := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		upstream, err := net.Dial("tcp", target.Listener.Addr().String())
		if err != nil || request.Method != http.MethodConnect || request.Host != endpoint {
			w.WriteHeader(http.StatusBadGateway)
			return
		}
		downstream, _, _ := http.NewResponseController(w).Hijack()
		defer downstream.Close()
		_, _ = io.WriteString(downstream, "HTTP/1.1 200 OK\r\n\r\n")
		go func() {
			defer upstream.Close()
			_, _ = io.Copy(upstream, downstream)
		}()
		_, _ = io.Copy(downstream, upstream)
	}))
	t.Cleanup(tunnel.Close)
	t.Setenv("HTTPS_PROXY", tunnel.URL)
	t.Setenv("NO_PROXY", "localhost")
	tlsConfig := getTLSConfig(target).Clone()
	tlsConfig.ServerName = "127.0.0.1"
	c.settleTransfers(c.newProxiedClient(endpoint, tlsConfig), 3)
}
