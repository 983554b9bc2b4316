package chain

import (
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/ledger/conformance"
	"nerova.example/ledger/internal/ledger/release"
	"nerova.example/ledger/internal/ledger/rules"
	"nerova.example/ledger/internal/platform/vfs/memfs"
	"nerova.example/ledger/internal/storage/blocklog"
	"nerova.example/ledger/internal/storage/state"
	"nerova.example/ledger/internal/storage/state/entryfile"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/trie"
)

const stateDirectory, blocksDirectory = "/state", "/blocks"

// fixture is a chain on an in-memory disk.
type fixture struct {
	*Chain
	t  testing.TB
	fs *memfs.FS
	// reference builds the expected blocks without the state store or the block log.
	reference  *conformance.Chain
	checkpoint protocol.Checkpoint
}

func newFixture(t testing.TB) *fixture { return newFixtureAtVersion(t, 1) }

// newFixtureAtVersion adds extraEntries to the genesis state, which then differs from the reference's.
func newFixtureAtVersion(t testing.TB, version protocol.Version, extraEntries ...trie.Entry) *fixture {
	reference, err := conformance.NewChain(release.NewRegistry(), version, []uint64{1}, 2)
	require.NoError(t, err)
	return newFixtureFromReference(t, reference, extraEntries...)
}

func newFixtureFromReference(t testing.TB, reference *conformance.Chain, extraEntries ...trie.Entry) *fixture {
	f := &fixture{t: t, fs: memfs.New(), reference: reference}
	f.checkpoint.Header, f.checkpoint.NextValidators = reference.Header, reference.System.Validators
	entries := reference.State.ApplyWrites(extraEntries)
	f.checkpoint.Header.StateRoot = entries.ComputeRoot()
	_, err := state.Import(f.fs, stateDirectory, 0, entryfile.IterateSlice(entries))
	require.NoError(t, err)
	require.NoError(t, f.reopenAfterPowerLoss(release.NewRegistry()))
	return f
}

func (f *fixture) reopenAfterPowerLoss(registry *rules.Registry) error {
	f.fs.Crash(0)
	store, err := state.Open(f.fs, stateDirectory, state.Options{HasManualSavepoints: true})
	require.NoError(f.t, err)
	log, err := blocklog.Open(f.fs, blocksDirectory, blocklog.Options{})
	require.NoError(f.t, err)
	f.Chain, err = Open(f.checkpoint, registry, store, log)
	return err
}

func (f *fixture) signTransfer(amount uint64) *protocol.Transaction {
	transfer := protocol.Transfer{To: conformance.DeriveAddress(1), Amount: protocol.NewAmount(amount)}
	return f.reference.SignOperation(transfer, conformance.DeriveAccountKey(0))
}

// buildBlock extends only the reference, and confirms any upgrade that is due.
func (f *fixture) buildBlock(transactions ...*protocol.Transaction) *protocol.Block {
	input := f.reference.NewInput(transactions...)
	if due, isDue := f.reference.System.FindDueUpgrade(input.Parent.Height + 1); isDue {
		input.NextVersion = due.Version
	}
	_, err := f.reference.AppendBlock("", input)
	require.NoError(f.t, err)
	return &protocol.Block{Header: f.reference.Header, Transactions: transactions}
}

func (f *fixture) validateBlock(block *protocol.Block) *Executed {
	executed, err := f.Validate(f.Head(), block)
	require.NoError(f.t, err)
	return executed
}

func (f *fixture) certifyBlock(executed *Executed, voteType protocol.VoteType) *protocol.VerifiedCertificate {
	system := f.Head().System
	ballot := protocol.Ballot{Version: system.Version, Height: executed.Header.Height, Type: voteType, BlockHash: executed.Hash}
	var votes []protocol.VerifiedVote
	for keyIndex := 0; len(votes) < system.Validators.Len(); keyIndex++ {
		key := conformance.DeriveValidatorKey(keyIndex)
		if index, isValidator := system.Validators.FindIndex(key.PublicKey()); isValidator {
			vote := protocol.Vote{Ballot: ballot, ValidatorIndex: uint16(index), Signature: key.Sign(ballot.ComputeDigest(system.Genesis))}
			verified, err := vote.Verify(system.Genesis, system.Validators)
			require.NoError(f.t, err)
			votes = append(votes, verified)
		}
	}
	certificate, err := protocol.BuildCertificate(system.Validators, votes)
	require.NoError(f.t, err)
	return certificate
}

func (f *fixture) commitExecuted(executed *Executed) {
	_, err := f.Commit(executed, f.certifyBlock(executed, protocol.VotePrecommit))
	require.NoError(f.t, err)
}

func (f *fixture) commitBlock(transactions ...*protocol.Transaction) {
	f.commitExecuted(f.validateBlock(f.buildBlock(transactions...)))
}
