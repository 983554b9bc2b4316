package history

import (
	"context"
	"path/filepath"
	"time"

	"nerova.example/ledger/internal/storage/blocklog"
)

// chainCheckInterval is the longest time between two comparisons of UnarchivedDirectory with the log.
const chainCheckInterval = time.Minute

// chainCheck is the progress of separateAbandonedBlocks.
type chainCheck struct {
	// attemptedHeight and completedHeight are the log's heights at the last comparison and the last successful one.
	attemptedHeight, completedHeight uint64
	dueAt                            time.Time
	// fileSizes, by path, and the log's earliestHeight are those of the last comparison.
	fileSizes      map[string]int64
	earliestHeight uint64
}

// recordFiles restarts the comparison from height 0 if a file of directory is new or changed, unless log has just pruned it.
func (c *chainCheck) recordFiles(log *blocklog.Log, directory string) {
	files, _ := log.ListPrunedFiles(directory) // The comparison reports this error.
	fileSizes, earliestHeight := map[string]int64{}, log.EarliestHeight()
	for _, file := range files {
		path := file.GetPath()
		fileSizes[path] = file.MeasureSize()
		wasPruned := c.earliestHeight <= file.FirstHeight && file.FirstHeight < earliestHeight
		if fileSizes[path] != c.fileSizes[path] && !wasPruned {
			c.completedHeight = 0
		}
	}
	c.fileSizes, c.earliestHeight = fileSizes, earliestHeight
}

// separateAbandonedBlocks compares UnarchivedDirectory with the log if that is due, or if the last comparison
// ended below requiredHeight. It precedes pruning, which may delete the only blocks that contradict a file.
// A failure does not prevent pruning, because a full volume can cause it.
func (p *pruner) separateAbandonedBlocks(ctx context.Context, requiredHeight uint64) {
	check := &p.chainCheck
	if time.Now().Before(check.dueAt) && requiredHeight <= check.attemptedHeight {
		return
	}
	check.attemptedHeight = p.Log.Height()
	check.recordFiles(p.Log, p.UnarchivedDirectory)
	movedPaths, err := p.Log.SeparateAbandonedBlocks(p.UnarchivedDirectory, check.completedHeight, ctx.Err)
	check.dueAt = time.Now().Add(chainCheckInterval)
	if len(movedPaths) > 0 {
		p.pending.Store(nil) // The path of its file may now name other blocks.
		p.Logger.Warn("separated the unarchived files of an abandoned chain from those of the block log's chain",
			"moved_paths", movedPaths, "abandoned_directory", filepath.Join(p.UnarchivedDirectory, blocklog.AbandonedName))
	}
	if err == nil {
		check.completedHeight = check.attemptedHeight
	} else if ctx.Err() == nil {
		p.Logger.Error("cannot compare the unarchived files with the block log", "directory", p.UnarchivedDirectory, "error", err)
	}
}
