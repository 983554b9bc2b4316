package history

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"nerova.example/ledger/internal/platform/periodic"
	"nerova.example/ledger/internal/storage/blocklog"
)

// scrubUnarchivedFiles is ScrubLog for the pruned files of directory.
func scrubUnarchivedFiles(ctx context.Context, log *blocklog.Log, directory string, logger *slog.Logger) {
	periodic.RunTask(ctx, scrubPause, func() {
		files, err := log.ListPrunedFiles(directory)
		var totalSize int64
		for _, file := range files {
			totalSize += file.MeasureSize()
		}
		throttle, start := newScrubThrottle(ctx, totalSize), rand.IntN(len(files)+1)
		for _, file := range slices.Concat(files[start:], files[:start]) {
			startedAt := time.Now()
			if fileErr := log.VerifyPrunedFile(file, throttle); !errors.Is(fileErr, blocklog.ErrCorrupt) {
				err = errors.Join(err, fileErr)
			}
			if ctx.Err() != nil || paceScrub(ctx, startedAt, file.MeasureSize(), totalSize) != nil {
				return
			}
		}
		if err != nil {
			logger.Error("cannot scrub the unarchived files", "directory", directory, "error", err)
		}
	})
}

// unarchivedRetry is the retry state of one damaged file. A file that no peer can complete delays no other repair.
type unarchivedRetry struct {
	retryAt     time.Time
	delay       time.Duration
	loggedError string
}

// repairUnarchivedFile logs new damage, and attempts the one repair that has been due for the longest time.
func (r *Repairer) repairUnarchivedFile(ctx context.Context) {
	retries := map[string]*unarchivedRetry{}
	var selected blocklog.PrunedDamage
	var retry *unarchivedRetry
	for _, damage := range r.log.ListPrunedDamage() {
		path := damage.File.GetPath()
		if retries[path] = r.unarchivedRetries[path]; retries[path] == nil {
			retries[path] = &unarchivedRetry{}
			r.logger.Error("found damage in an unarchived file", "error", damage.Cause)
		}
		if retry == nil || retries[path].retryAt.Before(retry.retryAt) {
			selected, retry = damage, retries[path]
		}
	}
	startedAt := time.Now()
	if r.unarchivedRetries = retries; retry == nil || startedAt.Before(retry.retryAt) {
		return
	}
	rewritten, err := r.rewriteUnarchivedFile(ctx, selected.File)
	retry.delay = min(2*retry.delay+tickInterval, maxRetryDelay)
	retry.retryAt = time.Now().Add(retry.delay + min(retryDelayFactor*time.Since(startedAt), maxAddedRetryDelay))
	if rewritten.LastHeight > 0 {
		r.logger.Warn("repaired an unarchived file", "damage", selected.Cause,
			"first_height", rewritten.FirstHeight, "last_height", rewritten.LastHeight, "fetched_block_count", rewritten.FetchedCount)
	} else if err != nil && ctx.Err() == nil && err.Error() != retry.loggedError {
		retry.loggedError = err.Error()
		r.logger.Error("cannot repair an unarchived file; see \"Damaged files\" in docs/history.md", "error", err)
	}
}

// rewriteUnarchivedFile requires free space of twice the file's size, because a full volume stops the node.
func (r *Repairer) rewriteUnarchivedFile(ctx context.Context, file blocklog.PrunedFile) (blocklog.Rewritten, error) {
	if size := file.MeasureSize(); size > 0 {
		if volume, err := r.getVolume(r.UnarchivedDirectory); err != nil {
			return blocklog.Rewritten{}, err
		} else if volume.AvailableSize < 2*size {
			return blocklog.Rewritten{}, fmt.Errorf("the repair of %s needs %d free bytes, but its volume has %d", file.GetPath(), 2*size, volume.AvailableSize)
		}
	}
	return r.log.RepairPrunedFile(file, r.newSource(ctx, rewriteBytesPerSecond))
}
