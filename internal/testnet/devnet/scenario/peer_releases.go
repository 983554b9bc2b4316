package scenario

import (
	"cmp"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
)

// Releases from firstRefusingRelease on refuse peers of releases up to lastRefusedRelease.
const lastRefusedRelease, firstRefusingRelease = 3, 6

// CheckPeerReleases returns an error if the events leave a validator running beside one that refuses it as a peer.
// initialBinaries is indexed by validator. Only a binary with the name nerova-N has a known release.
func (s *Scenario) CheckPeerReleases(initialBinaries map[int]string) error {
	binaries, isKilled := maps.Clone(initialBinaries), map[int]bool{}
	checkRunning := func(atMs int64) error {
		refusedIndex, refusingIndex := -1, -1
		for _, index := range slices.Sorted(maps.Keys(binaries)) {
			switch release := parseRelease(binaries[index]); {
			case isKilled[index] || release == 0:
			case release <= lastRefusedRelease:
				refusedIndex = index
			case release >= firstRefusingRelease:
				refusingIndex = index
			}
		}
		if refusedIndex < 0 || refusingIndex < 0 {
			return nil
		}
		return fmt.Errorf("scenario: at %d ms validator %d runs %s, which refuses validator %d on %s as a peer: set initial_release to %d or later, or upgrade that validator first",
			atMs, refusingIndex, binaries[refusingIndex], refusedIndex, binaries[refusedIndex], lastRefusedRelease+1)
	}
	err, events := checkRunning(0), s.ListEventsInOrder()
	for eventIndex, event := range events {
		for _, index := range s.ResolveTarget(event.Target) {
			switch event.Action {
			case Upgrade:
				binaries[index], isKilled[index] = cmp.Or(event.Binary, s.GetBinary(event.Release)), false
			case Kill, Start:
				isKilled[index] = event.Action == Kill
			default:
			}
		}
		// Events with the same time run concurrently, so only their combined result counts.
		if eventIndex+1 == len(events) || events[eventIndex+1].AtMs > event.AtMs {
			err = cmp.Or(err, checkRunning(event.AtMs))
		}
	}
	return err
}

// parseRelease returns N for a binary with the name nerova-N, and otherwise 0.
func parseRelease(binary string) int {
	number, hasPrefix := strings.CutPrefix(filepath.Base(binary), "nerova-")
	if release, err := strconv.Atoi(number); hasPrefix && err == nil {
		return release
	}
	return 0
}
