package devnet

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"

	"nerova.example/ledger/internal/testnet/checker"
	"nerova.example/ledger/internal/testnet/devnet/breakdown"
	"nerova.example/ledger/internal/testnet/loadgen"
	"nerova.example/ledger/protocol"
)

// ViolationRunFailure is the kind of a violation that comes from the runner:
// some part of the run did not happen, so its promises are unchecked.
const ViolationRunFailure = "run_failure"

// MergeOptions describes what the runner could not observe.
type MergeOptions struct {
	// Partitions were applied to the network from outside the scenario.
	Partitions []checker.Partition
}

// LoadPartitions reads Partitions from a JSON file.
func (o *MergeOptions) LoadPartitions(path string) error {
	if err := readJSON(path, &o.Partitions); err != nil {
		return err
	}
	for index, partition := range o.Partitions {
		if partition.EndMs <= partition.StartMs || len(partition.Validators) == 0 {
			return fmt.Errorf("%s: partition %d needs validators and an end_ms above its start_ms", path, index)
		}
	}
	return nil
}

// merger accumulates the summaries of one run.
type merger struct {
	reference  *Summary
	report     Report
	run        checker.Run
	statistics loadgen.Statistics
	failures   []checker.Violation
	timings    []*breakdown.Validator
}

// MergeSummaries checks a run. A machine whose summary is missing, is from
// another run or holds a failure is a violation.
func MergeSummaries(summaries []*Summary, options MergeOptions) (*Report, error) {
	summaries = slices.SortedFunc(slices.Values(summaries), func(a, b *Summary) int { return cmp.Compare(a.Index, b.Index) })
	position := slices.IndexFunc(summaries, func(s *Summary) bool { return s.Genesis != nil && s.GenesisHash != protocol.Hash{} })
	if position < 0 {
		var failures []string
		for _, summary := range summaries {
			failures = append(failures, summary.Failures...)
		}
		return nil, fmt.Errorf("no summary holds genesis; the machines report: %s", strings.Join(slices.Compact(failures), "; "))
	}
	if err := summaries[position].Genesis.Validate(); err != nil {
		return nil, fmt.Errorf("genesis in the summary of machine %d: %w", summaries[position].Index, err)
	}
	m := newMerger(summaries[position])
	isMerged := map[int]bool{}
	for _, summary := range summaries {
		if isMerged[summary.Index] {
			return nil, fmt.Errorf("machine %d has several summaries: collect each run into its own directory", summary.Index)
		}
		isMerged[summary.Index] = true
		m.addSummary(summary)
	}
	for index := range m.reference.MachineCount {
		if !isMerged[index] {
			m.addFailure(index, "no summary was collected")
		}
	}
	return m.buildReport(options), nil
}

func newMerger(reference *Summary) *merger {
	m := &merger{
		reference: reference,
		report:    Report{Seed: reference.Seed, DurationMs: reference.DurationMs},
		run:       checker.Run{Genesis: reference.Genesis, StartTime: reference.StartTime, DurationMs: reference.DurationMs, Timeline: checker.Timeline{EndMs: math.MaxInt64}},
	}
	for index := range reference.Genesis.Validators {
		m.report.Validators = append(m.report.Validators, ValidatorReport{ValidatorStatus: ValidatorStatus{Index: index, Status: StatusUnreachable}})
	}
	return m
}

func (m *merger) addFailure(machineIndex int, message string) {
	m.failures = append(m.failures, checker.Violation{Kind: ViolationRunFailure, Message: fmt.Sprintf("machine %d: %s", machineIndex, message)})
}

func (m *merger) addSummary(summary *Summary) {
	for _, failure := range summary.Failures {
		m.addFailure(summary.Index, failure)
	}
	if summary.GenesisHash != m.reference.GenesisHash {
		if len(summary.Failures) == 0 {
			m.addFailure(summary.Index, fmt.Sprintf("its genesis differs from that of machine %d: compare their flags", m.reference.Index))
		}
		return
	}
	m.report.Machines = append(m.report.Machines, summary.MachineReport)
	m.report.Enactments = append(m.report.Enactments, summary.Enactments...)
	for _, validator := range summary.Validators {
		if validator.Index >= 0 && validator.Index < len(m.report.Validators) {
			m.report.Validators[validator.Index] = validator
		}
	}
	for _, timing := range summary.Timings {
		if timing.Index >= 0 && timing.Index < len(m.report.Validators) {
			m.timings = append(m.timings, timing)
		}
	}
	if len(summary.Nodes) > 0 {
		m.run.Nodes = append(m.run.Nodes, summary.Nodes...)
		m.run.Timeline.Observations = append(m.run.Timeline.Observations, summary.Observations...)
		m.run.Timeline.EndMs = min(m.run.Timeline.EndMs, summary.EndMs)
	}
	if summary.Statistics != nil {
		m.statistics.Merge(summary.Statistics)
	}
	if summary.History != nil {
		m.run.Histories = append(m.run.Histories, summary.History)
	}
}

func (m *merger) buildReport(options MergeOptions) *Report {
	if len(m.run.Nodes) == 0 {
		m.run.Timeline.EndMs = 0
	}
	for _, partition := range options.Partitions {
		m.run.Timeline.AddPartition(partition)
	}
	report := &m.report
	report.Summary, report.Verdict = m.statistics.Summarize(), *checker.EvaluateRun(m.run)
	report.Violations = slices.Insert(report.Violations, 0, m.failures...)
	report.computeBlockFigures(m.reference.Genesis.Version)
	for index, count := range report.MissedVoteCounts {
		report.Validators[index].MissedVotes = count
	}
	slices.SortFunc(m.timings, func(a, b *breakdown.Validator) int { return cmp.Compare(a.Index, b.Index) })
	document := m.reference.Genesis
	minIntervalMs := document.Parameters.BlockIntervalMs
	for _, enactment := range report.Enactments {
		minIntervalMs = min(minIntervalMs, cmp.Or(enactment.BlockIntervalMs, minIntervalMs))
	}
	report.Limit = breakdown.ComputeLimit(document.Checkpoint().NextValidators, m.timings, float64(minIntervalMs))
	report.computePhases(breakdown.GroupByHeight(m.timings))
	for index := range report.Phases {
		phase := &report.Phases[index]
		phase.BlockIntervalMs = findBlockIntervalMs(document.Parameters.BlockIntervalMs, report.Enactments, phase.StartMs+phase.DurationMs/2)
	}
	return report
}
