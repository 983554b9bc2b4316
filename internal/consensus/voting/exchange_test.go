package voting

import (
	"cmp"
	"testing"

	"nerova.example/ledger/internal/consensus/consensustest"
	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/protocol"
)

func TestScripts(t *testing.T) {
	consensustest.RunScripts(t, "testdata", func(n *consensustest.Node) consensustest.Component {
		e := NewExchange(n.Genesis, 1, n.Current, n.Machine, n.Logger)
		return consensustest.Component{DescribeValue: func(value any) string { return value.(wire.Vote).Vote.Type.String() }, Commands: consensustest.Commands{
			"receive": func(a consensustest.Arguments) {
				sender, hash := a.GetString("from"), n.GetBlockHash("a")
				vote := n.SignVote(cmp.Or(a.GetString("signer"), sender), protocol.VotePrevote, 0, hash)
				if a.HasKey("invalid") {
					vote.Signature[0]++
				}
				var certificate *protocol.Certificate
				if a.HasKey("certificate-signatures") {
					certificate = new(n.BuildCertificate(protocol.VotePrevote, 1, hash).Certificate())
					certificate.Signatures = certificate.Signatures[:a.GetInt("certificate-signatures")]
				}
				verified, isValid := e.VerifyVote(n.GetPeer(sender), vote, certificate)
				n.Printf("valid=%t new-certificate=%t", isValid, verified.Certificate != nil)
			},
			"broadcast": func(a consensustest.Arguments) {
				n.RecordEffects(e.BroadcastVote(a.GetVoteType(), wire.Vote{Vote: n.SignVote("v0", a.GetVoteType(), 0, protocol.Hash{})}))
			},
			"resend": func(a consensustest.Arguments) { n.RecordEffects(e.ResendVotes(n.GetPeer(a.GetString("to")).Key())) },
		}}
	})
}
