package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"github.com/cometbft/cometbft/config"
	"golang.org/x/sync/errgroup"

	"nerova.example/ledger/internal/testnet/devnet"
)

const loopbackHost = "127.0.0.1"

const (
	peerPortOffset = iota
	clientPortOffset
	portsPerValidator
)

// parameters must be equal on every machine of a run.
type parameters struct {
	Seed, AccountCount         uint64
	Rates                      []float64
	StepDuration, DrainTimeout time.Duration
	AccountSkew, NodeSkew      float64
	Settings                   settings
}

// benchmark is one machine's view of a run.
type benchmark struct {
	parameters
	fleet                      devnet.Fleet
	directory, outputDirectory string
}

func listLocalMachines(validatorCount int) []devnet.Machine {
	validators := slices.Repeat([]devnet.Machine{{Host: loopbackHost, Role: devnet.RoleValidator}}, max(validatorCount, 0))
	return append(validators, devnet.Machine{Host: loopbackHost, Role: devnet.RoleClient})
}

func listValidators(machines []devnet.Machine) []devnet.Machine {
	return slices.DeleteFunc(slices.Clone(machines), func(m devnet.Machine) bool { return m.Role != devnet.RoleValidator })
}

func (b *benchmark) formatAddress(host string, validatorIndex, portOffset int) string {
	return net.JoinHostPort(host, strconv.Itoa(b.fleet.BasePort+portsPerValidator*validatorIndex+portOffset))
}

func (b *benchmark) computeEndTime() time.Time {
	return b.fleet.StartTime.Add(time.Duration(len(b.Rates))*b.StepDuration + b.DrainTimeout)
}

func (b *benchmark) validate() error {
	machineCount, validatorCount := len(b.fleet.Machines), len(listValidators(b.fleet.Machines))
	switch {
	case validatorCount == 0 || validatorCount == machineCount:
		return errors.New("a run needs at least one validator machine and one client machine")
	case b.fleet.MachineIndex < 0 || b.fleet.MachineIndex >= machineCount:
		return fmt.Errorf("--machine-index is %d, expected 0 to %d", b.fleet.MachineIndex, machineCount-1)
	case b.Settings.Topology != topologyRegional && b.Settings.Topology != topologyFlat:
		return fmt.Errorf("--topology is %q, expected regional or flat", b.Settings.Topology)
	case b.Settings.MempoolType != config.MempoolTypeApp && b.Settings.MempoolType != config.MempoolTypeFlood:
		return fmt.Errorf("--mempool is %q, expected app or flood", b.Settings.MempoolType)
	case b.Settings.PeerCount < 2:
		return fmt.Errorf("--peers is %d, expected at least 2", b.Settings.PeerCount)
	case time.Until(b.fleet.StartTime) < 0:
		return fmt.Errorf("--start-time %d has passed", b.fleet.StartTime.Unix())
	}
	return nil
}

// runAllMachines runs every machine of the host list in this process.
func (b *benchmark) runAllMachines(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	ctx, stopValidators := context.WithCancel(ctx)
	defer stopValidators()
	for index, machine := range b.fleet.Machines {
		view := *b
		view.fleet.MachineIndex = index
		group.Go(func() error {
			if machine.Role == devnet.RoleClient {
				defer stopValidators()
			}
			return view.runMachine(ctx)
		})
	}
	return group.Wait()
}

func (b *benchmark) runMachine(ctx context.Context) (err error) {
	if err := b.validate(); err != nil {
		return err
	}
	// Mkdir fails on the home of an earlier run, whose write-ahead log would be replayed.
	home := filepath.Join(b.directory, fmt.Sprintf("machine-%d", b.fleet.MachineIndex))
	if err := errors.Join(os.MkdirAll(b.directory, 0o755), os.MkdirAll(b.outputDirectory, 0o755), os.Mkdir(home, 0o755)); err != nil {
		return err
	}
	result := summary{
		Run:          runIdentity{Parameters: b.parameters, StartMs: b.fleet.StartTime.UnixMilli(), MachineCount: len(b.fleet.Machines)},
		MachineIndex: b.fleet.MachineIndex,
	}
	if b.fleet.Machines[b.fleet.MachineIndex].Role == devnet.RoleValidator {
		result.Blocks, err = b.runValidator(ctx, home)
	} else {
		result.Statistics, err = b.runClient(ctx, home)
	}
	if err != nil {
		return err
	}
	encoded, err := json.Marshal(result)
	if err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(b.outputDirectory, fmt.Sprintf("%s%d.json", summaryPrefix, result.MachineIndex)), encoded, 0o644)
}
