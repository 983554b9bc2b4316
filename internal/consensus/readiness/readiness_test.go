package readiness

import (
	"testing"

	"nerova.example/ledger/internal/consensus/consensustest"
	"nerova.example/ledger/internal/consensus/mempool"
	"nerova.example/ledger/internal/nodeinfo"
	"nerova.example/ledger/protocol"
)

func TestScripts(t *testing.T) {
	consensustest.RunScripts(t, "testdata", func(n *consensustest.Node) consensustest.Component {
		supported, head := n.Chain.Registry().Supported(), *n.Chain.Head()
		head.System, head.CertifiedHeader = new(*head.System), new(*head.CertifiedHeader)
		var lastSlip *nodeinfo.Slip
		return consensustest.Component{BeginHeight: func() { head.Header.Height = n.Current.Height() - 1 }, Commands: consensustest.Commands{
			"schedule": func(a consensustest.Arguments) {
				head.System.Schedule.Height, head.System.Schedule.Target = a.GetHeight(), supported[1]
			},
			"choose": func(a consensustest.Arguments) {
				n.Printf("next version %d", ChooseNextVersion(&head, n.Current, n.Next, uint32(a.GetInt("round"))))
			},
			// slip commits a child without a confirmation. Only v1 has a committed signal.
			"slip": func(a consensustest.Arguments) {
				child := head
				child.CertifiedHeader = &protocol.CertifiedHeader{Header: protocol.Header{Height: n.Current.Height(), ProposerIndex: uint16(a.GetInt("proposer"))}}
				child.Certificate.Round = uint32(a.GetInt("round"))
				head.System.Signals = map[protocol.PublicKey]*protocol.Signal{n.GetKey("v1").PublicKey(): {Versions: supported}}
				if slip := FindSlip(&head, &child, n.Current, n.Next, lastSlip); slip == nil {
					n.Printf("none")
				} else {
					lastSlip = slip
					n.Printf("slip %d: %s: %s", slip.Count, slip.Cause, slip.Reason)
				}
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
