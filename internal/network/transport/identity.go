package transport

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/base32"
	"errors"
	"fmt"
	"strings"

	"nerova.example/ledger/internal/platform/votingkey"
	"nerova.example/ledger/protocol"
)

const serverNameSuffix = ".nerova.invalid"

// A key in hexadecimal would exceed the 63 characters of a DNS label.
var serverNameEncoding = base32.NewEncoding("abcdefghijklmnopqrstuvwxyz234567").WithPadding(base32.NoPadding)

// ServerNameForDialer returns the TLS server name that the holder of key sends.
// It names the dialer, so that the listener can refuse an unknown key before any
// cryptography, and a proxy can filter by source.
func ServerNameForDialer(key protocol.PublicKey) string {
	return serverNameEncoding.EncodeToString(key[:]) + serverNameSuffix
}

func parseServerName(serverName string) (protocol.PublicKey, error) {
	key, err := serverNameEncoding.DecodeString(strings.TrimSuffix(serverName, serverNameSuffix))
	if err != nil || len(key) != protocol.PublicKeySize || ServerNameForDialer(protocol.PublicKey(key)) != serverName {
		return protocol.PublicKey{}, fmt.Errorf("TLS server name %.80q does not name a public key", serverName)
	}
	return protocol.PublicKey(key), nil
}

// CreateCertificate wraps key in a certificate. Peers read only the public key from it, so it
// never expires, needs no correct clock, and can have an issuer whose key is no secret.
func CreateCertificate(key votingkey.Key) (tls.Certificate, error) {
	return createCertificate(key, &x509.Certificate{})
}

func createCertificate(key votingkey.Key, template *x509.Certificate) (tls.Certificate, error) {
	signer, issuer := votingkey.NewTLSSigner(key), ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	encoded, err := x509.CreateCertificate(rand.Reader, template, template, signer.Public(), issuer)
	if err != nil {
		return tls.Certificate{}, fmt.Errorf("create TLS certificate: %w", err)
	}
	return tls.Certificate{Certificate: [][]byte{encoded}, PrivateKey: signer}, nil
}

// NewTLSConfig returns a client or server configuration that completes a
// handshake only with the holder of the expected key.
func NewTLSConfig(certificate tls.Certificate, expected protocol.PublicKey) *tls.Config {
	return &tls.Config{
		MinVersion:   tls.VersionTLS13,
		Certificates: []tls.Certificate{certificate},
		ClientAuth:   tls.RequireAnyClientCert,
		// Key pinning replaces chain verification. TLS still verifies the
		// handshake signature against the certificate's key.
		InsecureSkipVerify:          true,
		VerifyConnection:            func(state tls.ConnectionState) error { return verifyPeerKey(state, expected) },
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true,
	}
}

var errUnexpectedKey = errors.New("unexpected certificate key")

// GetPeerKey returns the key whose possession the other end of a connection proves.
func GetPeerKey(state tls.ConnectionState) (protocol.PublicKey, error) {
	key, isEd25519 := state.PeerCertificates[0].PublicKey.(ed25519.PublicKey)
	if !isEd25519 {
		return protocol.PublicKey{}, fmt.Errorf("%w: algorithm is not Ed25519", errUnexpectedKey)
	}
	return protocol.PublicKey(key), nil
}

func verifyPeerKey(state tls.ConnectionState, expected protocol.PublicKey) error {
	actual, err := GetPeerKey(state)
	if err == nil && actual != expected {
		return fmt.Errorf("%w %s, expected %s", errUnexpectedKey, actual, expected)
	}
	return err
}
