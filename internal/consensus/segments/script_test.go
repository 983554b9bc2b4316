package segments

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/consensus/consensustest"
	"nerova.example/ledger/internal/consensus/dissemination"
	"nerova.example/ledger/internal/consensus/mempool"
	"nerova.example/ledger/internal/consensus/pacemaker"
	"nerova.example/ledger/internal/consensus/peers"
	"nerova.example/ledger/internal/ledger/sigverify"
	"nerova.example/ledger/internal/network/broadcast"
	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/protocol"
)

// fixedLimits makes the scripts independent of the flow controller.
type fixedLimits struct{}

func (fixedLimits) GetFloodThreshold() int                  { return 3000 }
func (fixedLimits) GetBlockLimit(uint64, time.Duration) int { return 3000 }
func (fixedLimits) GetForwardLimit() int                    { return 10 }
func (fixedLimits) GetVerificationWindow() int              { return math.MaxInt }
func (fixedLimits) IsOverloaded() bool                      { return false }
func (fixedLimits) IsLinkLimited() bool                     { return false }
func (fixedLimits) CanRequestCredit() bool                  { return true }

type linkLimits struct{ fixedLimits }

func (linkLimits) GetForwardLimit() int   { return 100 }
func (linkLimits) IsLinkLimited() bool    { return true }
func (linkLimits) CanRequestCredit() bool { return false }

type overloadedLimits struct{ fixedLimits }

func (overloadedLimits) GetVerificationWindow() int { return 1000 }
func (overloadedLimits) IsOverloaded() bool         { return true }

// fixedProposers accepts v1 unless it isOutranked, and finds v2 plausible too.
type fixedProposers struct{ isOutranked bool }

func (fixedProposers) IsProposerChosen() bool       { return true }
func (fixedProposers) CanStreamNextBlock(bool) bool { return true }

func (fixedProposers) ChooseProposer(view *peers.View, _ uint32) *peers.Peer {
	return view.At(view.Len() - 1)
}

func (p fixedProposers) IsAccepted(_ *peers.View, _ uint32, index uint16) bool {
	return index == 1 && !p.isOutranked
}

func (fixedProposers) IsPlausible(_ *peers.View, _ uint32, index uint16) bool {
	return index == 1 || index == 2
}

// newFixedPlane returns a Plane whose components have fixedLimits.
func newFixedPlane(n *consensustest.Node, schedule Schedule) *Plane {
	shared := dissemination.Config{Key: n.GetKey("v0"), Genesis: n.Genesis, Chain: n.Chain, Pool: mempool.New(), Verifier: sigverify.New(), Logger: n.Logger}
	p := NewPlane(Config{Config: shared, Schedule: schedule, Assembler: dissemination.NewAssembler(shared, schedule)})
	p.forwarder.config.Limits, p.builder.config.Limits = fixedLimits{}, fixedLimits{}
	return p
}

// buildBatch returns count valid transfers, unfunded ones from an empty account and, with the flag invalid, one with a wrong signature.
func buildBatch(n *consensustest.Node, a consensustest.Arguments) sigverify.HintedList {
	var transactions protocol.Transactions
	for range a.GetInt("count") {
		transactions = append(transactions, n.SignTransfer(1))
	}
	if a.HasKey("invalid") {
		payer := n.GetKey("payer")
		body := protocol.NewBody(n.Genesis, n.WallTimeMs()+10_000, 0, protocol.Transfer{Amount: protocol.NewAmount(1)}, payer.PublicKey())
		invalid, err := body.AttachSignatures(payer.Sign(protocol.Hash{}))
		require.NoError(n.T, err)
		transactions = append(transactions, invalid)
	}
	for nonce := range uint64(a.GetInt("expired")) {
		payer := n.GetKey("payer")
		expired, err := protocol.NewBody(n.Genesis, n.Chain.Head().Header.TimeMs, nonce, protocol.Transfer{Amount: protocol.NewAmount(1)}, payer.PublicKey()).Sign(payer)
		require.NoError(n.T, err)
		transactions = append(transactions, expired)
	}
	for nonce := range uint64(a.GetInt("unfunded")) {
		sender := n.GetKey("f1")
		unfunded, err := protocol.NewBody(n.Genesis, n.WallTimeMs()+10_000, nonce, protocol.Transfer{Amount: protocol.NewAmount(1)}, sender.PublicKey()).Sign(sender)
		require.NoError(n.T, err)
		transactions = append(transactions, unfunded)
	}
	return sigverify.AttachHints(transactions...)
}

