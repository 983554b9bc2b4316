package devnet

import (
	"errors"
	"math"
	"os"
	"slices"
	"time"

	nerovav1 "nerova.example/ledger/proto/nerova/v1"
)

// This file measures the inputs of breakdown.Limit.

// recordRoundTrips keeps the shortest round trip to each validator of genesis. It requires v.mutex.
func (v *validator) recordRoundTrips(peers []*nerovav1.Peer) {
	if v.roundTripsMs == nil {
		v.roundTripsMs = map[string]float32{}
	}
	for _, peer := range peers {
		roundTripMs := float32(math.Ceil(10*peer.GetRoundTripMs()) / 10)
		if shortestMs, found := v.roundTripsMs[peer.GetPublicKey()]; roundTripMs > 0 && (!found || roundTripMs < shortestMs) {
			v.roundTripsMs[peer.GetPublicKey()] = roundTripMs
		}
	}
}

// listRoundTrips requires v.mutex.
func (v *validator) listRoundTrips() (roundTripsMs []float32) {
	for _, peer := range v.network.Genesis.Validators {
		roundTripsMs = append(roundTripsMs, v.roundTripsMs[peer.PublicKey.String()])
	}
	return roundTripsMs
}

// measureSyncMs returns the shortest of a few overwrites of one page with fsync, in directory.
func measureSyncMs(directory string) (syncMs float64, err error) {
	file, err := os.CreateTemp(directory, "sync-probe-")
	if err != nil {
		return 0, err
	}
	defer func() { err = errors.Join(err, file.Close(), os.Remove(file.Name())) }()
	page, durations := make([]byte, 4096), make([]time.Duration, 8)
	for index := range durations {
		startTime := time.Now()
		if _, err := file.WriteAt(page, 0); err != nil {
			return 0, err
		}
		if err := file.Sync(); err != nil {
			return 0, err
		}
		durations[index] = time.Since(startTime)
	}
	return float64(slices.Min(durations).Microseconds()) / 1000, nil
}
