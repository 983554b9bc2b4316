package node

import (
	"errors"
	"fmt"
	"io"
	"slices"

	"nerova.example/ledger/internal/blocklog"
	"nerova.example/ledger/internal/chain"
	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/internal/genesis"
	"nerova.example/ledger/internal/signer"
	"nerova.example/ledger/internal/state"
	"nerova.example/ledger/internal/state/entryfile"
	"nerova.example/ledger/internal/vfs"
	"nerova.example/ledger/protocol"
)

// storage is an open data directory.
type storage struct {
	chain   *chain.Chain
	signer  *signer.Signer
	closers []io.Closer
}

func openStorage(options Options, document *genesis.Document, key *protocol.PrivateKey) (*storage, error) {
	s := &storage{}
	if err := s.open(options, document, key); err != nil {
		return nil, errors.Join(fmt.Errorf("open %s: %w", config.DataDirectory(options.Home), err), s.close())
	}
	return s, nil
}

func (s *storage) open(options Options, document *genesis.Document, key *protocol.PrivateKey) (err error) {
	checkpoint := document.Checkpoint()
	if s.signer, err = signer.Open(vfs.OS, config.SignerDirectory(options.Home), key, checkpoint.Header.ComputeHash()); err != nil {
		return err
	}
	s.closers = append(s.closers, s.signer)
	if corruption := s.signer.Corruption(); corruption != nil {
		options.Logger.Error("treating the signing record as missing", "error", corruption)
	}
	log, err := blocklog.Open(vfs.OS, config.BlocksDirectory(options.Home), blocklog.Options{})
	if err != nil {
		return err
	}
	s.closers = append(s.closers, log)
	store, err := openState(options, document)
	if err != nil {
		return err
	}
	s.closers = append(s.closers, store)
	s.chain, err = chain.Open(checkpoint, options.Registry, store, log)
	return err
}

// openState opens the state store, and first imports the genesis state into an empty one.
func openState(options Options, document *genesis.Document) (*state.Store, error) {
	directory := config.StateDirectory(options.Home)
	store, err := state.Open(vfs.OS, directory, state.Options{})
	if !errors.Is(err, state.ErrNotInitialized) {
		return store, err
	}
	balances := entryfile.IterateSlice(nil)
	if options.Config.GenesisBalances != "" {
		balances = entryfile.Read(options.Config.GenesisBalances)
	}
	root, err := state.Import(vfs.OS, directory, 0, entryfile.Merge(document.SystemEntries(), balances))
	if err != nil {
		return nil, fmt.Errorf("import the genesis state: %w", err)
	}
	if root != document.StateRoot {
		return nil, errors.Join(fmt.Errorf("genesis_balances %q gives state root %s, but genesis.json names %s",
			options.Config.GenesisBalances, root, document.StateRoot), vfs.OS.RemoveAll(directory))
	}
	return state.Open(vfs.OS, directory, state.Options{})
}

func (s *storage) close() (err error) {
	for _, closer := range slices.Backward(s.closers) {
		err = errors.Join(err, closer.Close())
	}
	return err
}
