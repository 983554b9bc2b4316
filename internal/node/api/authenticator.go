package api

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"net/http"
	"net/url"
	"os"
	"strings"
	"sync"
	"time"

	"connectrpc.com/connect"

	"nerova.example/ledger/internal/operations/credentials"
	"nerova.example/ledger/protocol"
)

// credential is one token of the tokens file.
type credential struct {
	credentials.Grant
	quota *quota
	// validity ends when the token is revoked or has expired, and with it the token's calls.
	validity context.Context
	revoke   context.CancelCauseFunc
}

func (c *credential) checkExpiry() error {
	if c.IsExpired(time.Now()) {
		return newAuthenticationError("token expired at %s", c.Expiry.Format(time.RFC3339))
	}
	return nil
}

// checkScopes requires one of accepted.
func (c *credential) checkScopes(accepted credentials.Scopes) error {
	if c.Scopes.HasAny(accepted) {
		return nil
	}
	return connect.NewError(connect.CodePermissionDenied,
		fmt.Errorf("token has the scopes %q, but this call needs %q: see 'nerova token create --scope'", c.Scopes, accepted))
}

// authenticator maps requests to clients.
type authenticator struct {
	// anonymous is every local caller if there is no tokens file, and otherwise nil.
	anonymous *credential
	newQuota  func() *quota
	logger    *slog.Logger

	fileWatch fileWatch
	// loadMutex guards file, and keeps an earlier read from replacing a later one.
	loadMutex sync.Mutex
	file      tokensFile

	mutex       sync.RWMutex
	credentials map[protocol.Hash]*credential
	// quotas outlive their tokens, so that replacing a token does not renew a budget.
	quotas map[string]*quota
}

// newAuthenticator returns a usable result also with an error. A missing file admits no one, and each reload logs it.
func newAuthenticator(path string, newQuota func() *quota, logger *slog.Logger) (*authenticator, error) {
	a := &authenticator{
		newQuota: newQuota, logger: logger, file: tokensFile{path: path, readFile: os.ReadFile},
		credentials: make(map[protocol.Hash]*credential), quotas: make(map[string]*quota),
	}
	if path == "" {
		a.anonymous = &credential{Grant: credentials.Grant{Scopes: credentials.AllScopes}, quota: a.findOrAddQuota(""), validity: context.Background()}
	} else if err := a.loadTokens(); err != nil && !errors.Is(err, os.ErrNotExist) {
		return a, fmt.Errorf("load api.tokens_file %s: %w", path, err)
	}
	return a, nil
}

func (a *authenticator) requiresToken() bool { return a.anonymous == nil }

func (a *authenticator) authenticate(request *http.Request) (*credential, error) {
	if !a.requiresToken() {
		// A web page can reach loopback through a DNS name that it controls.
		if host := (&url.URL{Host: request.Host}).Hostname(); host != "localhost" && net.ParseIP(host) == nil {
			return nil, newAuthenticationError("without api.tokens_file, the Host header must be localhost or an IP address")
		}
		return a.anonymous, nil
	}
	scheme, token, _ := strings.Cut(request.Header.Get("Authorization"), " ")
	if !strings.EqualFold(scheme, "Bearer") || token == "" {
		return nil, newAuthenticationError(`request lacks the header "Authorization: Bearer TOKEN"`)
	}
	if a.findCredential(token) == nil {
		// The token may be newer than the last reload.
		a.fileWatch.reloadIfChanged(a.file.path, a.loadTokens)
	}
	caller := a.findCredential(token)
	if caller == nil {
		return nil, newAuthenticationError("token is unknown or revoked")
	}
	return caller, caller.checkExpiry()
}

func (a *authenticator) findCredential(token string) *credential {
	a.mutex.RLock()
	defer a.mutex.RUnlock()
	// The time of the lookup depends only on the hash, which does not reveal a token.
	return a.credentials[credentials.ComputeTokenHash(token)]
}

func newAuthenticationError(format string, arguments ...any) error {
	return connect.NewError(connect.CodeUnauthenticated, fmt.Errorf(format, arguments...))
}

func (a *authenticator) loadTokens() error {
	if !a.requiresToken() {
		return nil
	}
	a.loadMutex.Lock()
	defer a.loadMutex.Unlock()
	grants, err := a.file.loadGrants()
	a.replaceCredentials(grants, a.file.limits)
	return err
}

func (a *authenticator) replaceCredentials(grants map[protocol.Hash]credentials.Grant, limits map[string]credentials.ClientLimit) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for hash, existing := range a.credentials {
		if grants[hash] != existing.Grant {
			existing.revoke(newAuthenticationError("token is revoked"))
			delete(a.credentials, hash)
			a.logger.Info("client token revoked", "client", existing.Client)
		} else if err := existing.checkExpiry(); err != nil {
			existing.revoke(err)
		}
	}
	for hash, grant := range grants {
		// An expired token is valid again after the wall clock has stepped back.
		if existing := a.credentials[hash]; existing == nil || (existing.validity.Err() != nil && existing.checkExpiry() == nil) {
			added := &credential{Grant: grant, quota: a.findOrAddQuota(grant.Client)}
			added.validity, added.revoke = context.WithCancelCause(context.Background())
			a.credentials[hash] = added
		}
	}
	for clientName, quota := range a.quotas {
		quota.usage.setLimit(limits[clientName])
	}
}

func (a *authenticator) findOrAddQuota(clientName string) *quota {
	if a.quotas[clientName] == nil {
		a.quotas[clientName] = a.newQuota()
	}
	return a.quotas[clientName]
}

func (a *authenticator) listQuotas() map[string]*quota {
	a.mutex.RLock()
	defer a.mutex.RUnlock()
	return maps.Clone(a.quotas)
}

// listExpiringGrants returns the grant of each token that expires without a successor,
// which is a longer-lived token of the same client, scopes and accounts.
func (a *authenticator) listExpiringGrants() (grants []credentials.Grant) {
	a.mutex.RLock()
	defer a.mutex.RUnlock()
	latest := make(map[credentials.Grant]time.Time)
	for _, token := range a.credentials {
		permissions := token.Grant
		permissions.Expiry = time.Time{}
		if previous, exists := latest[permissions]; !exists || (!previous.IsZero() && !token.IsExpired(previous)) {
			latest[permissions] = token.Expiry
		}
	}
	for grant, expiry := range latest {
		if grant.Expiry = expiry; !expiry.IsZero() {
			grants = append(grants, grant)
		}
	}
	return grants
}

// listExpiries returns each client's first expiry in listExpiringGrants.
func (a *authenticator) listExpiries() map[string]time.Time {
	expiries := make(map[string]time.Time)
	for _, grant := range a.listExpiringGrants() {
		if previous, exists := expiries[grant.Client]; !exists || grant.Expiry.Before(previous) {
			expiries[grant.Client] = grant.Expiry
		}
	}
	return expiries
}
