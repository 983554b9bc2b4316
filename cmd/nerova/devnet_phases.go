package main

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"nerova.example/ledger/internal/testnet/devnet"
	"nerova.example/ledger/internal/testnet/devnet/breakdown"
	"nerova.example/ledger/internal/testnet/loadgen"
)

const (
	emptyCell = "-"
	// maxPrintedCauses bounds the causes of lateness that are printed for a phase.
	maxPrintedCauses = 3
)

// phaseTable shows where the time goes, with a column for the limit and one for each phase.
type phaseTable struct {
	io.Writer
	*devnet.Report
}

func writePhaseTable(w io.Writer, report *devnet.Report) {
	t := phaseTable{w, report}
	t.writeRequestRows()
	t.writeHeightRows()
	t.writeResourceRows()
	t.writeLimitRows()
	if limit := t.Limit; limit != nil {
		fmt.Fprintf(w, "\nThe limit counts three one-way delays (median round trip %.1f ms) and three fsyncs (%.2f ms), but no computing or bandwidth.\n"+
			"A request's limit adds the hop to the proposer and the wait for a cutoff, and omits the last fsync.\n", limit.RoundTripMs, limit.SyncMs)
	}
	for index := range t.Phases {
		t.writeStragglers(index)
	}
}

func (t phaseTable) writeRow(label, limit string, formatCell func(phaseIndex int) string) {
	fmt.Fprint(t, label, "\t", limit)
	for index := range t.Phases {
		fmt.Fprint(t, "\t", formatCell(index))
	}
	fmt.Fprintln(t)
}

func (t phaseTable) writeHeading(label string) { t.writeRow(label, "", func(int) string { return "" }) }

func (t phaseTable) writeRequestRows() {
	type phase = devnet.PhaseReport
	writeRow := func(label, limit string, formatCell func(phase) string) {
		t.writeRow(label, limit, func(index int) string { return formatCell(t.Phases[index]) })
	}
	requestLimit := emptyCell
	if t.Limit != nil {
		requestLimit = fmt.Sprintf("%.0f ms; %.0f ms", t.Limit.RequestP50Ms, t.Limit.RequestP99Ms)
	}
	writeRow("\nREQUESTS", "limit", func(p phase) string { return fmt.Sprintf("%s, %.0f s", p.Name, float64(p.DurationMs)/1000) })
	writeRow("offered tx/s", "", func(p phase) string { return fmt.Sprintf("%.0f", p.Rate) })
	writeRow("goodput; worst over 10 s", "", func(p phase) string { return fmt.Sprintf("%.0f; %.0f", p.Goodput, p.WorstGoodput) })
	writeRow("refused; unanswered", "", func(p phase) string {
		return fmt.Sprintf("%d; %d", p.Outcomes[loadgen.OutcomeRefused], p.Outcomes[loadgen.OutcomeUnanswered])
	})
	writeRow("accepted p50; p99", requestLimit, func(p phase) string { return fmt.Sprintf("%v; %v", p.AcceptedLatency.P50, p.AcceptedLatency.P99) })
	writeRow("p99 with refusals", "", func(p phase) string { return p.Latency.P99.String() })
	writeRow("block interval", "", func(p phase) string { return fmt.Sprintf("%d ms", p.BlockIntervalMs) })
	writeRow("blocks; failed rounds", "", func(p phase) string { return fmt.Sprintf("%d; %d", p.BlockCount, p.FailedRounds) })
	writeRow("bytes to peers per tx: mean; max", "", func(p phase) string { return formatBytesPerTransaction(p.PeerBytes) })
	if slices.ContainsFunc(t.Phases, func(p phase) bool { return p.WireBytes.Max > 0 }) {
		writeRow("bytes on the wire per tx", "", func(p phase) string { return formatBytesPerTransaction(p.WireBytes) })
	}
}

