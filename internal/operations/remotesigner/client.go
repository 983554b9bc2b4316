package remotesigner

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"nerova.example/ledger/internal/network/transport"
	"nerova.example/ledger/internal/platform/periodic"
	"nerova.example/ledger/internal/platform/votingkey"
	"nerova.example/ledger/internal/storage/signer"
	"nerova.example/ledger/protocol"
)

const (
	// requestTimeout may be shorter than the signer's fsync, because a repeated request gets the reply of the first.
	requestTimeout     = time.Second
	maxConnectionCount = 16
	failureLogInterval = 10 * time.Second
)

// Client is the signer.Service and the votingkey.Remote of a signer in another process. It connects when it is
// first called, and again after a failure. It is safe for concurrent use.
type Client struct {
	// Logger receives the failures to sign a statement. Set it before the first call.
	Logger *slog.Logger

	credential Credential
	genesis    protocol.Hash
	failureLog rate.Sometimes
	// Ballots have their own connections, so that the TLS handshakes of hundreds of peers never delay one.
	recordTransport, statementTransport *http.Transport
	processSecret                       [protocol.SeedSize]byte

	state       atomic.Pointer[signer.State]
	isAvailable atomic.Bool
}

// NewClient returns a Client for the network of genesis.
func NewClient(credential Credential, genesis protocol.Hash) (*Client, error) {
	certificate, err := transport.CreateCertificate(protocol.NewKeyFromSeed(credential.TLSSeed))
	if err != nil {
		return nil, err
	}
	network, target := splitAddress(credential.Address)
	template := &http.Transport{
		DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) {
			return (&net.Dialer{Timeout: requestTimeout}).DialContext(ctx, network, target)
		},
		TLSClientConfig: transport.NewTLSConfig(certificate, credential.SignerTLSKey), TLSHandshakeTimeout: requestTimeout,
		MaxConnsPerHost: maxConnectionCount, MaxIdleConnsPerHost: maxConnectionCount, DisableCompression: true,
	}
	c := &Client{
		credential: credential, genesis: genesis, Logger: slog.New(slog.DiscardHandler), failureLog: rate.Sometimes{Interval: failureLogInterval},
		recordTransport: template, statementTransport: template.Clone(),
	}
	rand.Read(c.processSecret[:])
	c.state.Store(new(signer.State))
	return c, nil
}

// Execute implements signer.Service. After a refusal, the reply still holds the State.
func (c *Client) Execute(request signer.Request) (signer.Reply, error) {
	result, err := sendRequest[executeResult](c, c.recordTransport, callExecute, executeArgument{request, (*binaryLock)(request.Lock)})
	reply := signer.Reply{Signatures: result.Signatures, State: result.State}
	reply.State.Lock = (*protocol.Certificate)(result.Lock)
	if err == nil && len(reply.Signatures) != len(request.ListBallots()) {
		err = c.newUnavailableError(fmt.Errorf("the reply has %d signatures for %d ballots", len(reply.Signatures), len(request.ListBallots())))
	}
	if c.isAvailable.Store(!errors.Is(err, signer.ErrUnavailable)); reply.State.Nonce != 0 {
		c.state.Store(&reply.State)
	}
	return reply, err
}

// GetState returns the state in the last reply, or the zero state. It does not block.
func (c *Client) GetState() signer.State { return *c.state.Load() }

// IsAvailable reports whether the signer answered the last call of Execute.
func (c *Client) IsAvailable() bool { return c.isAvailable.Load() }

// PublicKey implements votingkey.Key.
func (c *Client) PublicKey() protocol.PublicKey { return c.credential.VotingKey }

// SignValue implements votingkey.Key.
func (c *Client) SignValue(domain protocol.Domain, value []byte) (protocol.Signature, error) {
	return c.requestSignature(callStatement, votingkey.Statement{Domain: domain, Value: value})
}

// SignHandshake implements votingkey.Remote.
func (c *Client) SignHandshake(message []byte) (protocol.Signature, error) {
	return c.requestSignature(callHandshake, message)
}

