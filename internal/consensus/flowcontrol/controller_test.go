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
				round := uint32(a.GetInt("round"))
				n.Printf("block=%d reserved=%d forward=%d", c.GetBlockLimit(round), c.GetReservedCount(round, n.Current.Len()), c.GetForwardLimit(round))
			},
			"commit": func(a consensustest.Arguments) {
				for range max(1, a.GetInt("repeat")) {
					n.RecordEffects(c.HandleCommit(Commit{
						TransactionCount: a.GetInt("count"), OwnCount: a.GetInt("own"), LeftBehindCount: a.GetInt("left-behind"), IsLeaderless: a.HasKey("leaderless"),
					}))
				}
			},
			"measure": func(a consensustest.Arguments) {
				c.RecordMeasurement(Measurement{TransactionCount: a.GetInt("count"), DecisionDuration: a.GetDuration("decision"), ExecutionDuration: a.GetDuration("execution")})
				n.Printf("block=%d", c.GetBlockLimit(0))
			},
			"fail-round": func(a consensustest.Arguments) {
				c.RecordFailedRound(a.GetInt("count"))
				n.Printf("block=%d", c.GetBlockLimit(0))
			},
		}}
	})
}
