package e2e

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/gateway"
	"nerova.example/ledger/internal/operations/credentials"
	"nerova.example/ledger/internal/platform/keyfile"
	"nerova.example/ledger/internal/testnet/devnet/process"
	"nerova.example/ledger/internal/testnet/loadgen"
	"nerova.example/ledger/protocol"
)

const gatewayProcessToken = "gateway-test-token"

// gatewayProcess is a `nerova gateway` that keeps its address across restarts.
type gatewayProcess struct {
	t       *testing.T
	url     string
	client  *http.Client
	command process.Command
	process *process.Process
}

// newGatewayProcess returns a gateway that is not started yet.
func newGatewayProcess(t *testing.T, flags ...string) *gatewayProcess {
	directory := prepareDirectory(t)
	address, _ := reserveAddresses(t)
	tokensPath := filepath.Join(directory, "tokens")
	require.NoError(t, credentials.RegisterToken(tokensPath, "test", gatewayProcessToken))
	return &gatewayProcess{t: t, url: "http://" + address, client: &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 100}}, command: process.Command{
		Path: getReleasePath(latestRelease), LogPath: filepath.Join(directory, "gateway.log"),
		Arguments: append([]string{"gateway", "--listen-address", address, "--client-tokens", tokensPath}, flags...),
	}}
}

func (g *gatewayProcess) start() *gatewayProcess {
	started, err := process.Start(g.command)
	require.NoError(g.t, err)
	g.process = started
	g.t.Cleanup(started.Kill)
	waitUntil(g.t, func() bool {
		status, _, _ := g.send(g.t.Context(), "/readyz", nil)
		return status == http.StatusOK || started.HasExited()
	})
	require.False(g.t, started.HasExited())
	return g
}

// listKeyFlags returns a --key for each of the funded accounts with these indexes.
func listKeyFlags(t *testing.T, indexes ...uint64) (flags []string) {
	for _, index := range indexes {
		path := filepath.Join(t.TempDir(), "key")
		require.NoError(t, keyfile.Create(path, loadgen.DeriveKey(index)))
		flags = append(flags, "--key", path)
	}
	return flags
}

// send makes a GET request if body is nil.
func (g *gatewayProcess) send(ctx context.Context, path string, body any) (status int, text []byte, _ error) {
	method := http.MethodGet
	if body != nil {
		method = http.MethodPost
		text, _ = json.Marshal(body) // The tests pass only encodable values.
	}
	request, err := http.NewRequestWithContext(ctx, method, g.url+path, bytes.NewReader(text))
	if err != nil {
		return 0, nil, err
	}
	request.Header.Set("Authorization", "Bearer "+gatewayProcessToken)
	response, err := g.client.Do(request)
	if err != nil {
		return 0, nil, err
	}
	defer response.Body.Close()
	text, err = io.ReadAll(response.Body)
	return response.StatusCode, text, err
}

// requireAnswer matches the HTTP status, a space and the body against pattern.
func (g *gatewayProcess) requireAnswer(pattern, path string, body any) []byte {
	g.t.Helper()
	status, text, err := g.send(g.t.Context(), path, body)
	require.NoError(g.t, err)
	require.Regexp(g.t, "^"+pattern, fmt.Sprint(status, " ", string(text)), "%s %v", path, body)
	return text
}

// readAllEvents returns the events from cursor until the block at lastHeight, in pages of pageSize.
func (g *gatewayProcess) readAllEvents(cursor gateway.Cursor, lastHeight uint64, pageSize int) (events []gateway.Event) {
	for cursor.Height <= lastHeight {
		var page gateway.EventPage
		require.NoError(g.t, json.Unmarshal(g.requireAnswer("200", fmt.Sprintf("/v1/events?cursor=%s&limit=%d&wait_ms=200", cursor, pageSize), nil), &page))
		events, cursor = append(events, page.Events...), page.Next
	}
	return slices.DeleteFunc(events, func(event gateway.Event) bool { return event.Height > lastHeight })
}

type gatewayStatement struct {
	gateway.Statement
	Entries []gateway.Event `json:"entries"`
}

// readStatement takes an until of zero for the present.
func (g *gatewayProcess) readStatement(account protocol.Address, asset string, since, until time.Time) (statement gatewayStatement) {
	path := fmt.Sprintf("/v1/statement?account=%s&asset=%s&since=%s", account, asset, since.Format(time.RFC3339Nano))
	if !until.IsZero() {
		path += "&until=" + until.Format(time.RFC3339Nano)
	}
	require.NoError(g.t, json.Unmarshal(g.requireAnswer("200", path, nil), &statement))
	return statement
}

// summarizeEvents returns a line for each event, which names an account by its index, or by 10 if that is higher.
func summarizeEvents(events []gateway.Event) (lines []string) {
	for _, event := range events {
		index := 0
		for index < 10 && deriveAddress(uint64(index)) != event.Account {
			index++
		}
		lines = append(lines, strings.Join(strings.Fields(fmt.Sprintln(index, event.Type, event.Operation, event.PaymentID, event.Amount, event.Reason, event.Preimage)), " "))
	}
	return lines
}
