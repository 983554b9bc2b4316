package rules

import (
	"fmt"
	"maps"
	"math"

	"nerova.example/ledger/internal/ledger/election"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
)

// Context is an instruction's access to the block in execution. A keyIndex is
// an index into the instruction's own keys. Writes to those keys are discarded
// unless the instruction succeeds.
type Context struct {
	Height uint64

	timeMs, parentTimeMs uint64
	// initialDelay is activation_delay before the block's transactions, in the unit of its version.
	initialDelay uint64
	// Every block time in this range gives the instructions the same answers so far.
	minTimeMs, maxTimeMs uint64
	definition           *Definition
	// system equals parent until the first EditSystem. It is shared, and so immutable, unless ownsSystem.
	parent, system *System
	ownsSystem     bool
	overlay        *overlay
	accesses       []access
	usedQuota      map[protocol.PublicKey]int
	reports        *election.Tally
	err            error
}

// GetConfig returns the configuration of the active version.
func (c *Context) GetConfig() Config { return c.definition.Config }

// ReadTimeMs returns the block time, on which the execution depends from then on.
func (c *Context) ReadTimeMs() uint64 {
	c.restrictTime(c.timeMs, c.timeMs)
	return c.timeMs
}

// IsTimeAfter reports whether the block time exceeds timeMs. Unlike ReadTimeMs, it keeps an early
// execution valid for every block time that gives the same answer.
func (c *Context) IsTimeAfter(timeMs uint64) bool {
	if c.timeMs > timeMs {
		c.restrictTime(timeMs+1, math.MaxUint64)
		return true
	}
	c.restrictTime(0, timeMs)
	return false
}

func (c *Context) restrictTime(minTimeMs, maxTimeMs uint64) {
	c.minTimeMs, c.maxTimeMs = max(c.minTimeMs, minTimeMs), min(c.maxTimeMs, maxTimeMs)
}

// ApplyNested executes an instruction whose keys are the first keyCount of the calling one.
func (c *Context) ApplyNested(instruction Instruction, keyCount int) protocol.ResultCode {
	accesses := c.accesses
	c.accesses = accesses[:keyCount]
	code := instruction.Apply(c)
	c.accesses = accesses
	return code
}

// GetSystem returns the system state after the block's earlier transactions.
// The caller must not modify it.
func (c *Context) GetSystem() *System { return c.system }

// EditSystem returns the block's own copy of the system state. Changes to it
// are never rolled back, whatever the result of the instruction.
// The caller replaces a signal or proposal instead of modifying it.
func (c *Context) EditSystem() *System {
	if !c.ownsSystem {
		c.system, c.ownsSystem = c.system.clone(), true
	}
	return c.system
}

// ChargeQuota adds cost to what validator has been charged in this block,
// whatever the instruction's result, and returns the total.
func (c *Context) ChargeQuota(validator protocol.PublicKey, cost int) int {
	if c.usedQuota == nil {
		c.usedQuota = map[protocol.PublicKey]int{}
	}
	c.usedQuota[validator] += cost
	return c.usedQuota[validator]
}

// GetAmount returns a balance or a supply, which is 0 if absent.
func (c *Context) GetAmount(keyIndex int) protocol.Amount {
	return DecodeValue(c, keyIndex, protocol.DecodeBalance)
}

// CountKeys returns the number of the instruction's keys.
func (c *Context) CountKeys() int { return len(c.accesses) }

// GetValue returns the value that a key had before the instruction, which is nil
// if absent. The caller must not modify it.
func (c *Context) GetValue(keyIndex int) []byte {
	return c.overlay.getValue(c.accesses[keyIndex].before)
}

// CheckRestrictions returns the code of a payment that uses the balance at keyIndex,
// if nothing else fails. Of the codes of several balances, the highest applies.
func (c *Context) CheckRestrictions(keyIndex int, asset protocol.AssetID, isDebited bool) protocol.ResultCode {
	switch {
	case !c.definition.Config.HasRestrictions:
	case c.system.PausedAssets.Contains(asset):
		return protocol.ResultPaused
	case isDebited && protocol.IsBalanceFrozen(c.GetValue(keyIndex)):
		return protocol.ResultFrozen
	}
	return protocol.ResultSucceeded
}

