package datadir

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"golang.org/x/time/rate"

	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/internal/platform/vfs"
	"nerova.example/ledger/internal/storage/blocklog"
)

// getUnarchivedCopyDirectory returns a backup's copy of config.UnarchivedDirectory. It is outside
// the blocks directory, because release 4 restores no backup with a subdirectory there.
func getUnarchivedCopyDirectory(backupDirectory string) string {
	return filepath.Join(config.DataDirectory(backupDirectory), config.UnarchivedName)
}

// listUnarchivedFiles accepts a backup or a home as directory.
func listUnarchivedFiles(directory string) ([]blocklog.PrunedFile, error) {
	if copies := getUnarchivedCopyDirectory(directory); pathExists(copies) {
		return blocklog.ListPrunedFiles(vfs.OS, copies)
	}
	return blocklog.ListPrunedFiles(vfs.OS, config.UnarchivedDirectory(directory))
}

// measureUnarchivedFiles maps the name of each unarchived file of directory to its size in bytes.
func measureUnarchivedFiles(directory string) (map[string]int64, error) {
	files, err := listUnarchivedFiles(directory)
	sizes := map[string]int64{}
	for _, file := range files {
		// A running node may have removed the file.
		if stored, err := os.Stat(file.GetPath()); err == nil {
			sizes[stored.Name()] = stored.Size()
		}
	}
	return sizes, err
}

// estimateUnarchivedSize returns the bytes that copyUnarchivedFiles writes. That function reports any error.
func (b Backup) estimateUnarchivedSize() (totalSize int64) {
	sizes, _ := measureUnarchivedFiles(b.Home)
	for name, size := range sizes {
		if isLinked := b.BaseDirectory != "" && pathExists(filepath.Join(getUnarchivedCopyDirectory(b.BaseDirectory), name)); !isLinked && !b.IsStateOnly {
			totalSize += size
		}
	}
	return totalSize
}

// copyUnarchivedFiles reads the files itself, since the node only replaces one atomically. It must follow
// the copy of the log, so that a file that is pruned meanwhile is in one of the two.
func (b Backup) copyUnarchivedFiles(ctx context.Context, reservedSize int64) error {
	if b.IsStateOnly {
		return nil
	}
	files, err := listUnarchivedFiles(b.Home)
	if err != nil || len(files) == 0 {
		return err
	}
	directory, limiter := getUnarchivedCopyDirectory(b.Directory), rate.NewLimiter(backupBytesPerSecond, copyStepSize)
	if err := vfs.OS.MkdirAll(directory); err != nil {
		return err
	}
	for index, file := range files {
		b.Progress.report("copying unarchived blocks", float64(index)/float64(len(files)))
		name := filepath.Base(file.GetPath())
		if b.hasIntactBaseCopy(ctx, file) {
			err = linkFiles(getUnarchivedCopyDirectory(b.BaseDirectory), directory, []string{name})
		} else {
			err = copyUnlessDeleted(file.GetPath(), filepath.Join(directory, name), func(size int) error {
				return errors.Join(limiter.WaitN(ctx, size), checkSpace(directory, int64(size), reservedSize))
			})
		}
		if err != nil {
			return fmt.Errorf("copy %s: %w", file.GetPath(), err)
		}
	}
	return vfs.OS.SyncDirectory(directory)
}

func (b Backup) hasIntactBaseCopy(ctx context.Context, file blocklog.PrunedFile) bool {
	if b.BaseDirectory == "" {
		return false
	}
	base := file.WithDirectory(getUnarchivedCopyDirectory(b.BaseDirectory))
	stored, err := os.Stat(file.GetPath())
	if err != nil {
		return false
	}
	digest, err := computeFileDigest(file.GetPath(), stored.Size())
	baseDigest, baseErr := computeFileDigest(base.GetPath(), stored.Size())
	return err == nil && baseErr == nil && digest == baseDigest && base.VerifyChecksums(ctx.Err) == nil
}

// copyUnlessDeleted skips a missing sourcePath, which the node deletes once archives have proven its blocks.
func copyUnlessDeleted(sourcePath, destinationPath string, recordStep func(size int) error) error {
	source, err := vfs.OS.Open(sourcePath, vfs.ReadOnly)
	if errors.Is(err, os.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer source.Close()
	size, err := source.Size()
	if err != nil {
		return err
	}
	return copyInSteps(source, size, destinationPath, recordStep)
}

// verifyUnarchivedFiles requires the history of verifyLog.
func (v *logVerifier) verifyUnarchivedFiles(ctx context.Context, directory string) error {
	files, err := listUnarchivedFiles(directory)
	for index, file := range files {
		v.progress.report("verifying unarchived blocks", float64(index)/float64(len(files)))
		if err := v.verifyUnarchivedFile(ctx, file); ctx.Err() != nil {
			return ctx.Err()
		} else if err != nil {
			return fmt.Errorf("%w; to continue without its blocks, move %s out of %s/ and delete any backup.json", err, filepath.Base(file.GetPath()), config.UnarchivedName)
		}
	}
	return err
}

func (v *logVerifier) verifyUnarchivedFile(ctx context.Context, file blocklog.PrunedFile) error {
	log, err := file.Open()
	if err != nil {
		return err
	} else if err := file.VerifyChecksums(ctx.Err); err != nil {
		return err
	}
	// After the restore of an older backup, the validator sets above the log's height are unknown.
	verifier := logVerifier{log: log, genesis: v.genesis, history: v.history}
	return verifier.verifyHeights(ctx, file.FirstHeight, min(log.Height(), v.log.Height()))
}

// addUnarchivedFiles stages the backup's unarchived files in the config.UnarchivedDirectory of the staging home.
func (p *restorePlan) addUnarchivedFiles() error {
	files, err := listUnarchivedFiles(p.backupDirectory)
	for _, file := range files {
		source, err := os.Stat(file.GetPath())
		if err != nil {
			return err
		}
		added := restoredFile{sourcePath: file.GetPath(), store: config.BlocksDirectory(p.home), parentName: config.UnarchivedName, size: source.Size()}
		added.isLinked = blocklog.AreFilesEqual(vfs.OS, added.sourcePath, added.getPath(""))
		p.files = append(p.files, added)
	}
	return err
}

// mergeUnarchivedFiles adds the staged files to those of home. It replaces no different file, so it needs no commit.
// It skips those that home has abandoned, which the node moves back if its log descends from them.
func mergeUnarchivedFiles(home string) error {
	files, err := listUnarchivedFiles(getStagingHome(home))
	for index := 0; index < len(files) && err == nil; index++ {
		var isAbandoned bool
		if isAbandoned, err = files[index].IsAbandonedIn(config.UnarchivedDirectory(home)); err == nil && !isAbandoned {
			err = files[index].MoveTo(config.UnarchivedDirectory(home))
		}
	}
	return err
}

// moveAbandonedFiles moves the unarchived blocks after lastHeight to a subdirectory, which
// is neither served nor backed up. They would hide the blocks that the kept chain has at those heights.
func moveAbandonedFiles(home string, lastHeight uint64) error {
	files, err := blocklog.ListPrunedFiles(vfs.OS, config.UnarchivedDirectory(home))
	for _, file := range files {
		err = errors.Join(err, file.AbandonAfter(lastHeight))
	}
	return err
}
