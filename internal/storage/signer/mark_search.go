package signer

import (
	"os"
	"path/filepath"
	"strconv"

	"github.com/prometheus/procfs"

	"nerova.example/ledger/internal/platform/vfs"
)

// findFiles returns the paths of fileName in root and in up to maxDepth levels of its readable subdirectories.
// It enters no symbolic link and no mount outside memory, because an unresponsive server would block it.
func findFiles(fs vfs.FS, root, fileName string, maxDepth int) (paths []string) {
	isExcluded := map[string]bool{}
	mounts, _ := procfs.GetMounts() // Without the table, every mount is searched.
	for _, mount := range mounts {
		if path, err := strconv.Unquote(`"` + mount.MountPoint + `"`); err == nil {
			isExcluded[path] = mount.FSType != "tmpfs" && mount.FSType != "ramfs"
		}
	}
	var searchDirectory func(directory string, depth int)
	searchDirectory = func(directory string, depth int) {
		names, _ := fs.List(directory)
		for _, name := range names {
			if path := filepath.Join(directory, name); name == fileName {
				paths = append(paths, path)
			} else if depth < maxDepth && !isExcluded[path] && !isSymbolicLink(path) {
				searchDirectory(path, depth+1)
			}
		}
	}
	searchDirectory(root, 0)
	return paths
}

func isSymbolicLink(path string) bool {
	_, err := os.Readlink(path)
	return err == nil
}
