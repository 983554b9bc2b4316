package datadir

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/internal/platform/vfs"
)

// listRestoredStores returns the directories that a backup holds.
func listRestoredStores(home string) []string {
	return []string{config.StateDirectory(home), config.BlocksDirectory(home)}
}

// getStagingHome returns the directory that exists from the start of a restore to its end.
func getStagingHome(home string) string { return filepath.Join(config.DataDirectory(home), stagedName) }

// getCommitPath returns the file whose creation decides that the staged copy replaces the
// previous files. It holds the suffix of their new directories.
func getCommitPath(home string) string { return filepath.Join(getStagingHome(home), "commit") }

func commitRestore(home string) error {
	return vfs.WriteFileAtomically(vfs.OS, getCommitPath(home), []byte(formatTimestampSuffix()))
}

const timestampSuffixLayout = ".20060102T150405.000000Z"

func formatTimestampSuffix() string { return time.Now().UTC().Format(timestampSuffixLayout) }

// FinishInterruptedRestore completes a restore that was killed after it had verified its
// copy, and deletes the copy of one that was killed earlier.
func FinishInterruptedRestore(home string) error {
	if !pathExists(getStagingHome(home)) {
		return nil
	}
	lock, err := lockHome(home)
	if err != nil {
		return err
	}
	return errors.Join(finishEarlierRestore(home), lock.Close())
}

// finishEarlierRestore is finishRestore for the restore of another process, after which a node may have run.
func finishEarlierRestore(home string) error {
	if suffix, err := os.ReadFile(getCommitPath(home)); err == nil && isSuperseded(home, string(suffix)) {
		return removeStaging(home)
	}
	return finishRestore(home)
}

// finishRestore activates the staged copy if it is committed, and removes what remains of it.
func finishRestore(home string) error {
	suffix, err := os.ReadFile(getCommitPath(home))
	if errors.Is(err, fs.ErrNotExist) {
		return removeStaging(home)
	} else if err != nil {
		return err
	}
	if err := activateStagedCopy(home, string(suffix)); err != nil {
		return fmt.Errorf("activate the verified backup, which the node tries again at its next start: %w", err)
	}
	return errors.Join(removeStateReplacedByRebuild(home, string(suffix)), removeStaging(home))
}

// isSuperseded reports whether a release that ignores a pending restore has since written a file
// that the activation would replace. Its files are then newer than the backup.
func isSuperseded(home, suffix string) bool {
	if state := config.StateDirectory(home); pathExists(filepath.Join(state, stagedName)) &&
		!pathExists(filepath.Join(state, replacedName+suffix)) && !pathExists(state+suffix) {
		// No file has moved yet, so a wrong clock can only undo the whole restore.
		return hasFileNewerThan(config.BlocksDirectory(home), getCommitPath(home))
	}
	return slices.ContainsFunc(listRestoredStores(home), func(store string) bool {
		other := filepath.Join(store, incomingName)
		if pathExists(filepath.Join(store, stagedName)) {
			other = filepath.Join(store, replacedName+suffix)
		}
		names, _ := listStoreFiles(other) // The activation reports an unreadable directory.
		return slices.ContainsFunc(names, func(name string) bool { return pathExists(filepath.Join(store, name)) })
	})
}

func hasFileNewerThan(store, referencePath string) bool {
	reference, err := os.Stat(referencePath)
	names, _ := listStoreFiles(store) // The activation reports an unreadable directory.
	return err == nil && slices.ContainsFunc(names, func(name string) bool {
		file, err := os.Stat(filepath.Join(store, name))
		return err == nil && file.ModTime().After(reference.ModTime())
	})
}

// activateStagedCopy can be repeated after a crash at any step. Old and new files never mix.
func activateStagedCopy(home, suffix string) error {
	stores := listRestoredStores(home)
	for _, store := range stores {
		if staged := filepath.Join(store, stagedName); pathExists(staged) {
			if err := moveStoreFilesAside(store, suffix); err != nil {
				return err
			}
			if err := renameDurably(staged, filepath.Join(store, incomingName)); err != nil {
				return err
			}
		}
	}
	// The state's manifest leaves first and arrives last, so an earlier release
	// that starts after a crash here finds no state and recovers one.
	for _, store := range slices.Backward(stores) {
		if incoming := filepath.Join(store, incomingName); pathExists(incoming) {
			names, err := listStoreFiles(incoming)
			slices.Reverse(names)
			if err := errors.Join(err, moveFiles(incoming, store, names)); err != nil {
				return err
			}
		}
	}
	return errors.Join(renameWithTimestamp(config.DivergencePath(home)), RemoveSnapshotRequest(home))
}

// removeStaging also removes newStores, the store directories that were created to hold the copy.
func removeStaging(home string, newStores ...string) error {
	if !pathExists(getStagingHome(home)) {
		return nil
	}
	// A commit must not outlive the copy, and the staging home marks that a copy may exist.
	if err := errors.Join(os.RemoveAll(getCommitPath(home)), vfs.OS.SyncDirectory(getStagingHome(home))); err != nil {
		return err
	}
	var paths []string
	if staged := filepath.Join(config.UnarchivedDirectory(home), stagedName); pathExists(staged) {
		paths = append(paths, staged)
	}
	for _, store := range listRestoredStores(home) {
		paths = append(paths, filepath.Join(store, stagedName), filepath.Join(store, incomingName))
	}
	for _, path := range append(slices.Concat(paths, newStores), getStagingHome(home)) {
		if err := os.RemoveAll(path); err != nil {
			return err
		}
	}
	return vfs.OS.SyncDirectory(config.DataDirectory(home))
}
