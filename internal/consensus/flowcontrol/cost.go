package flowcontrol

import "time"

const (
	// durationNoise is the standard deviation of a block's duration around that of its predecessor, in seconds.
	durationNoise = 0.15
	// A duration that misses the prediction by more than outlierDeviations is mostly a change of the fixed delay.
	outlierDeviations = 2
	// These are standard deviations relative to the cost: of the prior, and of the change in one block.
	priorDeviation = 1.0
	driftDeviation = 0.1
)

// costFilter is a scalar Kalman filter of the time that one more unit adds to the decision of a block.
// It compares each block with its predecessor, so any fixed delay cancels. Times are in seconds.
type costFilter struct {
	cost float64
	// relativeVariance is the variance of cost divided by its square.
	relativeVariance float64
	lastUnits        int
	lastDuration     time.Duration
}

// setPrior replaces the estimate by the cost at which capacity units take workBudget.
func (f *costFilter) setPrior(capacity int) {
	f.cost, f.relativeVariance = workBudget.Seconds()/float64(capacity), priorDeviation*priorDeviation
}

// addBlock moves the cost as far as the size of the block differs from that of its predecessor.
func (f *costFilter) addBlock(units int, duration time.Duration) {
	unitChange, durationChange := float64(units-f.lastUnits), (duration - f.lastDuration).Seconds()
	f.lastUnits, f.lastDuration = units, duration

	predictedChange := f.cost * unitChange
	residual, predictionVariance := durationChange-predictedChange, f.relativeVariance*predictedChange*predictedChange
	residualVariance := max(predictionVariance+durationNoise*durationNoise, residual*residual/(outlierDeviations*outlierDeviations))
	factor := min(max(1+f.relativeVariance*predictedChange*residual/residualVariance, 0.5), 2)
	variance := f.relativeVariance*(1-predictionVariance/residualVariance) + driftDeviation*driftDeviation
	// A cost that changes by much may not have reached its value, because the step is bounded.
	f.cost, f.relativeVariance = f.cost*factor, min(max(variance, 4*(1-factor)*(1-factor)), priorDeviation*priorDeviation)
}
