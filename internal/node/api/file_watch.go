package api

import (
	"io/fs"
	"os"
	"sync"
)

// fileWatch lets a request apply a change of a file before the periodic reload. An unchanged file costs one stat.
type fileWatch struct {
	mutex sync.Mutex
	info  fs.FileInfo
}

// reloadIfChanged returns once reload has run for the present version of path.
// It ignores errors, which the periodic reload logs and retries.
func (w *fileWatch) reloadIfChanged(path string, reload func() error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if info, err := os.Stat(path); err == nil && !isSameFileVersion(info, w.info) {
		w.info, _ = info, reload()
	}
}

// isSameFileVersion returns false if previous is nil.
func isSameFileVersion(current, previous fs.FileInfo) bool {
	return os.SameFile(current, previous) && current.Size() == previous.Size() && current.ModTime().Equal(previous.ModTime())
}
