package main

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"
	"unicode"

	"github.com/spf13/cobra"

	"nerova.example/ledger/client"
	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/internal/ledger/genesis"
	"nerova.example/ledger/internal/operations/setup"
	"nerova.example/ledger/protocol"
)

// commandRetryTimeout is shorter than the SDK's default, because a person waits.
const commandRetryTimeout = 5 * time.Second

// networkFlags name the network of a client command.
type networkFlags struct {
	nodes                            []string
	genesis, tokenFile, caFile, home string
	checkpoint                       string
	timeout                          time.Duration
	minHeight                        uint64
	trustsNodeState                  bool
	// serverName replaces the dialed host in the verification of the home's own node.
	serverName string
	// genesisAssets is set once a genesis file has been loaded.
	genesisAssets []genesis.Asset
	// isLongRunning selects the settings of a long, unattended run: no default timeout,
	// and retries for as long as the SDK allows.
	isLongRunning bool
	// adjustConfig is optional, and sees the complete settings.
	adjustConfig func(*client.Config) error
}

// setClientAction adds the network flags to command, and makes it call run with
// a client and with --timeout applied to the command's context.
func setClientAction(command *cobra.Command, run func(ledger *client.Client, arguments []string) error) *networkFlags {
	network, flags := addNetworkFlags(command), command.Flags()
	flags.DurationVar(&network.timeout, "timeout", 3*time.Minute, "longest wait for a verified answer")
	flags.Uint64Var(&network.minHeight, "min-height", 0, "use no state older than this `height`, such as that of a receipt")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		ledger, err := network.openClient()
		if err != nil {
			return err
		}
		defer ledger.Close()
		if !network.isLongRunning || flags.Changed("timeout") {
			ctx, cancel := context.WithTimeout(command.Context(), network.timeout)
			defer cancel()
			command.SetContext(ctx)
		}
		if err := ledger.WaitForHeight(command.Context(), network.minHeight); err != nil {
			return fmt.Errorf("wait for --min-height %d: %w", network.minHeight, err)
		}
		defer reserveReceiptPath(command)()
		return run(ledger, arguments)
	}
	return network
}

func addNetworkFlags(command *cobra.Command) *networkFlags {
	network, flags := &networkFlags{}, command.Flags()
	flags.StringVar(&network.genesis, "genesis", "", "trusted genesis `file or hash` ($NEROVA_GENESIS)")
	network.addNodeFlags(command)
	flags.StringVar(&network.home, "home", "", "node home `directory` that supplies --node, --genesis, --checkpoint, --ca-file and --token-file ($NEROVA_HOME)")
	flags.BoolVar(&network.trustsNodeState, "trust-node-state", false, "accept balances, signers and key statuses without proofs, which a token limited to accounts never gets")
	return network
}

func (f *networkFlags) addNodeFlags(command *cobra.Command) {
	flags := command.Flags()
	flags.StringSliceVar(&f.nodes, "node", nil, "API `address` of a node, as host:port or URL; repeat it for failover ($NEROVA_NODE)")
	flags.StringVar(&f.tokenFile, "token-file", "", "`file` that holds the client token ($NEROVA_TOKEN_FILE)")
	flags.StringVar(&f.caFile, "ca-file", "", "PEM `file` of the trusted TLS certificates ($NEROVA_CA_FILE)")
	flags.StringVar(&f.checkpoint, "checkpoint", "", "trusted `block` after a fork, as HEIGHT:HASH:COMMON_HEIGHT ($NEROVA_CHECKPOINT)")
}

func (f *networkFlags) openClient() (*client.Client, error) {
	f.applyEnvironment()
	if err := f.applyHome(); err != nil {
		return nil, err
	}
	if len(f.nodes) == 0 || f.genesis == "" {
		return nil, newUsageError("name the network with --node and --genesis, or with --home")
	}
	settings := client.Config{Endpoints: f.nodes, RetryTimeout: commandRetryTimeout, TrustsNodeState: f.trustsNodeState}
	if f.isLongRunning {
		settings.RetryTimeout, settings.MaxOverloadRetries = client.DefaultRetryTimeout, math.MaxInt
	}
	if err := f.loadGenesis(&settings); err != nil {
		return nil, err
	}
	if err := f.loadCredentials(&settings); err != nil {
		return nil, err
	}
	trusted, err := f.loadTrustedBlock()
	if err != nil {
		return nil, err
	}
	if settings.TrustedBlock = trusted; f.adjustConfig != nil {
		if err := f.adjustConfig(&settings); err != nil {
			return nil, err
		}
	}
	ledger, err := client.New(settings)
	if err != nil {
		return nil, newUsageError("%w", err)
	}
	return ledger, nil
}

