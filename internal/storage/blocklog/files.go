package blocklog

import "path/filepath"

// ForEachFile calls visit for each file, with the size of the prefix that holds
// the blocks committed before the call. Copies of those prefixes form a valid log.
// Append continues meanwhile; Prune and Close wait.
func (l *Log) ForEachFile(visit func(path string, size int64) error) error {
	l.pruneMutex.Lock()
	defer l.pruneMutex.Unlock()
	v := l.view.Load()
	var paths []string
	for _, name := range v.names {
		paths = append(paths, l.getSegmentPath(name))
	}
	for _, height := range v.transitionHeights {
		paths = append(paths, filepath.Join(l.directory, formatTransitionName(height)))
	}
	for _, path := range paths {
		size, err := readSegmentFile(l.fs, path, segmentFile.Size)
		if err != nil {
			return err
		}
		if path == v.active.path {
			size = v.active.computeEndOffset()
		}
		if err := visit(path, size); err != nil {
			return err
		}
	}
	return nil
}
