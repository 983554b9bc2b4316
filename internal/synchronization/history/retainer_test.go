package history

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/internal/nodeinfo"
	"nerova.example/ledger/internal/platform/vfs"
	"nerova.example/ledger/internal/platform/vfs/memfs"
	"nerova.example/ledger/internal/storage/blocklog"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
)

const (
	blockCount = 100
	// settlingTime exceeds the lifetime of a challenge.
	settlingTime = 3 * time.Minute
)

// cluster connects Retainers in memory. Each log fills four fifths of its volume.
type cluster struct {
	t          *testing.T
	ctx        context.Context
	workers    sync.WaitGroup
	set        *protocol.ValidatorSet
	validators []*testNode
	nodeCount  int
}

type testNode struct {
	*Retainer
	key   protocol.PublicKey
	fs    *memfs.FS
	log   *blocklog.Log
	links sync.Map
	// foreignSize is the space that other files occupy.
	foreignSize atomic.Int64
	// isLogRequired means that recovery needs every block of the log.
	isLogRequired atomic.Bool
}

func (n *testNode) Send(message wire.Message, recipients ...protocol.PublicKey) {
	decoded, err := wire.Decode(message.Kind(), codec.Encode(message))
	if err != nil {
		panic(err)
	}
	if peer, isLinked := n.links.Load(recipients[0]); isLinked {
		peer.(*testNode).HandleMessage(n.key, decoded.(wire.ArchiveMessage))
	}
}

func (n *testNode) pruneBlocks(belowHeight uint64, directory string) error {
	if n.isLogRequired.Load() {
		return nil
	}
	return n.log.Prune(belowHeight, directory)
}

func deriveKey(index int) protocol.PublicKey {
	return protocol.NewKeyFromSeed([protocol.SeedSize]byte{byte(index)}).PublicKey()
}

func nameOperator(index int) string { return fmt.Sprintf("operator-%d", index) }

// runCluster calls test with four connected validators of four operators.
func runCluster(t *testing.T, test func(*cluster)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		c := &cluster{t: t, ctx: ctx}
		defer c.workers.Wait()
		defer cancel()
		var members []protocol.Validator
		for index := range 4 {
			members = append(members, protocol.Validator{PublicKey: deriveKey(index), Power: 1, Operator: nameOperator(index)})
		}
		var err error
		c.set, err = protocol.NewValidatorSet(members)
		require.NoError(t, err)
		for range members {
			c.validators = append(c.validators, c.startNode(nodeinfo.RetentionBudget, "", 0, c.validators...))
		}
		test(c)
	})
}

// startNode gives the node other blocks unless variant is 0.
func (c *cluster) startNode(retention nodeinfo.Retention, operator string, variant uint16, peers ...*testNode) *testNode {
	n := &testNode{key: deriveKey(c.nodeCount), fs: memfs.New()}
	c.nodeCount++
	var err error
	n.log, err = blocklog.Open(n.fs, "/blocks", blocklog.Options{BlockFileSize: 1500})
	require.NoError(c.t, err)
	appendBlocks(c.t, n.log, blockCount, variant, uint32(c.nodeCount))
	totalSize := n.fs.UsedSize() * 5 / 4
	n.Retainer, err = NewRetainer(Config{
		Log: n.log, Self: wire.ArchiveID{Operator: operator, PublicKey: n.key}, Retention: retention, RetainedBlocks: 80,
		ListVolumes: func() ([]vfs.Volume, error) {
			return []vfs.Volume{{TotalSize: totalSize, AvailableSize: max(totalSize-n.fs.UsedSize()-n.foreignSize.Load(), 0)}}, nil
		},
		GetValidators: func() *protocol.ValidatorSet { return c.set }, Prune: n.pruneBlocks, UnarchivedDirectory: "/blocks/unarchived",
		Sender: n, Logger: slog.New(slog.DiscardHandler),
	})
	require.NoError(c.t, err)
	for _, peer := range peers {
		setLink(n, peer, true)
	}
	c.workers.Go(func() { n.Run(c.ctx) })
	return n
}

