// Package memfs is a deterministic in-memory vfs.FS that injects disk faults. It provides exactly
// the durability that package vfs documents. Release binaries do not link it.
package memfs

import (
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"

	"nerova.example/ledger/internal/platform/vfs"
)

// FS is one machine's disk. Relative paths start at the root directory.
type FS struct {
	mutex sync.Mutex
	root  *inode
	// unsyncedLinks holds the directory operations that a crash may drop. Each is atomic.
	unsyncedLinks [][]link
	locks         map[*inode]*directoryLock
	// generation counts process terminations. A handle of an earlier generation is closed.
	generation     int
	operationCount int
	syncCount      int
	accessCount    int
	failureStart   int
	capacity       int64
}

var _ vfs.FS = (*FS)(nil)

// inode is a directory if entries is not nil, and otherwise a regular file.
type inode struct {
	entries, durableEntries map[string]*inode
	data                    []byte
	unsyncedWrites          []unsyncedWrite
	// number is zero until GetOrigin assigns it.
	number uint64
	// hasPreallocation holds from Preallocate until a truncation.
	hasPreallocation bool
}

// link binds name in directory to target. A nil target means that the name is absent.
type link struct {
	directory *inode
	name      string
	target    *inode
}

// New returns an empty file system without a capacity limit.
func New() *FS {
	return &FS{root: newDirectory(), locks: map[*inode]*directoryLock{}, failureStart: Unlimited, capacity: Unlimited}
}

func newDirectory() *inode {
	return &inode{entries: map[string]*inode{}, durableEntries: map[string]*inode{}}
}

func (n *inode) isDirectory() bool { return n != nil && n.entries != nil }

func (l link) applyTo(entries map[string]*inode) {
	if l.target == nil {
		delete(entries, l.name)
	} else {
		entries[l.name] = l.target
	}
}

func (l link) withTarget(target *inode) link { return link{l.directory, l.name, target} }

func splitPath(path string) []string {
	return strings.FieldsFunc(filepath.Clean("/"+path), func(character rune) bool { return character == '/' })
}

// resolvePath requires that the parent directory of path exists.
func (fs *FS) resolvePath(path string) (link, error) {
	entry := link{target: fs.root}
	for _, name := range splitPath(path) {
		if !entry.target.isDirectory() {
			return link{}, syscall.ENOENT
		}
		entry = link{entry.target, name, entry.target.entries[name]}
	}
	return entry, nil
}

func (fs *FS) applyLinks(links ...link) {
	for _, entry := range links {
		entry.applyTo(entry.directory.entries)
	}
	fs.unsyncedLinks = append(fs.unsyncedLinks, links)
}

// runLocked runs action under the mutex and adds operation and path to its error.
func (fs *FS) runLocked(operation, path string, action func() error) error {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	fs.accessCount++
	if err := action(); err != nil {
		return &os.PathError{Op: operation, Path: path, Err: err}
	}
	return nil
}

func (fs *FS) runOnDirectory(operation, path string, action func(directory *inode) error) error {
	return fs.runLocked(operation, path, func() error {
		entry, err := fs.resolvePath(path)
		if err != nil || entry.target == nil {
			return syscall.ENOENT
		}
		if !entry.target.isDirectory() {
			return syscall.ENOTDIR
		}
		return action(entry.target)
	})
}

// Open implements vfs.FS.
func (fs *FS) Open(path string, mode vfs.OpenMode) (opened vfs.File, err error) {
	err = fs.runLocked("open", path, func() error {
		entry, err := fs.resolvePath(path)
		switch {
		case err != nil, entry.target == nil && (mode == vfs.ReadOnly || mode == vfs.ReadWrite):
			return syscall.ENOENT
		case entry.target.isDirectory():
			return syscall.EISDIR
		case entry.target == nil || mode == vfs.CreateOrTruncate:
			if err := fs.countOperation(); err != nil {
				return err
			}
			if entry.target == nil {
				entry.target = &inode{}
				fs.applyLinks(entry)
			}
			entry.target.truncate(0)
		}
		opened = &file{fs: fs, inode: entry.target, path: path, generation: fs.generation, isReadOnly: mode == vfs.ReadOnly}
		return nil
	})
	return opened, err
}

