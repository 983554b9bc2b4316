package datadir

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/internal/platform/privilege"
	"nerova.example/ledger/internal/platform/vfs"
	"nerova.example/ledger/internal/storage/blocklog"
	"nerova.example/ledger/protocol"
)

// A restore leaves restoreReservePercent of each volume free, or maxRestoreReserve
// if that is less, so that the node can start.
const (
	restoreReservePercent = 5
	maxRestoreReserve     = 1 << 30
)

// restorePlan lists the files that a restore stages.
type restorePlan struct {
	RestoreOptions
	backupDirectory, home string
	files                 []restoredFile
	// joinsLogs keeps the blocks of both logs. keepsBlocks then stages that of home instead of that of the backup.
	joinsLogs, keepsBlocks bool
	// backupRange, stagedRange and appendedSize, in bytes, are set if joinsLogs is.
	backupRange, stagedRange BlockRange
	appendedSize             int64
	// lastKeptHeight is the last block of home that the joined log may hold.
	lastKeptHeight uint64
	// history holds the verified transitions of the joined log.
	history protocol.TransitionChain
}

type restoredFile struct {
	sourcePath string
	// store is the directory of home that receives the file.
	store string
	// parentName is the subdirectory of store that holds the file, if any.
	parentName string
	size       int64
	// isLinked means that store holds an equal file, which needs no second copy.
	isLinked bool
}

func (f restoredFile) getPath(subdirectory string) string {
	return filepath.Join(f.store, subdirectory, f.parentName, filepath.Base(f.sourcePath))
}

func (p *restorePlan) addFiles(ctx context.Context) error {
	sources := listRestoredStores(p.backupDirectory)
	for storeIndex, store := range listRestoredStores(p.home) {
		isKept := p.keepsBlocks && store == config.BlocksDirectory(p.home)
		if isKept {
			sources[storeIndex] = store
		}
		names, err := listStoreFiles(sources[storeIndex])
		if err != nil {
			return err
		}
		for index, name := range names {
			file := restoredFile{sourcePath: filepath.Join(sources[storeIndex], name), store: store}
			source, err := os.Stat(file.sourcePath)
			if err != nil {
				return err
			}
			// The node appends to the last block file, which must not change the previous files.
			if file.size = source.Size(); isBlockFileName(name) && slices.ContainsFunc(names[index+1:], isBlockFileName) {
				p.Progress.report("comparing blocks", float64(index)/float64(len(names)))
				file.isLinked = isKept || (ctx.Err() == nil && blocklog.AreFilesEqual(vfs.OS, file.sourcePath, file.getPath("")))
			}
			p.files = append(p.files, file)
		}
	}
	return errors.Join(p.addUnarchivedFiles(), ctx.Err())
}

func isBlockFileName(name string) bool { return filepath.Ext(name) == ".blocks" }

// listDestinations returns the directories that receive files. Each may be on its own volume.
func (p *restorePlan) listDestinations() []string {
	if directory := config.UnarchivedDirectory(p.home); p.sumCopiedSize(directory) > 0 {
		return append(listRestoredStores(p.home), directory)
	}
	return listRestoredStores(p.home)
}

// sumCopiedSize covers the files of stores, without their subdirectories.
func (p *restorePlan) sumCopiedSize(stores ...string) (size int64) {
	for _, file := range p.files {
		if !file.isLinked && slices.Contains(stores, filepath.Join(file.store, file.parentName)) {
			size += file.size
		}
	}
	return size
}

// sumRequiredSize covers the copies in store and the blocks that are appended to them.
func (p *restorePlan) sumRequiredSize(store string) int64 {
	if store == config.BlocksDirectory(p.home) {
		return p.sumCopiedSize(store) + p.appendedSize
	}
	return p.sumCopiedSize(store)
}

