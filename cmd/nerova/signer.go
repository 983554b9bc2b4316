package main

import (
	"fmt"
	"io"
	"log/slog"
	"os/exec"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"nerova.example/ledger/internal/ledger/genesis"
	"nerova.example/ledger/internal/operations/remotesigner"
	"nerova.example/ledger/internal/operations/setup"
	"nerova.example/ledger/internal/platform/keyfile"
	"nerova.example/ledger/internal/platform/logqueue"
	"nerova.example/ledger/internal/platform/privilege"
	"nerova.example/ledger/protocol"
)

func newSignerCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "signer",
		Short: "Keep a validator's key and signing record in a process of their own",
		Long: "A signer holds the voting key for one node, or for a primary and its standby.\n" +
			"'init', 'authorize', 'remove' and 'run' take the signer's home. 'connect' and 'disconnect' take a node's.",
	}
	command.AddCommand(newSignerInitCommand(), newSignerRunCommand(), newSignerAuthorizeCommand(), newSignerRemoveCommand(),
		newSignerConnectCommand(), newSignerDisconnectCommand(), newSignerStatusCommand())
	return command
}

func newSignerRunCommand() *cobra.Command {
	command := &cobra.Command{Use: "run", Short: "Serve the authorized nodes", Args: cobra.NoArgs}
	home := addHomeFlag(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		if err := privilege.DropCaller(); err != nil {
			return err
		}
		logger, stopLogger := logqueue.NewLogger(command.ErrOrStderr(), slog.LevelInfo)
		defer stopLogger()
		return remotesigner.Run(command.Context(), remotesigner.Options{Home: *home, LoadKey: loadSigner, Logger: logger})
	}
	return command
}

// signerInitFlags are the arguments of 'signer init'.
type signerInitFlags struct {
	remotesigner.HomeOptions
	keySource, genesisPath      string
	operator, advertisedAddress string
	encryptsKey                 bool
}

func newSignerInitCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "init --listen-address ADDRESS",
		Short: "Create the home directory of a signer",
		Long: "Create a signer with a new key, or with the one in --key. A signer with an existing key gets its\n" +
			"signing record from 'nerova signer connect' on the validator. Without that record, it waits for a fence.",
		Example: "  nerova signer init --home signer --listen-address 10.0.0.5:7402 --key node.key --genesis genesis.json",
		Args:    cobra.NoArgs,
	}
	var f signerInitFlags
	home, flags := addHomeFlag(command), command.Flags()
	flags.StringVar(&f.ListenAddress, "listen-address", "", "`address` on which nodes connect: host:port or unix:PATH")
	flags.StringVar(&f.MetricsAddress, "metrics-address", remotesigner.DefaultMetricsAddress, "`host:port` of /metrics; empty for none")
	flags.StringVar(&f.keySource, "key", "", "key `file` to copy, or exec:PROGRAM (default: a new key)")
	flags.BoolVar(&f.encryptsKey, "encrypt", false, "encrypt the signer's key file with a passphrase, as an encrypted --key always is")
	flags.BoolVar(&f.IsKeyUnused, "key-has-never-voted", false, "start --key with an empty signing record; for any other key this can cause double signing")
	flags.StringVar(&f.genesisPath, "genesis", "", "genesis.json `file` of the network (default: install it later)")
	flags.StringVar(&f.operator, "operator", "", "also write descriptor.toml, with this "+operatorFlagUsage)
	flags.StringVar(&f.advertisedAddress, "advertised-address", "", "`host:port` that other nodes dial, for descriptor.toml")
	cobra.CheckErr(command.MarkFlagRequired("listen-address"))
	command.MarkFlagsRequiredTogether("operator", "advertised-address")
	command.RunE = func(command *cobra.Command, _ []string) error { return f.createHome(command, *home) }
	return command
}

func (f *signerInitFlags) createHome(command *cobra.Command, home string) error {
	key, err := f.loadKey(command)
	if err != nil {
		return err
	}
	if f.genesisPath != "" {
		if f.Genesis, err = privilege.LoadAsCaller(genesis.Load, f.genesisPath); err != nil {
			return err
		}
	}
	var descriptor setup.Descriptor
	if f.operator != "" {
		if descriptor, err = setup.SignDescriptor(digestKey{key}, f.operator, f.advertisedAddress); err != nil {
			return err
		}
	}
	f.PublicKey = key.PublicKey()
	if err = remotesigner.CreateHome(home, f.HomeOptions); err == nil && f.operator != "" {
		err = descriptor.Save(filepath.Join(home, setup.DescriptorFileName))
	}
	if err != nil {
		return err
	}
	return printResult(command, map[string]any{"public_key": f.PublicKey}, func(w io.Writer) {
		fmt.Fprintf(w, "Created the signer of key %s in %s. Next, run 'nerova signer authorize' for each node.\n", f.PublicKey, home)
	})
}

// loadKey also sets the options that describe the key.
func (f *signerInitFlags) loadKey(command *cobra.Command) (_ protocol.Signer, err error) {
	if program, isExternal := strings.CutPrefix(f.keySource, remotesigner.ExternalKeyPrefix); isExternal {
		if f.encryptsKey {
			return nil, newUsageError("--encrypt needs a key file, but --key is %s", f.keySource)
		}
		if program, err = exec.LookPath(program); err == nil {
			program, err = filepath.Abs(program)
		}
		if f.ExternalKey = remotesigner.ExternalKeyPrefix + program; err != nil {
			return nil, err
		}
		return loadSigner(command.Context(), f.ExternalKey)
	}
	key := protocol.GenerateKey()
	if f.keySource == "" {
		f.IsKeyUnused = true
	} else if key, err = loadKeyFileAsCaller(f.keySource, func() { f.encryptsKey = true }); err != nil {
		return nil, err
	}
	f.WriteKey = func(path string) error { return keyfile.Create(path, key) }
	if f.encryptsKey {
		f.WriteKey = func(path string) error { return createEncryptedKey(path, key) }
	}
	return key, nil
}

// loadKeyFileAsCaller calls onEncrypted before it reads a passphrase.
func loadKeyFileAsCaller(path string, onEncrypted func()) (*protocol.PrivateKey, error) {
	return privilege.LoadAsCaller(func(path string) (*protocol.PrivateKey, error) {
		return keyfile.LoadWithPassphrases(path, func(path string) ([]string, error) {
			onEncrypted()
			return readPassphrases("Passphrase of " + path)
		})
	}, path)
}

// digestKey is the votingkey.Key of a key file or an external program.
type digestKey struct{ protocol.Signer }

func (k digestKey) SignValue(domain protocol.Domain, value []byte) (protocol.Signature, error) {
	return k.SignDigest(protocol.ComputeHash(domain, value))
}
