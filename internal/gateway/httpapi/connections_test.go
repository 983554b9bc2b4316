package httpapi

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/gateway"
)

func TestCallersWithoutATokenCannotFillTheConnectionLimit(t *testing.T) {
	const maxCount = 8
	g := startGateway(t, gateway.Config{})
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server := g.server.newHTTPServer(t.Context())
	defer server.Close()
	go func() { _ = server.Serve(newLimitedListener(listener, maxCount)) }()
	openConnection := func() net.Conn {
		connection, err := net.Dial("tcp", listener.Addr().String())
		require.NoError(t, err)
		t.Cleanup(func() { _ = connection.Close() })
		require.NoError(t, connection.SetDeadline(time.Now().Add(idleTimeout/4)))
		return connection
	}
	getStatus := func(connection net.Conn, path, token string) int {
		fmt.Fprintf(connection, "GET %s HTTP/1.1\r\nHost: gateway\r\nAuthorization: Bearer %s\r\n\r\n", path, token)
		response, err := http.ReadResponse(bufio.NewReader(connection), nil)
		require.NoError(t, err)
		defer response.Body.Close()
		_, err = io.Copy(io.Discard, response.Body)
		require.NoError(t, err)
		return response.StatusCode
	}
	earlier := openConnection()
	require.Equal(t, http.StatusOK, getStatus(earlier, "/v1/accounts", testToken))
	for range 3 * maxCount {
		openConnection()
		require.Equal(t, http.StatusOK, getStatus(openConnection(), "/healthz", ""))
		require.Equal(t, http.StatusUnauthorized, getStatus(openConnection(), "/v1/accounts", "wrong"))
	}
	require.Equal(t, http.StatusOK, getStatus(openConnection(), "/v1/accounts", testToken))
	require.Equal(t, http.StatusOK, getStatus(earlier, "/v1/accounts", testToken))
}
