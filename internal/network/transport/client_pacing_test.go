package transport

import (
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyClientsBehindTheBottleneckArePaced(t *testing.T) {
	const bytesPerSecond = 1 << 20
	for name, test := range map[string]struct {
		rate            int
		progress        tcpProgress
		expectedSeconds float64
	}{
		"fast link":                {progress: tcpProgress{roundTrip: time.Second, lostBytes: 1}},
		"delayed acknowledgements": {rate: bytesPerSecond, progress: tcpProgress{roundTrip: maxAcknowledgementDelay}},
		"distant and lossy":        {rate: bytesPerSecond, progress: tcpProgress{roundTrip: time.Second, minRoundTrip: time.Second, lostBytes: 1}},
		"full queue":               {rate: bytesPerSecond, progress: tcpProgress{roundTrip: minSharedDelay, lostBytes: 1}, expectedSeconds: 2},
		"deep queue":               {rate: bytesPerSecond, progress: tcpProgress{roundTrip: time.Second}, expectedSeconds: 2},
	} {
		synctest.Test(t, func(t *testing.T) {
			u := &uplink{startedAt: time.Now()}
			u.setRate(test.rate)
			server, client := net.Pipe()
			defer server.Close()
			go func() { _, _ = io.Copy(io.Discard, client) }()
			c := newClientConnection(server, u, func() tcpProgress { return test.progress })
			for range 2 * bytesPerSecond / tlsRecordBytes {
				_, err := c.Write(make([]byte, tlsRecordBytes))
				require.NoError(t, err)
			}
			require.InDelta(t, test.expectedSeconds, time.Since(u.startedAt).Seconds(), 0.05, name)
		})
	}
}
