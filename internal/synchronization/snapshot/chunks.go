package snapshot

import (
	"context"
	"fmt"
	"sync"
	"time"

	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/internal/storage/state"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/trie"
)

// maxChunksInFlight bounds the memory of a download to 96 MiB. With the smallest
// usual chunks, 1 MB, it sustains 160 MB/s at a round trip of 200 ms.
const maxChunksInFlight = 32

// chunkDownload fills the importer for one target.
type chunkDownload struct {
	*Client
	height uint64
	root   protocol.Hash
	// importerMutex guards the importer and receivedSize.
	importerMutex sync.Mutex
	receivedSize  int
}

type chunkOutcome struct {
	prefix trie.Prefix
	err    error
}

func (c *Client) downloadState(ctx context.Context, target protocol.Header) (err error) {
	if c.importer == nil {
		c.progress.beginStage(StageLocalState)
		if c.importer, err = state.OpenImporterWithProgress(c.config.FS, c.config.StateDirectory, state.Options{}, func(fraction float64) error {
			c.progress.recordProgress(fraction, 0)
			return context.Cause(ctx)
		}); err != nil {
			return err
		}
	}
	c.progress.beginStage(StageState)
	if hash := target.ComputeHash(); hash != c.targetHash {
		c.targetHash = hash
		c.importer.SetTarget(target.Height, target.StateRoot)
	}
	download, startedAt := chunkDownload{Client: c, height: target.Height, root: target.StateRoot}, time.Now()
	if err := download.fetchMissing(ctx); err != nil {
		return err
	}
	c.logger.Info("downloaded the state", "height", target.Height, "size", download.receivedSize, "seconds", time.Since(startedAt).Seconds())
	return nil
}

func (d *chunkDownload) fetchMissing(ctx context.Context) error {
	var workers sync.WaitGroup
	defer workers.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	isInFlight, outcomes := map[trie.Prefix]bool{}, make(chan chunkOutcome, maxChunksInFlight)
	for {
		d.importerMutex.Lock()
		missing := d.importer.ListMissing(maxChunksInFlight)
		d.importerMutex.Unlock()
		if len(missing) == 0 {
			return nil
		}
		for _, prefix := range missing {
			if !isInFlight[prefix] && len(isInFlight) < maxChunksInFlight {
				isInFlight[prefix] = true
				workers.Go(func() { outcomes <- chunkOutcome{prefix, d.fetchChunk(ctx, prefix)} })
			}
		}
		for range max(len(outcomes), 1) {
			outcome := <-outcomes
			if outcome.err != nil {
				return outcome.err
			}
			delete(isInFlight, outcome.prefix)
		}
	}
}

func (d *chunkDownload) fetchChunk(ctx context.Context, prefix trie.Prefix) error {
	d.importerMutex.Lock()
	known, err := d.importer.ListLeaves(prefix, wire.MaxKnownLeaves)
	d.importerMutex.Unlock()
	if err != nil {
		return err
	}
	return fetch[wire.Chunk]{
		isSource: func(key protocol.PublicKey) bool { return d.lastQuery.Load().hasSnapshot(key, d.height) },
		buildRequest: func(id wire.RequestID) wire.Message {
			return wire.ChunkRequest{RequestID: id, Height: d.height, Prefix: prefix, Known: known}
		},
		accept: func(reply wire.Chunk) error { return d.addChunk(prefix, known, reply) },
	}.run(ctx, &d.peerSet)
}

func (d *chunkDownload) addChunk(requested trie.Prefix, known []trie.KnownLeaf, reply wire.Chunk) error {
	chunk := reply.Chunk
	// Any other valid chunk would be accepted without progress.
	if chunk.Prefix.Bits != requested.Bits || chunk.Prefix.Depth < requested.Depth {
		return fmt.Errorf("%w: chunk has prefix %s, expected the start of %s", errInvalidReply, chunk.Prefix, requested)
	}
	var omitted []trie.KnownLeaf
	for index, leaf := range known {
		if reply.Omitted.Contains(index) {
			omitted = append(omitted, leaf)
		}
	}
	subtrees, err := chunk.VerifyPartial(d.root, omitted)
	if err != nil {
		return fmt.Errorf("%w: %w", errInvalidReply, err)
	}
	d.importerMutex.Lock()
	defer d.importerMutex.Unlock()
	if err := d.importer.AddVerifiedChunk(chunk, subtrees); err != nil {
		return err
	}
	d.receivedSize += len(chunk.Entries)
	d.progress.recordProgress(d.importer.GetProgress(), len(chunk.Entries))
	return nil
}
