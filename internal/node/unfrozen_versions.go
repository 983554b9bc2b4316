package node

import (
	"nerova.example/ledger/internal/ledger/genesis"
	"nerova.example/ledger/internal/ledger/release"
	"nerova.example/ledger/internal/storage/blocklog"
	"nerova.example/ledger/internal/storage/chain"
	"nerova.example/ledger/internal/storage/state"
)

// openChainWithPermittedVersions drops the unfrozen versions of Options.Registry unless the state is a devnet's too, or
// already runs one. The registry follows from document, whose name and assets can be edited without changing the genesis hash.
func openChainWithPermittedVersions(options Options, document *genesis.Document, store *state.Store, log *blocklog.Log) (*chain.Chain, error) {
	checkpoint := document.Checkpoint()
	opened, err := chain.Open(checkpoint, options.Registry, store, log)
	if err != nil || !document.IsDevnet() || len(options.Registry.Supported()) <= release.LastFrozenVersion {
		return opened, err
	}
	system := opened.Head().System
	if genesis.IsDevnetState(system) || system.Version > release.LastFrozenVersion {
		return opened, nil
	}
	options.Logger.Warn("genesis.json describes a devnet, but the state has another network name or first issuer, so only frozen protocol versions are supported",
		"network_name", system.Parameters.NetworkName, "last_frozen_version", release.LastFrozenVersion)
	return chain.Open(checkpoint, release.SelectRegistry(false), store, log)
}
