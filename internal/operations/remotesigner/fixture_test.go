package remotesigner

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/ledger/genesis"
	"nerova.example/ledger/internal/ledger/release"
	"nerova.example/ledger/internal/platform/keyfile"
	"nerova.example/ledger/internal/storage/signer"
	"nerova.example/ledger/protocol"
)

const (
	// waitTimeout only bounds a failing test.
	waitTimeout  = time.Minute
	pollInterval = 2 * time.Millisecond
)

// fixture is a signer's home on the real file system, with a Unix socket.
type fixture struct {
	t        testing.TB
	key      *protocol.PrivateKey
	document *genesis.Document
	home     string
	primary  Credential
	stop     func()
}

func newFixture(t testing.TB, isKeyUnused bool) *fixture {
	t.Helper()
	// The name of a test's own directory can exceed a socket address.
	directory, err := os.MkdirTemp("", "signer")
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, os.RemoveAll(directory)) })
	f := &fixture{t: t, key: protocol.GenerateKey(), home: filepath.Join(directory, "home")}
	f.document = genesis.New("test", 1, release.NewRegistry().Supported()[0])
	f.document.AddValidator(f.key.PublicKey(), 1, "alpha", "127.0.0.1:1")
	f.document.AddAsset(protocol.Asset{Code: "EUR", Issuer: f.key.PublicKey().Address()}, protocol.Amount{})
	f.document.StateRoot = protocol.Hash{1}
	require.NoError(t, CreateHome(f.home, HomeOptions{
		ListenAddress: "unix:" + filepath.Join(directory, "socket"), PublicKey: f.key.PublicKey(), IsKeyUnused: isKeyUnused, Genesis: f.document,
		WriteKey: func(path string) error { return keyfile.Create(path, f.key) },
	}))
	f.primary = f.authorizeNode(Authorization{Name: "primary"})
	return f
}

func (f *fixture) authorizeNode(authorization Authorization) (credential Credential) {
	require.NoError(f.t, AuthorizeNode(f.home, authorization, func(issued Credential) error { credential = issued; return nil }))
	return credential
}

func (f *fixture) startSigner() {
	ctx, cancel := context.WithCancel(context.Background())
	result := make(chan error, 1)
	go func() {
		result <- Run(ctx, Options{Home: f.home, Logger: slog.New(slog.DiscardHandler),
			LoadKey: func(_ context.Context, path string) (protocol.Signer, error) { return keyfile.Load(path) }})
	}()
	f.stop = sync.OnceFunc(func() { cancel(); assert.NoError(f.t, <-result) })
	f.t.Cleanup(f.stop)
	probe := f.newClient(f.primary)
	require.Eventually(f.t, func() bool {
		return postJSON(probe.recordTransport, callExecute, nil, new(any)) == nil
	}, waitTimeout, pollInterval)
}

func (f *fixture) newClient(credential Credential) *Client {
	client, err := NewClient(credential, f.document.Hash())
	require.NoError(f.t, err)
	f.t.Cleanup(func() { require.NoError(f.t, client.Close()) })
	return client
}

func readState(t testing.TB, service signer.Service) signer.State {
	t.Helper()
	reply, err := service.Execute(signer.Request{})
	require.NoError(t, err)
	return reply.State
}

// acquireEpoch returns a request that the process may fill with ballots or a fence.
func acquireEpoch(t testing.TB, service signer.Service, processID uint64) signer.Request {
	t.Helper()
	state := readState(t, service)
	request := signer.Request{Sender: signer.Process{ID: processID}, Nonce: state.Nonce, Grant: &signer.Grant{Epoch: state.Epoch}}
	reply, err := service.Execute(request)
	require.NoError(t, err)
	request.Grant, request.Epoch = nil, reply.State.Epoch
	return request
}

// withVote adds a ballot for the block with number, and the lock of a precommit.
func withVote(request signer.Request, height uint64, round uint32, voteType protocol.VoteType, blockNumber byte) signer.Request {
	ballot := protocol.Ballot{Version: 1, Height: height, Round: round, Type: protocol.VotePrevote, BlockHash: protocol.Hash{blockNumber}}
	if voteType == protocol.VotePrecommit {
		request.Lock = &protocol.Certificate{Ballot: ballot, Signatures: []protocol.CertificateSignature{{Signature: protocol.Signature{1}}}}
	}
	ballot.Type = voteType
	request.Ballots = []protocol.Ballot{ballot}
	return request
}

func executeRequest(service signer.Service, request signer.Request) error {
	_, err := service.Execute(request)
	return err
}
