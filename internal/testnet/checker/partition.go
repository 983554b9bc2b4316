package checker

import (
	"cmp"
	"fmt"
	"slices"
)

// Partition cuts Validators off from the others, from StartMs to EndMs on the trace clock.
type Partition struct {
	StartMs    int64 `json:"start_ms"`
	EndMs      int64 `json:"end_ms"`
	Validators []int `json:"validators"`
}

// AddPartition amends the observations with a partition that the launcher did not see.
func (t *Timeline) AddPartition(partition Partition) {
	slices.SortStableFunc(t.Observations, func(a, b Observation) int { return cmp.Compare(a.AtMs, b.AtMs) })
	t.Observations = slices.Concat(t.Observations, t.listStatesAt(partition.StartMs), t.listStatesAt(partition.EndMs))
	// The length distinguishes this partition from every earlier one.
	side := fmt.Sprintf("/external-%d", len(t.Observations))
	for index, observation := range t.Observations {
		if observation.AtMs >= partition.StartMs && observation.AtMs < partition.EndMs && slices.Contains(partition.Validators, observation.Validator) {
			t.Observations[index].Side += side
		}
	}
}

// listStatesAt returns an observation at atMs for each validator that is running
// then. Observations must be sorted by time.
func (t *Timeline) listStatesAt(atMs int64) (states []Observation) {
	isListed := map[int]bool{}
	for _, observation := range slices.Backward(t.Observations) {
		if observation.AtMs > atMs || isListed[observation.Validator] {
			continue
		}
		isListed[observation.Validator], observation.AtMs = true, atMs
		if observation.Process == ProcessRunning {
			states = append(states, observation)
		}
	}
	return states
}