// DecodeValue decodes the result of GetValue. An error of decode fails the execution of the block.
func DecodeValue[T any](c *Context, keyIndex int, decode func([]byte) (T, error)) T {
	value, err := decode(c.GetValue(keyIndex))
	if err != nil {
		c.err = fmt.Errorf("decode state value at key %s: %w", c.overlay.keys[c.accesses[keyIndex].slot], err)
	}
	return value
}

// ReadSigners returns the signers of account after the block's earlier transactions. Their key need
// not be one of the instruction's, but the read is not batched. An error fails the execution of the block.
func (c *Context) ReadSigners(account protocol.Address) (signers protocol.SignerSet) {
	value, err := c.overlay.readValue(protocol.ComputeSignersKey(account))
	if err == nil {
		signers, err = protocol.DecodeSignerSet(value)
	}
	if err != nil {
		c.err = fmt.Errorf("read the signers of %s: %w", account, err)
	}
	return signers
}

// SetBalance writes a balance in the state format of the active version.
// debited is the sum of the instruction's debits from that balance.
func (c *Context) SetBalance(keyIndex int, amount, debited protocol.Amount) {
	access, start := &c.accesses[keyIndex], len(c.overlay.arena)
	update := BalanceUpdate{Previous: c.overlay.getValue(access.before), Amount: amount, Debited: debited}
	c.definition.WriteBalance(&c.overlay.arena, update)
	access.after = c.overlay.getSpanFrom(start)
}

// SetValue writes a value that is not a balance.
func (c *Context) SetValue(keyIndex int, value []byte) {
	c.accesses[keyIndex].after = c.overlay.storeValue(value)
}

// SetEncoded is SetValue for the encoding of value, which it writes in place.
func SetEncoded[T codec.Encoder](c *Context, keyIndex int, value T) {
	start := len(c.overlay.arena)
	value.EncodeTo(&c.overlay.arena)
	c.accesses[keyIndex].after = c.overlay.getSpanFrom(start)
}

// DeleteValue removes an entry that is not a balance.
func (c *Context) DeleteValue(keyIndex int) { c.accesses[keyIndex].after = c.overlay.storeDeletion() }

// beginBlock advances the validator sets and closes expired proposals. parentVersion executed the parent.
func (c *Context) beginBlock(parentVersion protocol.Version) {
	if parentVersion < FirstBlockTimeVersion && c.definition.Version >= FirstBlockTimeVersion {
		c.convertHeightsToTime()
	}
	c.initialDelay = c.system.Parameters.ActivationDelay
	c.advanceMembership()
	c.CloseProposals(protocol.ProposalExpired, func(proposal *protocol.Proposal) bool { return c.IsTimeAfter(proposal.ExpiryMs) })
}

// endBlock runs after the transactions. It may read c.timeMs, which is final.
func (c *Context) endBlock(nextVersion protocol.Version) {
	c.trimClosedProposals()
	c.endSuspensions()
	c.advanceActivation(nextVersion)
}

// fork returns a context that continues c without modifying it.
func (c *Context) fork() *Context {
	forked := *c
	forked.ownsSystem, forked.usedQuota = false, maps.Clone(c.usedQuota)
	return &forked
}

// applySteps returns the result code of each step.
func (c *Context) applySteps(steps []step, loaded *overlay) ([]protocol.Result, error) {
	results := make([]protocol.Result, len(steps))
	c.overlay = loaded
	for index, step := range steps {
		results[index].Code = c.applyInstruction(index, step.instruction)
	}
	c.storeProposerReports()
	c.reports, loaded.reader, loaded.slots = nil, nil, nil
	return results, c.err
}

func (c *Context) applyInstruction(index int, instruction Instruction) protocol.ResultCode {
	c.accesses = c.overlay.beginTransaction(index)
	code := instruction.Apply(c)
	c.overlay.endTransaction(index, code == protocol.ResultSucceeded)
	return code
}
