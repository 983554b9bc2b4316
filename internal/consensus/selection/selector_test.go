package selection

import (
	"fmt"
	"testing"

	"nerova.example/ledger/internal/consensus/consensustest"
	"nerova.example/ledger/internal/consensus/dissemination"
	"nerova.example/ledger/internal/consensus/execution"
	"nerova.example/ledger/internal/consensus/pacemaker"
	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/protocol"
)

// dependencies answers the queries of a Selector as the last command specified.
type dependencies struct {
	mustPropose, hasOwnBlock, hasSubset bool
	candidates                          map[protocol.Hash]execution.Candidate
}

func (*dependencies) IsLeaderless(round uint32) bool { return round == 2 }

func (*dependencies) GetLeaderlessChoice() pacemaker.LeaderlessChoice {
	return pacemaker.ChoiceCertified
}

func (d *dependencies) MustPropose() bool { return d.mustPropose }

func (d *dependencies) FindCandidate(hash protocol.Hash) (execution.Candidate, bool) {
	candidate, found := d.candidates[hash]
	return candidate, found
}

func TestScripts(t *testing.T) { consensustest.RunScripts(t, "testdata", newComponent) }

func newComponent(n *consensustest.Node) consensustest.Component {
	d := &dependencies{candidates: map[protocol.Hash]execution.Candidate{}}
	s := NewSelector(Config{
		Schedule: d, Blocks: d, NewView: n.Table.NewView, HasOwnBlock: func() bool { return d.hasOwnBlock },
		FindUndisputedSubset: func() (dissemination.Payload, bool) { return dissemination.Payload{}, d.hasSubset },
	})
	commands := consensustest.Commands{
		"select": func(a consensustest.Arguments) {
			d.mustPropose, d.hasOwnBlock, d.hasSubset = a.HasKey("proposer"), a.HasKey("own-block"), a.HasKey("subset")
			n.RecordEffects(s.SelectOwnBlock())
		},
		"add-candidate": func(a consensustest.Arguments) {
			executed := n.GetBlock(a.GetString("block"))
			d.candidates[executed.Hash] = execution.Candidate{Block: &protocol.Block{Header: executed.Header}, Executed: executed}
		},
		"proposal": func(a consensustest.Arguments) {
			header := n.GetBlock("a").Header
			if a.HasKey("confirms") {
				header.NextVersion++
			}
			vote := n.SignVote(a.GetString("from"), protocol.VoteProposal, 0, n.GetBlockHash("a"))
			n.Printf("endorsed: %t", s.EndorsesProposal(n.WallTimeMs(), n.WallTimeMs(), wire.Proposal{Header: header, Vote: vote}))
		},
	}
	return consensustest.Component{
		Commands: commands, DescribeValue: describeEffect,
		BeginHeight: func() { s.BeginHeight(n.Chain.Head(), n.Current, n.Next, n.Machine) },
	}
}

func describeEffect(value any) string {
	switch e := value.(type) {
	case ProposeSubset:
		return "of an earlier block"
	case ProposeCertified:
		return fmt.Sprintf("block of v%d, certified in round %d", e.Proposal.Header.ProposerIndex, e.Proposal.Certificate.Round)
	case BuildEmpty:
		return fmt.Sprintf("%d ms after the parent, proposer %d", e.Input.TimeMs-consensustest.GenesisTimeMs, e.Input.ProposerIndex)
	}
	return ""
}
