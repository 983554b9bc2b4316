package credentials

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReadDefaultFailureRate(t *testing.T) {
	for text, expected := range map[string]uint32{"": DefaultFailureRate, "7": 7, "0": 0, "-1": 0, "none": 0, "4294967296": 0} {
		t.Setenv(FailureRateVariable, text)
		rate, err := ReadDefaultFailureRate()
		require.Equal(t, expected, rate, text)
		require.Equal(t, expected == 0, err != nil, text)
	}
}
