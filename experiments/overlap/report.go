package main

import (
	"fmt"
	"io"
	"slices"
	"time"

	"nerova.example/ledger/internal/testnet/loadgen"
)

// result is what one or several validators measured in one variant.
type result struct {
	Variant  string
	Duration time.Duration
	Latency  loadgen.Histogram
	// SlotNumbers lists the committed blocks.
	SlotNumbers []int
}

func newResult(variantName string, transferCount uint32) result {
	return result{Variant: variantName, Latency: loadgen.Histogram{Buckets: map[int64]uint64{}, Count: uint64(transferCount)}}
}

// mergeResults returns one result for each variant. It fails if two validators committed different chains.
func mergeResults(results []result) (merged []result, err error) {
	for _, next := range results {
		index := slices.IndexFunc(merged, func(other result) bool { return other.Variant == next.Variant })
		if index < 0 {
			merged = append(merged, next)
			continue
		}
		total := &merged[index]
		commonCount := min(len(total.SlotNumbers), len(next.SlotNumbers))
		if !slices.Equal(total.SlotNumbers[:commonCount], next.SlotNumbers[:commonCount]) {
			return nil, fmt.Errorf("validators committed different chains in %s", next.Variant)
		}
		total.SlotNumbers = append(total.SlotNumbers, next.SlotNumbers[commonCount:]...)
		total.Latency.Merge(next.Latency)
	}
	return merged, nil
}

func printReport(output io.Writer, merged []result) {
	fmt.Fprintln(output, "| Variant | Blocks per second | p50 | p99 | Slowest |\n|---|---|---|---|---|")
	for _, total := range merged {
		latency := total.Latency.ComputePercentiles()
		fmt.Fprintf(output, "| %s | %.1f | %v | %v | %v |\n", total.Variant, float64(len(total.SlotNumbers))/total.Duration.Seconds(), latency.P50, latency.P99, latency.Max)
	}
}
