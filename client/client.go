// Package client is the Go SDK of the Nerova ledger.
//
// A Client trusts only the genesis hash and an optional checkpoint. It verifies
// every receipt, balance, asset and block that it returns, and fails over when
// a node is down, silent, behind or sends data that does not verify.
package client

import (
	"cmp"
	"context"
	"math/rand/v2"
	"time"

	"connectrpc.com/connect"

	"nerova.example/ledger/proto/nerova/v1/nerovav1connect"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/payment"
)

const (
	// maxResponseSize holds the largest block with its results.
	maxResponseSize = 48 << 20
	// transactionValidity is about half of protocol.MaxValidityMs, which tolerates
	// an error of minutes in either direction when no node supplies the block time.
	transactionValidity = 2 * time.Minute
)

// Client is a connection to one network. It is safe for concurrent use, and a
// process should share one, because it verifies each block only once.
type Client struct {
	config     Config
	ctx        context.Context // ends at Close
	cancel     context.CancelCauseFunc
	transports transports
	endpoints  []*endpoint
	verifier   *verifier
	dispatcher *dispatcher
	searches   searchCache
	migrations migrations
}

// New returns a client. It connects to each node on first use.
func New(config Config) (*Client, error) {
	config.applyDefaults()
	if err := config.validate(); err != nil {
		return nil, err
	}
	c := &Client{config: config, transports: newTransports(config.TLS)}
	baseURLs, err := config.resolveURLs()
	if err != nil {
		return nil, err
	}
	for index, address := range config.Endpoints {
		sender := &httpClient{transports: c.transports, token: cmp.Or(config.EndpointTokens[address], config.Token)}
		service := nerovav1connect.NewLedgerServiceClient(sender, baseURLs[index], connect.WithReadMaxBytes(maxResponseSize))
		c.endpoints = append(c.endpoints, &endpoint{address: address, service: service, roundTrip: &sender.roundTrip})
	}
	c.ctx, c.cancel = context.WithCancelCause(context.Background())
	c.verifier = newVerifier(c.ctx, &c.config, c.endpoints)
	c.dispatcher = newDispatcher(c.ctx, &c.config, c.endpoints, c.verifier)
	c.dispatcher.fetchState = func(key protocol.Hash) ([]byte, error) {
		// The dispatcher compares block times itself, so a wrong local clock must not fail this read.
		answer, err := c.fetchStateAtHeight(c.ctx, key, c.GetVerifiedHeight(), nil)
		if err != nil {
			return nil, err
		}
		return answer.values[0], nil
	}
	c.dispatcher.runExpiryScan = c.runExpiryScan
	return c, nil
}

// Connect opens a stream to every endpoint and fetches the validator set and the
// block time, so that the first submissions do not wait. It is optional, and fails
// only if no endpoint supplies the validator set.
func (c *Client) Connect(ctx context.Context) error {
	handshakes := c.dispatcher.openAllStreams()
	waitContext, cancel := context.WithTimeout(ctx, c.config.computeCallTimeout())
	defer cancel()
	err := c.callWithFailover(ctx, nil, c.verifier.synchronizeTransitions)
	for _, handshake := range handshakes {
		select {
		case <-handshake:
		case <-waitContext.Done():
		}
	}
	c.waitForClockSample(waitContext)
	return err
}

// Close ends every request in progress with ErrClosed and closes the connections.
func (c *Client) Close() {
	c.dispatcher.shutDown(ErrClosed)
	c.cancel(ErrClosed)
	c.transports.closeIdleConnections()
}

// GetGenesisHash returns Config.Genesis.
func (c *Client) GetGenesisHash() protocol.Hash { return c.config.Genesis }

// GetVerifiedHeight returns the highest height that the client has verified.
// Every later read reflects at least this height.
func (c *Client) GetVerifiedHeight() uint64 {
	height, _ := c.verifier.history.getProgress()
	return height
}

// Sign returns a new transaction with a random nonce that expires two minutes after
// EstimateBlockTime. Unless operation has an idempotency key, each call creates a
// distinct payment: store the transaction before submitting it, and repeat a
// submission with the same bytes.
func (c *Client) Sign(operation protocol.Operation, keys ...*protocol.PrivateKey) (*protocol.Transaction, error) {
	return signOperation(c, operation, keys)
}

func signOperation[S protocol.Signer](c *Client, operation protocol.Operation, signers []S) (*protocol.Transaction, error) {
	expiryMs := uint64(c.EstimateBlockTime(c.ctx).Add(transactionValidity).UnixMilli())
	body := protocol.NewBody(c.config.Genesis, expiryMs, rand.Uint64(), operation, protocol.ListPublicKeys(signers)...)
	transaction, err := protocol.SignBody(body, signers)
	if err != nil {
		return nil, err
	}
	decoded, _ := payment.Decode(transaction.Body()) // Nodes refuse a payload that does not decode.
	if err := decoded.ValidateRecipients(); err != nil {
		return nil, err
	}
	return transaction, nil
}

// Submit returns the verified, final receipt of transaction, whose result may
// be a failure such as insufficient funds.
//
// A *protocol.Refusal means that the client has proved that these bytes never execute. Every
// other error wraps ErrOutcomeUnknown: submit the same bytes again. GetRefusalCode returns a node's reason.
func (c *Client) Submit(ctx context.Context, transaction *protocol.Transaction, options ...Option) (*protocol.Receipt, error) {
	return c.runSubmission(ctx, &submission{id: transaction.ID(), transaction: transaction}, options)
}

// SubmitAsync is Submit without a goroutine per transaction. It never blocks.
// It calls done exactly once, possibly before it returns and concurrently with
// other callbacks. done must not block.
func (c *Client) SubmitAsync(ctx context.Context, transaction *protocol.Transaction, done func(*protocol.Receipt, error), options ...Option) {
	c.dispatcher.startSubmission(ctx, &submission{id: transaction.ID(), transaction: transaction, done: done}, options)
}

// WaitForReceipt returns the receipt of a transaction that was submitted to any
// node, or the refusal "expired" once it can no longer commit. Its errors are those of Submit.
func (c *Client) WaitForReceipt(ctx context.Context, id protocol.TransactionID, options ...Option) (*protocol.Receipt, error) {
	return c.runSubmission(ctx, &submission{id: id}, options)
}

func (c *Client) runSubmission(ctx context.Context, s *submission, options []Option) (receipt *protocol.Receipt, err error) {
	finished := make(chan struct{})
	s.done = func(finalReceipt *protocol.Receipt, finalError error) {
		receipt, err = finalReceipt, finalError
		close(finished)
	}
	c.dispatcher.startSubmission(ctx, s, options)
	<-finished
	return receipt, err
}
