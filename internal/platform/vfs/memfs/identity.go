package memfs

import (
	"math"
	"sync/atomic"

	"nerova.example/ledger/internal/platform/vfs"
)

// lastInodeNumber is shared by all file systems, so that no copy gets the number of its original.
var lastInodeNumber atomic.Uint64

func (f *file) GetOrigin() (origin vfs.FileOrigin, err error) {
	err = f.runIfOpen("stat", func() error {
		if f.inode.number == 0 {
			f.inode.number = lastInodeNumber.Add(1)
		}
		origin.Inode, origin.HasPreallocation = f.inode.number, f.inode.hasPreallocation
		// Birth times are wall-clock times, which can step back. These always do, so code that orders them fails its tests.
		origin.BirthTimeNs = math.MaxInt64 - f.inode.number
		return nil
	})
	return origin, err
}

// Preallocate implements vfs.Preallocate. It uses no capacity.
func (f *file) Preallocate() {
	_ = f.runIfOpen("fallocate", func() error { // GetOrigin shows the result.
		f.inode.hasPreallocation = true
		return nil
	})
}

// CloneImage is Clone that preserves the identity of each file, like a block-level image.
func (fs *FS) CloneImage() *FS {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	image := New()
	image.root = fs.root.clone()
	image.root.copyNumbers(fs.root)
	return image
}

func (n *inode) copyNumbers(original *inode) {
	n.number, n.hasPreallocation = original.number, original.hasPreallocation
	for name, child := range n.entries {
		child.copyNumbers(original.entries[name])
	}
}
