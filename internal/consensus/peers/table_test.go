package peers_test

import (
	"fmt"
	"testing"
	"time"

	"nerova.example/ledger/internal/consensus/consensustest"
	"nerova.example/ledger/internal/consensus/peers"
	"nerova.example/ledger/internal/network/wire"
)

func TestScripts(t *testing.T) {
	consensustest.RunScripts(t, "testdata", func(n *consensustest.Node) consensustest.Component {
		return consensustest.Component{DescribeValue: describeValue, Commands: consensustest.Commands{
			"handle-status": func(a consensustest.Arguments) {
				n.RecordEffects(n.Table.HandleStatus(n.Now, n.GetPeer(a.GetString("from")), n.ParseStatus(a)))
			},
			"advance": func(a consensustest.Arguments) {
				n.RecordEffects(n.Table.Advance(n.Now, !a.HasKey("starting"), 0))
				n.Printf("network height %d", n.Table.NetworkHeight())
			},
			"offer": func(a consensustest.Arguments) {
				lag := peers.Lag{IsLagging: a.HasKey("lagging"), RecheckAt: a.GetDuration("recheck")}
				n.RecordEffects(n.Table.UpdateOffer(peers.OfferConditions{CanSign: !a.HasKey("fenced"), IsVoting: true, Lag: lag}))
			},
			"check-cut-off": func(consensustest.Arguments) {
				availability, _ := peers.NewProber(n.Table, 0).ComputeAvailability(n.Now, peers.AvailabilityConditions{BlockInterval: time.Second})
				n.Printf("cut-off=%t", availability.IsCutOff)
			},
			"drain": func(consensustest.Arguments) { n.RecordEffects(n.Table.Drain(n.Now)) },
			"measure-skew": func(consensustest.Arguments) {
				n.Table.MeasureClockSkew()
				n.Printf("skew %v", n.Table.ClockSkew())
			},
			"show": func(a consensustest.Arguments) {
				for _, name := range a.GetStrings("peers") {
					index := int(n.GetIndex(name))
					n.Printf("%s: %s offering=%t voted-recently=%t", name, describeValue(n.GetPeer(name).Status()), n.Current.IsOffering(index), n.Current.HasVotedRecently(index))
				}
			},
			"missed-statuses":  func(consensustest.Arguments) { n.Printf("%v", n.Table.ListMissedStatuses(n.Current)) },
			"notify-followers": func(consensustest.Arguments) { n.RecordEffects(n.Table.NotifyFollowers(n.Current)) },
		}}
	})
}

func describeValue(value any) string {
	switch value := value.(type) {
	case wire.Status:
		if value.ProposeUntil == peers.NoProposeLimit {
			return fmt.Sprintf("height=%d offer=%d..", value.Height, value.ProposeFrom)
		}
		return fmt.Sprintf("height=%d offer=%d..%d", value.Height, value.ProposeFrom, value.ProposeUntil)
	case peers.RangeChanged:
		return value.Peer.Key().String()
	case peers.Arrived:
		return value.Peer.Key().String()
	}
	return ""
}
