package main

import (
	"context"
	"errors"
	"log"
	"time"

	"golang.org/x/time/rate"

	"nerova.example/ledger/benchmarks/rejoin/fixture"
	"nerova.example/ledger/client"
	"nerova.example/ledger/internal/nodeinfo"
	"nerova.example/ledger/internal/synchronization/snapshot"
	"nerova.example/ledger/internal/testnet/devnet"
	"nerova.example/ledger/internal/testnet/devnet/process"
	"nerova.example/ledger/internal/testnet/devnet/scenario"
	nerovav1 "nerova.example/ledger/proto/nerova/v1"
)

const (
	pollInterval   = 50 * time.Millisecond
	reportInterval = 10 * time.Second
)

// measureReturn reports each stage that the returning validator shows in its status, until it votes.
func measureReturn(ctx context.Context, network *devnet.Network, s settings) error {
	connection, err := network.NewClient()
	if err != nil {
		return err
	}
	if err := startPinned(network, s); err != nil {
		return err
	}
	startedAt, report := time.Now(), rate.Sometimes{Interval: reportInterval}
	var current stage
	for current.last.GetMode() != string(nodeinfo.ModeVoting) && ctx.Err() == nil {
		time.Sleep(pollInterval)
		status, err := connection.GetStatus(ctx, fixture.ReturningIndex)
		if err == nil {
			current.addStatus(status)
			report.Do(func() { log.Printf("%s: %s", status.GetMode(), status.GetReason()) })
		} else if network.PollStatuses(ctx)[fixture.ReturningIndex].Status == devnet.StatusCrashed {
			return errors.New("the returning validator exited; see its node.log")
		}
	}
	log.Printf("result: its status is voting after %.1f s", time.Since(startedAt).Seconds())
	return errors.Join(ctx.Err(), reportUsage(network.PollStatuses(ctx)[fixture.ReturningIndex].ProcessID))
}

// confirmVote ends another validator, because a certificate holds only the first quorum of votes.
// A lone server commits without waiting for any.
func confirmVote(ctx context.Context, network *devnet.Network) error {
	serverCount := network.GetSpecification().Scenario.Validators - 1
	if serverCount == 1 {
		return nil
	}
	connection, err := network.NewClient()
	if err != nil {
		return err
	}
	height := network.PollStatuses(ctx)[fixture.ReturningIndex].Height
	if err := network.ApplyEvent(newEvent(scenario.Kill, serverCount)); err != nil {
		return err
	}
	for block, err := range connection.StreamBlocks(ctx, client.BlockRange{From: height, HeadersOnly: true}) {
		if err != nil {
			return err
		}
		if _, hasSigned := block.Certificate.FindVote(fixture.ReturningIndex); hasSigned {
			log.Printf("its vote is in the certificate of height %d", block.Header.Height)
			break
		}
	}
	return nil
}

// stage holds the first and the latest status of one stage of synchronization.
type stage struct {
	name        string
	startedAt   time.Time
	first, last *nerovav1.GetStatusResponse
}

func (s *stage) addStatus(status *nerovav1.GetStatusResponse) {
	name := status.GetSyncProgress().GetStage()
	if name == s.name {
		s.last = status
		return
	}
	switch seconds := time.Since(s.startedAt).Seconds(); s.name {
	case "":
	case nodeinfo.StageReplay:
		blockCount := status.GetHeight() - s.first.GetHeight()
		log.Printf("result: replayed %d blocks in %.1f s: %.1f blocks/s", blockCount, seconds, float64(blockCount)/seconds)
	case snapshot.StageState, snapshot.StageBlocks:
		log.Printf("result: %s took %.1f s at %.1f MB/s", s.name, seconds, s.last.GetSyncProgress().GetBytesPerSecond()/1e6)
	default:
		log.Printf("result: %s took %.1f s", s.name, seconds)
	}
	*s = stage{name: name, startedAt: time.Now(), first: status, last: status}
}

func reportUsage(processID int) error {
	usage, err := process.ReadUsage(processID)
	log.Printf("it used %.1f s of CPU and %d MiB of memory at most", usage.CPUSeconds, usage.PeakMemoryBytes>>20)
	return err
}
