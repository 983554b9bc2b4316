package datadir

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/internal/operations/remotesigner"
	"nerova.example/ledger/internal/platform/vfs"
	"nerova.example/ledger/internal/storage/blocklog"
)

// backupManifest lists the blocks of a backup, because a block log that has lost either end is still a valid log.
type backupManifest struct {
	Height uint64 `json:"height"`
	// FileSizes maps the name of each file of the block log to its size in bytes.
	FileSizes map[string]int64 `json:"file_sizes"`
	// UnarchivedSizes does so for the unarchived block files.
	UnarchivedSizes map[string]int64 `json:"unarchived_sizes,omitempty"`
}

func getManifestPath(backupDirectory string) string {
	return filepath.Join(backupDirectory, "backup.json")
}

// computeManifest fails if the last record is incomplete or invalid, which a node would take for a torn write.
func computeManifest(backupDirectory string) (manifest backupManifest, err error) {
	directory := config.BlocksDirectory(backupDirectory)
	log, err := blocklog.Open(vfs.OS, directory, blocklog.Options{ReadOnly: true})
	if err != nil {
		return manifest, err
	}
	defer log.Close()
	manifest = backupManifest{Height: log.Height(), FileSizes: map[string]int64{}}
	if manifest.UnarchivedSizes, err = measureUnarchivedFiles(backupDirectory); err != nil {
		return manifest, err
	}
	return manifest, log.UseFiles(0, func(files []blocklog.File) error {
		for _, file := range files {
			if stored, err := os.Stat(file.Path); err != nil {
				return err
			} else if stored.Size() != file.Size {
				return fmt.Errorf("%s is truncated or damaged after block %d, which ends at byte %d", file.Path, log.Height(), file.Size)
			}
			manifest.FileSizes[filepath.Base(file.Path)] = file.Size
		}
		return nil
	})
}

func writeManifest(backupDirectory string) error {
	manifest, err := computeManifest(backupDirectory)
	if err != nil {
		return err
	}
	encoded, err := json.Marshal(manifest)
	if err != nil {
		return err
	}
	return vfs.WriteFileAtomically(vfs.OS, getManifestPath(backupDirectory), encoded)
}

// checkBackupBlocks returns an error if the backup has lost blocks since it was written.
func checkBackupBlocks(backupDirectory string) error {
	if err := compareWithManifest(backupDirectory); err != nil {
		return fmt.Errorf("%s is not a complete backup: %w", backupDirectory, err)
	}
	return nil
}

func compareWithManifest(backupDirectory string) error {
	actual, err := computeManifest(backupDirectory)
	if err != nil {
		return err
	}
	path := getManifestPath(backupDirectory)
	encoded, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil // Earlier builds write no manifest.
	} else if err != nil {
		return err
	}
	var expected backupManifest
	if err := json.Unmarshal(encoded, &expected); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	if actual.Height != expected.Height {
		return fmt.Errorf("its blocks end at height %d, but %s names height %d", actual.Height, path, expected.Height)
	}
	return errors.Join(compareFileSizes(expected.FileSizes, actual.FileSizes, path), compareFileSizes(expected.UnarchivedSizes, actual.UnarchivedSizes, path))
}

func compareFileSizes(expected, actual map[string]int64, manifestPath string) error {
	for _, name := range slices.Sorted(maps.Keys(expected)) {
		if actual[name] != expected[name] {
			return fmt.Errorf("it holds %d bytes of %s, but %s names %d", actual[name], name, manifestPath, expected[name])
		}
	}
	return nil
}

// isBackup reports whether directory lacks the files that only a node's home has. Beside a manifest, or
// without config.toml, a key is only a copy.
func isBackup(directory string) bool {
	hasActiveKey := (pathExists(config.KeyPath(directory)) || remotesigner.HasCredential(directory)) && pathExists(config.FilePath(directory)) && !pathExists(getManifestPath(directory))
	return !hasActiveKey && !pathExists(config.SignerDirectory(directory))
}