// Rename implements vfs.FS.
func (fs *FS) Rename(oldPath, newPath string) error {
	return fs.runLocked("rename", oldPath, func() error {
		source, sourceErr := fs.resolvePath(oldPath)
		destination, destinationErr := fs.resolvePath(newPath)
		if sourceErr != nil || destinationErr != nil || source.target == nil {
			return syscall.ENOENT
		}
		if destination.target.isDirectory() {
			return syscall.EEXIST
		}
		if err := fs.countOperation(); err != nil {
			return err
		}
		fs.applyLinks(source.withTarget(nil), destination.withTarget(source.target))
		return nil
	})
}

// Link implements vfs.FS.
func (fs *FS) Link(oldPath, newPath string) error {
	return fs.runLocked("link", oldPath, func() error {
		source, sourceErr := fs.resolvePath(oldPath)
		destination, destinationErr := fs.resolvePath(newPath)
		switch {
		case sourceErr != nil || destinationErr != nil || source.target == nil:
			return syscall.ENOENT
		case source.target.isDirectory():
			return syscall.EPERM
		case destination.target != nil:
			return syscall.EEXIST
		}
		if err := fs.countOperation(); err != nil {
			return err
		}
		fs.applyLinks(destination.withTarget(source.target))
		return nil
	})
}

// Remove implements vfs.FS.
func (fs *FS) Remove(path string) error { return fs.removeEntry(path, false) }

// RemoveAll implements vfs.FS.
func (fs *FS) RemoveAll(path string) error {
	if err := fs.removeEntry(path, true); !os.IsNotExist(err) {
		return err
	}
	return nil
}

func (fs *FS) removeEntry(path string, isRecursive bool) error {
	return fs.runLocked("remove", path, func() error {
		entry, err := fs.resolvePath(path)
		switch {
		case err != nil || entry.target == nil:
			return syscall.ENOENT
		case entry.target == fs.root:
			return syscall.EBUSY
		case len(entry.target.entries) > 0 && !isRecursive:
			return syscall.ENOTEMPTY
		}
		if err := fs.countOperation(); err != nil {
			return err
		}
		fs.applyLinks(entry.withTarget(nil))
		return nil
	})
}

// List implements vfs.FS.
func (fs *FS) List(path string) (names []string, err error) {
	err = fs.runOnDirectory("list", path, func(directory *inode) error {
		names = slices.Sorted(maps.Keys(directory.entries))
		return nil
	})
	return names, err
}

// MkdirAll implements vfs.FS.
func (fs *FS) MkdirAll(path string) error {
	return fs.runLocked("mkdir", path, func() error {
		directory := fs.root
		for _, name := range splitPath(path) {
			if directory.entries[name] == nil {
				if err := fs.countOperation(); err != nil {
					return err
				}
				fs.applyLinks(link{directory, name, newDirectory()})
				fs.persistLinks(directory)
			}
			if directory = directory.entries[name]; !directory.isDirectory() {
				return syscall.ENOTDIR
			}
		}
		return nil
	})
}

// SyncDirectory implements vfs.FS.
func (fs *FS) SyncDirectory(path string) error {
	return fs.runOnDirectory("sync", path, func(directory *inode) error {
		if err := fs.countOperation(); err != nil {
			return err
		}
		fs.syncCount++
		fs.persistLinks(directory)
		return nil
	})
}

// persistLinks makes every operation that involves directory durable.
func (fs *FS) persistLinks(directory *inode) {
	var remaining [][]link
	for _, operation := range fs.unsyncedLinks {
		if !slices.ContainsFunc(operation, func(entry link) bool { return entry.directory == directory }) {
			remaining = append(remaining, operation)
			continue
		}
		for _, entry := range operation {
			entry.applyTo(entry.directory.durableEntries)
			// A rename between directories supersedes earlier operations on its name in the other one.
			for index := range remaining {
				remaining[index] = slices.DeleteFunc(remaining[index], func(earlier link) bool {
					return earlier.withTarget(entry.target) == entry
				})
			}
		}
	}
	fs.unsyncedLinks = remaining
}

type directoryLock struct {
	fs        *FS
	directory *inode
}

// LockDirectory implements vfs.FS.
func (fs *FS) LockDirectory(path string) (lock io.Closer, err error) {
	err = fs.runOnDirectory("lock", path, func(directory *inode) error {
		if fs.locks[directory] != nil {
			return vfs.ErrLocked
		}
		fs.locks[directory] = &directoryLock{fs, directory}
		lock = fs.locks[directory]
		return nil
	})
	return lock, err
}

func (l *directoryLock) Close() error {
	l.fs.mutex.Lock()
	defer l.fs.mutex.Unlock()
	if l.fs.locks[l.directory] == l {
		delete(l.fs.locks, l.directory)
	}
	return nil
}
