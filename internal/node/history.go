package node

import (
	"path/filepath"
	"slices"
	"time"

	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/internal/nodeinfo"
	"nerova.example/ledger/internal/operations/setup"
	"nerova.example/ledger/internal/platform/vfs"
	"nerova.example/ledger/internal/storage/blocklog"
	"nerova.example/ledger/internal/synchronization/history"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/account"
	"nerova.example/ledger/protocol/codec"
	"nerova.example/ledger/protocol/keyed"
	"nerova.example/ledger/protocol/record"
)

// pauseRetryDelay is the RetryAfter of a payment that is refused for lack of disk space.
const pauseRetryDelay = 5 * time.Second

// newRetainer completes settings from the node's home directory.
func newRetainer(options Options, key protocol.PublicKey, settings history.Config) (*history.Retainer, error) {
	settings.Self, settings.Logger = wire.ArchiveID{PublicKey: key}, options.Logger
	settings.Retention, settings.RetainedBlocks = nodeinfo.RetentionBudget, options.Config.History.RetainedBlocks
	if settings.ListVolumes == nil {
		settings.ListVolumes = func() ([]vfs.Volume, error) { return ListVolumes(options.Home) }
	}
	settings.ArchiveDirectory, settings.UnarchivedDirectory = options.Config.History.ArchiveDirectory, config.UnarchivedDirectory(options.Home)
	if settings.RetainedBlocks > 0 {
		settings.Retention = nodeinfo.RetentionFixed
	} else if options.Config.IsArchive() {
		descriptor, err := setup.LoadDescriptor(filepath.Join(options.Home, setup.DescriptorFileName))
		if err != nil {
			options.Logger.Warn("this archive counts for no operator until `nerova descriptor create` and a restart", "error", err)
		}
		settings.Retention, settings.Self.Operator = nodeinfo.RetentionArchive, descriptor.Operator
	}
	return history.NewRetainer(settings)
}

func newPrunedBlockReader(home string, log *blocklog.Log) func(height uint64) ([]byte, error) {
	return func(height uint64) ([]byte, error) {
		return blocklog.ReadPruned(log, config.UnarchivedDirectory(home), height, (*blocklog.Log).ReadEncodedBlock)
	}
}

func listWrittenDirectories(home string) []string {
	return []string{config.BlocksDirectory(home), config.StateDirectory(home), config.SignerDirectory(home)}
}

// ListVolumes returns each volume of the data directory once, that of the block log first.
func ListVolumes(home string) (volumes []vfs.Volume, err error) {
	for _, directory := range listWrittenDirectories(home) {
		volume, err := vfs.GetVolume(directory)
		if err != nil {
			return nil, err
		}
		if !slices.ContainsFunc(volumes, func(listed vfs.Volume) bool { return listed.Device == volume.Device }) {
			volumes = append(volumes, volume)
		}
	}
	return volumes, nil
}

// MeasureSpareSize implements statement.Source.
func (n *Node) MeasureSpareSize(directory string) (int64, error) {
	volume, err := vfs.GetVolume(directory)
	return n.network.retainer.ComputeSpareSize(volume), err
}

// isEmergencyOperation reports whether transaction cancels a payment, migrates an account for that, replaces signers, or freezes or pauses an asset.
func isEmergencyOperation(transaction *protocol.Transaction) bool {
	format := transaction.Format()
	if format.Kind == account.KindDelegated {
		_, format = account.ReadDelegatedPrefix(codec.NewReader(transaction.Payload()))
	}
	return slices.Contains([]protocol.Kind{keyed.KindCancel, record.KindMigrate, account.KindSetSigners, account.KindFreeze, account.KindPause}, format.Kind)
}

// reserveDiskSpace returns the refusal of a new transaction, or nil.
func (n *Node) reserveDiskSpace(transaction *protocol.Transaction) *protocol.Refusal {
	reason := n.network.retainer.ReservePayment(len(transaction.Bytes()))
	if reason == "" || (isEmergencyOperation(transaction) && n.network.retainer.HasEmergencySpace()) {
		return nil
	}
	return &protocol.Refusal{Code: protocol.RefusalOverloaded, Message: "payments are paused for lack of disk space: " + reason, RetryAfter: pauseRetryDelay}
}
