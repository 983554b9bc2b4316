package config

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"nerova.example/ledger/internal/platform/vfs"
)

// ValidatePath refuses a path that only a shell would expand. Errors call it name.
func ValidatePath(name, path string) error {
	if strings.HasPrefix(path, "~") || strings.HasPrefix(path, "$") {
		return fmt.Errorf("%s is %q, but %q is not expanded: write the absolute path, or %q for that literal name", name, path, path[:1], "./"+path)
	}
	if path != strings.TrimSpace(path) {
		return fmt.Errorf("%s is %q, which starts or ends with white space", name, path)
	}
	return nil
}

// ListStoreDirectories returns the subdirectories of the data directory. Each may be a
// mount point or a symbolic link to another volume.
func ListStoreDirectories(home string) []string {
	return []string{StateDirectory(home), BlocksDirectory(home), SignerDirectory(home), StatementsDirectory(home)}
}

// CheckDirectories checks the directories of a loaded configuration whose failure a node
// would notice late or tolerate. It writes nothing, and a full volume passes.
func (c *Config) CheckDirectories(home string) error {
	if c.SigningMark != "" {
		if err := vfs.CheckWritableFile(c.SigningMarkPath(home)); err != nil {
			return fmt.Errorf("%s: signing_mark is unusable: %w", FilePath(home), err)
		}
	}
	if c.History.ArchiveDirectory == "" {
		return nil
	}
	if err := checkArchiveDirectory(home, c.History.ArchiveDirectory); err != nil {
		return fmt.Errorf("%s: history.archive_directory %q is unusable: %w", FilePath(home), c.History.ArchiveDirectory, err)
	}
	return nil
}

func checkArchiveDirectory(home, directory string) error {
	for path := directory; path != filepath.Dir(path); path = filepath.Dir(path) {
		for _, store := range ListStoreDirectories(home) {
			if isSameDirectory(path, store) {
				return fmt.Errorf("it must be outside %s, whose contents the node replaces", store)
			}
		}
	}
	return vfs.CheckWritableDirectory(directory)
}

func isSameDirectory(absolutePath, otherPath string) bool {
	first, firstErr := os.Stat(absolutePath)
	second, secondErr := os.Stat(otherPath)
	if firstErr == nil && secondErr == nil {
		return os.SameFile(first, second)
	}
	otherPath, err := filepath.Abs(otherPath)
	return err == nil && absolutePath == otherPath
}
