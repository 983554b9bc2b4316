package datadir

import (
	"cmp"
	"errors"
	"fmt"

	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/internal/operations/remotesigner"
	"nerova.example/ledger/internal/platform/vfs"
	"nerova.example/ledger/internal/storage/blocklog"
	"nerova.example/ledger/internal/storage/bodies"
	"nerova.example/ledger/internal/storage/signer"
	"nerova.example/ledger/protocol"
)

// OverrideFence lets the stopped validator of home sign again, although its
// signing record may lack votes.
func OverrideFence(home string) (protocol.PublicKey, error) {
	if remotesigner.HasCredential(home) {
		return checkRemoteOverride(home)
	}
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
	if remotesigner.HasCredential(home) {
		return abandonBlocksAfterSigner(home, lastHeight)
	} else if remotesigner.IsSignerHome(home) {
		return editSigningRecord(home, func(opened *signer.Signer) error {
			if err := checkCommitAfter(opened, home, lastHeight); err != nil {
				return err
			}
			return opened.DiscardVotes()
		})
	}
	return editSigningRecord(home, func(opened *signer.Signer) error { return abandonBlocks(opened, home, lastHeight) })
}

func abandonBlocks(opened *signer.Signer, home string, lastHeight uint64) error {
	// A record that keeps its lock needs the locked body, so a refusal must precede every change.
	if err := cmp.Or(checkLogHeight(home, lastHeight), checkCommitAfter(opened, home, lastHeight), opened.CheckDiscardVotes()); err != nil {
		return err
	} else if err := discardAbandonedBlocks(home, lastHeight); err != nil {
		return err
	}
	return opened.DiscardVotes()
}

func checkLogHeight(home string, expected uint64) error {
	height, err := readLogHeight(home)
	if err == nil && height != expected {
		return fmt.Errorf("the blocks in %s end at height %d, not %d", home, height, expected)
	}
	return err
}

func checkCommitAfter(opened *signer.Signer, home string, height uint64) error {
	if !opened.ShowsCommitAfter(height) {
		return fmt.Errorf("the signing record in %s shows no committed block after height %d", home, height)
	}
	return nil
}

func discardAbandonedBlocks(home string, lastHeight uint64) error {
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
	return nil
}

// PrepareMove returns the destination ID of the copy in home, for BeginMove.
func PrepareMove(home string) (destinationID string, err error) {
	if remotesigner.HasCredential(home) {
		_, err = moveWithoutRecord(home, recordlessMoveCode)
		return recordlessMoveCode, err
	}
	_, err = editSigningRecord(home, func(opened *signer.Signer) (err error) {
		destinationID, err = opened.PrepareMove()
		return err
	})
	return destinationID, err
}

// BeginMove retires the signing record of the stopped node in home, and returns the code for FinishMove.
func BeginMove(home, destinationID string) (code string, err error) {
	if remotesigner.HasCredential(home) {
		_, err = moveWithoutRecord(home, destinationID)
		return recordlessMoveCode, err
	}
	_, err = editSigningRecord(home, func(opened *signer.Signer) (err error) {
		code, err = opened.BeginMove(destinationID)
		return err
	})
	return code, err
}

// FinishMove lets the copy for which BeginMove returned code sign without a fence.
func FinishMove(home, code string) (protocol.PublicKey, error) {
	if remotesigner.HasCredential(home) {
		return moveWithoutRecord(home, code)
	}
	return editSigningRecord(home, func(opened *signer.Signer) error { return opened.FinishMove(code) })
}

func editSigningRecord(home string, edit func(*signer.Signer) error) (protocol.PublicKey, error) {
	openRecord := openNodeRecord
	if remotesigner.IsSignerHome(home) {
		openRecord = remotesigner.OpenRecord
	}
	opened, publicKey, err := openRecord(home)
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
