// Package knownissue marks the tests of open bugs as expected to fail.
package knownissue

import (
	"fmt"
	"runtime"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

// ExpectFailure runs check, which asserts the right behavior. The test fails unless check does,
// with expectedMessage in each of its failures. The known issues must name the test.
func ExpectFailure(t testing.TB, expectedMessage string, check func(require.TestingT)) {
	t.Helper()
	require.NotEmpty(t, expectedMessage)
	require.NoError(t, compareFailures(expectedMessage, check))
}

func compareFailures(expectedMessage string, check func(require.TestingT)) error {
	var recorder failureRecorder
	var group sync.WaitGroup
	group.Go(func() { check(&recorder) })
	group.Wait()
	if len(recorder.messages) == 0 {
		return fmt.Errorf("the expected failure %q did not occur: if the bug is fixed, remove ExpectFailure and its known issue", expectedMessage)
	}
	for _, message := range recorder.messages {
		if !strings.Contains(message, expectedMessage) {
			return fmt.Errorf("expected the failure %q, got: %s", expectedMessage, message)
		}
	}
	return nil
}

type failureRecorder struct{ messages []string }

func (r *failureRecorder) Errorf(format string, arguments ...any) {
	r.messages = append(r.messages, fmt.Sprintf(format, arguments...))
}

func (*failureRecorder) FailNow() { runtime.Goexit() }
