package datadir

import (
	"bytes"
	"cmp"
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/internal/platform/vfs"
	"nerova.example/ledger/internal/storage/state"
	"nerova.example/ledger/protocol/codec"
	"nerova.example/ledger/protocol/trie"
)

// ErrOnlyFullBackups means that the running node cannot serve a Backup that is not full.
var ErrOnlyFullBackups = errors.New("the node runs a release before 5, which makes only full backups")

// Backup describes a copy of the node in Home. The copy has the layout of a home directory,
// without the key and the signing record: a restored record would be outdated.
type Backup struct {
	// Directory must be empty or missing, and is so again after an error.
	Home, Directory string
	// BaseDirectory, if set, is an earlier backup whose unchanged files are linked instead of copied.
	BaseDirectory string
	// ReusesState also links the state of BaseDirectory.
	ReusesState bool
	// IsStateOnly omits the blocks that a node does not need to start.
	IsStateOnly bool
	Progress    ProgressFunc
}

// IsFull reports whether the backup copies everything.
func (b Backup) IsFull() bool { return b.BaseDirectory == "" && !b.IsStateOnly }

// Receive stores what SendBackup answers to the requests that it passes to openStream, and returns
// the height of the node's state. genesis.json is written last.
func (b Backup) Receive(ctx context.Context, openStream func(request io.Reader) (io.Reader, error)) (height uint64, err error) {
	r := backupReceiver{Backup: b, openStream: openStream}
	r.request = backupRequest{IsPreliminary: true, OmitsState: b.ReusesState, OmitsOlderBlocks: b.IsStateOnly}
	if b.BaseDirectory != "" {
		if err := checkNetwork(b.BaseDirectory, b.Home); err != nil {
			return 0, err
		} else if !isBackup(b.BaseDirectory) {
			return 0, fmt.Errorf("base %s is the home of a node, which modifies its files; name an earlier backup", b.BaseDirectory)
		}
		if r.request.KnownFiles, err = computeIntactFileDigests(config.BlocksDirectory(b.BaseDirectory), b.Progress); err != nil {
			return 0, err
		}
	}
	if err := r.sendRequest(); err != nil {
		return 0, err
	} else if !r.header.HasReadRequest && !b.IsFull() {
		return 0, ErrOnlyFullBackups
	}
	r.header.EstimatedSize += b.estimateUnarchivedSize()
	err = fillBackupDirectory(b.Home, b.Directory, r.header.EstimatedSize, func() error { return r.receiveFiles(ctx) })
	return r.header.StateHeight, err
}

type backupReceiver struct {
	Backup
	openStream   func(request io.Reader) (io.Reader, error)
	reservedSize int64

	// The following fields describe the current stream.
	request            backupRequest
	decoder            *gob.Decoder
	header             backupHeader
	receivedBlocksSize int64
}

func (r *backupReceiver) sendRequest() error {
	var encoded bytes.Buffer
	if err := gob.NewEncoder(&encoded).Encode(r.request); err != nil {
		return err
	}
	stream, err := r.openStream(&encoded)
	if err != nil {
		return err
	}
	r.decoder, r.header, r.receivedBlocksSize = gob.NewDecoder(stream), backupHeader{}, 0
	if err := r.decoder.Decode(&r.header); err != nil {
		return fmt.Errorf("receive the backup: %w", err)
	}
	return nil
}

func (r *backupReceiver) receiveFiles(ctx context.Context) error {
	r.reservedSize = computeBackupReserve(r.Home, r.Directory, r.header.EstimatedSize)
	steps := []func() error{func() error { return vfs.OS.MkdirAll(config.BlocksDirectory(r.Directory)) }}
	if r.header.HasReadRequest {
		steps = append(steps, r.linkKnownBlocks, r.receiveBlocks, r.requestChanges)
	}
	if r.ReusesState {
		steps = append(steps, r.receiveBlocks, r.checkBaseState, r.linkState)
	} else {
		steps = append(steps, r.receiveBlocksAndState)
	}
	steps = append(steps, func() error { return r.copyUnarchivedFiles(ctx, r.reservedSize) })
	for _, runStep := range steps {
		if err := runStep(); err != nil {
			return err
		}
	}
	if err := vfs.OS.SyncDirectory(config.BlocksDirectory(r.Directory)); err != nil {
		return err
	}
	if err := r.verifyAndWriteManifest(ctx); err != nil {
		return err
	}
	return vfs.WriteFileAtomically(vfs.OS, config.GenesisPath(r.Directory), r.header.Genesis)
}

