package rules

import "nerova.example/ledger/internal/ledger/election"

// AddProposerReport counts report. System.Proposers reflects it from the end of the block.
func (c *Context) AddProposerReport(report election.Report) {
	if c.reports == nil || c.reports.Validators() != c.system.NextValidators {
		c.storeProposerReports()
		c.reports = c.definition.Config.Election.Suspension.NewTally(c.system.Proposers, c.system.NextValidators, c.getMoment())
	}
	c.reports.AddReport(report)
}

func (c *Context) storeProposerReports() {
	if c.reports == nil {
		return
	}
	if record := c.reports.BuildRecord(); record != c.system.Proposers {
		c.EditSystem().Proposers = record
	}
}
