package client

import (
	"context"
	"fmt"
	"slices"
	"time"

	"nerova.example/ledger/protocol"
)

// A header proves that a transaction can no longer commit. That it never did is proved
// only by its absence from every block whose time is in its validity window.

// expiryScan is one pass over the blocks in which any of its transactions can have executed.
type expiryScan struct {
	// receipts has a key for each transaction. The value is nil until a block contains it.
	receipts map[protocol.TransactionID]*protocol.Receipt
	// No transaction executed at or below afterHeight.
	afterHeight              uint64
	minExpiryMs, maxExpiryMs uint64
}

// startExpiryProof queues s for a scan. One scan runs at a time, for all submissions of similar expiry.
func (d *dispatcher) startExpiryProof(s *submission) {
	s.awaitsExpiryProof = true
	if d.expiryQueue = append(d.expiryQueue, s); !d.isProvingExpiries {
		d.isProvingExpiries = true
		go d.proveExpiries()
	}
}

func (d *dispatcher) proveExpiries() {
	for {
		scan, submissions := d.takeExpiryScan()
		if len(submissions) == 0 {
			return
		}
		err := d.runExpiryScan(scan)
		d.mutex.Lock()
		for _, s := range submissions {
			switch receipt := scan.receipts[s.id]; {
			case receipt != nil:
				d.finishSubmission(s, receipt, nil)
			case err != nil:
				d.finishSubmission(s, nil, s.newUnprovenExpiryError(err.Error()))
			default:
				d.finishWithProvenRefusal(s, s.explainExpiry())
			}
		}
		d.unlock()
	}
}

func (s *submission) newUnprovenExpiryError(reason string) error {
	description := fmt.Sprintf("%v; read the blocks of its validity window: %s", s.explainExpiry(), reason)
	return &InconclusiveRefusalError{Code: protocol.RefusalExpired, description: description}
}

// takeExpiryScan dequeues the first submission and those whose validity windows overlap its own.
func (d *dispatcher) takeExpiryScan() (scan expiryScan, submissions []*submission) {
	d.mutex.Lock()
	defer d.unlock()
	queue := slices.DeleteFunc(d.expiryQueue, func(s *submission) bool { return s.group == nil })
	if d.expiryQueue, d.isProvingExpiries = nil, len(queue) > 0; len(queue) == 0 {
		return scan, nil
	}
	firstExpiryMs := queue[0].id.ExpiryMs()
	scan = expiryScan{map[protocol.TransactionID]*protocol.Receipt{}, queue[0].startHeight, firstExpiryMs, firstExpiryMs}
	for _, s := range queue {
		expiryMs := s.id.ExpiryMs()
		if max(expiryMs, firstExpiryMs)-min(expiryMs, firstExpiryMs) > protocol.MaxValidityMs {
			d.expiryQueue = append(d.expiryQueue, s)
			continue
		}
		submissions, scan.receipts[s.id] = append(submissions, s), nil
		scan.minExpiryMs, scan.maxExpiryMs = min(scan.minExpiryMs, expiryMs), max(scan.maxExpiryMs, expiryMs)
		if scan.afterHeight = min(scan.afterHeight, s.startHeight); !s.options.isFirstSubmission {
			scan.afterHeight = 0
		}
	}
	return scan, submissions
}

// expiryScanTimeout bounds a scan, so that a slow node cannot block the later ones.
const expiryScanTimeout = time.Minute

// runExpiryScan fills scan.receipts. It requires a verified header after scan.maxExpiryMs.
func (c *Client) runExpiryScan(scan expiryScan) error {
	ctx, cancel := context.WithTimeout(c.ctx, expiryScanTimeout)
	defer cancel()
	latestHeight := c.GetVerifiedHeight()
	startMs := scan.minExpiryMs - min(scan.minExpiryMs, protocol.MaxValidityMs)
	firstHeight, err := c.findFirstHeight(ctx, startMs, min(scan.afterHeight+1, latestHeight), latestHeight)
	if err != nil {
		return err
	}
	for block, err := range c.StreamBlocks(ctx, BlockRange{From: firstHeight, To: latestHeight}) {
		if err != nil || block.Header.TimeMs > scan.maxExpiryMs {
			return err
		}
		for index, result := range block.Results {
			if _, isRequested := scan.receipts[result.ID]; isRequested {
				scan.receipts[result.ID] = block.BuildReceipt(index)
			}
		}
	}
	return fmt.Errorf("no block up to height %d has a time after %d", latestHeight, scan.maxExpiryMs)
}

// findFirstHeight returns the first height from low to high whose time is at least timeMs, or else high.
func (c *Client) findFirstHeight(ctx context.Context, timeMs, low, high uint64) (uint64, error) {
	var prunedError error // set if the time of height low-1 is unknown
	for low < high {
		middle := low + (high-low)/2
		for block, err := range c.StreamBlocks(ctx, BlockRange{From: middle, To: middle, HeadersOnly: true}) {
			switch {
			case err != nil && !hasRefusalCode(err, protocol.RefusalPruned):
				return 0, err
			case err != nil || block.Header.TimeMs < timeMs:
				low, prunedError = middle+1, err
			default:
				high = middle
			}
		}
	}
	return low, prunedError
}