// ensureDiskSpace checks that the copies fit their volumes, and then deletes the state if it may.
func (p *restorePlan) ensureDiskSpace(ctx context.Context) error {
	stateDirectory, sizeByDevice := config.StateDirectory(p.home), map[uint64]int64{}
	for _, store := range p.listDestinations() {
		volume, err := vfs.GetVolume(store)
		if err != nil {
			return err
		}
		if sizeByDevice[volume.Device] += p.sumRequiredSize(store); p.DeletesState && store == stateDirectory {
			deletedSize, _ := measureStore(store) // A missing directory frees nothing.
			sizeByDevice[volume.Device] -= deletedSize
		}
		if err := checkSpace(store, sizeByDevice[volume.Device], min(volume.TotalSize/100*restoreReservePercent, maxRestoreReserve)); err != nil {
			return fmt.Errorf("%w; the previous blocks are kept, and without --delete-state the previous state too", err)
		}
	}
	if !p.DeletesState || !pathExists(stateDirectory) {
		return nil
	}
	if resolveLinks(stateDirectory) == resolveLinks(config.StateDirectory(p.backupDirectory)) {
		return fmt.Errorf("%s is the state of the backup itself", stateDirectory)
	}
	backup, err := privilege.LoadAsCaller(func(path string) (Summary, error) { return VerifyWithProgress(ctx, path, p.Progress) }, p.backupDirectory)
	if err != nil {
		return fmt.Errorf("verify backup %s: %w", p.backupDirectory, err)
	}
	if err := p.verifyKeptBlocks(ctx, backup.StateHeight); err != nil {
		return err
	}
	if err := privilege.RunAsCaller(p.checkFilesReadable); err != nil {
		return err
	}
	// The manifest is the first name, so a node that starts after a crash finds no state.
	names, err := listStoreFiles(stateDirectory)
	for index := 0; index < len(names) && err == nil; index++ {
		err = errors.Join(os.Remove(filepath.Join(stateDirectory, names[index])), vfs.OS.SyncDirectory(stateDirectory))
	}
	return err
}

// checkFilesReadable includes the files that verification ignores.
func (p *restorePlan) checkFilesReadable() error {
	for _, file := range p.files {
		if _, err := computeFileDigest(file.sourcePath, file.size); err != nil {
			return err
		}
	}
	return nil
}

// stageFiles puts each store into a subdirectory of its destination. Symbolic links
// join those into the staging home.
func (p *restorePlan) stageFiles(ctx context.Context) error {
	home, err := filepath.Abs(p.home)
	if err != nil {
		return err
	}
	staging, stores := getStagingHome(home), listRestoredStores(home)
	err = vfs.OS.MkdirAll(config.DataDirectory(staging))
	for index, link := range listRestoredStores(staging) {
		if staged := filepath.Join(stores[index], stagedName); err == nil {
			err = errors.Join(os.Symlink(staged, link), vfs.OS.MkdirAll(staged))
		}
	}
	if err == nil && slices.ContainsFunc(p.files, func(file restoredFile) bool { return file.parentName == config.UnarchivedName }) {
		// An earlier release does not remove this directory after an interrupted restore.
		staged := filepath.Join(config.UnarchivedDirectory(home), stagedName)
		err = errors.Join(os.RemoveAll(staged), vfs.OS.MkdirAll(staged), os.Symlink(staged, config.UnarchivedDirectory(staging)))
	}
	if err == nil {
		err = p.copyFiles(ctx)
	}
	if err == nil && p.joinsLogs {
		err = p.extendStagedLog(ctx)
	}
	if err != nil {
		return err
	}
	for _, store := range stores {
		err = errors.Join(err, vfs.OS.SyncDirectory(filepath.Join(store, stagedName)))
	}
	return errors.Join(err, os.Symlink(config.GenesisPath(home), config.GenesisPath(staging)))
}

func (p *restorePlan) copyFiles(ctx context.Context) (err error) {
	copiedSize, totalSize := 0, p.sumCopiedSize(p.listDestinations()...)
	for _, file := range p.files {
		if file.isLinked {
			err = os.Link(file.getPath(""), file.getPath(stagedName))
		} else {
			err = file.copyToStore(func(size int) error {
				copiedSize += size
				p.Progress.report("copying files", float64(copiedSize)/float64(totalSize))
				return ctx.Err()
			})
		}
		if err != nil {
			return fmt.Errorf("copy %s: %w", file.sourcePath, err)
		}
	}
	return nil
}

func (f restoredFile) copyToStore(recordStep func(size int) error) error {
	source, err := privilege.LoadAsCaller(func(path string) (vfs.File, error) { return vfs.OS.Open(path, vfs.ReadOnly) }, f.sourcePath)
	if err != nil {
		return err
	}
	defer source.Close()
	return copyInSteps(source, f.size, f.getPath(stagedName), recordStep)
}

func copyInSteps(source vfs.File, size int64, destinationPath string, recordStep func(size int) error) error {
	destination, err := vfs.OS.Open(destinationPath, vfs.CreateOrTruncate)
	if err != nil {
		return err
	}
	return errors.Join(readInSteps(source, size, func(data []byte, offset int64) error {
		return errors.Join(recordStep(len(data)), vfs.WriteDurably(destination, data, offset))
	}), destination.Close())
}
