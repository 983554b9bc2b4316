package sim

import (
	"flag"
	"fmt"
	"math"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/ledger/release"
)

var (
	firstSeedFlag = flag.Uint64("first-seed", 0, "first seed of each scenario")
	seedCountFlag = flag.Uint64("seed-count", 4, "number of seeds of each scenario; the number of random schedules grows with it")
	isReplay      = flag.Bool("replay", false, "run only -first-seed, and fail on a known failure too")
	forcesLanes   = flag.Bool("lanes", false, "run all seeds of each scenario at the latest protocol version, or through its activation")
	isTraced      = flag.Bool("trace-scenario", false, "print the trace and messages of each scenario")
)

const (
	// addedSeedCount more seeds run while the share of a known failure is undecided, up to maxSeedCount in all.
	addedSeedCount, maxSeedCount = 4, 64
	// These bound the likelihood ratio of judgeShare. An unchanged share is reported as a regression in at
	// most one run in regressedRatio. A share halfway to 100% is missed in at most one in 16, and 80% far less often.
	unchangedRatio, regressedRatio = 1.0 / 16, 1e5
	// A failure that was measured on over a third of the seeds counts as fixed after fixedSeedCount seeds without it.
	fixedSeedCount = 32
)

func TestMain(m *testing.M) {
	// Most scenarios have a heap of a few MB, which the default would collect constantly. A few have 1 GB.
	debug.SetGCPercent(300)
	debug.SetMemoryLimit(int64(runtime.GOMAXPROCS(0)) << 30)
	os.Exit(m.Run())
}

// knownFailure is an assertion of one scenario that fails on some or all seeds because of an open bug.
type knownFailure struct {
	// message is a part of the assertion's output.
	message string
	// failingCount of seedCount consecutive seeds failed when the share was measured.
	failingCount, seedCount int
	// maxMiss is the largest tolerated distance between the value and the limit of requireLess or requireAtMost, in seconds for a duration.
	maxMiss float64
}

// unbounded is the maxMiss of a failure that has no size, or that is the usual result of its scenario.
const unbounded = math.MaxFloat64

type shareVerdict int

const (
	shareUndecided shareVerdict = iota
	shareUnchanged
	shareRegressed
	shareFixed
)

// judgeShare compares failingCount of seedCount with the measurement. A failure of over a third of the seeds must still occur,
// and must spare a seed if maxSeedCount seeds can show that. For a rarer one, Wald's
// sequential probability ratio test decides between the measured share and one halfway to 100%.
func (k knownFailure) judgeShare(failingCount, seedCount int) shareVerdict {
	if 3*k.failingCount > k.seedCount {
		switch {
		case failingCount == seedCount && k.computeChanceOfNoPass(seedCount) <= 1/regressedRatio:
			return shareRegressed
		case failingCount == seedCount && k.computeChanceOfNoPass(maxSeedCount) <= 1/regressedRatio:
			return shareUndecided
		case failingCount > 0:
			return shareUnchanged
		case seedCount >= fixedSeedCount:
			return shareFixed
		}
		return shareUndecided
	}
	share := float64(k.failingCount+1) / float64(k.seedCount+2)
	ratio := math.Exp2(float64(failingCount)*math.Log2((1+share)/2/share) - float64(seedCount-failingCount))
	switch {
	case ratio >= regressedRatio:
		return shareRegressed
	case ratio <= unchangedRatio || seedCount >= maxSeedCount:
		return shareUnchanged
	}
	return shareUndecided
}

// computeChanceOfNoPass returns the probability that seedCount further seeds all fail.
// Laplace's rule of succession accounts for the error of the measured share.
func (k knownFailure) computeChanceOfNoPass(seedCount int) float64 {
	chance := 1.0
	for index := range seedCount {
		chance *= float64(k.failingCount+index+1) / float64(k.seedCount+index+2)
	}
	return chance
}

// seededTest is the run of one scenario on one seed. It records a known failure instead of failing.
type seededTest struct {
	*testing.T
	seed          uint64
	replayCommand string
	known         []knownFailure
	// misses maps the index in known of each failure that has occurred to its largest miss.
	misses map[int]float64
	// currentMiss is the distance between the value and the limit of the running requireLess or requireAtMost.
	currentMiss float64
	simulations []*simulation
	// usesSegments limits the simulations to lastSegmentVersion.
	usesSegments bool
	// keepsVersion exempts them from forcesLanes.
	keepsVersion bool
	// forcesLanes raises them to the latest version instead. hasEarlierVersion means that this would change a plan.
	forcesLanes, hasEarlierVersion bool
}

// requireLess is require.Less, and subjects a known failure to its maxMiss.
func requireLess[T int | time.Duration](t *seededTest, smaller, larger T, message string) {
	t.Helper()
	compareWithMiss(t, require.Less, smaller, larger, message)
}

// requireAtMost is require.LessOrEqual, and subjects a known failure to its maxMiss.
func requireAtMost[T int | time.Duration](t *seededTest, smaller, larger T, message string) {
	t.Helper()
	compareWithMiss(t, require.LessOrEqual, smaller, larger, message)
}

