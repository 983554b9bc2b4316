package readiness

import (
	"testing"

	"nerova.example/ledger/internal/consensus/consensustest"
	"nerova.example/ledger/internal/consensus/mempool"
	"nerova.example/ledger/protocol"
)

func TestScripts(t *testing.T) {
	consensustest.RunScripts(t, "testdata", func(n *consensustest.Node) consensustest.Component {
		supported, head := n.Chain.Registry().Supported(), *n.Chain.Head()
		head.System, head.CertifiedHeader = new(*head.System), new(*head.CertifiedHeader)
		return consensustest.Component{BeginHeight: func() { head.Header.Height = n.Current.Height() - 1 }, Commands: consensustest.Commands{
			"schedule": func(a consensustest.Arguments) {
				head.System.Schedule.Height, head.System.Schedule.Target = a.GetHeight(), supported[1]
			},
			"choose": func(a consensustest.Arguments) {
				n.Printf("next version %d", ChooseNextVersion(&head, n.Current, n.Next, uint32(a.GetInt("round"))))
			},
			// signal advances a new process twice.
			"signal": func(a consensustest.Arguments) {
				pool := mempool.New()
				signaler := NewSignaler(n.GetKey("v0"), 1, ListVersions(supported, protocol.Version(a.GetInt("max-version")), 1), pool)
				signaler.Advance(&head)
				later := head
				later.CertifiedHeader = new(*head.CertifiedHeader)
				later.Header.TimeMs++
				signaler.Advance(&later)
				n.Printf("%d pending", pool.Len())
			},
		}}
	})
}
