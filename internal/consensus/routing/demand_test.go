package routing

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/internal/nodeinfo"
)

const largeMemberCount = 201

func TestLargeSetSendsNoLinkStatesWhenValidatorsStopAndStart(t *testing.T) {
	n, p := newPartialNetwork(t, largeMemberCount, []int{5, 5, 5}, triangle...)
	n.runFor(10 * time.Second)
	n.setSession(p[0], p[2], false)
	n.setSession(p[1], p[2], false)
	n.runFor(10 * time.Second)
	described := []nodeinfo.Peer{{PublicKey: p[1].self.key}, {PublicKey: p[2].self.key}}
	p[0].DescribeLinks(described)
	require.Equal(t, []nodeinfo.Peer{{PublicKey: p[1].self.key, CanRelay: true}, {PublicKey: p[2].self.key}}, described)

	restarted := n.startProcess(2, 0)
	n.setSession(p[0], restarted, true)
	n.runFor(2 * time.Second)
	n.setSession(p[1], restarted, true)
	n.runFor(10 * time.Second)
	require.Zero(t, n.sentCounts[wire.KindLinkStates])
	require.LessOrEqual(t, n.sentCounts[wire.KindLinkQuery], len(p)*int(n.now/queryInterval))
}

func TestLargeSetRoutesOnDemand(t *testing.T) {
	for _, releases := range [][]int{{5, 5, 5, 5}, {5, 4, 4, 5}, {4, 5, 5, 4}, {5, 5, 4, 4}, {5, 4, 5, 4}} {
		n, p := newPartialNetwork(t, largeMemberCount, releases, lineOfFour...)
		n.runFor(15 * time.Second)
		require.True(t, n.isDelivered(p[0], p[3]), "releases %v", releases)
		require.True(t, n.isDelivered(p[3], p[0]), "releases %v", releases)
	}
}

func TestLargeSetIsActiveOnlyAtTheEndsOfAMissingLinkAndWhileItIsMissing(t *testing.T) {
	n, p := newPartialNetwork(t, largeMemberCount, []int{5, 5, 5}, triangle...)
	for range 2 {
		n.setSession(p[0], p[2], false)
		n.runFor(demandDuration + 15*time.Second)
		require.True(t, n.isDelivered(p[0], p[2]))
		require.True(t, p[1].isPassive)

		n.setSession(p[0], p[2], true)
		n.runFor(demandDuration + 2*time.Second)
		clear(n.sentCounts)
		n.runFor(10 * time.Second)
		require.False(t, slices.ContainsFunc(p, func(process *testProcess) bool { return !process.isPassive }))
		require.Zero(t, n.sentCounts[wire.KindLinkStates]+n.sentCounts[wire.KindConsensusPacket])
	}
}

func TestLargeSetRoutesToARestartedValidatorBehindABrokenSession(t *testing.T) {
	n, p := newPartialNetwork(t, largeMemberCount, []int{5, 5, 5}, triangle...)
	n.interceptPacket = func(packet *testPacket) bool { return packet.from != p[2] && packet.to != p[2] }
	n.setSession(p[1], p[2], false)
	restarted := n.startProcess(2, 0)
	n.setSession(p[1], restarted, true)
	n.runFor(15 * time.Second)
	require.True(t, n.isDelivered(p[0], restarted))
	require.True(t, n.isDelivered(restarted, p[0]))
}

func TestStalledRoundOfALargeSetRepeatsLinkStatesToOneMember(t *testing.T) {
	// Only the first two processes lack a session, so they are active.
	const processCount, repetitionCount = 12, 20
	var links [][2]int
	for first := range processCount {
		for second := max(first+1, 2); second < processCount; second++ {
			links = append(links, [2]int{first, second})
		}
	}
	n, p := newPartialNetwork(t, largeMemberCount, slices.Repeat([]int{5}, processCount), links...)
	n.runFor(15 * time.Second)
	sentCount := 0
	n.interceptPacket = func(packet *testPacket) bool {
		if packet.from == p[0] && packet.message.Kind() == wire.KindLinkStates {
			sentCount++
		}
		return true
	}
	for range repetitionCount {
		p[0].perform(p[0].RepeatLinkStates(n.now))
		n.runFor(time.Second)
	}
	require.LessOrEqual(t, sentCount, repetitionCount)
	require.True(t, n.isDelivered(p[0], p[1]))
}

