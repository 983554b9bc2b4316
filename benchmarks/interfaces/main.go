// Command interfaces times each client feature through JSON, gRPC, the SDK and
// the command line, against a local network that it starts. It checks every
// answer. docs/interface-performance.md has the results.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"strings"
	"syscall"
)

type settings struct {
	binary, nodeCPUs, groups string
	clientCount, rowCount    int
}

var groups = map[string]func(*benchmark){
	"features": (*benchmark).measureFeatures, "contention": (*benchmark).measureContention,
	"singles": (*benchmark).measureSingleRequests, "clients": (*benchmark).measureConnectedClients, "file": (*benchmark).measurePaymentFile, "statements": (*benchmark).measureStatements,
}

func main() {
	var s settings
	flag.StringVar(&s.binary, "binary", "bin/nerova", "nerova binary of the latest release")
	flag.StringVar(&s.nodeCPUs, "node-cpus", "", "CPU list for taskset, such as 0,1, to which the measured node is limited")
	flag.StringVar(&s.groups, "groups", "features,contention,singles,clients,file,statements", "measurements to run")
	flag.IntVar(&s.clientCount, "clients", 10_000, "number of connected clients")
	flag.IntVar(&s.rowCount, "rows", 100_000, "number of rows of the payment file")
	flag.Parse()
	if err := runGroups(s); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func runGroups(s settings) error {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	printHeader()
	for name := range strings.SplitSeq(s.groups, ",") {
		if groups[name] == nil {
			return fmt.Errorf("-groups names %q, expected features, contention, singles, clients, file or statements", name)
		}
		b := &benchmark{settings: s}
		if name == "statements" {
			b.follower = &follower{}
		}
		b.ctx, b.fail = context.WithCancelCause(ctx)
		err := b.startNetwork()
		if err == nil {
			groups[name](b)
		}
		if err := errors.Join(err, context.Cause(b.ctx), b.stopNetwork()); err != nil {
			return err
		}
	}
	return nil
}
