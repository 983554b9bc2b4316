package main

import (
	"cmp"
	"crypto/x509"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/client"
	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/internal/operations/credentials"
	"nerova.example/ledger/internal/operations/setup"
)

func TestHomeCommandAcceptsACertificateWithoutALoopbackName(t *testing.T) {
	home := filepath.Join(t.TempDir(), "alpha")
	_, err := setup.CreateHome(home, setup.HomeOptions{Operator: "alpha", AdvertisedAddress: "alpha.test:7400", APIAddress: ":7401", APIHosts: []string{"alpha.test"}})
	require.NoError(t, err)
	node, err := config.Load(home)
	require.NoError(t, err)
	for _, host := range []string{"alpha.test", "*.alpha.test", "192.0.2.1", "127.0.0.1"} {
		require.NoError(t, os.Remove(node.API.TLSKey))
		require.NoError(t, credentials.CreateCertificate(node.API.TLSCertificate, node.API.TLSKey, []string{host}))
		served, err := credentials.LoadCertificate(node.API.TLSCertificate, node.API.TLSKey)
		require.NoError(t, err)
		verifyServer := func(flags networkFlags, dialedHost string) error {
			var settings client.Config
			require.NoError(t, flags.applyHome())
			require.NoError(t, flags.loadCredentials(&settings))
			_, err := served.Leaf.Verify(x509.VerifyOptions{Roots: settings.TLS.RootCAs, DNSName: cmp.Or(settings.TLS.ServerName, dialedHost)})
			return err
		}
		require.NoError(t, verifyServer(networkFlags{home: home}, "127.0.0.1"), host)
		require.Error(t, verifyServer(networkFlags{home: home, nodes: []string{"bravo.test:7401"}}, "bravo.test"), host)
	}
}
