package memfs

import (
	"syscall"

	"nerova.example/ledger/internal/platform/vfs"
)

// BadSectorFS fails each read and each write of the file at Path until that is truncated.
type BadSectorFS struct {
	vfs.FS
	Path string
}

type badSectorFile struct {
	vfs.File
	fs *BadSectorFS
}

func (badSectorFile) ReadAt([]byte, int64) (int, error) { return 0, syscall.EIO }

func (f badSectorFile) WriteAt(contents []byte, offset int64) (int, error) {
	if f.fs.Path != "" {
		return 0, syscall.EIO
	}
	return f.File.WriteAt(contents, offset)
}

func (f badSectorFile) Truncate(size int64) error {
	f.fs.Path = ""
	return f.File.Truncate(size)
}

// Open implements vfs.FS.
func (fs *BadSectorFS) Open(path string, mode vfs.OpenMode) (vfs.File, error) {
	file, err := fs.FS.Open(path, mode)
	if err != nil || path != fs.Path {
		return file, err
	} else if mode == vfs.CreateOrTruncate {
		fs.Path = ""
		return file, nil
	}
	return badSectorFile{file, fs}, nil
}
