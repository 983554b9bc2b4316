// Package gateway pays, reserves, resolves and reports for the accounts of one participant, through the Go SDK.
//
// A Service stores nothing about a payment: the ledger's record of the payment ID decides every outcome, so
// any copy can repeat any request. Its caches hold only verified facts that never change.
package gateway

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/sync/singleflight"

	"nerova.example/ledger/client"
	"nerova.example/ledger/internal/operations/credentials"
	"nerova.example/ledger/protocol"
)

// The defaults of Config.
const (
	DefaultRequestTimeout = 30 * time.Second
	DefaultMaxInFlight    = 100_000
)

// maxHistoryReads bounds the calls that read past blocks from the nodes.
const maxHistoryReads = 32

// Config describes a Service. Ledger, Accounts and Logger are required.
type Config struct {
	Ledger *client.Client
	// Accounts maps each account to its signers. An account without signers is read-only.
	Accounts map[protocol.Address][]protocol.Signer
	// UsesIndex reads events and statements from the nodes' statement index instead of whole blocks. That transfers only the
	// accounts' entries and suits a limited token. It is off by default because a node can then omit an entry. See journal/gateway.md.
	UsesIndex bool
	// RequestTimeout bounds each call but ReadStatement and the wait of ReadEvents.
	RequestTimeout time.Duration
	// MaxInFlight bounds the calls in progress. Beyond it, a call fails with CodeOverloaded.
	MaxInFlight int
	Logger      *slog.Logger
}

// AdjustClientConfig sets what a Service with this configuration needs of Config.Ledger.
func (c Config) AdjustClientConfig(settings *client.Config) {
	settings.RetryTimeout = min(client.DefaultRetryTimeout, cmp.Or(c.RequestTimeout, DefaultRequestTimeout))
	settings.MaxInFlight, settings.ConfirmsRefusals = max(client.DefaultMaxInFlight, c.MaxInFlight), true
}

// Service is safe for concurrent use.
//
// Each write returns either an Outcome or an *Error. An *Error means that this call has submitted nothing,
// and says nothing about other calls with the same payment ID.
type Service struct {
	config Config
	ledger ledgerClient
	// ctx ends at Close.
	ctx    context.Context
	cancel context.CancelFunc

	head    head
	feed    feed
	metrics *metrics

	assets     atomic.Pointer[assetTable]
	assetReads singleflight.Group

	// messageSlots bounds the transactions in progress of all ISO 20022 messages, which leaves room for other requests.
	messageSlots *semaphore.Weighted

	callCount, historyReadCount, feedReaderCount atomic.Int64
}

// NewService starts to follow the chain in the background, until Close. It needs no reachable node.
func NewService(config Config) *Service {
	s := newService(config, config.Ledger)
	go s.followHead()
	return s
}

func newService(config Config, ledger ledgerClient) *Service {
	if config.RequestTimeout == 0 {
		config.RequestTimeout = DefaultRequestTimeout
	}
	if config.MaxInFlight == 0 {
		config.MaxInFlight = DefaultMaxInFlight
	}
	s := &Service{config: config, ledger: ledger, messageSlots: semaphore.NewWeighted(int64(max(1, config.MaxInFlight/2)))}
	s.ctx, s.cancel = context.WithCancel(context.Background())
	s.head.changed = make(chan struct{})
	s.assets.Store(new(assetTable))
	s.metrics = newMetrics(s)
	return s
}

// Close ends the background work. It does not close Config.Ledger.
func (s *Service) Close() { s.cancel() }

type accountLimitKey struct{}

// WithAccountLimit returns a context whose calls see only the accounts that limit permits.
func WithAccountLimit(ctx context.Context, limit credentials.AccountLimit) context.Context {
	return context.WithValue(ctx, accountLimitKey{}, limit)
}

func hasAccountLimit(ctx context.Context) bool {
	limit, _ := ctx.Value(accountLimitKey{}).(credentials.AccountLimit)
	return !limit.IsZero()
}

// HasAccount reports whether account is one of Config.Accounts that the caller may use.
func (s *Service) HasAccount(ctx context.Context, account protocol.Address) bool {
	_, isConfigured := s.config.Accounts[account]
	limit, _ := ctx.Value(accountLimitKey{}).(credentials.AccountLimit)
	return isConfigured && limit.Permits(account)
}

// ListAccounts returns, in increasing order, the accounts for which HasAccount holds.
func (s *Service) ListAccounts(ctx context.Context) []protocol.Address {
	accounts := slices.SortedFunc(maps.Keys(s.config.Accounts), func(a, b protocol.Address) int { return slices.Compare(a[:], b[:]) })
	return slices.DeleteFunc(accounts, func(account protocol.Address) bool { return !s.HasAccount(ctx, account) })
}

func (s *Service) checkAccount(ctx context.Context, field string, account protocol.Address) error {
	if account == (protocol.Address{}) {
		return NewError(CodeInvalidRequest, "%s is required", field)
	} else if !s.HasAccount(ctx, account) {
		return NewError(CodeUnknownAccount, "%s is %s, which is not an account of this gateway and token", field, account)
	}
	return nil
}

func (s *Service) findSigners(ctx context.Context, field string, account protocol.Address) ([]protocol.Signer, error) {
	if err := s.checkAccount(ctx, field, account); err != nil {
		return nil, err
	}
	signers := s.config.Accounts[account]
	if len(signers) == 0 {
		return nil, NewError(CodeUnknownAccount, "%s is %s, for which this gateway has no key", field, account)
	}
	return signers, nil
}

// acquireSlot increments count, unless that would exceed limit. The caller decrements it.
func acquireSlot(count *atomic.Int64, limit int, subject string) error {
	if count.Add(1) > int64(limit) {
		count.Add(-1)
		return NewError(CodeOverloaded, "the gateway has its maximum of %d %s in progress", limit, subject)
	}
	return nil
}

// runCall applies Config.MaxInFlight and Config.RequestTimeout to call, and converts its error to an *Error.
func runCall[Result any](ctx context.Context, s *Service, call func(context.Context) (Result, error)) (result Result, err error) {
	if err := acquireSlot(&s.callCount, s.config.MaxInFlight, "requests"); err != nil {
		return result, err
	}
	defer s.callCount.Add(-1)
	ctx, cancel := context.WithTimeout(ctx, s.config.RequestTimeout)
	defer cancel()
	if result, err = call(ctx); err != nil {
		return *new(Result), ConvertError(err)
	}
	return result, nil
}

// runWrite is runCall that also records the metrics of operation.
func (s *Service) runWrite(ctx context.Context, operation string, write func(context.Context) (Outcome, error)) (Outcome, error) {
	startedAt := time.Now()
	outcome, err := runCall(ctx, s, write)
	s.metrics.recordWrite(operation, outcome, err, time.Since(startedAt))
	return outcome, err
}

// requireRecords refuses a feature of protocol version 6 before its activation.
func (s *Service) requireRecords(ctx context.Context, feature string) error {
	isActive, err := s.ledger.HasPaymentRecords(ctx)
	if err != nil {
		return fmt.Errorf("read the protocol version: %w", err)
	} else if !isActive {
		return NewError(CodeNotActive, "%s needs protocol version 6, which the network has not activated", feature)
	}
	return nil
}
