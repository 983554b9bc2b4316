package divergence

import (
	"bytes"
	"encoding/json"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/consensus/consensustest"
	"nerova.example/ledger/internal/consensus/dissemination"
	"nerova.example/ledger/internal/consensus/execution"
	"nerova.example/ledger/internal/consensus/peers"
	"nerova.example/ledger/internal/consensus/segments"
	"nerova.example/ledger/internal/ledger/sigverify"
	"nerova.example/ledger/internal/network/broadcast"
	"nerova.example/ledger/internal/network/effect"
	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/internal/storage/chain"
	"nerova.example/ledger/protocol"
)

// anyProposer accepts every proposer.
type anyProposer struct{}

func (anyProposer) IsProposerChosen() bool       { return true }
func (anyProposer) CanStreamNextBlock(bool) bool { return true }

func (anyProposer) ChooseProposer(*peers.View, uint32) *peers.Peer { return nil }
func (anyProposer) IsAccepted(*peers.View, uint32, uint16) bool    { return true }
func (anyProposer) IsPlausible(*peers.View, uint32, uint16) bool   { return true }

// fixture is a Tracker with the components that it reads.
type fixture struct {
	*consensustest.Node
	assembler *dissemination.Assembler
	plane     *segments.Plane
	pipeline  *execution.Pipeline
	tracker   *Tracker
}

func TestScripts(t *testing.T) {
	consensustest.RunScripts(t, "testdata", func(n *consensustest.Node) consensustest.Component {
		f := &fixture{Node: n, pipeline: execution.NewPipeline(n.Chain, nil, n.Logger)}
		shared := dissemination.Config{Genesis: n.Genesis, Chain: n.Chain, Verifier: sigverify.New(), Logger: n.Logger}
		f.assembler = dissemination.NewAssembler(shared, anyProposer{})
		f.plane = segments.NewPlane(segments.Config{Config: shared, Schedule: anyProposer{}, Assembler: f.assembler})
		f.tracker = NewTracker(Config{Registry: n.Chain.Registry(), Blocks: f.pipeline, Proposals: f.assembler, Logger: n.Logger})
		return consensustest.Component{Commands: f.listCommands(), DescribeValue: describeValue, BeginHeight: func() {
			f.assembler.BeginHeight(n.Current, n.Machine, f.plane)
			f.plane.BeginHeight(n.Now, dissemination.Height{Parent: n.Chain.Head(), Current: n.Current, Next: n.Next, State: n.Machine})
			f.pipeline.BeginHeight(n.Chain.Head(), n.Machine)
			f.tracker.BeginHeight(n.Chain.Head(), n.Current, n.Machine)
		}}
	})
}

// listCommands returns commands about the block named "a".
func (f *fixture) listCommands() consensustest.Commands {
	getReference := func() wire.Reference { return wire.Reference{Height: 1, Hash: f.GetBlockHash("a")} }
	return consensustest.Commands{
		"propose": func(consensustest.Arguments) { f.proposeBlock(f.GetBlock("a")) },
		"advance": func(consensustest.Arguments) { f.RecordEffects(f.tracker.Advance(f.Now)) },
		"results": func(a consensustest.Arguments) {
			f.RecordEffects(f.tracker.HandleResults(f.Now, wire.Results{Reference: getReference(), Results: f.GetBlock(a.GetString("of")).Results}))
		},
		"state-changes": func(a consensustest.Arguments) {
			f.RecordEffects(f.tracker.HandleStateChanges(wire.StateChanges{Reference: getReference(), Changes: f.GetBlock("a").GetStateChanges(a.GetInt("index"))}))
		},
		"dispute": func(a consensustest.Arguments) {
			dispute := wire.Dispute{Reference: getReference()}
			dispute.Causes.Add(a.GetInt("cause"))
			for _, name := range a.GetStrings("from") {
				f.tracker.HandleDispute(f.GetPeer(name), dispute)
			}
		},
		"update-exclusions": func(consensustest.Arguments) { f.RecordEffects(f.tracker.UpdateExclusions(f.Now)) },
		"is-excluded": func(a consensustest.Arguments) {
			f.Printf("%t", f.tracker.isExcluded(f.GetBlock("a").Transactions[a.GetInt("index")].ID()))
		},
		"subset": func(consensustest.Arguments) {
			subset, found := f.tracker.FindUndisputedSubset()
			transactions, err := subset.AssembleTransactions()
			require.NoError(f.T, err)
			var indexes []int
			for _, kept := range transactions {
				indexes = append(indexes, slices.IndexFunc(f.GetBlock("a").Results, func(result protocol.Result) bool { return result.ID == kept.ID() }))
			}
			f.Printf("found=%t indexes=%v", found, indexes)
		},
		"report": func(consensustest.Arguments) {
			report := f.tracker.GetReport()
			first := report.Transaction
			f.Printf("committed=%t sides=%d index=%d local=%s remote=%s", report.IsCommitted, len(report.Sides), first.Index, first.LocalValue, first.RemoteValue)
		},
		"evidence": func(a consensustest.Arguments) {
			for _, name := range a.GetStrings("against") {
				first, second := f.SignVote(name, protocol.VotePrevote, 0, protocol.Hash{1}), f.SignVote(name, protocol.VotePrevote, 0, protocol.Hash{2})
				f.RecordEffects(f.tracker.AddEvidence(protocol.Evidence{PublicKey: f.GetPeer(name).Key(), First: first, Second: second}))
			}
		},
	}
}

// proposeBlock takes block from v1's proposal through local execution.
func (f *fixture) proposeBlock(block *chain.Executed) {
	header := broadcast.SegmentHeader{Height: 1, ProposerIndex: 1, Relays: []uint16{2}, DataShardCount: 1}
	id, shards, err := broadcast.EncodeSegment(f.Genesis, f.GetKey("v1"), header, broadcast.FormatPlain.EncodePayload(sigverify.AttachHints(block.Transactions...)))
	require.NoError(f.T, err)
	f.assembler.AddProposal(f.Now, wire.Proposal{Vote: f.SignVote("v1", protocol.VoteProposal, 0, block.Hash), Header: block.Header, Contents: wire.Contents{Segments: []protocol.Hash{id}}})
	f.completeTasks(f.plane.HandleMessage(0, f.GetPeer("v2"), wire.Shard{Shard: shards[0]}))
	f.completeTasks(f.plane.AdvanceReceiving(f.Now, false))
	f.completeTasks(f.assembler.AdvanceProposals(f.Now, false))
	f.pipeline.AddBlock(f.Now, block.Block())
	f.completeTasks(f.pipeline.Advance(f.Now))
}

func (f *fixture) completeTasks(effects effect.List) {
	for _, requested := range effects {
		if task, isTask := requested.(effect.Run); isTask {
			require.NoError(f.T, task.Work())
			task.Done(f.Now)
		}
	}
}

func describeValue(value any) string {
	switch value := value.(type) {
	case Disputed:
		return fmt.Sprintf("causes=%v dependents=%v", slices.Collect(value.Dispute.Causes.All), slices.Collect(value.Dispute.Dependents.All))
	case Excluded:
		return fmt.Sprintf("count=%d", len(value.IDs))
	case SaveReport:
		return fmt.Sprintf("valid-json=%t", json.Valid(value.Data))
	case SaveEvidence:
		return fmt.Sprintf("lines=%d", bytes.Count(value.Data, []byte{'\n'}))
	}
	return ""
}