func formatBytesPerTransaction(sent devnet.BytesPerTransaction) string {
	if sent.Max == 0 {
		return emptyCell
	}
	return fmt.Sprintf("%.0f; %.0f", sent.Mean, sent.Max)
}

var shareLabels = []struct {
	activity breakdown.Activity
	label    string
}{
	{breakdown.Computing, "computing"}, {breakdown.Transfer, "transfer of the block"}, {breakdown.Disk, "disk"},
	{breakdown.WaitForCutoff, "waiting for the cutoff"}, {breakdown.WaitForProposal, "waiting for the proposal"},
	{breakdown.WaitForPrevotes, "waiting for prevotes"}, {breakdown.WaitForPrecommits, "waiting for precommits"},
	{breakdown.FailedRounds, "failed rounds"}, {breakdown.Download, "catching up"}, {breakdown.PreviousHeight, "the previous height"},
}

func describeActivity(activity breakdown.Activity) string {
	for _, share := range shareLabels {
		if share.activity == activity {
			return share.label
		}
	}
	return string(activity)
}

// writeHeightRow leaves the cell of a phase without timelines empty.
func (t phaseTable) writeHeightRow(label, limit string, formatCell func(*breakdown.Phase) string) {
	t.writeRow(label, limit, func(index int) string {
		if heights := t.Phases[index].Heights; heights != nil {
			return formatCell(heights)
		}
		return emptyCell
	})
}

func (t phaseTable) writeHeightRows() {
	t.writeRow("validators with a timeline", "", func(index int) string {
		heights := cmp.Or(t.Phases[index].Heights, &breakdown.Phase{})
		if heights.MinValidatorCount < heights.ValidatorCount {
			return fmt.Sprintf("%d to %d of %d", heights.MinValidatorCount, heights.ValidatorCount, len(t.Validators))
		}
		return fmt.Sprintf("%d of %d", heights.ValidatorCount, len(t.Validators))
	})
	position := slices.IndexFunc(t.Phases, func(p devnet.PhaseReport) bool { return p.Heights != nil })
	if position < 0 {
		return
	}
	t.writeHeightRow("heights with a timeline", "", func(p *breakdown.Phase) string { return fmt.Sprint(p.HeightCount) })
	t.writeHeading("MS FROM THE CUTOFF: half, 90%, last")
	for index, stage := range t.Phases[position].Heights.Stages {
		limit := emptyCell
		if t.Limit != nil {
			limit = formatStage(t.Limit.Stages[index])
		}
		t.writeHeightRow(strings.ReplaceAll(stage.Name, "_", " "), limit, func(p *breakdown.Phase) string { return formatStage(p.Stages[index]) })
	}
	t.writeHeightRow("slowest height, until half", "", func(p *breakdown.Phase) string { return fmt.Sprintf("%.0f at height %d", p.SlowestMs, p.SlowestHeight) })
	t.writeHeading("A HEIGHT'S PATH, at the first 90%")
	for _, share := range shareLabels {
		if slices.ContainsFunc(t.Phases, func(p devnet.PhaseReport) bool { return p.Heights != nil && p.Heights.Shares[share.activity] > 0 }) {
			t.writeHeightRow(share.label, "", func(p *breakdown.Phase) string { return fmt.Sprintf("%.1f%%", 100*p.Shares[share.activity]) })
		}
	}
	t.writeHeightRow("all execution and checks; all fsyncs", "", func(p *breakdown.Phase) string {
		return fmt.Sprintf("%.1f%%; %.1f%%", 100*p.ComputeShare, 100*p.SyncShare)
	})
}

func formatStage(stage breakdown.Stage) string {
	if stage.LastMs < 10 {
		return fmt.Sprintf("%.1f, %.1f, %.1f", stage.HalfMs, stage.NinetyMs, stage.LastMs)
	}
	return fmt.Sprintf("%.0f, %.0f, %.0f", stage.HalfMs, stage.NinetyMs, stage.LastMs)
}

