package main

import (
	"cmp"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"
)

func newDevnetGenerateCommand() *cobra.Command {
	var (
		events          scenarioFlags
		workload        workloadFlags
		seed            uint64
		outputDirectory string
	)
	command := &cobra.Command{
		Use:   "generate",
		Short: "Write the trace.jsonl and scenario.json that `devnet run` derives from the same flags",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			trace, plan, err := buildRunInputs(&workload, &events, selectSeed(command.Flags(), seed))
			if err != nil {
				return err
			}
			tracePath, scenarioPath := filepath.Join(outputDirectory, "trace.jsonl"), filepath.Join(outputDirectory, "scenario.json")
			for _, path := range []string{tracePath, scenarioPath} {
				if _, err := os.Stat(path); err == nil {
					return newUsageError("%s exists: remove it or choose another --output-directory", path)
				}
			}
			if err := cmp.Or(os.MkdirAll(outputDirectory, 0o750), plan.Save(scenarioPath), trace.WriteFile(tracePath)); err != nil {
				return err
			}
			return printWrittenPaths(command, tracePath, scenarioPath)
		},
	}
	flags := command.Flags()
	flags.SortFlags = false
	flags.StringVar(&outputDirectory, "output-directory", ".", "directory of the two files")
	flags.Uint64Var(&seed, "seed", 0, "seed of the trace and of the order of upgrades (default: random)")
	events.addEventFlags(flags)
	workload.addFlags(flags)
	return command
}
