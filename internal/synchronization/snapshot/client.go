package snapshot

import (
	"context"
	"errors"

	"golang.org/x/sync/errgroup"

	"nerova.example/ledger/internal/platform/vfs"
	"nerova.example/ledger/internal/storage/blocklog"
	"nerova.example/ledger/internal/storage/signer"
	"nerova.example/ledger/internal/storage/state"
	"nerova.example/ledger/internal/synchronization/catchup"
	"nerova.example/ledger/internal/synchronization/recovery"
	"nerova.example/ledger/protocol"
)

// ErrLocalStateKept means that Config.ShouldResume has ended the search for a snapshot.
var ErrLocalStateKept = errors.New("no peer offers a state to replace the local one")

// Config holds the components and settings of a Client.
type Config struct {
	Genesis protocol.Checkpoint
	// MaxVersion is the latest protocol version of this release.
	MaxVersion protocol.Version

	// FS and StateDirectory locate the state store, which must be closed.
	FS             vfs.FS
	StateDirectory string
	Log            *blocklog.Log
	// Signer holds the signing record of PublicKey.
	Signer    signer.Service
	PublicKey protocol.PublicKey

	// ShouldResume is called after each query while no snapshot is selected, and reports whether the node continues without one.
	ShouldResume func(context.Context, recovery.Offers) bool
	// ResumeHeight is the last argument of SaveTarget in an earlier process, or nil.
	ResumeHeight *uint64
	// SaveTarget durably records the height of the state that is being downloaded.
	SaveTarget func(height uint64) error
	Fetcher    *Fetcher
}

// Client replaces the local state with a recent one from peers, and extends the
// block log to its height. Its methods are safe for concurrent use with Run.
type Client struct {
	*Fetcher
	config   Config
	progress progressTracker

	resumeHeight *uint64
	// minRetryHeight is above each target whose sources have failed.
	minRetryHeight uint64
	// importer is opened only once there is a target, because that invalidates the local state.
	importer *state.Importer
	// targetHash names the block whose state the importer loads.
	targetHash protocol.Hash
}

// NewClient returns a Client that uses the peers of config.Fetcher.
func NewClient(config Config) *Client {
	c := &Client{Fetcher: config.Fetcher, config: config}
	if height := config.ResumeHeight; height != nil && *height >= c.settings.CheckpointHeight {
		c.resumeHeight = height
	}
	c.progress.beginStage(StageHistory)
	return c
}

// Run returns nil once the state and the block log are durable at a common
// height. It waits for peers indefinitely, unless it returns ErrLocalStateKept. After
// any other error or a crash, another Client continues with the data so far.
func (c *Client) Run(ctx context.Context) (err error) {
	defer func() {
		if c.importer != nil {
			err = errors.Join(err, c.importer.Close())
		}
	}()
	for {
		target, err := c.selectTarget(ctx)
		if err != nil {
			return err
		}
		if err := c.loadTarget(ctx, target); !errors.Is(err, ErrNoSource) {
			return err
		}
		progress := c.GetProgress()
		c.logger.Warn("lost every source of the snapshot", "height", target.Header.Height, "progress", progress.String())
		// Sources that have delivered may return after a short outage.
		if c.resumeHeight = &target.Header.Height; progress.Fraction == 0 {
			c.resumeHeight, c.minRetryHeight = nil, target.Header.Height+1
		}
	}
}

var errDownloadComplete = errors.New("download is complete")

// loadTarget publishes the state last, so the log is never behind a usable state.
func (c *Client) loadTarget(ctx context.Context, target protocol.CertifiedHeader) error {
	if err := c.config.SaveTarget(target.Header.Height); err != nil {
		return err
	}
	group, groupContext := errgroup.WithContext(ctx)
	group.Go(func() error { return c.renewLeases(groupContext, target.Header.Height) })
	group.Go(func() error {
		if err := c.downloadState(groupContext, target.Header); err != nil {
			return err
		}
		if err := c.downloadRecords(groupContext, target); err != nil {
			return err
		}
		return errDownloadComplete
	})
	if err := group.Wait(); !errors.Is(err, errDownloadComplete) {
		return err
	}
	result, err := c.queryPeers(ctx, nil)
	if err != nil {
		return err
	}
	if !result.history.IsEligible(target.Header) {
		return &catchup.ConflictError{First: result.history.FindGoverning(target.Header.Height).CertifiedHeader, Second: target}
	}
	return c.importer.Finish()
}
