package api

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net"
	"net/http"
	"net/url"
	"os"
	"strings"
	"sync"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/time/rate"

	"nerova.example/ledger/internal/operations/credentials"
	"nerova.example/ledger/internal/platform/periodic"
	"nerova.example/ledger/protocol"
)

const (
	tokensReloadInterval = time.Second
	// earlyReloadInterval bounds the reloads that unknown tokens cause.
	earlyReloadInterval = 100 * time.Millisecond
)

// credential is one valid token.
type credential struct {
	clientName string
	quota      *quota
	// validity ends when the token is revoked, and with it the token's calls.
	validity context.Context
	revoke   context.CancelCauseFunc
}

// authenticator maps requests to clients.
type authenticator struct {
	// path names the tokens file. If it is empty, every local caller is anonymous.
	path      string
	anonymous *credential
	limits    Limits
	logger    *slog.Logger

	earlyReload rate.Sometimes
	// loadMutex keeps an earlier read of the file from replacing a later one.
	loadMutex sync.Mutex

	mutex       sync.RWMutex
	credentials map[protocol.Hash]*credential
}

func newAuthenticator(path string, limits Limits, logger *slog.Logger) (*authenticator, error) {
	a := &authenticator{path: path, limits: limits, logger: logger, credentials: make(map[protocol.Hash]*credential)}
	a.earlyReload.Interval = earlyReloadInterval
	if !a.requiresToken() {
		a.anonymous = &credential{quota: newQuota(limits), validity: context.Background()}
	} else if err := a.loadTokens(); err != nil {
		return nil, fmt.Errorf("load api.tokens_file %s: %w", path, err)
	}
	return a, nil
}

func (a *authenticator) requiresToken() bool { return a.path != "" }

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
		// The token may be newer than the last reload. watchTokensFile logs any error.
		a.earlyReload.Do(func() { _ = a.loadTokens() })
	}
	if caller := a.findCredential(token); caller != nil {
		return caller, nil
	}
	return nil, newAuthenticationError("token is unknown or revoked")
}

func (a *authenticator) findCredential(token string) *credential {
	a.mutex.RLock()
	defer a.mutex.RUnlock()
	// The time of the lookup depends only on the hash, which does not reveal a token.
	return a.credentials[credentials.ComputeTokenHash(token)]
}

func newAuthenticationError(message string) error {
	return connect.NewError(connect.CodeUnauthenticated, errors.New(message))
}

func (a *authenticator) watchTokensFile(ctx context.Context) {
	if !a.requiresToken() {
		return
	}
	var loggedMessage string
	periodic.RunTask(ctx, tokensReloadInterval, func() {
		if err := a.loadTokens(); err == nil {
			loggedMessage = ""
		} else if err.Error() != loggedMessage {
			loggedMessage = err.Error()
			a.logger.Error("reload api.tokens_file", "path", a.path, "error", err)
		}
	})
}

// loadTokens applies the valid lines of the file, so that a typing error neither
// undoes a revocation nor locks out other clients. A missing file has no lines.
func (a *authenticator) loadTokens() error {
	a.loadMutex.Lock()
	defer a.loadMutex.Unlock()
	text, readError := os.ReadFile(a.path)
	if readError != nil && !errors.Is(readError, fs.ErrNotExist) {
		return readError
	}
	clientNames, parseError := credentials.ParseTokens(string(text))
	a.replaceCredentials(clientNames)
	return errors.Join(readError, parseError)
}

func (a *authenticator) replaceCredentials(clientNames map[protocol.Hash]string) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	quotas := make(map[string]*quota)
	for hash, existing := range a.credentials {
		quotas[existing.clientName] = existing.quota
		if clientNames[hash] != existing.clientName {
			existing.revoke(newAuthenticationError("token is revoked"))
			delete(a.credentials, hash)
			a.logger.Info("client token revoked", "client", existing.clientName)
		}
	}
	for hash, clientName := range clientNames {
		if quotas[clientName] == nil {
			quotas[clientName] = newQuota(a.limits)
		}
		if a.credentials[hash] == nil {
			added := &credential{clientName: clientName, quota: quotas[clientName]}
			added.validity, added.revoke = context.WithCancelCause(context.Background())
			a.credentials[hash] = added
		}
	}
}