func describeValue(value any) string {
	switch value := value.(type) {
	case wire.Forward:
		return fmt.Sprintf("height=%d count=%d requested=%d last=%t", value.Height, len(value.Transactions), value.RequestedCount, value.IsLast)
	case wire.Shard:
		return fmt.Sprintf("%d of segment %d", value.Index, value.Header.Sequence)
	case wire.Status:
		return fmt.Sprintf("height=%d", value.Height)
	case wire.SegmentRequest:
		return fmt.Sprintf("height=%d", value.Height)
	case wire.Outline:
		return fmt.Sprintf("count=%d segments=%d excluded=%v", value.TransactionCount, len(value.Segments), slices.Collect(value.Excluded.All))
	case dissemination.Payload:
		transactions, err := value.AssembleTransactions()
		return fmt.Sprintf("count=%d error=%v", len(transactions), err)
	case dissemination.Closed:
		return describeValue(value.Payload)
	case dissemination.ContentsKnown:
		return fmt.Sprintf("count=%d", len(value.Transactions))
	case dissemination.PrefixExtended:
		transactions, _ := value.Payload.AssembleTransactions()
		return fmt.Sprintf("count=%d first=%t", len(transactions), value.IsFirst)
	case dissemination.OutlineReady:
		return describeValue(value.Payload)
	case dissemination.Planned:
		return fmt.Sprintf("count=%d", len(value.Input.Transactions))
	case dissemination.Assembled:
		return value.Block.Header.ComputeHash().String()
	}
	return ""
}

func TestForwarderScripts(t *testing.T) {
	consensustest.RunScripts(t, "testdata/forwarder", func(n *consensustest.Node) consensustest.Component {
		p := newFixedPlane(n, fixedProposers{})
		f, pool, link := p.forwarder, p.config.Pool, dissemination.NewFollowerLink(p.config.Config)
		return consensustest.Component{DescribeValue: describeValue, BeginHeight: func() {
			f.BeginHeight(n.Current)
			link.BeginHeight(n.Now, n.Current, time.Second)
		}, Commands: consensustest.Commands{
			"submit": func(a consensustest.Arguments) {
				for _, entry := range buildBatch(n, a) {
					require.NoError(n.T, pool.Add(entry.Transaction, entry.Hints))
				}
			},
			// advance takes the proposers from the current height on. The cutoff of height h is at h seconds.
			"advance": func(a consensustest.Arguments) {
				var cutoffs []pacemaker.Cutoff
				for offset, name := range a.GetStrings("proposers") {
					slot := pacemaker.Slot{Proposer: n.GetPeer(name), Height: n.Current.Height() + uint64(offset)}
					if offset == 0 {
						slot.Round = uint32(a.GetInt("round"))
					}
					cutoffs = append(cutoffs, pacemaker.Cutoff{Slot: slot, At: time.Duration(slot.Height) * time.Second})
				}
				n.RecordEffects(f.Advance(n.Now, cutoffs))
			},
			"advance-follower": func(consensustest.Arguments) {
				n.RecordEffects(link.Advance(n.Now, n.Table.ListUpstreamPeers(), p.GetStatus()))
			},
			"credit": func(a consensustest.Arguments) {
				f.HandleCredit(n.GetPeer(a.GetString("from")), wire.Credit{Height: a.GetHeight(), Count: uint32(a.GetInt("count"))})
			},
			"limit-link":    func(consensustest.Arguments) { f.config.Limits = linkLimits{} },
			"empty-outline": func(consensustest.Arguments) { n.RecordEffects(f.HandleContents(n.Now, dissemination.ContentsKnown{})) },
			"lose-messages": func(a consensustest.Arguments) { f.HandleLoss(n.GetPeer(a.GetString("to"))) },
			"adopt": func(a consensustest.Arguments) {
				n.RecordEffects(link.AdoptTransactions(n.GetPeer(a.GetString("from")), buildBatch(n, a), n.Chain.Head(), n.WallTimeMs()))
			},
			"limit-admission": func(a consensustest.Arguments) { pool.SetAdmissionLimit(a.GetInt("units")) },
			"pending":         func(consensustest.Arguments) { n.Printf("%d pending", pool.Len()) },
			"finish-height": func(a consensustest.Arguments) {
				leftBehindCount, omittedCount := f.FinishHeight(a.GetDuration("cutoff"))
				n.Printf("%d left behind, %d omitted", leftBehindCount, omittedCount)
				n.BeginHeight()
			},
		}}
	})
}

