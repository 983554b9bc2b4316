package catchup

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/consensus/consensustest"
	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/protocol"
)

func describeValue(value any) string {
	switch value := value.(type) {
	case wire.EncodedBlock:
		return "from the log"
	case wire.Body:
		return value.Header.ComputeHash().String()
	case wire.Results:
		return fmt.Sprintf("count=%d", len(value.Results))
	case wire.StateChanges:
		return fmt.Sprintf("count=%d", len(value.Changes))
	case Fetched:
		description := value.Block.Header.ComputeHash().String()
		for _, successor := range value.Successors {
			description += " and " + successor.Block.Header.ComputeHash().String()
		}
		return description
	case CertificateFetched:
		return value.Certificate.Ballot().BlockHash.String()
	case ConflictFound:
		return fmt.Sprintf("%v and %v", value.Conflict.First.Header.ComputeHash(), value.Conflict.Second.Header.ComputeHash())
	}
	return ""
}

// certifyBlock reads block. With the flag forged, a signature of its certificate is wrong.
func certifyBlock(n *consensustest.Node, a consensustest.Arguments) wire.Block {
	block := n.GetBlock(a.GetString("block"))
	certificate := n.BuildCertificate(protocol.VotePrecommit, block.Header.Height, block.Hash).Certificate()
	if a.HasKey("forged") {
		certificate.Signatures[0].Signature[0]++
	}
	return wire.Block{Block: block.Block(), Certificate: certificate}
}

func commitBlock(n *consensustest.Node, a consensustest.Arguments) {
	block, err := n.Chain.Validate(n.Chain.Head(), n.GetBlock(a.GetString("block")).Block())
	require.NoError(n.T, err)
	_, err = n.Chain.Commit(block, n.BuildCertificate(protocol.VotePrecommit, block.Header.Height, block.Hash))
	require.NoError(n.T, err)
	n.BeginHeight()
}

func getSender(n *consensustest.Node, a consensustest.Arguments) protocol.PublicKey {
	return n.GetPeer(a.GetString("from")).Key()
}

func TestServerScripts(t *testing.T) {
	consensustest.RunScripts(t, "testdata/server", func(n *consensustest.Node) consensustest.Component {
		s := NewServer(n.Chain.Log(), n.Logger)
		return consensustest.Component{DescribeValue: describeValue, Commands: consensustest.Commands{
			"commit":  func(a consensustest.Arguments) { commitBlock(n, a) },
			"advance": func(a consensustest.Arguments) { n.RecordEffects(s.Advance(n.Now, a.HasKey("vote-needed"))) },
			"queue":   func(consensustest.Arguments) { n.Printf("%d queued", len(s.queue)) },
			"request-block": func(a consensustest.Arguments) {
				for range max(1, a.GetInt("repeat")) {
					n.RecordEffects(s.ServeBlock(n.Now, getSender(n, a), wire.BlockRequest{Height: a.GetHeight()}))
				}
			},
			"request-body": func(a consensustest.Arguments) {
				n.RecordEffects(s.ServeBody(n.Now, getSender(n, a), n.GetBlock("a").Block()))
			},
			"request-results": func(a consensustest.Arguments) {
				request := wire.ResultsRequest{Reference: wire.Reference{Height: a.GetHeight()}}
				n.RecordEffects(s.ServeResults(n.Now, getSender(n, a), request, nil, n.Table.Self().Status()))
			},
			"request-state-changes": func(a consensustest.Arguments) {
				n.RecordEffects(s.ServeStateChanges(n.Now, getSender(n, a), wire.StateChangesRequest{Index: uint32(a.GetInt("index"))}, n.GetBlock("a")))
			},
			"charge": func(a consensustest.Arguments) { s.replies.chargeReply(n.Now, getSender(n, a), a.GetInt("mib")<<20) },
		}}
	})
}

func TestFetcherScripts(t *testing.T) {
	consensustest.RunScripts(t, "testdata/fetcher", func(n *consensustest.Node) consensustest.Component {
		f := NewFetcher(n.Chain, func() bool { return false }, n.Logger)
		return consensustest.Component{DescribeValue: describeValue, Commands: consensustest.Commands{
			"claim": func(a consensustest.Arguments) { f.HandleStatus(getSender(n, a), n.ParseStatus(a), 0) },
			"deliver": func(a consensustest.Arguments) {
				n.RecordEffects(f.HandleBlock(n.Now, getSender(n, a), certifyBlock(n, a)))
			},
			"commit": func(a consensustest.Arguments) {
				commitBlock(n, a)
				f.FinishHeight(n.Now, n.Chain.Head().Header.Height)
			},
			"advance": func(a consensustest.Arguments) {
				n.RecordEffects(f.Advance(n.Now, Position{Head: n.Chain.Head(), CheckpointHeight: uint64(a.GetInt("checkpoint")), IsVotingLive: a.HasKey("voting")}))
			},
		}}
	})
}

func TestComparerScripts(t *testing.T) {
	consensustest.RunScripts(t, "testdata/comparer", func(n *consensustest.Node) consensustest.Component {
		c := NewComparer(n.Now, ComparerConfig{Genesis: n.Chain.Genesis(), Log: n.Chain.Log(), Peers: n.Table, Logger: n.Logger}, 0)
		return consensustest.Component{DescribeValue: describeValue, BeginHeight: func() {
			n.RecordEffects(c.SetHead(n.Current.Height()-1, n.Current.Validators()))
		}, Commands: consensustest.Commands{
			"commit":  func(a consensustest.Arguments) { commitBlock(n, a) },
			"advance": func(a consensustest.Arguments) { n.RecordEffects(c.Advance(n.Now, a.GetDuration("head-age"))) },
			"header": func(a consensustest.Arguments) {
				n.RecordEffects(c.HandleHeaders(n.Now, getSender(n, a), []protocol.CertifiedHeader{certifyBlock(n, a).CertifiedHeader()}))
			},
		}}
	})
}
