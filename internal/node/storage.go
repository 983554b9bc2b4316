package node

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"time"

	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/internal/ledger/genesis"
	"nerova.example/ledger/internal/operations/datadir"
	"nerova.example/ledger/internal/operations/remotesigner"
	"nerova.example/ledger/internal/platform/vfs"
	"nerova.example/ledger/internal/storage/blocklog"
	"nerova.example/ledger/internal/storage/bodies"
	"nerova.example/ledger/internal/storage/chain"
	"nerova.example/ledger/internal/storage/signer"
	"nerova.example/ledger/internal/storage/state"
	"nerova.example/ledger/internal/storage/state/entryfile"
	"nerova.example/ledger/internal/synchronization/recovery"
	"nerova.example/ledger/protocol"
)

// errOpen starts the message of every error of openStorage.
var errOpen = errors.New("open")

// storage is an open data directory.
type storage struct {
	chain   *chain.Chain
	signer  stateService
	bodies  *bodies.Store
	log     *blocklog.Log
	state   *state.Store
	closers []io.Closer
	// Exactly one of these is signer.
	embeddedSigner *signer.Signer
	remoteSigner   *remotesigner.Client
}

// loadIdentity is datadir.LoadIdentity for a node that runs.
func loadIdentity(options Options) (datadir.Key, *genesis.Document, error) {
	key, document, err := datadir.LoadIdentity(options.Home)
	if client, isRemote := key.(*remotesigner.Client); isRemote {
		client.Logger = options.Logger
	}
	return key, document, err
}

// stateService is a signer.Service whose last known state can be read without blocking.
type stateService interface {
	signer.Service
	GetState() signer.State
}

func openStorage(options Options, document *genesis.Document, key datadir.Key) (*storage, error) {
	s := &storage{}
	if err := s.open(options, document, key); err != nil {
		return nil, errors.Join(fmt.Errorf("%w %s: %w", errOpen, config.DataDirectory(options.Home), err), s.close())
	}
	return s, nil
}

func (s *storage) open(options Options, document *genesis.Document, key datadir.Key) (err error) {
	checkpoint, startedAt := document.Checkpoint(), time.Now()
	if err := s.openSigner(vfs.OS, options, checkpoint, key); err != nil {
		return err
	}
	if err := s.openBodies(options); err != nil {
		return err
	}
	reportsErr := checkReports(options, document.Hash())
	var chainErr error
	var replayedCount uint64
	var replayDuration time.Duration
	s.log, err = blocklog.OpenAndRead(vfs.OS, config.BlocksDirectory(options.Home), blocklog.Options{}, func(log *blocklog.Log) {
		if reportsErr == nil {
			replayStartedAt := time.Now()
			replayedCount, chainErr = s.openChain(options, document, log)
			replayDuration = time.Since(replayStartedAt)
		}
	})
	if err == nil {
		s.closers = append(s.closers, s.log)
	}
	if err := errors.Join(reportsErr, cmp.Or(err, chainErr)); err != nil {
		return err
	}
	options.Logger.Info("opened the data directory", "block_log_seconds", (time.Since(startedAt) - replayDuration).Seconds(),
		"replayed_block_count", replayedCount, "replay_seconds", replayDuration.Seconds())
	return nil
}

func (s *storage) openChain(options Options, document *genesis.Document, log *blocklog.Log) (replayedCount uint64, err error) {
	if request, err := datadir.LoadSnapshotRequest(options.Home); err != nil {
		return 0, err
	} else if request != nil {
		// PrepareRecovery stores this cause and reason if the request came from a failed lookup.
		return 0, recovery.NewNeed(request.Cause, "%s", request.Reason)
	}
	if s.state, err = openState(options, document, log); err != nil {
		return 0, err
	}
	s.closers = append(s.closers, s.state)
	go s.state.WarmUpCaches()
	stateHeight := s.state.GetStatistics().SavepointHeight
	s.chain, err = openChainWithPermittedVersions(options, document, s.state, log)
	switch {
	case errors.Is(err, blocklog.ErrNotCommitted):
		return 0, fmt.Errorf("%w: it ends before the state: %w", blocklog.ErrCorrupt, err)
	case errors.Is(err, blocklog.ErrPruned):
		return 0, recovery.NewNeed(recovery.CauseLogGap, "the block log does not continue the state: %w", err)
	case err != nil:
		return 0, err
	}
	return s.chain.Head().Header.Height - stateHeight, nil
}

