package client

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	nerovav1 "nerova.example/ledger/proto/nerova/v1"
)

func FuzzDecodeRefusal(f *testing.F) {
	for _, message := range []*nerovav1.Refusal{{Code: "overloaded", Message: "text", RetryAfterMs: 10}, {RetryAfterMs: math.MaxUint32}} {
		seed, err := proto.Marshal(message)
		require.NoError(f, err)
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		var message nerovav1.Refusal
		if proto.Unmarshal(data, &message) != nil {
			return
		}
		refusal := decodeRefusal(&message)
		require.NotEmpty(t, refusal.Error())
		require.GreaterOrEqual(t, refusal.RetryAfter, time.Duration(0))
		require.LessOrEqual(t, refusal.RetryAfter, maxRetryAfter)
	})
}

func TestUnknownOutcomeNamesTheDenialOfTheToken(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1)
	c.commitBlocks(1)
	ledger := c.newClient(Config{HedgeDelay: inactiveHedgeDelay})
	results := submitAll(t.Context(), ledger, c.SignTransfers(1))
	c.waitForPending(0, 1)
	d := ledger.dispatcher
	d.mutex.Lock()
	ledger.endpoints[0].failure = errDenied
	for s := range d.iterateSubmissions {
		d.finishWithUnknownOutcome(s)
	}
	d.unlock()
	err := (<-results).err
	require.ErrorIs(t, err, ErrOutcomeUnknown)
	require.ErrorContains(t, err, errDenied.Error())
}
