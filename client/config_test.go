package client

import (
	"crypto/tls"
	"io"
	"path/filepath"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/internal/node/api"
	"nerova.example/ledger/internal/node/api/apitest"
	"nerova.example/ledger/internal/operations/credentials"
	"nerova.example/ledger/protocol"
)

func TestOnlyLoopbackEndpointsUsePlainHTTP(t *testing.T) {
	for address, expected := range map[string]string{
		"127.0.0.1:1": "http://127.0.0.1:1", "[::1]:1": "http://[::1]:1", "localhost:1": "http://localhost:1",
		"node.example:1": "https://node.example:1", "https://node.example/ledger": "https://node.example/ledger",
		"http://node.example:1": "", "node.example": "", "ftp://localhost": "", ":1": "",
	} {
		actual, err := (&Config{}).resolveURL(address)
		require.Equal(t, expected, actual)
		require.Equal(t, expected == "", err != nil, address)
	}
}

func TestNodeThatIsListedTwiceIsRefused(t *testing.T) {
	_, err := New(Config{Genesis: protocol.Hash{1}, Endpoints: []string{"localhost:1", "localhost:2", "http://localhost:1/"}})
	require.EqualError(t, err, `endpoint "http://localhost:1/" is listed twice`)
}

func TestTLSAndTokens(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	settings := config.API{
		TLSCertificate: filepath.Join(directory, "api.crt"), TLSKey: filepath.Join(directory, "api.key"),
		TokensFile: filepath.Join(directory, "tokens"),
	}
	require.NoError(t, credentials.CreateCertificate(settings.TLSCertificate, settings.TLSKey, []string{"127.0.0.1"}))
	token, err := credentials.AddToken(settings.TokensFile, "bank")
	require.NoError(t, err)
	trusted, err := LoadTLSConfig(settings.TLSCertificate)
	require.NoError(t, err)
	c := newCluster(t, 0)
	c.StartCommitting(testBlockInterval, apitest.BlockOptions{})
	c.servers = append(c.servers, apitest.StartConfiguredServer(t, c.AddNode(), settings, api.NewDefaultLimits()))

	c.settleTransfers(c.newClient(Config{TLS: trusted, Token: token}), 1)
	c.settleTransfers(c.newClient(Config{TLS: trusted, Token: "other", EndpointTokens: map[string]string{c.servers[0].Address: token}}), 1)
	_, err = c.newClient(Config{TLS: trusted, Token: "other"}).Submit(t.Context(), c.SignTransfers(1)[0])
	require.ErrorContains(t, err, "token is unknown or revoked")
	_, err = c.newClient(Config{TLS: &tls.Config{}, Token: token}).Submit(t.Context(), c.SignTransfers(1)[0])
	require.ErrorAs(t, err, new(*tls.CertificateVerificationError))
}

func TestWholeMessageReaderJoinsPrefixAndMessage(t *testing.T) {
	messages := []string{"\x00\x00\x00\x00\x03abc", "\x00\x00\x00\x00\x00"}
	reader := &wholeMessageReader{ReadCloser: io.NopCloser(iotest.OneByteReader(strings.NewReader(strings.Join(messages, ""))))}
	buffer := make([]byte, 64)
	for _, expected := range messages {
		size, err := reader.Read(buffer)
		require.NoError(t, err)
		require.Equal(t, expected, string(buffer[:size]))
	}
	_, err := reader.Read(buffer)
	require.ErrorIs(t, err, io.EOF)
}
