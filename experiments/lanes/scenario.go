package main

import (
	"crypto/sha256"
	"flag"
	"fmt"
	"math"
	"slices"
	"time"

	"nerova.example/ledger/experiments/lanes/lanes"
	"nerova.example/ledger/internal/network/broadcast"
	"nerova.example/ledger/protocol"
)

var roundTripsMs = [5][5]int{
	{2, 65, 75, 90, 160},
	{65, 2, 130, 145, 100},
	{75, 130, 2, 20, 200},
	{90, 145, 20, 2, 200},
	{160, 100, 200, 200, 2},
}

const (
	termDuration = 10 * time.Second
	// detectionDelay is the time until a crashed validator stops counting as live.
	detectionDelay = 500 * time.Millisecond
	// drainDuration follows the load, so that the last transactions can commit.
	drainDuration = 6 * time.Second
)

// The faults that a scenario can have.
const (
	faultCrash    = "crash"    // A third of the validators, with two owners, stops.
	faultOwner    = "owner"    // The owner of the busiest lane stops.
	faultWithhold = "withhold" // A third votes, but neither relays nor answers requests.
	faultSlow     = "slow"     // A third relays 300 ms late.
	faultCensor   = "censor"   // Every assigned owner ignores the other validators' transactions.
	faultFeed     = "feed"     // The owner of the busiest lane sends its batches only to proposers.
	faultRounds   = "rounds"   // Round 0 of every third height fails after its data has been collected.
)

// scenario describes one run. Validators are numbered region by region.
type scenario struct {
	lanes.Parameters
	validatorCount, linkMbit             int
	rate, baseRate                       int
	warmup, duration, faultAt            time.Duration
	fault                                string
	hasOneOrigin, hasHints, printsBlocks bool
	// regionMode is "recorded", "unrecorded", or "one" for a network in a single region.
	regionMode  string
	seed        uint64
	lossPercent float64

	keys        []*protocol.PrivateKey
	validators  *protocol.ValidatorSet
	regionNames []string
	layouts     map[uint64]*lanes.Layout
	isFaulty    []bool
}

func (s *scenario) registerFlags(flags *flag.FlagSet) {
	s.Parameters = lanes.NewParameters(time.Second)
	flags.IntVar(&s.validatorCount, "validators", 150, "number of validators")
	flags.IntVar(&s.linkMbit, "mbit", 10_000, "simulated rate of each link, in each direction")
	flags.Float64Var(&s.lossPercent, "loss", 0, "simulated percentage of lost packets")
	flags.IntVar(&s.rate, "rate", 10_000, "offered transfers a second")
	flags.IntVar(&s.baseRate, "base-rate", 3_000, "offered transfers a second before the step to -rate")
	flags.DurationVar(&s.warmup, "warmup", 3*time.Second, "time of the step, from which on the run is measured")
	flags.DurationVar(&s.duration, "duration", 20*time.Second, "duration of the measured load")
	flags.StringVar(&s.fault, "fault", "", "crash, owner, withhold, slow, censor, feed or rounds")
	flags.DurationVar(&s.faultAt, "fault-at", 6500*time.Millisecond, "time of a crash")
	flags.BoolVar(&s.hasOneOrigin, "one-origin", false, "submit everything at one validator")
	flags.BoolVar(&s.printsBlocks, "blocks", false, "print the time and the size of each block")
	flags.BoolVar(&s.hasHints, "hints", false, "send signature hints")
	flags.StringVar(&s.regionMode, "regions", "recorded", "recorded, unrecorded or one")
	flags.Uint64Var(&s.seed, "seed", 1, "seed of the load and of the faulty set")
	flags.DurationVar(&s.BlockInterval, "block-interval", s.BlockInterval, "see lanes.Parameters")
	flags.DurationVar(&s.ForwardInterval, "forward-interval", s.ForwardInterval, "see lanes.Parameters")
	flags.DurationVar(&s.BatchInterval, "batch-interval", s.BatchInterval, "see lanes.Parameters")
	flags.IntVar(&s.BatchUnits, "batch-units", s.BatchUnits, "see lanes.Parameters")
	flags.DurationVar(&s.RepairDelay, "repair-delay", s.RepairDelay, "see lanes.Parameters")
	flags.DurationVar(&s.SpillDelay, "spill-delay", s.SpillDelay, "see lanes.Parameters")
	flags.IntVar(&s.MinRate, "min-rate", s.MinRate, "see lanes.Parameters")
	flags.DurationVar(&s.PacingDelay, "pacing-delay", s.PacingDelay, "see lanes.Parameters")
	flags.DurationVar(&s.WindowSlack, "window-slack", s.WindowSlack, "see lanes.Parameters")
	flags.Float64Var(&s.PacingGain, "pacing-gain", s.PacingGain, "see lanes.Parameters")
	flags.DurationVar(&s.MaxBacklog, "max-backlog", s.MaxBacklog, "see lanes.Parameters")
}

