package node

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"sync/atomic"

	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/internal/ledger/genesis"
	"nerova.example/ledger/internal/ledger/rules"
	"nerova.example/ledger/internal/operations/datadir"
	"nerova.example/ledger/internal/platform/periodic"
	"nerova.example/ledger/internal/platform/vfs"
	"nerova.example/ledger/internal/synchronization/catchup"
	"nerova.example/ledger/internal/synchronization/snapshot"
	"nerova.example/ledger/protocol"
)

// Synchronizer runs instead of a Node while a snapshot is loaded. It has no
// replica, so it signs nothing and answers no restart handshake: to its peers it
// is offline. Its exported methods are safe for concurrent use.
type Synchronizer struct {
	options   Options
	publicKey protocol.PublicKey
	document  *genesis.Document
	genesis   protocol.Checkpoint
	reason    string
	storage   *storage
	network   *network
	client    *snapshot.Client
	// unsupportedReason is set once the network is known to run a version that this release lacks.
	unsupportedReason atomic.Pointer[string]
}

// OpenSynchronizer listens for peers. It follows a successful PrepareRecovery.
func OpenSynchronizer(options Options) (*Synchronizer, error) {
	if _, err := os.Stat(config.ConflictPath(options.Home)); !errors.Is(err, fs.ErrNotExist) {
		return nil, errors.Join(err, newConflictAdvice(options.Home))
	}
	key, document, err := datadir.LoadIdentity(options.Home)
	if err != nil {
		return nil, err
	}
	s := &Synchronizer{options: options, publicKey: key.PublicKey(), document: document, genesis: document.Checkpoint(), storage: &storage{}}
	if err := s.open(key); err != nil {
		return nil, errors.Join(err, s.storage.close())
	}
	return s, nil
}

func (s *Synchronizer) open(key *protocol.PrivateKey) error {
	home, supported := s.options.Home, s.options.Registry.Supported()
	if err := s.storage.openSignerAndLog(s.options, s.genesis, key); err != nil {
		return err
	}
	request, err := datadir.LoadSnapshotRequest(home)
	if err != nil || request == nil {
		return errors.Join(fmt.Errorf("%s is missing or unreadable", config.SnapshotRequestPath(home)), err)
	}
	s.reason, s.network = request.Reason, newNetwork(s.options, s.document, newEventLoop())
	s.client, err = snapshot.NewClient(snapshot.Config{
		Genesis: s.genesis, Settings: s.options.Config.Sync, MaxVersion: supported[len(supported)-1].Version,
		FS: vfs.OS, StateDirectory: config.StateDirectory(home), Log: s.storage.log, Signer: s.storage.signer, PublicKey: s.publicKey,
		ResumeHeight: request.Height,
		SaveTarget: func(height uint64) error {
			return datadir.SnapshotRequest{Reason: s.reason, Height: &height}.Save(home)
		},
		HandleTransition: func() { s.network.updatePeers(s.GetSystem()) },
		Sender:           s.network, Logger: s.options.Logger,
	})
	if err != nil {
		return err
	}
	s.network.snapshots = s.client
	return s.network.start(key, sessionForwarder{s.client}, s.GetSystem())
}

// Run returns nil once a Node can open the data directory, or when ctx ends.
func (s *Synchronizer) Run(ctx context.Context) error {
	logger := s.options.Logger
	logger.Warn("loading a snapshot", "reason", s.reason)
	loop := s.network.loop
	loop.workers.Go(func() { _ = loop.run(func() {}) }) // Only Close stops it, without an error.
	logContext, stopLogging := context.WithCancel(ctx)
	go periodic.RunTask(logContext, progressLogInterval, func() {
		logger.Info("loading a snapshot", "progress", s.client.GetProgress().String(), "peer_count", len(s.client.ListConnected()))
	})
	err := s.client.Run(ctx)
	stopLogging()
	switch conflict, isConflict := errors.AsType[*catchup.ConflictError](err); {
	case err == nil:
		logger.Info("loaded a snapshot", "height", s.storage.log.Height(), "earliest_height", s.storage.log.EarliestHeight())
		return datadir.RemoveSnapshotRequest(s.options.Home)
	case isConflict:
		return errors.Join(err, conflict.Save(vfs.OS, config.ConflictPath(s.options.Home)), newConflictAdvice(s.options.Home))
	case errors.Is(err, rules.ErrUnsupportedVersion):
		logger.Error("cannot load a snapshot", "error", err)
		s.unsupportedReason.Store(new(err.Error()))
		<-ctx.Done()
		return nil
	case ctx.Err() != nil && errors.Is(err, context.Cause(ctx)):
		return nil
	default:
		return fmt.Errorf("load a snapshot: %w", err)
	}
}

func newConflictAdvice(home string) error {
	return fmt.Errorf("%s holds conflicting certificates from peers: set sync.checkpoint_height and "+
		"sync.checkpoint_validators_hash from a trusted node, then remove the file", config.ConflictPath(home))
}

// Close disconnects from the peers and releases the data directory.
func (s *Synchronizer) Close() error {
	s.network.loop.stop(nil)
	err := s.network.transport.Close()
	s.network.loop.workers.Wait()
	return errors.Join(err, s.storage.close())
}
