package voting

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"nerova.example/ledger/internal/consensus/consensustest"
	"nerova.example/ledger/internal/consensus/peers"
	"nerova.example/ledger/internal/ledger/release"
	"nerova.example/ledger/internal/network/effect"
	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/protocol"
)

var (
	stageNames  = []string{"subscribe", "submit", "share", "deliver"}
	noticeNames = []string{"keepalive", "complaint", "intent", "acknowledgement"}
)

func describeBundle(value any) string {
	bundle, isBundle := value.(wire.Bundle)
	if !isBundle {
		return describeMessage(value)
	}
	description := stageNames[bundle.Stage] + " " + describeMessage(wire.Votes{Votes: slices.Collect(bundle.AllVotes)})
	for _, signed := range bundle.Notices {
		for _, entry := range signed.Signatures {
			description += fmt.Sprintf("(%s %d of v%d)", noticeNames[signed.Statement.Type], signed.Statement.Sequence, entry.ValidatorIndex)
		}
	}
	if bundle.Certificate != nil {
		description += " with certificate"
	}
	return description
}

// parseBundle reads stage and signers, and either notice and sequence or else type, round and block. The flag
// invalid corrupts the last signature, and other-height signs the notices for the next height.
func parseBundle(n *consensustest.Node, a consensustest.Arguments) wire.Bundle {
	var contents outbox
	signers, height := a.GetStrings("signers"), n.Current.Height()
	for position, signer := range signers {
		var corruption byte
		if a.HasKey("invalid") && position == len(signers)-1 {
			corruption = 1
		}
		if !a.HasKey("notice") {
			var hash protocol.Hash
			if a.GetVoteType() != protocol.VoteTimeout {
				hash = n.GetBlockHash(a.GetString("block"))
			}
			vote := n.SignVote(signer, a.GetVoteType(), a.GetInt("round"), hash)
			vote.Signature[0] += corruption
			contents.addVote(vote, false)
			continue
		}
		notice, signedHeight := wire.Notice{Type: wire.NoticeType(slices.Index(noticeNames, a.GetString("notice"))), Sequence: uint32(a.GetInt("sequence"))}, height
		if a.HasKey("other-height") {
			signedHeight++
		}
		entry := protocol.CertificateSignature{ValidatorIndex: n.GetIndex(signer), Signature: n.GetKey(signer).Sign(notice.ComputeDigest(n.Genesis, signedHeight))}
		entry.Signature[0] += corruption
		contents.addNotice(SignedNotice{notice, entry})
	}
	var certificate *protocol.VerifiedCertificate
	if a.HasKey("certificate") {
		certificate = n.BuildCertificate(protocol.VotePrevote, height, n.GetBlockHash("a"))
	}
	return contents.buildBundle(height, wire.BundleStage(slices.Index(stageNames, a.GetString("stage"))), certificate)
}

func TestCollectorScripts(t *testing.T) {
	consensustest.RunScripts(t, "testdata/collectors", func(n *consensustest.Node) consensustest.Component {
		n.Table = peers.NewTable(n.GetKey("v0").PublicKey(), release.Number, n.Chain.Registry().Supported(), n)
		n.Table.ForceVoteMode(peers.VoteModeAll)
		n.Next = n.Table.NewView(1, n.Next.Validators())
		n.BeginHeight()
		var e *Exchange
		penaltyEnds := map[*peers.Peer]time.Duration{}
		return consensustest.Component{
			DescribeValue: describeBundle,
			BeginHeight: func() {
				e = NewExchange(Config{Key: n.GetKey("v0"), Genesis: n.Genesis, Logger: n.Logger, PenaltyEnds: penaltyEnds}, 1, n.Current, n.Machine)
			},
			Commands: consensustest.Commands{
				"list-collectors": func(consensustest.Arguments) { n.Printf("%v", listKeys(e.collectors)) },
				"skip-own-turns": func(consensustest.Arguments) {
					for e.collector != nil {
						n.BeginHeight()
					}
				},
				"repair":               func(consensustest.Arguments) { n.RecordEffects(e.AdvanceRepair(n.Now, 0)) },
				"advance-subscription": func(consensustest.Arguments) { n.RecordEffects(e.AdvanceSubscription(n.Now)) },
				"advance-collector":    func(consensustest.Arguments) { n.RecordEffects(e.AdvanceCollector(n.Now)) },
				"endorse": func(consensustest.Arguments) {
					n.Machine.StartVoting(nil, nil)
					n.Machine.MarkValid(n.GetBlockHash("a"))
					n.Machine.Endorse(n.GetBlockHash("a"))
				},
				"broadcast-prevote": func(consensustest.Arguments) {
					message := wire.Vote{Vote: n.SignVote("v0", protocol.VotePrevote, 0, n.GetBlockHash("a")), Acknowledged: wire.Bitmap{15}}
					n.RecordEffects(e.BroadcastVote(n.Now, protocol.VotePrevote, message))
				},
				"broadcast-intent": func(consensustest.Arguments) {
					n.RecordEffects(e.RouteBroadcasts(n.Now, effect.SendTo(wire.ProposalIntent{Height: n.Current.Height()}, n.Current.OtherKeys()...)))
				},
				"bundle": func(a consensustest.Arguments) {
					copies, effects := e.HandleBundle(n.Now, n.GetPeer(a.GetString("from")), parseBundle(n, a))
					n.Printf("accepted %d votes and %d notices", len(copies.Votes), len(copies.Notices))
					if copies.Certificate != nil {
						n.Machine.AddCertificate(copies.Certificate)
					}
					for _, verified := range copies.Votes {
						n.Machine.AddVote(verified)
					}
					n.RecordEffects(append(effects, e.AdvanceCollector(n.Now)...))
				},
			},
		}
	})
}
