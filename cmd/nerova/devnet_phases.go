package main

import (
	"fmt"
	"io"

	"nerova.example/ledger/internal/testnet/devnet"
	"nerova.example/ledger/internal/testnet/loadgen"
)

// writePhaseTable writes one column for each phase.
func writePhaseTable(w io.Writer, phases []devnet.PhaseReport) {
	type phase = devnet.PhaseReport
	writeRow := func(label string, format func(phase) string) {
		fmt.Fprint(w, label)
		for _, p := range phases {
			fmt.Fprint(w, "\t", format(p))
		}
		fmt.Fprintln(w)
	}
	writeRow("\nphase", func(p phase) string { return fmt.Sprintf("%s, %.0f s", p.Name, float64(p.DurationMs)/1000) })
	writeRow("offered tx/s", func(p phase) string { return fmt.Sprintf("%.0f", p.Rate) })
	writeRow("goodput; worst over 10 s", func(p phase) string { return fmt.Sprintf("%.0f; %.0f", p.Goodput, p.WorstGoodput) })
	writeRow("refused; unanswered", func(p phase) string {
		return fmt.Sprintf("%d; %d", p.Outcomes[loadgen.OutcomeRefused], p.Outcomes[loadgen.OutcomeUnanswered])
	})
	writeRow("accepted p50; p99", func(p phase) string { return fmt.Sprintf("%v; %v", p.AcceptedLatency.P50, p.AcceptedLatency.P99) })
	writeRow("p99 with refusals", func(p phase) string { return p.Latency.P99.String() })
	writeRow("blocks; failed rounds", func(p phase) string { return fmt.Sprintf("%d; %d", p.BlockCount, p.FailedRounds) })
	writeRow("bytes to peers per tx: mean; max", func(p phase) string { return formatBytesPerTransaction(p.PeerBytes) })
	writeRow("bytes on the wire per tx", func(p phase) string { return formatBytesPerTransaction(p.WireBytes) })
}

func formatBytesPerTransaction(sent devnet.BytesPerTransaction) string {
	if sent.Max == 0 {
		return "-"
	}
	return fmt.Sprintf("%.0f; %.0f", sent.Mean, sent.Max)
}
