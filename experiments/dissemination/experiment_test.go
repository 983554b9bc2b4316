package main

import (
	"net"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

func TestEveryDesignCommitsEachTransactionOnce(t *testing.T) {
	const validatorCount = 4
	e := &experiment{blockCount: 3, maxDialCount: 1, firstStartTime: time.Now().Add(3 * time.Second), outputDirectory: t.TempDir()}
	for _, name := range []string{"whole/direct/zipf/200", "streamed/relayed/zipf/1000", "batches/direct/zipf/200", "batches/relayed/single/1000"} {
		parsed, err := parseVariant(name)
		require.NoError(t, err)
		e.variants = append(e.variants, parsed)
	}
	var listeners []net.Listener
	for range validatorCount {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		listeners, e.addresses = append(listeners, listener), append(e.addresses, listener.Addr().String())
	}
	var group errgroup.Group
	for index, listener := range listeners {
		group.Go(func() error { return e.runValidator(index, listener) })
	}
	require.NoError(t, group.Wait())

	groups, err := loadResults(e.outputDirectory)
	require.NoError(t, err)
	require.Len(t, groups, len(e.variants))
	for _, results := range groups {
		require.Len(t, results, validatorCount)
		require.Positive(t, results[0].Latency.ExpectedCount)
		for _, actual := range results {
			require.Len(t, actual.Latency.SamplesMs, actual.Latency.ExpectedCount, actual.Variant)
			require.Len(t, actual.Quorum.SamplesMs, 1, actual.Variant)
		}
	}
	var report strings.Builder
	require.NoError(t, printReport(&report, e.outputDirectory))
	require.Contains(t, report.String(), "| 4 of 4 | batches/relayed/single/1000 |")
}
