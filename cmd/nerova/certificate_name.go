package main

import (
	"crypto/x509"
	"encoding/pem"
	"os"
	"strings"
)

// selectServerName returns a name of the certificate at path if it does not cover host, and otherwise "".
// An authority does not certify the loopback address at which a command dials its own node.
// An unreadable certificate also gives "", so host is verified as usual.
func selectServerName(path, host string) string {
	encoded, _ := os.ReadFile(path)
	block, rest := pem.Decode(encoded)
	for block != nil && block.Type != "CERTIFICATE" {
		block, rest = pem.Decode(rest)
	}
	if block == nil {
		return ""
	}
	switch leaf, err := x509.ParseCertificate(block.Bytes); {
	case err != nil || leaf.VerifyHostname(host) == nil:
	case len(leaf.DNSNames) > 0:
		return strings.Replace(leaf.DNSNames[0], "*", "node", 1)
	case len(leaf.IPAddresses) > 0:
		return leaf.IPAddresses[0].String()
	}
	return ""
}
