package node

import (
	"errors"
	"fmt"

	"nerova.example/ledger/internal/blocklog"
	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/internal/genesis"
	"nerova.example/ledger/internal/keyfile"
	"nerova.example/ledger/internal/signer"
	"nerova.example/ledger/internal/vfs"
	"nerova.example/ledger/protocol"
)

// OverrideFence lets the stopped validator of home sign again, although its
// signing record may lack votes. It refuses a validator that is not fenced,
// because the override would disable the check at its next start.
func OverrideFence(home string) (protocol.PublicKey, error) {
	key, err := keyfile.Load(config.KeyPath(home))
	if err != nil {
		return protocol.PublicKey{}, err
	}
	document, err := genesis.Load(config.GenesisPath(home))
	if err != nil {
		return key.PublicKey(), err
	}
	opened, err := signer.Open(vfs.OS, config.SignerDirectory(home), key, document.Hash())
	if errors.Is(err, vfs.ErrLocked) {
		return key.PublicKey(), fmt.Errorf("stop the node first: %w", err)
	} else if err != nil {
		return key.PublicKey(), err
	}
	if err = requireFence(home, opened); err == nil {
		err = opened.OverrideFence()
	}
	return key.PublicKey(), errors.Join(err, opened.Close())
}

func requireFence(home string, opened *signer.Signer) error {
	record := opened.Record()
	if !opened.HasRecord() || record.IsStale {
		return nil
	}
	log, err := blocklog.Open(vfs.OS, config.BlocksDirectory(home), blocklog.Options{})
	if err != nil {
		return err
	}
	if log.Height() >= record.FenceHeight {
		err = fmt.Errorf("the validator in %s is not fenced; after a restore, start the node once and read its status", home)
	}
	return errors.Join(err, log.Close())
}
