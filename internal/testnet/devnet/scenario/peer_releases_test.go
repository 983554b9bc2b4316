package scenario

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReleasesBefore4CannotRunBesideRelease6(t *testing.T) {
	newEvent := func(atMs int64, action Action, release, validator int) Event {
		return Event{AtMs: atMs, Action: action, Release: release, Target: Target{Validators: []int{validator}}}
	}
	for name, test := range map[string]struct {
		first, second string
		events        []Event
		expectedError string
	}{
		"from the start":    {"nerova-1", "bin/nerova-6", nil, "at 0 ms validator 1 runs bin/nerova-6, which refuses validator 0 on nerova-1"},
		"upgrade":           {"nerova-3", "nerova-3", []Event{newEvent(5, Upgrade, 6, 0), newEvent(6, Upgrade, 6, 1)}, "at 5 ms validator 0"},
		"rollback":          {"nerova-6", "nerova-6", []Event{newEvent(5, Upgrade, 3, 0)}, "at 5 ms validator 1"},
		"start after kill":  {"nerova-3", "nerova-3", []Event{newEvent(1, Kill, 0, 1), newEvent(5, Upgrade, 6, 0), newEvent(7, Start, 0, 1)}, "at 7 ms"},
		"through release 4": {"nerova-3", "nerova-3", []Event{newEvent(1, Upgrade, 4, 1), newEvent(5, Upgrade, 6, 0)}, ""},
		"all at once":       {"nerova-3", "nerova-3", []Event{newEvent(5, Upgrade, 6, 0), newEvent(5, Upgrade, 6, 1)}, ""},
		"unknown binary":    {"nerova-4-signaling-1", "nerova-6", nil, ""},
	} {
		plan := New(2, 3)
		plan.Events = test.events
		if err := plan.CheckPeerReleases(map[int]string{0: test.first, 1: test.second}); test.expectedError == "" {
			require.NoError(t, err, name)
		} else {
			require.ErrorContains(t, err, test.expectedError, name)
		}
	}
}
