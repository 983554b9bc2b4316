package pacemaker

import (
	"testing"
	"time"

	"nerova.example/ledger/internal/consensus"
	"nerova.example/ledger/internal/consensus/consensustest"
	v1 "nerova.example/ledger/internal/ledger/rules/v1"
	"nerova.example/ledger/internal/network/effect"
	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/protocol"
)

func TestScripts(t *testing.T) { consensustest.RunScripts(t, "testdata", newComponent) }

func newComponent(n *consensustest.Node) consensustest.Component {
	p := New(n.Logger)
	var progress BlockProgress
	commands := consensustest.Commands{
		"advance": func(consensustest.Arguments) {
			n.RecordEffects(p.AdvanceProposer(n.Now))
			n.RecordEffects(p.AdvanceTimeout(n.Now, progress))
		},
		"advance-resend":   func(consensustest.Arguments) { n.RecordEffects(p.AdvanceResend(n.Now)) },
		"advance-intent":   func(consensustest.Arguments) { n.RecordEffects(p.AdvanceProposalIntent(n.Now)) },
		"resend-complaint": func(consensustest.Arguments) { n.RecordEffects(p.ResendComplaint(n.GetPeer("v1").Key())) },
		"stall":            func(a consensustest.Arguments) { p.RecordStall(a.GetDuration("duration")) },
		"complaint": func(a consensustest.Arguments) {
			complaint := wire.Complaint{Height: n.Current.Height(), Round: uint32(a.GetInt("round"))}
			n.RecordEffects(p.HandleComplaint(n.Now, n.GetPeer(a.GetString("from")), complaint))
		},
		"intent": func(a consensustest.Arguments) {
			p.HandleProposalIntent(n.Now, n.GetPeer(a.GetString("from")), wire.ProposalIntent{Height: n.Current.Height()})
		},
		"outline": func(a consensustest.Arguments) { p.RecordAttempt(n.Now, n.GetIndex(a.GetString("from"))) },
		"standby": func(consensustest.Arguments) {
			if standby := p.FindStandby(); standby != nil {
				n.Printf("standby: %s", standby.Key())
			}
		},
		"must-propose": func(consensustest.Arguments) { n.Printf("must propose: %t", p.MustPropose()) },
		"own-vote": func(a consensustest.Arguments) {
			p.HandleOwnVote(n.Now, protocol.VotePrevote)
			p.RecordSigningDuration(a.GetDuration("sync"))
		},
		"ranking": func(consensustest.Arguments) {
			round := n.Machine.Round()
			for index := range p.getRanking(n.Current, round).All {
				n.Printf("v%d: accepted=%t plausible=%t", index, p.IsAccepted(n.Current, round, uint16(index)), p.IsPlausible(n.Current, round, uint16(index)))
			}
		},
		"cutoffs": func(consensustest.Arguments) {
			p.AdvanceProposer(n.Now)
			for _, cutoff := range p.ListCutoffs() {
				n.Printf("height %d round %d: %v at %v", cutoff.Height, cutoff.Round, cutoff.Proposer.Key(), cutoff.At)
			}
		},
		// proposal comes from the chosen proposer. With the flag checked, this node has finished its work on it, and with incomplete it lacks shards.
		"proposal": func(a consensustest.Arguments) {
			index, _ := n.Current.FindIndex(p.ChooseProposer(n.Current, n.Machine.Round()))
			progress.Proposals = []ProposalProgress{{Round: n.Machine.Round(), ProposerIndex: uint16(index), BlockHash: n.GetBlockHash("a"), IsChecked: a.HasKey("checked"), LacksShards: a.HasKey("incomplete")}}
			n.RecordEffects(p.HandleProposal(n.Now, uint16(index)))
		},
		// work sets the local work that is under way.
		"work": func(a consensustest.Arguments) {
			progress.IsExecuting, progress.IsSyncing, progress.IsBlockMinimal = a.HasKey("executing"), a.HasKey("syncing"), a.HasKey("minimal")
		},
		// sample records repeat turns of a proposer, or with the flag failed one failure.
		"sample": func(a consensustest.Arguments) {
			proposer := n.GetPeer(a.GetString("from"))
			for range a.GetInt("repeat") {
				p.meter.recordCertificate(proposer, a.GetDuration("duration"))
			}
			if a.HasKey("failed") {
				p.meter.recordFailedTurn(proposer)
			}
			n.Printf("timeout %v, and %v for this proposer", p.meter.computeTimeout(nil, minTimeout), p.meter.computeTimeout(proposer, minTimeout))
		},
		"back-off": func(consensustest.Arguments) { p.meter.recordHeight(true) },
		"version":  func(a consensustest.Arguments) { p.version = protocol.Version(a.GetInt("number")) },
		"finish-height": func(a consensustest.Arguments) {
			commit := Commit{BlockAge: a.GetDuration("block-age"), ProposalReceivedAt: a.GetDuration("received"), IsLeaderless: !a.HasKey("proposer")}
			if !commit.IsLeaderless {
				commit.Proposer = n.GetPeer(a.GetString("proposer"))
			}
			cutoffAt, decidedAt := p.FinishHeight(n.Now, commit)
			n.Printf("closed at %v, decided at %v", cutoffAt, decidedAt)
			n.BeginHeight()
		},
		"lag": func(a consensustest.Arguments) {
			progress.ReceivedAt = a.GetDuration("received")
			n.Printf("%+v", p.MeasureLag(n.Now, progress))
		},
		"failed-proposer": func(a consensustest.Arguments) {
			if accountable := p.MeasureFailedTurn(n.Now, a.HasKey("rejected")).Proposer; accountable != nil {
				n.Printf("%v", accountable.Key())
			}
		},
	}
	return consensustest.Component{Commands: commands, BeginHeight: func() {
		progress = BlockProgress{}
		p.BeginHeight(n.Now, Height{Current: n.Current, Next: n.Next, State: n.Machine, Election: v1.Define().Config.Election, BlockInterval: time.Second, NeedsForwarding: true})
	}, HandleMachineEffect: func(requested effect.Effect) {
		switch e := requested.(type) {
		case consensus.EnterRound:
			n.RecordEffects(p.EnterRound(n.Now, e.Round))
		case consensus.Commit:
			n.RecordEffects(p.HandleDecision(n.Now))
		}
	}}
}
