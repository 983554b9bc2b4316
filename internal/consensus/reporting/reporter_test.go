package reporting

import (
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/consensus/consensustest"
	"nerova.example/ledger/internal/consensus/mempool"
	"nerova.example/ledger/internal/consensus/pacemaker"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
)

func TestScripts(t *testing.T) {
	consensustest.RunScripts(t, "testdata", func(n *consensustest.Node) consensustest.Component {
		pool, version := mempool.New(), protocol.Version(4)
		r := NewReporter(n.GetKey("v0"), n.Chain.Registry(), pool, n.Logger)
		finishHeight := func() {
			submitted, _, _ := pool.TakeUnforwarded(n.Current.Height(), 0, false)
			for _, transaction := range submitted {
				report, err := codec.Decode(transaction.Payload(), protocol.ReadProposerReport)
				require.NoError(n.T, err)
				n.Printf("report of %v at height %d", report.Proposer, report.Height)
			}
			n.BeginHeight()
		}
		return consensustest.Component{BeginHeight: func() {
			head := *n.Chain.Head()
			head.System = new(*head.System)
			head.System.Version = version
			r.BeginHeight(&head, n.Current)
		}, Commands: consensustest.Commands{
			"set-version": func(a consensustest.Arguments) {
				version = protocol.Version(a.GetInt("version"))
				n.BeginHeight()
			},
			"fail-round": func(a consensustest.Arguments) {
				n.RecordVoters(a.GetInt("absent"))
				r.HandleFailedRound(pacemaker.Turn{Proposer: n.GetPeer(a.GetString("proposer")), WasResponsive: !a.HasKey("silent")}, a.HasKey("delivered"))
				finishHeight()
			},
			"commit": func(a consensustest.Arguments) {
				for range max(1, a.GetInt("repeat")) {
					n.RecordVoters(a.GetInt("absent"))
					duration := a.GetDuration("duration")
					r.HandleCommit(Turn{
						Turn:              pacemaker.Turn{Proposer: n.GetPeer("v1"), WasResponsive: !a.HasKey("silent"), ProposalDelay: duration - a.GetDuration("voting"), PrevoteDelay: duration, Duration: duration},
						ExecutionDuration: a.GetDuration("execution"),
						IncludedCount:     a.GetInt("included"), OmittedCount: a.GetInt("omitted"), GuaranteedCount: 300,
						Head: n.Chain.Head(),
					})
					finishHeight()
				}
			},
		}}
	})
}
