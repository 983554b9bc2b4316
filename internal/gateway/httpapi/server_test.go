package httpapi

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/client"
	"nerova.example/ledger/internal/gateway"
	"nerova.example/ledger/internal/node/api/apitest"
	"nerova.example/ledger/internal/operations/credentials"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
	"nerova.example/ledger/protocol/record"
	"nerova.example/ledger/protocol/trie"
)

const testToken = "test-token"

var (
	ownKey                       = protocol.GenerateKey()
	ownAccount                   = ownKey.PublicKey().Address()
	watchedAccount, otherAccount = protocol.Address{1}, protocol.Address{2}
	// placeholders expands the short names of a request.
	placeholders = strings.NewReplacer("$OWN", ownAccount.String(), "$WATCHED", watchedAccount.String(), "$OTHER", otherAccount.String(),
		"$PARTIES", fmt.Sprintf(`"from":"%s","to":"%s","asset":"EUR"`, ownAccount, otherAccount), "$ZEROS", protocol.Hash{}.String())
)

const validPayment = `{$PARTIES,"amount":"1.50","payment_id":"a"}`

// prunedNode lacks the blocks below earliestHeight.
type prunedNode struct {
	*apitest.Node
	earliestHeight atomic.Uint64
}

func (n *prunedNode) checkHeight(height uint64) error {
	if height < n.earliestHeight.Load() {
		return protocol.NewRefusal(protocol.RefusalPruned, "height %d is pruned", height)
	}
	return nil
}

func (n *prunedNode) ReadHeader(height uint64) (protocol.CertifiedHeader, error) {
	if err := n.checkHeight(height); err != nil {
		return protocol.CertifiedHeader{}, err
	}
	return n.Node.ReadHeader(height)
}

func (n *prunedNode) ReadEncodedBlock(height uint64) ([]byte, error) {
	if err := n.checkHeight(height); err != nil {
		return nil, err
	}
	return n.Node.ReadEncodedBlock(height)
}

// testGateway serves a fake network at height 2, which commits only when the test says so.
type testGateway struct {
	t       *testing.T
	network *apitest.Network
	node    *prunedNode
	config  Config
	server  *Server
	url     string
	// stop returns once Serve has.
	stop func()
}

// startGateway lists g.node first, and then a node for each of otherNodes.
func startGateway(t *testing.T, config gateway.Config, otherNodes ...apitest.Behavior) *testGateway {
	g := &testGateway{t: t, network: apitest.NewNetwork(t, 4)}
	g.node = &prunedNode{Node: g.network.AddNode()}
	for range 2 {
		g.network.CommitBlock(apitest.BlockOptions{NextVersion: record.Version})
	}
	settings := client.Config{Endpoints: []string{apitest.StartServer(t, g.node).Address}, Genesis: g.network.Genesis}
	for _, behavior := range otherNodes {
		node := g.network.AddNode()
		node.SetBehavior(behavior)
		settings.Endpoints = append(settings.Endpoints, apitest.StartServer(t, node).Address)
	}
	config.AdjustClientConfig(&settings)
	var err error
	config.Ledger, err = client.New(settings)
	require.NoError(t, err)
	t.Cleanup(config.Ledger.Close)
	config.Accounts, config.Logger = map[protocol.Address][]protocol.Signer{ownAccount: {ownKey}, watchedAccount: nil}, slog.New(slog.DiscardHandler)
	g.config = Config{Service: gateway.NewService(config), TokensPath: filepath.Join(t.TempDir(), "tokens"), Logger: config.Logger}
	t.Cleanup(g.config.Service.Close)
	require.NoError(t, credentials.RegisterToken(g.config.TokensPath, "test", testToken))
	g.serve()
	apitest.WaitUntil(t, func() bool { return strings.HasPrefix(g.call("/readyz", ""), "200") })
	return g
}

func (g *testGateway) serve() {
	server, err := NewServer(g.config)
	require.NoError(g.t, err)
	listener, err := server.Listen("127.0.0.1:0")
	require.NoError(g.t, err)
	ctx, cancel := context.WithCancel(context.Background())
	served := make(chan error, 1)
	go func() { served <- server.Serve(ctx, listener) }()
	g.server, g.url, g.stop = server, "http://"+listener.Addr().String(), sync.OnceFunc(func() {
		cancel()
		require.NoError(g.t, <-served)
	})
	g.t.Cleanup(g.stop)
}

// call returns the HTTP status and the body, or the error. It sends POST unless body is empty.
func (g *testGateway) call(path, body string) string { return g.callAs(testToken, path, body) }

