package main

import (
	"encoding/json"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/procfs"
)

const summaryPrefix = "dissemination-summary-"

// result is one validator's measurement of one variant.
type result struct {
	Variant          string
	StartTimeMs      int64
	ValidatorCount   int
	MissingPeerCount int
	// Latency runs from a transaction's arrival to the precommit quorum at its
	// origin, and Quorum from the cutoff to the precommit quorum.
	Latency, Quorum distribution
	Usage           usage
}

type distribution struct {
	// ExpectedCount includes the samples that never completed, which count as infinite.
	ExpectedCount int
	SamplesMs     []float64
}

func (d *distribution) addSample(duration time.Duration) {
	d.SamplesMs = append(d.SamplesMs, float64(duration.Milliseconds()))
}

func (d *distribution) listSamples() []float64 {
	return slices.Concat(d.SamplesMs, slices.Repeat([]float64{math.Inf(1)}, d.ExpectedCount-len(d.SamplesMs)))
}

// usage holds what a validator sends and its whole machine computes, in each second.
type usage struct{ MessageCount, ByteCount, CPUSeconds float64 }

type counters struct {
	totals usage
	time   time.Time
}

// readCounters reports no CPU time on systems without /proc.
func (v *validator) readCounters() counters {
	current := counters{time: time.Now()}
	for _, lane := range v.transport.GetStatistics() {
		current.totals.MessageCount += float64(lane.SentMessages)
		current.totals.ByteCount += float64(lane.SentBytes)
	}
	if proc, err := procfs.NewDefaultFS(); err == nil {
		stat, _ := proc.Stat()
		cpu := stat.CPUTotal
		current.totals.CPUSeconds = cpu.User + cpu.Nice + cpu.System + cpu.IRQ + cpu.SoftIRQ
	}
	return current
}

func (c counters) computeUsage(before counters) usage {
	seconds := c.time.Sub(before.time).Seconds()
	return usage{
		MessageCount: (c.totals.MessageCount - before.totals.MessageCount) / seconds,
		ByteCount:    (c.totals.ByteCount - before.totals.ByteCount) / seconds,
		CPUSeconds:   (c.totals.CPUSeconds - before.totals.CPUSeconds) / seconds,
	}
}

// loadResults groups the results in or below directory by the start time of their variant.
func loadResults(directory string) (map[int64][]result, error) {
	groups := map[int64][]result{}
	err := filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !strings.HasPrefix(entry.Name(), summaryPrefix) {
			return err
		}
		data, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		var results []result
		if err := json.Unmarshal(data, &results); err != nil {
			return fmt.Errorf("decode %s: %w", path, err)
		}
		for _, r := range results {
			groups[r.StartTimeMs] = append(groups[r.StartTimeMs], r)
		}
		return nil
	})
	if err == nil && len(groups) == 0 {
		err = fmt.Errorf("%s holds no file %s*.json", directory, summaryPrefix)
	}
	return groups, err
}

func printReport(output io.Writer, directory string) error {
	groups, err := loadResults(directory)
	if err != nil {
		return err
	}
	rows := []string{
		"| Validators | Variant | Latency p50, p99 ms | Cutoff to quorum p50, p99 ms | Messages/s median, max " +
			"| MB/s median, max | Cores median, max | Missing peers |", strings.Repeat("|---", 8) + "|",
	}
	for _, startTimeMs := range slices.Sorted(maps.Keys(groups)) {
		rows = append(rows, formatRow(groups[startTimeMs]))
	}
	_, err = fmt.Fprintln(output, strings.Join(rows, "\n"))
	return err
}

func formatRow(results []result) string {
	var latencies, quorumTimes, messageCounts, megabytes, cores []float64
	missingPeerCount := 0
	for _, r := range results {
		latencies, quorumTimes = append(latencies, r.Latency.listSamples()...), append(quorumTimes, r.Quorum.listSamples()...)
		messageCounts, megabytes = append(messageCounts, r.Usage.MessageCount), append(megabytes, r.Usage.ByteCount/1e6)
		cores, missingPeerCount = append(cores, r.Usage.CPUSeconds), missingPeerCount+r.MissingPeerCount
	}
	return fmt.Sprintf("| %d of %d | %s | %s | %s | %s | %s | %s | %d |", len(results), results[0].ValidatorCount, results[0].Variant,
		formatQuantiles(latencies, 0.99, 0), formatQuantiles(quorumTimes, 0.99, 0), formatQuantiles(messageCounts, 1, 0),
		formatQuantiles(megabytes, 1, 2), formatQuantiles(cores, 1, 2), missingPeerCount)
}

// formatQuantiles returns the median and the upper quantile of values.
func formatQuantiles(values []float64, upper float64, precision int) string {
	if len(values) == 0 {
		return "-"
	}
	slices.Sort(values)
	return fmt.Sprintf("%.*f, %.*f", precision, values[len(values)/2], precision, values[int(math.Ceil(upper*float64(len(values))))-1])
}
