package history

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"time"

	"nerova.example/ledger/internal/platform/periodic"
	"nerova.example/ledger/internal/platform/vfs"
	"nerova.example/ledger/internal/storage/blocklog"
	"nerova.example/ledger/internal/synchronization/snapshot"
	"nerova.example/ledger/protocol"
)

const (
	// rewriteBytesPerSecond leaves most of a disk's bandwidth to a running node.
	rewriteBytesPerSecond = 64 << 20
	maxRetryDelay         = 30 * time.Second
	// A failed attempt may have written most of a block file, so a long one is repeated rarely.
	retryDelayFactor   = 10
	maxAddedRetryDelay = 10 * time.Minute
	// historyQueryInterval separates the queries that ShouldFetchHistory causes.
	historyQueryInterval = 10 * time.Second
)

// Repairer removes the damage of a block log, and completes that of an archive.
type Repairer struct {
	// UnarchivedDirectory may be set before Run. Its files supply the blocks that no peer does, and Run scrubs and repairs them.
	UnarchivedDirectory string
	// ShouldFetchHistory may be set before Run. While it returns true, Run keeps the fetcher's transitions up to date.
	ShouldFetchHistory func() bool

	log         *blocklog.Log
	fetcher     *snapshot.Fetcher
	logger      *slog.Logger
	transitions transitionChecker
	// loggedCauses holds the damage that has a log entry.
	loggedCauses map[error]bool
	// unarchivedRetries has the path of each damaged file of UnarchivedDirectory as a key.
	unarchivedRetries map[string]*unarchivedRetry
	getVolume         func(path string) (vfs.Volume, error)
}

// NewRepairer returns a Repairer that obtains blocks through fetcher. One of Run and Recover may run at a time.
func NewRepairer(genesis protocol.Checkpoint, log *blocklog.Log, fetcher *snapshot.Fetcher, logger *slog.Logger) *Repairer {
	return &Repairer{
		log: log, fetcher: fetcher, logger: logger, getVolume: vfs.GetVolume,
		transitions: transitionChecker{log: log, fetcher: fetcher, logger: logger, verified: snapshot.NewGenesisChain(genesis)},
	}
}

// Run repairs the log of a running node until ctx ends. It backfills while shouldBackfill returns true.
func (r *Repairer) Run(ctx context.Context, shouldBackfill func() bool) {
	var retryAt, queryAt time.Time
	var delay time.Duration
	// Blocks that no node holds cause the same error for ever.
	var loggedError string
	if r.UnarchivedDirectory != "" {
		var workers sync.WaitGroup
		defer workers.Wait()
		workers.Go(func() { scrubUnarchivedFiles(ctx, r.log, r.UnarchivedDirectory, r.logger) })
	}
	periodic.RunTask(ctx, tickInterval, func() {
		if r.ShouldFetchHistory != nil && time.Now().After(queryAt) && r.ShouldFetchHistory() {
			_, _ = r.fetcher.FetchHistory(ctx, r.transitions.verified) // The next query retries a failure.
			queryAt = time.Now().Add(historyQueryInterval)
		}
		defer r.repairUnarchivedFile(ctx) // The repairs of the log take precedence.
		if r.logDamage(); time.Now().Before(retryAt) {
			return
		}
		startedAt := time.Now()
		err := errors.Join(r.transitions.repairIfDue(ctx), r.repairBlockFiles(ctx), r.backfillBlockFiles(ctx, shouldBackfill))
		if err == nil || ctx.Err() != nil {
			delay, loggedError = 0, ""
			return
		}
		delay = min(2*delay+tickInterval, maxRetryDelay)
		retryAt = time.Now().Add(delay + min(retryDelayFactor*time.Since(startedAt), maxAddedRetryDelay))
		if err.Error() != loggedError {
			loggedError = err.Error()
			r.logger.Error("cannot complete the block log; `nerova peer add` connects an archive that holds the blocks", "error", err)
		}
	})
}

func (r *Repairer) logDamage() {
	causes := map[error]bool{}
	for _, damage := range r.log.ListDamage() {
		if causes[damage.Cause] = true; !r.loggedCauses[damage.Cause] {
			r.logger.Error("found damage in the block log", "error", damage.Cause)
		}
	}
	r.loggedCauses = causes
}

// repairBlockFiles continues after a failure, because peers may hold the blocks of another block file.
func (r *Repairer) repairBlockFiles(ctx context.Context) (err error) {
	source := r.newSource(ctx, rewriteBytesPerSecond)
	for _, damage := range r.log.ListDamage() {
		if rewritten, repairErr := r.log.Repair(damage, source); repairErr == nil {
			r.logRepair(damage, rewritten)
		} else if !errors.Is(repairErr, blocklog.ErrNotSealed) && !errors.Is(repairErr, blocklog.ErrPruned) {
			err = errors.Join(err, repairErr)
		}
	}
	return err
}

func (r *Repairer) logRepair(damage blocklog.Damage, rewritten blocklog.Rewritten) {
	r.logger.Warn("repaired the block log", "damage", damage.Cause,
		"first_height", rewritten.FirstHeight, "last_height", rewritten.LastHeight, "fetched_block_count", rewritten.FetchedCount)
	if rewritten.DamagedPath != "" {
		r.logger.Warn("kept the damaged block file, which may hold later blocks", "new_path", rewritten.DamagedPath)
	}
}

// backfillBlockFiles returns after about a tick, so that a repair never waits for a whole backfill.
func (r *Repairer) backfillBlockFiles(ctx context.Context, shouldBackfill func() bool) error {
	source := r.newSource(ctx, rewriteBytesPerSecond)
	for startedAt := time.Now(); r.log.EarliestHeight() > 1 && shouldBackfill() && time.Since(startedAt) < tickInterval; {
		rewritten, err := r.log.Backfill(source)
		if errors.Is(err, blocklog.ErrNotSealed) {
			return nil
		} else if err != nil {
			return err
		}
		r.logger.Info("backfilled blocks", "earliest_height", r.log.EarliestHeight(), "fetched_block_count", rewritten.FetchedCount)
	}
	return nil
}

// newSource queries the peers when the first record is needed. Damage to an index or a footer needs none.
func (r *Repairer) newSource(ctx context.Context, bytesPerSecond int64) blocklog.Source {
	queryPeers := sync.OnceValue(func() error {
		_, err := r.fetcher.FetchHistory(ctx, r.transitions.verified)
		return err
	})
	verifyRecord := func(record *blocklog.Record, includesTransactions bool) error {
		transitions, _ := r.fetcher.GetHistory()
		return snapshot.VerifyRecord(transitions, record, includesTransactions)
	}
	return blocklog.Source{Throttle: newThrottle(ctx, bytesPerSecond), FetchRecord: func(height uint64, includesTransactions bool) (*blocklog.Record, error) {
		if err := queryPeers(); err != nil && !errors.Is(err, snapshot.ErrNoAnswer) {
			return nil, err
		}
		record, err := r.fetcher.FetchRecord(ctx, height, includesTransactions)
		if err != nil && ctx.Err() == nil && r.UnarchivedDirectory != "" {
			stored, readErr := blocklog.ReadPruned(r.log, r.UnarchivedDirectory, height, (*blocklog.Log).ReadRecord)
			if readErr == nil && verifyRecord(stored, true) == nil {
				return stored, nil
			}
		}
		return record, err
	}, VerifyRecord: verifyRecord}
}
