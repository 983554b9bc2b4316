package client

import (
	"context"
	"slices"
)

// contextGroup holds the submissions of one context. They share a subscription
// to its end, which costs more than the rest of a submission's bookkeeping.
type contextGroup struct {
	done         <-chan struct{}
	stopWatching func() bool
	submissions  []*submission
}

func (d *dispatcher) addToGroup(ctx context.Context, s *submission) {
	group := d.groups[ctx.Done()]
	if group == nil {
		group = d.createGroup(ctx)
	}
	s.group, s.groupIndex = group, len(group.submissions)
	group.submissions = append(group.submissions, s)
	d.submissionCount++
}

func (d *dispatcher) createGroup(ctx context.Context) *contextGroup {
	group := &contextGroup{done: ctx.Done()}
	group.stopWatching = context.AfterFunc(ctx, func() {
		d.mutex.Lock()
		defer d.unlock()
		for _, s := range slices.Backward(group.submissions) {
			d.finishWithContextError(s, ctx.Err())
		}
	})
	d.groups[group.done] = group
	return group
}

func (d *dispatcher) removeFromGroup(s *submission) {
	group, lastIndex := s.group, len(s.group.submissions)-1
	last := group.submissions[lastIndex]
	group.submissions[s.groupIndex], last.groupIndex = last, s.groupIndex
	group.submissions = slices.Delete(group.submissions, lastIndex, lastIndex+1)
	s.group = nil
	d.submissionCount--
	if lastIndex == 0 {
		group.stopWatching()
		delete(d.groups, group.done)
	}
}

// iterateSubmissions yields each submission in progress. The caller may finish the one that it gets.
func (d *dispatcher) iterateSubmissions(yield func(*submission) bool) {
	for _, group := range d.groups {
		for _, s := range slices.Backward(group.submissions) {
			if !yield(s) {
				return
			}
		}
	}
}
