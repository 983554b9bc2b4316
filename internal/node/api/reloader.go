package api

import (
	"crypto/tls"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/internal/operations/credentials"
)

const (
	reloadInterval = time.Second
	// expiryWarningPeriod matches the alerts in deploy/prometheus.
	expiryWarningPeriod = 30 * 24 * time.Hour
	// limitQuietPeriod without a refusal ends the condition that a client exceeds a limit.
	limitQuietPeriod = 10 * time.Minute
	// logRepeatInterval is the time between the log entries of a lasting condition.
	logRepeatInterval = 24 * time.Hour
)

// reloader keeps the certificate and the tokens equal to their files, and logs their expiry.
type reloader struct {
	settings      config.API
	authenticator *authenticator
	logger        *slog.Logger
	// certificate holds nil without TLS.
	certificate      atomic.Pointer[tls.Certificate]
	certificateWatch fileWatch
	// loadMutex keeps an earlier read of the certificate from replacing a later one.
	loadMutex sync.Mutex

	mutex sync.Mutex
	// loggedAt has the conditions of this reload, and previousLoggedAt those of the one before.
	loggedAt, previousLoggedAt map[string]time.Time
}

func (r *reloader) hasTLS() bool { return r.settings.TLSCertificate != "" || r.settings.TLSKey != "" }

func (r *reloader) getCertificate(*tls.ClientHelloInfo) (*tls.Certificate, error) {
	r.certificateWatch.reloadIfChanged(r.settings.TLSCertificate, r.loadCertificate)
	return r.certificate.Load(), nil
}

// loadCertificate keeps the present certificate after an error, as while only
// one of the two files has been replaced.
func (r *reloader) loadCertificate() error {
	if !r.hasTLS() {
		return nil
	}
	r.loadMutex.Lock()
	defer r.loadMutex.Unlock()
	loaded, err := credentials.LoadCertificate(r.settings.TLSCertificate, r.settings.TLSKey)
	if err != nil {
		return fmt.Errorf("load api.tls_certificate and api.tls_key: %w", err)
	}
	if previous := r.certificate.Swap(loaded); previous != nil && !previous.Leaf.Equal(loaded.Leaf) {
		r.logger.Info("API certificate reloaded", "expiry", loaded.Leaf.NotAfter)
	}
	return nil
}

func (r *reloader) reloadFiles() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.previousLoggedAt, r.loggedAt = r.loggedAt, make(map[string]time.Time)
	if err := r.authenticator.loadTokens(); err != nil {
		r.logCondition(r.logger.Error, "reload api.tokens_file", "path", r.settings.TokensFile, "error", err)
	}
	if err := r.loadCertificate(); err != nil {
		r.logCondition(r.logger.Error, "reload the API certificate", "error", err)
	}
	if certificate := r.certificate.Load(); certificate != nil {
		r.logExpiry("API certificate", certificate.Leaf.NotAfter, "remedy", "nerova certificate renew")
	}
	for _, grant := range r.authenticator.listExpiringGrants() {
		r.logExpiry("client token", grant.Expiry, "client", grant.Client, "remedy", "nerova token create")
	}
	for clientName, quota := range r.authenticator.listQuotas() {
		for kind, refusedAt := range quota.usage.getTotals().refusedAt {
			if time.Since(refusedAt) < limitQuietPeriod {
				r.logCondition(r.logger.Warn, "client exceeds its limit", "client", clientName, "limit", limitKindNames[kind], "remedy", "nerova token limit")
			}
		}
	}
}

func (r *reloader) logExpiry(subject string, expiry time.Time, attributes ...any) {
	attributes = append(attributes, "expiry", expiry)
	if remaining := time.Until(expiry); remaining <= 0 {
		r.logCondition(r.logger.Error, subject+" has expired", attributes...)
	} else if remaining < expiryWarningPeriod {
		r.logCondition(r.logger.Warn, subject+" expires soon", attributes...)
	}
}

// logCondition logs a condition when it begins, and again after each logRepeatInterval.
func (r *reloader) logCondition(log func(string, ...any), message string, attributes ...any) {
	condition := fmt.Sprint(message, attributes)
	if r.loggedAt[condition] = r.previousLoggedAt[condition]; time.Since(r.loggedAt[condition]) > logRepeatInterval {
		r.loggedAt[condition] = time.Now()
		log(message, attributes...)
	}
}