func compareWithMiss[T int | time.Duration](t *seededTest, compare require.ComparisonAssertionFunc, smaller, larger T, message string) {
	t.Helper()
	t.currentMiss = float64(smaller - larger)
	if duration, isDuration := any(smaller - larger).(time.Duration); isDuration {
		t.currentMiss = duration.Seconds()
	}
	compare(t, smaller, larger, message)
	t.currentMiss = 0
}

// Errorf implements require.TestingT.
func (t *seededTest) Errorf(format string, arguments ...any) {
	t.Helper()
	output := fmt.Sprintf(format, arguments...)
	index := slices.IndexFunc(t.known, func(k knownFailure) bool { return strings.Contains(output, k.message) })
	switch {
	case index < 0:
		t.T.Errorf("%s\nreplay: %s", output, t.replayCommand)
	case t.currentMiss > t.known[index].maxMiss:
		t.T.Errorf("%s\nthe miss of %g exceeds the known failure's maxMiss of %g\nreplay: %s", output, t.currentMiss, t.known[index].maxMiss, t.replayCommand)
	default:
		t.misses[index] = max(t.misses[index], t.currentMiss)
	}
}

// FailNow implements require.TestingT. It returns after a known failure, which therefore hides no later assertion.
func (t *seededTest) FailNow() {
	if t.Failed() {
		t.T.FailNow()
	}
}

// newSimulation checks the safety properties when t ends, whatever the scenario asserts. No known failure excuses them.
func (t *seededTest) newSimulation(seed uint64, plan plan) *simulation {
	options := Options{Seed: seed}
	if t.usesSegments {
		plan.genesisVersion, plan.targetVersion = min(plan.genesisVersion, lastSegmentVersion), min(plan.targetVersion, lastSegmentVersion)
		plan.minRelease = release.Number
	} else if plan.targetVersion < release.Number && !t.keepsVersion {
		t.hasEarlierVersion = true
	}
	if t.forcesLanes && t.hasEarlierVersion {
		if plan.minRelease >= plan.targetVersion {
			plan.minRelease = release.Number // No host restarts for an upgrade.
		}
		plan.genesisVersion, plan.targetVersion = release.Number-min(1, plan.targetVersion-plan.genesisVersion), release.Number
	}
	if *isTraced {
		options.Trace, options.TracesMessages = t.Output(), true
	}
	s := newSimulation(options, plan)
	t.simulations = append(t.simulations, s)
	return s
}

// finishRun is deferred. Unlike a function passed to Cleanup, it does not keep the simulations in memory.
func (t *seededTest) finishRun() {
	if cause := recover(); cause != nil {
		t.T.Errorf("panic: %v\n%s\nreplay: %s", cause, debug.Stack(), t.replayCommand)
	}
	for _, s := range t.simulations {
		if violation := s.safetyViolation; violation != nil {
			t.T.Errorf("%s: %s\nreplay: %s", violation.Property, violation.Detail, t.replayCommand)
		}
	}
}

func (t *seededTest) requireNoViolation(result Result) {
	t.Helper()
	if violation := result.Violation; violation != nil {
		require.Fail(t, fmt.Sprintf("violation of %s %s", violation.Property, violation.Detail))
	}
}

// runCaseOnSeeds calls runOnSeeds in the subtest name.
func runCaseOnSeeds(t *testing.T, name string, scenario func(*seededTest)) {
	t.Helper()
	t.Run(name, func(t *testing.T) { runOnSeeds(t, scenario) })
}

// lastSegmentVersion is the last protocol version without lanes.
const lastSegmentVersion = 5

// useSegments returns scenario for the latest release at lastSegmentVersion.
func useSegments(scenario func(*seededTest)) func(*seededTest) {
	return func(t *seededTest) {
		t.usesSegments = true
		scenario(t)
	}
}

// keepVersion returns a scenario that has no meaning on lanes, because it tests segments or the rules of its version.
func keepVersion(scenario func(*seededTest)) func(*seededTest) {
	return func(t *seededTest) {
		t.keepsVersion = true
		scenario(t)
	}
}

// lanesCaseName is the subtest that repeats a scenario of an earlier protocol version at the latest one.
const lanesCaseName = "on_lanes"

// runOnSeeds runs scenario on consecutive seeds, in parallel. Every assertion must hold on
// every seed, except those in knownFailures, whose share of failing seeds must not change much.
// A scenario of an earlier protocol version then runs on half as many seeds at the latest one.
func runOnSeeds(t *testing.T, scenario func(*seededTest)) {
	t.Helper()
	if testing.Short() {
		t.Skip("a scenario runs on one goroutine, so the race detector adds nothing")
	}
	t.Parallel()
	seeds := seedRunner{name: t.Name(), scenario: scenario, forcesLanes: *forcesLanes}
	if *isReplay {
		seeds.runRange(t, *firstSeedFlag, 1, nil, nil)
		return
	}
	if seeds.forcesLanes {
		seeds.judgeSeeds(t, *seedCountFlag)
	} else if seeds.judgeSeeds(t, *seedCountFlag); seeds.hasEarlierVersion {
		seeds.forcesLanes = true
		t.Run(lanesCaseName, func(t *testing.T) { seeds.judgeSeeds(t, (*seedCountFlag+1)/2) })
	}
}

