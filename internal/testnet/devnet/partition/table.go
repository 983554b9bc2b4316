// Package partition cuts the links between validators from outside their
// processes, with a TCP proxy in front of each peer port.
package partition

import (
	"context"
	"strconv"
	"sync"
)

// Table holds the partitions that are in force. It is safe for concurrent use.
type Table struct {
	validatorCount int

	mutex sync.RWMutex
	// Each cut marks the validators on the target's side of one partition.
	// A healed cut stays in the list, so that the labels of the others are stable.
	cuts  [][]bool
	sides []string
	// healed is closed and replaced whenever links may have been restored.
	healed chan struct{}
}

// NewTable returns a table in which all validators are connected.
func NewTable(validatorCount int) *Table {
	return &Table{validatorCount: validatorCount, sides: make([]string, validatorCount), healed: make(chan struct{})}
}

// Partition cuts the links between targets and all other validators. Earlier
// partitions stay in force.
func (t *Table) Partition(targets []int) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.cuts = append(t.cuts, t.buildMask(targets))
	t.updateSides()
}

// Heal takes targets out of every partition that targeted them, and ends every
// partition of which they include one whole side.
func (t *Table) Heal(targets []int) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	isTarget := t.buildMask(targets)
	for _, cut := range t.cuts {
		hasOtherSide := false
		for index := range cut {
			hasOtherSide = hasOtherSide || !cut[index] && !isTarget[index]
		}
		for index := range cut {
			cut[index] = cut[index] && !isTarget[index] && hasOtherSide
		}
	}
	t.updateSides()
	close(t.healed)
	t.healed = make(chan struct{})
}

func (t *Table) updateSides() {
	clear(t.sides)
	for cutIndex, cut := range t.cuts {
		for index, isTarget := range cut {
			if isTarget {
				t.sides[index] += "/" + strconv.Itoa(cutIndex)
			}
		}
	}
}

func (t *Table) buildMask(indexes []int) []bool {
	mask := make([]bool, t.validatorCount)
	for _, index := range indexes {
		mask[index] = true
	}
	return mask
}

// GetSide returns a label that is equal for two validators exactly if they are
// connected. It is empty for a validator that no partition targets.
func (t *Table) GetSide(validatorIndex int) string {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return t.sides[validatorIndex]
}

func (t *Table) getLink(first, second int) (isConnected bool, healed <-chan struct{}) {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return t.sides[first] == t.sides[second], t.healed
}

func (t *Table) waitUntilConnected(ctx context.Context, first, second int) error {
	for {
		isConnected, healed := t.getLink(first, second)
		if isConnected {
			return nil
		}
		select {
		case <-healed:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}
