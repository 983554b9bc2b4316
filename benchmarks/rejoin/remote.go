package main

import (
	"context"
	"errors"
	"log"
	"slices"
	"time"

	"nerova.example/ledger/benchmarks/rejoin/fixture"
	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/internal/operations/datadir"
	"nerova.example/ledger/internal/platform/periodic"
	"nerova.example/ledger/internal/testnet/devnet"
	"nerova.example/ledger/internal/testnet/devnet/scenario"
	nerovav1 "nerova.example/ledger/proto/nerova/v1"
)

// serverIndex is the validator that holds the history in a run on two machines.
const serverIndex = fixture.ReturningIndex + 1

func updateConfig(network *devnet.Network, index int, update func(*config.Config)) error {
	home := devnet.GetHomeDirectory(network.Directory, index)
	nodeSettings, err := config.Load(home)
	if err != nil {
		return err
	}
	update(nodeSettings)
	return nodeSettings.Save(home)
}

// serveHistory runs the server under load until the validator of another machine has caught up.
func serveHistory(ctx context.Context, network *devnet.Network, s settings) error {
	if err := errors.Join(
		network.ApplyEvent(newEvent(scenario.Kill, fixture.ReturningIndex)),
		updateConfig(network, serverIndex, func(c *config.Config) { c.Peer.ListenAddress = s.listenAddress }),
	); err != nil {
		return err
	}
	return runUnderLoad(ctx, network, s, func(ctx context.Context) error {
		connection, err := network.NewClient()
		for ; err == nil; err = periodic.Sleep(ctx, time.Second) {
			status, _ := connection.GetStatus(ctx, serverIndex) // The checker reports a server that has failed.
			if slices.ContainsFunc(status.GetPeers(), func(peer *nerovav1.Peer) bool { return peer.GetHeight()+1 >= status.GetHeight() }) {
				return periodic.Sleep(ctx, reportInterval) // The other machine must see its validator vote.
			}
		}
		return err
	})
}

// returnToServer measures the return to a server on another machine, and verifies the resulting disk.
func returnToServer(ctx context.Context, network *devnet.Network, s settings) error {
	server := config.PeerNode{PublicKey: network.Genesis.Validators[serverIndex].PublicKey, Address: s.serverAddress}
	if err := errors.Join(
		network.ApplyEvent(newEvent(scenario.Kill, serverIndex)),
		updateConfig(network, fixture.ReturningIndex, func(c *config.Config) { c.Peer.Nodes = []config.PeerNode{server} }),
		network.Start(),
	); err != nil {
		return err
	}
	returnContext, cancel := context.WithTimeout(ctx, s.timeout)
	defer cancel()
	// The server must poll its peers once more before this validator disconnects.
	if err := errors.Join(measureReturn(returnContext, network, s), periodic.Sleep(ctx, 2*time.Second), network.Close()); err != nil {
		return err
	}
	summary, err := datadir.Verify(ctx, devnet.GetHomeDirectory(network.Directory, fixture.ReturningIndex))
	if err == nil {
		log.Printf("result: its blocks and state pages match the certificates: %+v", summary)
	}
	return err
}
