package credentials

import (
	"crypto"
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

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

	grants, err := ParseTokens("# clients\r\n\r\n" + string(text) + token + " bank-b\n")
	require.Equal(t, map[protocol.Hash]Grant{ComputeTokenHash(token): {Client: "bank-a", Scopes: AllScopes}}, grants)
	require.ErrorContains(t, err, "line 4")
	require.NotContains(t, err.Error(), token)
}

func TestRestrictedTokensAreCommentsToEarlierReleases(t *testing.T) {
	hash := ComputeTokenHash("token")
	for _, grant := range []Grant{{Client: "a", Scopes: ScopeMonitor}, {Client: "a", Scopes: AllScopes, Expiry: time.Unix(1<<31, 0).UTC()}} {
		line := formatLine(hash, grant)
		require.Equal(t, "#", line[:1])
		grants, err := ParseTokens(line)
		require.NoError(t, err)
		require.Equal(t, map[protocol.Hash]Grant{hash: grant}, grants)
	}
}

func TestUnknownRestrictionPermitsNothing(t *testing.T) {
	hash := ComputeTokenHash("token")
	for _, attributes := range []string{"", "scopes=read accounts=x", "scopes=read,audit", "scopes=read expiry=tomorrow"} {
		grants, err := ParseTokens(restrictedPrefix + hash.String() + " bank " + attributes)
		require.NoError(t, err)
		require.Equal(t, Grant{Client: "bank"}, grants[hash], attributes)
	}
}

func TestRenewalWaitsForActivationUnlessTheCertificateHasExpired(t *testing.T) {
	certificatePath, keyPath := filepath.Join(t.TempDir(), "api.crt"), filepath.Join(t.TempDir(), "api.key")
	_, key, _ := ed25519.GenerateKey(nil)
	certificatePEM, keyPEM, err := EncodeSelfSigned(x509.Certificate{NotAfter: time.Now().Add(-time.Hour)}, []string{"node.example", "::1"}, key)
	require.NoError(t, errors.Join(err, os.WriteFile(certificatePath, certificatePEM, 0o644), os.WriteFile(keyPath, keyPEM, 0o600)))
	isServing := func(hosts ...string) bool {
		served, err := LoadCertificate(certificatePath, keyPath)
		require.NoError(t, err)
		return isValidFor(served, hosts)
	}
	renewCertificate := func(addedHosts ...string) []byte {
		renewal, err := RenewCertificate(certificatePath, keyPath, addedHosts)
		require.NoError(t, err)
		contents, err := os.ReadFile(renewal.Path)
		require.NoError(t, err)
		return contents
	}
	renewCertificate()
	require.True(t, isServing("node.example", "::1"))

	distributed := renewCertificate("added.example")
	require.Equal(t, distributed, renewCertificate(), "a second renewal must keep the successor that clients may already trust")
	require.False(t, isServing("added.example"))
	_, err = ActivateCertificate(certificatePath, keyPath)
	require.NoError(t, err)
	require.True(t, isServing("node.example", "::1", "added.example"))
	_, err = ActivateCertificate(certificatePath, keyPath)
	require.ErrorContains(t, err, "certificate renew")

	require.NoError(t, os.Chmod(keyPath, 0o644))
	_, err = LoadCertificate(certificatePath, keyPath)
	require.ErrorContains(t, err, "chmod 600")
}

func TestSuccessorIsUsableByClients(t *testing.T) {
	certificatePath, keyPath := filepath.Join(t.TempDir(), "api.crt"), filepath.Join(t.TempDir(), "api.key")
	require.ErrorContains(t, CreateCertificate(certificatePath, keyPath, []string{"node.example:7401"}), "without a scheme or a port")
	require.NoError(t, CreateCertificate(certificatePath, keyPath, []string{"*.node.example", "::1"}))
	for _, host := range []string{"api.example:7401", "https://api.example", "[::1]", ""} {
		_, err := RenewCertificate(certificatePath, keyPath, []string{host})
		require.ErrorContains(t, err, "without a scheme or a port")
	}
	require.NoFileExists(t, getNextPath(certificatePath))

	current, err := LoadCertificate(certificatePath, keyPath)
	require.NoError(t, err)
	writeSuccessor := func(lifetime time.Duration) {
		contents, _, err := EncodeSelfSigned(x509.Certificate{NotAfter: time.Now().Add(lifetime)}, listHosts(current), current.PrivateKey.(crypto.Signer))
		require.NoError(t, errors.Join(err, os.WriteFile(getNextPath(certificatePath), contents, 0o600)))
	}
	writeSuccessor(-time.Hour)
	_, err = ActivateCertificate(certificatePath, keyPath)
	require.ErrorContains(t, err, "has expired")

	writeSuccessor(time.Hour)
	for _, addedHosts := range [][]string{nil, {"first.example"}, {"second.example"}} {
		renewal, err := RenewCertificate(certificatePath, keyPath, addedHosts)
		require.NoError(t, err)
		require.WithinDuration(t, time.Now().Add(certificateLifetime), renewal.Expiry, time.Hour)
	}
	next, err := LoadCertificate(getNextPath(certificatePath), keyPath)
	require.NoError(t, err)
	require.True(t, isValidFor(next, []string{"a.node.example", "::1", "first.example", "second.example"}))
}

func FuzzParseTokens(f *testing.F) {
	f.Add(ComputeTokenHash("token").String() + " bank # comment\n")
	f.Add(formatLine(ComputeTokenHash("token"), Grant{Client: "bank", Scopes: ScopeRead, Expiry: time.Unix(1, 0)}))
	f.Fuzz(func(t *testing.T, text string) {
		grants, _ := ParseTokens(text)
		for hash, grant := range grants {
			require.Contains(t, strings.ToLower(text), hash.String())
			require.Regexp(t, clientNamePattern, grant.Client)
		}
	})
}

func TestTokenOfRelease5IsValidOnlyWithItsMarker(t *testing.T) {
	path, hash := filepath.Join(t.TempDir(), "tokens"), ComputeTokenHash("a")
	tokenLine := restrictedPrefix + hash.String() + " bank scopes=read #requires-marker\n"
	markerLine := FormatTokenID(hash) + strings.Repeat("0", 48) + " bank #marker\n"
	listClients := func() (clients []string) {
		entries, err := ListTokens(path)
		require.NoError(t, err)
		for _, entry := range entries {
			clients = append(clients, entry.Client)
		}
		return clients
	}
	for _, selector := range []string{"bank", FormatTokenID(hash)} {
		require.NoError(t, os.WriteFile(path, []byte(tokenLine+markerLine), 0o600))
		require.Equal(t, []string{"bank"}, listClients())
		revokedCount, err := RevokeTokens(path, selector)
		require.NoError(t, err)
		require.Equal(t, 1, revokedCount)
		text, err := os.ReadFile(path)
		require.NoError(t, err)
		require.Empty(t, text)
	}

	// Release 3 revoked a token by removing its marker. A later edit must not restore it.
	require.NoError(t, os.WriteFile(path, []byte(tokenLine), 0o600))
	require.NoError(t, RegisterGrant(path, "b", Grant{Client: "auditor", Scopes: ScopeRead}))
	require.Equal(t, []string{"auditor"}, listClients())
}
