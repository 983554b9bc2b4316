package datadir

import (
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"

	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/internal/platform/vfs"
	"nerova.example/ledger/internal/storage/state"
	"nerova.example/ledger/protocol/codec"
	"nerova.example/ledger/protocol/trie"
)

// ReceiveBackup stores the stream that the node in home sends with SendBackup, and
// returns the state's height. directory must be empty or missing, and is so again after
// an error. The copy has the layout of a home directory, without the key and the signing
// record: a restored record would be outdated. genesis.json is written last.
func ReceiveBackup(stream io.Reader, home, directory string) (uint64, error) {
	receiver := backupReceiver{decoder: gob.NewDecoder(stream), home: home, directory: directory}
	if err := receiver.decoder.Decode(&receiver.header); err != nil {
		return 0, fmt.Errorf("receive the backup: %w", err)
	}
	return receiver.header.StateHeight, fillBackupDirectory(home, directory, receiver.header.EstimatedSize, receiver.receiveFiles)
}

// SuperviseBackup gives the guarantees of ReceiveBackup to a backup that the node in
// home writes itself during writeFiles, as releases 1 to 3 do.
func SuperviseBackup(home, directory string, writeFiles func() error) error {
	blocksSize, blocksErr := measureStore(config.BlocksDirectory(home))
	stateSize, stateErr := measureStore(config.StateDirectory(home))
	if err := errors.Join(blocksErr, stateErr); err != nil {
		return err
	}
	return fillBackupDirectory(home, directory, blocksSize+stateSize, func() error {
		if err := writeFiles(); err != nil || pathExists(config.GenesisPath(directory)) {
			return err
		}
		return fmt.Errorf("the node wrote to a private %s that only its service sees; choose a directory that it shares", directory)
	})
}

func fillBackupDirectory(home, directory string, estimatedSize int64, writeFiles func() error) error {
	for _, reserved := range append(config.ListStoreDirectories(home), getStagingHome(home)) {
		if relative, err := filepath.Rel(resolveLinks(reserved), resolveLinks(directory)); err == nil && filepath.IsLocal(relative) {
			return fmt.Errorf("backup directory %s is in %s, whose contents the node or a restore may delete", directory, reserved)
		}
	}
	if err := checkSpace(directory, estimatedSize, computeBackupReserve(home, directory, estimatedSize)); err != nil {
		return err
	}
	isNew := !pathExists(directory)
	if err := vfs.OS.MkdirAll(directory); err != nil {
		return err
	}
	lock, err := vfs.OS.LockDirectory(directory)
	if errors.Is(err, vfs.ErrLocked) {
		return err
	} else if err == nil { // Some network file systems cannot lock a directory.
		defer lock.Close()
	}
	if names, err := vfs.OS.List(directory); err != nil {
		return err
	} else if slices.ContainsFunc(names, func(name string) bool { return name != vfs.LostAndFoundName }) {
		return fmt.Errorf("backup directory %s is not empty", directory)
	}
	if err = writeFiles(); err != nil {
		if err = errors.Join(err, vfs.RemoveContents(vfs.OS, directory)); isNew {
			err = errors.Join(err, os.Remove(directory))
		}
	}
	return err
}

// resolveLinks returns the absolute form of path, with the symbolic links of its existing part resolved.
func resolveLinks(path string) string {
	path, _ = filepath.Abs(path) // Without a working directory, creating the backup fails.
	if resolved, err := filepath.EvalSymlinks(path); err == nil || path == filepath.Dir(path) {
		return resolved
	}
	return filepath.Join(resolveLinks(filepath.Dir(path)), filepath.Base(path))
}

type backupReceiver struct {
	decoder         *gob.Decoder
	header          backupHeader
	home, directory string
	reservedSize    int64
}

func (r *backupReceiver) receiveFiles() error {
	r.reservedSize = computeBackupReserve(r.home, r.directory, r.header.EstimatedSize)
	if err := vfs.OS.MkdirAll(config.BlocksDirectory(r.directory)); err != nil {
		return err
	}
	importer, err := state.OpenImporter(vfs.OS, config.StateDirectory(r.directory), state.Options{})
	if err != nil {
		return err
	}
	defer importer.Close()
	for importer.SetTarget(r.header.StateHeight, r.header.StateRoot); !importer.IsComplete(); {
		if err := r.receivePart(importer); err != nil {
			return err
		}
	}
	if err := errors.Join(importer.Finish(), vfs.OS.SyncDirectory(config.BlocksDirectory(r.directory))); err != nil {
		return err
	}
	return vfs.WriteFileAtomically(vfs.OS, config.GenesisPath(r.directory), r.header.Genesis)
}

func (r *backupReceiver) receivePart(importer *state.Importer) error {
	var part backupPart
	if err := r.decoder.Decode(&part); err != nil {
		return fmt.Errorf("receive the backup: %w", err)
	}
	// The node and other programs use the volume meanwhile.
	if err := checkSpace(r.directory, int64(len(part.Data)), r.reservedSize); err != nil {
		return err
	}
	if part.BlockFileName == "" {
		chunk, err := codec.Decode(part.Data, trie.ReadChunk)
		if err != nil {
			return err
		}
		return importer.AddChunk(chunk)
	}
	file, err := vfs.OS.Open(filepath.Join(config.BlocksDirectory(r.directory), filepath.Base(part.BlockFileName)), vfs.OpenOrCreate)
	if err != nil {
		return err
	}
	return errors.Join(vfs.WriteDurably(file, part.Data, part.Offset), file.Close())
}
