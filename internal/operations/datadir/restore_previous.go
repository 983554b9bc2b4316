package datadir

import (
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/internal/platform/vfs"
	"nerova.example/ledger/internal/storage/blocklog"
)

// BlockRange describes a block log that may be damaged. It is zero if the log is empty.
type BlockRange struct {
	// FirstHeight is below EarliestHeight if the log has a gap.
	FirstHeight    uint64 `json:"first_height"`
	EarliestHeight uint64 `json:"earliest_height"`
	LastHeight     uint64 `json:"last_height"`
}

func readBlockRange(directory string) (BlockRange, error) {
	log, err := blocklog.Open(vfs.OS, directory, blocklog.Options{ReadOnly: true, ForRepair: true})
	if err != nil {
		return BlockRange{}, err
	}
	defer log.Close()
	if err := log.CheckEndReadable(); err != nil {
		return BlockRange{}, fmt.Errorf("the last height in %s is unknown: %w", directory, err)
	} else if log.Height() == 0 {
		return BlockRange{}, nil
	}
	return BlockRange{log.ListExtents()[0].FirstHeight, log.EarliestHeight(), log.Height()}, nil
}

// PreviousFiles are the state and the blocks that one restore replaced.
type PreviousFiles struct {
	Directories []string `json:"directories"`
	BlockRange
}

// listPreviousFiles returns what all restores have kept in home, oldest first. A restore that was
// interrupted has not reported its directories.
func listPreviousFiles(home string) (listed []PreviousFiles, err error) {
	filesBySuffix := map[string]PreviousFiles{}
	for _, store := range listRestoredStores(home) {
		for _, prefix := range []string{store, filepath.Join(store, replacedName)} {
			suffixes, listErr := listTimestampSuffixes(prefix)
			err = errors.Join(err, listErr)
			for _, suffix := range suffixes {
				files := filesBySuffix[suffix]
				if files.Directories = append(files.Directories, prefix+suffix); store == config.BlocksDirectory(home) {
					var readErr error
					files.BlockRange, readErr = readBlockRange(prefix + suffix)
					err = errors.Join(err, readErr)
				}
				filesBySuffix[suffix] = files
			}
		}
	}
	for _, suffix := range slices.Sorted(maps.Keys(filesBySuffix)) {
		listed = append(listed, filesBySuffix[suffix])
	}
	return listed, err
}

// listTimestampSuffixes returns each result of formatTimestampSuffix for which prefix+suffix exists.
func listTimestampSuffixes(prefix string) (suffixes []string, err error) {
	names, err := vfs.OS.List(filepath.Dir(prefix))
	for _, name := range names {
		suffix, hasPrefix := strings.CutPrefix(name, filepath.Base(prefix))
		if _, err := time.Parse(timestampSuffixLayout, suffix); hasPrefix && err == nil {
			suffixes = append(suffixes, suffix)
		}
	}
	return suffixes, err
}
