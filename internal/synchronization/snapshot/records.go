package snapshot

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"sync"

	"nerova.example/ledger/internal/platform/periodic"
	"nerova.example/ledger/internal/storage/blocklog"
	"nerova.example/ledger/internal/synchronization/catchup"
	"nerova.example/ledger/protocol"
)

const (
	// maxRecordsInFlight bounds the records that are requested or buffered.
	maxRecordsInFlight = 8
	// windowSearchStep is the stride, in heights, of the search for the start of
	// the replay-protection window.
	windowSearchStep = 64
)

// downloadRecords extends the log to target. It stores whole blocks if the gap is
// short or skipping is forbidden; they need no execution, because the headers
// commit to their results. Otherwise it stores only what replay protection needs.
func (c *Client) downloadRecords(ctx context.Context, target protocol.CertifiedHeader) error {
	c.progress.beginStage(StageBlocks)
	log, settings := c.config.Log, c.settings
	if target.Header.Height <= log.Height() {
		return c.compareWithLog(target)
	}
	if !settings.AllowSnapshots || target.Header.Height-log.Height() < settings.MinSnapshotGap {
		if err := c.appendBlocks(ctx, target); !settings.CanSkipBlocksAfter(log.Height()) || !errors.Is(err, ErrNoSource) {
			return err
		}
	}
	firstHeight, err := c.findWindowStart(ctx, target.Header)
	if err != nil {
		return err
	}
	history := c.lastQuery.Load().history
	if err := RecordSkippedCertificates(history, c.config.Signer, c.config.PublicKey, log.Height()+1, firstHeight-1); err != nil {
		return err
	}
	return log.InstallSnapshot(history.ListTransitions(), c.streamRecords(ctx, firstHeight, target, false))
}

// ExtendLog appends the blocks up to height, for a log that has lost its end. It leaves the state alone.
func (c *Client) ExtendLog(ctx context.Context, height uint64) error {
	c.progress.beginStage(StageBlocks)
	for {
		_, err := c.FetchHistory(ctx, c.localHistory)
		if err == nil {
			break
		} else if errors.Is(err, ErrNoAnswer) {
			// The peers that hold the blocks may be waiting for this node's state.
			if err = c.appendFromRecoveringPeers(ctx, height); !errors.Is(err, ErrNoSource) {
				return err
			}
			err = periodic.Sleep(ctx, selectionInterval)
		}
		if err != nil {
			return err
		}
	}
	target, err := c.fetchOfferedRecord(ctx, height, false)
	if err != nil {
		return err
	}
	return c.appendBlocks(ctx, target.CertifiedHeader)
}

// appendFromRecoveringPeers extends the log to height. Such peers send no transitions,
// so it fetches one record at a time, and takes each transition from its record.
func (c *Client) appendFromRecoveringPeers(ctx context.Context, height uint64) error {
	for log := c.config.Log; log.Height() < height; {
		record, err := c.FetchRecord(ctx, log.Height()+1, true)
		if err != nil {
			return err
		}
		if err := c.checkRecord(record, nil, record.CertifiedHeader); err != nil {
			return err
		}
		if err := log.Append(record); err != nil {
			return err
		}
		if record.Header.IsTransition() {
			history := c.localHistory.InsertTrusted(protocol.Checkpoint{CertifiedHeader: record.CertifiedHeader, NextValidators: record.NextValidators})
			if _, err := c.FetchHistory(ctx, history); err != nil && !errors.Is(err, ErrNoAnswer) {
				return err
			}
		}
	}
	return nil
}

func (c *Client) compareWithLog(target protocol.CertifiedHeader) error {
	local, err := c.readLocalHeader(target.Header.Height)
	if err == nil && !isSameBlock(local.Header, target.Header) {
		return &catchup.ConflictError{First: local, Second: target}
	}
	return err
}

func (c *Client) readLocalHeader(height uint64) (protocol.CertifiedHeader, error) {
	if height == 0 {
		return c.config.Genesis.CertifiedHeader, nil
	}
	return c.config.Log.ReadHeader(height)
}

func (c *Client) appendBlocks(ctx context.Context, target protocol.CertifiedHeader) error {
	for record, err := range c.streamRecords(ctx, c.config.Log.Height()+1, target, true) {
		if err != nil {
			return err
		}
		if err := c.config.Log.Append(record); err != nil {
			return err
		}
	}
	return nil
}

