package main

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"nerova.example/ledger/client"
	"nerova.example/ledger/internal/gateway"
	"nerova.example/ledger/internal/gateway/httpapi"
	"nerova.example/ledger/internal/iso20022"
	"nerova.example/ledger/internal/platform/logqueue"
	"nerova.example/ledger/protocol"
)

const clientTokensFlag = "client-tokens"

// gatewayFlags are the arguments of 'gateway'.
type gatewayFlags struct {
	network                           *networkFlags
	service                           gateway.Config
	server                            httpapi.Config
	listenAddress, accountsPath       string
	keys, watchedAccounts, nodeTokens []string
}

func newGatewayCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "gateway --client-tokens FILE --key KEY...",
		Short: "Serve a participant's payments, events and statements over HTTP",
		Long: "Serve a participant's payments, events and statements over HTTP. The gateway signs with the participant's keys,\n" +
			"fails over between nodes and verifies every answer. It stores nothing, so any number of copies can run.",
		Example: "  nerova gateway token create --client-tokens clients.txt --output core.token core-banking\n" +
			"  nerova gateway --client-tokens clients.txt --key bank.key --genesis genesis.json --node 127.0.0.1:7401",
		Args: cobra.NoArgs,
	}
	f, flags := &gatewayFlags{network: addNetworkFlags(command)}, command.Flags()
	flags.StringVar(&f.listenAddress, "listen-address", "127.0.0.1:7410", "`host:port` to serve; any but loopback needs --tls-certificate")
	flags.StringVar(&f.server.CertificatePath, "tls-certificate", "", "PEM `file` of the gateway's certificate chain")
	flags.StringVar(&f.server.KeyPath, "tls-key", "", "PEM `file` of that certificate's key")
	addClientTokensFlag(command, &f.server.TokensPath)
	flags.StringArrayVar(&f.keys, "key", nil, "key `file` or exec:PROGRAM, for its own account, or as ADDRESS=KEY for another; repeat it for each account and signer")
	flags.StringSliceVar(&f.watchedAccounts, "watch", nil, "`addresses` of further accounts, which the gateway only reads")
	flags.StringVar(&f.accountsPath, accountsFlag, "", accountsFlagUsage)
	flags.StringArrayVar(&f.nodeTokens, "node-token", nil, "`NODE=FILE` with the token for one --node, in place of --token-file")
	flags.BoolVar(&f.service.UsesIndex, "use-index", false, "read events and statements from the statement index instead of whole blocks; a node can then omit an entry")
	flags.DurationVar(&f.service.RequestTimeout, "request-timeout", gateway.DefaultRequestTimeout, "longest wait for an outcome, which is then unknown")
	flags.IntVar(&f.service.MaxInFlight, "max-in-flight", gateway.DefaultMaxInFlight, "most payments and reads in progress; further ones are refused")
	command.MarkFlagsRequiredTogether("tls-certificate", "tls-key")
	command.MarkFlagsOneRequired("key", "watch")
	command.RunE = func(command *cobra.Command, _ []string) error { return f.runGateway(command) }
	command.AddCommand(newGatewayTokenCommand())
	return command
}

func addClientTokensFlag(command *cobra.Command, path *string) {
	command.Flags().StringVar(path, clientTokensFlag, "", "`file` with the hashes of the tokens of the gateway's clients")
	cobra.CheckErr(command.MarkFlagRequired(clientTokensFlag))
}

func newGatewayTokenCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "token",
		Short: "Create, revoke and list the tokens of a gateway's clients",
		Long:  "Create, revoke and list the tokens of a gateway's clients. A running gateway applies a change within a second.",
	}
	create := &cobra.Command{Short: "Create a token for a client; the file stores only its hash"}
	addTokenCommands(command, create, nil, func(command *cobra.Command, run func(path string, arguments []string) error) {
		var path string
		addClientTokensFlag(command, &path)
		command.RunE = func(_ *cobra.Command, arguments []string) error { return run(path, arguments) }
	})
	return command
}

