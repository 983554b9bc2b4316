package loadgen

import "nerova.example/ledger/protocol"

const (
	// finePrecisionBits is exact up to 4,096 ms.
	finePrecisionBits = 12
	// coarsePrecisionBits, within 3.2%, keeps the per-second histograms small.
	coarsePrecisionBits = 6
)

// Tally describes a class of trace lines.
type Tally struct {
	Latency  Histogram          `json:"latency"`
	Outcomes map[Outcome]uint64 `json:"outcomes"`
	Codes    map[string]uint64  `json:"codes"`
}

// PhaseStatistics covers the transactions scheduled in one Phase.
type PhaseStatistics struct {
	Phase
	Tally
}

// Statistics holds the mergeable measurements of one client machine. Each line
// is in exactly one of the three tallies.
type Statistics struct {
	// Transactions has an infinite latency for each line without a receipt.
	Transactions Tally `json:"transactions"`
	// ExpectedRefusals are caused by the transaction's content, not by load or faults.
	ExpectedRefusals Tally `json:"expected_refusals"`
	Resubmissions    Tally `json:"resubmissions"`
	// LightClient repeats the latencies of the lines that Config.LightClient sent.
	LightClient Histogram `json:"light_client"`
	// Lateness is the generator's own delay. It is part of every latency.
	Lateness Histogram `json:"lateness"`
	// Phases and Seconds divide Transactions by scheduled send time.
	Phases  []PhaseStatistics `json:"phases"`
	Seconds []Histogram       `json:"seconds"`
}

func newStatistics(phases []Phase) *Statistics {
	statistics := &Statistics{}
	for _, phase := range phases {
		statistics.Phases = append(statistics.Phases, PhaseStatistics{Phase: phase})
	}
	return statistics
}

// isExpectedRefusal relies on the checker to report a refusal that is unjustified.
func isExpectedRefusal(record *HistoryRecord) bool {
	switch protocol.RefusalCode(record.Code) {
	case protocol.RefusalFeatureNotActive, protocol.RefusalMalformed, protocol.RefusalOversized,
		protocol.RefusalUnknownSender, protocol.RefusalUnknownAsset, CodeNoHold, CodeHoldEnded, CodeNoOriginal, CodeAboveOriginal:
		return record.Outcome == OutcomeRefused
	default:
		return false
	}
}

func (s *Statistics) addRecord(record *HistoryRecord, isLight bool) {
	s.Lateness.addSample(record.LatenessMs, finePrecisionBits)
	latencyMs := record.DoneMs - record.AtMs
	if !record.HasReceipt() && !isExpectedRefusal(record) {
		latencyMs = infiniteLatency
	}
	if isLight {
		s.LightClient.addSample(latencyMs, finePrecisionBits)
	}
	switch {
	case record.Op == KindResubmit:
		s.Resubmissions.addRecord(record, latencyMs)
	case isExpectedRefusal(record):
		s.ExpectedRefusals.addRecord(record, latencyMs)
	default:
		s.Transactions.addRecord(record, latencyMs)
		s.getSecond(int(record.AtMs/1000)).addSample(latencyMs, coarsePrecisionBits)
		var endMs int64
		for index := range s.Phases {
			if endMs += s.Phases[index].DurationMs; record.AtMs < endMs {
				s.Phases[index].addRecord(record, latencyMs)
				break
			}
		}
	}
}

func (s *Statistics) getSecond(second int) *Histogram {
	for len(s.Seconds) <= second {
		s.Seconds = append(s.Seconds, Histogram{})
	}
	return &s.Seconds[second]
}

func (t *Tally) addRecord(record *HistoryRecord, latencyMs int64) {
	t.Latency.addSample(latencyMs, finePrecisionBits)
	addCount(&t.Outcomes, record.Outcome, 1)
	if record.Code != "" {
		addCount(&t.Codes, record.Code, 1)
	}
}

func (t *Tally) merge(other Tally) {
	t.Latency.Merge(other.Latency)
	mergeCounts(&t.Outcomes, other.Outcomes)
	mergeCounts(&t.Codes, other.Codes)
}

// Merge adds the measurements of another share of the same trace.
func (s *Statistics) Merge(other *Statistics) {
	s.Transactions.merge(other.Transactions)
	s.ExpectedRefusals.merge(other.ExpectedRefusals)
	s.Resubmissions.merge(other.Resubmissions)
	s.LightClient.Merge(other.LightClient)
	s.Lateness.Merge(other.Lateness)
	for index, phase := range other.Phases {
		if index == len(s.Phases) {
			s.Phases = append(s.Phases, PhaseStatistics{Phase: phase.Phase})
		}
		s.Phases[index].merge(phase.Tally)
	}
	for second, histogram := range other.Seconds {
		s.getSecond(second).Merge(histogram)
	}
}

// TallySummary is the reported form of a Tally.
type TallySummary struct {
	Latency  Percentiles        `json:"latency_ms"`
	Outcomes map[Outcome]uint64 `json:"outcomes,omitempty"`
	Codes    map[string]uint64  `json:"codes,omitempty"`
}

// PhaseSummary is the reported form of PhaseStatistics.
type PhaseSummary struct {
	Phase
	TallySummary
	// AcceptedLatency omits the refused lines. An unanswered line still counts as infinite.
	AcceptedLatency Percentiles `json:"accepted_latency_ms"`
}

// Summary is the reported form of Statistics.
type Summary struct {
	TallySummary
	ExpectedRefusals TallySummary   `json:"expected_refusals"`
	Resubmissions    TallySummary   `json:"resubmissions"`
	Lateness         Percentiles    `json:"lateness_ms"`
	LightClient      Percentiles    `json:"light_client_latency_ms,omitzero"`
	Phases           []PhaseSummary `json:"phases,omitempty"`
	Seconds          []Percentiles  `json:"seconds,omitempty"`
}

func (t *Tally) summarize() TallySummary {
	return TallySummary{Latency: t.Latency.ComputePercentiles(), Outcomes: t.Outcomes, Codes: t.Codes}
}

// Summarize computes the percentiles.
func (s *Statistics) Summarize() Summary {
	summary := Summary{
		TallySummary: s.Transactions.summarize(), ExpectedRefusals: s.ExpectedRefusals.summarize(),
		Resubmissions: s.Resubmissions.summarize(), Lateness: s.Lateness.ComputePercentiles(),
		LightClient: s.LightClient.ComputePercentiles(),
	}
	for _, phase := range s.Phases {
		accepted := Histogram{Buckets: phase.Latency.Buckets, Count: phase.Latency.Count - phase.Outcomes[OutcomeRefused]}
		summary.Phases = append(summary.Phases, PhaseSummary{phase.Phase, phase.summarize(), accepted.ComputePercentiles()})
	}
	for _, histogram := range s.Seconds {
		summary.Seconds = append(summary.Seconds, histogram.ComputePercentiles())
	}
	return summary
}
