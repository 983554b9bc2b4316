package e2e

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/proto/nerova/v1/nerovav1connect"
	"nerova.example/ledger/protocol"
)

// startNodeWithout returns the URL of a proxy of validator 0 that lacks procedure.
func (p *payer) startNodeWithout(procedure string) string {
	nodeURL, err := url.Parse(p.network.ListEndpoints()[0])
	require.NoError(p.t, err)
	routes := http.NewServeMux()
	routes.Handle("/", httputil.NewSingleHostReverseProxy(nodeURL))
	routes.Handle(procedure, http.NotFoundHandler())
	proxy := httptest.NewServer(routes)
	p.t.Cleanup(proxy.Close)
	return proxy.URL
}

func TestSubscriptionsAndFailedLookupsHideNoConflict(t *testing.T) {
	t.Parallel()
	const exitCodeKeyConsumed, exitCodeConflict, maxBlockStreams = 6, 7, 16
	p, recipient := startKeyedPayer(t), protocol.Address{1}
	// Validator 1 has no statement index, so only a block shows the contents.
	nodeFlag := " --node " + p.network.ListEndpoints()[1]
	pay := "nerova transfer --key treasury.key --asset EUR --payment-id INV-1 --to " + recipient.String()
	p.requireExitCode(0, pay+" --amount 10")
	for range maxBlockStreams {
		subscriber := p.newShell("exec nerova credits " + recipient.String() + nodeFlag)
		output, err := subscriber.StdoutPipe()
		require.NoError(t, err)
		require.NoError(t, subscriber.Start())
		t.Cleanup(func() { _ = subscriber.Wait() })
		_, err = output.Read(make([]byte, 1))
		require.NoError(t, err)
	}
	p.requireExitCode(exitCodeConflict, pay+" --amount 900"+nodeFlag)
	p.requireExitCode(exitCodeKeyConsumed, "nerova transfer --key treasury.key"+nodeFlag+" --file "+
		writeLines(t, "payment_id,to,asset,amount", fmt.Sprintf("INV-1,%s,EUR,10.00", recipient), fmt.Sprintf("INV-2,%s,EUR,7.00", recipient)))
	require.Equal(t, "1700", p.getUnits(recipient, 0))

	proxyURL := p.startNodeWithout(nerovav1connect.LedgerServiceStreamBlocksProcedure)
	require.Contains(t, p.requireExitCode(exitCodeNoAnswer, pay+" --amount 900 --node "+proxyURL), "unknown whether that one had the same contents")
}
