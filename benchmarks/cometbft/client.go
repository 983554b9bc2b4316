package main

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"iter"
	"log/slog"
	"net"
	"path/filepath"
	"sync"
	"time"

	"nerova.example/ledger/client"
	"nerova.example/ledger/internal/testnet/loadgen"
	"nerova.example/ledger/protocol"
)

const (
	redialDelay = 250 * time.Millisecond
	// signingLeadTime lets the load generator sign ahead of the schedule.
	signingLeadTime = time.Second
	// connectLeadTime is short because a client finishes before the validators. If the
	// next run's client connected at once, it would reach those of the previous run.
	connectLeadTime = 4 * time.Second
)

type outcomeHandler = func(*protocol.Receipt, error)

// loadClient connects the ledger's load generator to the submission servers.
// It trusts a node's answer, whereas the ledger's client verifies a receipt.
type loadClient struct {
	writers []*batchWriter
	// nodeIndexes and handlers are keyed by trace line.
	nodeIndexes, handlers sync.Map
	registerTimeout       sync.Once
}

func (b *benchmark) runClient(ctx context.Context, home string) (*loadgen.Statistics, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	validators := listValidators(b.fleet.Machines)
	trace, err := loadgen.GenerateTrace(b.buildWorkload(len(validators)))
	if err != nil {
		return nil, err
	}
	c := &loadClient{writers: make([]*batchWriter, len(validators))}
	time.Sleep(time.Until(b.fleet.StartTime.Add(-connectLeadTime)))
	var dialers sync.WaitGroup
	for index, validator := range validators {
		dialers.Go(func() {
			if err := c.connectNode(ctx, index, b.formatAddress(validator.Host, index, clientPortOffset), b.fleet.StartTime.Add(-signingLeadTime)); err != nil {
				slog.Error("validator is unreachable; its transactions will be unanswered", "validator", index, "error", err)
			}
		})
	}
	dialers.Wait()
	isSelected := b.fleet.SelectLines(len(validators))
	result, err := loadgen.Run(ctx, loadgen.Config{
		Trace: trace, Client: c, NodeCount: len(validators), StartTime: b.fleet.StartTime,
		HistoryPath: filepath.Join(home, "history.jsonl"), DrainTimeout: b.DrainTimeout,
		// The options of SubmitAsync are opaque, so each line's node is recorded here.
		IsSelected: func(line uint64, node int) bool {
			if !isSelected(line, node) {
				return false
			}
			c.nodeIndexes.Store(line, node)
			return true
		},
	})
	if err != nil {
		return nil, err
	}
	return result.Statistics, nil
}

func (p *parameters) buildWorkload(nodeCount int) loadgen.Workload {
	workload := loadgen.Workload{
		Seed: p.Seed, NodeCount: nodeCount, AccountSkew: p.AccountSkew, NodeSkew: p.NodeSkew,
		Header: loadgen.TraceHeader{Accounts: p.AccountCount, Assets: 1, InitialBalance: protocol.NewAmount(openingBalance)},
	}
	for index, rate := range p.Rates {
		workload.Phases = append(workload.Phases, loadgen.Phase{Name: fmt.Sprintf("step-%d", index+1), DurationMs: p.StepDuration.Milliseconds(), Rate: rate})
	}
	return workload
}

func (c *loadClient) connectNode(ctx context.Context, index int, address string, deadline time.Time) error {
	dialer := net.Dialer{Deadline: deadline}
	for {
		connection, err := dialer.DialContext(ctx, "tcp", address)
		if err == nil {
			c.writers[index] = startBatchWriter(ctx, connection)
			go func() {
				if err := c.readOutcomes(bufio.NewReader(connection)); ctx.Err() == nil {
					slog.Error("connection ended; its transactions will be unanswered", "validator", index, "error", err)
				}
			}()
			return nil
		}
		if ctx.Err() != nil || time.Until(deadline) < redialDelay {
			return err
		}
		time.Sleep(redialDelay)
	}
}

func (c *loadClient) readOutcomes(reader io.Reader) error {
	var message [outcomeBytes]byte
	success := &protocol.Receipt{Block: &protocol.CertifiedHeader{}}
	failure := &protocol.Receipt{Block: success.Block, Result: protocol.Result{Code: protocol.ResultInsufficientFunds}}
	for {
		if _, err := io.ReadFull(reader, message[:]); err != nil {
			return err
		}
		switch line, code := binary.BigEndian.Uint64(message[:]), outcomeCode(message[8]); code {
		case codeSucceeded:
			c.completeLine(line, success, nil)
		case codeInsufficientFunds:
			c.completeLine(line, failure, nil)
		case codeNotAdmitted:
			c.completeLine(line, nil, protocol.NewRefusal(protocol.RefusalOverloaded, "the mempool refused the transaction"))
		default:
			c.completeLine(line, nil, fmt.Errorf("unexpected outcome code %d", code))
		}
	}
}

func (c *loadClient) completeLine(line uint64, receipt *protocol.Receipt, err error) {
	if handler, isFound := c.handlers.LoadAndDelete(line); isFound {
		handler.(outcomeHandler)(receipt, err)
	}
}

// SubmitAsync relies on the load generator passing the same ctx for every line.
func (c *loadClient) SubmitAsync(ctx context.Context, transaction *protocol.Transaction, done outcomeHandler, _ ...client.Option) {
	c.registerTimeout.Do(func() {
		context.AfterFunc(ctx, func() {
			for line := range c.handlers.Range {
				c.completeLine(line.(uint64), nil, ctx.Err())
			}
		})
	})
	line, encoded := transaction.Nonce(), transaction.Bytes()
	nodeIndex, _ := c.nodeIndexes.LoadAndDelete(line)
	c.handlers.Store(line, done)
	switch writer := c.writers[nodeIndex.(int)]; {
	case ctx.Err() != nil:
		c.completeLine(line, nil, ctx.Err())
	case writer == nil:
		c.completeLine(line, nil, net.ErrClosed)
	default:
		writer.enqueueMessage([]byte{byte(len(encoded))}, encoded)
	}
}

// StreamBlocks yields nothing: CometBFT is spared the load generator's background reads.
func (*loadClient) StreamBlocks(context.Context, client.BlockRange, ...client.Option) iter.Seq2[*client.Block, error] {
	return func(func(*client.Block, error) bool) {}
}

func (*loadClient) GetBalance(context.Context, protocol.Address, protocol.AssetID, ...client.Option) (*client.Balance, error) {
	return nil, errors.ErrUnsupported
}
