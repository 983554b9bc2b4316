// Package daemon runs a node together with its client API and its
// administrative socket, as one process.
package daemon

import (
	"context"
	"errors"
	"fmt"
	"net"
	"time"

	"golang.org/x/sync/errgroup"

	"nerova.example/ledger/internal/api"
	"nerova.example/ledger/internal/node"
)

// shutdownTimeout bounds the delivery of the last receipts to slow clients.
const shutdownTimeout = 500 * time.Millisecond

// Run serves until the node fails, or until ctx ends and the node has drained.
func Run(ctx context.Context, options node.Options) (err error) {
	running, err := node.Open(options)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, running.Close()) }()
	server, err := api.NewServer(running, options.Config.API, options.Logger)
	if err != nil {
		return err
	}
	listener, err := net.Listen("tcp", options.Config.API.ListenAddress)
	if err != nil {
		return fmt.Errorf("listen for clients: %w", err)
	}
	defer serveAdministration(options, running)()

	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return server.Serve(listener) })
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
