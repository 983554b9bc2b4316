package election

import (
	"cmp"
	"slices"

	"nerova.example/ledger/protocol"
)

// Tally applies the reports that execute at one height under one validator set to a
// Record. A report takes constant time unless it suspends a proposer.
type Tally struct {
	rules      SuspensionRules
	validators *protocol.ValidatorSet
	now        Moment

	original  *Record
	isChanged bool
	// suspensions is a Record without its reports.
	suspensions Record
	// startHeights holds the start of each validator's latest suspension, and openReports its reports, oldest first.
	startHeights []uint64
	openReports  [][]numberedReport
	reportCount  int
	turnPowers   map[protocol.ProposerReport]uint64
}

type numberedReport struct {
	Report
	sequenceNumber int
}

// NewTally does not modify record, which may be nil.
func (r SuspensionRules) NewTally(record *Record, validators *protocol.ValidatorSet, now Moment) *Tally {
	t := &Tally{
		rules: r, validators: validators, now: now, original: record, startHeights: make([]uint64, validators.Len()),
		openReports: make([][]numberedReport, validators.Len()), turnPowers: map[protocol.ProposerReport]uint64{},
	}
	if record == nil {
		return t
	}
	t.suspensions.Suspensions = record.Suspensions
	t.indexSuspensions()
	for _, report := range record.Reports {
		if reporterIndex, isValidator := validators.FindIndex(report.Reporter); isValidator && r.isInWindow(report, now) {
			t.appendReport(reporterIndex, report)
		}
	}
	return t
}

// Validators returns the argument of NewTally.
func (t *Tally) Validators() *protocol.ValidatorSet { return t.validators }

// AddReport ignores a report that does not count.
func (t *Tally) AddReport(report Report) {
	if t.rules.countsTime() {
		report.ExpiryMs = t.now.TimeMs + t.rules.ReportWindowMs
	}
	proposerIndex, isProposerValidator := t.validators.FindIndex(report.Proposer)
	reporterIndex, isReporterValidator := t.validators.FindIndex(report.Reporter)
	// A turn from before the latest suspension is already accounted for.
	if !isProposerValidator || !isReporterValidator || !t.rules.isInWindow(report, t.now) || report.Height < t.startHeights[proposerIndex] {
		return
	}
	ownReports := t.openReports[reporterIndex]
	if slices.ContainsFunc(ownReports, func(open numberedReport) bool { return open.Height >= report.Height }) {
		return
	}
	if len(ownReports) == t.rules.MaxOpenReports {
		t.turnPowers[ownReports[0].ProposerReport] -= t.validators.At(reporterIndex).Power
		t.openReports[reporterIndex] = slices.Delete(ownReports, 0, 1)
	}
	t.appendReport(reporterIndex, report)
	t.isChanged = true
	if 2*t.turnPowers[report.ProposerReport] > t.validators.TotalPower() {
		t.suspendProposer(report.Proposer)
	}
}

func (t *Tally) appendReport(reporterIndex int, report Report) {
	t.openReports[reporterIndex] = append(t.openReports[reporterIndex], numberedReport{Report: report, sequenceNumber: t.reportCount})
	t.reportCount++
	t.turnPowers[report.ProposerReport] += t.validators.At(reporterIndex).Power
}

func (t *Tally) suspendProposer(proposer protocol.PublicKey) {
	for reporterIndex, reports := range t.openReports {
		t.openReports[reporterIndex] = slices.DeleteFunc(reports, func(open numberedReport) bool {
			if open.Proposer == proposer {
				delete(t.turnPowers, open.ProposerReport)
			}
			return open.Proposer == proposer
		})
	}
	t.rules.suspendProposer(&t.suspensions, t.validators, t.now, proposer)
	t.indexSuspensions()
}

func (t *Tally) indexSuspensions() {
	clear(t.startHeights)
	for _, suspension := range t.suspensions.Suspensions {
		if index, isValidator := t.validators.FindIndex(suspension.Proposer); isValidator {
			t.startHeights[index] = suspension.StartHeight
		}
	}
}

// BuildRecord returns the argument of NewTally itself if no report has counted.
func (t *Tally) BuildRecord() *Record {
	if !t.isChanged {
		return t.original
	}
	reports, record := slices.Concat(t.openReports...), t.suspensions
	slices.SortFunc(reports, func(a, b numberedReport) int { return cmp.Compare(a.sequenceNumber, b.sequenceNumber) })
	for _, report := range reports {
		record.Reports = append(record.Reports, report.Report)
	}
	return &record
}
