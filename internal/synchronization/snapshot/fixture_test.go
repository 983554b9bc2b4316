package snapshot

import (
	"context"
	"log/slog"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/benchmarks/rejoin/fixture"
	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/internal/ledger/genesis"
	"nerova.example/ledger/internal/ledger/release"
	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/internal/platform/vfs/memfs"
	"nerova.example/ledger/internal/storage/blocklog"
	"nerova.example/ledger/internal/storage/chain"
	"nerova.example/ledger/internal/storage/signer"
	"nerova.example/ledger/internal/storage/state"
	"nerova.example/ledger/internal/storage/state/entryfile"
	"nerova.example/ledger/internal/synchronization/recovery"
	"nerova.example/ledger/internal/testnet/devnet"
	"nerova.example/ledger/internal/testnet/devnet/scenario"
	"nerova.example/ledger/internal/testnet/loadgen"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
)

const (
	activeAccountCount = 20
	// A long history exceeds the replay-protection window of 300 blocks.
	shortHistory, longHistory = 36, 420
	// manyBalances gives several chunks.
	manyBalances = 100_000

	unarchivedDirectory = "/blocks/unarchived"
)

// source is a generated chain in memory.
type source struct {
	*chain.Chain
	generator *fixture.Generator
}

func newSource(t *testing.T, blockCount, idleBalanceCount int) source {
	t.Helper()
	specification := devnet.Specification{Scenario: scenario.New(4, 1), Accounts: loadgen.TraceHeader{Accounts: activeAccountCount}}
	document := genesis.New("test", 1_000_000_000, release.NewRegistry().Supported()[0])
	document.Parameters.ActivationDelay = 2
	for index := range specification.Scenario.Validators {
		document.AddValidator(devnet.DeriveValidatorKey(0, index).PublicKey(), 1, "operator", "")
	}
	document.AddAsset(protocol.Asset{Code: "EUR", Issuer: protocol.Address{1}}, protocol.Amount{})
	balances := make([]genesis.Balance, activeAccountCount+idleBalanceCount)
	for index := range balances {
		balances[index] = genesis.Balance{Address: protocol.Address{byte(index), byte(index >> 8), byte(index >> 16)}, Amount: protocol.NewAmount(1e9)}
		if index < activeAccountCount {
			balances[index].Address = loadgen.DeriveKey(uint64(index)).PublicKey().Address()
		}
	}
	entries, err := document.SealBalances(balances)
	require.NoError(t, err)
	fs := memfs.New()
	_, err = state.Import(fs, "/state", 0, entryfile.IterateSlice(entries))
	require.NoError(t, err)
	opened := openChain(t, fs, document.Checkpoint())
	history := fixture.History{BlockCount: blockCount, TransactionsPerBlock: 3, TemporaryValidatorCount: 1}
	return source{opened, fixture.NewGenerator(opened, specification, history)}
}

func newCompleteSource(t *testing.T, blockCount, idleBalanceCount int) source {
	t.Helper()
	created := newSource(t, blockCount, idleBalanceCount)
	require.NoError(t, created.generator.ExtendTo(t.Context(), uint64(blockCount)))
	return created
}

func openChain(t *testing.T, fs *memfs.FS, genesis protocol.Checkpoint) *chain.Chain {
	t.Helper()
	store, err := state.Open(fs, "/state", state.Options{HasManualSavepoints: true})
	require.NoError(t, err)
	log, err := blocklog.Open(fs, "/blocks", blocklog.Options{BlockFileSize: 1})
	require.NoError(t, err)
	opened, err := chain.Open(genesis, release.NewRegistry(), store, log)
	require.NoError(t, err)
	return opened
}

func (s source) listTransitions(t *testing.T) []protocol.Checkpoint {
	t.Helper()
	transitions, err := s.Log().ReadTransitions(0, fixture.TransitionCount)
	require.NoError(t, err)
	return transitions
}

// certifyHeader returns header as if validators had committed it.
func (s source) certifyHeader(t *testing.T, header protocol.Header, validators *protocol.ValidatorSet) protocol.CertifiedHeader {
	t.Helper()
	header.ValidatorsHash = validators.Hash()
	certificate, err := s.generator.CertifyHeader(header, validators)
	require.NoError(t, err)
	return protocol.CertifiedHeader{Header: header, Certificate: certificate.Certificate()}
}

// fault replaces the replies of one peer. A nil result drops the reply.
type fault func(wire.Message) wire.Message

func keepReply(reply wire.Message) wire.Message { return reply }

// delayReply makes a correct peer the last choice.
func delayReply(reply wire.Message) wire.Message {
	time.Sleep(300 * time.Millisecond)
	return reply
}

func modifyReplies[Reply wire.Message](modify func(*Reply)) fault {
	return func(message wire.Message) wire.Message {
		reply, isSelected := message.(Reply)
		if !isSelected {
			return message
		}
		modify(&reply)
		return reply
	}
}

