package timeline

import (
	"time"

	"nerova.example/ledger/internal/nodeinfo"
	"nerova.example/ledger/protocol"
)

// The counts of the current period and of the periodCount - 1 before it cover nodeinfo.AttendanceWindow at any block rate.
const (
	periodCount    = 6
	periodDuration = nodeinfo.AttendanceWindow / (periodCount - 1)
)

type voteCounts struct{ onTime, late, missed uint32 }

type attendanceRecord struct {
	periods    [periodCount]voteCounts
	lastVoteAt time.Duration
}

// attendance sums up the sealed heights. A height takes time in proportion to its validators, and adds no memory.
type attendance struct {
	validators *protocol.ValidatorSet
	// records is indexed like validators.
	records []attendanceRecord
	// period is the number of the latest period since the zero of the clock.
	period int64
}

// advancePeriod clears the periods that have left the window.
func (a *attendance) advancePeriod(now time.Duration) {
	period := int64(now / periodDuration)
	for number := max(a.period, period-periodCount) + 1; number <= period; number++ {
		for index := range a.records {
			a.records[index].periods[number%periodCount] = voteCounts{}
		}
	}
	a.period = max(a.period, period)
}

// setValidators keeps the records of the keys that remain.
func (a *attendance) setValidators(validators *protocol.ValidatorSet) {
	if a.validators == validators {
		return
	}
	records := make([]attendanceRecord, validators.Len())
	for oldIndex, record := range a.records {
		if index, remains := validators.FindIndex(a.validators.At(oldIndex).PublicKey); remains {
			records[index] = record
		}
	}
	a.validators, a.records = validators, records
}

// addHeight takes a committed height before it is sealed. One without votes, as a downloaded one, says nothing about any validator.
func (a *attendance) addHeight(now time.Duration, height *heightRecord) {
	round := height.findRound(height.decidedRound)
	if round == nil || round.arrivals == nil || round.arrivals[protocol.VotePrevote] == nil {
		return
	}
	a.setValidators(height.validators)
	a.advancePeriod(now)
	var isLate [protocol.MaxValidators]bool
	for _, late := range round.listLateVotes(now) {
		isLate[late.validator] = true
	}
	for index, arrival := range round.arrivals[protocol.VotePrevote] {
		if precommits := round.arrivals[protocol.VotePrecommit]; precommits != nil {
			arrival = max(arrival, precommits[index])
		}
		record := &a.records[index]
		record.lastVoteAt = max(record.lastVoteAt, arrival)
		switch counts := &record.periods[a.period%periodCount]; {
		case arrival == 0:
			counts.missed++
		case isLate[index]:
			counts.late++
		default:
			counts.onTime++
		}
	}
}

// ListAttendance returns the attendance of each validator of the last height with votes.
func (r *Recorder) ListAttendance(now time.Duration) map[protocol.PublicKey]nodeinfo.Attendance {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.attendance.advancePeriod(now)
	listed := make(map[protocol.PublicKey]nodeinfo.Attendance, len(r.attendance.records))
	for index, record := range r.attendance.records {
		sum := nodeinfo.Attendance{LastVoteAt: record.lastVoteAt}
		for _, counts := range record.periods {
			sum.OnTimeCount, sum.LateCount, sum.MissedCount = sum.OnTimeCount+counts.onTime, sum.LateCount+counts.late, sum.MissedCount+counts.missed
		}
		listed[r.attendance.validators.At(index).PublicKey] = sum
	}
	return listed
}
