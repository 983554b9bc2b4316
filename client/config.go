package client

import (
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"net/url"
	"os"
	"strings"
	"time"

	"nerova.example/ledger/protocol"
)

// The defaults of Config.
const (
	DefaultHedgeDelay         = 2 * time.Second
	DefaultRetryTimeout       = 30 * time.Second
	DefaultMaxOverloadRetries = 3
	DefaultMaxInFlight        = 500_000
	DefaultMaxStateAge        = time.Minute
)

// Config names a network and its nodes. Only Endpoints and Genesis are required.
type Config struct {
	// Endpoints lists nodes as host:port or as URLs. No node is trusted. A
	// request tries the first one first, unless it has WithEndpoint.
	Endpoints []string
	// Genesis is the trusted hash of the network's genesis header.
	Genesis protocol.Hash
	// Checkpoint is trusted as a part of that network's history. Validator sets
	// that were replaced before it cannot certify anything after it.
	Checkpoint *protocol.Checkpoint
	// TrustedBlock names the chain that the operators kept after a fork. Blocks of
	// the other chain are then rejected, although their certificates are valid.
	TrustedBlock *TrustedBlock
	// Token is the bearer token for every endpoint that EndpointTokens omits.
	Token string
	// EndpointTokens maps elements of Endpoints to their tokens, so that one
	// operator never sees the token that another has issued.
	EndpointTokens map[string]string
	// TrustsNodeState accepts balances, signers and key statuses without a proof, if two nodes agree, or one of at
	// most two answers. It is off because those could falsify them. Set it only with a token that is limited to
	// accounts, which gets no state proofs. See journal/limited-tokens.md.
	TrustsNodeState bool
	// PlanMigration lets PayOnce and CancelPayment migrate an account once protocol version 6 is active, so that a
	// program has no outage. It returns every payment ID that clients of release 4 have paid from the account,
	// or []string{} if there is none; nil fails with ErrRelease4IDsRequired. A migration is final, and stops the
	// account's clients of releases 4 and 5; see MigrateAccount.
	PlanMigration func(account protocol.Address) (release4IDs []string, mayMigrate bool)
	// TLS configures HTTPS; see LoadTLSConfig. A host:port endpoint uses HTTPS
	// unless TLS is nil and the host is loopback.
	TLS *tls.Config
	// HedgeDelay is how long a node may deliver no receipt before its transactions are also sent
	// to another. For a silent node of release 5 or later, a quarter of it applies.
	HedgeDelay time.Duration
	// RetryTimeout bounds the retries of a request that no node accepts.
	RetryTimeout time.Duration
	// MaxOverloadRetries bounds the retries of a transaction after "overloaded".
	// A negative value disables them.
	MaxOverloadRetries int
	// ConfirmsRefusals returns a refusal without a proof only after every healthy endpoint has refused the transaction.
	// It is off because a true refusal then takes a round trip to each. Set it if the caller cannot select another
	// endpoint, so that one faulty node cannot block its payments. See journal/gateway.md.
	ConfirmsRefusals bool
	// MaxInFlight bounds the submissions in progress. Beyond it, the client
	// itself refuses with "overloaded".
	MaxInFlight int
	// MaxStateAge bounds the age of the block after which a node's current state held. The local
	// clock measures it, unless most of several endpoints show that this clock is ahead.
	MaxStateAge time.Duration
}

func (c *Config) applyDefaults() {
	c.HedgeDelay = cmp.Or(c.HedgeDelay, DefaultHedgeDelay)
	c.RetryTimeout = cmp.Or(c.RetryTimeout, DefaultRetryTimeout)
	c.MaxOverloadRetries = cmp.Or(c.MaxOverloadRetries, DefaultMaxOverloadRetries)
	c.MaxInFlight = cmp.Or(c.MaxInFlight, DefaultMaxInFlight)
	c.MaxStateAge = cmp.Or(c.MaxStateAge, DefaultMaxStateAge)
}

func (c *Config) validate() error {
	switch {
	case len(c.Endpoints) == 0:
		return errors.New("Config.Endpoints is empty")
	case c.Genesis == protocol.Hash{}:
		return errors.New("Config.Genesis is not set")
	case c.HedgeDelay < 0 || c.RetryTimeout < 0 || c.MaxInFlight < 0 || c.MaxStateAge < 0:
		return errors.New("Config.HedgeDelay, RetryTimeout, MaxInFlight and MaxStateAge must not be negative")
	case c.TrustedBlock != nil && c.TrustedBlock.CommonHeight >= c.TrustedBlock.Height:
		return errors.New("Config.TrustedBlock.Height must exceed its CommonHeight")
	case c.Checkpoint == nil:
		return nil
	case c.Checkpoint.Header.Height == 0 && c.Checkpoint.Header.ComputeHash() != c.Genesis:
		return fmt.Errorf("Config.Checkpoint is genesis %s, expected %s", c.Checkpoint.Header.ComputeHash(), c.Genesis)
	default:
		return c.Checkpoint.Validate()
	}
}

// computeBackoff returns the delay before an endpoint that failed is tried again.
func (c *Config) computeBackoff() time.Duration { return c.HedgeDelay / 4 }

// computeSilenceTimeout returns how long a node with frequent heartbeats may be silent.
func (c *Config) computeSilenceTimeout() time.Duration { return c.HedgeDelay / 4 }

// computeProbeLead returns how long before a silence timeout the client begins to probe substitutes.
func (c *Config) computeProbeLead() time.Duration { return c.HedgeDelay / 8 }

// computeTickInterval returns the resolution of hedging and retries.
func (c *Config) computeTickInterval() time.Duration { return c.HedgeDelay / 40 }

