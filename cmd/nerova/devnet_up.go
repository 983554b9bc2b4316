package main

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/internal/testnet/devnet"
	"nerova.example/ledger/internal/testnet/devnet/scenario"
	"nerova.example/ledger/internal/testnet/loadgen"
	"nerova.example/ledger/protocol"
)

const (
	upAccountCount = 1000
	upAssetScale   = 2
)

type devnetUpFlags struct {
	options       devnet.Options
	scenario      scenarioFlags
	specification devnet.Specification
}

func newDevnetUpCommand() *cobra.Command {
	f := devnetUpFlags{specification: devnet.Specification{AssetScale: upAssetScale, HasStatementIndex: true}}
	command := &cobra.Command{
		Use:   "up",
		Short: "Run a local network until interrupted",
		Long: "Run a local network until interrupted, and print its endpoints and funded keys. Validator 0 serves statements.\n" +
			"If the directory holds a network, restart it, with each validator on the release that it last ran.",
		Example: "  nerova devnet up --validators 4 --directory .devnet/local",
		Args:    cobra.NoArgs,
		RunE:    func(command *cobra.Command, _ []string) error { return f.runCommand(command) },
	}
	flags := command.Flags()
	flags.SortFlags = false
	addDevnetOptionFlags(flags, &f.options)
	flags.StringVar(&f.options.ReleaseDirectory, "release-directory", "",
		"directory of nerova-1 to nerova-6 (default: run this program, or what the network last ran)")
	flags.Uint64Var(&f.specification.Seed, "seed", 0, "seed of the validators' keys (default: random)")
	f.scenario.addNetworkFlags(flags)
	addOpeningBalanceFlags(flags, &f.specification.Accounts, upAccountCount)
	return command
}

func (f *devnetUpFlags) runCommand(command *cobra.Command) (err error) {
	if err := completeDevnetOptions(command, &f.options); err != nil {
		return err
	}
	ctx, isRestart := command.Context(), devnet.HasNetwork(f.options.Directory)
	getNetwork := f.createNetwork
	if isRestart {
		getNetwork = f.openNetwork
	}
	network, err := getNetwork(command)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, network.Close()) }()
	if err := network.Start(); err != nil {
		return err
	}
	if !isRestart {
		if err := network.WaitUntilVoting(ctx, time.Now().Add(devnet.StartupTimeout)); err != nil {
			return err
		}
	}
	// A network that cannot converge is still worth inspecting.
	statuses, convergenceErr := network.WaitForConvergence(ctx, time.Now().Add(devnet.DefaultConvergenceTimeout))
	if convergenceErr != nil {
		f.options.ReportProgress(convergenceErr.Error())
	}
	description := describeDevnet(network, statuses)
	if err := printResult(command, description, description.writeText); err != nil {
		return err
	}
	<-ctx.Done()
	f.options.ReportProgress("stopping the validators")
	return nil
}

func (f *devnetUpFlags) createNetwork(command *cobra.Command) (*devnet.Network, error) {
	plan, err := f.scenario.buildScenario(0, 0)
	if err != nil {
		return nil, err
	}
	if f.options.ReleaseDirectory == "" {
		executable, err := os.Executable()
		if err != nil {
			return nil, err
		}
		f.options.ReleaseDirectory, plan.Binaries = filepath.Dir(executable), map[int]string{scenario.LatestRelease: filepath.Base(executable)}
	}
	f.specification.Scenario, f.specification.Seed = plan, selectSeed(command.Flags(), f.specification.Seed)
	return devnet.CreateNetwork(command.Context(), f.specification, f.options)
}

