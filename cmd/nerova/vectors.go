package main

import (
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"nerova.example/ledger/internal/ledger/conformance"
	"nerova.example/ledger/internal/ledger/release"
	"nerova.example/ledger/internal/ledger/rules"
)

func newVectorsCommand() *cobra.Command {
	var inputPath string
	var options conformance.Options
	command := &cobra.Command{
		Use:   "vectors",
		Short: "Execute a chain and print its block hashes, state roots and vote signatures",
		Long: `Execute a generated or given chain in memory, and print each block's hash, state
root and precommit signature. Every release prints the same bytes for the same
chain, up to the last height whose protocol version it supports.

With --json the output is the whole chain with its outcomes, which --input reads.
The command fails if an outcome differs from the one that the input expects.`,
		Example: "  nerova-2 vectors --seed 7 --json > chain.json\n  nerova-3 vectors --input chain.json",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			vectors, err := loadOrGenerateVectors(inputPath, options)
			if err != nil {
				return err
			}
			outcomes, executionErr := release.NewRegistry().ExecuteVectors(vectors)
			if len(outcomes) == 0 && executionErr != nil {
				return executionErr
			}
			mismatchErr := conformance.ReplaceExpectedOutcomes(vectors, outcomes)
			return errors.Join(mismatchErr, executionErr, printResult(command, vectors, func(w io.Writer) { writeBlockOutcomes(w, outcomes) }))
		},
	}
	flags := command.Flags()
	flags.StringVar(&inputPath, "input", "", "JSON `file` with the chain to execute instead of a generated one")
	flags.Uint64Var(&options.Seed, "seed", 1, "seed of the generated chain")
	flags.Uint16Var((*uint16)(&options.LastVersion), "protocol-version", uint16(release.Number), "last protocol version that the generated chain activates")
	flags.IntVar(&options.BlocksPerVersion, "blocks", 10, "generated blocks per protocol version")
	flags.IntVar(&options.TransactionsPerBlock, "transactions", 100, "generated transactions per block")
	for _, name := range []string{"seed", "protocol-version", "blocks", "transactions"} {
		command.MarkFlagsMutuallyExclusive("input", name)
	}
	return command
}

func loadOrGenerateVectors(inputPath string, options conformance.Options) (*rules.Vectors, error) {
	if inputPath != "" {
		return conformance.LoadVectors(inputPath)
	}
	if err := options.Validate(release.NewRegistry()); err != nil {
		return nil, newUsageError("%v", err)
	}
	chain, err := conformance.GenerateChain(release.NewRegistry(), options)
	if err != nil {
		return nil, err
	}
	return &chain.Vectors, nil
}

func writeBlockOutcomes(w io.Writer, outcomes []rules.Outcome) {
	for _, outcome := range outcomes {
		if outcome.Rejection != "" {
			fmt.Fprintf(w, "height=%d rejection=%s\n", outcome.Height, outcome.Rejection)
			continue
		}
		fmt.Fprintf(w, "height=%d block_hash=%s state_root=%s precommit_signature=%x\n",
			outcome.Height, outcome.BlockHash, outcome.StateRoot, outcome.Precommit[:])
	}
}
