package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/ledger/release"
	"nerova.example/ledger/internal/network/transport"
	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/protocol/codec"
)

// The link carries the shards of the load or its downloaded blocks, but not both.
func TestValidatorRejoinsOverALinkThatSufficesForVoting(t *testing.T) {
	runOnSeeds(t, func(t *seededTest) {
		const timePerByte, stopAt, downtime, endAt = 7 * time.Microsecond, 15 * time.Second, 10 * time.Second, 90 * time.Second
		s := newLoadedScenario(t, 4, release.Number, endAt)
		slow := s.hosts[3]
		slow.markImpaired(time.Hour)
		var linkFreeAt time.Duration
		s.dropsMessage = func(source, destination *host, message wire.Message) bool {
			recipient := slow.process
			if destination != slow || recipient == nil || message.Kind().Lane() == transport.LaneConsensus {
				return false
			}
			linkFreeAt = max(linkFreeAt, s.now) + time.Duration(len(codec.Encode(message)))*timePerByte
			s.scheduleAt(linkFreeAt, func() { recipient.postEvent(func() { recipient.receiveMessage(source, message) }) })
			return true
		}
		offerLoad(s, 300).entryHosts = s.hosts[:2]
		s.runTicksUntil(stopAt)
		requireAtMost(t, int(s.ledger.header.Height), int(slow.process.height)+1, "the validator lags before its restart")
		s.killHost(slow, downtime)
		s.runTicksUntil(endAt)
		t.requireNoViolation(s.result)
		t.Logf("height %d of %d", slow.process.height, s.ledger.header.Height)

		require.LessOrEqual(t, s.ledger.header.Height, slow.process.height+1, "the validator stays behind")
	})
}
