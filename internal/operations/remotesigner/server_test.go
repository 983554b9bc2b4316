package remotesigner

import (
	"bytes"
	"context"
	"errors"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/internal/platform/vfs/memfs"
	"nerova.example/ledger/internal/platform/votingkey"
	"nerova.example/ledger/internal/storage/signer"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
)

func TestRequestsAndRefusalsCrossTheConnection(t *testing.T) {
	t.Parallel()
	f := newFixture(t, true)
	standby := f.newClient(f.authorizeNode(Authorization{Name: "standby"}))
	f.startSigner()
	primary := f.newClient(f.primary)
	first := acquireEpoch(t, primary, 1)
	first.Sender.Node, first.Note, first.Fence = "standby", []byte{0, 255}, new(uint64(0))
	precommit := withVote(first, 5, 0, protocol.VotePrecommit, 1)
	reply, err := primary.Execute(precommit)
	require.NoError(t, err)
	require.True(t, f.key.PublicKey().Verify(precommit.Ballots[0].ComputeDigest(f.document.Hash()), reply.Signatures[0]))
	require.Equal(t, []signer.NodeStatus{{Process: signer.Process{Node: "primary", ID: 1}, RequestCount: 2, Note: first.Note}}, reply.State.Nodes)

	second := acquireEpoch(t, standby, 2)
	require.Equal(t, signer.Record{Ballots: precommit.Ballots, Lock: precommit.Lock}, standby.GetState().Record)
	reply, err = primary.Execute(withVote(first, 6, 0, protocol.VotePrevote, 1))
	require.ErrorIs(t, err, signer.ErrRevoked)
	require.Equal(t, "standby", reply.State.Holder.Node)
	require.ErrorIs(t, executeRequest(standby, withVote(second, 5, 0, protocol.VotePrecommit, 2)), signer.ErrConflict)
	require.ErrorIs(t, executeRequest(standby, withVote(second, 4, 0, protocol.VotePrevote, 2)), signer.ErrRegression)
	prevote := withVote(second, 5, 2, protocol.VotePrevote, 2)
	require.ErrorIs(t, executeRequest(standby, prevote), signer.ErrLocked)
	prevote.Unlock = signer.Unlock{CertifiedRound: 1, Fork: &signer.Fork{}}
	require.NoError(t, executeRequest(standby, prevote))

	f.stop()
	require.ErrorIs(t, executeRequest(standby, prevote), signer.ErrUnavailable)
	require.False(t, standby.IsAvailable())
	f.startSigner()
	require.ErrorIs(t, executeRequest(standby, prevote), signer.ErrOutdatedNonce)
	require.True(t, standby.IsAvailable())
}

// Both nodes take the epoch whenever they have lost it, and each votes for its own block at every step.
func TestTwoActiveNodesNeverGetConflictingSignatures(t *testing.T) {
	t.Parallel()
	f := newFixture(t, true)
	credentials := []Credential{f.primary, f.authorizeNode(Authorization{Name: "standby"})}
	f.startSigner()
	const heightCount = 60
	var signed [2][]protocol.Ballot
	var nodes sync.WaitGroup
	for index, credential := range credentials {
		client := f.newClient(credential)
		nodes.Go(func() {
			request := signer.Request{Sender: signer.Process{ID: 1}}
			for step := 0; step < 2*heightCount; {
				vote := withVote(request, uint64(1+step/2), 0, protocol.VotePrevote+protocol.VoteType(step%2), byte(1+index))
				reply, err := client.Execute(vote)
				if errors.Is(err, signer.ErrRevoked) || errors.Is(err, signer.ErrOutdatedNonce) {
					reply, _ = client.Execute(signer.Request{Sender: request.Sender, Nonce: reply.State.Nonce, Grant: &signer.Grant{Epoch: reply.State.Epoch}})
					request.Nonce, request.Epoch = reply.State.Nonce, reply.State.Epoch
				} else if !errors.Is(err, signer.ErrUnavailable) {
					if step++; err == nil {
						signed[index] = append(signed[index], vote.Ballots[0])
					}
				}
			}
		})
	}
	nodes.Wait()
	require.GreaterOrEqual(t, len(signed[0])+len(signed[1]), heightCount)
	for _, ballot := range signed[0] {
		require.False(t, slices.ContainsFunc(signed[1], func(other protocol.Ballot) bool { return other.CompareStep(ballot) == 0 }), "%+v", ballot)
	}
}

func TestOnlyAuthorizedNodesOfTheNetworkAreServed(t *testing.T) {
	t.Parallel()
	f := newFixture(t, true)
	removed := f.newClient(f.authorizeNode(Authorization{Name: "removed"}))
	f.startSigner()
	unknown, impostor := f.primary, f.primary
	unknown.TLSSeed[0]++
	impostor.SignerTLSKey = f.key.PublicKey()
	require.ErrorIs(t, executeRequest(f.newClient(unknown), signer.Request{MarksStale: true}), signer.ErrUnavailable)
	require.ErrorContains(t, executeRequest(f.newClient(impostor), signer.Request{MarksStale: true}), "unexpected certificate key")
	foreign, err := NewClient(f.primary, protocol.Hash{1})
	require.NoError(t, err)
	require.ErrorContains(t, executeRequest(foreign, signer.Request{MarksStale: true}), "the node belongs to network")
	require.False(t, readState(t, removed).IsStale)

	require.NoError(t, RemoveNode(f.home, "removed"))
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		require.ErrorIs(t, executeRequest(removed, signer.Request{}), signer.ErrUnavailable)
	}, waitTimeout, 25*pollInterval)
}

