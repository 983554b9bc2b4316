package main

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"nerova.example/ledger/internal/testnet/devnet"
)

func newDevnetCommand() *cobra.Command {
	command := &cobra.Command{Use: "devnet", Short: "Run test networks of real validator processes"}
	command.AddCommand(newDevnetUpCommand(), newDevnetRunCommand(), newDevnetGenerateCommand(), newDevnetPrepareCommand(), newDevnetMergeCommand())
	return command
}

func addDevnetOptionFlags(flags *pflag.FlagSet, options *devnet.Options) {
	flags.StringVar(&options.Directory, "directory", "", "directory of the network's files (required)")
	flags.StringVar(&options.CacheDirectory, "cache-directory", "", "directory in which runs share opening balances")
	flags.StringArrayVar(&options.NodeArguments, "node-flag", nil,
		"extra argument of every node; {index} and {home} are replaced (repeatable)")
	flags.StringArrayVar(&options.NodeEnvironment, "node-env", nil, "extra NAME=value of every node, with the same replacements (repeatable)")
}

// completeDevnetOptions validates the flags of addDevnetOptionFlags and sends
// progress to standard error.
func completeDevnetOptions(command *cobra.Command, options *devnet.Options) error {
	if options.Directory == "" {
		return newUsageError("--directory is required")
	}
	for _, variable := range options.NodeEnvironment {
		if strings.Index(variable, "=") < 1 {
			return newUsageError("--node-env is %q, expected NAME=value", variable)
		}
	}
	var mutex sync.Mutex
	options.ReportProgress = func(line string) {
		mutex.Lock()
		defer mutex.Unlock()
		fmt.Fprintln(command.ErrOrStderr(), escapeControlCharacters(line))
	}
	return nil
}

// selectSeed returns the value of --seed, or a random one that is small enough
// to be exact in any JSON reader.
func selectSeed(flags *pflag.FlagSet, seed uint64) uint64 {
	if flags.Changed("seed") {
		return seed
	}
	return rand.Uint64N(1 << 53)
}

// rejectFlags returns a usage error if one of names is set.
func rejectFlags(flags *pflag.FlagSet, reason string, names ...string) error {
	for _, name := range names {
		if flags.Changed(name) {
			return newUsageError("--%s has no effect %s", name, reason)
		}
	}
	return nil
}
