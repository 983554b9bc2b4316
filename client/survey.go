package client

import (
	"context"
	"time"
)

// surveyGroupSize nodes are asked at once, so that neither a paused nor a faulty one matters.
const surveyGroupSize = 4

// survey asks several nodes at once, without waiting for the silent ones.
type survey struct {
	endpoints []*endpoint
	// groupSize queries start together. Another group follows after silenceTimeout, or once all have ended.
	groupSize     int
	requiredCount int
	// awaitsOthers gives the running queries one more silenceTimeout once requiredCount have succeeded.
	awaitsOthers   bool
	silenceTimeout time.Duration
}

// runSurvey returns the results of the queries that have succeeded when the survey or ctx ends. Slower queries continue.
func runSurvey[T any](ctx context.Context, s survey, query func(*endpoint) (T, error)) (results []T) {
	type answer struct {
		result T
		err    error
	}
	answers, waiting, runningCount := make(chan answer, len(s.endpoints)), s.endpoints, 0
	var timeout <-chan time.Time
	for isOverdue := false; ; {
		switch isSatisfied := len(results) >= s.requiredCount; {
		case isSatisfied && (isOverdue || runningCount == 0 || !s.awaitsOthers), runningCount == 0 && len(waiting) == 0:
			return results
		case isOverdue || runningCount == 0:
			group := waiting[:min(s.groupSize, len(waiting))]
			for _, e := range group {
				go func() {
					result, err := query(e)
					answers <- answer{result, err}
				}()
			}
			waiting, runningCount, isOverdue, timeout = waiting[len(group):], runningCount+len(group), false, time.After(s.silenceTimeout)
		}
		select {
		case received := <-answers:
			if runningCount--; received.err == nil {
				if results = append(results, received.result); len(results) == s.requiredCount {
					timeout = time.After(s.silenceTimeout)
				}
			}
		case <-timeout:
			isOverdue = true
		case <-ctx.Done():
			return results
		}
	}
}
