package main

import (
	"errors"
	"fmt"
	"os"

	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/internal/operations/setup"
	"nerova.example/ledger/internal/platform/keyfile"
	"nerova.example/ledger/internal/testnet/devnet"
	"nerova.example/ledger/internal/testnet/devnet/ports"
	"nerova.example/ledger/internal/testnet/devnet/process"
)

// follower is a node outside the validator set, which validator 0 admits.
type follower struct {
	ports   *ports.Block
	process *process.Process
}

func (f *follower) createHome(home string, network *devnet.Network) (err error) {
	seedHome := devnet.GetHomeDirectory(network.Directory, 0)
	seed, configErr := config.Load(seedHome)
	seedKey, keyErr := keyfile.Load(config.KeyPath(seedHome))
	f.ports, err = ports.Reserve(0)
	if err := errors.Join(configErr, keyErr, err); err != nil {
		return err
	}
	descriptor, err := setup.CreateHome(home, setup.HomeOptions{
		Operator: "bank", Seeds: []config.PeerNode{{PublicKey: seedKey.PublicKey(), Address: seed.Peer.ListenAddress}},
		ListenAddress: fmt.Sprintf("127.0.0.1:%d", f.ports.Base+1), APIAddress: fmt.Sprintf("127.0.0.1:%d", f.ports.Base+2),
	})
	if err != nil {
		return err
	}
	settings, err := config.Load(home)
	if err != nil {
		return err
	}
	settings.GenesisBalances = seed.GenesisBalances
	return errors.Join(settings.Save(home), os.Link(config.GenesisPath(seedHome), config.GenesisPath(home)),
		config.AddPeerNode(seedHome, config.PeerNode{PublicKey: descriptor.PublicKey}))
}

func (f *follower) stopNode() {
	if f.process != nil {
		f.process.Kill()
	}
	if f.ports != nil {
		f.ports.Release()
	}
}