func TestTypedRequestsYieldNoBallotOrPayment(t *testing.T) {
	t.Parallel()
	f := newFixture(t, true)
	governor := f.newClient(f.authorizeNode(Authorization{Name: "governor", AllowsGovernance: true}))
	f.startSigner()
	client, genesis := f.newClient(f.primary), f.document.Hash()
	ballot := protocol.Ballot{Version: 1, Height: 1, Type: protocol.VotePrevote, BlockHash: protocol.Hash{1}}
	encodeBody := func(genesis protocol.Hash, operation protocol.Operation) []byte {
		return codec.Encode(protocol.NewBody(genesis, 1, 0, operation, f.key.PublicKey()))
	}
	approval := encodeBody(genesis, protocol.Approve{})
	for expected, statement := range map[string]votingkey.Statement{
		"in hash domain 7":        {Domain: protocol.DomainVote, Value: slices.Concat(genesis[:], codec.Encode(ballot))},
		"transaction of kind 1":   {Domain: protocol.DomainTransaction, Value: encodeBody(genesis, protocol.Transfer{})},
		"belongs to network":      {Domain: protocol.DomainTransaction, Value: encodeBody(protocol.Hash{1}, protocol.Signal{})},
		"the delegation expires":  votingkey.Delegation{Genesis: genesis, ExpiresAtMs: 1 << 62}.BuildStatement(),
		"may not sign for govern": {Domain: protocol.DomainTransaction, Value: approval},
	} {
		signature, err := client.SignValue(statement.Domain, statement.Value)
		require.ErrorContains(t, err, expected)
		require.Zero(t, signature)
	}
	digest := ballot.ComputeDigest(genesis)
	_, err := client.SignHandshake(digest[:])
	require.ErrorContains(t, err, "CertificateVerify")

	signature, err := governor.SignValue(protocol.DomainTransaction, approval)
	require.NoError(t, err)
	require.True(t, f.key.PublicKey().Verify(protocol.ComputeHash(protocol.DomainTransaction, approval), signature))
}

func TestMalformedAndOversizedRequestsChangeNothing(t *testing.T) {
	t.Parallel()
	f := newFixture(t, true)
	f.startSigner()
	client := f.newClient(f.primary)
	request := acquireEpoch(t, client, 1)

	connection, err := net.Dial(splitAddress(f.primary.Address))
	require.NoError(t, err)
	_, _ = connection.Write(bytes.Repeat([]byte{0xfe}, 4096))
	_, _ = io.Copy(io.Discard, connection) // The signer closes it.
	require.NoError(t, connection.Close())

	envelope := `{"Genesis":"` + f.document.Hash().String() + `","Argument":`
	for _, name := range []string{callExecute, callStatement, callHandshake, callImport, callRevoke} {
		for _, body := range []string{"", "\x00\xff", envelope + "7}", envelope + strings.Repeat("[", 100_000), envelope + `"` + strings.Repeat("A", maxMessageSize) + `"}`} {
			var reply replyEnvelope[any]
			// The signer may close the connection before the client has sent an oversized request.
			if err := postJSON(client.recordTransport, name, []byte(body), &reply); err == nil || len(body) < maxMessageSize {
				require.NoError(t, err)
				require.Equal(t, codeRefused, reply.Code, "%s %.60q", name, body)
			}
		}
	}
	require.ErrorContains(t, postJSON(client.recordTransport, "unknown", nil, new(any)), "404")

	oversizedLock, manyBallots, longNote := withVote(request, 1, 0, protocol.VotePrecommit, 1), withVote(request, 1, 0, protocol.VotePrevote, 1), request
	oversizedLock.Lock.Signatures = make([]protocol.CertificateSignature, 2*protocol.MaxValidators)
	manyBallots.Ballots, longNote.Note = slices.Repeat(manyBallots.Ballots, maxBallotCount+1), make([]byte, signer.MaxNoteSize+1)
	for _, malformed := range []signer.Request{oversizedLock, manyBallots, longNote} {
		require.ErrorIs(t, executeRequest(client, malformed), ErrRefused)
	}
	require.Equal(t, signer.Record{}, readState(t, client).Record)
	require.NoError(t, executeRequest(client, withVote(request, 1, 0, protocol.VotePrevote, 1)))
}

