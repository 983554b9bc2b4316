package knownissue

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestOnlyTheExpectedFailurePasses(t *testing.T) {
	require.NoError(t, compareFailures("paid twice", func(t require.TestingT) {
		require.Equal(t, 1, 2, "paid twice")
		require.Fail(t, "runs after FailNow")
	}))
	require.ErrorContains(t, compareFailures("paid twice", func(require.TestingT) {}), "did not occur")
	require.ErrorContains(t, compareFailures("paid twice", func(t require.TestingT) {
		assert.Fail(t, "paid twice")
		assert.Fail(t, "no receipt")
	}), "no receipt")
}
