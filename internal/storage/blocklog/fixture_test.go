package blocklog

import (
	"iter"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/platform/vfs"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
)

const (
	logDirectory     = "/data/blocks"
	archiveDirectory = "/archive"
	genesisTimeMs    = 1_800_000_000_000
	// longIntervalMs makes the replay-protection window three blocks long.
	longIntervalMs = protocol.MaxValidityMs / 3
)

var (
	smallBlockFiles = Options{BlockFileSize: 3000, RunSize: 4, Seed: 1, insertedRecordCount: 3}
	singleBlockFile = Options{Seed: 1}
)

// testChain generates valid records, and is the model with which a log is compared.
type testChain struct {
	t       require.TestingT
	random  *rand.Rand
	records []*Record
	timeMs  uint64
}

func newTestChain(t require.TestingT, blockCount int) *testChain {
	chain := &testChain{t: t, random: rand.New(rand.NewPCG(1, 2)), timeMs: genesisTimeMs}
	for index := range blockCount {
		chain.addBlock(longIntervalMs, (index+1)%5, protocol.MaxValidityMs)
	}
	return chain
}

func (c *testChain) newTransaction(expiryMs uint64) *protocol.Transaction {
	body := protocol.Body{ExpiryMs: expiryMs, Nonce: c.random.Uint64(), Signers: make([]protocol.PublicKey, 1), Payload: make([]byte, 52)}
	transaction, err := body.AttachSignatures(protocol.Signature{1})
	require.NoError(c.t, err)
	return transaction
}

// addBlock makes every fourth block a transition.
func (c *testChain) addBlock(intervalMs uint64, transactionCount int, maxValidityMs uint64) *Record {
	c.timeMs += intervalMs
	height := uint64(len(c.records) + 1)
	record := &Record{CertifiedHeader: protocol.CertifiedHeader{
		Header:      protocol.Header{Height: height, TimeMs: c.timeMs, TransactionCount: uint32(transactionCount)},
		Certificate: protocol.Certificate{Ballot: protocol.Ballot{Height: height, Type: protocol.VotePrecommit}},
	}}
	if height > 1 {
		record.Header.ParentHash = c.records[height-2].Header.ComputeHash()
	}
	for range transactionCount {
		transaction := c.newTransaction(c.timeMs + c.random.Uint64N(maxValidityMs+1))
		record.Transactions = append(record.Transactions, transaction)
		record.Results = append(record.Results, protocol.Result{ID: transaction.ID(), Effects: protocol.EffectsDigest{7: 1}})
	}
	if height%4 == 0 {
		key := protocol.NewKeyFromSeed([protocol.SeedSize]byte{}).PublicKey()
		validators, err := protocol.NewValidatorSet([]protocol.Validator{{PublicKey: key, Power: height, Operator: "operator"}})
		require.NoError(c.t, err)
		record.NextValidators, record.Header.NextValidatorsHash = validators, validators.Hash()
	}
	c.records = append(c.records, record)
	return record
}

func (c *testChain) appendThrough(log *Log, height int) error {
	for _, record := range c.records[log.Height():height] {
		if err := log.Append(record); err != nil {
			return err
		}
	}
	return nil
}

func (c *testChain) createLog(fs vfs.FS, options Options, height int) *Log {
	log := openLog(c.t, fs, options)
	require.NoError(c.t, c.appendThrough(log, height))
	return log
}

func (c *testChain) listTransitions(maxHeight uint64) (transitions []protocol.Checkpoint) {
	for _, record := range c.records[:maxHeight] {
		if record.Header.IsTransition() {
			transitions = append(transitions, record.getCheckpoint())
		}
	}
	return transitions
}

func (c *testChain) streamWindow(firstHeight, lastHeight uint64) iter.Seq2[*Record, error] {
	return func(yield func(*Record, error) bool) {
		for _, record := range c.records[firstHeight-1 : lastHeight] {
			withoutBody := *record
			withoutBody.Transactions = nil
			if !yield(&withoutBody, nil) {
				return
			}
		}
	}
}

