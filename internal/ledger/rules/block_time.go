package rules

import (
	"slices"

	"nerova.example/ledger/internal/ledger/election"
	"nerova.example/ledger/protocol"
)

// FirstBlockTimeVersion is the first protocol version that measures delays in block time. Its activation_delay is in seconds.
const FirstBlockTimeVersion protocol.Version = 6

const secondMs = 1000

// GetMoment returns the block that follows head. s is the state after head.
func (s *System) GetMoment(head protocol.Header) election.Moment {
	return election.Moment{Height: head.Height + 1, TimeMs: head.TimeMs, BlockIntervalMs: s.Parameters.BlockIntervalMs}
}

// getMoment uses the parent's time and interval, on which an early execution of the block can rely.
func (c *Context) getMoment() election.Moment {
	return c.parent.GetMoment(protocol.Header{Height: c.Height - 1, TimeMs: c.parentTimeMs})
}

// convertHeightsToTime begins the first block of FirstBlockTimeVersion. Whatever counted
// heights keeps the duration that it had at the current block interval.
func (c *Context) convertHeightsToTime() {
	config, moment, system := &c.definition.Config, c.getMoment(), c.EditSystem()
	system.Parameters.ActivationDelay = convertDelayToSeconds(config, system.Parameters.ActivationDelay, moment.BlockIntervalMs)
	if schedule := &system.Schedule; schedule.Height > c.Height {
		schedule.Height, schedule.TimeMs = 0, moment.EstimateTimeMs(schedule.Height)
	}
	for index, proposal := range system.Proposals {
		system.Proposals[index] = convertProposedDelays(config, proposal, moment.BlockIntervalMs)
	}
	system.Proposers = config.Election.Suspension.ConvertToTime(system.Proposers, moment)
}

// convertDelayToSeconds rounds up, and keeps 0, which in an update means no change.
func convertDelayToSeconds(config *Config, blockCount, blockIntervalMs uint64) uint64 {
	return min((blockCount*blockIntervalMs+secondMs-1)/secondMs, config.ParameterRanges.ActivationDelay.Max)
}

// convertProposedDelays preserves what the validators have approved. The values were in range when the proposal opened.
func convertProposedDelays(config *Config, proposal *protocol.Proposal, blockIntervalMs uint64) *protocol.Proposal {
	for _, action := range proposal.Actions {
		switch action := action.(type) {
		case protocol.SetParameters:
			blockIntervalMs = action.BlockIntervalMs
		case protocol.UpdateParameters:
			blockIntervalMs = action.ApplyTo(protocol.Parameters{BlockIntervalMs: blockIntervalMs}).BlockIntervalMs
		}
	}
	converted := *proposal
	converted.Actions = slices.Clone(proposal.Actions)
	for index, action := range proposal.Actions {
		switch action := action.(type) {
		case protocol.SetParameters:
			action.ActivationDelay = convertDelayToSeconds(config, action.ActivationDelay, blockIntervalMs)
			converted.Actions[index] = action
		case protocol.UpdateParameters:
			action.ActivationDelay = convertDelayToSeconds(config, action.ActivationDelay, blockIntervalMs)
			converted.Actions[index] = action
		}
	}
	return &converted
}

// endSuspensions runs after a block's transactions, when the block time is final.
func (c *Context) endSuspensions() {
	if record := c.definition.Config.Election.Suspension.EndSuspensions(c.system.Proposers, c.Height, c.timeMs); record != c.system.Proposers {
		c.EditSystem().Proposers = record
	}
}
