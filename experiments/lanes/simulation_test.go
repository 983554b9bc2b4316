package main

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func simulateFlags(t *testing.T, flags string) summary {
	s, _, err := parseArguments(strings.Fields("-validators 25 -mbit 20 -rate 2000 -base-rate 2000 -duration 8s " + flags))
	require.NoError(t, err)
	return simulate(s)
}

func TestFaultsLoseNothingAndMultiplyNoBytes(t *testing.T) {
	for _, fault := range []string{"", faultCrash, faultOwner, faultWithhold, faultSlow, faultCensor, faultFeed, faultRounds} {
		t.Run(fault, func(t *testing.T) {
			t.Parallel()
			measured := simulateFlags(t, "-fault="+fault)
			require.NotZero(t, measured.committedCount)
			require.Zero(t, measured.uncommittedCount)
			require.Zero(t, measured.skippedCount)
			require.Less(t, measured.payloadBytes, 280.0)
		})
	}
}

func TestSimulationIsDeterministic(t *testing.T) {
	require.Equal(t, simulateFlags(t, "-fault withhold").String(), simulateFlags(t, "-fault withhold").String())
}
