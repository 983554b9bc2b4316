package datadir

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"golang.org/x/time/rate"

	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/internal/ledger/genesis"
	"nerova.example/ledger/internal/platform/vfs"
)

// Restore copies a backup into the home directory of a stopped node, verifies the
// copy and then activates it. It renames the previous state and blocks, and
// keeps the signing record.
func Restore(ctx context.Context, backupDirectory, home string) (Summary, error) {
	keySigner, key, err := openSigner(home)
	if err != nil {
		return Summary{}, err
	}
	defer keySigner.Close()
	staging := filepath.Join(config.DataDirectory(home), "restore"+vfs.TemporarySuffix)
	defer os.RemoveAll(staging)
	if err := stageBackup(ctx, backupDirectory, home, staging); err != nil {
		return Summary{}, err
	}
	var verifier logVerifier
	summary, err := verifier.verifyHome(ctx, staging)
	if err != nil {
		return Summary{}, fmt.Errorf("backup %s is invalid: %w", backupDirectory, err)
	}
	if err := verifier.history.RecordSkippedCertificates(keySigner, key, 1, summary.Height); err != nil {
		return Summary{}, err
	}
	// A crash between these steps leaves a node without state, which it recovers unattended.
	if err := renameWithTimestamp(config.StateDirectory(home), config.BlocksDirectory(home), config.DivergencePath(home)); err != nil {
		return Summary{}, err
	}
	for _, getDirectory := range []func(string) string{config.BlocksDirectory, config.StateDirectory} {
		if err := renameDurably(getDirectory(staging), getDirectory(home)); err != nil {
			return Summary{}, err
		}
	}
	return summary, RemoveSnapshotRequest(home)
}

func stageBackup(ctx context.Context, backupDirectory, home, staging string) error {
	expected, err := genesis.Load(config.GenesisPath(home))
	if err != nil {
		return err
	}
	actual, err := genesis.Load(config.GenesisPath(backupDirectory))
	if err != nil {
		return fmt.Errorf("%s is not a complete backup: %w", backupDirectory, err)
	}
	if actual.Hash() != expected.Hash() {
		return fmt.Errorf("backup %s belongs to network %s, expected %s", backupDirectory, actual.Hash(), expected.Hash())
	}
	if err := os.RemoveAll(staging); err != nil {
		return err
	}
	for _, getDirectory := range []func(string) string{config.BlocksDirectory, config.StateDirectory} {
		if err := copyDirectory(ctx, getDirectory(backupDirectory), getDirectory(staging)); err != nil {
			return err
		}
	}
	return expected.Save(config.GenesisPath(staging))
}

func copyDirectory(ctx context.Context, source, destination string) error {
	entries, err := os.ReadDir(source)
	if err := errors.Join(err, vfs.OS.MkdirAll(destination)); err != nil {
		return err
	}
	for _, entry := range entries {
		info, err := entry.Info()
		if err != nil {
			return err
		}
		if err := copyFile(ctx, filepath.Join(source, entry.Name()), destination, info.Size(), rate.NewLimiter(rate.Inf, 0)); err != nil {
			return err
		}
	}
	return nil
}
