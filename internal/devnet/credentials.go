package devnet

import (
	"cmp"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"fmt"
	"math/big"
	"net"
	"path/filepath"

	"nerova.example/ledger/internal/api/credentials"
	"nerova.example/ledger/internal/vfs"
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
	key := ed25519.NewKeyFromSeed(secret[:])
	template := newCertificateTemplate(fleet)
	// Ed25519 signatures are deterministic, so every machine gets the same bytes.
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	if err != nil {
		return fmt.Errorf("create the API certificate: %w", err)
	}
	encodedKey, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return fmt.Errorf("encode the API key: %w", err)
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
		vfs.WriteFileAtomically(vfs.OS, certificatePath, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate})),
		vfs.WriteFileAtomically(vfs.OS, keyPath, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encodedKey})),
		vfs.WriteFileAtomically(vfs.OS, filepath.Join(n.Directory, "client.token"), []byte(n.deriveToken(mainClient.formatName(fleet.MachineIndex))+"\n")),
	)
}

func newCertificateTemplate(fleet *Fleet) *x509.Certificate {
	template := &x509.Certificate{
		SerialNumber: big.NewInt(1),
		Subject:      pkix.Name{CommonName: "nerova devnet"},
		NotBefore:    fleet.StartTime.UTC().AddDate(-1, 0, 0),
		NotAfter:     fleet.StartTime.UTC().AddDate(1, 0, 0),
		KeyUsage:     x509.KeyUsageDigitalSignature,
		ExtKeyUsage:  []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth},
	}
	for _, machine := range fleet.Machines {
		if address := net.ParseIP(machine.Host); address != nil {
			template.IPAddresses = append(template.IPAddresses, address)
		} else {
			template.DNSNames = append(template.DNSNames, machine.Host)
		}
	}
	return template
}
