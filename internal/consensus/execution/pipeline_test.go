package execution

import (
	"errors"
	"fmt"
	"testing"

	"nerova.example/ledger/internal/consensus/consensustest"
	"nerova.example/ledger/internal/ledger/rules"
	"nerova.example/ledger/internal/storage/chain"
	"nerova.example/ledger/protocol"
)

type stubBodyStore struct {
	err  error
	node *consensustest.Node
}

func (s *stubBodyStore) SaveBlock(*protocol.Block) error { return s.err }

func (s *stubBodyStore) StagePayload(parent protocol.Header, transactions protocol.Transactions) {
	s.node.Printf("staged %d transactions after height %d", len(transactions), parent.Height)
}

func TestScripts(t *testing.T) {
	consensustest.RunScripts(t, "testdata", func(n *consensustest.Node) consensustest.Component {
		bodies := &stubBodyStore{node: n}
		p := NewPipeline(n.Chain, bodies, n.Logger)
		getInput := func(a consensustest.Arguments) rules.Input {
			block := n.GetBlock(a.GetString("block"))
			return rules.Input{TimeMs: block.Header.TimeMs, ProposerIndex: block.Header.ProposerIndex, NextVersion: 1, Transactions: block.Transactions}
		}
		return consensustest.Component{DescribeValue: describeValue, BeginHeight: func() { p.BeginHeight(n.Chain.Head(), n.Machine) }, Commands: consensustest.Commands{
			"add": func(a consensustest.Arguments) {
				n.RecordEffects(p.AddBlock(n.Now, n.GetBlock(a.GetString("block")).Block()))
			},
			"add-range": func(a consensustest.Arguments) {
				successor := n.GetBlock(a.GetString("successor"))
				certificate := n.BuildCertificate(protocol.VotePrecommit, successor.Header.Height, successor.Hash)
				n.RecordEffects(p.AddRange(n.Now, n.GetBlock(a.GetString("block")).Block(), []chain.CertifiedBlock{{Block: successor.Block(), Certificate: certificate}}))
			},
			"advance":   func(consensustest.Arguments) { n.RecordEffects(p.Advance(n.Now)) },
			"commit":    func(consensustest.Arguments) { n.RecordEffects(p.Commit(n.Now)) },
			"fill-disk": func(consensustest.Arguments) { bodies.err = errors.New("no space left on device") },
			"execute-own": func(a consensustest.Arguments) {
				n.RecordEffects(p.ExecuteOwnBlock(n.Now, OwnBlock{Input: getInput(a)}))
			},
			"execute-outline": func(a consensustest.Arguments) {
				input := getInput(a)
				count := max(len(input.Transactions), a.GetInt("count"))
				n.RecordEffects(p.ExecuteOutline(n.Now, input, count, func() (protocol.Transactions, error) { return input.Transactions, nil }))
			},
			"find": func(a consensustest.Arguments) {
				hash := n.GetBlockHash(a.GetString("block"))
				n.Printf("body=%t execution=%t", p.FindBlock(hash) != nil, p.FindExecuted(hash) != nil)
			},
		}}
	})
}

func describeValue(value any) string {
	switch value := value.(type) {
	case Built:
		return value.Executed.Hash.String()
	case Diverged:
		return fmt.Sprintf("%v mismatched=%t", value.Candidate.Hash, value.Candidate.IsMismatched())
	case Measured:
		return fmt.Sprintf("count=%d", len(value.Transactions))
	case ResultsFinal:
		return value.Certified.Header.ComputeHash().String()
	case Certified:
		return value.Certificate.Ballot().BlockHash.String()
	case Committed:
		return fmt.Sprintf("%v at height %d", value.Head.Hash, value.Head.Header.Height)
	}
	return ""
}