type sendFunc func(message wire.Message, recipient protocol.PublicKey)

// Send delivers a copy, as a connection does.
func (send sendFunc) Send(message wire.Message, recipients ...protocol.PublicKey) {
	decoded, err := wire.Decode(message.Kind(), codec.Encode(message))
	if err != nil {
		panic(err)
	}
	send(decoded, recipients[0])
}

// receiver is the disk and the settings of a node that loads a snapshot.
type receiver struct {
	fs            *memfs.FS
	key           *protocol.PrivateKey
	settings      config.Sync
	maxVersion    protocol.Version
	resumeHeight  *uint64
	hasLocalState bool
	// stateHeight, unless it is zero, is the height to which the node only extends its log.
	stateHeight uint64
	// peerKeys, if set, has a key for each fault.
	peerKeys []protocol.PublicKey
}

// newReceiver returns an empty node that skips any gap. Validator 0 signs no generated block.
func newReceiver(t *testing.T, validatorIndex int) *receiver {
	t.Helper()
	r := &receiver{fs: memfs.New(), key: devnet.DeriveValidatorKey(0, validatorIndex), settings: config.Sync{AllowSnapshots: true}, maxVersion: 3}
	require.NoError(t, signer.CreateRecord(r.fs, "/signer", r.key.PublicKey()))
	return r
}

// synchronize runs a Client against one Server of from for each fault. It needs synctest's clock.
func (r *receiver) synchronize(t *testing.T, from source, faults ...fault) error {
	t.Helper()
	var servers sync.WaitGroup
	defer servers.Wait()
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Minute)
	defer cancel()
	serversByKey := map[protocol.PublicKey]*Server{}
	return r.runClient(ctx, from, func(request wire.Message, recipient protocol.PublicKey) {
		serversByKey[recipient].HandleMessage(r.key.PublicKey(), request.(wire.SnapshotMessage))
	}, func(client *Client) {
		for index, applyFault := range faults {
			key := protocol.PublicKey{byte(index)}
			if r.peerKeys != nil {
				key = r.peerKeys[index]
			}
			server := NewServer(from.Chain, sendFunc(func(reply wire.Message, _ protocol.PublicKey) {
				if reply = applyFault(reply); reply != nil {
					client.HandleMessage(key, reply.(wire.SnapshotMessage))
				}
			}), func(error) {})
			serversByKey[key], server.UnarchivedDirectory = server, unarchivedDirectory
			servers.Go(func() { server.Run(ctx) })
			client.HandlePeerChange(key, true)
		}
	})
}

// runClient is one process of the receiver. connect adds the peers of its Client.
func (r *receiver) runClient(ctx context.Context, from source, send sendFunc, connect func(*Client)) error {
	log, err := blocklog.Open(r.fs, "/blocks", blocklog.Options{})
	if err != nil {
		return err
	}
	defer log.Close()
	record, err := signer.Open(r.fs, "/signer", "/signing.mark", r.key, from.Head().System.Genesis)
	if err != nil {
		return err
	}
	defer record.Close()
	history, err := LoadTransitions(NewGenesisChain(from.Genesis()), log)
	if err != nil {
		return err
	}
	client := NewClient(Config{
		Genesis: from.Genesis(), MaxVersion: r.maxVersion,
		ShouldResume: func(_ context.Context, offers recovery.Offers) bool {
			return r.hasLocalState && r.resumeHeight == nil && recovery.Plan(recovery.Local{Condition: recovery.Intact}, offers) == recovery.Resume
		},
		FS: r.fs, StateDirectory: "/state", Log: log, Signer: record, PublicKey: r.key.PublicKey(),
		ResumeHeight: r.resumeHeight, SaveTarget: func(height uint64) error { r.resumeHeight = &height; return nil },
		Fetcher: NewFetcher(FetcherConfig{
			History: history, Settings: r.settings, HandleTransition: func() {}, Logger: slog.New(slog.DiscardHandler), Sender: send,
		}),
	})
	connect(client)
	if r.stateHeight != 0 {
		return client.ExtendLog(ctx, r.stateHeight)
	}
	return client.Run(ctx)
}

// requireEqualHead also requires that the result survives a power loss.
func (r *receiver) requireEqualHead(t *testing.T, from source) *chain.Chain {
	t.Helper()
	r.fs.Crash(0)
	actual := openChain(t, r.fs, from.Genesis())
	require.Equal(t, from.Head().Hash, actual.Head().Hash)
	require.Equal(t, from.Head().System.Version, actual.Head().System.Version)
	require.Equal(t, from.listTransitions(t), source{Chain: actual}.listTransitions(t))
	return actual
}

func (r *receiver) openSigner(t *testing.T, from source) *signer.Signer {
	t.Helper()
	opened, err := signer.Open(r.fs, "/signer", "/signing.mark", r.key, from.Head().System.Genesis)
	require.NoError(t, err)
	return opened
}