func (g *testGateway) callAs(token, path, body string) string {
	method := http.MethodPost
	if body == "" {
		method = http.MethodGet
	}
	request, _ := http.NewRequestWithContext(g.t.Context(), method, g.url+placeholders.Replace(path), strings.NewReader(placeholders.Replace(body)))
	request.Header.Set("Authorization", "Bearer "+token)
	response, err := (&http.Transport{DisableKeepAlives: true}).RoundTrip(request)
	if err != nil {
		return err.Error()
	}
	defer response.Body.Close()
	text, _ := io.ReadAll(response.Body)
	return fmt.Sprint(response.StatusCode, " ", string(text))
}

// startPayment returns once the node has the payment's transaction.
func (g *testGateway) startPayment() <-chan string {
	answer := make(chan string, 1)
	go func() { answer <- g.call("/v1/payments", validPayment) }()
	g.waitForPending()
	return answer
}

func (g *testGateway) waitForPending() {
	apitest.WaitUntil(g.t, func() bool { return g.node.CountPending() > 0 })
}

func TestBadInputGetsItsCauseAndSubmitsNothing(t *testing.T) {
	g := startGateway(t, gateway.Config{})
	for _, test := range []struct{ path, body, expected string }{
		{"/v1/payments", `{$PARTIES,"amount":"1"}`, "400 .*payment_id is required"},
		{"/v1/payments", `{$PARTIES,"amount":"1","payment_id":" a"}`, "400 .*payment_id: "},
		{"/v1/payments", `{$PARTIES,"payment_id":"a"}`, "400 .*amount is required"},
		{"/v1/payments", `{$PARTIES,"amount":1.5,"payment_id":"a"}`, "400 .*amount is a JSON number, expected a string"},
		{"/v1/payments", `{$PARTIES,"amount":"1,50","payment_id":"a"}`, "400 .*not digits"},
		{"/v1/payments", `{$PARTIES,"amount":"-1","payment_id":"a"}`, "400 .*not digits"},
		{"/v1/payments", `{$PARTIES,"amount":"1.505","payment_id":"a"}`, "400 .*3 decimal places"},
		{"/v1/payments", `{$PARTIES,"amount":"0.00","payment_id":"a"}`, "400 .*expected more than 0"},
		{"/v1/payments", `{$PARTIES,"amount":"1","amount":"2","payment_id":"a"}`, "400 .*duplicate.*amount"},
		{"/v1/payments", `{$PARTIES,"amount":"1","Amount":"2","payment_id":"a"}`, "400 .*Amount: unknown"},
		{"/v1/payments", `{$PARTIES,"amount":"1","payment_id":"a","reference":"` + "\xff" + `"}`, "400 .*invalid UTF-8"},
		{"/v1/payments", `{$PARTIES,"amount":"1","payment_id":"a","reference":"` + strings.Repeat("ü", 71) + `"}`, "400 .*142 bytes"},
		{"/v1/payments", `{$PARTIES,"amount":"1","payment_id":"a","created_at":"2999-01-01T00:00:00Z"}`, "400 .*created_at is .* in the future"},
		{"/v1/payments", `{$PARTIES,"amount":"1","payment_id":"a","created_at":"2020-01-01 00:00"}`, "400 .*created_at: "},
		{"/v1/payments", validPayment + validPayment, "400 .*not valid JSON"},
		{"/v1/payments", `[]`, "400 .*the request is a JSON array, expected an object"},
		{"/v1/payments", `{"from":"$OWN","to":"DE02120300000000202051","asset":"EUR","amount":"1","payment_id":"a"}`, "400 .*to: address"},
		{"/v1/payments", `{"from":"$OWN","asset":"EUR","amount":"1","payment_id":"a"}`, "400 .*to is required"},
		{"/v1/payments", `{"from":"$OWN","to":"$OTHER","asset":"XYZ","amount":"1","payment_id":"a"}`, "400 .*unknown_asset"},
		{"/v1/payments", `{"from":"$OTHER","to":"$OWN","asset":"EUR","amount":"1","payment_id":"a"}`, "400 .*unknown_account"},
		{"/v1/payments", `{"from":"$WATCHED","to":"$OWN","asset":"EUR","amount":"1","payment_id":"a"}`, "400 .*has no key"},
		{"/v1/payments", validPayment + strings.Repeat(" ", maxWriteSize), "413 .*too_large"},
		{"/v1/holds", validPayment, "400 .*duration_ms is 0"},
		{"/v1/holds", `{$PARTIES,"amount":"1","payment_id":"a","duration_ms":18446744074710}`, "400 .*duration_ms is 18446744074710"},
		{"/v1/holds", `{$PARTIES,"amount":"1","payment_id":"a","duration_ms":5000,"hash_lock":"$ZEROS"}`, "400 .*hash_lock is all zeros"},
		{"/v1/holds", `{$PARTIES,"amount":"1","payment_id":"a","duration_ms":5000,"resolver":"$OWN"}`, "400 .*resolver"},
		{"/v1/holds/settle", `{"account":"$OWN","payment_id":"a"}`, "400 .*payer is required"},
		{"/v1/returns", validPayment, "400 .*original_payment_id is required"},
		{"/v1/batch", `{"requests":[` + strings.Repeat("0,", maxBatchCount) + `0]}`, "413 .*10000 requests"},
		{"/v1/batch", `{}`, "400 .*requests is required"},
		{"/v1/batch", `{"requests":[{"pay":{},"cancel":{}},{"pay":{"amount":1}}]}`, "200 .*exactly one of the members.*amount is a JSON number"},
		{"/v1/payments?payer=$OTHER&payment_id=a", "", "400 .*to must be one"},
		{"/v1/events", "", "400 .*cursor is required"},
		{"/v1/events?curser=1", "", "400 .*curser"},
		{"/v1/events?cursor=1&cursor=2", "", "400 .*2 times"},
		{"/v1/events?cursor=1-2", "", "400 .*cursor is"},
		{"/v1/events?cursor=1&types=credit,credits", "", "400 .*types has .*credits"},
		{"/v1/events?cursor=1&limit=50001", "", "400 .*limit is 50001"},
		{"/v1/events?cursor=1&accounts=$OTHER", "", "400 .*unknown_account"},
		{"/v1/statement?account=$OWN&asset=EUR", "", "400 .*since is required"},
		{"/v1/statement?account=$OWN&asset=EUR&since=2020-01-01T10:00:00", "", "400 .*with a zone"},
		{"/v1/statement?account=$OWN&asset=EUR&since=2020-01-01&until=2999-01-01", "", "400 .*has not ended"},
		{"/v1/statement?account=$OWN&asset=EUR&since=2020-01-02&until=2020-01-01", "", "400 .*after since"},
		{"/v1/statement?account=$OWN&asset=EUR&since=0000-01-01T00:00:00%2B01:00", "", "400 .*from 1970"},
		{"/v1/batch", "", "405 .*POST"},
		{"/v2", "", "400 .*no path"},
	} {
		require.Regexp(t, "^"+test.expected, g.call(test.path, test.body), "%s %.200s", test.path, test.body)
	}
	require.Empty(t, g.node.ListReceived())
}

