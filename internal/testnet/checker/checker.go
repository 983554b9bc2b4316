// Package checker decides whether a run kept the ledger's promises.
//
// SummarizeNode reads one node's disk, a Checker compares one client machine's
// history with the chain, and EvaluateRun combines their summaries. Only summaries,
// which are small, need to leave their machine.
package checker

import (
	"cmp"
	"fmt"
	"iter"
	"math"
	"slices"
	"strings"
	"sync"
	"time"

	"nerova.example/ledger/internal/ledger/genesis"
	"nerova.example/ledger/internal/ledger/sigverify"
	"nerova.example/ledger/internal/storage/blocklog"
	"nerova.example/ledger/internal/testnet/checker/model"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/hold"
	"nerova.example/ledger/protocol/payment"
	"nerova.example/ledger/protocol/record"
	"nerova.example/ledger/protocol/trie"
)

// Config describes one client machine's part of the check.
type Config struct {
	Genesis *genesis.Document
	// StartTime is zero on the trace clock.
	StartTime time.Time
	// BalancesPath, the entry file of the opening balances, enables the ledger
	// model. One machine must set it: the one that recorded balance reads.
	BalancesPath string
	// FillerBalances, if set, are further opening balances that no transaction uses.
	FillerBalances iter.Seq2[trie.Entry, error]
	// InitialHeight was committed before the run. No history lists the transactions
	// up to it; every other check applies to them.
	InitialHeight uint64
	// ExternalIDPrefix, if set, begins the payment IDs of another program, such as a gateway. No history
	// lists the transactions that pay, cancel or end a hold under them; every other check applies to them.
	ExternalIDPrefix string
	// LastLine, if set, is that of the trace. It tells the trace's nonces from the SDK's random ones more surely.
	LastLine uint64
	// This machine verifies the transaction signatures of the heights that equal
	// ShardIndex modulo ShardCount. A ShardCount of 0 means 1.
	ShardIndex, ShardCount int
}

// BlockSummary is what one Checker found out about one block.
type BlockSummary struct {
	HeaderSummary
	// ClientCount counts the transactions other than validators' signals, prunes and
	// governance, and SentCount those of them that this machine's history lists.
	ClientCount uint32 `json:"client_count,omitempty"`
	SentCount   uint32 `json:"sent_count,omitempty"`
	// AuxiliaryCount counts those of them that the SDK sent beside its payments, such as cancels of old keys.
	AuxiliaryCount uint32 `json:"auxiliary_count,omitempty"`
	// ObservedMs is when a client first saw the block, on the trace clock.
	ObservedMs            *int64 `json:"observed_ms,omitempty"`
	HasVerifiedSignatures bool   `json:"has_verified_signatures,omitempty"`
	// NextValidators is set at least if the block changes the validator set.
	NextValidators *protocol.ValidatorSet `json:"next_validators,omitempty"`
}

// HistorySummary is the result of a Checker.
type HistorySummary struct {
	Violations Violations `json:"violations"`
	// ShardCount is the number of histories in the run.
	ShardCount int `json:"shard_count"`
	// UnreadBlocks is indexed by height. It is empty if the Checker read every block that a client saw.
	UnreadBlocks map[uint64]*UnreadBlock `json:"unread_blocks,omitempty"`
	// Blocks and ModelDigests are indexed by height. ModelDigests is empty without the model.
	Blocks       []BlockSummary `json:"blocks"`
	ModelDigests []model.Digest `json:"model_digests,omitempty"`
	LineCount    uint64         `json:"line_count"`
	ReadCount    uint64         `json:"read_count"`
	// PaidLines holds each HistoryRecord.PaymentLine that a line of this machine paid.
	PaidLines lineSet    `json:"paid_lines,omitempty"`
	Holds     HoldCounts `json:"holds,omitzero"`
}

// Checker takes the chain block by block, then the history. It retains no
// transactions, and is not safe for concurrent use.
type Checker struct {
	config     Config
	summary    HistorySummary
	headers    *headerVerifier
	signatures *sigverify.Verifier
	executions executionIndex
	readiness  *readinessTally
	holds      holdTracker
	// repeatedCalls holds the calls of PayOnce that share an ID, by HistoryRecord.PaymentLine.
	repeatedCalls map[uint64][]paymentCall
	// replay is nil without the model.
	replay *modelReplay
}

// NewChecker returns a Checker at height 0.
func NewChecker(config Config) (*Checker, error) {
	config.ShardCount = max(config.ShardCount, 1)
	if config.ShardIndex < 0 || config.ShardIndex >= config.ShardCount {
		return nil, fmt.Errorf("shard index is %d, expected 0 to %d", config.ShardIndex, config.ShardCount-1)
	}
	checkpoint := config.Genesis.Checkpoint()
	c := &Checker{
		config: config, signatures: sigverify.New(), executions: newExecutionIndex(cmp.Or(config.LastLine, math.MaxUint32)),
		readiness: newReadinessTally(config.Genesis.Version, config.Genesis.Parameters), repeatedCalls: map[uint64][]paymentCall{}, holds: newHoldTracker(),
	}
	c.summary.ShardCount = config.ShardCount
	c.summary.Blocks = []BlockSummary{{HeaderSummary: summarizeHeader(checkpoint.CertifiedHeader)}}
	c.headers = newHeaderVerifier("chain", checkpoint, &c.summary.Violations)
	if config.BalancesPath != "" {
		var err error
		if c.replay, err = newModelReplay(config, &c.summary); err != nil {
			return nil, err
		}
	}
	return c, nil
}

// Height returns the height of the last added block.
func (c *Checker) Height() uint64 { return c.headers.last.Height }

