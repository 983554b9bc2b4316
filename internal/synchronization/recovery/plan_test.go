package recovery

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestConditionDependsOnTheCauseAndNeverOnTheReason(t *testing.T) {
	for cause, expected := range map[Cause]Condition{
		CauseRepair: Intact, CauseBlocksPruned: Intact, CauseLongReplay: Intact,
		CauseStateDamaged: Suspect, CauseStateMissing: Suspect, "": Suspect, "of_a_later_release": Suspect,
	} {
		require.Equal(t, expected, Request{Cause: cause, Reason: "the operator requested a repair"}.GetCondition(), cause)
		require.Equal(t, Overwritten, Request{Cause: cause, Height: new(uint64(7))}.GetCondition(), cause)
	}
	require.Equal(t, Detached, Request{Cause: CauseLogGap}.GetCondition())
}

func TestPlanPrefersASnapshotThenTheLocalStateThenARebuild(t *testing.T) {
	damaged := Local{Condition: Suspect, HasManifest: true, Verification: Unavailable, Jitter: 0.5}
	modify := func(change func(*Local)) Local {
		local := damaged
		change(&local)
		return local
	}
	early, late := Offers{Elapsed: time.Second}, Offers{Elapsed: rebuildDelay + 1}
	halted := Offers{Elapsed: 16 * time.Second, AreValidatorsRecovering: true}
	for name, testCase := range map[string]struct {
		local    Local
		offers   Offers
		expected Action
	}{
		"an offer":                        {Local{}, Offers{Count: 1}, AwaitSnapshot},
		"peers may still answer":          {Local{}, Offers{AwaitsPeers: true}, AwaitSnapshot},
		"no offer":                        {Local{}, early, Resume},
		"offers yield no snapshot":        {Local{}, Offers{Count: 1, Elapsed: unusableOfferTimeout + 1}, Resume},
		"gap in the log":                  {Local{Condition: Detached, HasManifest: true}, late, AwaitSnapshot},
		"unverified":                      {modify(func(l *Local) { l.Verification = Due }), early, VerifyState},
		"transient damage":                {modify(func(l *Local) { l.Verification = Succeeded }), early, Resume},
		"a mutual repair may follow":      {damaged, early, AwaitSnapshot},
		"no mutual repair has followed":   {damaged, late, StartRebuild},
		"no blocks for a rebuild":         {modify(func(l *Local) { l.Rebuild = Unavailable }), late, AwaitSnapshot},
		"missing state":                   {modify(func(l *Local) { l.HasManifest = false }), early, StartRebuild},
		"a start needs the damage":        {modify(func(l *Local) { l.HasFailedToStart = true }), early, StartRebuild},
		"rebuilt":                         {modify(func(l *Local) { l.Rebuild = Succeeded }), early, Resume},
		"every validator is damaged":      {damaged, halted, Resume},
		"another one resumes first":       {modify(func(l *Local) { l.Jitter = 0.9 }), halted, AwaitSnapshot},
		"a start would end the rebuild":   {modify(func(l *Local) { l.HasFailedToStart, l.Rebuild = true, Running }), halted, AwaitSnapshot},
		"sources may return":              {Local{Condition: Overwritten, Verification: Succeeded}, halted, AwaitSnapshot},
		"sources have not returned":       {Local{Condition: Overwritten}, late, StartRebuild},
		"a large download waits longer":   {Local{Condition: Overwritten, DownloadedSize: 100e9}, Offers{Elapsed: 33 * time.Minute}, AwaitSnapshot},
		"but not indefinitely":            {Local{Condition: Overwritten, DownloadedSize: 100e9}, Offers{Elapsed: 34 * time.Minute}, StartRebuild},
		"overwritten, and then rebuilt":   {Local{Condition: Overwritten, Rebuild: Succeeded}, late, Resume},
		"rebuilt, but a peer has a state": {Local{Condition: Overwritten, Rebuild: Succeeded}, Offers{Count: 1}, AwaitSnapshot},
	} {
		require.Equal(t, testCase.expected, Plan(testCase.local, testCase.offers), name)
	}
}
