package blocklog

// Extent describes one block file.
type Extent struct {
	// LastHeight includes a gap before the next block file.
	FirstHeight, LastHeight uint64
	// Size is that of the file in bytes, or 0 if it is unreadable.
	Size int64
}

// ListExtents returns the block files, oldest first. All but the last are sealed.
func (l *Log) ListExtents() []Extent {
	extents, _ := readConsistently(l, func() (extents []Extent, err error) { // ListDamage reports the error.
		v := l.view.Load()
		for index, name := range v.names {
			extent := Extent{FirstHeight: name.firstHeight, LastHeight: v.getLastHeight(index), Size: v.active.computeEndOffset()}
			if index < len(v.names)-1 {
				var sizeErr error
				if extent.Size, sizeErr = l.readSealedSize(v, name); sizeErr != nil {
					err = sizeErr
				}
			}
			extents = append(extents, extent)
		}
		return extents, err
	})
	return extents
}

func (v *view) getLastHeight(blockFileIndex int) uint64 {
	if blockFileIndex == len(v.names)-1 {
		return v.getHeight()
	}
	return v.names[blockFileIndex+1].firstHeight - 1
}

func (l *Log) readSealedSize(v *view, name blockFileName) (int64, error) {
	if size, isCached := v.cache.sizes.Load(name); isCached {
		return size.(int64), nil
	}
	size, err := readBlockFile(l.fs, l.getBlockFilePath(name), blockFileReader.Size)
	if err == nil {
		v.cache.sizes.Store(name, size)
	}
	return size, err
}