func TestBuilderScripts(t *testing.T) {
	consensustest.RunScripts(t, "testdata/builder", func(n *consensustest.Node) consensustest.Component {
		p := newFixedPlane(n, fixedProposers{})
		b, receiver, assembler := p.builder, p.receiver, p.config.Assembler
		var closed dissemination.Closed
		return consensustest.Component{DescribeValue: describeValue, BeginHeight: func() {
			assembler.BeginHeight(n.Current, n.Machine, p)
			receiver.BeginHeight(n.Current, n.Next, n.Machine)
			b.BeginHeight(n.Current, n.Next, n.Machine, n.Chain.Head().Header.TimeMs)
		}, Commands: consensustest.Commands{
			"forward": func(a consensustest.Arguments) {
				n.RecordEffects(b.HandleForward(n.Now, n.GetPeer(a.GetString("from")), wire.Forward{
					Height: a.GetHeight(), IsLast: a.HasKey("last"), RequestedCount: uint32(a.GetInt("requested")), Transactions: buildBatch(n, a),
				}))
			},
			// advance has its cutoff at 1 s.
			"advance": func(consensustest.Arguments) {
				effects := b.Advance(n.Now, time.Second, n.WallTimeMs())
				if len(effects) > 0 {
					closed, _ = effects[len(effects)-1].(dissemination.Closed)
				}
				n.RecordEffects(append(effects, receiver.AdvanceSegments(n.Now, false)...))
			},
			"pace": func(a consensustest.Arguments) {
				n.Printf("%d units/s", receiver.SetUplinkRate(a.GetInt("bytes-per-second")))
			},
			"overload": func(consensustest.Arguments) { b.config.Limits = overloadedLimits{} },
			"plan": func(consensustest.Arguments) {
				n.RecordEffects(assembler.PlanBlock(n.Now, n.Chain.Head(), closed.Payload, closed.TimeMs, 1))
			},
		}}
	})
}

// proposedSegment is a block's transactions as one segment. Any two of its shards, for the relays v0, v2 and v3, decode it.
type proposedSegment struct {
	id     protocol.Hash
	shards []*broadcast.Shard
}

