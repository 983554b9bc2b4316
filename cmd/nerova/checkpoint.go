package main

import (
	"cmp"
	"errors"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"nerova.example/ledger/client"
	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/protocol"
)

// loadSyncSettings allows a home without a configuration, such as a backup.
func (f *networkFlags) loadSyncSettings() (config.Sync, error) {
	if f.home == "" {
		return config.Sync{}, nil
	}
	settings, err := config.Load(f.home)
	if errors.Is(err, os.ErrNotExist) {
		return config.Sync{}, nil
	} else if err != nil {
		return config.Sync{}, err
	}
	return settings.Sync, nil
}

// loadTrustedBlock returns nil if neither the flag, the environment nor the home names a block.
func (f *networkFlags) loadTrustedBlock() (*client.TrustedBlock, error) {
	if text := cmp.Or(f.checkpoint, os.Getenv("NEROVA_CHECKPOINT")); text != "" {
		trusted, err := client.ParseTrustedBlock(text)
		if err != nil {
			return nil, newUsageError("%w", err)
		}
		return trusted, nil
	}
	sync, err := f.loadSyncSettings()
	if sync.CheckpointBlockHash == nil {
		return nil, err
	}
	return &client.TrustedBlock{Height: sync.CheckpointHeight, Hash: *sync.CheckpointBlockHash, CommonHeight: sync.CheckpointCommonHeight}, nil
}

// ancestryChecker compares stored receipts with the checkpoint. It contacts a node only for a
// height that the checkpoint alone does not decide.
type ancestryChecker struct {
	network *networkFlags
	trusted *client.TrustedBlock
	// unnamedHeight is the height of a checkpoint that lacks its block hash, or zero.
	unnamedHeight uint64
	ledger        *client.Client
	// acceptedHash is the last block that a node confirmed. Consecutive receipts often share it.
	acceptedHash                 protocol.Hash
	hasProbedNode, isNodeCurrent bool
}

func (f *networkFlags) newAncestryChecker() (*ancestryChecker, error) {
	trusted, err := f.loadTrustedBlock()
	if trusted != nil || err != nil {
		return &ancestryChecker{network: f, trusted: trusted}, err
	}
	sync, err := f.loadSyncSettings()
	return &ancestryChecker{unnamedHeight: sync.CheckpointHeight}, err
}

func (a *ancestryChecker) checkHeader(command *cobra.Command, header protocol.Header) (err error) {
	if header.Height <= a.unnamedHeight {
		return fmt.Errorf("the receipt has height %d, and the checkpoint at height %d names no block: "+
			"set sync.checkpoint_block_hash, or use only --genesis if the network never forked", header.Height, a.unnamedHeight)
	} else if a.trusted == nil || header.ComputeHash() == a.acceptedHash {
		return nil
	}
	if header.Height > a.trusted.Height {
		if !a.hasCurrentNode(command) {
			return nil
		}
	} else if err = a.trusted.CheckHeader(header); !errors.Is(err, client.ErrAncestryUnknown) {
		return err
	} else if !a.hasNodeFlag() {
		return fmt.Errorf("%w; name a node that holds them with --node", err)
	} else if err = a.openClient(); err != nil {
		return err
	}
	if err = a.ledger.CheckAncestry(command.Context(), header); err == nil {
		a.acceptedHash = header.ComputeHash()
	}
	return err
}

func (a *ancestryChecker) hasNodeFlag() bool { return len(a.network.nodes) > 0 || a.network.home != "" }

func (a *ancestryChecker) openClient() (err error) {
	if a.ledger == nil {
		a.ledger, err = a.network.openClient()
	}
	return err
}

// hasCurrentNode asks once. Without a node, a receipt above the checkpoint verifies by its certificate alone.
func (a *ancestryChecker) hasCurrentNode(command *cobra.Command) bool {
	if a.hasNodeFlag() && !a.hasProbedNode {
		err := a.openClient()
		if err == nil {
			_, _, err = a.ledger.GetState(command.Context(), protocol.Hash{})
		}
		if a.hasProbedNode, a.isNodeCurrent = true, err == nil; !a.isNodeCurrent {
			printWarning(command, "the receipts above the checkpoint are not compared with a node: "+err.Error())
		}
	}
	return a.isNodeCurrent
}

func (a *ancestryChecker) close() {
	if a.ledger != nil {
		a.ledger.Close()
	}
}
