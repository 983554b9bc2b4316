package e2e

import (
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"nerova.example/ledger/internal/ledger/genesis"
	"nerova.example/ledger/internal/testnet/loadgen"
	nerovav1 "nerova.example/ledger/proto/nerova/v1"
	"nerova.example/ledger/protocol"
)

// startFollowerChain returns validator and hopCount followers, each behind the previous node.
func startFollowerChain(validator *member, hopCount int) []*member {
	chain := []*member{validator}
	for hop := range hopCount {
		chain = append(chain, chain[hop].startFollower(fmt.Sprintf("follower-%d", hop+1)))
	}
	return chain
}

func TestChainedFollowersSettleAndReportDisconnection(t *testing.T) {
	t.Parallel()
	network, founders := foundConsortium(t, 1, latestRelease)
	chain := startFollowerChain(founders[0], 3)
	validator, followers, recipient := chain[0], chain[1:], protocol.Address{1}
	for index, follower := range followers {
		connection := network.newClient(nil, follower)
		settleTransfer(t, connection, recipient)
		balance, err := connection.GetBalance(t.Context(), recipient, 0)
		require.NoError(t, err)
		require.Equal(t, protocol.NewAmount(uint64(index+1)), balance.Amount)
	}

	// The followers stay connected to each other, and must not count that as being current.
	validator.runCommand(0, "peer", "remove", followers[0].getDescriptorPath())
	for _, follower := range followers {
		follower.waitForStatus(func(status *nerovav1.GetStatusResponse) bool { return !status.GetIsCurrent() })
	}
	settleTransfer(t, network.newClient(nil, validator), recipient)
	followers[2].stop()
	followers[2].start(latestRelease)
	followers[2].waitForStatus(func(status *nerovav1.GetStatusResponse) bool { return status.GetMode() == "starting" })
	followers[2].runCommand(exitCodeNoAnswer, "balance", recipient.String(), "--node", followers[1].apiAddress+","+followers[2].apiAddress,
		"--token-file", writeLines(t, consortiumToken))
	require.Contains(t, followers[1].runCommand(0, "status"), "disconnected from the validators")

	validator.runCommand(0, "peer", "add", followers[0].getDescriptorPath())
	waitUntilCurrent("following", followers...)
	connection := network.newClient(nil, followers[2].startFollower("from-snapshot", "--from-snapshot"))
	settleTransfer(t, connection, recipient)
	balance, err := connection.GetBalance(t.Context(), recipient, 0)
	require.NoError(t, err)
	require.Equal(t, protocol.NewAmount(5), balance.Amount)
}

// BenchmarkFollowerLatency reports the time to a verified receipt at a validator
// and at each follower of a chain, under one load of 3,000 transfers a second.
func BenchmarkFollowerLatency(b *testing.B) {
	network, founders := foundConsortium(b, 4, latestRelease, func(document *genesis.Document) { document.Parameters.BlockIntervalMs = 1000 })
	chain := startFollowerChain(founders[0], 3)
	workload := newWorkload(len(chain), 30_000, 3000)
	workload.NodeSkew = 0
	for b.Loop() {
		trace, err := loadgen.GenerateTrace(workload)
		require.NoError(b, err)
		results, startTime := make([]*loadgen.Result, len(chain)), time.Now().Add(2*time.Second)
		var group errgroup.Group
		for hop := range chain {
			load := loadgen.Config{
				Trace: trace, Client: network.newClient(nil, chain...), NodeCount: len(chain), Genesis: network.genesis.Hash(), StartTime: startTime,
				IsSelected: func(_ uint64, node int) bool { return node == hop }, HistoryPath: filepath.Join(b.TempDir(), "history.jsonl"),
			}
			group.Go(func() (err error) {
				results[hop], err = loadgen.Run(b.Context(), load)
				return err
			})
		}
		require.NoError(b, group.Wait())
		for hop, result := range results {
			latency := result.Statistics.Summarize().Latency
			b.ReportMetric(float64(latency.P50), fmt.Sprintf("hop%d-p50-ms", hop))
			b.ReportMetric(float64(latency.P99), fmt.Sprintf("hop%d-p99-ms", hop))
		}
	}
}