func deriveKey(role string, index int) *protocol.PrivateKey {
	return protocol.NewKeyFromSeed(sha256.Sum256(fmt.Append(nil, role, index)))
}

// prepare derives the keys, the regions and the faulty validators from the flags.
func (s *scenario) prepare() (err error) {
	if s.hasHints {
		s.Format = broadcast.FormatPackedWithHints
	}
	var members []protocol.Validator
	for index := range s.validatorCount {
		s.keys = append(s.keys, deriveKey("validator", index))
		members = append(members, protocol.Validator{PublicKey: s.keys[index].PublicKey(), Power: 1, Operator: "operator"})
		if s.regionMode == "recorded" {
			s.regionNames = append(s.regionNames, fmt.Sprint(s.getRegion(index)))
		}
	}
	if s.validators, err = protocol.NewValidatorSet(members); err != nil {
		return err
	}
	s.layouts, s.isFaulty = map[uint64]*lanes.Layout{}, make([]bool, s.validatorCount)
	owners, faultyCount := s.getLayout(uint64(s.faultAt/termDuration)).ListOwners(), 0
	switch s.fault {
	case faultOwner, faultFeed:
		s.isFaulty[owners[0]] = true
	case faultCrash:
		s.isFaulty[owners[0]], s.isFaulty[owners[2]], faultyCount = true, true, 2
		fallthrough
	case faultWithhold, faultSlow:
		for _, index := range newRandom(s.seed, 0).Perm(s.validatorCount) {
			if faultyCount < (s.validatorCount-1)/3 && !s.isFaulty[index] {
				s.isFaulty[index], faultyCount = true, faultyCount+1
			}
		}
	default:
		if !slices.Contains([]string{"", faultCensor, faultRounds}, s.fault) {
			return fmt.Errorf("-fault is %q, expected a name from -help", s.fault)
		}
	}
	return nil
}

// getRegion interleaves the regions if they are unrecorded, because indexes then say nothing about location.
func (s *scenario) getRegion(index int) int {
	switch s.regionMode {
	case "one":
		return 0
	case "unrecorded":
		return index % len(roundTripsMs)
	}
	return index * len(roundTripsMs) / s.validatorCount
}

func (s *scenario) getRoundTrip(first, second int) time.Duration {
	if first == second {
		return 0
	}
	return time.Duration(roundTripsMs[s.getRegion(first)][s.getRegion(second)]) * time.Millisecond
}

func (s *scenario) getLayout(term uint64) *lanes.Layout {
	if s.layouts[term] == nil {
		s.layouts[term] = lanes.NewLayout(term, s.validators, s.regionNames)
	}
	return s.layouts[term]
}

func (s *scenario) hasCrashed(index int, now time.Duration) bool {
	return (s.fault == faultCrash || s.fault == faultOwner) && now >= s.faultAt && s.isFaulty[index]
}

func (s *scenario) getLoadEnd() time.Duration { return s.warmup + s.duration }

func (s *scenario) isMeasured(at time.Duration) bool { return at >= s.warmup && at < s.getLoadEnd() }

// computeLoadShare follows Zipf's law with exponent 0.5, so the first region has about 42% of the load.
// Validators that will crash have none, which stands for clients that fail over at once.
func (s *scenario) computeLoadShare(index int) float64 {
	getWeight := func(index int) float64 {
		if s.hasCrashed(index, math.MaxInt64) || (s.hasOneOrigin && index != s.validatorCount/len(roundTripsMs)-1) {
			return 0
		}
		return math.Pow(float64(index+1), -0.5)
	}
	totalWeight := 0.0
	for other := range s.validatorCount {
		totalWeight += getWeight(other)
	}
	return getWeight(index) / totalWeight
}
