package main

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"
)

// stage is how far a block has progressed at one validator.
type stage int

const (
	stageNone stage = iota
	// stagePrevoted means that this validator has prevoted the block, and stageLocked that a quorum has.
	stagePrevoted
	stageLocked
	// stageClosed means that a locked block also has a quorum of precommits or of timeouts.
	stageClosed
)

// design is the stage that a parent must have reached before its child is proposed, and before it is prevoted.
type design struct{ proposeAfter, prevoteAfter stage }

var designs = map[string]design{
	"serial":     {stageClosed, stageClosed},
	"chained":    {stageLocked, stageLocked},
	"optimistic": {stagePrevoted, stageLocked},
	"full":       {stagePrevoted, stagePrevoted},
}

const (
	faultNone = "none"
	// faultSilent makes one proposer in each faultPeriod send nothing, and faultPartial makes it reach half of the validators.
	faultSilent  = "silent"
	faultPartial = "partial"
	// faultOutage stops as many validators as a quorum can spare. They get no turn as proposers.
	faultOutage = "outage"

	faultPeriod = 10 * time.Second
)

// variant is one measured configuration.
type variant struct {
	design
	name, fault string
	interval    time.Duration
}

func parseVariant(name string) (variant, error) {
	fields := strings.Split(name, "/")
	if len(fields) == 3 && slices.Contains([]string{faultNone, faultSilent, faultPartial, faultOutage}, fields[2]) {
		selected, exists := designs[fields[0]]
		if interval, err := time.ParseDuration(fields[1]); exists && err == nil && interval > 0 && interval <= time.Second {
			return variant{design: selected, name: name, fault: fields[2], interval: interval}, nil
		}
	}
	return variant{}, fmt.Errorf("variant is %q, expected %s with an interval of at most 1s", name, variantSyntax)
}

const variantSyntax = "serial|chained|optimistic|full/INTERVAL/none|silent|partial|outage"

func computeQuorum(validatorCount int) int { return validatorCount*2/3 + 1 }

// countLive returns how many validators run. They have the lowest indexes.
func (v variant) countLive(validatorCount int) int {
	if v.fault == faultOutage {
		return computeQuorum(validatorCount)
	}
	return validatorCount
}

// countRecipients returns how many validators receive the block of slotNumber.
func (v variant) countRecipients(slotNumber, validatorCount int) int {
	const firstFaultySlot = 5
	switch isFaulty := slotNumber%int(faultPeriod/v.interval) == firstFaultySlot; {
	case isFaulty && v.fault == faultSilent:
		return 0
	case isFaulty && v.fault == faultPartial:
		return validatorCount / 2
	}
	return v.countLive(validatorCount)
}

func (v variant) selectProposer(slotNumber, validatorCount int) int {
	return rand.New(rand.NewPCG(uint64(slotNumber), 0)).IntN(v.countLive(validatorCount))
}