// appendBlocks extends log through lastHeight. Logs with the same variant have the same headers.
func appendBlocks(t *testing.T, log *blocklog.Log, lastHeight uint64, variant uint16, round uint32) {
	for height := log.Height() + 1; height <= lastHeight; height++ {
		header := protocol.Header{Height: height, TimeMs: height * uint64(time.Hour.Milliseconds()), ProposerIndex: variant}
		if height > 1 {
			parent, err := log.ReadHeader(height - 1)
			require.NoError(t, err)
			header.ParentHash = parent.Header.ComputeHash()
		}
		require.NoError(t, log.Append(&blocklog.Record{CertifiedHeader: protocol.CertifiedHeader{
			Header: header, Certificate: protocol.Certificate{Ballot: protocol.Ballot{Height: height, Type: protocol.VotePrecommit, Round: round}},
		}}))
	}
}

func setLink(a, b *testNode, isConnected bool) {
	for _, pair := range [][2]*testNode{{a, b}, {b, a}} {
		if pair[0].links.Delete(pair[1].key); isConnected {
			pair[0].links.Store(pair[1].key, pair[1])
		}
		pair[0].HandlePeerChange(pair[1].key, isConnected)
	}
}

func (c *cluster) startArchive(index int) *testNode {
	return c.startNode(nodeinfo.RetentionArchive, nameOperator(index), 0, c.validators[index])
}

func (c *cluster) requirePruning(isExpected bool, nodes ...*testNode) {
	c.t.Helper()
	time.Sleep(settlingTime)
	for index, n := range nodes {
		storage := n.GetStorage()
		require.Equal(c.t, isExpected, storage.EarliestHeight > 1, "node %d", index)
		require.Equal(c.t, isExpected, storage.LogSize <= storage.BudgetSize)
		require.Equal(c.t, isExpected, storage.IsBounded)
		require.Greater(c.t, storage.LogSize, storage.BudgetSize*9/10)
	}
}

func TestPruningWaitsForArchivesOfTwoOperators(t *testing.T) {
	runCluster(t, func(c *cluster) {
		follower := c.startNode(nodeinfo.RetentionBudget, "", 0, c.validators[3])
		nodes := append([]*testNode{follower, c.startNode(nodeinfo.RetentionBudget, "", 0, follower)}, c.validators...)
		first, _ := c.startArchive(0), c.startArchive(0)
		c.requirePruning(false, nodes...)
		storage := follower.GetStorage()
		require.Contains(t, storage.ListWarnings()[0], "1 of the 2 required operators")
		require.InEpsilon(t, (blockCount-1)/24.0*(0.25-1.25/8), storage.DaysLeft, 0.01)

		second := c.startArchive(1)
		c.requirePruning(true, nodes...)
		c.requirePruning(false, first, second)
		require.Empty(t, follower.GetStorage().ListWarnings())
	})
}

func TestSecondArchiveDoesNotCount(t *testing.T) {
	for name, addFault := range map[string]func(*cluster){
		"with other blocks":        func(c *cluster) { c.startNode(nodeinfo.RetentionArchive, nameOperator(1), 1, c.validators[1]) },
		"under another's name":     func(c *cluster) { c.startNode(nodeinfo.RetentionArchive, nameOperator(1), 0, c.validators[0]) },
		"after it is disconnected": func(c *cluster) { setLink(c.startArchive(1), c.validators[1], false) },
		"with a deleted file": func(c *cluster) {
			require.NoError(c.t, c.startArchive(1).fs.Remove("/blocks/00000000000000000001-0.blocks"))
		},
		"if a validator claims it for another operator": func(c *cluster) {
			c.nodeCount = 0
			c.startNode(nodeinfo.RetentionArchive, nameOperator(2), 0, c.validators[1:]...)
			c.nodeCount = 10
			c.startArchive(1)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, func(c *cluster) {
				c.startArchive(0)
				addFault(c)
				c.requirePruning(false, c.validators...)
			})
		})
	}
}

func TestArchivesCountForTheBlockFilesThatTheyHold(t *testing.T) {
	runCluster(t, func(c *cluster) {
		startLateArchive := func(index int, earliestHeight uint64) *testNode {
			archive := c.startNode(nodeinfo.RetentionArchive, nameOperator(index), 0)
			require.NoError(t, archive.log.Prune(earliestHeight, ""))
			time.Sleep(2 * tickInterval)
			setLink(archive, c.validators[index], true)
			return archive
		}
		n := c.validators[3]
		startLateArchive(0, 10)
		startLateArchive(1, 90)
		c.requirePruning(false, n)

		archive := startLateArchive(2, 20)
		time.Sleep(minBackfillTimeout)
		require.Equal(t, 2, n.GetStorage().ArchiveOperatorCount)
		require.EqualValues(t, 1, n.log.EarliestHeight(), "the archives may still backfill")
		time.Sleep(time.Duration(n.GetStorage().DaysLeft / 4 * 24 * float64(time.Hour)))
		time.Sleep(settlingTime)
		require.True(t, n.GetStorage().IsBounded)
		require.Greater(t, n.log.EarliestHeight(), archive.log.EarliestHeight())
		kept, err := blocklog.Open(n.fs, "/blocks/unarchived", blocklog.Options{ReadOnly: true})
		require.NoError(t, err)
		require.Equal(t, [2]uint64{1, archive.log.EarliestHeight() - 1}, [2]uint64{kept.EarliestHeight(), kept.Height()})
	})
}