// findWindowStart returns the first height after the log, or a later one that is
// at least protocol.MaxValidityMs older than target.
func (c *Client) findWindowStart(ctx context.Context, target protocol.Header) (uint64, error) {
	nextHeight, height := c.config.Log.Height()+1, target.Height
	for step := uint64(windowSearchStep); height > nextHeight; {
		step = min(step, height-nextHeight)
		record, err := c.fetchOfferedRecord(ctx, height-step, false)
		switch {
		case errors.Is(err, ErrNoSource) && step > 1:
			step /= 2 // The sources may hold nothing before the exact start.
		case err != nil || record.Header.TimeMs+protocol.MaxValidityMs <= target.TimeMs:
			return height - step, err
		default:
			height -= step
		}
	}
	return height, nil
}

type recordOutcome struct {
	record *blocklog.Record
	err    error
}

// streamRecords yields the verified records from firstHeight to target, in order.
// An error ends the sequence.
func (c *Client) streamRecords(
	ctx context.Context, firstHeight uint64, target protocol.CertifiedHeader, includesTransactions bool,
) iter.Seq2[*blocklog.Record, error] {
	return func(yield func(*blocklog.Record, error) bool) {
		var workers sync.WaitGroup
		defer workers.Wait()
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		lastHeight, canSkipBlocks := target.Header.Height, c.settings.CanSkipBlocksAfter(firstHeight-1)
		var pending []chan recordOutcome
		var parent *protocol.CertifiedHeader
		for height := firstHeight; height <= lastHeight; height++ {
			for next := height + uint64(len(pending)); next <= lastHeight && len(pending) < maxRecordsInFlight; next++ {
				outcome := make(chan recordOutcome, 1)
				pending = append(pending, outcome)
				workers.Go(func() {
					record, err := c.fetchOfferedRecord(ctx, next, includesTransactions)
					if errors.Is(err, ErrNoSource) && includesTransactions && !canSkipBlocks {
						record, err = c.fetchPrunedRecord(ctx, next)
					}
					outcome <- recordOutcome{record, err}
				})
			}
			outcome := <-pending[0]
			if pending = pending[1:]; outcome.err == nil {
				outcome.err = c.checkRecord(outcome.record, parent, target)
			}
			if !yield(outcome.record, outcome.err) || outcome.err != nil {
				return
			}
			parent = new(outcome.record.CertifiedHeader)
			c.progress.recordProgress(float64(height-firstHeight+1)/float64(lastHeight-firstHeight+1),
				outcome.record.Transactions.ComputeSize()+len(outcome.record.Results)*protocol.ResultSize)
		}
	}
}

// checkRecord checks that a verified record is in one chain with the log, its
// parent if known, and target.
func (c *Client) checkRecord(record *blocklog.Record, parent *protocol.CertifiedHeader, target protocol.CertifiedHeader) error {
	header := record.Header
	if parent == nil && header.Height == c.config.Log.Height()+1 {
		local, err := c.readLocalHeader(header.Height - 1)
		if err != nil {
			return err
		}
		parent = &local
	}
	if parent != nil && header.ParentHash != parent.Header.ComputeHash() {
		return &catchup.ConflictError{First: *parent, Second: record.CertifiedHeader}
	}
	if header.Height == target.Header.Height && !isSameBlock(header, target.Header) {
		return &catchup.ConflictError{First: target, Second: record.CertifiedHeader}
	}
	return CheckOwnVote(c.lastQuery.Load().history, c.config.Signer, c.config.PublicKey, record.CertifiedHeader)
}

// VerifyRecord checks the certificate of record, and its contents against its header.
func VerifyRecord(transitions protocol.TransitionChain, record *blocklog.Record, hasTransactions bool) error {
	header := record.Header
	if err := transitions.VerifyHeader(record.CertifiedHeader); err != nil {
		return err
	}
	if hasTransactions && !(&protocol.Block{Header: header, Transactions: record.Transactions}).HasMatchingPayload() {
		return fmt.Errorf("transactions of height %d do not match the header", header.Height)
	}
	if len(record.Results) != int(header.TransactionCount) || protocol.NewReceiptsTree(record.Results).Root() != header.ReceiptsRoot {
		return fmt.Errorf("results of height %d do not match the header", header.Height)
	}
	if header.IsTransition() {
		return protocol.Checkpoint{CertifiedHeader: record.CertifiedHeader, NextValidators: record.NextValidators}.Validate()
	}
	return nil
}
