package credentials

import (
	"cmp"
	"crypto"
	"crypto/tls"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"nerova.example/ledger/internal/platform/vfs"
)

// Renewal describes a renewed certificate.
type Renewal struct {
	// Path is the file that holds the certificate.
	Path   string    `json:"certificate"`
	Expiry time.Time `json:"expiry"`
	// IsActive means that the node serves the certificate.
	IsActive bool `json:"is_active"`
}

func getNextPath(certificatePath string) string { return certificatePath + ".next" }

// RenewCertificate signs a successor of a self-signed certificate, with the same key
// and hosts, and addedHosts. Clients trust only the exact certificates that they have,
// so the successor waits for ActivateCertificate unless the present one has expired.
func RenewCertificate(certificatePath, keyPath string, addedHosts []string) (Renewal, error) {
	current, err := LoadCertificate(certificatePath, keyPath)
	if err := cmp.Or(err, validateHosts(addedHosts)); err != nil {
		return Renewal{}, err
	}
	leaf := current.Leaf
	if leaf.CheckSignature(leaf.SignatureAlgorithm, leaf.RawTBSCertificate, leaf.Signature) != nil {
		return Renewal{}, fmt.Errorf("%s is signed by %q: renew it there and replace the file", certificatePath, leaf.Issuer)
	}
	hosts, nextPath := append(listHosts(current), addedHosts...), getNextPath(certificatePath)
	next, err := LoadCertificate(nextPath, keyPath)
	if err == nil {
		hosts = append(hosts, listHosts(next)...)
	}
	slices.Sort(hosts)
	// Clients may already trust an existing successor, so it stays unless it is years old.
	if err != nil || !isValidFor(next, hosts) || time.Until(next.Leaf.NotAfter) < certificateLifetime/2 {
		certificatePEM, _, err := signCertificate(slices.Compact(hosts), current.PrivateKey.(crypto.Signer))
		if err == nil {
			err = vfs.WriteFileAtomically(vfs.OS, nextPath, certificatePEM)
		}
		if err != nil {
			return Renewal{}, err
		}
		if next, err = LoadCertificate(nextPath, keyPath); err != nil {
			return Renewal{}, err
		}
	}
	if !isValidFor(current, nil) {
		return ActivateCertificate(certificatePath, keyPath)
	}
	return Renewal{Path: nextPath, Expiry: next.Leaf.NotAfter}, nil
}

func listHosts(certificate *tls.Certificate) []string {
	hosts := slices.Clone(certificate.Leaf.DNSNames)
	for _, address := range certificate.Leaf.IPAddresses {
		hosts = append(hosts, address.String())
	}
	return hosts
}

func isValidFor(certificate *tls.Certificate, hosts []string) bool {
	isMissing := func(host string) bool { return certificate.Leaf.VerifyHostname(host) != nil }
	return time.Now().Before(certificate.Leaf.NotAfter) && !slices.ContainsFunc(hosts, isMissing)
}

// ActivateCertificate replaces the certificate with the successor from RenewCertificate.
func ActivateCertificate(certificatePath, keyPath string) (Renewal, error) {
	nextPath := getNextPath(certificatePath)
	certificatePEM, err := os.ReadFile(nextPath)
	if errors.Is(err, os.ErrNotExist) {
		return Renewal{}, fmt.Errorf("%s does not exist: run 'nerova certificate renew' first", nextPath)
	} else if err != nil {
		return Renewal{}, err
	}
	next, err := LoadCertificate(nextPath, keyPath)
	if err != nil {
		return Renewal{}, err
	} else if !isValidFor(next, nil) {
		return Renewal{}, fmt.Errorf("%s has expired: run 'nerova certificate renew' again", nextPath)
	}
	if err := vfs.WriteFileAtomically(vfs.OS, certificatePath, certificatePEM); err != nil {
		return Renewal{}, err
	}
	return Renewal{Path: certificatePath, Expiry: next.Leaf.NotAfter, IsActive: true}, os.Remove(nextPath)
}
