package vfs

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"syscall"
)

// TemporarySuffix ends the name of a file that an atomic write has not yet renamed. A crash can
// leave one behind; the next write of the same path replaces it.
const TemporarySuffix = ".tmp"

// WriteFileAtomically durably replaces the contents of the file at path, or creates it. After a
// crash or an error the file has either its old contents or data. An existing file keeps its
// permissions and its owner, and a symbolic link at path keeps pointing to it.
func WriteFileAtomically(fs FS, path string, data []byte) error {
	return WriteStreamAtomically(fs, path, bytes.NewReader(data))
}

// WriteStreamAtomically is WriteFileAtomically for contents too large to hold in memory.
func WriteStreamAtomically(fs FS, path string, contents io.Reader) error {
	return WriteOutputAtomically(fs, path, func(output io.Writer) error {
		_, err := io.Copy(output, contents)
		return err
	})
}

// WriteOutputAtomically is WriteFileAtomically for the output of write, which is not buffered.
func WriteOutputAtomically(fs FS, path string, write func(io.Writer) error) error {
	return ReplaceFile(fs, path, func(file File) error { return write(io.NewOffsetWriter(file, 0)) })
}

// ReplaceFile is WriteFileAtomically for contents that depend on the new file, which write fills.
func ReplaceFile(fs FS, path string, write func(File) error) error {
	file, path, err := createReplacement(fs, path)
	if err != nil {
		return err
	}
	if err = write(file); err == nil {
		err = file.Sync()
	}
	if err = errors.Join(err, file.Close()); err == nil {
		err = fs.Rename(path+TemporarySuffix, path)
	}
	if err != nil {
		return errors.Join(err, fs.Remove(path+TemporarySuffix))
	}
	return fs.SyncDirectory(filepath.Dir(path))
}

// createReplacement creates the empty file targetPath+TemporarySuffix. Only OS has
// symbolic links, permissions and owners.
func createReplacement(fs FS, path string) (file File, targetPath string, err error) {
	if _, isOS := fs.(osFS); isOS {
		if _, err := os.Lstat(path); err == nil {
			return createReplacementWithAttributes(path)
		}
	}
	file, err = fs.Open(path+TemporarySuffix, CreateOrTruncate)
	return file, path, err
}

func createReplacementWithAttributes(path string) (File, string, error) {
	existing, err := os.Stat(path)
	if err != nil {
		return nil, "", fmt.Errorf("follow the symbolic link: %w", err)
	}
	if !existing.Mode().IsRegular() {
		return nil, "", fmt.Errorf("%s is not a regular file", path)
	}
	targetPath, err := filepath.EvalSymlinks(path)
	if err != nil {
		return nil, "", err
	}
	temporaryPath := targetPath + TemporarySuffix
	_ = syscall.Unlink(temporaryPath) // If a file remains, the exclusive creation reports it.
	file, err := os.OpenFile(temporaryPath, os.O_RDWR|os.O_CREATE|os.O_EXCL, filePermissions)
	if err != nil {
		return nil, "", err
	}
	if err := copyAttributes(existing, file); err != nil {
		return nil, "", errors.Join(fmt.Errorf("keep the owner and permissions of %s: %w", targetPath, err), file.Close(), os.Remove(temporaryPath))
	}
	return &osFile{File: file}, targetPath, nil
}

// copyAttributes fails if only root could keep the owner, because that user would lose access. The exceptions
// are a file that its group may read and write, and the directory's owner, who takes the file over with private permissions.
func copyAttributes(source os.FileInfo, destination *os.File) error {
	const groupReadWrite, unchangedID = 0o060, -1
	status, mode := source.Sys().(*syscall.Stat_t), source.Mode().Perm()
	err := changeOwner(destination, int(status.Uid), int(status.Gid))
	if err != nil && mode&groupReadWrite == groupReadWrite {
		err = changeOwner(destination, unchangedID, int(status.Gid))
	}
	if err == nil {
		return destination.Chmod(mode)
	}
	directory, statErr := os.Stat(filepath.Dir(destination.Name()))
	if statErr == nil && int(directory.Sys().(*syscall.Stat_t).Uid) == os.Geteuid() {
		return nil
	}
	return err
}

// changeOwner makes no call that would change nothing, because a system call filter may forbid every fchown.
func changeOwner(file *os.File, userID, groupID int) error {
	info, err := file.Stat()
	if err != nil {
		return err
	}
	if status := info.Sys().(*syscall.Stat_t); (userID < 0 || userID == int(status.Uid)) && groupID == int(status.Gid) {
		return nil
	}
	return file.Chown(userID, groupID)
}
