package blocklog

import (
	"errors"
	"fmt"
	"os"
	"sort"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"nerova.example/ledger/internal/platform/vfs"
	"nerova.example/ledger/internal/platform/vfs/memfs"
	"nerova.example/ledger/protocol"
)

func addRandomBlock(t *rapid.T, chain *testChain) *Record {
	durationsMs := rapid.SampledFrom([]uint64{1, 999, 1000, longIntervalMs, protocol.MaxValidityMs, protocol.MaxValidityMs + 1})
	return chain.addBlock(durationsMs.Draw(t, "interval"), rapid.IntRange(0, 20).Draw(t, "count"), durationsMs.Draw(t, "validity")-1)
}

func TestRandomOperationsMatchModel(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		fs, chain, options := memfs.New(), newTestChain(t, 0), smallBlockFiles
		options.BlockFileSize = rapid.Int64Range(1, 20_000).Draw(t, "block file size")
		log := openLog(t, fs, options)
		t.Repeat(map[string]func(*rapid.T){
			"append": func(t *rapid.T) {
				for range rapid.IntRange(1, 4).Draw(t, "block count") {
					require.NoError(t, log.Append(addRandomBlock(t, chain)))
				}
			},
			"crash": func(t *rapid.T) {
				height := log.Height()
				options.Seed++
				fs.Crash(options.Seed)
				log = openLog(t, fs, options)
				require.Equal(t, height, log.Height())
			},
			"prune": func(t *rapid.T) {
				earliestHeight, belowHeight := log.EarliestHeight(), rapid.Uint64Max(log.Height()+2).Draw(t, "below height")
				require.NoError(t, log.Prune(belowHeight, ""))
				require.LessOrEqual(t, log.EarliestHeight(), max(earliestHeight, belowHeight))
			},
			"snapshot": func(t *rapid.T) {
				for range rapid.IntRange(1, 5).Draw(t, "block count") {
					addRandomBlock(t, chain)
				}
				firstHeight := sort.Search(len(chain.records), func(index int) bool {
					return chain.records[index].Header.TimeMs+protocol.MaxValidityMs > chain.timeMs
				})
				require.NoError(t, chain.installSnapshot(log, uint64(max(firstHeight, 1)), uint64(len(chain.records))))
			},
			"": func(t *rapid.T) {
				if height := log.Height(); height > 0 {
					record := chain.records[height-rapid.Uint64Range(1, height).Draw(t, "age")]
					chain.requireBodyMatches(log, record)
					chain.requireIndexMatches(log, record)
				}
			},
		})
		require.Len(t, chain.records, int(log.Height()))
		chain.requireMatches(log)
	})
}

func TestAppendRejectsInvalidRecord(t *testing.T) {
	chain := newTestChain(t, 4)
	log := chain.createLog(memfs.New(), smallBlockFiles, 3)
	for expectedMessage, invalidate := range map[string]func(*Record){
		"height 5, expected 4":     func(r *Record) { r.Header.Height++ },
		"expected more than":       func(r *Record) { r.Header.TimeMs -= longIntervalMs },
		"not valid at block time":  func(r *Record) { r.Header.TimeMs += protocol.MaxValidityMs },
		"expected its transaction": func(r *Record) { r.Header.TransactionCount++ },
		"do not have the IDs":      func(r *Record) { r.Transactions = nil },
		"lacks validator set":      func(r *Record) { r.NextValidators = nil },
	} {
		record := *chain.records[3]
		invalidate(&record)
		require.ErrorContains(t, log.Append(&record), expectedMessage)
	}
	require.NoError(t, chain.appendThrough(log, 4))
	chain.requireMatches(log)
}

func TestAppendIsOneWriteAndOneSync(t *testing.T) {
	fs, chain := memfs.New(), newTestChain(t, 7)
	log := chain.createLog(fs, singleBlockFile, 4)
	operationCount := fs.OperationCount()
	require.NoError(t, chain.appendThrough(log, 7))
	require.Equal(t, 3*2, fs.OperationCount()-operationCount)
}

func TestOnlyReadOnlyLogOpensBesideWriter(t *testing.T) {
	fs, chain := memfs.New(), newTestChain(t, 9)
	writer := chain.createLog(fs, smallBlockFiles, 8)
	_, err := Open(fs, logDirectory, smallBlockFiles)
	require.ErrorIs(t, err, vfs.ErrLocked)

	operationCount := fs.OperationCount()
	reader := openLog(t, fs, Options{ReadOnly: true})
	require.ErrorIs(t, reader.Append(chain.records[8]), ErrReadOnly)
	require.ErrorIs(t, reader.Prune(8, ""), ErrReadOnly)
	require.Equal(t, operationCount, fs.OperationCount())
	require.EqualValues(t, 8, reader.Height())
	chain.requireMatches(reader)

	require.NoError(t, writer.Close())
	require.ErrorIs(t, writer.Append(chain.records[8]), os.ErrClosed)
	chain.requireMatches(chain.createLog(fs, smallBlockFiles, 9))
}

func TestReadTransitionsPaginates(t *testing.T) {
	chain := newTestChain(t, 17)
	transitions, err := chain.createLog(memfs.New(), smallBlockFiles, 17).ReadTransitions(4, 2)
	require.NoError(t, err)
	require.Equal(t, chain.listTransitions(12)[1:], transitions)
}

// readUntilHeight returns the first wrong answer that it gets while the log grows to finalHeight.
func readUntilHeight(log *Log, records []*Record, finalHeight uint64) error {
	for height := uint64(0); height < finalHeight; height = log.Height() {
		for _, record := range records[height-min(height, 10) : min(height+2, finalHeight)] {
			if _, err := log.ReadRecord(record.Header.Height); err != nil && !errors.Is(err, ErrPruned) && record.Header.Height <= height {
				return err
			}
			for _, result := range record.Results {
				if isNeverExecuted, err := checkNeverExecuted(log, result.ID); isNeverExecuted || err != nil {
					return errors.Join(err, fmt.Errorf("checkNeverExecuted(%s) is %t", result.ID, isNeverExecuted))
				}
			}
		}
	}
	return nil
}

func TestReadsRunConcurrentlyWithAppendAndPrune(t *testing.T) {
	const blockCount = 60
	chain := newTestChain(t, blockCount)
	log, err := Open(vfs.OS, t.TempDir(), smallBlockFiles)
	require.NoError(t, err)
	archive, outcomes := t.TempDir(), make(chan error)
	go func() { outcomes <- readUntilHeight(log, chain.records, blockCount) }()
	for height := 1; height <= blockCount; height++ {
		require.NoError(t, chain.appendThrough(log, height))
		go func() { outcomes <- log.Prune(uint64(height), archive) }()
	}
	for range blockCount + 1 {
		require.NoError(t, <-outcomes)
	}
	chain.requireMatches(log)
	require.NoError(t, log.Close())
}
