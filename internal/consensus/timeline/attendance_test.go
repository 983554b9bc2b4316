package timeline

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/nodeinfo"
	"nerova.example/ledger/protocol"
)

func TestAttendanceTellsOfflineFromLateAndCoversTheSameTimeAtAnyBlockRate(t *testing.T) {
	for _, interval := range []time.Duration{time.Second, 100 * ms} {
		const punctual, late, offline = 0, 5, 6
		f, now := newFixture(t, 7), time.Second
		runHeights := func(duration time.Duration, lateIndexes ...int) {
			for endAt := now + duration; now < endAt; now += interval {
				f.addVotes(now, 0, protocol.VotePrevote, 0, 1, 2, 3, 4)
				f.RecordCertificate(now, f.newBallot(0, protocol.VotePrevote))
				f.addVotes(now+2*lateVoteDelay, 0, protocol.VotePrevote, lateIndexes...)
				f.commitBlock(now+ms, 0, 0)
			}
		}
		getAttendance := func(index int) nodeinfo.Attendance { return f.ListAttendance(now)[f.validators.At(index).PublicKey] }
		runHeights(time.Minute, late, offline)
		lastVoteAt := now - interval + 2*lateVoteDelay
		runHeights(7*time.Minute, late)

		heightCount := getAttendance(punctual).CountHeights()
		require.InDelta(t, 330, (time.Duration(heightCount) * interval).Seconds(), 35)
		require.Equal(t, heightCount, getAttendance(punctual).OnTimeCount)
		require.Equal(t, heightCount, getAttendance(late).LateCount)
		require.True(t, getAttendance(late).IsLate())
		require.Equal(t, nodeinfo.Attendance{MissedCount: heightCount, LastVoteAt: lastVoteAt}, getAttendance(offline))
		require.False(t, getAttendance(offline).IsLate())

		now += time.Hour
		require.Zero(t, getAttendance(punctual).CountHeights())
	}
}