func (c *testChain) installSnapshot(log *Log, firstHeight, lastHeight uint64) error {
	return log.InstallSnapshot(c.listTransitions(lastHeight), c.streamWindow(firstHeight, lastHeight))
}

// requireMatches compares every answer of log with the chain, through the log's height.
func (c *testChain) requireMatches(log *Log) {
	for _, record := range c.records[:log.Height()] {
		c.requireBodyMatches(log, record)
		c.requireIndexMatches(log, record)
	}
	_, err := log.ReadHeader(log.Height() + 1)
	require.ErrorIs(c.t, err, ErrNotCommitted)
	transitions, err := log.ReadTransitions(0, len(c.records))
	require.NoError(c.t, err)
	require.Equal(c.t, c.listTransitions(log.Height()), transitions)
	require.NoError(c.t, log.VerifyChecksums())
}

func (c *testChain) requireBodyMatches(log *Log, expected *Record) {
	height := expected.Header.Height
	actual, err := log.ReadRecord(height)
	if err != nil && height < log.EarliestHeight() {
		require.Equal(c.t, &PrunedError{Height: height, EarliestHeight: log.EarliestHeight()}, err)
		return
	}
	require.NoError(c.t, err)
	require.Equal(c.t, expected, actual)
	encoded, err := log.ReadEncodedBlock(height)
	require.NoError(c.t, err)
	require.Equal(c.t, slices.Concat(codec.Encode(expected.CertifiedHeader), codec.Encode(expected.Transactions)), encoded)
}

func (c *testChain) requireIndexMatches(log *Log, expected *Record) {
	height := expected.Header.Height
	results, readErr := log.ReadResults(height)
	if readErr == nil {
		require.Equal(c.t, expected.Results, results)
	} else {
		require.ErrorIs(c.t, readErr, ErrPruned)
	}
	var expectedIndexes []int
	queries := protocol.Transactions{c.newTransaction(expected.Header.TimeMs)}
	for index, transaction := range expected.Transactions {
		location, isFound, err := log.FindTransaction(transaction.ID())
		require.NoError(c.t, err)
		require.Equal(c.t, readErr == nil, isFound)
		if isFound {
			require.Equal(c.t, Location{height, uint32(index)}, location)
			expectedIndexes = append(expectedIndexes, len(queries))
		} else {
			require.LessOrEqual(c.t, transaction.ID().ExpiryMs(), c.records[log.Height()-1].Header.TimeMs, "ID can be replayed")
		}
		isNeverExecuted, err := checkNeverExecuted(log, transaction.ID())
		require.NoError(c.t, err)
		require.False(c.t, isNeverExecuted)
		queries = append(queries, transaction, c.newTransaction(transaction.ID().ExpiryMs()))
	}
	executed, err := log.FindExecuted(queries, height+1)
	require.NoError(c.t, err)
	require.Equal(c.t, expectedIndexes, executed)
	executed, err = log.FindExecuted(queries, height)
	require.NoError(c.t, err)
	require.Empty(c.t, executed)
}

func openLog(t require.TestingT, fs vfs.FS, options Options) *Log {
	log, err := Open(fs, logDirectory, options)
	require.NoError(t, err)
	return log
}

func listBlockFilePaths(log *Log) (paths []string) {
	for _, name := range log.view.Load().names {
		paths = append(paths, filepath.Join(log.directory, name.String()))
	}
	return paths
}

func readFile(tb testing.TB, fs vfs.FS, path string) []byte {
	tb.Helper()
	contents, err := vfs.ReadFile(fs, path)
	require.NoError(tb, err)
	return contents
}

// checkNeverExecuted combines the two answers on which a node bases the refusal `expired`.
func checkNeverExecuted(log *Log, id protocol.TransactionID) (bool, error) {
	_, isFound, err := log.FindTransaction(id)
	return err == nil && !isFound && log.CoversValidityWindow(id), err
}
