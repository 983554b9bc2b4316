package parallel

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestRangesCoverEachItemOnce(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		count, minChunkSize := rapid.IntRange(0, 1000).Draw(t, "count"), rapid.IntRange(0, 100).Draw(t, "minChunkSize")
		visitCounts := make([]int, count)
		require.NoError(t, ForEachRange(count, minChunkSize, func(start, end int) error {
			if end-start < min(count, minChunkSize) {
				return fmt.Errorf("range [%d, %d) is shorter than minChunkSize", start, end)
			}
			for index := start; index < end; index++ {
				visitCounts[index]++
			}
			return nil
		}))
		require.Equal(t, slices.Repeat([]int{1}, count), visitCounts)
	})
}

func TestErrorOfLowestRangeIsReturned(t *testing.T) {
	for firstFailure := range 500 {
		err := ForEachRange(500, 1, func(start, end int) error {
			if end > firstFailure {
				return fmt.Errorf("item %d", max(start, firstFailure))
			}
			return nil
		})
		require.EqualError(t, err, fmt.Sprintf("item %d", firstFailure))
	}
}

func TestRunTasksReturnsErrorOfFirstFailedTask(t *testing.T) {
	for _, isConcurrent := range []bool{false, true} {
		hasRun := false
		err := RunTasks(isConcurrent, func() error { hasRun = true; return nil },
			func() error { return errors.New("second") }, func() error { return errors.New("third") })
		require.True(t, hasRun)
		require.EqualError(t, err, "second")
	}
}