func TestTokenLimitsScopesAndAccountsUntilItIsRevoked(t *testing.T) {
	g := startGateway(t, gateway.Config{})
	limit, err := credentials.ParseAccountLimit([]string{watchedAccount.String()})
	require.NoError(t, err)
	for name, grant := range map[string]credentials.Grant{
		"reader": {Scopes: credentials.ScopeRead}, "limited": {Scopes: credentials.ScopeSubmit, Accounts: limit},
		"expired": {Scopes: credentials.AllScopes, Expiry: time.Unix(1e9, 0).UTC()},
	} {
		grant.Client = name
		require.NoError(t, credentials.RegisterGrant(g.config.TokensPath, name, grant))
	}
	apitest.WaitUntil(t, func() bool { return len(*g.server.credentials.grants.Load()) == 4 })
	for _, test := range []struct{ token, path, body, expected string }{
		{"", "/v1/accounts", "", "401"}, {"wrong", "/v1/payments", validPayment, "401"}, {"expired", "/v1/accounts", "", "401 .*expired"},
		{"reader", "/v1/accounts", "", "200 .*$OWN"}, {"reader", "/v1/payments", validPayment, "403"}, {"reader", "/metrics", "", "403"},
		{"limited", "/v1/accounts", "", `200 {"accounts":\["$WATCHED"\]}`}, {"limited", "/v1/payments", validPayment, "400 .*unknown_account"},
		{"limited", "/v1/batch", `{"requests":[{"pay":` + validPayment + `}]}`, "200 .*unknown_account"},
		{"limited", "/v1/balances?account=$OWN", "", "400 .*unknown_account"}, {"limited", "/v1/events?cursor=1&accounts=$OWN", "", "400 .*unknown_account"},
		{"", "/healthz", "", "200"}, {"", "/openapi.yaml", "", "200 openapi"}, {testToken, "/metrics", "", `200 (?s).*refused_requests_total{code="unauthenticated"} 3`},
	} {
		require.Regexp(t, "^"+placeholders.Replace(test.expected), g.callAs(test.token, test.path, test.body), test)
	}
	_, err = credentials.RevokeTokens(g.config.TokensPath, "reader")
	require.NoError(t, err)
	apitest.WaitUntil(t, func() bool { return strings.HasPrefix(g.callAs("reader", "/v1/accounts", ""), "401") })
	require.Empty(t, g.node.ListReceived())
}

