package remotesigner

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/internal/platform/keyfile"
	"nerova.example/ledger/internal/platform/vfs"
	"nerova.example/ledger/internal/storage/signer"
	"nerova.example/ledger/protocol"
)

var lockedVote = withVote(signer.Request{}, 5, 0, protocol.VotePrecommit, 1)

// createNodeHome returns the home of a node with key, which has signed votes.
func (f *fixture) createNodeHome(key *protocol.PrivateKey, votes ...signer.Request) string {
	home := f.t.TempDir()
	require.NoError(f.t, errors.Join(config.Default().Save(home), f.document.Save(config.GenesisPath(home)),
		keyfile.Create(config.KeyPath(home), key), signer.CreateRecord(vfs.OS, config.SignerDirectory(home), key.PublicKey())))
	f.useLocalSigner(home, key, func(local *signer.Signer) {
		for _, vote := range votes {
			require.NoError(f.t, executeRequest(local, vote))
		}
	})
	return home
}

func (f *fixture) useLocalSigner(home string, key *protocol.PrivateKey, use func(*signer.Signer)) {
	local, err := signer.Open(vfs.OS, config.SignerDirectory(home), config.Default().SigningMarkPath(home), key, f.document.Hash())
	require.NoError(f.t, err)
	use(local)
	require.NoError(f.t, local.Close())
}

// interruptTransfer runs stepCount steps, and reports whether those are all.
func (f *fixture) interruptTransfer(home string, stepCount int, listSteps func(*transfer) []func() error) (isComplete bool) {
	require.NoError(f.t, runTransfer(home, f.primary, func(t *transfer) []func() error {
		steps := listSteps(t)
		isComplete = stepCount == len(steps)
		return steps[:stepCount]
	}))
	return isComplete
}

// requireOneSigner fails if the signer has an intact record while some release would start with the home's own key.
func (f *fixture) requireOneSigner(home string) {
	reply, err := f.newClient(f.primary).Execute(signer.Request{})
	canSignRemotely := err == nil && reply.State.HasRecord && !reply.State.IsStale
	require.False(f.t, canSignRemotely && pathExists(config.KeyPath(home)))
	if _, err := OpenClient(home, f.document.Hash()); err == nil {
		record, err := signer.ReadRecord(vfs.OS, config.SignerDirectory(home))
		require.NoError(f.t, err)
		require.True(f.t, record.IsStale)
	}
}

func TestConnectMovesTheRecordAfterACrashAtAnyStep(t *testing.T) {
	t.Parallel()
	for stepCount, isComplete := 0, false; !isComplete; stepCount++ {
		f := newFixture(t, false)
		f.startSigner()
		home := f.createNodeHome(f.key, lockedVote)
		isComplete = f.interruptTransfer(home, stepCount, func(t *transfer) []func() error { return t.listConnectSteps(f.primary) })
		f.stop()
		f.startSigner()
		f.requireOneSigner(home)

		require.NoError(t, ConnectNode(home, f.primary))
		f.requireOneSigner(home)
		client, err := OpenClient(home, f.document.Hash())
		require.NoError(t, err)
		require.Equal(t, signer.Record{Ballots: lockedVote.Ballots, Lock: lockedVote.Lock}, readState(t, client).Record, "after %d steps", stepCount)
	}
}

