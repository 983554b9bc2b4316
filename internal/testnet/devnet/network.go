package devnet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"nerova.example/ledger/client"
	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/internal/ledger/genesis"
	"nerova.example/ledger/internal/network/transport"
	"nerova.example/ledger/internal/platform/vfs"
	"nerova.example/ledger/internal/testnet/devnet/partition"
)

// Options holds the settings of one invocation of the runner.
type Options struct {
	// MaxOverloadRetries configures the clients; see client.Config.
	MaxOverloadRetries int
	Directory          string
	// ReleaseDirectory holds nerova-1 to nerova-6. For an existing
	// network it defaults to the last one used.
	ReleaseDirectory string
	// CacheDirectory holds the opening balances. It defaults to Directory.
	CacheDirectory string
	// StateDirectory, if set, holds the state of each validator of a new network, with {index} replaced.
	StateDirectory string
	// NodeArguments and NodeEnvironment are added to every node process, with
	// {index} and {home} replaced by the validator's values.
	NodeArguments, NodeEnvironment []string
	// Fleet is nil if everything runs on this machine.
	Fleet *Fleet
	// ReportProgress, if set, receives lines of text from any goroutine.
	ReportProgress func(line string)
}

// manifest is the content of devnet.json.
type manifest struct {
	Specification
	ReleaseDirectory string `json:"release_directory"`
	BalancesPath     string `json:"balances_path"`
	// BasePorts holds each validator's last block of ports, except in a fleet.
	BasePorts []int `json:"base_ports,omitempty"`
	// FleetStartTime identifies a fleet run, for its resumption.
	FleetStartTime time.Time `json:"fleet_start_time,omitzero"`
}

// Network controls those validators of a network that run on this machine.
type Network struct {
	// Directory is absolute.
	Directory string
	Genesis   *genesis.Document

	options  Options
	manifest manifest
	// locations covers all validators of the network, and then their second nodes.
	locations  []location
	validators []*validator
	partitions *partition.Table
	// statusClient is separate from the load's client, so polls never queue behind load.
	statusClient *client.Client
	openTime     time.Time
	// cleanups run in reverse order.
	cleanups []func()
}

// HasNetwork reports whether directory holds a network that OpenNetwork can open.
func HasNetwork(directory string) bool { return fileExists(filepath.Join(directory, manifestFileName)) }

func newNetwork(saved manifest, options Options) (*Network, error) {
	if options.Fleet != nil {
		if err := options.Fleet.validate(saved.Scenario.Validators); err != nil {
			return nil, err
		}
		saved.FleetStartTime = options.Fleet.StartTime
	}
	directory, err := filepath.Abs(options.Directory)
	if err != nil {
		return nil, err
	}
	if saved.ReleaseDirectory, err = filepath.Abs(cmp.Or(options.ReleaseDirectory, saved.ReleaseDirectory)); err != nil {
		return nil, err
	}
	return &Network{
		Directory: directory, options: options, manifest: saved,
		partitions: partition.NewTable(saved.Scenario.Validators), openTime: time.Now(),
	}, nil
}

// OpenNetwork opens an existing network, with each validator on the release
// that it last ran. With options.Fleet, which resumes a run, validators that the
// scenario has killed or paused stay so; otherwise Start starts them all.
func OpenNetwork(options Options) (*Network, error) {
	var saved manifest
	path := filepath.Join(options.Directory, manifestFileName)
	if err := readJSON(path, &saved); err != nil {
		return nil, err
	}
	switch {
	case saved.Scenario == nil || saved.Scenario.Validate() != nil:
		return nil, fmt.Errorf("%s has no valid scenario", path)
	case options.Fleet == nil && !saved.FleetStartTime.IsZero():
		return nil, fmt.Errorf("directory %s holds only one machine's part of a fleet", options.Directory)
	case options.Fleet != nil && !saved.FleetStartTime.Equal(options.Fleet.StartTime):
		return nil, fmt.Errorf("directory %s holds a run with another start time: remove it or choose another", options.Directory)
	}
	network, err := newNetwork(saved, options)
	if err != nil {
		return nil, err
	}
	if err := network.loadFiles(); err != nil {
		return nil, errors.Join(err, network.Close())
	}
	return network, nil
}

