package main

import (
	"context"
	"fmt"
	"net"
	"os"
	"strings"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cometbft/cometbft/config"
	"github.com/cometbft/cometbft/crypto/ed25519"
	"github.com/cometbft/cometbft/libs/log"
	"github.com/cometbft/cometbft/lp2p"
	"github.com/cometbft/cometbft/node"
	"github.com/cometbft/cometbft/p2p"
	"github.com/cometbft/cometbft/proxy"
	"github.com/cometbft/cometbft/types"
)

// stopTimeout bounds the shutdown of an overloaded node, so that a run ends on time.
const stopTimeout = 3 * time.Second

func (b *benchmark) runValidator(ctx context.Context, home string) ([]blockRecord, error) {
	index := len(listValidators(b.fleet.Machines[:b.fleet.MachineIndex]))
	listenHost := "0.0.0.0"
	if b.fleet.Machines[b.fleet.MachineIndex].Host == loopbackHost {
		listenHost = loopbackHost
	}
	listener, err := net.Listen("tcp", b.formatAddress(listenHost, index, clientPortOffset))
	if err != nil {
		return nil, err
	}
	defer listener.Close()

	nodeConfig := b.Settings.buildConfig(home)
	nodeConfig.P2P.AddrBook = "addresses.json"
	nodeConfig.P2P.ListenAddress = "tcp://" + b.formatAddress(listenHost, index, peerPortOffset)
	peers, mempoolPeers := buildTopology(listValidators(b.fleet.Machines), b.Settings)
	if err := b.configurePeers(nodeConfig.P2P, index, peers[index], mempoolPeers[index]); err != nil {
		return nil, err
	}
	server := &submissionServer{}
	app := newApplication(b.fleet.StartTime, server.sendOutcome)
	var handler abci.Application = app
	if b.Settings.MempoolType == config.MempoolTypeApp {
		// A batch goes to all peers, so only the inner nodes of the gossip tree relay.
		isRelay := b.Settings.MempoolFanout == 0 || len(mempoolPeers[index]) > 1
		handler = &applicationMempool{application: app, maxPendingCount: b.Settings.MempoolSize, shouldGossip: func(nonce uint64) bool {
			return isRelay || server.hasSubmitter(nonce)
		}}
	}
	key := b.deriveKey(index)
	validator, err := node.NewNodeWithContext(ctx, nodeConfig, types.NewMockPVWithParams(key, false, false), &p2p.NodeKey{PrivKey: key},
		proxy.NewConnSyncLocalClientCreator(handler), b.buildGenesis, config.DefaultDBProvider,
		node.DefaultMetricsProvider(nodeConfig.Instrumentation), log.NewFilter(log.NewTMLogger(os.Stderr), log.AllowError()))
	if err != nil {
		return nil, fmt.Errorf("create validator %d: %w", index, err)
	}
	if err := validator.Start(); err != nil {
		return nil, fmt.Errorf("start validator %d: %w", index, err)
	}

	ctx, cancel := context.WithDeadline(ctx, b.computeEndTime())
	defer cancel()
	go app.verifyInBackground(ctx)
	go server.serveClients(ctx, listener, validator.Mempool())
	<-ctx.Done()

	stopped := make(chan error, 1)
	go func() { stopped <- validator.Stop() }()
	select {
	case err = <-stopped:
	case <-time.After(stopTimeout):
	}
	return app.listBlocks(), err
}

func (b *benchmark) deriveKey(validatorIndex int) ed25519.PrivKey {
	return ed25519.GenPrivKeyFromSecret(fmt.Appendf(nil, "%d/%d", b.Seed, validatorIndex))
}

func (b *benchmark) configurePeers(c *config.P2PConfig, index int, peers, mempoolPeers []int) error {
	validators := listValidators(b.fleet.Machines)
	deriveID := func(peer int) string { return string(p2p.PubKeyToID(b.deriveKey(peer).PubKey())) }
	var addresses, mempoolIDs []string
	for _, peer := range peers {
		address := b.formatAddress(validators[peer].Host, peer, peerPortOffset)
		libp2pID, err := lp2p.IDFromPrivateKey(b.deriveKey(peer))
		if err != nil {
			return err
		}
		addresses = append(addresses, deriveID(peer)+"@"+address)
		c.LibP2PConfig.BootstrapPeers = append(c.LibP2PConfig.BootstrapPeers, config.LibP2PBootstrapPeer{Host: address, ID: libp2pID.String(), Persistent: true})
	}
	for _, peer := range mempoolPeers {
		mempoolIDs = append(mempoolIDs, deriveID(peer))
	}
	c.PersistentPeers, c.UnconditionalPeerIDs = strings.Join(addresses, ","), strings.Join(mempoolIDs, ",")
	c.ExternalAddress = b.formatAddress(validators[index].Host, index, peerPortOffset)
	c.MaxNumInboundPeers = len(validators)
	return nil
}

func (b *benchmark) buildGenesis() (*types.GenesisDoc, error) {
	genesis := &types.GenesisDoc{
		ChainID: fmt.Sprintf("bench-%d", b.fleet.StartTime.Unix()),
		// A node sleeps until the genesis time, so it must be in the past.
		GenesisTime:     time.Unix(1, 0).UTC(),
		ConsensusParams: types.DefaultConsensusParams(),
	}
	genesis.ConsensusParams.Block = types.BlockParams{MaxBytes: b.Settings.BlockBytes, MaxGas: -1}
	genesis.ConsensusParams.Evidence.MaxBytes = 0
	for index := range listValidators(b.fleet.Machines) {
		genesis.Validators = append(genesis.Validators, types.GenesisValidator{PubKey: b.deriveKey(index).PubKey(), Power: 1})
	}
	return genesis, genesis.ValidateAndComplete()
}
