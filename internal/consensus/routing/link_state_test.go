package routing

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/network/wire"
)

// listMeshLinks returns every link between the first validatorCount validators.
func listMeshLinks(validatorCount int) (links [][2]int) {
	for first := range validatorCount {
		for second := range first {
			links = append(links, [2]int{first, second})
		}
	}
	return links
}

func TestFewNeighborsPassOnEachAdvertisementWhileAThirdReturns(t *testing.T) {
	const validatorCount, onlineCount, stepCount = 45, 31, 20
	n, processes := newTestNetwork(t, validatorCount, listMeshLinks(onlineCount)...)
	type delivery struct {
		recipient *testProcess
		origin    wire.NodeID
		sequence  uint64
	}
	deliveries, copyCount := map[delivery]bool{}, 0
	n.interceptPacket = func(packet *testPacket) bool {
		message, _ := packet.message.(wire.LinkStates)
		for _, state := range message.States {
			deliveries[delivery{packet.to, state.Origin, state.Sequence}] = true
			copyCount++
		}
		return true
	}

	newLinks := listMeshLinks(validatorCount)[len(listMeshLinks(onlineCount)):]
	for step := range stepCount {
		for index := step; index < len(newLinks); index += stepCount {
			n.setSession(processes[newLinks[index][0]], processes[newLinks[index][1]], true)
		}
		n.runFor(100 * time.Millisecond)
	}

	t.Logf("%d copies for %d deliveries", copyCount, len(deliveries))
	require.LessOrEqual(t, copyCount, 4*len(deliveries))
}

func TestKeepaliveOfRelease4IsAnsweredOncePerSecond(t *testing.T) {
	n, p := newTestNetwork(t, 3, triangle...)
	require.Len(t, p[0].HandleMessage(n.now, p[1].self.key, wire.LinkStates{}), 1)
	require.Empty(t, p[0].HandleMessage(n.now+linkDelay, p[1].self.key, wire.LinkStates{}))
}

func TestAdvertisementsArriveAlthoughTheirForwardersWithholdThem(t *testing.T) {
	const validatorCount = 12
	for correctIndex := 2; correctIndex < validatorCount; correctIndex++ {
		n, processes := newTestNetwork(t, validatorCount)
		n.interceptPacket = func(packet *testPacket) bool {
			if _, isLinkStates := packet.message.(wire.LinkStates); isLinkStates && packet.from != processes[correctIndex] {
				packet.message = wire.LinkStates{States: []wire.LinkState{*packet.from.self.state}}
			}
			return true
		}
		for _, link := range listMeshLinks(validatorCount)[1:] {
			n.setSession(processes[link[0]], processes[link[1]], true)
		}

		n.runFor((validatorCount + 2) * repeatInterval)

		require.True(t, n.isDelivered(processes[0], processes[1]), "only validator %d passes on advertisements", correctIndex)
	}
}

// In a set this large, a neighbor returns the previous process's advertisement before the next own one is due.
func TestRestartWithAnEarlierClockGetsATunnel(t *testing.T) {
	n, processes := newTestNetwork(t, 40, listMeshLinks(40)[1:]...)
	restarted := n.startProcess(0, -time.Minute)
	for _, other := range processes[2:] {
		n.setSession(processes[0], other, false)
		n.setSession(restarted, other, true)
	}

	n.runFor(3 * time.Second)

	require.Equal(t, restarted.processKey.PublicKey().Bytes(), restarted.self.state.ProcessKey[:])
	require.True(t, n.isDelivered(processes[1], restarted))
}

func TestSessionsThatOpenOneByOneGetNoTunnels(t *testing.T) {
	n, processes := newTestNetwork(t, 40, listMeshLinks(39)...)
	clear(n.sentCounts)

	for _, other := range processes[:39] {
		n.setSession(processes[39], other, true)
		n.runFor(linkDelay)
	}
	n.runFor(time.Second)

	require.Zero(t, n.sentCounts[wire.KindConsensusPacket])
	require.Empty(t, processes[39].self.state.Missing)
}