func TestDamagedOldestBlockFileIsPruned(t *testing.T) {
	runCluster(t, func(c *cluster) {
		require.NoError(t, c.validators[3].fs.Remove("/blocks/00000000000000000001-0.blocks"))
		c.startArchive(0)
		c.startArchive(1)
		c.requirePruning(true, c.validators[3])
		require.Zero(t, c.validators[3].GetStorage().DamageCount)
	})
}

func TestRetainedBlocksIgnoresArchivesAndBudget(t *testing.T) {
	runCluster(t, func(c *cluster) {
		n := c.startNode(nodeinfo.RetentionFixed, "", 0, c.validators[0])
		for index := range 3 {
			time.Sleep(settlingTime)
			require.EqualValues(t, blockCount-80+1, n.log.EarliestHeight())
			c.startArchive(index)
		}
	})
}

func TestPaymentsPauseEverywhereOnceOverOneThirdIsLow(t *testing.T) {
	runCluster(t, func(c *cluster) {
		first := c.startNode(nodeinfo.RetentionBudget, "", 0, c.validators[3])
		second := c.startNode(nodeinfo.RetentionBudget, "", 0, first)
		others := []*testNode{c.validators[2], c.validators[3], first, second, c.startNode(nodeinfo.RetentionBudget, "", 0, first, second)}
		requirePause := func(isExpected bool, nodes ...*testNode) {
			t.Helper()
			time.Sleep(settlingTime)
			for index, n := range nodes {
				require.Equal(t, isExpected, n.GetStorage().PauseReason != "", "node %d", index)
			}
		}
		c.validators[0].foreignSize.Store(c.validators[0].fs.UsedSize() / 8)
		requirePause(true, c.validators[0])
		require.True(t, c.validators[0].HasEmergencySpace())
		c.validators[0].foreignSize.Store(c.validators[0].fs.UsedSize() / 4)
		requirePause(true, c.validators[0])
		require.False(t, c.validators[0].HasEmergencySpace())
		requirePause(false, others...)

		for _, peer := range c.validators[1:] {
			setLink(c.validators[0], peer, false)
		}
		c.validators[1].foreignSize.Store(c.validators[1].fs.UsedSize() / 8)
		requirePause(true, others...)

		c.startArchive(2)
		c.startArchive(3)
		requirePause(false, append(others, c.validators[1])...)
	})
}

// listPauses reports whether each validator, and a follower of the first, pauses while validators 2 and 3
// are low. It also requires that the pauses end once they have space.
func listPauses(t *testing.T, missingLinks ...[2]int) (pauses []bool) {
	runCluster(t, func(c *cluster) {
		for _, link := range missingLinks {
			setLink(c.validators[link[0]], c.validators[link[1]], false)
		}
		nodes := append([]*testNode{c.startNode(nodeinfo.RetentionBudget, "", 0, c.validators[0])}, c.validators...)
		for _, foreignSize := range []int64{c.validators[2].fs.UsedSize() / 8, 0} {
			c.validators[2].foreignSize.Store(foreignSize)
			c.validators[3].foreignSize.Store(foreignSize)
			time.Sleep(settlingTime)
			for index, n := range nodes {
				if reason := n.GetStorage().PauseReason; foreignSize > 0 {
					pauses = append(pauses, reason != "")
				} else {
					require.Empty(c.t, reason, "node %d", index)
				}
			}
		}
	})
	return pauses
}

func TestPaymentsPauseDespiteMissingLinks(t *testing.T) {
	for _, missingLinks := range [][][2]int{{{0, 3}}, {{0, 3}, {1, 2}}} {
		t.Run(fmt.Sprint(missingLinks), func(t *testing.T) {
			require.Equal(t, []bool{true, true, true, true, true}, listPauses(t, missingLinks...))
		})
	}
}

