package batch

import (
	"iter"
	"sync/atomic"
)

// readAhead iterates over values on another goroutine, which passes on partSize of them
// at a time and has ended when the iteration returns.
func readAhead[T any](values iter.Seq2[T, error], partSize int) iter.Seq2[T, error] {
	type result struct {
		value T
		err   error
	}
	return func(yield func(T, error) bool) {
		parts := make(chan []result, 4)
		var isStopped atomic.Bool
		go func() {
			defer close(parts)
			var part []result
			for value, err := range values {
				if part = append(part, result{value, err}); isStopped.Load() {
					return
				} else if len(part) == partSize {
					parts <- part
					part = make([]result, 0, partSize)
				}
			}
			parts <- part
		}()
		for part := range parts {
			for index := 0; index < len(part) && !isStopped.Load(); index++ {
				isStopped.Store(!yield(part[index].value, part[index].err))
			}
		}
	}
}
