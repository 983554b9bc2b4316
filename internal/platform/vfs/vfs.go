// Package vfs is the file system interface of every component that stores data. OS implements it
// with system calls, and the memfs subpackage in memory with fault injection.
//
// Callers may rely on these durability rules and no others. A file's contents and size are durable
// after File.Sync. A created, renamed or removed name is durable after FS.SyncDirectory on its
// parent. A crash may drop, tear or reorder anything else, but it changes no byte outside an
// unsynced write, and a rename replaces its target atomically.
package vfs

import (
	"errors"
	"io"
)

// ErrLocked means that another process, or another component of this one, holds a directory lock.
var ErrLocked = errors.New("directory is locked by another process")

// OpenMode selects the access to a file and what happens if it is missing.
type OpenMode uint8

const (
	// ReadOnly opens an existing file for reading.
	ReadOnly OpenMode = iota
	// ReadWrite opens an existing file for reading and writing.
	ReadWrite
	// OpenOrCreate is ReadWrite that creates a missing file.
	OpenOrCreate
	// CreateOrTruncate is OpenOrCreate that empties an existing file.
	CreateOrTruncate
)

// Advice tells the operating system how a byte range will be used. It never changes contents or
// durability.
type Advice uint8

const (
	// AdviseRandom disables read-ahead on the file handle.
	AdviseRandom Advice = iota
	// AdviseWillNeed starts reading the range into the page cache without waiting for it.
	AdviseWillNeed
	// AdviseDontNeed starts the writeback of the range's dirty pages and evicts its clean pages.
	AdviseDontNeed
)

// FS is a file system that is safe for concurrent use. Errors name the path, and match
// io/fs.ErrNotExist if it is missing.
type FS interface {
	// Open opens a regular file.
	Open(path string, mode OpenMode) (File, error)
	// Rename moves a file or directory and replaces a file at newPath. Across file systems the
	// error matches syscall.EXDEV.
	Rename(oldPath, newPath string) error
	// Link creates newPath as a hard link to the file at oldPath. Some file systems refuse that.
	Link(oldPath, newPath string) error
	// Remove deletes a file or an empty directory. Open handles stay usable.
	Remove(path string) error
	// RemoveAll deletes path and everything below it. A missing path is not an error.
	RemoveAll(path string) error
	// List returns the names of a directory's entries in ascending order.
	List(directory string) ([]string, error)
	// MkdirAll durably creates directory and its missing parents.
	MkdirAll(directory string) error
	// SyncDirectory makes the directory's entries durable.
	SyncDirectory(directory string) error
	// LockDirectory takes an exclusive advisory lock on an existing directory, or returns
	// ErrLocked at once. Closing the result or ending the process releases the lock.
	LockDirectory(directory string) (io.Closer, error)
}

// File is an open file that is safe for concurrent use. It has no cursor: wrap it in
// io.NewSectionReader or io.NewOffsetWriter for sequential access.
type File interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
	// Sync makes the contents and the size durable. After an error the unsynced writes may be
	// lost even if a later Sync succeeds.
	Sync() error
	// Truncate sets the size. Added bytes read as zero.
	Truncate(size int64) error
	// Size returns the size in bytes.
	Size() (int64, error)
	// GetOrigin returns what distinguishes the file from its copies.
	GetOrigin() (FileOrigin, error)
	// Advise gives a hint about length bytes at offset. Length 0 extends to the end of the file.
	Advise(offset, length int64, advice Advice)
}
