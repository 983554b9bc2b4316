// Package partition cuts the links between validators from outside their
// processes, with a TCP proxy in front of each peer port.
package partition

import (
	"context"
	"strconv"
	"sync"
)

// directions is a set of the directions of a link, as seen from the target of a cut.
type directions uint8

const (
	toPeer directions = 1 << iota
	fromPeer
)

// Table holds the partitions and cut links that are in force. It is safe for concurrent use.
type Table struct {
	validatorCount int

	mutex sync.RWMutex
	// Each cut marks the validators on the target's side of one partition.
	// A healed cut stays in the list, so that the labels of the others are stable.
	cuts  [][]bool
	sides []string
	// cutLinks is indexed by target, then by peer.
	cutLinks [][]directions
	// healed is closed and replaced whenever links may have been restored.
	healed chan struct{}
}

// NewTable returns a table in which all validators are connected.
func NewTable(validatorCount int) *Table {
	table := &Table{validatorCount: validatorCount, sides: make([]string, validatorCount), healed: make(chan struct{})}
	for range validatorCount {
		table.cutLinks = append(table.cutLinks, make([]directions, validatorCount))
	}
	return table
}

// Partition cuts the links between targets and all other validators. Earlier
// partitions stay in force.
func (t *Table) Partition(targets []int) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.cuts = append(t.cuts, t.buildMask(targets))
	t.updateSides()
}

// CutLinks stops the traffic from targets to peers and, unless isOneWay, from
// peers to targets. Earlier cuts stay in force.
func (t *Table) CutLinks(targets, peers []int, isOneWay bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	stopped := toPeer | fromPeer
	if isOneWay {
		stopped = toPeer
	}
	for _, target := range targets {
		for _, peer := range peers {
			if peer != target {
				t.cutLinks[target][peer] |= stopped
			}
		}
	}
}

// Heal takes targets out of every partition and cut of links that targeted them,
// and ends every partition of which they include one whole side.
func (t *Table) Heal(targets []int) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, target := range targets {
		clear(t.cutLinks[target])
	}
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

// GetSide returns a label that is equal for two validators exactly if no partition
// separates them. It is empty for a validator that no partition targets.
func (t *Table) GetSide(validatorIndex int) string {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return t.sides[validatorIndex]
}

// ListCutPeers returns, in increasing order, the validators whose link with
// validatorIndex CutLinks has cut in either direction.
func (t *Table) ListCutPeers(validatorIndex int) (peers []int) {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	for peer := range t.validatorCount {
		if t.cutLinks[validatorIndex][peer]|t.cutLinks[peer][validatorIndex] != 0 {
			peers = append(peers, peer)
		}
	}
	return peers
}

// ListComponents divides validators into the groups whose members reach each
// other, directly or through other members.
func (t *Table) ListComponents(validators []int) (components [][]int) {
	isListed := make([]bool, t.validatorCount)
	for _, first := range validators {
		if isListed[first] {
			continue
		}
		isListed[first] = true
		component := []int{first}
		for position := 0; position < len(component); position++ {
			for _, peer := range validators {
				if !isListed[peer] && t.canConnect(component[position], peer) {
					isListed[peer], component = true, append(component, peer)
				}
			}
		}
		components = append(components, component)
	}
	return components
}

// canConnect requires both directions, as the TCP handshake does.
func (t *Table) canConnect(first, second int) bool {
	canSend, _ := t.getLink(first, second)
	canReceive, _ := t.getLink(second, first)
	return canSend && canReceive
}

func (t *Table) getLink(sender, receiver int) (isConnected bool, healed <-chan struct{}) {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	isCut := t.cutLinks[sender][receiver]&toPeer != 0 || t.cutLinks[receiver][sender]&fromPeer != 0
	return t.sides[sender] == t.sides[receiver] && !isCut, t.healed
}

func (t *Table) waitUntilConnected(ctx context.Context, sender, receiver int) error {
	for {
		isConnected, healed := t.getLink(sender, receiver)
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
