package main

import (
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"nerova.example/ledger/protocol"
)

// result is what one validator measured. The counters cover the measured load.
type result struct {
	Latencies                      []time.Duration
	RefusedCount, UncommittedCount int
	// Commits holds each block, with the count of this validator's own transactions that it first committed.
	Commits                                   []commitRecord
	FailedRounds, SkippedBlocks, RequestCount int
	// SubmittedAt and ArrivedAt hold the sampled transactions by getSample.
	SubmittedAt, ArrivedAt map[uint64]time.Duration
	// PayloadBytes and MessageCount are received without ballots. LinkBytes are all received IP packets.
	PayloadBytes, MessageCount, LinkBytes int
	// SentBytes holds the IP bytes that left in each second.
	SentBytes []int
	CPUTime   time.Duration
}

type commitRecord struct {
	At       time.Duration
	OwnCount int
}

func newResult(s *scenario) result {
	return result{
		SubmittedAt: map[uint64]time.Duration{}, ArrivedAt: map[uint64]time.Duration{},
		SentBytes: make([]int, (s.getLoadEnd()+drainDuration)/time.Second+1),
	}
}

func (v *validator) recordArrivals(transactions protocol.Transactions) {
	for _, transaction := range transactions {
		if sample := getSample(transaction); sample%sampleInterval == 0 && v.result.ArrivedAt[sample] == 0 {
			v.result.ArrivedAt[sample] = v.now
		}
	}
}

func (v *validator) recordCommit(transactions protocol.Transactions, failedRoundCount int) {
	record := commitRecord{At: v.now}
	for index := 0; index < len(transactions) && len(v.submittedAt) > 0; index++ {
		if at, isOwn := v.submittedAt[getSample(transactions[index])]; isOwn {
			delete(v.submittedAt, getSample(transactions[index]))
			if record.OwnCount++; v.scenario.isMeasured(at) {
				v.result.Latencies = append(v.result.Latencies, v.now-at)
			}
		}
	}
	v.result.Commits, v.result.FailedRounds = append(v.result.Commits, record), v.result.FailedRounds+failedRoundCount
}

func (v *validator) finishResult() result {
	v.result.UncommittedCount = len(v.submittedAt)
	return v.result
}

// summary holds the figures of a run.
type summary struct {
	// goodput covers the second half of the load. worstGoodput is the lowest over 10 s, from the first commit after the step.
	goodput, worstGoodput                      float64
	payloadBytes, linkBytes, peakMbit          float64
	messageRate, requestRate, cores            float64
	latencies, quorumTimes                     []time.Duration
	refusedCount, uncommittedCount             int
	committedCount, failedRounds, skippedCount int
}

func summarize(s *scenario, results []result) (total summary) {
	var live []result
	for index, own := range results {
		if !s.hasCrashed(index, s.getLoadEnd()) {
			live = append(live, own)
		}
	}
	commits := slices.Clone(live[0].Commits)
	for index := range commits {
		commits[index].OwnCount = 0
	}
	for validatorIndex, own := range live {
		for index, commit := range own.Commits[:min(len(commits), len(own.Commits))] {
			commits[index].OwnCount += commit.OwnCount
		}
		// No design can help the clients of a validator that withholds their transactions.
		if total.committedCount += len(own.Latencies); s.fault != faultFeed || !s.isFaulty[validatorIndex] {
			total.latencies = append(total.latencies, own.Latencies...)
		}
		total.refusedCount, total.uncommittedCount = total.refusedCount+own.RefusedCount, total.uncommittedCount+own.UncommittedCount
		total.failedRounds, total.skippedCount = max(total.failedRounds, own.FailedRounds), total.skippedCount+own.SkippedBlocks
		total.peakMbit = max(total.peakMbit, float64(slices.Max(own.SentBytes))*8e-6)
	}
	// Traffic is counted from the step until the end of the run, and so is divided by what was accepted after the step.
	transferCount, seconds := float64(total.committedCount*len(live)), s.duration.Seconds()*float64(len(live))
	for _, own := range live {
		total.payloadBytes, total.linkBytes = total.payloadBytes+float64(own.PayloadBytes)/transferCount, total.linkBytes+float64(own.LinkBytes)/transferCount
		total.messageRate, total.requestRate = total.messageRate+float64(own.MessageCount)/seconds, total.requestRate+float64(own.RequestCount)/seconds
		total.cores += own.CPUTime.Seconds() / seconds
	}
	if s.printsBlocks {
		for _, commit := range commits {
			fmt.Printf("%v: %d\n", commit.At.Round(time.Millisecond), commit.OwnCount)
		}
	}
	total.goodput = computeGoodput(commits, s.warmup+s.duration/2, s.getLoadEnd())
	total.worstGoodput = total.goodput
	for start := s.warmup + s.BlockInterval/2; start+10*time.Second <= s.getLoadEnd(); start += time.Second {
		total.worstGoodput = min(total.worstGoodput, computeGoodput(commits, start, start+10*time.Second))
	}
	total.quorumTimes = listQuorumTimes(s, live)
	slices.Sort(total.latencies)
	return total
}

// computeGoodput returns the rate from the last commit before start to the last one before end.
func computeGoodput(commits []commitRecord, start, end time.Duration) float64 {
	count, firstAt, lastAt := 0, time.Duration(0), end
	for _, commit := range commits {
		if commit.At <= start {
			firstAt = commit.At
		} else if commit.At <= end {
			count, lastAt = count+commit.OwnCount, commit.At
		}
	}
	return float64(count) / (lastAt - firstAt).Seconds()
}

// listQuorumTimes returns, in order, how long after its submission a quorum had received each sampled transaction.
func listQuorumTimes(s *scenario, live []result) (durations []time.Duration) {
	for _, origin := range live {
		for sample, submittedAt := range origin.SubmittedAt {
			var arrivals []time.Duration
			for _, own := range live {
				if at, hasArrived := own.ArrivedAt[sample]; hasArrived {
					arrivals = append(arrivals, at)
				}
			}
			if slices.Sort(arrivals); len(arrivals) > 2*s.validatorCount/3 {
				durations = append(durations, arrivals[2*s.validatorCount/3]-submittedAt)
			}
		}
	}
	slices.Sort(durations)
	return durations
}

func getPercentileMs(sorted []time.Duration, percent int) int64 {
	if len(sorted) == 0 {
		return -1
	}
	return sorted[(len(sorted)-1)*percent/100].Milliseconds()
}

func (s summary) String() string {
	return fmt.Sprintf("tx/s %.0f (worst %.0f) B/tx %.0f (IP %.0f) peak %.0f Mbit/s msg/s %.0f pulls/s %.0f cores %.2f "+
		"quorum %d/%d ms commit %d/%d/%d ms refused %d uncommitted %d failed %d skipped %d",
		s.goodput, s.worstGoodput, s.payloadBytes, s.linkBytes, s.peakMbit, s.messageRate, s.requestRate, s.cores,
		getPercentileMs(s.quorumTimes, 50), getPercentileMs(s.quorumTimes, 99),
		getPercentileMs(s.latencies, 50), getPercentileMs(s.latencies, 99), getPercentileMs(s.latencies, 100),
		s.refusedCount, s.uncommittedCount, s.failedRounds, s.skippedCount)
}

// getSample returns eight uniformly distributed bytes of the ID.
func getSample(transaction *protocol.Transaction) uint64 {
	id := transaction.ID()
	return binary.BigEndian.Uint64(id[8:])
}
