package loadgen

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"time"

	"nerova.example/ledger/client"
	"nerova.example/ledger/protocol"
)

const (
	// streamCount streams make it likely that one is on a healthy node, so that
	// commits are observed promptly even without load.
	streamCount = 3
	// streamRotationInterval is how long a stream stays on one node.
	streamRotationInterval = 3 * time.Second
	balanceReadTimeout     = time.Second
	readIntervalMs         = 200
)

// BlockRead is one block that a stream delivered.
type BlockRead struct {
	AtMs   int64         `json:"at_ms"`
	Height uint64        `json:"height"`
	Hash   protocol.Hash `json:"hash"`
}

// BalanceRead is a proven balance of asset 0, with the block that proves it.
type BalanceRead struct {
	BlockRead
	Account uint64          `json:"account"`
	Amount  protocol.Amount `json:"amount"`
	// MinHeight is the highest height that the client had returned before the read began.
	MinHeight uint64 `json:"min_height"`
}

// Reads records what the background readers received.
type Reads struct {
	// Streams each start at height 1 and continue across nodes.
	Streams  [][]BlockRead `json:"streams"`
	Balances []BalanceRead `json:"balances"`
	// Conflict is the client's error if it verified two blocks of one height.
	Conflict string `json:"conflict,omitempty"`
}

// ListProbedAccounts returns the accounts whose balances are read, from busy to
// rarely used. The list is fixed so that the checker keeps only their past balances.
func ListProbedAccounts() []uint64 {
	return []uint64{0, 1, 2, 3, 5, 8, 20, 50, 100, 1000, 10_000, 1_000_000}
}

func (r *runner) startReaders(ctx context.Context) (stopReaders func() Reads) {
	ctx, cancel := context.WithCancel(ctx)
	reads := Reads{Streams: make([][]BlockRead, streamCount)}
	var conflicts [streamCount]string
	var readers sync.WaitGroup
	for index := range reads.Streams {
		readers.Go(func() { reads.Streams[index], conflicts[index] = r.followBlocks(ctx) })
	}
	if r.ReadsBalances {
		readers.Go(func() { reads.Balances = r.readBalances(ctx) })
	}
	return func() Reads {
		cancel()
		readers.Wait()
		reads.Conflict = cmp.Or(conflicts[:]...)
		return reads
	}
}

// followBlocks retries every error but a conflict: nodes are expected to fail during a run.
func (r *runner) followBlocks(ctx context.Context) (reads []BlockRead, conflict string) {
	blocks := client.BlockRange{From: 1, HeadersOnly: true}
	for ctx.Err() == nil && conflict == "" {
		retryMs := r.readClockMs() + readIntervalMs
		streamContext, cancel := context.WithTimeout(ctx, streamRotationInterval)
		for block, err := range r.Client.StreamBlocks(streamContext, blocks, client.WithEndpoint(rand.IntN(r.NodeCount))) {
			if errors.Is(err, client.ErrConflictingCertificates) {
				conflict = err.Error()
			}
			if err != nil {
				break
			}
			reads = append(reads, r.recordBlock(block.Header))
			blocks.From = block.Header.Height + 1
		}
		cancel()
		r.waitUntil(ctx, retryMs)
	}
	return reads, conflict
}

func (r *runner) readBalances(ctx context.Context) (reads []BalanceRead) {
	accounts := ListProbedAccounts()
	for ctx.Err() == nil {
		account, minHeight := accounts[len(reads)%len(accounts)], r.returnedHeight.Load()
		readContext, cancel := context.WithTimeout(ctx, balanceReadTimeout)
		balance, err := r.Client.GetBalance(readContext, DeriveKey(account).PublicKey().Address(), 0, client.WithEndpoint(rand.IntN(r.NodeCount)))
		cancel()
		if err == nil {
			reads = append(reads, BalanceRead{BlockRead: r.recordBlock(balance.Block.Header), Account: account, Amount: balance.Amount, MinHeight: minHeight})
		}
		r.waitUntil(ctx, r.readClockMs()+readIntervalMs)
	}
	return reads
}

func (r *runner) recordBlock(header protocol.Header) BlockRead {
	r.raiseReturnedHeight(header.Height)
	return BlockRead{AtMs: r.readClockMs(), Height: header.Height, Hash: header.ComputeHash()}
}