func TestDisconnectReturnsTheRecordAfterACrashAtAnyStep(t *testing.T) {
	t.Parallel()
	for stepCount, isComplete := 0, false; !isComplete; stepCount++ {
		f := newFixture(t, false)
		f.startSigner()
		home, client := f.createNodeHome(f.key, lockedVote), f.newClient(f.primary)
		require.NoError(t, ConnectNode(home, f.primary))
		later := withVote(acquireEpoch(t, client, 1), 9, 0, protocol.VotePrecommit, 2)
		require.NoError(t, executeRequest(client, later))
		isComplete = f.interruptTransfer(home, stepCount, func(t *transfer) []func() error { return t.listDisconnectSteps(f.key, false) })
		f.stop()
		f.startSigner()
		f.requireOneSigner(home)

		if !isComplete {
			require.NoError(t, DisconnectNode(home, f.key, false))
		}
		require.False(t, HasCredential(home))
		require.FileExists(t, config.KeyPath(home))
		f.useLocalSigner(home, f.key, func(local *signer.Signer) {
			require.Equal(t, signer.Record{Ballots: later.Ballots, Lock: later.Lock}, local.Record(), "after %d steps", stepCount)
		})
		require.ErrorContains(t, executeRequest(client, signer.Request{}), "has revoked the signer")
		require.ErrorContains(t, ConnectNode(home, f.primary), "has revoked the signer")

		// A copy of the home from before the command must not get a record that the original has outdated.
		other := f.createNodeHome(f.key)
		f.useLocalSigner(other, f.key, func(local *signer.Signer) { require.NoError(t, local.MarkStale()) })
		require.NoError(t, errors.Join(f.primary.Save(GetCredentialPath(other)), DisconnectNode(other, f.key, false)))
		f.useLocalSigner(other, f.key, func(local *signer.Signer) { require.True(t, local.Record().IsStale) })
	}
}

func TestConnectKeepsTheKeyUnlessTheSignerHoldsIt(t *testing.T) {
	t.Parallel()
	f := newFixture(t, false)
	home := f.createNodeHome(f.key, lockedVote)
	require.ErrorIs(t, ConnectNode(home, f.primary), signer.ErrUnavailable)
	require.FileExists(t, config.KeyPath(home))
	require.False(t, HasCredential(home))

	other := f.createNodeHome(protocol.GenerateKey(), lockedVote)
	require.ErrorContains(t, ConnectNode(other, f.primary), "has voted")
	require.FileExists(t, config.KeyPath(other))

	unused := f.createNodeHome(protocol.GenerateKey())
	for range 2 {
		require.NoError(t, ConnectNode(unused, f.primary))
	}
	require.FileExists(t, config.KeyPath(unused)+replacedKeySuffix)
	require.NoError(t, DisconnectNode(unused, f.key, true))
	f.useLocalSigner(unused, f.key, func(local *signer.Signer) { require.True(t, local.Record().IsStale) })
}

func TestConnectFencesASignerThatLacksTheVotesOfTheHome(t *testing.T) {
	t.Parallel()
	f := newFixture(t, true)
	f.startSigner()
	require.NoError(t, ConnectNode(f.createNodeHome(f.key, lockedVote), f.primary))
	require.True(t, readState(t, f.newClient(f.primary)).IsStale)
}

func TestCreateHomeResumesOnlyItsOwnInterruption(t *testing.T) {
	t.Parallel()
	key, home := protocol.GenerateKey(), t.TempDir()
	options := HomeOptions{ListenAddress: ":7402", PublicKey: key.PublicKey(), WriteKey: func(string) error { return os.ErrClosed }}
	require.ErrorIs(t, CreateHome(home, options), os.ErrClosed)
	options.WriteKey = func(path string) error { return keyfile.Create(path, key) }
	require.NoError(t, CreateHome(home, options))
	require.ErrorContains(t, CreateHome(home, options), "is not empty")
	require.ErrorContains(t, AuthorizeNode(home, Authorization{Name: "primary"}, nil), "a specific IP address")

	foreign := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(foreign, "notes"), nil, 0o600))
	require.ErrorContains(t, CreateHome(foreign, options), "is not empty")
}

func TestDisconnectRefusesToAbandonASignerThatAnswers(t *testing.T) {
	t.Parallel()
	f := newFixture(t, false)
	f.startSigner()
	home := f.createNodeHome(f.key, lockedVote)
	require.NoError(t, ConnectNode(home, f.primary))
	require.ErrorContains(t, DisconnectNode(home, f.key, true), "omit --signer-is-lost")
	f.requireOneSigner(home)
}