func TestAssemblerScripts(t *testing.T) {
	consensustest.RunScripts(t, "testdata/assembler", func(n *consensustest.Node) consensustest.Component {
		proposers := &fixedProposers{}
		p := newFixedPlane(n, proposers)
		assembler, receiver, segments := p.config.Assembler, p.receiver, map[string]proposedSegment{}
		commands := consensustest.Commands{
			"pace":             func(consensustest.Arguments) { receiver.SetUplinkRate(1 << 20) },
			"outrank-proposer": func(consensustest.Arguments) { proposers.isOutranked = true },
			"segment": func(a consensustest.Arguments) {
				proposer := a.GetString("proposer")
				header := broadcast.SegmentHeader{Height: a.GetHeight(), ProposerIndex: n.GetIndex(proposer), Relays: []uint16{0, 2, 3}, DataShardCount: 2}
				transactions := append(sigverify.AttachHints(n.GetBlock(a.GetString("block")).Transactions...), buildBatch(n, a)...)
				id, shards, err := broadcast.EncodeSegment(n.Genesis, n.GetKey(cmp.Or(a.GetString("signer"), proposer)), header, broadcast.FormatPacked.EncodePayload(transactions))
				require.NoError(n.T, err)
				segments[a.GetString("name")] = proposedSegment{id, shards}
			},
			"shards": func(a consensustest.Arguments) {
				for _, index := range a.GetInts("indexes") {
					n.RecordEffects(receiver.HandleShard(n.Now, wire.Shard{Shard: segments[a.GetString("segment")].shards[index]}))
				}
			},
			"outline": func(a consensustest.Arguments) {
				outline := wire.Outline{Height: 1, Contents: wire.Contents{Segments: []protocol.Hash{segments[a.GetString("segment")].id}}}
				n.RecordEffects(assembler.HandleOutline(n.Now, n.GetPeer(a.GetString("from")), outline))
			},
			"proposal": func(a consensustest.Arguments) {
				block := n.GetBlock(a.GetString("block"))
				addProposal := assembler.AddProposal
				if a.HasKey("copy") {
					addProposal = assembler.AddProposalCopy
				}
				var segmentIDs []protocol.Hash
				for _, name := range a.GetStrings("segment") {
					segmentIDs = append(segmentIDs, segments[name].id)
				}
				n.RecordEffects(addProposal(n.Now, wire.Proposal{
					Vote:   n.SignVote(a.GetString("from"), protocol.VoteProposal, 0, block.Hash),
					Header: block.Header, Contents: wire.Contents{Segments: segmentIDs},
				}))
			},
			"advance": func(a consensustest.Arguments) {
				effects := assembler.AdvanceProposals(n.Now, a.HasKey("slow-link"))
				n.RecordEffects(slices.Concat(effects, assembler.AdvanceOutline(n.Now, false), receiver.AdvanceSegments(n.Now, a.HasKey("executing"))))
			},
			"announce": func(a consensustest.Arguments) {
				for range max(1, a.GetInt("repeat")) {
					n.BeginHeight()
					n.RecordEffects(receiver.AnnounceArrival(uint64(a.GetInt("network-height"))))
				}
			},
			// cancel lists the recipients for which a queued message is obsolete.
			"cancel": func(a consensustest.Arguments) {
				kind := map[string]wire.Kind{"shard": wire.KindShard, "forward": wire.KindForward, "body": wire.KindBody}[a.GetString("kind")]
				subject := wire.Subject{Kind: kind, Height: uint64(a.GetInt("height")), Round: uint32(a.GetInt("round")), ProposerIndex: n.GetIndex(cmp.Or(a.GetString("proposer"), "v1"))}
				n.Printf("obsolete for %v", slices.DeleteFunc([]string{"v1", "v2", "v3"}, func(name string) bool {
					return !assembler.IsObsolete(n.GetKey(name).PublicKey(), subject)
				}))
			},
			"advance-cancel": func(consensustest.Arguments) { n.Printf("%d cancellations", len(assembler.CancelObsolete())) },
			"advance-prefix": func(consensustest.Arguments) { n.RecordEffects(receiver.AdvancePrefix(n.Now, 0, n.Chain.Head())) },
			"pull-body":      func(consensustest.Arguments) { n.RecordEffects(assembler.PullCertifiedBody(n.Now)) },
			"body": func(a consensustest.Arguments) {
				n.RecordEffects(assembler.HandleBody(wire.Body{Block: n.GetBlock(a.GetString("block")).Block()}))
			},
		}
		return consensustest.Component{Commands: commands, DescribeValue: describeValue, BeginHeight: func() {
			assembler.BeginHeight(n.Current, n.Machine, p)
			receiver.BeginHeight(n.Current, n.Next, n.Machine)
		}}
	})
}
