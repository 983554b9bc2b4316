package api_test

import (
	"encoding/json"
	"net/http"
	"strings"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/internal/node/api"
	"nerova.example/ledger/internal/node/api/apitest"
	nerovav1 "nerova.example/ledger/proto/nerova/v1"
	"nerova.example/ledger/proto/nerova/v1/nerovav1connect"
	"nerova.example/ledger/protocol"
)

type settleCall = connect.BidiStreamForClientSimple[nerovav1.SettleRequest, nerovav1.SettleResponse]

type fixture struct {
	*apitest.Network
	t       testing.TB
	node    *apitest.Node
	server  *apitest.Server
	baseURL string
	// service uses gRPC over unencrypted HTTP/2.
	service nerovav1connect.LedgerServiceClient
}

func newFixture(t testing.TB, edit func(*config.API, *api.Limits)) *fixture {
	settings, limits := config.API{}, api.NewDefaultLimits()
	if edit != nil {
		edit(&settings, &limits)
	}
	f := &fixture{Network: apitest.NewNetwork(t, 6), t: t}
	f.node = f.AddNode()
	f.server = apitest.StartConfiguredServer(t, f.node, settings, limits)
	f.baseURL = "http://" + f.server.Address
	f.service = f.newService("")
	return f
}

type tokenClient struct {
	transport *http.Transport
	token     string
}

func (c tokenClient) Do(request *http.Request) (*http.Response, error) {
	request.Header.Set("Authorization", "Bearer "+c.token)
	return c.transport.RoundTrip(request)
}

func newHTTP2Client(token string) tokenClient {
	var protocols http.Protocols
	protocols.SetUnencryptedHTTP2(true)
	// A small window makes a client that does not read block the server early.
	return tokenClient{&http.Transport{Protocols: &protocols, HTTP2: &http.HTTP2Config{MaxReceiveBufferPerStream: 64 << 10}}, token}
}

func (f *fixture) newService(token string) nerovav1connect.LedgerServiceClient {
	return nerovav1connect.NewLedgerServiceClient(newHTTP2Client(token), f.baseURL, connect.WithGRPC())
}

// openStream returns a Settle stream after its first heartbeat.
func (f *fixture) openStream(service nerovav1connect.LedgerServiceClient) *settleCall {
	call, err := service.Settle(f.t.Context())
	require.NoError(f.t, err)
	response, err := call.Receive()
	require.NoError(f.t, err)
	require.Equal(f.t, f.Genesis.String(), response.GetHeartbeat().GetGenesisHash())
	return call
}

func (f *fixture) encodeTransfers(count int) [][]byte {
	var encoded [][]byte
	for _, transaction := range f.SignTransfers(count) {
		encoded = append(encoded, transaction.Bytes())
	}
	return encoded
}

func (f *fixture) waitForPending(count int) {
	f.t.Helper()
	apitest.WaitUntil(f.t, func() bool { return f.node.CountPending() == count })
}

// postJSON calls method as curl does, over HTTP/1.1.
func postJSON(t testing.TB, baseURL, method, body string) (statusCode int, decoded map[string]any) {
	response, err := http.Post(baseURL+"/nerova.v1.LedgerService/"+method, "application/json", strings.NewReader(body))
	require.NoError(t, err)
	defer response.Body.Close()
	require.NoError(t, json.NewDecoder(response.Body).Decode(&decoded))
	return response.StatusCode, decoded
}

// receiveOutcomes skips heartbeats.
func receiveOutcomes(call *settleCall) (*nerovav1.Outcomes, error) {
	for {
		if response, err := call.Receive(); err != nil || response.GetOutcomes() != nil {
			return response.GetOutcomes(), err
		}
	}
}

func requireRefusalDetail(t *testing.T, expected protocol.RefusalCode, err error) {
	t.Helper()
	var callError *connect.Error
	require.ErrorAs(t, err, &callError)
	require.Len(t, callError.Details(), 1, err)
	detail, err := callError.Details()[0].Value()
	require.NoError(t, err)
	require.EqualValues(t, expected, detail.(*nerovav1.Refusal).GetCode())
}
