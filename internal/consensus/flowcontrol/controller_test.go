package flowcontrol

import (
	"testing"

	"nerova.example/ledger/internal/consensus/consensustest"
)

func TestScripts(t *testing.T) {
	consensustest.RunScripts(t, "testdata", func(n *consensustest.Node) consensustest.Component {
		c := NewController()
		return consensustest.Component{BeginHeight: func() { c.BeginHeight(n.Current) }, Commands: consensustest.Commands{
			"limits": func(a consensustest.Arguments) {
				height, round := n.Current.Height()+uint64(a.GetInt("height-offset")), uint32(a.GetInt("round"))
				n.Printf("block=%d forward=%d", c.GetBlockLimit(height, round), c.GetForwardLimit(height, round))
			},
			"proposer-limits": func(a consensustest.Arguments) {
				blockLimit, count := c.GetCapacity(), a.GetInt("count")
				n.Printf("stream=%d cutoff=%d credit=%d", ComputeStreamLimit(blockLimit, a.GetDuration("time-left")),
					ComputeCutoffLimit(blockLimit, count), ComputeCredit(blockLimit, count, 0))
			},
			"commit": func(a consensustest.Arguments) {
				for range max(1, a.GetInt("repeat")) {
					effects := c.HandleCommit(Commit{
						TransactionCount: a.GetInt("count"), OwnCount: a.GetInt("own"), LeftBehindCount: a.GetInt("left-behind"),
						Round: uint32(a.GetInt("round")), IsLeaderless: a.HasKey("leaderless"), IsAfterOutage: a.HasKey("outage"),
						DecisionDuration: a.GetDuration("decision"), ExecutionDuration: a.GetDuration("execution"),
					})
					n.Printf("capacity=%d admission=%d", c.GetCapacity(), effects[0].(SetAdmissionLimit).Count)
					n.BeginHeight()
				}
			},
			"enter-round":   func(a consensustest.Arguments) { c.EnterRound(uint32(a.GetInt("round"))) },
			"record-voters": func(a consensustest.Arguments) { n.RecordVoters(a.GetInt("absent")) },
			"fail-round": func(a consensustest.Arguments) {
				for range max(1, a.GetInt("repeat")) {
					c.HandleFailedRound(a.GetInt("decoded"))
				}
				n.Printf("capacity=%d", c.GetCapacity())
			},
		}}
	})
}