func (n *Network) loadFiles() (err error) {
	if err := n.lockDirectory(); err != nil {
		return err
	}
	if n.Genesis, err = genesis.Load(config.GenesisPath(n.Directory)); err != nil {
		return err
	}
	if err := n.assignLocations(); err != nil {
		return err
	}
	for _, validator := range n.listNodes() {
		settings, err := config.Load(validator.home)
		if err != nil {
			return err
		}
		if err := cmp.Or(validator.loadRecord(), n.checkBinary(validator.record.Binary), n.saveNodeConfig(validator, settings)); err != nil {
			return err
		}
		if n.options.Fleet == nil {
			validator.record.IsKilled, validator.record.IsPaused = false, false
		}
	}
	return n.saveManifest()
}

// GetSpecification returns what the network was created from.
func (n *Network) GetSpecification() Specification { return n.manifest.Specification }

func (n *Network) saveManifest() error {
	return writeJSON(filepath.Join(n.Directory, manifestFileName), n.manifest)
}

func (n *Network) lockDirectory() error {
	if err := vfs.OS.MkdirAll(n.Directory); err != nil {
		return err
	}
	lock, err := vfs.OS.LockDirectory(n.Directory)
	if err != nil {
		return fmt.Errorf("another runner may be using the network: %w", err)
	}
	n.cleanups = append(n.cleanups, func() { _ = lock.Close() })
	return nil
}

func (n *Network) resolveBinary(binary string) string {
	return config.ResolvePath(n.manifest.ReleaseDirectory, binary)
}

func (n *Network) checkBinary(binary string) error {
	if _, err := exec.LookPath(n.resolveBinary(binary)); err != nil {
		return fmt.Errorf("release binary is unusable (run `make releases`, or set --release-directory): %w", err)
	}
	return nil
}

func (n *Network) logf(format string, arguments ...any) {
	if n.options.ReportProgress != nil {
		n.options.ReportProgress(fmt.Sprintf(format, arguments...))
	}
}

// Start starts this machine's validators, and their proxies and monitors, which
// run until Close. It does not wait for the validators to vote.
func (n *Network) Start() (err error) {
	if n.statusClient, err = n.NewClient(); err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(context.Background())
	var background sync.WaitGroup
	n.cleanups = append(n.cleanups, background.Wait, cancel)
	if n.manifest.Scenario.NeedsProxies() {
		if err := n.startProxies(ctx, &background); err != nil {
			return err
		}
	}
	for _, validator := range n.listNodes() {
		if validator.pair != nil {
			if err := validator.pair.startSigner(); err != nil {
				return fmt.Errorf("start the signer of validator %d: %w", validator.index, err)
			}
		}
		if err := validator.restoreProcess(); err != nil {
			return err
		}
		background.Go(func() { validator.monitorProcess(ctx) })
	}
	return nil
}

func (n *Network) startProxies(ctx context.Context, background *sync.WaitGroup) error {
	dialerIndexes := map[string]int{}
	for index, validator := range n.Genesis.Validators {
		dialerIndexes[transport.ServerNameForDialer(validator.PublicKey)] = index
	}
	for _, validator := range n.listNodes() {
		location := n.locations[validator.endpoint]
		listener, err := new(net.ListenConfig).Listen(ctx, "tcp", location.formatListenAddress(peerPortOffset))
		if err != nil {
			return fmt.Errorf("start the proxy of validator %d: %w", validator.index, err)
		}
		proxy := &partition.Proxy{
			Table: n.partitions, ValidatorIndex: validator.index,
			BackendAddress: location.formatBackendAddress(), DialerIndexes: dialerIndexes,
			Delay: time.Duration(n.manifest.Scenario.LinkDelayMs) * time.Millisecond,
		}
		background.Go(func() { proxy.Serve(ctx, listener) })
	}
	return nil
}

// forEachValidator calls action concurrently for this machine's validators.
func (n *Network) forEachValidator(action func(position int, v *validator) error) error {
	errs := make([]error, len(n.validators))
	var group sync.WaitGroup
	for position, validator := range n.validators {
		group.Go(func() { errs[position] = action(position, validator) })
	}
	group.Wait()
	return errors.Join(errs...)
}

func (n *Network) stopValidators() error {
	return n.forEachValidator(func(_ int, v *validator) error {
		if v.pair != nil {
			return v.pair.stopProcesses()
		}
		return v.stopProcess()
	})
}

// Close stops the validators gracefully and releases all resources.
func (n *Network) Close() error {
	err := n.stopValidators()
	for _, cleanup := range slices.Backward(n.cleanups) {
		cleanup()
	}
	n.cleanups = nil
	return err
}
