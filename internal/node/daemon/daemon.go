// Package daemon runs a node together with its client API and its
// administrative socket, as one process.
package daemon

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/signal"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/internal/node"
	"nerova.example/ledger/internal/node/api"
	"nerova.example/ledger/internal/operations/datadir"
	"nerova.example/ledger/internal/platform/background"
)

// shutdownTimeout bounds the delivery of the last receipts to slow clients.
const shutdownTimeout = 500 * time.Millisecond

// recoveryDelay keeps a failure that recurs at once from occupying a core.
const recoveryDelay = 200 * time.Millisecond

// warmUpDelay leaves the cores to a restarted node until it has caught up. The short waits of a
// catch-up look like idle time, in which the warm-up would take a fifth of them. It does not apply
// while memory is cheap to touch, as that of the previous process is for two seconds.
const warmUpDelay = 8 * time.Second

// service is a node, or the synchronizer that replaces it while a snapshot is loaded.
type service interface {
	api.Backend
	Run(ctx context.Context) error
	Close() error
	PaceClients(listener net.Listener) net.Listener
}

// Run serves until the node fails, or until ctx ends and the node has drained.
// When the node needs a snapshot, it closes the node, loads one and opens the
// node again, so no component has to survive the replacement of its state.
func Run(ctx context.Context, options node.Options) error {
	if err := errors.Join(options.Config.CheckDirectories(options.Home), datadir.FinishInterruptedRestore(options.Home)); err != nil {
		return err
	}
	// SIGHUP must not end the process while no server listens for it.
	signal.Notify(make(chan os.Signal, 1), syscall.SIGHUP)
	background.PostponeSlowSteps(warmUpDelay)
	go TuneRuntime(ctx, config.StateDirectory(options.Home))
	var server *api.Server
	openServer := func(backend api.Backend) (_ *api.Server, err error) {
		if server == nil {
			server, err = api.NewServer(backend, options.Config.API, options.Logger)
		} else {
			server, err = server.NewSuccessor(backend)
		}
		return server, err
	}
	for cause := serve(ctx, options, node.Open, openServer); cause != nil; {
		if isRecoverable, err := node.PrepareRecovery(options.Home, cause); err != nil || !isRecoverable {
			return errors.Join(cause, err)
		}
		options.Logger.Warn("recovering the data directory", "cause", cause)
		if time.Sleep(recoveryDelay); ctx.Err() != nil {
			return nil
		}
		openSynchronizer := func(options node.Options) (*node.Synchronizer, error) { return node.OpenSynchronizer(options, cause) }
		if cause = serve(ctx, options, openSynchronizer, openServer); cause == nil && ctx.Err() == nil {
			cause = serve(ctx, options, node.Open, openServer)
		}
	}
	return nil
}

func serve[Service service](
	ctx context.Context, options node.Options, open func(node.Options) (Service, error), openServer func(api.Backend) (*api.Server, error),
) (err error) {
	running, err := open(options)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, running.Close()) }()
	server, err := openServer(running)
	if err != nil {
		return err
	}
	listener, err := net.Listen("tcp", options.Config.API.ListenAddress)
	if err != nil {
		return fmt.Errorf("listen for clients: %w", err)
	}
	defer serveAdministration(options, running, registerMonitoring(options, running, server))()
	defer reloadOnHangup(server, options.Logger)()
	defer serveStatements(options, running, server)()

	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return server.Serve(running.PaceClients(listener)) })
	group.Go(func() error {
		err := running.Run(ctx)
		shutdownContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), shutdownTimeout)
		defer cancel()
		if err := server.Shutdown(shutdownContext); err != nil {
			options.Logger.Debug("closed client connections that were still active", "error", err)
		}
		return err
	})
	return group.Wait()
}
