package credentials

import (
	"crypto/tls"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/protocol"
)

func requireOwnerOnly(t *testing.T, path string) {
	info, err := os.Stat(path)
	require.NoError(t, err)
	require.Equal(t, fs.FileMode(0o600), info.Mode().Perm())
}

func TestCertificateCoversHostsAndKeyIsNeverOverwritten(t *testing.T) {
	certificatePath, keyPath := filepath.Join(t.TempDir(), "api.crt"), filepath.Join(t.TempDir(), "api.key")
	hosts := []string{"node.example", "192.0.2.1"}
	require.NoError(t, CreateCertificate(certificatePath, keyPath, hosts))
	require.ErrorIs(t, CreateCertificate(certificatePath, keyPath, hosts), fs.ErrExist)
	requireOwnerOnly(t, keyPath)
	pair, err := tls.LoadX509KeyPair(certificatePath, keyPath)
	require.NoError(t, err)
	require.False(t, pair.Leaf.IsCA)
	for _, host := range hosts {
		require.NoError(t, pair.Leaf.VerifyHostname(host))
	}
}

func TestTokensAreStoredHashed(t *testing.T) {
	path := filepath.Join(t.TempDir(), "tokens")
	token, err := AddToken(path, "bank-a")
	require.NoError(t, err)
	_, err = AddToken(path, "bank\nb")
	require.ErrorContains(t, err, "client name")
	requireOwnerOnly(t, path)
	text, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NotContains(t, string(text), token)

	clientNames, err := ParseTokens("# clients\r\n\r\n" + string(text) + token + " bank-b\n")
	require.Equal(t, map[protocol.Hash]string{ComputeTokenHash(token): "bank-a"}, clientNames)
	require.ErrorContains(t, err, "line 4")
	require.NotContains(t, err.Error(), token)
}

func FuzzParseTokens(f *testing.F) {
	f.Add(ComputeTokenHash("token").String() + " bank # comment\n")
	f.Fuzz(func(t *testing.T, text string) {
		clientNames, _ := ParseTokens(text)
		for hash, clientName := range clientNames {
			require.Contains(t, strings.ToLower(text), hash.String())
			require.Regexp(t, clientNamePattern, clientName)
		}
	})
}