func TestOneValidatorCannotPausePaymentsWhileAnotherIsDown(t *testing.T) {
	runCluster(t, func(c *cluster) {
		healthy, faulty := c.validators[:2], c.validators[2]
		for _, n := range c.validators[:3] {
			setLink(n, c.validators[3], false)
		}
		for _, n := range healthy {
			faulty.links.Delete(n.key)
		}
		time.Sleep(settlingTime)
		for _, n := range healthy {
			n.HandleMessage(faulty.key, wire.StorageStatus{IsSpaceLow: true, PauseDistance: 1})
		}
		time.Sleep(settlingTime)
		for index, n := range healthy {
			require.Empty(c.t, n.GetStorage().PauseReason, "validator %d", index)
		}
	})
}

func TestOneValidatorCannotPausePaymentsOverAMissingLink(t *testing.T) {
	runCluster(t, func(c *cluster) {
		setLink(c.validators[0], c.validators[1], false)
		faulty := c.validators[3]
		for _, n := range c.validators[:3] {
			faulty.links.Delete(n.key)
		}
		time.Sleep(settlingTime)
		for _, n := range c.validators[:3] {
			n.HandleMessage(faulty.key, wire.StorageStatus{IsSpaceLow: true, PauseDistance: 1})
		}
		follower := c.startNode(nodeinfo.RetentionBudget, "", 0, c.validators[0])
		time.Sleep(settlingTime)
		for index, n := range append([]*testNode{follower}, c.validators[:3]...) {
			require.Empty(c.t, n.GetStorage().PauseReason, "node %d", index)
		}
	})
}

func TestStopWaitsForOnlyOnePrunedFile(t *testing.T) {
	runCluster(t, func(c *cluster) {
		ctx, cancel := context.WithCancel(c.ctx)
		defer cancel()
		n := c.validators[0]
		config, fileCount := n.config, len(n.log.ListExtents())
		config.Retention, config.RetainedBlocks = nodeinfo.RetentionFixed, 1
		config.Prune = func(belowHeight uint64, directory string) error {
			cancel()
			return n.log.Prune(belowHeight, directory)
		}
		retainer, err := NewRetainer(config)
		require.NoError(c.t, err)
		retainer.Run(ctx)
		require.Len(c.t, n.log.ListExtents(), fileCount-1)
	})
}

func TestSpaceFollowsTheVolume(t *testing.T) {
	const gigabyte = 1_000_000_000
	recommended := space{vfs.Volume{TotalSize: 1000 * gigabyte, AvailableSize: 400 * gigabyte}, 20 * gigabyte}
	require.EqualValues(t, 210*gigabyte, recommended.computeBudget())
	require.EqualValues(t, 42*gigabyte, recommended.computeReserve())
	require.False(t, space{vfs.Volume{TotalSize: 1000 * gigabyte, AvailableSize: gigabyte}, 0}.isLow(false), "a small log on a shared volume")
}

func TestSamplesFindEveryLostFile(t *testing.T) {
	for _, last := range []uint64{1000, 1005, 5095} {
		heights := sampleHeights(1000, last)
		require.Len(t, heights, wire.MaxSampledHeights)
		require.Equal(t, []uint64{1000, last}, []uint64{heights[0], heights[len(heights)-1]})
		for index, height := range heights[1:] {
			require.LessOrEqual(t, height-heights[index], (last-1000)/7+2)
		}
	}
}

func TestSpareSizeFollowsTheReserveOfEachVolume(t *testing.T) {
	runCluster(t, func(c *cluster) {
		const mebibyte, gibibyte = 1 << 20, 1 << 30
		require.EqualValues(t, 28*mebibyte, c.validators[0].ComputeSpareSize(vfs.Volume{TotalSize: 64 * mebibyte, AvailableSize: 32 * mebibyte}))
		require.EqualValues(t, 95*gibibyte, c.validators[0].ComputeSpareSize(vfs.Volume{Device: 1, TotalSize: 100 * gibibyte, AvailableSize: 100 * gibibyte}))
	})
}

func TestBurstCannotExhaustTheReserve(t *testing.T) {
	runCluster(t, func(c *cluster) {
		n, admittedSize := c.validators[0], int64(0)
		for n.ReservePayment(1) == "" {
			admittedSize += 1 + int64(paymentOverheadSize)
		}
		storage := n.GetStorage()
		require.Positive(t, admittedSize)
		require.Less(t, admittedSize*int64(len(c.validators)), storage.AvailableSize-storage.ReserveSize)
		time.Sleep(2 * tickInterval)
		require.Empty(t, n.ReservePayment(1))
	})
}