func (f *gatewayFlags) runGateway(command *cobra.Command) (err error) {
	if f.service.RequestTimeout <= 0 || f.service.MaxInFlight <= 0 {
		return newUsageError("--request-timeout is %s and --max-in-flight is %d, expected positive values", f.service.RequestTimeout, f.service.MaxInFlight)
	}
	if command.Flags().Changed(accountsFlag) {
		if f.server.Identifiers, err = iso20022.LoadAccounts(f.accountsPath); err != nil {
			return fmt.Errorf("--%s: %w", accountsFlag, err)
		}
	}
	f.network.adjustConfig = f.adjustClientConfig
	if f.service.Ledger, err = f.network.openClient(); err != nil {
		return err
	}
	defer f.service.Ledger.Close()
	// External keys outlive the signal, because the requests in progress still need them.
	keyContext, stopKeys := context.WithCancel(context.WithoutCancel(command.Context()))
	defer stopKeys()
	if f.service.Accounts, err = f.loadAccounts(keyContext); err != nil {
		return err
	}
	logger, stopLogger := logqueue.NewLogger(command.ErrOrStderr(), slog.LevelInfo)
	defer stopLogger()
	f.service.Logger, f.server.Logger = logger, logger
	f.server.Service = gateway.NewService(f.service)
	defer f.server.Service.Close()
	server, err := httpapi.NewServer(f.server)
	if err != nil {
		return err
	}
	listener, err := server.Listen(f.listenAddress)
	if err != nil {
		return err
	}
	return f.announceAndServe(command, server, listener)
}

func (f *gatewayFlags) announceAndServe(command *cobra.Command, server *httpapi.Server, listener net.Listener) error {
	defer listener.Close()
	url := "http://" + listener.Addr().String()
	if f.server.CertificatePath != "" {
		url = "https://" + listener.Addr().String()
	}
	accounts := f.server.Service.ListAccounts(command.Context())
	err := printResult(command, map[string]any{"url": url, "accounts": accounts}, func(w io.Writer) {
		fmt.Fprintf(w, "Gateway:\t%s\n", url)
		for _, account := range accounts {
			fmt.Fprintf(w, "Account:\t%s\n", account)
		}
	})
	if err != nil {
		return err
	}
	return server.Serve(command.Context(), listener)
}

func (f *gatewayFlags) adjustClientConfig(settings *client.Config) (err error) {
	f.service.AdjustClientConfig(settings)
	settings.EndpointTokens = map[string]string{}
	for _, text := range f.nodeTokens {
		node, path, _ := strings.Cut(text, "=")
		if !slices.Contains(settings.Endpoints, node) || path == "" {
			return newUsageError("--node-token is %q, expected NODE=FILE with one of the nodes %s", text, settings.Endpoints)
		} else if settings.EndpointTokens[node], err = readTokenFile("--node-token", path); err != nil {
			return err
		}
	}
	return nil
}

func (f *gatewayFlags) loadAccounts(ctx context.Context) (map[protocol.Address][]protocol.Signer, error) {
	accounts, signersBySource := map[protocol.Address][]protocol.Signer{}, map[string]protocol.Signer{}
	for _, text := range f.watchedAccounts {
		account, err := protocol.ParseAddress(text)
		if err != nil {
			return nil, newUsageError("--watch: %w", err)
		}
		accounts[account] = nil
	}
	for _, text := range f.keys {
		account, source, err := cutAccount(text)
		if err == nil && signersBySource[source] == nil {
			signersBySource[source], err = loadGatewaySigner(ctx, source)
		}
		if err != nil {
			return nil, err
		}
		signer := signersBySource[source]
		if account == (protocol.Address{}) {
			account = signer.PublicKey().Address()
		}
		if !slices.Contains(protocol.ListPublicKeys(accounts[account]), signer.PublicKey()) {
			accounts[account] = append(accounts[account], signer)
		}
	}
	return accounts, nil
}

// cutAccount splits a value of --key. Without ADDRESS=, account is zero.
func cutAccount(text string) (account protocol.Address, source string, err error) {
	prefix, source, hasAccount := strings.Cut(text, "=")
	if !hasAccount || !strings.HasPrefix(strings.ToLower(prefix), "nrv") {
		return account, text, nil
	} else if account, err = protocol.ParseAddress(prefix); err != nil {
		return account, "", newUsageError("--key: %w", err)
	}
	return account, source, nil
}

func loadGatewaySigner(ctx context.Context, source string) (protocol.Signer, error) {
	if !strings.HasPrefix(source, "exec:") {
		return loadSigner(ctx, source)
	}
	return gateway.StartExternalKey(ctx, func(ctx context.Context) (protocol.Signer, error) { return loadSigner(ctx, source) })
}