// computeCallTimeout returns the time that one endpoint has to answer a call,
// which may include connecting.
func (c *Config) computeCallTimeout() time.Duration { return 2 * c.HedgeDelay }

// newSurvey returns a survey that ends at the first success.
func (c *Config) newSurvey(endpoints []*endpoint) survey {
	return survey{endpoints: endpoints, groupSize: surveyGroupSize, requiredCount: 1, silenceTimeout: c.computeSilenceTimeout()}
}

// resolveURLs refuses a node that is listed twice, because it could confirm its own claim of a complete statement.
func (c *Config) resolveURLs() (baseURLs []string, _ error) {
	isListed := make(map[string]bool, len(c.Endpoints))
	for _, address := range c.Endpoints {
		baseURL, err := c.resolveURL(address)
		if err != nil {
			return nil, err
		}
		normalized := strings.ToLower(strings.TrimRight(baseURL, "/"))
		if isListed[normalized] {
			return nil, fmt.Errorf("endpoint %q is listed twice", address)
		}
		isListed[normalized], baseURLs = true, append(baseURLs, baseURL)
	}
	return baseURLs, nil
}

func (c *Config) resolveURL(address string) (string, error) {
	text := address
	if !strings.Contains(address, "://") {
		host, _, err := net.SplitHostPort(address)
		if err != nil {
			return "", fmt.Errorf("endpoint %q is neither host:port nor a URL", address)
		}
		text = "https://" + address
		if c.TLS == nil && isLoopback(host) {
			text = "http://" + address
		}
	}
	parsed, err := url.Parse(text)
	if err != nil || parsed.Hostname() == "" || (parsed.Scheme != "http" && parsed.Scheme != "https") {
		return "", fmt.Errorf("endpoint %q is neither host:port nor an HTTP or HTTPS URL", address)
	}
	if parsed.Scheme == "http" && !isLoopback(parsed.Hostname()) {
		return "", fmt.Errorf("endpoint %q is not loopback and requires HTTPS", address)
	}
	return text, nil
}

func isLoopback(host string) bool { return host == "localhost" || net.ParseIP(host).IsLoopback() }

// LoadTLSConfig returns a Config.TLS that trusts only the PEM certificates in caFile.
func LoadTLSConfig(caFile string) (*tls.Config, error) {
	encoded, err := os.ReadFile(caFile)
	if err != nil {
		return nil, fmt.Errorf("read CA file: %w", err)
	}
	pool := x509.NewCertPool()
	if !pool.AppendCertsFromPEM(encoded) {
		return nil, fmt.Errorf("CA file %s contains no PEM certificate", caFile)
	}
	return &tls.Config{RootCAs: pool, MinVersion: tls.VersionTLS13}, nil
}

// Option modifies one request.
type Option func(*requestOptions)

type requestOptions struct {
	endpointIndex     int
	isPinned          bool
	isFirstSubmission bool
	handleDispute     func()
	handleRefusal     func(*protocol.Refusal)
	// toleratesSilence keeps a read at a silent node until the call's own timeout.
	toleratesSilence bool
	outlastsHalt     bool
	// stopsAtDenial ends a read after a failed round in which any node denied it and none was left as silent. The error is still not a denial.
	stopsAtDenial bool
}

// WithEndpoint tries Config.Endpoints[index] first, unless it is known to be unhealthy.
func WithEndpoint(index int) Option {
	return func(options *requestOptions) { options.endpointIndex = index }
}

// WithOnlyEndpoint uses Config.Endpoints[index] without failover.
func WithOnlyEndpoint(index int) Option {
	return func(options *requestOptions) { options.endpointIndex, options.isPinned = index, true }
}

// WithFirstSubmission states that nobody has submitted the transaction before. If its bytes
// never leave the client, the error is then a refusal instead of an InconclusiveRefusalError,
// and the proof of its expiry omits earlier blocks. Never use it for stored bytes.
func WithFirstSubmission() Option {
	return func(options *requestOptions) { options.isFirstSubmission = true }
}

// WithDisputeHandler calls handle if a node reports that validators disagree on
// the transaction's result. The submission continues. handle must not block.
func WithDisputeHandler(handle func()) Option {
	return func(options *requestOptions) { options.handleDispute = handle }
}

// WithRefusalHandler calls handle with each node's refusal of a submission, also
// with one that is withheld because another copy may commit. handle must not block.
func WithRefusalHandler(handle func(*protocol.Refusal)) Option {
	return func(options *requestOptions) { options.handleRefusal = handle }
}

func tolerateSilence(options *requestOptions) { options.toleratesSilence = true }

// WithHaltTolerance repeats a read beyond Config.RetryTimeout while any node answers "unavailable",
// as all do during a halt, unless other nodes deny the read and report no halt.
// Use it for the reads that accompany a stream.
func WithHaltTolerance() Option {
	return func(options *requestOptions) { options.outlastsHalt = true }
}

// isWaitingForNetwork reports whether a node's failure restarts Config.RetryTimeout.
func (o requestOptions) isWaitingForNetwork(err error) bool {
	return errors.Is(err, errNoBlock) || (o.outlastsHalt && hasRefusalCode(err, protocol.RefusalUnavailable))
}

func (c *Config) resolveOptions(options []Option) (requestOptions, error) {
	var resolved requestOptions
	for _, apply := range options {
		apply(&resolved)
	}
	if resolved.endpointIndex < 0 || resolved.endpointIndex >= len(c.Endpoints) {
		return resolved, fmt.Errorf("endpoint index is %d, expected 0 to %d", resolved.endpointIndex, len(c.Endpoints)-1)
	}
	return resolved, nil
}