func (s *storage) openSigner(fs vfs.FS, options Options, genesis protocol.Checkpoint, key datadir.Key) (err error) {
	directory := config.SignerDirectory(options.Home)
	if client, isRemote := key.(*remotesigner.Client); isRemote {
		return s.openRemoteSigner(fs, directory, client)
	}
	s.embeddedSigner, err = signer.OpenForVoting(fs, directory, options.Config.SigningMarkPath(options.Home), key, genesis.Header.ComputeHash())
	if err != nil {
		return err
	}
	s.signer, s.closers = s.embeddedSigner, append(s.closers, s.embeddedSigner)
	s.embeddedSigner.LogFindings(options.Logger)
	return nil
}

// openRemoteSigner takes the lock of directory, as the embedded signer does.
func (s *storage) openRemoteSigner(fs vfs.FS, directory string, client *remotesigner.Client) error {
	if err := fs.MkdirAll(directory); err != nil {
		return err
	}
	lock, err := fs.LockDirectory(directory)
	if err != nil {
		return err
	}
	s.signer, s.remoteSigner, s.closers = client, client, append(s.closers, lock, client)
	_, _ = client.Execute(signer.Request{}) // The node starts without its signer too, and reads the state again before it votes.
	return nil
}

func (s *storage) maintainSigner() error {
	if s.embeddedSigner == nil {
		return nil
	}
	return s.embeddedSigner.Maintain()
}

// openBodies relies on the signer's lock of their directory.
func (s *storage) openBodies(options Options) (err error) {
	if s.bodies, err = bodies.Open(vfs.OS, config.SignerDirectory(options.Home), s.signer.GetState().GetHighestSignedHeight()); err != nil {
		return err
	}
	s.closers = append(s.closers, s.bodies)
	if paths := s.bodies.ListUnreadablePaths(); len(paths) > 0 {
		options.Logger.Error("cannot read saved block bodies; the read is retried until their height commits", "paths", paths)
	}
	return nil
}

func checkReports(options Options, genesis protocol.Hash) error {
	isRepaired, err := datadir.RepairEvidence(options.Home, genesis)
	if isRepaired {
		options.Logger.Error("removed damaged lines from the evidence file", "copy", config.EvidencePath(options.Home)+"*"+blocklog.DamagedSuffix)
	}
	return errors.Join(err, datadir.CheckDivergenceReport(options.Home))
}

func (s *storage) openLog(home string, options blocklog.Options) (err error) {
	if s.log, err = blocklog.Open(vfs.OS, config.BlocksDirectory(home), options); err == nil {
		s.closers = append(s.closers, s.log)
	}
	return err
}

// openState opens the state store, and first imports the genesis state into an empty one.
func openState(options Options, document *genesis.Document, log *blocklog.Log) (*state.Store, error) {
	directory := config.StateDirectory(options.Home)
	store, err := state.Open(vfs.OS, directory, state.Options{})
	if !errors.Is(err, state.ErrNotInitialized) {
		return store, err
	}
	if settings := options.Config.Sync; log.EarliestHeight() > 1 || (settings.AllowSnapshots && log.Height() > settings.MinSnapshotGap) {
		return nil, recovery.NewNeed(recovery.CauseStateMissing, "the state is missing at height %d", log.Height())
	}
	if err := importGenesisState(directory, document, options.Config.GenesisBalances); err != nil {
		return nil, err
	}
	return state.Open(vfs.OS, directory, state.Options{})
}

func importGenesisState(directory string, document *genesis.Document, balancesPath string) error {
	balances := entryfile.IterateSlice(nil)
	if balancesPath != "" {
		if _, err := os.Stat(balancesPath); errors.Is(err, os.ErrNotExist) {
			return recovery.NewNeed(recovery.CauseStateMissing, "the file that genesis_balances names is missing: %w", err)
		}
		balances = entryfile.Read(balancesPath)
	}
	switch root, err := state.Import(vfs.OS, directory, 0, entryfile.Merge(document.SystemEntries(), balances)); {
	case err != nil:
		return fmt.Errorf("import the genesis state: %w", err)
	case root == document.StateRoot:
		return nil
	case balancesPath == "":
		return errors.Join(recovery.NewNeed(recovery.CauseStateMissing, "genesis_balances is not set"), vfs.RemoveContents(vfs.OS, directory))
	default:
		return errors.Join(fmt.Errorf("genesis_balances %q gives state root %s, but genesis.json names %s",
			balancesPath, root, document.StateRoot), vfs.RemoveContents(vfs.OS, directory))
	}
}

func (s *storage) close() (err error) {
	for _, closer := range slices.Backward(s.closers) {
		err = errors.Join(err, closer.Close())
	}
	return err
}