// openNetwork accepts the command line that created the network, but no flag
// that contradicts it.
func (f *devnetUpFlags) openNetwork(command *cobra.Command) (*devnet.Network, error) {
	network, err := devnet.OpenNetwork(f.options)
	if err != nil {
		return nil, err
	}
	saved := network.GetSpecification()
	power, _ := saved.Scenario.Power.MarshalJSON()
	for name, value := range map[string]any{
		"validators": saved.Scenario.Validators, "operators": saved.Scenario.Operators, "power": strings.Trim(string(power), `"[]`),
		"initial-release": saved.Scenario.InitialRelease, "activation-delay": saved.Scenario.ActivationDelay,
		"block-interval-ms": saved.Scenario.BlockIntervalMs, "seed": saved.Seed,
		"accounts": saved.Accounts.Accounts, "assets": saved.Accounts.Assets, "initial-balance": saved.Accounts.InitialBalance,
	} {
		if flag := command.Flag(name); flag.Changed && !strings.EqualFold(flag.Value.String(), fmt.Sprint(value)) {
			return nil, errors.Join(newUsageError("--%s is %s, but the network in %s has %v", name, flag.Value, f.options.Directory, value), network.Close())
		}
	}
	return network, nil
}

type devnetDescription struct {
	GenesisHash     protocol.Hash     `json:"genesis_hash"`
	GenesisPath     string            `json:"genesis_path"`
	Validators      []devnetValidator `json:"validators"`
	Accounts        []devnetAccount   `json:"accounts"`
	TransferCommand string            `json:"transfer_command"`
	DashboardURL    string            `json:"dashboard_url"`
}

type devnetValidator struct {
	devnet.ValidatorStatus
	Endpoint  string `json:"endpoint"`
	ProcessID int    `json:"process_id"`
	Home      string `json:"home"`
}

type devnetAccount struct {
	Address protocol.Address `json:"address"`
	KeyPath string           `json:"key_path"`
}

func describeDevnet(network *devnet.Network, statuses []devnet.ValidatorStatus) devnetDescription {
	d := devnetDescription{GenesisHash: network.Genesis.Hash(), GenesisPath: config.GenesisPath(network.Directory)}
	endpoints := network.ListEndpoints()
	d.DashboardURL = endpoints[0]
	for index, status := range statuses {
		d.Validators = append(d.Validators, devnetValidator{
			ValidatorStatus: status, Endpoint: endpoints[index], ProcessID: status.ProcessID, Home: devnet.GetHomeDirectory(network.Directory, index),
		})
	}
	for account, path := range network.ListAccountKeyPaths() {
		d.Accounts = append(d.Accounts, devnetAccount{Address: loadgen.DeriveKey(uint64(account)).PublicKey().Address(), KeyPath: path})
	}
	d.TransferCommand = formatShellCommand(os.Args[0], "transfer", "--home", d.Validators[0].Home,
		"--key", d.Accounts[0].KeyPath, "--to", d.Accounts[len(d.Accounts)-1].Address.String(),
		"--amount", "1", "--asset", network.Genesis.Assets[0].Code)
	return d
}

func (d devnetDescription) writeText(w io.Writer) {
	fmt.Fprintf(w, "Network %s\n\nVALIDATOR\tENDPOINT\tRELEASE\tSTATUS\tHEIGHT\tPID\tHOME\n", d.GenesisHash)
	for _, v := range d.Validators {
		fmt.Fprintf(w, "%d\t%s\t%d\t%s\t%d\t%d\t%s\n", v.Index, v.Endpoint, v.Release, v.Status, v.Height, v.ProcessID, v.Home)
	}
	fmt.Fprint(w, "\nFUNDED ACCOUNT\tKEY FILE\n")
	for _, account := range d.Accounts {
		fmt.Fprintf(w, "%s\t%s\n", account.Address, account.KeyPath)
	}
	fmt.Fprintf(w, "\nDashboard: %s (every endpoint serves one)\n", d.DashboardURL)
	fmt.Fprintf(w, "\nSend a transfer from another terminal:\n\n  %s\n\nPress Ctrl-C to stop the network.\n", d.TransferCommand)
}

var plainShellWord = regexp.MustCompile(`^[\w./:,=-]+$`)

func formatShellCommand(words ...string) string {
	for index, word := range words {
		if !plainShellWord.MatchString(word) {
			words[index] = "'" + strings.ReplaceAll(word, "'", `'\''`) + "'"
		}
	}
	return strings.Join(words, " ")
}