func TestRestoredSignerSignsOnlyAboveAFence(t *testing.T) {
	t.Parallel()
	f := newFixture(t, true)
	f.startSigner()
	client, backup := f.newClient(f.primary), filepath.Join(t.TempDir(), "backup")
	request := acquireEpoch(t, client, 1)
	require.NoError(t, os.CopyFS(backup, os.DirFS(config.DataDirectory(f.home))))
	require.NoError(t, executeRequest(client, withVote(request, 5, 0, protocol.VotePrevote, 1)))
	f.stop()
	require.NoError(t, os.RemoveAll(config.DataDirectory(f.home)))
	require.NoError(t, os.CopyFS(config.DataDirectory(f.home), os.DirFS(backup)))
	f.startSigner()

	current := acquireEpoch(t, client, 1)
	require.ErrorIs(t, executeRequest(client, withVote(current, 5, 0, protocol.VotePrevote, 2)), signer.ErrFenced)
	request.Fence = new(uint64(2))
	require.ErrorIs(t, executeRequest(client, request), signer.ErrOutdatedNonce)
	current.Fence = new(uint64(6))
	require.ErrorIs(t, executeRequest(client, withVote(current, 5, 0, protocol.VotePrevote, 2)), signer.ErrFenced)
	require.NoError(t, executeRequest(client, withVote(current, 7, 0, protocol.VotePrevote, 2)))
}

// simulatedSigner is a server on the simulated file system, without a connection.
type simulatedSigner struct {
	*server
	node Node
}

func (s simulatedSigner) Execute(request signer.Request) (signer.Reply, error) {
	return s.executeRequest(s.node, request)
}

func openSimulatedSigner(t *testing.T, files *memfs.FS, key *protocol.PrivateKey) simulatedSigner {
	opened, err := openServer(files, "/", Settings{}, &watchedKey{key, func(error) {}}, protocol.Hash{1}, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	return simulatedSigner{opened, Node{Name: "primary"}}
}

func createSimulatedSigner(t *testing.T, key *protocol.PrivateKey) (*memfs.FS, simulatedSigner) {
	files := memfs.New()
	require.NoError(t, signer.CreateRecord(files, config.SignerDirectory("/"), key.PublicKey()))
	return files, openSimulatedSigner(t, files, key)
}

// The second node never learns what the first has asked for, as if every reply had been lost.
func TestPowerLossAtEveryOperationKeepsVotesAndLock(t *testing.T) {
	t.Parallel()
	key := protocol.GenerateKey()
	for operationCount, isComplete := 0, false; !isComplete; operationCount++ {
		for seed := range uint64(10) {
			files, service := createSimulatedSigner(t, key)
			request := acquireEpoch(t, service, 1)
			files.FailAfter(operationCount)
			prevoteErr := executeRequest(service, withVote(request, 5, 0, protocol.VotePrevote, 1))
			precommitErr := executeRequest(service, withVote(request, 5, 0, protocol.VotePrecommit, 1))
			if isComplete = prevoteErr == nil && precommitErr == nil; !isComplete {
				require.Equal(t, codeUnavailable, getErrorCode(errors.Join(prevoteErr, precommitErr)))
			}
			files.Crash(rand.New(rand.NewPCG(seed, uint64(operationCount))).Uint64())

			service = openSimulatedSigner(t, files, key)
			request = acquireEpoch(t, service, 2)
			require.False(t, readState(t, service).IsStale)
			if prevoteErr == nil {
				require.ErrorIs(t, executeRequest(service, withVote(request, 5, 0, protocol.VotePrevote, 2)), signer.ErrConflict)
			}
			if precommitErr == nil {
				require.ErrorIs(t, executeRequest(service, withVote(request, 5, 1, protocol.VotePrevote, 2)), signer.ErrLocked)
			}
		}
	}
}

func TestPowerLossDuringARevocationLosesNoRecord(t *testing.T) {
	t.Parallel()
	key := protocol.GenerateKey()
	for operationCount, isComplete := 0, false; !isComplete; operationCount++ {
		for seed := range uint64(10) {
			files, service := createSimulatedSigner(t, key)
			require.NoError(t, executeRequest(service, withVote(acquireEpoch(t, service, 1), 5, 0, protocol.VotePrecommit, 1)))
			expected := service.custody.signer.ExportRecord()
			files.FailAfter(operationCount)
			_, err := service.custody.revokeSigner(service.node, false)
			isComplete = err == nil
			files.Crash(seed)

			service = openSimulatedSigner(t, files, key)
			if isComplete {
				require.ErrorContains(t, executeRequest(service, signer.Request{}), "has revoked the signer")
				_, err = service.custody.revokeSigner(Node{Name: "standby"}, false)
				require.ErrorIs(t, err, ErrRefused)
			}
			actual, err := service.custody.revokeSigner(service.node, false)
			require.NoError(t, err)
			require.Equal(t, expected, actual)
		}
	}
}

// hungKey is an external key whose program answers nothing until it is killed.
type hungKey struct {
	protocol.Signer
	ctx context.Context
}

func (k hungKey) SignDigest(protocol.Hash) (protocol.Signature, error) {
	<-k.ctx.Done()
	return protocol.Signature{}, k.ctx.Err()
}

func TestHungKeyStopsTheSigner(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		ctx, stop := context.WithCancelCause(t.Context())
		_, err := (&watchedKey{hungKey{ctx: ctx}, stop}).SignDigest(protocol.Hash{})
		require.Error(t, err)
		require.ErrorContains(t, context.Cause(ctx), "no signature within")
	})
}
