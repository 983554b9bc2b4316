package setup

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/internal/ledger/genesis"
	"nerova.example/ledger/internal/operations/remotesigner"
	"nerova.example/ledger/internal/platform/privilege"
	"nerova.example/ledger/internal/platform/vfs"
	"nerova.example/ledger/protocol"
)

// Installation copies the output of an Assembly into a home directory.
type Installation struct {
	SourceDirectory, Home string
	// ExpectedHash is the genesis hash that the operator trusts.
	ExpectedHash protocol.Hash
	// ReportProgress is as in Assembly.
	ReportProgress func(stage string, balanceCount uint64)
}

// Run verifies and copies the files. It refuses a home of another network,
// whose signing record and data would be misread.
func (i Installation) Run(ctx context.Context) (*genesis.Document, error) {
	settings, err := config.Load(i.Home)
	if remotesigner.IsSignerHome(i.Home) {
		settings, err = &config.Config{}, nil // A signer needs no balances.
	}
	if err != nil {
		return nil, err
	}
	document, err := privilege.LoadAsCaller(genesis.Load, config.GenesisPath(i.SourceDirectory))
	if err != nil {
		return nil, err
	}
	if hash := document.Hash(); hash != i.ExpectedHash {
		return nil, fmt.Errorf("genesis in %s has hash %s, expected %s", i.SourceDirectory, hash, i.ExpectedHash)
	}
	if existing, err := genesis.Load(config.GenesisPath(i.Home)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	} else if err == nil && existing.Hash() != i.ExpectedHash {
		return nil, fmt.Errorf("%s already belongs to the network with genesis %s", i.Home, existing.Hash())
	}
	if settings.GenesisBalances != "" {
		if err := i.installBalances(ctx, document, settings.GenesisBalances); err != nil {
			return nil, fmt.Errorf("install the opening balances: %w", err)
		}
	}
	return document, document.Save(config.GenesisPath(i.Home))
}

func (i Installation) installBalances(ctx context.Context, document *genesis.Document, destinationPath string) error {
	sourcePath := filepath.Join(i.SourceDirectory, BalancesFileName)
	root, err := privilege.LoadAsCaller(func(path string) (protocol.Hash, error) {
		return computeStateRoot(ctx, document.SystemEntries(), path, i.ReportProgress)
	}, sourcePath)
	if err != nil {
		return err
	}
	if root != document.StateRoot {
		return fmt.Errorf("%s and genesis.json give state root %s, expected %s", sourcePath, root, document.StateRoot)
	}
	source, err := privilege.LoadAsCaller(os.Open, sourcePath)
	if err != nil {
		return err
	}
	return errors.Join(vfs.WriteStreamAtomically(vfs.OS, destinationPath, source), source.Close())
}