func TestStalledRoundOfALargeSetRepairsALostLinkState(t *testing.T) {
	n, p := newPartialNetwork(t, largeMemberCount, []int{5, 5, 5}, lineOfThree...)
	n.interceptPacket = func(packet *testPacket) bool { return packet.message.Kind() != wire.KindLinkStates }
	n.runFor(15 * time.Second)
	require.False(t, n.isDelivered(p[0], p[2]))

	n.interceptPacket = nil
	// Each member gets two repetitions, because the relay forwards only what it has been sent again.
	for range 2 * largeMemberCount {
		for _, process := range p {
			process.perform(process.RepeatLinkStates(n.now))
		}
		n.runFor(time.Second)
	}
	require.True(t, n.isDelivered(p[0], p[2]))
}

func TestValidatorOfALargeSetStaysPassiveUntilItHasCaughtUp(t *testing.T) {
	n, p := newPartialNetwork(t, largeMemberCount, []int{5, 5, 5}, lineOfThree...)
	p[0].table.BeginHeight(n.now, p[0].current, p[0].current)
	p[0].table.Advance(n.now, true, 100)
	for range 10 {
		n.runFor(3 * time.Second)
		view := p[0].table.NewView(p[0].current.Height()+1, n.validators)
		p[0].table.BeginHeight(n.now, view, view)
		p[0].perform(p[0].BeginHeight(n.now, view, view))
	}
	require.True(t, p[0].isPassive)
	require.False(t, p[2].isPassive)
	require.Zero(t, p[0].queryCount)

	p[0].table.Advance(n.now, true, 0)
	n.runFor(5 * time.Second)
	require.True(t, n.isDelivered(p[0], p[2]))
}

func TestUnstableSessionsOfALargeSetCauseFewAdvertisements(t *testing.T) {
	const unstableCount, secondCount = 8, 120
	links := slices.Clone(lineOfThree)
	for index := range unstableCount {
		links = append(links, [2]int{0, 3 + index}, [2]int{1, 3 + index})
	}
	n, p := newPartialNetwork(t, largeMemberCount, slices.Repeat([]int{5}, 3+unstableCount), links...)
	n.runFor(15 * time.Second)
	sequences := map[uint64]bool{}
	for second := range secondCount {
		n.setSession(p[0], p[3+second%unstableCount], second/unstableCount%2 == 1)
		n.runFor(time.Second)
		sequences[p[0].self.state.Sequence] = true
	}
	sustainedInterval := sustainedIntervalFactor * advertisementIntervalPerMember * largeMemberCount
	require.LessOrEqual(t, len(sequences), 1+advertisementBurstCount+int(secondCount*time.Second/sustainedInterval))
	require.True(t, n.isDelivered(p[0], p[2]))

	// The last change is still advertised.
	n.runFor(2 * sustainedInterval)
	for _, unstable := range p[3:] {
		require.True(t, n.isDelivered(p[0], unstable))
	}
}

func TestFalseHeightDoesNotKeepAValidatorOfALargeSetPassive(t *testing.T) {
	n, p := newPartialNetwork(t, largeMemberCount, []int{5, 5, 5}, lineOfThree...)
	table := p[0].table
	table.BeginHeight(n.now, p[0].current, p[0].current)
	table.HandleStatus(n.now, table.RegisterPeer(p[1].self.key), wire.Status{Height: 100})
	table.Advance(n.now, false, 0)
	n.runFor(15 * time.Second)
	require.True(t, p[0].current.IsOutdated())
	require.False(t, p[0].isPassive)
	require.True(t, n.isDelivered(p[0], p[2]))
}
