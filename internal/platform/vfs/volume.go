package vfs

import (
	"errors"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// LostAndFoundName is the directory that the root of a new volume already holds.
const LostAndFoundName = "lost+found"

// Volume describes a mounted file system.
type Volume struct {
	// Device is equal for two paths on the same volume.
	Device uint64
	// AvailableSize excludes the bytes that are reserved for root.
	TotalSize, AvailableSize int64
	// sizeBeyondQuota is the available space of the pool that AvailableSize excludes.
	sizeBeyondQuota int64
}

// MayShareSpace reports whether a write to v may reduce the space of other. Btrfs subvolumes, ZFS
// datasets and overlays each have their own device, but report the available size of their pool.
// The tolerance covers the writes between the two measurements.
func (v Volume) MayShareSpace(other Volume) bool {
	poolSize, otherPoolSize := v.AvailableSize+v.sizeBeyondQuota, other.AvailableSize+other.sizeBeyondQuota
	smaller, larger := min(poolSize, otherPoolSize), max(poolSize, otherPoolSize)
	return v.Device == other.Device || larger-smaller <= larger/100
}

// GetVolume returns the volume that holds path, or that would hold it once created.
// Its sizes respect the quota of a Btrfs subvolume, which statfs omits.
func GetVolume(path string) (Volume, error) {
	path = findExistingAncestor(path)
	var file unix.Stat_t
	var volume unix.Statfs_t
	if err := errors.Join(unix.Stat(path, &file), unix.Statfs(path, &volume)); err != nil {
		return Volume{}, &os.PathError{Op: "statfs", Path: path, Err: err}
	}
	device, blockSize := uint64(file.Dev), getBlockSize(&volume) //nolint:unconvert // The type of Dev depends on the system.
	poolSize := int64(volume.Bavail) * blockSize
	result := Volume{Device: device, TotalSize: int64(volume.Blocks) * blockSize, AvailableSize: poolSize}
	applyQuota(path, &result)
	result.sizeBeyondQuota = poolSize - result.AvailableSize
	return result, nil
}

// CheckWritableDirectory checks that the effective user can create files in directory,
// or can create directory if it is missing. It writes nothing.
func CheckWritableDirectory(directory string) error {
	// The trailing separator makes any other type of file an error.
	return checkAccess(findExistingAncestor(directory)+string(filepath.Separator), unix.W_OK|unix.X_OK)
}

// CheckWritableFile checks that the effective user can write the file at path, or can create it
// in an existing directory. It writes nothing.
func CheckWritableFile(path string) error {
	if err := checkAccess(path, unix.R_OK|unix.W_OK); !errors.Is(err, os.ErrNotExist) {
		return err
	}
	return checkAccess(filepath.Dir(path), unix.W_OK|unix.X_OK)
}

func checkAccess(path string, mode uint32) error {
	if err := unix.Faccessat(unix.AT_FDCWD, path, mode, unix.AT_EACCESS); err != nil {
		return &os.PathError{Op: "write to", Path: path, Err: err}
	}
	return nil
}

// findExistingAncestor returns path itself unless it is missing.
func findExistingAncestor(path string) string {
	for path = filepath.Clean(path); path != filepath.Dir(path); path = filepath.Dir(path) {
		if _, err := os.Lstat(path); !errors.Is(err, os.ErrNotExist) {
			break
		}
	}
	return path
}

// RemoveContents durably empties directory but keeps it, because it may be a mount
// point or a symbolic link to another volume. A missing directory is not an error.
func RemoveContents(fs FS, directory string) error {
	names, err := fs.List(directory)
	if errors.Is(err, os.ErrNotExist) {
		return nil
	}
	for _, name := range names {
		if name != LostAndFoundName {
			err = errors.Join(err, fs.RemoveAll(filepath.Join(directory, name)))
		}
	}
	return errors.Join(err, fs.SyncDirectory(directory))
}
