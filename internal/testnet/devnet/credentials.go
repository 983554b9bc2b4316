package devnet

import (
	"cmp"
	"crypto/ed25519"
	"crypto/x509"
	"crypto/x509/pkix"
	"fmt"
	"math/big"
	"path/filepath"

	"nerova.example/ledger/internal/operations/credentials"
	"nerova.example/ledger/internal/platform/vfs"
)

func (n *Network) getCredentialPaths() (certificatePath, keyPath, tokensPath string) {
	return filepath.Join(n.Directory, "api.crt"), filepath.Join(n.Directory, "api.key"), filepath.Join(n.Directory, "api.tokens")
}

// deriveToken gives each client its own token, because limits apply per client.
func (n *Network) deriveToken(clientName string) string {
	return fmt.Sprintf("%x", deriveSecret(n.manifest.Seed, "token "+clientName))
}

// writeCredentials writes the API's certificate and tokens, in a fleet. They are
// derived from the seed, so that no file needs distributing.
func (n *Network) writeCredentials() error {
	fleet := n.options.Fleet
	if fleet == nil {
		return nil
	}
	secret := deriveSecret(n.manifest.Seed, "tls")
	certificatePEM, keyPEM, err := encodeFleetCertificate(fleet, ed25519.NewKeyFromSeed(secret[:]))
	if err != nil {
		return err
	}
	certificatePath, keyPath, tokensPath := n.getCredentialPaths()
	for index, machine := range fleet.Machines {
		if machine.Role == RoleClient || index == fleet.MachineIndex {
			for _, kind := range []clientKind{mainClient, lightClient, stormClient} {
				name := kind.formatName(index)
				if err := credentials.RegisterToken(tokensPath, name, n.deriveToken(name)); err != nil {
					return err
				}
			}
		}
	}
	return cmp.Or(
		vfs.WriteFileAtomically(vfs.OS, certificatePath, certificatePEM),
		vfs.WriteFileAtomically(vfs.OS, keyPath, keyPEM),
		vfs.WriteFileAtomically(vfs.OS, filepath.Join(n.Directory, "client.token"), []byte(n.deriveToken(mainClient.formatName(fleet.MachineIndex))+"\n")),
	)
}

// encodeFleetCertificate returns the same bytes on every machine, because Ed25519 signatures are deterministic.
func encodeFleetCertificate(fleet *Fleet, key ed25519.PrivateKey) (certificatePEM, keyPEM []byte, err error) {
	var hosts []string
	for _, machine := range fleet.Machines {
		hosts = append(hosts, machine.Host)
	}
	return credentials.EncodeSelfSigned(x509.Certificate{
		SerialNumber: big.NewInt(1),
		Subject:      pkix.Name{CommonName: "nerova devnet"},
		NotBefore:    fleet.StartTime.UTC().AddDate(-1, 0, 0),
		NotAfter:     fleet.StartTime.UTC().AddDate(1, 0, 0),
	}, hosts, key)
}