// GetProcessSecret implements votingkey.Remote.
func (c *Client) GetProcessSecret() [protocol.SeedSize]byte { return c.processSecret }

// SignBody implements protocol.BodySigner.
func (c *Client) SignBody(body protocol.Body) (protocol.Signature, error) {
	return votingkey.Sign(c, votingkey.NewTransactionStatement(body))
}

// SignDigest implements protocol.Signer. It always fails.
func (c *Client) SignDigest(protocol.Hash) (protocol.Signature, error) {
	return protocol.Signature{}, errors.New("a remote signer signs no digest")
}

// requestSignature reports a refusal as unavailability, so that a signer of an earlier release stops no node.
func (c *Client) requestSignature(name string, argument any) (protocol.Signature, error) {
	signature, err := sendRequest[protocol.Signature](c, c.statementTransport, name, argument)
	if err != nil {
		c.failureLog.Do(func() { c.Logger.Error("cannot sign with the voting key", "request", name, "error", err) })
		return signature, remoteError{err.Error(), signer.ErrUnavailable}
	}
	return signature, nil
}

// Close releases the idle connections. The Client stays usable.
func (c *Client) Close() error {
	c.recordTransport.CloseIdleConnections()
	c.statementTransport.CloseIdleConnections()
	return nil
}

func (c *Client) newUnavailableError(cause error) error {
	// The cause is not wrapped: the signer's full disk or corrupt file must not start a recovery of this node.
	return fmt.Errorf("%w at %s: %s", signer.ErrUnavailable, c.credential.Address, cause.Error())
}

func sendRequest[Result any](c *Client, connections *http.Transport, name string, argument any) (result Result, _ error) {
	encoded, err := json.Marshal(requestEnvelope[any]{Genesis: c.genesis, Argument: argument})
	if err != nil {
		return result, fmt.Errorf("encode the %s request: %w", name, err)
	}
	var reply replyEnvelope[Result]
	if err := postJSON(connections, name, encoded, &reply); err != nil {
		// After a power loss of the signer's machine, each idle connection would cost another timeout.
		connections.CloseIdleConnections()
		return result, c.newUnavailableError(err)
	}
	switch reply.Code {
	case "":
		return reply.Result, nil
	case codeUnavailable:
		return result, c.newUnavailableError(errors.New(reply.Message))
	}
	return reply.Result, remoteError{reply.Message, cmp.Or(refusals[reply.Code], ErrRefused)}
}

func postJSON(connections *http.Transport, name string, encoded []byte, reply any) error {
	ctx, cancel := context.WithTimeout(context.Background(), requestTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "https://signer.invalid"+pathPrefix+name, bytes.NewReader(encoded))
	if err != nil {
		return err
	}
	response, err := connections.RoundTrip(request)
	if alert, isAlert := errors.AsType[*net.OpError](err); isAlert && alert.Op == "remote error" {
		return fmt.Errorf("it does not accept this node's credential; see 'nerova signer authorize': %w", err)
	} else if err != nil {
		return err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(io.LimitReader(response.Body, maxMessageSize))
	if err == nil && response.StatusCode != http.StatusOK {
		err = fmt.Errorf("HTTP status %d: %.200q", response.StatusCode, body)
	}
	return cmp.Or(err, json.Unmarshal(body, reply))
}

// WaitingService repeats each request until the signer answers or Context ends. It is for work that a short outage must not undo.
type WaitingService struct {
	Context context.Context
	Service signer.Service
}

// Execute implements signer.Service.
func (w WaitingService) Execute(request signer.Request) (signer.Reply, error) {
	for {
		reply, err := w.Service.Execute(request)
		if !errors.Is(err, signer.ErrUnavailable) {
			return reply, err
		} else if cause := periodic.Sleep(w.Context, requestTimeout); cause != nil {
			return reply, errors.Join(cause, err)
		}
	}
}