// LastClientHeight returns the height of the last added block with a client transaction, or 0.
func (c *Checker) LastClientHeight() uint64 {
	for _, block := range slices.Backward(c.summary.Blocks) {
		if block.ClientCount > 0 {
			return block.Height
		}
	}
	return 0
}

func (c *Checker) isExternal(transaction *protocol.Transaction) bool {
	if c.config.ExternalIDPrefix == "" {
		return false
	}
	contents, err := payment.Decode(transaction.Body())
	return err == nil && strings.HasPrefix(contents.ID, c.config.ExternalIDPrefix)
}

// AddBlock checks the block at Height()+1.
func (c *Checker) AddBlock(record *blocklog.Record) {
	header, violations := record.Header, &c.summary.Violations
	if header.Height != c.Height()+1 {
		violations.addf(KindReadGap, "chain continues with height %d, expected %d", header.Height, c.Height()+1)
		return
	}
	if len(record.Results) != len(record.Transactions) {
		violations.addf(KindInvalidBlock, "height %d has %d transactions and %d results", header.Height, len(record.Transactions), len(record.Results))
		return
	}
	block := BlockSummary{HeaderSummary: summarizeHeader(record.CertifiedHeader), NextValidators: record.NextValidators}
	block.HasVerifiedSignatures = header.Height%uint64(c.config.ShardCount) == uint64(c.config.ShardIndex)
	var contentViolations Violations
	var content sync.WaitGroup
	content.Go(func() { contentViolations = c.verifyContent(record, block.HasVerifiedSignatures) })

	c.headers.verifyHeader(record.CertifiedHeader, record.NextValidators)
	c.readiness.checkBlock(record, c.headers.validators, violations)
	for index, transaction := range record.Transactions {
		c.checkTransaction(record, index, &block)
		if !isValidatorOperation(transaction) {
			block.ClientCount++
			if block.HasVerifiedSignatures && c.isExternal(transaction) {
				block.SentCount++
			}
		}
	}
	// Like a line of a history, an initial block counts on exactly one machine.
	if header.Height <= c.config.InitialHeight && block.HasVerifiedSignatures {
		block.SentCount = block.ClientCount
	}
	c.trackHolds(record)
	if c.replay != nil {
		c.replay.replayBlock(record)
	}
	content.Wait()
	violations.merge(contentViolations...)
	c.summary.Blocks = append(c.summary.Blocks, block)
}

// verifyContent does the hashing and signature work, which needs no earlier block.
func (c *Checker) verifyContent(record *blocklog.Record, verifiesSignatures bool) (violations Violations) {
	header := record.Header
	if block := (protocol.Block{Header: header, Transactions: record.Transactions}); !block.HasMatchingPayload() {
		violations.addf(KindInvalidBlock, "transactions of height %d do not match payload hash %s", header.Height, header.PayloadHash)
	}
	if protocol.NewReceiptsTree(record.Results).Root() != header.ReceiptsRoot {
		violations.addf(KindInvalidBlock, "results of height %d do not match receipts root %s", header.Height, header.ReceiptsRoot)
	}
	if verifiesSignatures {
		for _, index := range c.signatures.FindInvalid(record.Transactions, nil) {
			violations.addf(KindInvalidTransaction, "%s has an invalid signature", describeTransaction(record, index))
		}
	}
	return violations
}

func (c *Checker) checkTransaction(record *blocklog.Record, index int, block *BlockSummary) {
	header, transaction, result := &record.Header, record.Transactions[index], record.Results[index]
	reportf := func(kind Kind, format string, arguments ...any) {
		c.summary.Violations.addf(kind, "%s %s", describeTransaction(record, index), fmt.Sprintf(format, arguments...))
	}
	id := transaction.ID()
	if result.ID != id {
		reportf(KindInvalidBlock, "has the result of %s", result.ID)
	}
	if transaction.Genesis() != c.headers.genesis {
		reportf(KindInvalidTransaction, "is signed for network %s", transaction.Genesis())
	}
	if id.ExpiryMs() < header.TimeMs || id.ExpiryMs() > header.TimeMs+protocol.MaxValidityMs {
		reportf(KindInvalidTransaction, "has expiry %d, which is invalid at block time %d", id.ExpiryMs(), header.TimeMs)
	}
	if version := transaction.Format().Version; version > header.Version {
		reportf(KindFeatureGate, "requires version %d, but version %d is active", version, header.Version)
	}
	if first := c.executions.findExecution(transaction.Nonce(), id); first != nil {
		reportf(KindDuplicateExecution, "was already executed at height %d, index %d", first.height, first.index)
		return
	}
	if c.executions.addExecution(transaction, execution{height: uint32(header.Height), index: uint32(index), code: result.Code}) {
		block.AuxiliaryCount++
	}
}

func describeTransaction(record *blocklog.Record, index int) string {
	return fmt.Sprintf("transaction %s (height %d, index %d)", record.Transactions[index].ID(), record.Header.Height, index)
}

func isPruneOrExpiry(transaction *protocol.Transaction) bool {
	return transaction.Format() == record.Prune{}.Format() || transaction.Format() == hold.Expire{}.Format()
}

// isValidatorOperation reports whether the transaction is a signal, a proposer report, a prune, an expiry
// or governance, which come from validators and not from the trace.
func isValidatorOperation(transaction *protocol.Transaction) bool {
	kind := transaction.Format().Kind
	return kind == protocol.KindSignal || kind == protocol.KindProposerReport || kind == protocol.KindDelegatedGovernance ||
		kind == protocol.KindPropose || kind == protocol.KindApprove || kind == protocol.KindWithdraw || isPruneOrExpiry(transaction)
}
