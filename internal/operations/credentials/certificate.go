// Package credentials creates and reads the TLS certificate and the client
// tokens of the API.
package credentials

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"net"
	"os"
	"regexp"
	"time"

	"nerova.example/ledger/internal/platform/keyfile"
)

const (
	certificateLifetime = 5 * 365 * 24 * time.Hour
	// certificateBackdating admits clients whose clocks are behind.
	certificateBackdating = 24 * time.Hour
)

var dnsNamePattern = regexp.MustCompile(`^(\*\.)?[A-Za-z0-9_][A-Za-z0-9._-]*$`)

func validateHosts(hosts []string) error {
	for _, host := range hosts {
		if net.ParseIP(host) == nil && !dnsNamePattern.MatchString(host) {
			return fmt.Errorf("certificate host is %q, expected an IP address or an ASCII DNS name, without a scheme or a port", host)
		}
	}
	return nil
}

// CreateCertificate writes a self-signed server certificate for hosts, which
// are DNS names or IP addresses, and its private key. Clients use the
// certificate file as their CA file. It never overwrites a key.
func CreateCertificate(certificatePath, keyPath string, hosts []string) error {
	if len(hosts) == 0 {
		return errors.New("create certificate: hosts is empty")
	} else if err := validateHosts(hosts); err != nil {
		return err
	}
	// Browsers accept P-256 certificates, but not Ed25519 ones.
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return fmt.Errorf("generate TLS key: %w", err)
	}
	certificatePEM, keyPEM, err := signCertificate(hosts, key)
	if err != nil {
		return err
	}
	if err := writeFile(keyPath, os.O_EXCL, 0o600, keyPEM); err != nil {
		return err
	}
	return writeFile(certificatePath, os.O_TRUNC, 0o644, certificatePEM)
}

// LoadCertificate reads a certificate and its key.
func LoadCertificate(certificatePath, keyPath string) (*tls.Certificate, error) {
	if info, err := os.Stat(keyPath); err == nil {
		if err := keyfile.CheckMode(info.Mode()); err != nil {
			return nil, fmt.Errorf("key file %s: %w", keyPath, err)
		}
	}
	certificate, err := tls.LoadX509KeyPair(certificatePath, keyPath)
	return &certificate, err
}

func signCertificate(hosts []string, key crypto.Signer) (certificatePEM, keyPEM []byte, err error) {
	return EncodeSelfSigned(x509.Certificate{
		// A verifier selects trusted certificates by subject, so each needs its own.
		Subject:   pkix.Name{CommonName: "nerova API", SerialNumber: rand.Text()},
		NotBefore: time.Now().Add(-certificateBackdating),
		NotAfter:  time.Now().Add(certificateLifetime),
		// The certificate is not a CA, so trusting it trusts no other.
		BasicConstraintsValid: true,
	}, hosts, key)
}

// EncodeSelfSigned completes template as a server certificate for hosts and signs it with key.
func EncodeSelfSigned(template x509.Certificate, hosts []string, key crypto.Signer) (certificatePEM, keyPEM []byte, err error) {
	template.KeyUsage, template.ExtKeyUsage = x509.KeyUsageDigitalSignature, []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth}
	for _, host := range hosts {
		if address := net.ParseIP(host); address != nil {
			template.IPAddresses = append(template.IPAddresses, address)
		} else {
			template.DNSNames = append(template.DNSNames, host)
		}
	}
	certificate, err := x509.CreateCertificate(rand.Reader, &template, &template, key.Public(), key)
	if err != nil {
		return nil, nil, fmt.Errorf("create certificate: %w", err)
	}
	encodedKey, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return nil, nil, fmt.Errorf("encode TLS key: %w", err)
	}
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate}),
		pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encodedKey}), nil
}

func writeFile(path string, flag int, mode os.FileMode, data []byte) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|flag, mode)
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	return errors.Join(err, file.Sync(), file.Close())
}
