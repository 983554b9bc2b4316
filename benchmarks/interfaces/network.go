package main

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"time"

	"nerova.example/ledger/client"
	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/internal/operations/credentials"
	"nerova.example/ledger/internal/testnet/devnet"
	"nerova.example/ledger/internal/testnet/devnet/process"
	"nerova.example/ledger/internal/testnet/devnet/scenario"
	"nerova.example/ledger/internal/testnet/loadgen"
	"nerova.example/ledger/protocol"
)

const (
	validatorCount = 4
	accountCount   = 1000
	initialBalance = 1e15
	// Each name is also its token.
	measuredClient = "measured"
	heavyClient    = "heavy"
)

// benchmark is a network in which one node, validator 0 or a follower, serves every
// request, with TLS, tokens and the statement index.
type benchmark struct {
	settings
	// ctx ends with the first wrong or missing answer.
	ctx  context.Context
	fail context.CancelCauseFunc

	// follower is nil if validator 0 is measured.
	follower    *follower
	directory   string
	network     *devnet.Network
	genesis     protocol.Checkpoint
	genesisHash protocol.Hash
	address     string
	processID   int
	tls         *tls.Config
	ledger      *client.Client
	keys        []*protocol.PrivateKey
	// verifiedBlocks holds the hashes of the blocks that verifyBlock has accepted.
	verifiedBlocks sync.Map
}

func (b *benchmark) getPath(name string) string { return filepath.Join(b.directory, name) }

func (b *benchmark) getHome() string {
	if b.follower != nil {
		return b.getPath("follower")
	}
	return devnet.GetHomeDirectory(b.getPath("network"), 0)
}

func (b *benchmark) getLauncherPath() string {
	return b.getPath(fmt.Sprintf("nerova-%d", scenario.LatestRelease))
}

func (b *benchmark) startNetwork() (err error) {
	if b.directory, err = os.MkdirTemp("", "nerova-interfaces-"); err != nil {
		return err
	}
	if err := b.writeLauncher(); err != nil {
		return err
	}
	b.network, err = devnet.CreateNetwork(b.ctx, devnet.Specification{
		Scenario: scenario.New(validatorCount, scenario.LatestRelease), AssetScale: 2,
		Accounts: loadgen.TraceHeader{Accounts: accountCount, Assets: 1, InitialBalance: protocol.NewAmount(initialBalance)},
	}, devnet.Options{Directory: b.getPath("network"), ReleaseDirectory: b.directory})
	if err != nil {
		return err
	}
	b.genesis, b.genesisHash = b.network.Genesis.Checkpoint(), b.network.Genesis.Hash()
	for account := range uint64(accountCount) {
		b.keys = append(b.keys, loadgen.DeriveKey(account))
	}
	if b.follower != nil {
		if err := b.follower.createHome(b.getHome(), b.network); err != nil {
			return err
		}
	}
	if err := b.configureNode(); err != nil {
		return err
	}
	if b.ledger, err = b.newLedger(measuredClient); err != nil {
		return err
	}
	if err := b.network.Start(); err != nil {
		return err
	}
	if b.follower != nil {
		command := process.Command{Path: b.getLauncherPath(), Arguments: []string{"node", "--home", b.getHome()}, LogPath: b.getPath("follower.log")}
		if b.follower.process, err = process.Start(command); err != nil {
			return err
		}
	}
	return b.waitForFirstBlock()
}

// writeLauncher writes the program that the network runs as its release.
func (b *benchmark) writeLauncher() (err error) {
	if b.binary, err = filepath.Abs(b.binary); err != nil {
		return err
	}
	script := "#!/bin/sh\n"
	if b.nodeCPUs != "" {
		script += fmt.Sprintf(`case "$*" in *%s*) exec taskset -c %q %q "$@";; esac`+"\n", filepath.Base(b.getHome()), b.nodeCPUs, b.binary)
	}
	script += fmt.Sprintf(`exec %q "$@"`+"\n", b.binary)
	return os.WriteFile(b.getLauncherPath(), []byte(script), 0o700)
}

func (b *benchmark) configureNode() error {
	node, err := config.Load(b.getHome())
	if err != nil {
		return err
	}
	b.address, node.Statements.IsEnabled = node.API.ListenAddress, true
	node.API.TLSCertificate, node.API.TLSKey, node.API.TokensFile = b.getPath("api.crt"), b.getPath("api.key"), b.getPath("tokens")
	err = errors.Join(
		credentials.CreateCertificate(node.API.TLSCertificate, node.API.TLSKey, []string{"127.0.0.1"}),
		credentials.RegisterToken(node.API.TokensFile, measuredClient, measuredClient),
		credentials.RegisterToken(node.API.TokensFile, heavyClient, heavyClient),
		os.WriteFile(b.getPath("token"), []byte(measuredClient), 0o600), node.Save(b.getHome()),
	)
	if err == nil {
		b.tls, err = client.LoadTLSConfig(node.API.TLSCertificate)
	}
	return err
}

func (b *benchmark) newLedger(token string) (*client.Client, error) {
	return client.New(client.Config{Endpoints: []string{b.address}, Genesis: b.genesisHash, TLS: b.tls, Token: token})
}

func (b *benchmark) waitForFirstBlock() error {
	for deadline := time.Now().Add(devnet.StartupTimeout); ; time.Sleep(100 * time.Millisecond) {
		status, err := b.ledger.GetStatus(b.ctx, 0)
		if status.GetIsCurrent() && status.GetHeight() > 0 {
			b.processID = b.network.PollStatuses(b.ctx)[0].ProcessID
			return b.ledger.Connect(b.ctx)
		} else if time.Now().After(deadline) || b.ctx.Err() != nil {
			return errors.Join(errors.New("the network committed no block"), err)
		}
	}
}

func (b *benchmark) stopNetwork() (err error) {
	if b.ledger != nil {
		b.ledger.Close()
	}
	if b.follower != nil {
		b.follower.stopNode()
	}
	if b.network != nil {
		err = b.network.Close()
	}
	return errors.Join(err, os.RemoveAll(b.directory))
}
