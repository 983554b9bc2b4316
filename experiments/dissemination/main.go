// Command dissemination measures the fault-free path of three ways to distribute
// transactions and two ways to distribute votes, on the ledger's transport,
// erasure coding and signature verification, without state or disk.
// journal/dissemination-alternatives.md has the method and the results.
package main

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"net"
	"os"
	"os/exec"
	"runtime"
	"runtime/debug"
	"slices"
	"strconv"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"nerova.example/ledger/internal/platform/parallel"
	"nerova.example/ledger/internal/testnet/devnet"
)

const (
	localStartDelay = 10 * time.Second
	// exitTimeout after the last variant, remaining validator processes are killed.
	exitTimeout     = 10 * time.Second
	maxVariantCount = math.MaxUint8 / int(kindCount)
	minBlockCount   = 3
	// extraThreadCount equals the node's.
	extraThreadCount = 2
)

type options struct {
	experiment
	hostsPath                                                       string
	machineIndex, validatorIndex, validatorCount, basePort, heapMiB int
	startSeconds                                                    int64
	localIndexes                                                    []int
}

func main() {
	root := &cobra.Command{Use: "dissemination", Short: "Compare dissemination and voting designs", SilenceUsage: true}
	root.AddCommand(newRunCommand(), &cobra.Command{
		Use:   "merge DIRECTORY",
		Short: "Print a table of the summaries in or below DIRECTORY",
		Args:  cobra.ExactArgs(1),
		RunE:  func(_ *cobra.Command, arguments []string) error { return printReport(os.Stdout, arguments[0]) },
	})
	if root.Execute() != nil {
		os.Exit(1)
	}
}

func newRunCommand() *cobra.Command {
	var o options
	command := &cobra.Command{
		Use:   "run whole|streamed|batches/direct|relayed/zipf|single/RATE[/INTERVALms]...",
		Short: "Run this machine's validators through the variants, one after another",
		Args:  cobra.RangeArgs(1, maxVariantCount),
	}
	flags := command.Flags()
	flags.StringVar(&o.hostsPath, "hosts", "", `host list with lines "HOST validator|client REGION" (default: loopback)`)
	flags.IntVar(&o.machineIndex, "machine-index", 0, "index of this machine in the host list")
	flags.Int64Var(&o.startSeconds, "start-time", 0, "shared start of the first variant in Unix seconds (required with --hosts)")
	flags.StringVar(&o.outputDirectory, "output-directory", ".", "directory for summaries")
	flags.IntVar(&o.validatorCount, "validators", 16, "validator i runs on validator machine i mod their number")
	flags.IntVar(&o.blockCount, "blocks", 9, "blocks of each variant; the first and the last are not measured")
	flags.IntVar(&o.basePort, "base-port", 8000, "validator i listens on this port plus i")
	flags.IntVar(&o.heapMiB, "heap-mib", 0, "heap that each validator touches before the start and never exceeds (default: Go's)")
	flags.IntVar(&o.validatorIndex, "validator-index", -1, "run only this validator, in this process")
	command.RunE = func(_ *cobra.Command, variantNames []string) error {
		if err := o.resolveExperiment(variantNames); err != nil {
			return err
		}
		if o.validatorIndex >= 0 {
			return o.runValidatorProcess()
		}
		return o.runMachine()
	}
	return command
}

func (o *options) resolveExperiment(variantNames []string) (err error) {
	machines := []devnet.Machine{{Host: "127.0.0.1", Role: devnet.RoleValidator}}
	if o.hostsPath == "" {
		o.startSeconds = cmp.Or(o.startSeconds, time.Now().Add(localStartDelay).Unix())
	} else if machines, err = devnet.LoadHosts(o.hostsPath); err != nil {
		return err
	}
	switch o.firstStartTime = time.Unix(o.startSeconds, 0); {
	case o.validatorIndex < 0 && time.Now().After(o.firstStartTime):
		return fmt.Errorf("--start-time %d is in the past", o.startSeconds)
	case o.validatorCount < 2 || o.blockCount < minBlockCount:
		return fmt.Errorf("--validators is %d and --blocks %d, expected at least 2 and %d", o.validatorCount, o.blockCount, minBlockCount)
	case !slices.ContainsFunc(machines, func(m devnet.Machine) bool { return m.Role == devnet.RoleValidator }):
		return fmt.Errorf("%s lists no validator machine", o.hostsPath)
	}
	for index := 0; len(o.addresses) < o.validatorCount; index = (index + 1) % len(machines) {
		if machines[index].Role != devnet.RoleValidator {
			continue
		}
		if index == o.machineIndex {
			o.localIndexes = append(o.localIndexes, len(o.addresses))
		}
		o.addresses = append(o.addresses, net.JoinHostPort(machines[index].Host, strconv.Itoa(o.basePort+len(o.addresses))))
	}
	o.maxDialCount = max(1, maxMachineDialCount/max(1, len(o.localIndexes)))
	for _, name := range variantNames {
		parsed, err := parseVariant(name)
		if err != nil {
			return err
		}
		o.variants = append(o.variants, parsed)
	}
	return os.MkdirAll(o.outputDirectory, 0o750)
}

// runMachine starts a process for each validator, since each needs three file descriptors per peer.
func (o *options) runMachine() error {
	deadline := o.firstStartTime.Add(exitTimeout)
	for _, v := range o.variants {
		deadline = deadline.Add(v.computeDuration(o.blockCount))
	}
	ctx, cancel := context.WithDeadline(context.Background(), deadline)
	defer cancel()
	var group errgroup.Group
	for _, index := range o.localIndexes {
		arguments := slices.Concat(os.Args[1:], []string{fmt.Sprint("--start-time=", o.startSeconds), fmt.Sprint("--validator-index=", index)})
		process := exec.CommandContext(ctx, os.Args[0], arguments...)
		process.Stderr = os.Stderr
		group.Go(process.Run)
	}
	return group.Wait()
}

func (o *options) runValidatorProcess() error {
	address := fmt.Sprint(":", o.basePort+o.validatorIndex)
	if o.hostsPath == "" {
		address = "127.0.0.1" + address
	}
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return err
	}
	runtime.GOMAXPROCS(parallel.WorkerCount() + extraThreadCount)
	if o.heapMiB > 0 {
		reserveHeap(o.heapMiB << 20)
	}
	return o.runValidator(o.validatorIndex, listener)
}

// reserveHeap keeps the cost of first page faults out of the measurement (journal/memory-first-touch.md).
func reserveHeap(size int) {
	debug.SetGCPercent(-1)
	debug.SetMemoryLimit(int64(size))
	pages := make([]byte, size*7/8)
	for offset := 0; offset < len(pages); offset += os.Getpagesize() {
		pages[offset] = 1
	}
	runtime.GC()
}