// applyEnvironment fills unset flags. The flag --home overrides the variables
// that it replaces, or it would not select the network that it names.
func (f *networkFlags) applyEnvironment() {
	if f.home != "" {
		return
	}
	f.tokenFile = cmp.Or(f.tokenFile, os.Getenv("NEROVA_TOKEN_FILE"))
	f.home = os.Getenv("NEROVA_HOME")
	f.genesis = cmp.Or(f.genesis, os.Getenv("NEROVA_GENESIS"))
	f.caFile = cmp.Or(f.caFile, os.Getenv("NEROVA_CA_FILE"))
	if len(f.nodes) == 0 {
		f.nodes = strings.Fields(strings.ReplaceAll(os.Getenv("NEROVA_NODE"), ",", " "))
	}
}

func (f *networkFlags) applyHome() error {
	if f.home == "" {
		return nil
	}
	settings, err := config.Load(f.home)
	if err != nil {
		return err
	}
	f.genesis = cmp.Or(f.genesis, config.GenesisPath(f.home))
	f.caFile = cmp.Or(f.caFile, settings.API.TLSCertificate)
	host, port, err := net.SplitHostPort(settings.API.ListenAddress)
	if host == "" || net.ParseIP(host).IsUnspecified() {
		host = "127.0.0.1"
	}
	ownNode := []string{net.JoinHostPort(host, port)}
	if len(f.nodes) == 0 {
		f.nodes = ownNode
	}
	if slices.Equal(f.nodes, ownNode) {
		f.serverName = selectServerName(settings.API.TLSCertificate, host)
	}
	// The operator's token goes only to the node that issued it.
	tokenPath := filepath.Join(f.home, setup.OperatorTokenFileName)
	if _, err := os.Stat(tokenPath); err == nil && slices.Equal(f.nodes, ownNode) {
		f.tokenFile = cmp.Or(f.tokenFile, tokenPath)
	}
	f.tokenFile = cmp.Or(f.tokenFile, os.Getenv("NEROVA_TOKEN_FILE"))
	return err
}

func (f *networkFlags) loadCredentials(settings *client.Config) (err error) {
	if f.tokenFile != "" {
		if settings.Token, err = readTokenFile("--token-file", f.tokenFile); err != nil {
			return err
		}
	}
	if f.caFile != "" {
		if settings.TLS, err = client.LoadTLSConfig(f.caFile); err == nil {
			settings.TLS.ServerName = f.serverName
		}
	}
	return err
}

func readTokenFile(flag, path string) (string, error) {
	token, err := readTextFile(path)
	if err != nil {
		return "", fmt.Errorf("read %s: %w", flag, err)
	}
	if token = strings.TrimSpace(token); token == "" || strings.ContainsFunc(token, unicode.IsControl) {
		return "", newUsageError("%s %s is empty, or has several lines or a control character, expected one token", flag, path)
	}
	return token, nil
}

func (f *networkFlags) loadGenesis(settings *client.Config) error {
	if settings.Genesis.UnmarshalText([]byte(f.genesis)) != nil {
		document, err := genesis.Load(f.genesis)
		if err != nil {
			return newUsageError("--genesis is neither 64 hexadecimal digits nor a genesis file: %w", err)
		}
		settings.Checkpoint, f.genesisAssets = new(document.Checkpoint()), document.Assets
		settings.Genesis = settings.Checkpoint.Header.ComputeHash()
	}
	return nil
}

// addGenesisFlags adds the flags of a command that verifies without a node.
func addGenesisFlags(command *cobra.Command) *networkFlags {
	network := &networkFlags{}
	command.Flags().StringVar(&network.genesis, "genesis", "", "trusted genesis `file or hash` ($NEROVA_GENESIS)")
	command.Flags().StringVar(&network.home, "home", "", "node home `directory` that supplies --genesis ($NEROVA_HOME)")
	return network
}

func (f *networkFlags) loadGenesisHash() (protocol.Hash, error) {
	if f.applyEnvironment(); f.genesis == "" && f.home == "" {
		return protocol.Hash{}, newUsageError("name the trusted network with --genesis or --home")
	}
	f.genesis = cmp.Or(f.genesis, config.GenesisPath(f.home))
	var settings client.Config
	err := f.loadGenesis(&settings)
	return settings.Genesis, err
}
