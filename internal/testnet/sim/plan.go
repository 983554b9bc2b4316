package sim

import (
	"slices"
	"time"

	"nerova.example/ledger/internal/ledger/release"
)

// plan holds the settings of one schedule. Each schedule enables a random subset
// of the faults, because some faults hide the effects of others.
type plan struct {
	validatorCount int
	// powers and changedPowers are indexed by key, before and after the validator
	// set change. A key with zero power is a follower.
	powers, changedPowers []uint64
	isWideArea            bool
	regions               regionPlan
	blockInterval         time.Duration
	// intervalChangeCount is how often governance changes blockInterval.
	intervalChangeCount int
	// submissionGap, unless it is zero, replaces meanSubmissionGap.
	submissionGap time.Duration
	// maxClockError bounds the offset of a clock without a fault.
	maxClockError time.Duration

	genesisVersion, targetVersion int
	// minRelease is the release on which the hosts start, if that is above genesisVersion.
	minRelease               int
	activationDelay          uint64
	hasLowReadinessThreshold bool
	// hasMixedReleases starts each host on a random supported release, and upgrades it to the latest.
	hasMixedReleases bool

	// upgradesEndAt, unless zero, replaces the middle of the fault phase as the time of the last upgrade.
	upgradesEndAt time.Duration

	faultsEndAt  time.Duration
	meanFaultGap time.Duration
	faults       []fault
	// behaviors is empty in a schedule without Byzantine validators.
	behaviors []behavior
	hasTwins  bool
	defect    defectScope
	// hasLaggard keeps one validator from supporting the target version.
	hasLaggard bool
	hasBurst   bool
	// These are the probabilities that a correct host is slow for the whole fault phase.
	slowDiskPercent, slowCPUPercent int

	// Only overload scenarios set these. ingressTimePerByte limits each host's bulk lane.
	// workTimePerTransaction slows every worker task while a block is being decided.
	ingressTimePerByte, workTimePerTransaction time.Duration
	// taskDiscountPercent lowers taskCosts.
	taskDiscountPercent int
	// needsHints gives every host an older processor.
	needsHints bool
	// isScripted omits the random payments and the upgrades.
	isScripted bool
}

// getTargetBuild returns the build that the operators install. It signals no version above targetVersion.
func (p *plan) getTargetBuild() build {
	target := newBuild(max(p.targetVersion, p.minRelease))
	if p.hasMixedReleases {
		target.release = release.Number
	}
	return target
}

// defectScope says which validators execute one kind of transfer wrongly.
type defectScope int

const (
	defectNowhere defectScope = iota
	defectOnOneValidator
	// defectOnFortyPercent leaves neither side a quorum.
	defectOnFortyPercent
)

func drawPlan(r random, validatorCount int) plan {
	p := drawFaultlessPlan(r, validatorCount)
	p.faults = drawSubset(r, faults, drawElement(r, 15, 40, 100))
	for _, emphasized := range []fault{linkCuts, certificateHiding} {
		if r.drawBool(25) {
			p.faults = append(p.faults, slices.Repeat([]fault{emphasized}, 1+len(p.faults)/4)...)
		}
	}
	if p.targetVersion == release.Number && r.drawBool(40) {
		p.minRelease = release.Number
	}
	p.hasLaggard = r.drawBool(20)
	if r.drawBool(20) {
		p.slowDiskPercent, p.slowCPUPercent = drawElement(r, 0, 30, 100, 100), drawElement(r, 0, 0, 30, 100)
	}
	switch draw := r.IntN(100); {
	case draw < 8:
		p.defect = defectOnFortyPercent
		return p
	case draw < 16:
		p.defect = defectOnOneValidator
	}
	if r.drawBool(35) {
		p.behaviors, p.hasTwins = drawSubset(r, behaviors, drawElement(r, 20, 50)), r.drawBool(35)
	} else if r.drawBool(12) {
		// A forged block has one of many flaws, and other behaviors mostly keep it from arriving.
		p.behaviors = []behavior{proposalForgery}
	}
	if r.drawBool(35) {
		p.drawSetChange(r)
	}
	return p
}

func drawFaultlessPlan(r random, validatorCount int) plan {
	if validatorCount == 0 {
		validatorCount = drawElement(r, 4, 4, 4, 4, 4, 5, 6, 6, 7, 7, 7, 8+r.IntN(3))
		if r.drawBool(1) {
			validatorCount = 11 + r.IntN(21)
		}
	}
	p := plan{
		validatorCount: validatorCount, powers: drawPowers(r, validatorCount), isWideArea: r.drawBool(70),
		blockInterval: time.Second, faultsEndAt: 50 * time.Second,
		maxClockError:  drawElement(r, 5*time.Millisecond, 100*time.Millisecond, 2*time.Second),
		genesisVersion: 1, targetVersion: release.Number,
		activationDelay: 1 + r.Uint64N(8), hasLowReadinessThreshold: r.drawBool(50),
		meanFaultGap: drawElement(r, time.Second, 3*time.Second, 8*time.Second),
		hasBurst:     r.drawBool(10), hasMixedReleases: r.drawBool(80),
	}
	if r.drawBool(60) {
		p.genesisVersion = 1 + r.IntN(release.Number-1)
		p.targetVersion = p.genesisVersion + 1
	}
	if r.drawBool(15) {
		p.blockInterval, p.faultsEndAt = 400*time.Millisecond, 30*time.Second
	}
	if r.drawBool(30) {
		p.powers = append(p.powers, 0)
	}
	p.changedPowers = slices.Clone(p.powers)
	return p
}

func drawPowers(r random, validatorCount int) []uint64 {
	computePower := drawElement(r,
		func(int) uint64 { return 10 },
		func(int) uint64 { return 10 },
		func(int) uint64 { return 5 + r.Uint64N(10) },
		func(index int) uint64 { return 1 + 1000/uint64(index+2) })
	powers := make([]uint64, validatorCount)
	for index := range powers {
		powers[index] = computePower(index)
	}
	return powers
}

// drawSetChange reweights one validator, may remove another, and admits the follower, if any.
func (p *plan) drawSetChange(r random) {
	indexes := r.Perm(p.validatorCount)
	p.changedPowers[indexes[0]] += 1 + r.Uint64N(3)
	hasFollower := len(p.powers) > p.validatorCount
	if hasFollower {
		p.changedPowers[p.validatorCount] = p.powers[indexes[1]]
	}
	if (hasFollower || p.validatorCount > MinValidatorCount) && r.drawBool(60) {
		p.changedPowers[indexes[1]] = 0
	}
}

// drawSubset returns at least one element, and each other with a probability of percent in 100.
func drawSubset[T any](r random, elements []T, percent int) []T {
	var subset []T
	for _, index := range r.Perm(len(elements)) {
		if len(subset) == 0 || r.drawBool(percent) {
			subset = append(subset, elements[index])
		}
	}
	return subset
}
