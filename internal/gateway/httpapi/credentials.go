package httpapi

import (
	"crypto/tls"
	"errors"
	"fmt"
	"net/http"
	"os"
	"strings"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"nerova.example/ledger/internal/gateway"
	"nerova.example/ledger/internal/operations/credentials"
	"nerova.example/ledger/protocol"
)

const reloadInterval = time.Second

// credentialFiles keeps the tokens and the certificate equal to their files.
type credentialFiles struct {
	config      Config
	grants      atomic.Pointer[map[protocol.Hash]credentials.Grant]
	certificate atomic.Pointer[tls.Certificate]
	// loggedError belongs to reloadFiles.
	loggedError string
}

func (f *credentialFiles) hasTLS() bool {
	return f.config.CertificatePath != "" || f.config.KeyPath != ""
}

func (f *credentialFiles) loadFiles() error { return errors.Join(f.loadTokens(), f.loadCertificate()) }

// loadTokens applies the valid lines, so that a typing error neither undoes a revocation nor locks out
// other clients. An unreadable file admits nobody.
func (f *credentialFiles) loadTokens() error {
	text, readError := os.ReadFile(f.config.TokensPath)
	grants, parseError := credentials.ParseTokens(string(text))
	f.grants.Store(&grants)
	if err := errors.Join(readError, parseError); err != nil {
		return fmt.Errorf("load the client tokens from %s: %w", f.config.TokensPath, err)
	}
	return nil
}

// loadCertificate keeps the present certificate after an error, as while only one of the two files has been replaced.
func (f *credentialFiles) loadCertificate() error {
	if !f.hasTLS() {
		return nil
	}
	certificate, err := credentials.LoadCertificate(f.config.CertificatePath, f.config.KeyPath)
	if err != nil {
		return fmt.Errorf("load the TLS certificate and its key: %w", err)
	}
	f.certificate.Store(certificate)
	return nil
}

func (f *credentialFiles) reloadFiles() {
	if err := f.loadFiles(); err == nil {
		f.loggedError = ""
	} else if err.Error() != f.loggedError {
		f.loggedError = err.Error()
		f.config.Logger.Error("reload the credentials", "error", err)
	}
}

func (f *credentialFiles) getCertificate(*tls.ClientHelloInfo) (*tls.Certificate, error) {
	return f.certificate.Load(), nil
}

// authorize returns the grant of the request's token, which must have one of scopes.
func (f *credentialFiles) authorize(request *http.Request, scopes credentials.Scopes) (credentials.Grant, error) {
	scheme, token, _ := strings.Cut(request.Header.Get("Authorization"), " ")
	// The time of the lookup depends only on the hash, which does not reveal a token.
	grant, isKnown := (*f.grants.Load())[credentials.ComputeTokenHash(strings.TrimSpace(token))]
	switch {
	case !strings.EqualFold(scheme, "Bearer") || token == "":
		return grant, gateway.NewError(gateway.CodeUnauthenticated, "the request lacks the header Authorization: Bearer TOKEN")
	case !isKnown:
		return grant, gateway.NewError(gateway.CodeUnauthenticated, "the token is unknown or revoked")
	case grant.IsExpired(time.Now()):
		return grant, gateway.NewError(gateway.CodeUnauthenticated, "the token expired at %s", grant.Expiry.Format(time.RFC3339))
	case !grant.Scopes.HasAny(scopes):
		return grant, gateway.NewError(gateway.CodePermissionDenied, "the token has the scopes %s, expected one of %s", grant.Scopes, scopes)
	}
	return grant, nil
}

func (f *credentialFiles) registerMetrics(registry *prometheus.Registry) {
	promauto.With(registry).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "nerova_gateway_credential_expiry_timestamp_seconds", Help: "The first expiry among the TLS certificate and the client tokens, or 0.",
	}, func() float64 {
		var first time.Time
		if certificate := f.certificate.Load(); certificate != nil {
			first = certificate.Leaf.NotAfter
		}
		for _, grant := range *f.grants.Load() {
			if !grant.Expiry.IsZero() && (first.IsZero() || grant.Expiry.Before(first)) {
				first = grant.Expiry
			}
		}
		return float64(max(0, first.Unix()))
	})
}
