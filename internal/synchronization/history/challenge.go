package history

import (
	cryptorand "crypto/rand"
	"crypto/sha256"
	"errors"
	"math/rand/v2"
	"sync"
	"time"

	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/internal/storage/blocklog"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
)

// challenge collects the operators whose archives show that they hold a range of blocks.
type challenge struct {
	message   wire.ArchiveChallenge
	expected  protocol.Hash
	createdAt time.Time
	// unarchived is the file that holds the blocks, or nil if they are in the log.
	unarchived *blocklog.PrunedFile
	// precedesLog keeps a challenge for the log from replacing this one.
	precedesLog bool
	// sentAt belongs to the goroutine that prunes.
	sentAt time.Time
	// provenOperators is a set of names.
	provenOperators sync.Map
}

// newChallenge covers the oldest of extents. It also covers the following ones up to the first that
// can be sampled, so that a damaged block file, or one without transactions, does not prevent pruning.
func newChallenge(log *blocklog.Log, extents []blocklog.Extent) (*challenge, error) {
	c := &challenge{message: wire.ArchiveChallenge{FirstHeight: extents[0].FirstHeight}, createdAt: time.Now()}
	_, _ = cryptorand.Read(c.message.Nonce[:]) // It never returns an error.
	err := errors.New("no block is held with its transactions")
	for _, extent := range extents {
		firstHeight := max(extent.FirstHeight, log.EarliestHeight())
		if firstHeight > extent.LastHeight {
			continue
		}
		c.message.LastHeight, c.message.SampledHeights = extent.LastHeight, sampleHeights(firstHeight, extent.LastHeight)
		if c.expected, _, err = computeDigest(log, c.message); err == nil {
			return c, nil
		}
	}
	return nil, err
}

// sampleHeights returns both ends of a range and a random height from each equal part of it. An archive's
// files start at other heights, so a lost one may overlap the range in only a few blocks at one end.
func sampleHeights(first, last uint64) []uint64 {
	const partCount = uint64(wire.MaxSampledHeights - 2)
	heights, blockCount := []uint64{first}, last-first+1
	for part := range partCount {
		heights = append(heights, first+(part*blockCount+rand.Uint64N(blockCount))/partCount)
	}
	return append(heights, last)
}

// computeDigest omits the certificates, which differ between nodes. It also returns the size that it hashed.
func computeDigest(log *blocklog.Log, message wire.ArchiveChallenge) (digest protocol.Hash, size int, err error) {
	hash := sha256.New()
	hash.Write(message.Nonce[:])
	var w codec.Writer
	for _, height := range message.SampledHeights {
		record, err := log.ReadRecord(height)
		if err != nil {
			return digest, size, err
		}
		w = w[:0]
		record.Header.EncodeTo(&w)
		record.Transactions.EncodeTo(&w)
		codec.WriteList(&w, record.Results)
		hash.Write(w)
		size += len(w)
	}
	return protocol.Hash(hash.Sum(nil)), size, nil
}

func (c *challenge) recordProof(proof wire.ArchiveProof) {
	if proof.Digest == c.expected {
		c.provenOperators.Store(proof.Archive.Operator, nil)
	}
}

func (c *challenge) countProvenOperators() (count int) {
	for range c.provenOperators.Range {
		count++
	}
	return count
}
