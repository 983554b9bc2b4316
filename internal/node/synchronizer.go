package node

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"sync/atomic"

	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/internal/ledger/genesis"
	"nerova.example/ledger/internal/ledger/rules"
	"nerova.example/ledger/internal/network/transport"
	"nerova.example/ledger/internal/operations/datadir"
	"nerova.example/ledger/internal/platform/vfs"
	"nerova.example/ledger/internal/storage/blocklog"
	"nerova.example/ledger/internal/storage/signer"
	"nerova.example/ledger/internal/storage/state"
	"nerova.example/ledger/internal/synchronization/catchup"
	"nerova.example/ledger/internal/synchronization/history"
	"nerova.example/ledger/internal/synchronization/recovery"
	"nerova.example/ledger/internal/synchronization/snapshot"
	"nerova.example/ledger/protocol"
)

// Synchronizer runs instead of a Node while the data directory is unusable: it frees disk space,
// repairs the block log and loads a snapshot. It has no replica, so it signs nothing and answers
// no restart handshake: to consensus it is offline. Its exported methods are safe for concurrent use.
type Synchronizer struct {
	options  Options
	key      datadir.Key
	document *genesis.Document
	genesis  protocol.Checkpoint
	storage  *storage
	network  *network
	replica  *absentReplica
	// hasLackedSpace means that a write of the previous service failed for lack of space.
	hasLackedSpace bool
	// hasFailedToOpenState means that a start needs a damaged part of the state.
	hasFailedToOpenState bool
	rebuild              stateRebuild
	// unusableSize is the space on the block log's volume that counted as available when a probe failed, as under a quota.
	unusableSize atomic.Int64
	// request is nil unless a snapshot is needed.
	request     *recovery.Request
	stateHeight uint64
	// reason names the current step.
	reason atomic.Pointer[string]
	// client is nil before the first step that needs it.
	client atomic.Pointer[snapshot.Client]
	// unsupportedReason is set once the network is known to run a version that this release lacks.
	unsupportedReason atomic.Pointer[string]
}

// OpenSynchronizer listens for peers. It follows a successful PrepareRecovery of cause.
func OpenSynchronizer(options Options, cause error) (*Synchronizer, error) {
	if _, err := os.Stat(config.ConflictPath(options.Home)); !errors.Is(err, fs.ErrNotExist) {
		return nil, errors.Join(err, newConflictAdvice(options.Home))
	}
	key, document, err := loadIdentity(options)
	if err != nil {
		return nil, err
	}
	s := &Synchronizer{options: options, key: key, document: document, genesis: document.Checkpoint(), storage: &storage{}, hasLackedSpace: vfs.IsSpaceError(cause)}
	s.hasFailedToOpenState = errors.Is(cause, errOpen) && errors.Is(cause, state.ErrCorrupt)
	s.reason.Store(new("checking the data directory"))
	if err := s.open(); err != nil {
		return nil, errors.Join(err, s.storage.close())
	}
	return s, nil
}

// open needs no free disk space.
func (s *Synchronizer) open() error {
	home := s.options.Home
	lock, err := vfs.OS.LockDirectory(config.SignerDirectory(home))
	if err != nil {
		return err
	}
	s.storage.closers = append(s.storage.closers, lock)
	if s.request, err = datadir.LoadSnapshotRequest(home); err != nil {
		return err
	}
	if err := s.storage.openLog(home, blocklog.Options{ForRepair: true}); err != nil {
		return err
	}
	log := s.storage.log
	s.stateHeight, s.network = readStateHeight(home, s.request), newNetwork(s.options, s.document, newEventLoop())
	local, transitionsErr := snapshot.LoadTransitions(snapshot.NewGenesisChain(s.genesis), log) // Peers supply those after a damaged one.
	lastStored := log.FindLastTransition()
	s.network.fetcher = snapshot.NewFetcher(snapshot.FetcherConfig{
		History: local, Settings: s.options.Config.Sync, Sender: s.network, Logger: s.options.Logger,
		HandleTransition: func() { s.network.updatePeers(s.getAdmittedSystem(lastStored)) },
	})
	s.network.snapshots = snapshot.NewRecordServer(log, s.network, func(err error) {
		s.options.Logger.Debug("refused a snapshot request", "error", err)
	})
	s.network.snapshots.UnarchivedDirectory = config.UnarchivedDirectory(home)
	s.network.retainer, err = newRetainer(s.options, s.key.PublicKey(), history.Config{
		Log: log, ListVolumes: s.listUsableVolumes, Sender: s.network, MayLackOperators: transitionsErr != nil,
		GetValidators: func() *protocol.ValidatorSet { return s.getAdmittedSystem(lastStored).NextValidators },
		Prune: func(belowHeight uint64, directory string) error {
			return log.Prune(min(belowHeight, s.stateHeight), directory)
		},
	})
	if err != nil {
		return err
	}
	s.replica = newAbsentReplica(s.network, log)
	s.replica.server.ReadPrunedBlock = newPrunedBlockReader(home, log)
	if s.options.Config.Peer.PartnerAddress != "" {
		s.network.role = transport.RoleStandby
	}
	return s.network.start(s.key, s.replica, s.getAdmittedSystem(lastStored), s.genesis, log)
}

// getAdmittedSystem adds the validators of lastStored to GetSystem while the verified transitions end
// before it, because the set before a damaged transition may have retired. It selects peers and the operators of archives.
func (s *Synchronizer) getAdmittedSystem(lastStored protocol.Checkpoint) *rules.System {
	header, system := s.GetHead()
	if lastStored.Header.Height > header.Height {
		system.NextValidators = lastStored.NextValidators
	}
	return system
}

// lockedFS is for a signer whose directory the Synchronizer has locked, and keeps locked if the signer fails to open.
type lockedFS struct{ vfs.FS }

func (lockedFS) LockDirectory(string) (io.Closer, error) { return io.NopCloser(nil), nil }

// Run returns nil once a Node can open the data directory, or when ctx ends.
func (s *Synchronizer) Run(ctx context.Context) error {
	logger, loop := s.options.Logger, s.network.loop
	loop.workers.Go(func() { _ = loop.run(s.replica.advance) }) // Only Close stops it, without an error.
	loop.workers.Go(func() { s.network.snapshots.Run(loop.lifetime) })
	if service, isRemote := s.key.(signer.Service); isRemote && s.network.role == transport.RoleStandby {
		loop.workers.Go(func() { s.network.watchPartner(service) })
	}
	err := s.runSteps(ctx)
	switch conflict, isConflict := errors.AsType[*catchup.ConflictError](err); {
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
		return err
	}
}

func newConflictAdvice(home string) error {
	return fmt.Errorf("%s holds conflicting certificates from peers: set sync.checkpoint_height, sync.checkpoint_block_hash and "+
		"sync.checkpoint_validators_hash from a trusted node, then remove the file", config.ConflictPath(home))
}

// Close disconnects from the peers and releases the data directory.
func (s *Synchronizer) Close() error {
	s.network.loop.stop(nil)
	err := s.network.transport.Close()
	s.network.loop.workers.Wait()
	return errors.Join(err, s.storage.close())
}