func TestOnlyLoopbackIsServedWithoutTLS(t *testing.T) {
	g := startGateway(t, gateway.Config{})
	for _, address := range []string{":0", "0.0.0.0:0"} {
		_, err := g.server.Listen(address)
		require.ErrorContains(t, err, "needs a TLS certificate")
	}
}

func TestPaymentWithoutAnAnswerIsUnknownAndTheExcessIsRefused(t *testing.T) {
	g := startGateway(t, gateway.Config{RequestTimeout: 2 * time.Second, MaxInFlight: 1})
	answer := g.startPayment()
	require.Regexp(t, "^429 .*overloaded", g.call("/v1/payments", validPayment))
	require.Regexp(t, `^202 {"status":"unknown".*"reason":"no_answer"`, <-answer)
}

// Another copy's transaction may still be valid, so only the cancel makes a failure final.
func TestFailureIsReportedOnlyAfterItsIDIsCanceled(t *testing.T) {
	for cancelResult, expected := range map[protocol.ResultCode]string{
		protocol.ResultSucceeded:    `^422 {"status":"failed".*"reason":"insufficient_funds"`,
		protocol.ResultUnauthorized: `^202 {"status":"unknown".*"reason":"insufficient_funds"`,
		protocol.ResultTooOld:       `^202 {"status":"unknown"`,
	} {
		g := startGateway(t, gateway.Config{})
		answer := g.startPayment()
		g.network.CommitBlock(apitest.BlockOptions{ResultCode: protocol.ResultInsufficientFunds})
		g.waitForPending()
		require.Empty(t, answer)
		g.network.CommitBlock(apitest.BlockOptions{ResultCode: cancelResult})
		require.Regexp(t, expected, <-answer)
	}
}

func TestUnprovenRefusalCancelsNoID(t *testing.T) {
	g := startGateway(t, gateway.Config{})
	balance := trie.Entry{Key: protocol.ComputeBalanceKey(ownAccount, 0), Value: codec.Encode(protocol.NewAmount(1000))}
	g.network.CommitBlock(apitest.BlockOptions{Writes: []trie.Entry{balance}})
	g.node.SetBehavior(apitest.Behavior{Refusal: protocol.NewRefusal(protocol.RefusalUnknownSender, "a false claim")})
	require.Regexp(t, `^202 {"status":"unknown".*"reason":"unknown_sender"`, g.call("/v1/payments", validPayment))
	for _, transaction := range g.node.ListReceived() {
		require.Equal(t, protocol.KindTransfer, transaction.Format().Kind)
	}
}

func TestShutdownAnswersTheRequestsInProgress(t *testing.T) {
	g := startGateway(t, gateway.Config{})
	answer := g.startPayment()
	var stopping sync.WaitGroup
	stopping.Go(g.stop)
	<-g.server.draining.Done()
	g.network.CommitBlock(apitest.BlockOptions{})
	require.Regexp(t, `^200 {"status":"paid"`, <-answer)
	stopping.Wait()
}

func TestEventsBeyondTheLimitOfUnsentOnesAreRefused(t *testing.T) {
	g := startGateway(t, gateway.Config{})
	answer := g.startPayment()
	g.network.CommitBlock(apitest.BlockOptions{})
	<-answer
	require.True(t, g.server.unsentEvents.TryAcquire(maxUnsentEventCount))
	require.Regexp(t, "^429 .*overloaded", g.call("/v1/events?cursor=1", ""))
	g.server.unsentEvents.Release(1)
	require.Regexp(t, `^200 .*"type":"debit"`, g.call("/v1/events?cursor=1", ""))
	apitest.WaitUntil(t, func() bool { return g.server.unsentEvents.TryAcquire(1) })
}

func TestCursorOutsideTheChainIsAnError(t *testing.T) {
	g := startGateway(t, gateway.Config{})
	answer := g.startPayment()
	g.network.CommitBlock(apitest.BlockOptions{})
	<-answer
	require.Regexp(t, `^200 {"events":\[{"cursor":"3-0-1","type":"debit"`, g.call("/v1/events?cursor=1", ""))
	g.network.StartCommitting(50*time.Millisecond, apitest.BlockOptions{})
	g.node.earliestHeight.Store(3)
	require.Regexp(t, "^410 .*pruned", g.call("/v1/events?cursor=2-0-0", ""))
	require.Regexp(t, "^410 .*pruned", g.call("/v1/statement?account=$OWN&asset=EUR&since=2020-01-01", ""))
	require.Regexp(t, "^400 .*the chain ends", g.call("/v1/events?cursor=1000000", ""))
}