func (t phaseTable) writeResourceRows() {
	writeRow := func(label string, scale float64, selectValues func(devnet.Usage) []float64) {
		t.writeRow(label, "", func(index int) string {
			var values []float64
			for _, validator := range t.Validators {
				if phaseValues := selectValues(validator.Usage); index < len(phaseValues) {
					values = append(values, scale*phaseValues[index])
				}
			}
			if slices.Sort(values); len(values) == 0 {
				return emptyCell
			}
			return fmt.Sprintf("%.2f; %.2f", values[(len(values)-1)/2], slices.Max(values))
		})
	}
	t.writeHeading("A VALIDATOR: median; busiest")
	writeRow("cores", 1, func(u devnet.Usage) []float64 { return u.PhaseCPUCores })
	writeRow("of those, in the kernel", 1, func(u devnet.Usage) []float64 { return u.PhaseKernelCores })
	writeRow("threads waiting for a core", 1, func(u devnet.Usage) []float64 { return u.PhaseRunQueueCores })
	writeRow("Mbit/s sent to peers", 8e-6, func(u devnet.Usage) []float64 { return u.PhaseSentBytesPerSecond })
}

// writeLimitRows shows the validators' block limits, and which limits caused their refusals.
func (t phaseTable) writeLimitRows() {
	blockLimits, refusalRates := make([][]float64, len(t.Phases)), map[string][]float64{}
	for _, validator := range t.Validators {
		for index, blockLimit := range validator.PhaseBlockLimit[:min(len(validator.PhaseBlockLimit), len(t.Phases))] {
			blockLimits[index] = append(blockLimits[index], blockLimit)
		}
		for limit, rates := range validator.PhaseRefusalsPerSecond {
			if refusalRates[limit] == nil {
				refusalRates[limit] = make([]float64, len(t.Phases))
			}
			for index, rate := range rates[:min(len(rates), len(t.Phases))] {
				refusalRates[limit][index] += rate
			}
		}
	}
	t.writeRow("block limit: median; lowest", "", func(index int) string {
		values := blockLimits[index]
		if slices.Sort(values); len(values) == 0 || values[len(values)-1] == 0 {
			return emptyCell
		}
		return fmt.Sprintf("%.0f; %.0f", values[(len(values)-1)/2], values[0])
	})
	for _, limit := range slices.Sorted(maps.Keys(refusalRates)) {
		t.writeRow("refusals/s of all, limit "+limit, "", func(index int) string { return fmt.Sprintf("%.0f", refusalRates[limit][index]) })
	}
}

func (t phaseTable) writeStragglers(phaseIndex int) {
	phase := t.Phases[phaseIndex]
	if phase.Heights == nil || len(phase.Heights.Stragglers) == 0 {
		return
	}
	var causes []string
	for _, cause := range breakdown.SortActivities(phase.Heights.LastCauses) {
		causes = append(causes, fmt.Sprintf("%s %.0f%%", describeActivity(cause), 100*phase.Heights.LastCauses[cause]))
	}
	fmt.Fprintf(t, "\nWhy the last were last in %s: %s\n", phase.Name, strings.Join(causes[:min(len(causes), maxPrintedCauses)], ", "))
	for _, straggler := range phase.Heights.Stragglers {
		validator := t.Validators[straggler.Validator]
		fmt.Fprintf(t, "  %s\t%.0f%% of the heights\tby %.1f ms\t%s", strings.TrimSpace(fmt.Sprintf("validator %d %s", validator.Index, validator.Region)),
			100*straggler.Share, straggler.LagMs, describeActivity(straggler.Cause))
		if phaseIndex < min(len(validator.PhaseCPUCores), len(validator.PhaseRunQueueCores)) {
			fmt.Fprintf(t, "\t%.2f cores, %.2f threads waiting", validator.PhaseCPUCores[phaseIndex], validator.PhaseRunQueueCores[phaseIndex])
		}
		fmt.Fprintln(t)
	}
}