func (r *backupReceiver) linkKnownBlocks() error {
	var names []string
	for name, digest := range r.request.KnownFiles {
		if r.header.BlockFiles[name] == digest {
			names = append(names, name)
		}
	}
	return linkFiles(config.BlocksDirectory(r.BaseDirectory), config.BlocksDirectory(r.Directory), names)
}

func (r *backupReceiver) linkState() error {
	names, err := listStoreFiles(config.StateDirectory(r.BaseDirectory))
	return errors.Join(err, linkFiles(config.StateDirectory(r.BaseDirectory), config.StateDirectory(r.Directory), names))
}

func linkFiles(source, destination string, names []string) error {
	if err := vfs.OS.MkdirAll(destination); err != nil {
		return err
	}
	for _, name := range names {
		if err := os.Link(filepath.Join(source, name), filepath.Join(destination, name)); err != nil {
			return fmt.Errorf("a backup and its base must be on one file system with hard links: %w", err)
		}
	}
	return vfs.OS.SyncDirectory(destination)
}

// checkBaseState checks that the received blocks continue the state of the base.
func (r *backupReceiver) checkBaseState() error {
	store, err := state.Open(vfs.OS, config.StateDirectory(r.BaseDirectory), state.Options{ReadOnly: true})
	if err != nil {
		return err
	}
	defer store.Close()
	view := store.AcquireView()
	defer view.Release()
	var verifier logVerifier
	if err := verifier.openLog(config.GenesisPath(r.BaseDirectory), r.Directory); err != nil {
		return err
	}
	defer verifier.log.Close()
	if err := verifier.verifyStateRoot(state.Summary{Height: view.Height(), Root: view.Root()}); err != nil {
		return fmt.Errorf("the node's blocks do not continue the state of %s, so copy the state too: %w", r.BaseDirectory, err)
	}
	return nil
}

// requestChanges opens the final stream, and removes the files that it replaces or no longer lists.
func (r *backupReceiver) requestChanges() (err error) {
	directory := config.BlocksDirectory(r.Directory)
	if r.request.KnownFiles, err = computeFileDigests(directory); err != nil {
		return err
	}
	r.request.IsPreliminary = false
	if err := r.sendRequest(); err != nil {
		return err
	}
	for name, digest := range r.request.KnownFiles {
		if r.header.BlockFiles[name] != digest {
			err = errors.Join(err, os.Remove(filepath.Join(directory, name)))
		}
	}
	return err
}

func (r *backupReceiver) receiveBlocks() error {
	for {
		if part, err := r.receivePart(); err != nil || part.IsEnd {
			return err
		}
	}
}

func (r *backupReceiver) receiveBlocksAndState() error {
	importer, err := state.OpenImporter(vfs.OS, config.StateDirectory(r.Directory), state.Options{})
	if err != nil {
		return err
	}
	defer importer.Close()
	for importer.SetTarget(r.header.StateHeight, r.header.StateRoot); !importer.IsComplete(); {
		part, err := r.receivePart()
		if err != nil {
			return err
		} else if part.BlockFileName != "" {
			continue
		}
		chunk, err := codec.Decode(part.Data, trie.ReadChunk)
		if err != nil {
			return err
		}
		if err := importer.AddChunk(chunk); err != nil {
			return err
		}
		r.Progress.report("copying the state", importer.GetProgress())
	}
	return importer.Finish()
}

// receivePart stores the part if it belongs to a block file.
func (r *backupReceiver) receivePart() (part backupPart, err error) {
	if err := r.decoder.Decode(&part); err != nil {
		return part, fmt.Errorf("receive the backup: %w", err)
	}
	// The node and other programs use the volume meanwhile.
	if err := checkSpace(r.Directory, int64(len(part.Data)), r.reservedSize); err != nil || part.BlockFileName == "" {
		return part, err
	}
	file, err := vfs.OS.Open(filepath.Join(config.BlocksDirectory(r.Directory), filepath.Base(part.BlockFileName)), vfs.OpenOrCreate)
	if err != nil {
		return part, err
	}
	r.receivedBlocksSize += int64(len(part.Data))
	r.Progress.report("copying blocks", float64(r.receivedBlocksSize)/float64(cmp.Or(r.header.BlocksSize, r.header.EstimatedSize)))
	return part, errors.Join(vfs.WriteDurably(file, part.Data, part.Offset), file.Close())
}
