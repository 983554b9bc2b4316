package datadir

import (
	"errors"
	"fmt"

	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/internal/platform/vfs"
	"nerova.example/ledger/internal/storage/blocklog"
	"nerova.example/ledger/internal/storage/signer"
	"nerova.example/ledger/protocol"
)

// OverrideFence lets the stopped validator of home sign again, although its
// signing record may lack votes. It refuses a validator that is not fenced,
// because the override would disable the check at its next start.
func OverrideFence(home string) (protocol.PublicKey, error) {
	opened, publicKey, err := openSigner(home)
	if err != nil {
		return publicKey, err
	}
	if err = requireFence(home, opened); err == nil {
		err = opened.OverrideFence()
	}
	return publicKey, errors.Join(err, opened.Close())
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
