package flowcontrol

import (
	"math"
	"time"
)

// Times in this file are in seconds. journal/capacity-filter.md has the effects of these values.
const (
	// Costs fall geometrically from maxCost, and delays rise from zero.
	costCount, costsPerOctave = 54, 6
	delayCount, delayStep     = 26, 0.1
	// maxCost leaves the capacity above minCapacity, so that the blocks after a failure differ in size.
	maxCost = 0.5 / minCapacity

	// Between two blocks, a term may move to an adjacent value. A long delay tends to fall again.
	costDriftProbability, delayRiseProbability, delayFallProbability = 0.1, 0.1, 0.2
	// Each term may also jump to any value, as when the quorum changes.
	jumpProbability = 0.01
	// A block's duration has a standard deviation of minDeviation plus relativeDeviation of its work.
	minDeviation, relativeDeviation = 0.15, 0.05
	// A faulty proposer or a stall can make a block of any size late. Only a wrong clock makes it early.
	lateDensity, earlyDensity = 0.08, 1e-6
	// Half of the rounds time out if their work is failingWork. The odds grow with that power of the work.
	failingWork, failureExponent = 1.4, 8.0

	// The prior of the cost is log-normal with priorDeviation. A slow link
	// or voter can cause any higher cost, which adds priorTailDensity.
	priorDeviation, priorTailDensity = 0.35, 0.02
	// underestimateProbability is the probability that the cost exceeds its estimate.
	underestimateProbability = 0.2
)

// costFilter is a histogram filter for the model
//
//	duration of a block = fixed delay + work, where work = cost * units
//
// It holds the probability of each pair of a cost and a delay, indexed in that order.
type costFilter [costCount][delayCount]float64

func newCostFilter() *costFilter {
	filter := &costFilter{}
	filter.updateCells(0, func(_, _ int, _ float64) float64 { return 1 })
	return filter
}

// addBlock takes a block of units that was decided duration after its cutoff.
func (f *costFilter) addBlock(units int, duration time.Duration) {
	f.addObservation(units, func(work, delay float64) float64 {
		if units == 0 {
			return 1 // Without segments, the duration omits a part of the delay.
		}
		deviation, residual := minDeviation+relativeDeviation*work, duration.Seconds()-work-delay
		density := computeNormalDensity(residual/deviation) / deviation
		if residual > 0 {
			return density + lateDensity
		}
		return density + earlyDensity
	})
}

// addFailure takes a block of units whose round timed out, as one of any size does with unrelatedProbability.
// Timeouts adapt to the fixed delay, so that explains no failure.
func (f *costFilter) addFailure(units int, unrelatedProbability float64) {
	f.addObservation(units, func(work, _ float64) float64 {
		odds := math.Pow(work/failingWork, failureExponent)
		return unrelatedProbability + (1-unrelatedProbability)*odds/(1+odds)
	})
}

// addObservation lets both terms change for one block, and then applies Bayes' rule.
func (f *costFilter) addObservation(units int, computeLikelihood func(work, delay float64) float64) {
	previous := *f
	byCost, byDelay := f.computeMarginals()
	f.updateCells(units, func(costIndex, delayIndex int, work float64) float64 {
		predicted := (1-2*costDriftProbability-delayRiseProbability-delayFallProbability-2*jumpProbability)*previous[costIndex][delayIndex] +
			costDriftProbability*(previous.getNearestCell(costIndex-1, delayIndex)+previous.getNearestCell(costIndex+1, delayIndex)) +
			delayRiseProbability*previous.getNearestCell(costIndex, delayIndex-1) + delayFallProbability*previous.getNearestCell(costIndex, delayIndex+1) +
			jumpProbability*(byDelay[delayIndex]/costCount+byCost[costIndex]/delayCount)
		return predicted * computeLikelihood(work, delayStep*float64(delayIndex))
	})
}

// estimateCost returns a high quantile of the cost under a prior around priorCost. The prior
// decides what small blocks cannot: their work is less than the noise in their duration.
func (f *costFilter) estimateCost(priorCost float64) float64 {
	priorCost = min(max(priorCost, 2*computeCost(costCount-1)), maxCost)
	weights, _ := f.computeMarginals()
	sum := 0.0
	for index := range weights {
		residual := math.Log(computeCost(float64(index)) / priorCost)
		prior := computeNormalDensity(residual / priorDeviation)
		if residual > 0 {
			prior += priorTailDensity
		}
		weights[index] *= prior
		sum += weights[index]
	}
	index, remaining := 0, underestimateProbability*sum
	for ; remaining > weights[index]; index++ {
		remaining -= weights[index]
	}
	return computeCost(float64(index) - 0.5 + remaining/weights[index])
}

// updateCells sets the cells to the normalized results of computeWeight, which gets the work of units at each cost.
func (f *costFilter) updateCells(units int, computeWeight func(costIndex, delayIndex int, work float64) float64) {
	sum := 0.0
	for costIndex := range costCount {
		work := computeCost(float64(costIndex)) * float64(units)
		for delayIndex := range delayCount {
			f[costIndex][delayIndex] = computeWeight(costIndex, delayIndex, work)
			sum += f[costIndex][delayIndex]
		}
	}
	for costIndex := range costCount {
		for delayIndex := range delayCount {
			f[costIndex][delayIndex] /= sum
		}
	}
}

func (f *costFilter) getNearestCell(costIndex, delayIndex int) float64 {
	return f[min(max(costIndex, 0), costCount-1)][min(max(delayIndex, 0), delayCount-1)]
}

func (f *costFilter) computeMarginals() (byCost [costCount]float64, byDelay [delayCount]float64) {
	for costIndex := range costCount {
		for delayIndex, probability := range f[costIndex] {
			byCost[costIndex] += probability
			byDelay[delayIndex] += probability
		}
	}
	return byCost, byDelay
}

func computeCost(costIndex float64) float64 { return maxCost * math.Exp2(-costIndex/costsPerOctave) }

func computeNormalDensity(deviations float64) float64 {
	return math.Exp(-deviations*deviations/2) / math.Sqrt(2*math.Pi)
}
