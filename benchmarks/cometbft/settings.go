package main

import (
	"time"

	"github.com/cometbft/cometbft/config"
	"github.com/spf13/pflag"
)

// settings holds the tuning of CometBFT. README.md gives the reason for each default.
type settings struct {
	CommitTimeout, ProposeTimeout, GossipSleep, FlushThrottle, ReapInterval time.Duration
	PacketBytes, PeerCount, MempoolFanout, MempoolSize, GCPercent           int
	SendRate, ReceiveRate, BlockBytes, MemoryLimitBytes                     int64
	Topology, Indexer, Database, MempoolType                                string
	HasRecheck, UsesLibp2p                                                  bool
}

func (s *settings) addFlags(flags *pflag.FlagSet) {
	flags.DurationVar(&s.CommitTimeout, "commit-timeout", 0, "delay between a commit and the next height")
	flags.DurationVar(&s.ProposeTimeout, "propose-timeout", 5*time.Second, "longest wait for a proposal")
	flags.DurationVar(&s.GossipSleep, "gossip-sleep", 10*time.Millisecond, "polling interval of an idle gossip routine")
	flags.DurationVar(&s.FlushThrottle, "flush-throttle", 10*time.Millisecond, "time for which a peer connection buffers messages")
	flags.IntVar(&s.PacketBytes, "packet-bytes", 70_000, "maximum payload of a peer packet")
	flags.Int64Var(&s.SendRate, "send-rate", 1<<30, "bytes per second to one peer")
	flags.Int64Var(&s.ReceiveRate, "receive-rate", 1<<30, "bytes per second from one peer")
	flags.StringVar(&s.Topology, "topology", topologyRegional, "regional (--peers in the region, and one in each other region) or flat")
	flags.IntVar(&s.PeerCount, "peers", 4, "even number of peers in the region, or in total with the flat topology")
	flags.BoolVar(&s.UsesLibp2p, "libp2p", false, "use the experimental QUIC transport, which ignores the packet, rate and flush settings")
	flags.StringVar(&s.MempoolType, "mempool", config.MempoolTypeApp, "app (gossips batches) or flood (gossips single transactions)")
	flags.DurationVar(&s.ReapInterval, "reap-interval", 50*time.Millisecond, "interval between the batches of the app mempool")
	flags.IntVar(&s.MempoolFanout, "mempool-fanout", 2, "children per node of the transaction gossip tree; 0 floods all peers")
	flags.IntVar(&s.MempoolSize, "mempool-size", 200_000, "maximum number of pending transactions")
	flags.BoolVar(&s.HasRecheck, "recheck", false, "check pending transactions again after each block")
	flags.StringVar(&s.Indexer, "indexer", "null", "transaction indexer: null or kv")
	flags.StringVar(&s.Database, "database", "memdb", "block store: memdb or goleveldb")
	flags.Int64Var(&s.BlockBytes, "block-bytes", 4<<20, "maximum size of a block")
	flags.IntVar(&s.GCPercent, "gc-percent", 400, "heap growth between garbage collections")
	flags.Int64Var(&s.MemoryLimitBytes, "memory-limit-bytes", 6<<30, "soft memory limit of the process")
}

func (s *settings) buildConfig(home string) *config.Config {
	c := config.DefaultConfig().SetRoot(home)
	c.DBBackend, c.TxIndex.Indexer, c.Storage.DiscardABCIResponses = s.Database, s.Indexer, true
	c.RPC.ListenAddress = ""
	c.Consensus.TimeoutCommit, c.Consensus.TimeoutPropose = s.CommitTimeout, s.ProposeTimeout
	c.Consensus.PeerGossipSleepDuration = s.GossipSleep
	c.P2P.FlushThrottleTimeout, c.P2P.MaxPacketMsgPayloadSize = s.FlushThrottle, s.PacketBytes
	c.P2P.SendRate, c.P2P.RecvRate = s.SendRate, s.ReceiveRate
	c.P2P.PexReactor, c.P2P.AddrBookStrict, c.P2P.AllowDuplicateIP = false, false, true
	c.Mempool.Recheck, c.Mempool.Size, c.Mempool.CacheSize = s.HasRecheck, s.MempoolSize, 2*s.MempoolSize
	c.Mempool.MaxTxBytes, c.Mempool.MaxTxsBytes = maxTransactionBytes, int64(s.MempoolSize)*maxTransactionBytes
	c.Mempool.Type, c.Mempool.ReapInterval, c.Mempool.SeenCacheSize = s.MempoolType, s.ReapInterval, 2*s.MempoolSize
	c.Mempool.MaxBatchBytes, c.P2P.LibP2PConfig.Enabled = 256<<10, s.UsesLibp2p
	if s.MempoolFanout > 0 {
		// The tree's links are unconditional peers, which these limits exempt. 0 would mean no limit.
		c.Mempool.ExperimentalMaxGossipConnectionsToPersistentPeers = 1
		c.Mempool.ExperimentalMaxGossipConnectionsToNonPersistentPeers = 1
	}
	return c
}
