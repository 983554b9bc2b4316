package datadir

import (
	"errors"
	"fmt"

	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/internal/platform/vfs"
	"nerova.example/ledger/internal/storage/blocklog"
	"nerova.example/ledger/internal/storage/bodies"
	"nerova.example/ledger/internal/storage/signer"
	"nerova.example/ledger/protocol"
)

// OverrideFence lets the stopped validator of home sign again, although its
// signing record may lack votes.
func OverrideFence(home string) (protocol.PublicKey, error) {
	return editSigningRecord(home, func(opened *signer.Signer) error {
		if err := opened.CheckOverride(signer.BlockLog{Home: home, ReadHeight: func() (uint64, error) { return readLogHeight(home) }}); err != nil {
			return err
		}
		return opened.OverrideFence()
	})
}

// AbandonBlocks lets the stopped validator of home sign the heights after lastHeight again. It
// requires that the block log ends at lastHeight, and that the signer shows a later block.
func AbandonBlocks(home string, lastHeight uint64) (protocol.PublicKey, error) {
	return editSigningRecord(home, func(opened *signer.Signer) error { return abandonBlocks(opened, home, lastHeight) })
}

func abandonBlocks(opened *signer.Signer, home string, lastHeight uint64) error {
	switch height, err := readLogHeight(home); {
	case err != nil:
		return err
	case height != lastHeight:
		return fmt.Errorf("the blocks in %s end at height %d, not %d", home, height, lastHeight)
	case !opened.ShowsCommitAfter(lastHeight):
		return fmt.Errorf("the signing record in %s shows no committed block after height %d", home, lastHeight)
	}
	// A record that keeps its lock needs the locked body, so a refusal must precede every change.
	if err := opened.CheckDiscardVotes(); err != nil {
		return err
	}
	if err := moveAbandonedFiles(home, lastHeight); err != nil {
		return err
	}
	store, err := bodies.Open(vfs.OS, config.SignerDirectory(home), 0)
	if err == nil {
		err = store.DiscardBlocks()
	}
	if err != nil {
		return fmt.Errorf("discard block bodies: %w", err)
	}
	return opened.DiscardVotes()
}

// PrepareMove returns the destination ID of the copy in home, for BeginMove.
func PrepareMove(home string) (destinationID string, err error) {
	_, err = editSigningRecord(home, func(opened *signer.Signer) (err error) {
		destinationID, err = opened.PrepareMove()
		return err
	})
	return destinationID, err
}

// BeginMove retires the signing record of the stopped node in home, and returns the code for FinishMove.
func BeginMove(home, destinationID string) (code string, err error) {
	_, err = editSigningRecord(home, func(opened *signer.Signer) (err error) {
		code, err = opened.BeginMove(destinationID)
		return err
	})
	return code, err
}

// FinishMove lets the copy for which BeginMove returned code sign without a fence.
func FinishMove(home, code string) (protocol.PublicKey, error) {
	return editSigningRecord(home, func(opened *signer.Signer) error { return opened.FinishMove(code) })
}

func editSigningRecord(home string, edit func(*signer.Signer) error) (protocol.PublicKey, error) {
	opened, publicKey, err := openSigner(home)
	if err != nil {
		return publicKey, err
	}
	return publicKey, errors.Join(edit(opened), opened.Close())
}

func readLogHeight(home string) (uint64, error) {
	log, err := blocklog.Open(vfs.OS, config.BlocksDirectory(home), blocklog.Options{})
	if err != nil {
		return 0, err
	}
	return log.Height(), log.Close()
}
