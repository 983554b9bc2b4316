package datadir

import (
	"errors"
	"fmt"

	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/internal/platform/privilege"
	"nerova.example/ledger/internal/platform/vfs"
	"nerova.example/ledger/internal/storage/blocklog"
	"nerova.example/ledger/protocol"
)

var errAbandonedChain = errors.New("holds an abandoned or forged chain")

// findStoredHeader returns the header at height, or the last one of a shorter log. It returns nil if
// that header is unreadable: a restore also replaces damaged logs, and verifies its result separately.
func findStoredHeader(home string, height uint64) *protocol.Header {
	log, err := blocklog.Open(vfs.OS, config.BlocksDirectory(home), blocklog.Options{ReadOnly: true, ForRepair: true})
	if err != nil {
		return nil
	}
	defer log.Close()
	certified, err := log.ReadHeader(min(height, log.Height()))
	if err != nil {
		return nil
	}
	return &certified.Header
}

func contradictsCheckpoint(header *protocol.Header, settings config.Sync) bool {
	if header == nil || header.Height != settings.CheckpointHeight {
		return false
	}
	return header.ValidatorsHash != settings.CheckpointValidatorsHash ||
		(settings.CheckpointBlockHash != nil && header.ComputeHash() != *settings.CheckpointBlockHash)
}

// compareBackupWithCheckpoint compares a backup that ends below the checkpoint with the log of home,
// if that holds the checkpoint's block. Otherwise only the node's peers can refute such a backup.
func (p *restorePlan) compareBackupWithCheckpoint() error {
	settings, err := config.Load(p.home)
	if err != nil || settings.Sync.CheckpointHeight == 0 {
		return err
	}
	height, blockHash := settings.Sync.CheckpointHeight, settings.Sync.CheckpointBlockHash
	actual, err := privilege.LoadAsCaller(func(path string) (*protocol.Header, error) { return findStoredHeader(path, height), nil }, p.backupDirectory)
	if err != nil || actual == nil {
		return err
	}
	isAbandoned := contradictsCheckpoint(actual, settings.Sync)
	if own := findStoredHeader(p.home, height); own != nil && blockHash != nil && own.ComputeHash() == *blockHash {
		ancestor := findStoredHeader(p.home, actual.Height)
		isAbandoned = isAbandoned || (ancestor != nil && ancestor.ComputeHash() != actual.ComputeHash())
	}
	if isAbandoned {
		return fmt.Errorf("backup %s %w: its block %s at height %d contradicts the checkpoint of height %d in %s",
			p.backupDirectory, errAbandonedChain, actual.ComputeHash(), actual.Height, height, config.FilePath(p.home))
	}
	return nil
}

// computeLastKeptHeight returns how far a restore keeps the log of an archive, which ends at lastHeight.
// Blocks after a fork are kept only if they reach the checkpoint and do not contradict it.
func computeLastKeptHeight(home string, lastHeight uint64, settings config.Sync) uint64 {
	isUndecided := settings.CheckpointCommonHeight > 0 && lastHeight < settings.CheckpointHeight
	if isUndecided || (settings.CheckpointHeight > 0 && contradictsCheckpoint(findStoredHeader(home, settings.CheckpointHeight), settings)) {
		return min(lastHeight, settings.CheckpointCommonHeight)
	}
	return lastHeight
}
