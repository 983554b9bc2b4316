package client

import (
	"context"
	"errors"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	nerovav1 "nerova.example/ledger/proto/nerova/v1"
	"nerova.example/ledger/protocol"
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

// The test replaces the endpoints' streams, so no request is sent and no heartbeat clears a failure.
func TestContextErrorNamesAPermanentFailureOfAnyEndpoint(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		failure           error
		endsSubmittedCopy bool
	}{
		"denied handshake":                {errDenied, false},
		"refused call":                    {protocol.NewRefusal(protocol.RefusalMalformed, "test"), false},
		"denied copy, and then heartbeat": {errDenied, true},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 2)
			ledger := c.newClient(Config{HedgeDelay: time.Hour, RetryTimeout: time.Hour})
			d, denying := ledger.dispatcher, ledger.endpoints[1]
			d.mutex.Lock()
			for _, e := range ledger.endpoints {
				e.stream = &settleStream{dispatcher: d, endpoint: e}
				d.markUnhealthy(e, errors.New("connection refused"), time.Now(), time.Hour)
			}
			d.unlock()
			ctx, cancel := context.WithCancel(t.Context())
			results := submitAll(ctx, ledger, c.SignTransfers(1))

			d.mutex.Lock()
			if test.endsSubmittedCopy {
				for s := range d.iterateSubmissions {
					d.addAttemptAt(s, denying, time.Now())
				}
			}
			stream := denying.stream
			d.unlock()
			stream.handleFailure(test.failure)
			d.mutex.Lock()
			if test.endsSubmittedCopy {
				denying.stream, denying.failure = stream, nil
			}
			d.unlock()
			cancel()

			err := (<-results).err
			require.ErrorIs(t, err, context.Canceled)
			require.ErrorIs(t, err, ErrOutcomeUnknown)
			require.ErrorContains(t, err, test.failure.Error())
			require.Empty(t, GetRefusalCode(err))
		})
	}
}
