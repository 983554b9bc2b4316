package catchup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/protocol"
)

func TestRepliesToAllRequestersFitTheUplink(t *testing.T) {
	const bytesPerSecond, size = 5_000_000, 250_000
	budget := newReplyBudget()
	budget.totalBytesPerSecond, budget.requesterCount = bytesPerSecond, 150
	servedBytes := 0
	for index := range byte(149) {
		if budget.chargeReply(0, protocol.PublicKey{index}, size) {
			servedBytes += size
		}
	}
	require.Equal(t, 2*bytesPerSecond+size, servedBytes)
}

func TestFloodingThirdExcludesOthersForAThirdOfTheTimeAtMost(t *testing.T) {
	const bytesPerSecond, size = 5_000_000, 250_000
	budget := newReplyBudget()
	budget.totalBytesPerSecond, budget.requesterCount = bytesPerSecond, 150
	servedCount := 0
	for now := time.Duration(0); now < time.Minute; now += 10 * time.Millisecond {
		for index := range byte(49) {
			budget.chargeReply(now, protocol.PublicKey{index}, size)
		}
		if now%time.Second == 0 && budget.chargeReply(now, protocol.PublicKey{0, byte(1 + now/time.Second)}, size) {
			servedCount++
		}
	}
	require.GreaterOrEqual(t, servedCount, 40, "replies to 60 requests")
}
