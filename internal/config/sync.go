package config

import (
	"errors"

	"nerova.example/ledger/protocol"
)

// defaultMinSnapshotGap is 14 hours of 1 s blocks, which replay within half an hour.
const defaultMinSnapshotGap = 50_000

// Sync configures how a node that is behind catches up.
type Sync struct {
	AllowSnapshots           bool          `toml:"allow_snapshots" comment:"false: never skip a block. With history.retained_blocks = 0 the node is an archive, which keeps every block.\nA repair still loads the state from peers."`
	MinSnapshotGap           uint64        `toml:"min_snapshot_gap" comment:"A gap of fewer blocks is never skipped while a peer holds them."`
	CheckpointHeight         uint64        `toml:"checkpoint_height" comment:"A recent height and the hash of its validator set, from 'nerova verify' on a trusted node or backup.\nAdd its block hash as checkpoint_block_hash. A history that lacks them is rejected. 0: trust only genesis."`
	CheckpointValidatorsHash protocol.Hash `toml:"checkpoint_validators_hash"`
	// Release 3 rejects the next two keys, so they are written only if they are set.
	CheckpointBlockHash    *protocol.Hash `toml:"checkpoint_block_hash,omitempty"`
	CheckpointCommonHeight uint64         `toml:"checkpoint_common_height,omitempty" comment:"The last height before a fork. Receipts up to it verify without a node."`
}

// History configures pruning.
type History struct {
	RetainedBlocks   uint64 `toml:"retained_blocks" comment:"Number of recent blocks to keep at least. Older ones are removed in whole files.\n0: use up to half of the volume's free space, and remove only blocks that archives of two operators hold."`
	ArchiveDirectory string `toml:"archive_directory" comment:"Directory to which the removed files are moved. Empty: delete them once archives of two operators hold them."`
}

// IsArchive reports whether the node may neither skip nor prune a block.
func (c *Config) IsArchive() bool { return !c.Sync.AllowSnapshots && c.History.RetainedBlocks == 0 }

// CanSkipBlocksAfter reports whether a node whose blocks end at height may skip those that no peer
// offers. An empty archive may, and backfills them if they become available.
func (s Sync) CanSkipBlocksAfter(height uint64) bool { return s.AllowSnapshots || height == 0 }

func (s Sync) validate() error {
	if (s.CheckpointHeight == 0) != (s.CheckpointValidatorsHash == protocol.Hash{}) {
		return errors.New("sync.checkpoint_height and sync.checkpoint_validators_hash must be set together")
	}
	if s.CheckpointBlockHash == nil && s.CheckpointCommonHeight > 0 {
		return errors.New("sync.checkpoint_common_height requires sync.checkpoint_block_hash")
	}
	if s.CheckpointBlockHash != nil && s.CheckpointCommonHeight >= s.CheckpointHeight {
		return errors.New("sync.checkpoint_block_hash requires a sync.checkpoint_height above sync.checkpoint_common_height")
	}
	return nil
}

func (h History) validate() error {
	if h.ArchiveDirectory != "" && h.RetainedBlocks == 0 {
		return errors.New("history.archive_directory requires history.retained_blocks above 0")
	}
	return nil
}
