package main

import (
	"encoding/json"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"sort"
	"strings"
	"text/tabwriter"

	"nerova.example/ledger/internal/testnet/loadgen"
)

const summaryPrefix = "cometbft-summary-"

type runIdentity struct {
	Parameters   parameters
	StartMs      int64
	MachineCount int
}

// summary is one machine's result: Blocks of a validator, or Statistics of a client.
type summary struct {
	Run          runIdentity
	MachineIndex int
	Blocks       []blockRecord
	Statistics   *loadgen.Statistics
}

// blockRecord describes one commit. ExecutedCount and CPUMs are cumulative.
type blockRecord struct {
	AtMs, CPUMs                int64
	ExecutedCount, ParentRound int
}

func readSummaries(directory string) (summaries []summary, err error) {
	err = filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !strings.HasPrefix(entry.Name(), summaryPrefix) {
			return err
		}
		encoded, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		var next summary
		if err := json.Unmarshal(encoded, &next); err != nil {
			return fmt.Errorf("decode %s: %w", path, err)
		}
		if slices.ContainsFunc(summaries, func(s summary) bool { return s.MachineIndex == next.MachineIndex && reflect.DeepEqual(s.Run, next.Run) }) {
			return fmt.Errorf("%s repeats the summary of machine %d", path, next.MachineIndex)
		}
		summaries = append(summaries, next)
		return nil
	})
	if err == nil && len(summaries) == 0 {
		err = fmt.Errorf("%s contains no %sN.json", directory, summaryPrefix)
	}
	return summaries, err
}

// printReport prints a table for each run. It fails if a run lacks a machine's summary.
func printReport(output io.Writer, directory string) error {
	summaries, err := readSummaries(directory)
	if err != nil {
		return err
	}
	for len(summaries) > 0 {
		run := summaries[0].Run
		isOfRun := func(s summary) bool { return reflect.DeepEqual(s.Run, run) }
		selected := slices.DeleteFunc(slices.Clone(summaries), func(s summary) bool { return !isOfRun(s) })
		summaries = slices.DeleteFunc(summaries, isOfRun)
		printRun(output, run, selected)
		if len(selected) != run.MachineCount {
			err = fmt.Errorf("the run that started at %d ms has %d summaries, expected %d", run.StartMs, len(selected), run.MachineCount)
		}
	}
	return err
}

func printRun(output io.Writer, run runIdentity, summaries []summary) {
	var statistics loadgen.Statistics
	var chains [][]blockRecord
	for _, machine := range summaries {
		if machine.Statistics != nil {
			statistics.Merge(machine.Statistics)
		} else {
			chains = append(chains, machine.Blocks)
		}
	}
	total, stepMs := statistics.Summarize(), run.Parameters.StepDuration.Milliseconds()
	fmt.Fprintf(output, "%+v\n", run)
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "offered/s\tcommitted/s\tp50\tp99\tblocks\tfewest blocks\tfailed rounds\tmedian cores\tmax cores")
	for index, phase := range total.Phases {
		step := measureStep(chains, int64(index)*stepMs, int64(index+1)*stepMs)
		fmt.Fprintf(table, "%.0f\t%.0f\t%v\t%v\t%.0f\t%.0f\t%.0f\t%.2f\t%.2f\n", phase.Rate, computeQuantile(step.rates, 0.5),
			phase.Latency.P50, phase.Latency.P99, computeQuantile(step.blockCounts, 0.5), computeQuantile(step.blockCounts, 0),
			computeQuantile(step.failedRounds, 0.5), computeQuantile(step.cores, 0.5), computeQuantile(step.cores, 1))
	}
	table.Flush()
	fmt.Fprintf(output, "outcomes %v, load generator lateness p99 %v\n\n", total.Outcomes, total.Lateness.P99)
}

// stepSamples has one sample per validator; cores omits validators without a commit.
type stepSamples struct{ rates, blockCounts, failedRounds, cores []float64 }

func measureStep(chains [][]blockRecord, startMs, endMs int64) (step stepSamples) {
	for _, blocks := range chains {
		countBlocksBefore := func(atMs int64) int {
			return sort.Search(len(blocks), func(index int) bool { return blocks[index].AtMs >= atMs })
		}
		startIndex, endIndex := countBlocksBefore(startMs), countBlocksBefore(endMs)
		var previous blockRecord
		if startIndex > 0 {
			previous = blocks[startIndex-1]
		}
		last, failedRounds := previous, 0
		for _, last = range blocks[startIndex:endIndex] {
			failedRounds += last.ParentRound
		}
		step.rates = append(step.rates, 1000*float64(last.ExecutedCount-previous.ExecutedCount)/float64(endMs-startMs))
		step.blockCounts = append(step.blockCounts, float64(endIndex-startIndex))
		step.failedRounds = append(step.failedRounds, float64(failedRounds))
		if last.AtMs > previous.AtMs {
			step.cores = append(step.cores, float64(last.CPUMs-previous.CPUMs)/float64(last.AtMs-previous.AtMs))
		}
	}
	return step
}

func computeQuantile(samples []float64, fraction float64) float64 {
	if len(samples) == 0 {
		return 0
	}
	return slices.Sorted(slices.Values(samples))[int(fraction*float64(len(samples)-1))]
}
