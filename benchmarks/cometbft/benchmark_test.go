package main

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"testing"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/spf13/pflag"
	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/testnet/devnet"
	"nerova.example/ledger/internal/testnet/loadgen"
	"nerova.example/ledger/protocol"
)

func TestApplicationRejectsReplayForgeryAndOverdraft(t *testing.T) {
	signTransfer := func(line, from, to, amount uint64) []byte {
		transaction, err := loadgen.NewSigner(protocol.Hash{}, time.Now()).SignOperation(loadgen.Operation{
			Line: line, Kind: loadgen.KindTransfer, Legs: []loadgen.Leg{{From: from, To: to, Amount: protocol.NewAmount(amount)}},
		})
		require.NoError(t, err)
		return slices.Clone(transaction.Bytes())
	}
	valid, forged := signTransfer(1, 0, 1, openingBalance), signTransfer(2, 1, 0, 1)
	forged[len(forged)-2] ^= 1
	var actual []outcomeCode
	app := newApplication(time.Now(), func(_ uint64, code outcomeCode) { actual = append(actual, code) })
	_, err := app.FinalizeBlock(t.Context(), &abci.RequestFinalizeBlock{
		Txs: [][]byte{valid, valid, forged, signTransfer(3, 0, 1, 1), signTransfer(4, 1, 0, 2*openingBalance)},
	})
	require.NoError(t, err)
	require.Equal(t, []outcomeCode{codeSucceeded, codeReplayed, codeInvalid, codeInsufficientFunds, codeSucceeded}, actual)
}

func TestMempoolLinksConnectTheReferenceFleet(t *testing.T) {
	validators := make([]devnet.Machine, 150)
	for index := range validators {
		validators[index].Region = fmt.Sprint(index % 5)
	}
	for topology, expectedDegree := range map[string]int{topologyRegional: 8, topologyFlat: 4} {
		peers, mempoolPeers := buildTopology(validators, settings{Topology: topology, PeerCount: 4, MempoolFanout: 2})
		reached := []int{0}
		for index := 0; index < len(reached); index++ {
			require.Len(t, peers[reached[index]], expectedDegree)
			require.Subset(t, peers[reached[index]], mempoolPeers[reached[index]])
			for _, peer := range mempoolPeers[reached[index]] {
				if !slices.Contains(reached, peer) {
					reached = append(reached, peer)
				}
			}
		}
		require.Len(t, reached, len(validators))
	}
}

// findFreePorts returns the first of count consecutive free loopback ports.
func findFreePorts(count int) int {
	for port, freeCount := 10_000+rand.IntN(20_000), 0; ; port++ {
		listener, err := net.Listen("tcp", net.JoinHostPort(loopbackHost, fmt.Sprint(port)))
		if err != nil {
			freeCount = 0
			continue
		}
		listener.Close()
		if freeCount++; freeCount == count {
			return port - count + 1
		}
	}
}

func TestLocalNetworkSettlesEveryTransfer(t *testing.T) {
	const validatorCount = 4
	run := benchmark{
		parameters: parameters{Seed: 1, AccountCount: 100, Rates: []float64{50, 100}, StepDuration: time.Second, DrainTimeout: 2 * time.Minute},
		fleet: devnet.Fleet{
			Machines: listLocalMachines(validatorCount), StartTime: time.Now().Add(localStartDelay),
			BasePort: findFreePorts(validatorCount * portsPerValidator),
		},
		directory: t.TempDir(), outputDirectory: t.TempDir(),
	}
	run.Settings.addFlags(&pflag.FlagSet{})
	require.NoError(t, run.runAllMachines(t.Context()))

	trace, err := loadgen.GenerateTrace(run.buildWorkload(validatorCount))
	require.NoError(t, err)
	var report bytes.Buffer
	require.NoError(t, printReport(&report, run.outputDirectory))
	require.Contains(t, report.String(), fmt.Sprintf("outcomes map[succeeded:%d]", trace.OperationCount))
}
