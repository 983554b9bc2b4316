package catchup

import (
	"testing"

	"nerova.example/ledger/internal/consensus/consensustest"
	"nerova.example/ledger/protocol"
)

func TestCertificateFetcherScripts(t *testing.T) {
	consensustest.RunScripts(t, "testdata/certificate_fetcher", func(n *consensustest.Node) consensustest.Component {
		var c CertificateFetcher
		var claimants []protocol.PublicKey
		return consensustest.Component{DescribeValue: describeValue, Commands: consensustest.Commands{
			"claim":   func(a consensustest.Arguments) { claimants = append(claimants, getSender(n, a)) },
			"advance": func(consensustest.Arguments) { n.RecordEffects(c.Advance(n.Now, n.Current.Height(), claimants)) },
			"header": func(a consensustest.Arguments) {
				n.RecordEffects(c.HandleHeader(getSender(n, a), n.Chain.Head().System, certifyBlock(n, a).CertifiedHeader()))
			},
		}}
	})
}
