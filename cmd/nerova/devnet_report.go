package main

import (
	"fmt"
	"io"
	"maps"
	"slices"

	"github.com/spf13/cobra"

	"nerova.example/ledger/internal/testnet/devnet"
	"nerova.example/ledger/internal/testnet/loadgen"
)

const maxPrintedViolations = 10

// printDevnetReport returns an error if the report has a violation.
func printDevnetReport(command *cobra.Command, report *devnet.Report, path string) error {
	err := printResult(command, report, func(w io.Writer) {
		for _, violation := range report.Violations[:min(len(report.Violations), maxPrintedViolations)] {
			fmt.Fprintf(w, "VIOLATION %s: %s\n", violation.Kind, violation.Message)
		}
		writePhaseTable(w, report)
		fmt.Fprintf(w, "\nreport\t%s\nseed\t%d\nviolations\t%d\n", path, report.Seed, len(report.Violations))
		writeValidatorFigures(w, report.Validators)
		writeRestartFigures(w, report.Validators)
		writeBlockFigures(w, report)
		writeLatencyFigures(w, report.Summary)
	})
	if err == nil && len(report.Violations) > 0 {
		return fmt.Errorf("the run has %d violations: see %s", len(report.Violations), path)
	}
	return err
}

func writeValidatorFigures(w io.Writer, validators []devnet.ValidatorReport) {
	groupSizes := map[string]int{}
	var totalCores, maxCores float64
	var peakMemoryBytes uint64
	for _, validator := range validators {
		groupSizes[fmt.Sprintf("%s on release %d", validator.Status, validator.Release)]++
		totalCores += validator.CPUCores
		maxCores, peakMemoryBytes = max(maxCores, validator.CPUCores), max(peakMemoryBytes, validator.PeakMemoryBytes)
	}
	for _, group := range slices.Sorted(maps.Keys(groupSizes)) {
		fmt.Fprintf(w, "validators\t%d %s\n", groupSizes[group], group)
	}
	fmt.Fprintf(w, "cpu per validator\t%.2f cores (highest %.2f)\n", totalCores/float64(len(validators)), maxCores)
	fmt.Fprintf(w, "peak memory\t%d MiB\n", peakMemoryBytes>>20)
}

func writeRestartFigures(w io.Writer, validators []devnet.ValidatorReport) {
	durationsMs := map[string][]int64{}
	for _, validator := range validators {
		for _, restart := range validator.Restarts {
			signal := "SIGTERM"
			if restart.WasKilled {
				signal = "SIGKILL"
			}
			if restart.FirstVoteAfterMs > 0 {
				durationsMs[signal] = append(durationsMs[signal], restart.FirstVoteAfterMs)
			}
		}
	}
	for _, signal := range slices.Sorted(maps.Keys(durationsMs)) {
		sorted := slices.Sorted(slices.Values(durationsMs[signal]))
		fmt.Fprintf(w, "launch to first vote\t%d restarts after %s: median %d ms, slowest %d ms\n", len(sorted), signal, sorted[len(sorted)/2], slices.Max(sorted))
	}
}

func writeBlockFigures(w io.Writer, report *devnet.Report) {
	fmt.Fprintf(w, "blocks\t%d\nfailed rounds\t%d\n", len(report.Blocks), report.FailedRounds)
	fmt.Fprintf(w, "longest gap\t%d ms between non-empty blocks\n", report.LongestNonEmptyGapMs)
	for _, activation := range report.Activations {
		fmt.Fprintf(w, "protocol %d\tactive from height %d, at %.1f s\n", activation.ProtocolVersion, activation.Height, float64(activation.AtMs)/1000)
	}
	fmt.Fprintf(w, "throughput\t%.0f tx/s\n", report.TransactionsPerSecond)
}

func writeLatencyFigures(w io.Writer, summary loadgen.Summary) {
	outcomes := summary.Outcomes
	fmt.Fprintf(w, "transactions\t%d succeeded, %d failed, %d refused, %d unanswered\n",
		outcomes[loadgen.OutcomeSucceeded], outcomes[loadgen.OutcomeFailed], outcomes[loadgen.OutcomeRefused], outcomes[loadgen.OutcomeUnanswered])
	for _, code := range slices.Sorted(maps.Keys(summary.Codes)) {
		fmt.Fprintf(w, "\t%d %s\n", summary.Codes[code], code)
	}
	for _, code := range slices.Sorted(maps.Keys(summary.ExpectedRefusals.Codes)) {
		fmt.Fprintf(w, "expected refusals\t%d %s\n", summary.ExpectedRefusals.Codes[code], code)
	}
	if count := summary.Resubmissions.Latency.Count; count > 0 {
		fmt.Fprintf(w, "resubmissions\t%d\n", count)
	}
	if light := summary.LightClient; light.Count > 0 {
		fmt.Fprintf(w, "light client\t%d lines, p50 %v, p99 %v\n", light.Count, light.P50, light.P99)
	}
	fmt.Fprintf(w, "latency p50\t%v\nlatency p99.9\t%v\nlatency p99\t%v\n", summary.Latency.P50, summary.Latency.P999, summary.Latency.P99)
}
