package api

import (
	"slices"

	"nerova.example/ledger/internal/nodeinfo"
)

// entryRefusals are the outcomes of the entries that must not reach the backend, in the order of their indexes.
type entryRefusals []nodeinfo.Outcome

type subscribeFunc[T any] = func(entries []T, deliver func([]nodeinfo.Outcome)) (cancel func())

// excludeRefused returns a function that answers the refused entries itself, and passes the others to subscribe.
func excludeRefused[T any](refusals entryRefusals, subscribe subscribeFunc[T]) subscribeFunc[T] {
	if len(refusals) == 0 {
		return subscribe
	}
	return func(entries []T, deliver func([]nodeinfo.Outcome)) (cancel func()) {
		var accepted []T
		var acceptedIndexes []int
		refusedCount := 0
		for index, entry := range entries {
			if refusedCount < len(refusals) && refusals[refusedCount].Index == index {
				refusedCount++
			} else {
				accepted, acceptedIndexes = append(accepted, entry), append(acceptedIndexes, index)
			}
		}
		if refusedCount > 0 {
			deliver(refusals[:refusedCount])
		}
		if len(accepted) == 0 {
			return func() {}
		}
		return subscribe(accepted, func(outcomes []nodeinfo.Outcome) {
			outcomes = slices.Clone(outcomes)
			for position := range outcomes {
				outcomes[position].Index = acceptedIndexes[outcomes[position].Index]
			}
			deliver(outcomes)
		})
	}
}
