package voting

import (
	"cmp"
	"fmt"
	"testing"

	"nerova.example/ledger/internal/consensus/consensustest"
	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/protocol"
)

func describeMessage(value any) (description string) {
	switch message := value.(type) {
	case wire.Vote:
		return message.Vote.Type.String()
	case wire.Votes:
		for _, vote := range message.Votes {
			description += fmt.Sprintf("(%s of v%d)", vote.Type, vote.ValidatorIndex)
		}
	}
	return description
}

func TestScripts(t *testing.T) {
	consensustest.RunScripts(t, "testdata/direct", func(n *consensustest.Node) consensustest.Component {
		e := NewExchange(Config{Key: n.GetKey("v0"), Genesis: n.Genesis, Logger: n.Logger}, 1, n.Current, n.Machine)
		return consensustest.Component{DescribeValue: describeMessage, Commands: consensustest.Commands{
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
				n.RecordEffects(e.BroadcastVote(n.Now, a.GetVoteType(), wire.Vote{Vote: n.SignVote("v0", a.GetVoteType(), 0, protocol.Hash{})}))
			},
			"repair": func(consensustest.Arguments) { n.RecordEffects(e.AdvanceRepair(n.Now, 0)) },
			"reply": func(a consensustest.Arguments) {
				_, isAccepted := e.HandleReply(n.GetPeer(a.GetString("from")), wire.Votes{})
				n.Printf("accepted=%t", isAccepted)
			},
			"request": func(a consensustest.Arguments) {
				request := wire.VoteRequest{Height: 1}
				for _, index := range a.GetInts("held-prevotes") {
					request.Held[protocol.VotePrevote-protocol.VoteProposal].Add(index)
				}
				n.RecordEffects(e.ServeVotes(n.Now, n.GetPeer(a.GetString("from")), request))
			},
			"resend": func(a consensustest.Arguments) { n.RecordEffects(e.ResendVotes(n.GetPeer(a.GetString("to")).Key())) },
		}}
	})
}
