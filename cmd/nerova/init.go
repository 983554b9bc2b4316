package main

import (
	"cmp"
	"fmt"
	"io"
	"path/filepath"

	"github.com/spf13/cobra"

	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/internal/operations/setup"
	"nerova.example/ledger/protocol"
)

const operatorFlagUsage = "`name` of the organization: lower-case letters, digits, '.', '_' and '-'"

func newInitCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "init --operator NAME",
		Short: "Create the home directory of a new validator or follower",
		Long: "Create a home directory with a new key, its signing record, config.toml and descriptor.toml.\n" +
			"Publish only descriptor.toml. Then run 'nerova genesis install' and 'nerova node'.\n\n" +
			"The API admits only clients with a token; commands with --home use operator.token.\n" +
			"An API address other than loopback also gets a TLS certificate.",
		Example: "  nerova init --home alpha --operator alpha --advertised-address node1.alpha.example:7400\n" +
			"  nerova init --home reader --operator alpha --seed alpha/descriptor.toml",
		Args: cobra.NoArgs,
	}
	var options setup.HomeOptions
	home, flags := addHomeFlag(command), command.Flags()
	flags.StringVar(&options.Operator, "operator", "", operatorFlagUsage)
	flags.StringVar(&options.AdvertisedAddress, "advertised-address", "", "`host:port` that other nodes dial; required unless --seed is set")
	flags.StringVar(&options.ListenAddress, "listen-address", "", "`host:port` to listen on for peers (default: the advertised port)")
	flags.StringVar(&options.APIAddress, "api-address", config.Default().API.ListenAddress, "`host:port` to listen on for clients")
	flags.StringSliceVar(&options.APIHosts, "api-host", nil, "DNS `name` or IP address for the API certificate; enables TLS and tokens")
	flags.BoolVar(&options.StartsFromSnapshot, "from-snapshot", false, "join a running network without its opening balances")
	flags.BoolVar(&options.IsArchive, "archive", false, "keep every block, so that validators can prune; --seed must name a validator of the same operator")
	seeds := flags.StringArray("seed", nil, "`node` to connect to first: a descriptor file, or KEY@host:port; repeatable")
	cobra.CheckErr(command.MarkFlagRequired("operator"))
	command.MarkFlagsOneRequired("advertised-address", "seed")
	command.RunE = func(*cobra.Command, []string) error {
		for _, text := range *seeds {
			seed, err := parsePeerNode(text)
			if err != nil {
				return newUsageError("--seed: %w", err)
			} else if seed.Address == "" {
				return newUsageError("--seed %s has no address", text)
			}
			options.Seeds = append(options.Seeds, seed)
		}
		descriptor, err := setup.CreateHome(*home, options)
		if err != nil {
			return err
		}
		return printDescriptor(command, *home, descriptor)
	}
	return command
}

func newDescriptorCommand() *cobra.Command {
	create := &cobra.Command{
		Use:   "create --operator NAME",
		Short: "Sign descriptor.toml again, with the current peer.advertised_address",
		Args:  cobra.NoArgs,
	}
	home, operator := addHomeFlag(create), create.Flags().String("operator", "", operatorFlagUsage)
	cobra.CheckErr(create.MarkFlagRequired("operator"))
	create.RunE = func(*cobra.Command, []string) error {
		descriptor, err := setup.RenewDescriptor(*home, *operator)
		if err != nil {
			return err
		}
		return printDescriptor(create, *home, descriptor)
	}
	command := &cobra.Command{Use: "descriptor", Short: "Maintain the signed public identity of a node"}
	command.AddCommand(create)
	return command
}

func printDescriptor(command *cobra.Command, home string, descriptor setup.Descriptor) error {
	result := struct {
		Operator    string             `json:"operator"`
		PublicKey   protocol.PublicKey `json:"public_key"`
		PeerAddress string             `json:"peer_address"`
		Path        string             `json:"descriptor"`
	}{descriptor.Operator, descriptor.PublicKey, descriptor.PeerAddress, filepath.Join(home, setup.DescriptorFileName)}
	return printResult(command, result, func(w io.Writer) {
		fmt.Fprintf(w, "Operator:\t%s\nPublic key:\t%s\nPeer address:\t%s\nDescriptor:\t%s\n",
			result.Operator, result.PublicKey, cmp.Or(result.PeerAddress, "none"), result.Path)
	})
}
