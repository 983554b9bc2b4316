package flowcontrol

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/consensus/consensustest"
	"nerova.example/ledger/protocol"
)

func TestScripts(t *testing.T) {
	consensustest.RunScripts(t, "testdata", func(n *consensustest.Node) consensustest.Component {
		c := NewController()
		return consensustest.Component{BeginHeight: func() { c.BeginHeight(n.Current) }, Commands: consensustest.Commands{
			"forward-limit": func(consensustest.Arguments) { n.Printf("forward=%d", c.GetForwardLimit()) },
			"block-limit": func(consensustest.Arguments) {
				n.Printf("block=%d guaranteed=%d", c.GetBlockLimit(n.Current.Height(), time.Second), c.GetGuaranteedCount())
			},
			"link": func(a consensustest.Arguments) { c.SetLinkRate(a.GetInt("rate"), a.GetDuration("interval")) },
			"proposer-limits": func(a consensustest.Arguments) {
				blockLimit, count := c.GetCapacity(), a.GetInt("count")
				n.Printf("stream=%d cutoff=%d credit=%d", ComputeStreamLimit(blockLimit, a.GetDuration("time-left")),
					ComputeCutoffLimit(blockLimit, count), ComputeCredit(blockLimit, count, 0))
			},
			"commit": func(a consensustest.Arguments) {
				for index := range max(1, a.GetInt("repeat")) {
					n.RecordVoters(0)
					effects := c.HandleCommit(Commit{
						Units: a.GetInt("units"), OwnUnits: a.GetInt("own"), LeftBehindUnits: a.GetInt("left-behind"),
						IsLeaderless: a.HasKey("leaderless"), IsAfterOutage: a.HasKey("outage"),
						DecisionDuration: a.GetDuration("decision"), ExecutionDuration: a.GetDuration("execution"),
					})
					if (index+1)%max(1, a.GetInt("print-interval")) == 0 {
						n.Printf("capacity=%d admission=%d", c.GetCapacity(), effects[0].(SetAdmissionLimit).Units)
					}
					n.BeginHeight()
				}
			},
			"fail-round": func(a consensustest.Arguments) {
				for range max(1, a.GetInt("repeat")) {
					n.RecordVoters(0)
					c.HandleFailedRound(a.GetInt("decoded"), a.HasKey("half-prevoted"))
				}
				n.Printf("capacity=%d", c.GetCapacity())
			},
		}}
	})
}

func TestOverloadLastsFromTheFifthBackloggedBlockUntilTheBacklogEnds(t *testing.T) {
	c := NewController()
	c.BeginHeight(consensustest.NewNode(t).Next)
	usualGuaranteedCount := c.GetGuaranteedCount()
	for range 5 {
		require.False(t, c.IsOverloaded())
		require.Equal(t, unlimited, c.GetVerificationWindow())
		c.HandleCommit(Commit{Units: 24_000, OwnUnits: 6000, LeftBehindUnits: 6000})
	}
	for range 5 {
		require.True(t, c.IsOverloaded())
		require.Equal(t, 8000, c.GetVerificationWindow())
		require.Equal(t, usualGuaranteedCount/3, c.GetGuaranteedCount())
		c.HandleCommit(Commit{Units: 24_000, OwnUnits: 6000})
	}
	require.False(t, c.IsOverloaded())
}

func TestBacklogOfMoreThanABlockIsOverloadAtOnce(t *testing.T) {
	for commit, expected := range map[Commit]bool{
		{LeftBehindUnits: 24_000}: false, {LeftBehindUnits: 24_001, IsLeaderless: true}: true, {LeftBehindUnits: 24_001, IsAfterOutage: true}: false,
	} {
		c := NewController()
		c.BeginHeight(consensustest.NewNode(t).Next)
		c.HandleCommit(commit)
		require.Equal(t, expected, c.IsOverloaded(), "%+v", commit)
	}
}

func TestUnitsCoverBytesAndSignatures(t *testing.T) {
	for _, testCase := range []struct{ signerCount, payloadSize, expectedUnits int }{{1, 52, 1}, {1, 200, 1}, {3, 52, 3}, {1, 76_000, 297}} {
		body := protocol.Body{Signers: make([]protocol.PublicKey, testCase.signerCount), Payload: make([]byte, testCase.payloadSize)}
		transaction, err := body.AttachSignatures(make([]protocol.Signature, testCase.signerCount)...)
		require.NoError(t, err)
		require.Equal(t, testCase.expectedUnits, CountUnits(transaction))
	}
}

func TestBlockLimitFollowsTheTimeToStream(t *testing.T) {
	c, current := NewController(), consensustest.NewNode(t).Next
	c.BeginHeight(current)
	c.estimator.capacity = 100_000
	for streamingTime, expected := range map[time.Duration]int{-time.Second: 25_000, 400 * time.Millisecond: 50_000, time.Hour: 100_000} {
		require.Equal(t, expected, c.GetBlockLimit(current.Height(), streamingTime))
	}
	c.committedUnits = 60_000
	require.Equal(t, 75_000, c.GetBlockLimit(current.Height(), 0))
}

func TestShortenedRoundLowersTheBlockLimitUntilTheNextHeight(t *testing.T) {
	c, current := NewController(), consensustest.NewNode(t).Next
	c.BeginHeight(current)
	full := c.GetBlockLimit(current.Height(), time.Second)
	for timeLeft, expected := range map[time.Duration]int{time.Hour: full, 1150 * time.Millisecond: full / 2, 0: full / 5} {
		c.EnterRound(timeLeft)
		require.InDelta(t, expected, c.GetBlockLimit(current.Height(), 0), 1, timeLeft)
		require.Equal(t, full, c.GetBlockLimit(current.Height()+1, time.Second))
		c.BeginHeight(current)
		require.Equal(t, full, c.GetBlockLimit(current.Height(), time.Second))
	}
}