// seedRunner runs the scenario of the test name. Its other fields are those of seededTest.
type seedRunner struct {
	name                           string
	scenario                       func(*seededTest)
	forcesLanes, hasEarlierVersion bool
}

// judgeSeeds runs at least minSeedCount seeds.
func (r *seedRunner) judgeSeeds(t *testing.T, minSeedCount uint64) {
	t.Helper()
	known := knownFailures[r.name]
	if onLanes, exists := knownFailures[r.name+"/"+lanesCaseName]; r.forcesLanes && exists {
		known = onLanes
	}
	missesBySeed, verdicts := make([]map[uint64]float64, len(known)), make([]shareVerdict, len(known))
	for index := range known {
		missesBySeed[index] = map[uint64]float64{}
	}
	var seedCount uint64
	for count := minSeedCount; !t.Failed() && (seedCount == 0 || slices.Contains(verdicts, shareUndecided)); count = addedSeedCount {
		r.runRange(t, *firstSeedFlag+seedCount, count, known, missesBySeed)
		seedCount += count
		for index, failure := range known {
			verdicts[index] = failure.judgeShare(len(missesBySeed[index]), int(seedCount))
		}
	}
	for index, failure := range known {
		summary := fmt.Sprintf("known failure %q of %s occurs on %d of %d seeds (misses by seed: %v), and was measured on %d of %d",
			failure.message, t.Name(), len(missesBySeed[index]), seedCount, missesBySeed[index], failure.failingCount, failure.seedCount)
		switch verdicts[index] {
		case shareRegressed:
			t.Errorf("%s: this is a regression; -replay -first-seed shows one", summary)
		case shareFixed:
			t.Errorf("%s: if the bug is fixed, remove it from knownFailures and from the known issues", summary)
		default:
			t.Log(summary)
		}
	}
}

// runRange adds each occurrence of known to missesBySeed, which is indexed like known.
func (r *seedRunner) runRange(t *testing.T, firstSeed, seedCount uint64, known []knownFailure, missesBySeed []map[uint64]float64) {
	t.Helper()
	var mutex sync.Mutex
	t.Run(fmt.Sprint("from_", firstSeed), func(t *testing.T) {
		for seed := firstSeed; seed < firstSeed+seedCount; seed++ {
			t.Run(fmt.Sprint("seed_", seed), func(t *testing.T) {
				t.Parallel()
				run := &seededTest{
					T: t, seed: seed, known: known, misses: map[int]float64{}, forcesLanes: r.forcesLanes,
					replayCommand: fmt.Sprintf("go test ./internal/testnet/sim -run '^%s$' -replay -first-seed %d -lanes=%t -trace-scenario", r.name, seed, r.forcesLanes),
				}
				defer run.finishRun()
				r.scenario(run)
				mutex.Lock()
				defer mutex.Unlock()
				r.hasEarlierVersion = r.hasEarlierVersion || run.hasEarlierVersion
				for index, miss := range run.misses {
					missesBySeed[index][seed] = miss
				}
			})
		}
	})
}

func TestShareVerdictsSeparateChanceFromChange(t *testing.T) {
	const runCount = 2000
	for _, test := range []struct {
		measuredCount, actualPercent int
		expected                     shareVerdict
		minPercent                   float64
	}{
		{1, 2, shareUnchanged, 100}, {1, 8, shareUnchanged, 99.5}, {10, 25, shareUnchanged, 100}, {14, 33, shareUnchanged, 100},
		{24, 45, shareUnchanged, 99.9}, {40, 100, shareUnchanged, 100}, {40, 0, shareFixed, 100},
		{1, 55, shareRegressed, 93}, {1, 80, shareRegressed, 99.5}, {10, 80, shareRegressed, 99}, {13, 100, shareRegressed, 100},
		{14, 100, shareRegressed, 100}, {28, 100, shareRegressed, 100}, {28, 75, shareUnchanged, 100}, {37, 100, shareUnchanged, 100},
	} {
		failure, r, matchCount := knownFailure{failingCount: test.measuredCount, seedCount: 40}, newRandom(0), 0
		for range runCount {
			verdict := shareUndecided
			for failingCount, seedCount := 0, addedSeedCount; verdict == shareUndecided; seedCount += addedSeedCount {
				for range addedSeedCount {
					if r.drawBool(test.actualPercent) {
						failingCount++
					}
				}
				verdict = failure.judgeShare(failingCount, seedCount)
			}
			if verdict == test.expected {
				matchCount++
			}
		}
		require.GreaterOrEqual(t, 100*float64(matchCount)/runCount, test.minPercent, "%+v", test)
	}
}
