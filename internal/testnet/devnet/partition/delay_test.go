package partition

import (
	"bytes"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestDelayDoesNotAccumulateOverReads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const delay = 50 * time.Millisecond
		expected, startTime := bytes.Repeat([]byte("abc"), 10*copyBufferSize), time.Now()
		actual, err := io.ReadAll(newDelayedReader(t.Context(), bytes.NewReader(expected), delay))
		require.NoError(t, err)
		require.Equal(t, expected, actual)
		require.Equal(t, delay, time.Since(startTime))
	})
}
