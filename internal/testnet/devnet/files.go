package devnet

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"nerova.example/ledger/internal/platform/vfs"
)

// Files in the directory of a network.
const (
	HistoryFileName  = "history.jsonl"
	ReportFileName   = "report.json"
	manifestFileName = "devnet.json"
)

// Files that the runner adds to the home directory of a validator.
const (
	LogFileName            = "node.log"
	recordFileName         = "runner.json"
	savedDataDirectoryName = "saved-data"
)

// GetHomeDirectory returns the home directory of a validator of the network in directory.
func GetHomeDirectory(directory string, validatorIndex int) string {
	return filepath.Join(directory, fmt.Sprintf("validator-%d", validatorIndex))
}

// GetAccountKeyPath returns the key file of one of the first funded accounts.
func GetAccountKeyPath(directory string, account uint64) string {
	return filepath.Join(directory, "keys", fmt.Sprintf("account-%d.key", account))
}

func fileExists(path string) bool {
	_, err := os.Stat(path)
	return err == nil
}

func writeJSON(path string, value any) error {
	data, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return fmt.Errorf("encode %s: %w", path, err)
	}
	return vfs.WriteFileAtomically(vfs.OS, path, append(data, '\n'))
}

func readJSON(path string, value any) error {
	data, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if err := json.Unmarshal(data, value); err != nil {
		return fmt.Errorf("decode %s: %w", path, err)
	}
	return nil
}

// replaceDirectory makes destination a durable copy of source. If source does
// not exist, as after wipe_disk, then neither does destination.
func replaceDirectory(destination, source string) error {
	if err := os.RemoveAll(destination); err != nil || !fileExists(source) {
		return err
	}
	return copyDirectory(destination, source)
}

// copyDirectory copies source durably into destination, which may be a link to an empty directory.
func copyDirectory(destination, source string) error {
	if err := os.CopyFS(destination, os.DirFS(source)); err != nil {
		return fmt.Errorf("copy %s to %s: %w", source, destination, err)
	}
	err := filepath.WalkDir(destination, func(path string, _ fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		return syncPath(path)
	})
	return errors.Join(err, syncPath(filepath.Dir(destination)))
}

func syncPath(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

// readFileTail returns the end of a log for an error message, or "" if it is unreadable.
func readFileTail(path string) string {
	const tailSize = 400
	data, _ := os.ReadFile(path)
	return string(data[max(len(data)-tailSize, 0):])
}
