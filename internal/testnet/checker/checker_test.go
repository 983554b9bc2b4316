package checker

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/nodeinfo"
	"nerova.example/ledger/internal/testnet/loadgen"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/trie"
)

func TestCorrectRunPasses(t *testing.T) {
	f := newFixture(t)
	verdict := f.evaluateRun()
	require.Equal(t, Violations{}, verdict.Violations)
	require.Len(t, verdict.Blocks, lastHeight)
	require.Equal(t, BlockReport{Height: lastHeight, AtMs: lastHeight*1000 + 100, ProtocolVersion: 3, TransactionCount: 3, ClientCount: 3}, verdict.Blocks[lastHeight-1])
	expected := Counts{Nodes: validatorCount, HistoryLines: 3*lastHeight + 1, Reads: 2 * lastHeight, StateHeight: lastHeight}
	for _, record := range f.records {
		expected.Transactions += uint64(len(record.Transactions))
	}
	require.Equal(t, expected, verdict.Checked)
	require.EqualValues(t, 1100, verdict.LongestGapMs)
	require.EqualValues(t, 1000, verdict.LongestNonEmptyGapMs)
}

func TestMissedVotesAreInNoCertificateAndNoTimeline(t *testing.T) {
	f := newFixture(t) // Validator 3 is in no certificate.
	f.editRun = func(run *Run) {
		run.DurationMs = 20_500
		run.Nodes[3].RecordPrecommit(7)
		run.Nodes[3].RecordPrecommit(30)
	}
	require.Equal(t, []int{0, 0, 0, 19}, f.evaluateRun().MissedVoteCounts)
}

func TestUnacknowledgedTransactionMayCommit(t *testing.T) {
	f := newFixture(t)
	f.history[0].Outcome = loadgen.OutcomeUnanswered
	refuseRecord(&f.history[3], protocol.RefusalOverloaded)
	f.history[3].IsResubmitted = true
	require.Empty(t, f.evaluateRun().Violations)
}

func TestOnlyBlocksBeforeTheRunNeedNoHistory(t *testing.T) {
	f := newFixture(t)
	f.history, f.initialHeight = nil, lastHeight-1
	violations := f.evaluateRun().Violations
	require.Len(t, violations, 1)
	require.Equal(t, KindUnsentTransaction, violations[0].Kind)
}

func refuseRecord(record *loadgen.HistoryRecord, code protocol.RefusalCode) {
	record.Outcome, record.Code = loadgen.OutcomeRefused, string(code)
}

// flipStateBit changes the byte at offset of a state value.
func (f *fixture) flipStateBit(key protocol.Hash, offset int) {
	values, _ := f.state.GetMany([]protocol.Hash{key})
	value := slices.Clone(values[0])
	value[offset] ^= 1
	f.state = f.state.ApplyWrites([]trie.Entry{{Key: key, Value: value}})
}

// commitOverdraft adds to height 2 a transaction that changes no balance.
func (f *fixture) commitOverdraft(operation loadgen.Operation) {
	operation.Line, operation.Kind, operation.Legs = 2000, loadgen.KindTransfer, []loadgen.Leg{newLeg(0, 1, 1<<40)}
	transaction, err := f.signer.SignOperation(operation)
	require.NoError(f, err)
	f.records[2].Transactions = append(f.records[2].Transactions, transaction)
	f.records[2].Results = append(f.records[2].Results, protocol.Result{ID: transaction.ID(), Code: protocol.ResultInsufficientFunds})
	f.history = append(f.history, loadgen.HistoryRecord{Line: operation.Line, ID: transaction.ID(), Outcome: loadgen.OutcomeUnanswered})
	f.certifyChain()
}

var corruptions = map[string]struct {
	expected []Kind
	corrupt  func(f *fixture)
}{
	"certificate below quorum": {[]Kind{KindInvalidCertificate}, func(f *fixture) {
		f.records[5].CertifiedHeader = f.certifyHeader(f.records[5].Header, 0, 1)
	}},
	"one bad signature beside a quorum": {[]Kind{KindInvalidCertificate}, func(f *fixture) {
		f.records[5].CertifiedHeader = f.certifyHeader(f.records[5].Header, 0, 1, 2, 3)
		f.records[5].Certificate.Signatures[0] = f.records[4].Certificate.Signatures[0]
	}},
	"version that the parent did not confirm": {[]Kind{KindInvalidCertificate}, func(f *fixture) {
		f.records[lastHeight].Header.Version, f.records[lastHeight].Header.NextVersion = 4, 4
		f.certifyChain()
	}},
	"results that the header does not cover": {[]Kind{KindInvalidBlock}, func(f *fixture) { f.records[5].Results[0].Effects[0] ^= 1 }},
	"node with another block": {[]Kind{KindFork, KindConflictingVotes}, func(f *fixture) {
		header := f.records[lastHeight].Header
		header.TimeMs++
		f.editRun = func(run *Run) { run.Nodes[3].Headers[0] = summarizeHeader(f.certifyHeader(header, 1, 2, 3)) }
	}},
	"receipt from another block":    {[]Kind{KindFork}, func(f *fixture) { f.history[0].BlockHash[0] ^= 1 }},
	"stream with a replaced block":  {[]Kind{KindFork}, func(f *fixture) { f.reads.Streams[0][3].Hash[0] ^= 1 }},
	"client with two certificates":  {[]Kind{KindFork}, func(f *fixture) { f.reads.Conflict = "conflicting certificates" }},
	"stream that skips a block":     {[]Kind{KindReadGap}, func(f *fixture) { f.reads.Streams[0] = slices.Delete(f.reads.Streams[0], 3, 4) }},
	"receipt with another index":    {[]Kind{KindLostTransaction}, func(f *fixture) { f.history[len(f.history)-1].Index = new(uint32(7)) }},
	"acknowledged block disappears": {[]Kind{KindLostTransaction, KindLostBlock}, func(f *fixture) { f.truncateChain() }},
	"block that no node stores": {[]Kind{KindLostBlock}, func(f *fixture) {
		f.editRun = func(run *Run) {
			for index := range run.Nodes {
				run.Nodes[index] = &NodeSummary{Index: index}
			}
		}
	}},
	"chain stops before the end":  {[]Kind{KindLiveness}, func(f *fixture) { f.timeline.EndMs += 5000 }},
	"inactive feature committed":  {[]Kind{KindFeatureGate}, func(f *fixture) { f.commitOverdraft(loadgen.Operation{Reference: "INV"}) }},
	"inactive feature unanswered": {[]Kind{KindFeatureGate}, func(f *fixture) { f.history[1].Outcome, f.history[1].Code = loadgen.OutcomeUnanswered, "" }},
	"inactive feature deferred":   {[]Kind{KindFeatureGate}, func(f *fixture) { f.history[len(f.history)-2].AtMs = 0 }},
	"inactive feature malformed":  {[]Kind{KindFeatureGate, KindWrongRefusal}, func(f *fixture) { refuseRecord(&f.history[1], protocol.RefusalMalformed) }},
	"active feature refused": {[]Kind{KindFeatureGate, KindWrongRefusal}, func(f *fixture) {
		refuseRecord(&f.history[len(f.history)-2], protocol.RefusalFeatureNotActive)
	}},
	"activation without enough signals": {[]Kind{KindEarlyActivation}, func(f *fixture) {
		f.records[signalHeight].Results[1].Code = protocol.ResultStaleSignal
		f.certifyChain()
	}},
	"diverged node": {[]Kind{KindDivergence}, func(f *fixture) { f.timeline.Observations[0].Mode = nodeinfo.ModeDiverged }},
	"crashed node":  {[]Kind{KindCrash}, func(f *fixture) { f.timeline.Observations[0].Process = ProcessCrashed }},
	"failed transaction executed twice": {[]Kind{KindDuplicateExecution, KindUnsentTransaction}, func(f *fixture) {
		f.commitOverdraft(loadgen.Operation{})
		f.commitOverdraft(loadgen.Operation{})
		f.history = f.history[:len(f.history)-1]
	}},
	"transaction that no client sent": {[]Kind{KindUnsentTransaction}, func(f *fixture) { f.history = f.history[1:] }},
	"expired transaction committed":   {[]Kind{KindInvalidTransaction}, func(f *fixture) { f.commitOverdraft(loadgen.Operation{AtMs: -protocol.MaxValidityMs}) }},
	"invalid transaction signature": {[]Kind{KindInvalidTransaction}, func(f *fixture) {
		encoded := f.records[5].Transactions[0].Bytes()
		encoded[len(encoded)-protocol.SignatureSize] ^= 1
		f.certifyChain()
	}},
	"overdraft succeeds": {[]Kind{KindWrongResult}, func(f *fixture) {
		record := f.findRecord(loadgen.OutcomeFailed)
		record.Outcome, record.Code = loadgen.OutcomeSucceeded, ""
		f.records[record.Height].Results[*record.Index].Code = protocol.ResultSucceeded
		f.certifyChain()
	}},
	"failure reported as success":  {[]Kind{KindWrongResult}, func(f *fixture) { f.findRecord(loadgen.OutcomeFailed).Outcome = loadgen.OutcomeSucceeded }},
	"executed reported as expired": {[]Kind{KindWrongRefusal}, func(f *fixture) { refuseRecord(&f.history[len(f.history)-1], protocol.RefusalExpired) }},
	"only submission refused":      {[]Kind{KindWrongRefusal}, func(f *fixture) { refuseRecord(&f.history[3], protocol.RefusalOverloaded) }},
	"stale balance read":           {[]Kind{KindStaleRead}, func(f *fixture) { f.reads.Balances[9].MinHeight = f.reads.Balances[9].Height + 1 }},
	"funded sender refused":        {[]Kind{KindWrongRefusal}, func(f *fixture) { refuseRecord(&f.history[0], protocol.RefusalUnknownSender) }},
	"wrong balance read":           {[]Kind{KindWrongBalance}, func(f *fixture) { f.reads.Balances[9].Amount = protocol.MaxAmount() }},
	"wrong balance stored":         {[]Kind{KindWrongBalance}, func(f *fixture) { f.flipStateBit(computeAccountKey(2), 15) }},
	"wrong cumulative debits":      {[]Kind{KindWrongBalance}, func(f *fixture) { f.flipStateBit(computeAccountKey(0), 31) }},
	"wrong supply":                 {[]Kind{KindWrongBalance}, func(f *fixture) { f.flipStateBit(protocol.ComputeSupplyKey(0), 15) }},
	"missing node summary":         {[]Kind{KindIncompleteCheck}, func(f *fixture) { f.editRun = func(run *Run) { run.Nodes = run.Nodes[1:] } }},
	"missing timeline":             {[]Kind{KindIncompleteCheck}, func(f *fixture) { f.timeline.Observations = nil }},
	"one machine's download fails": {[]Kind{KindIncompleteCheck}, func(f *fixture) { f.readHeights = map[int]uint64{1: 12} }},
	"every download fails":         {[]Kind{KindIncompleteCheck}, func(f *fixture) { f.readHeights = map[int]uint64{0: 12, 1: 20} }},
	"unread block that no client saw": {[]Kind{KindIncompleteCheck}, func(f *fixture) {
		f.readHeights = map[int]uint64{1: lastHeight - 1}
		for index, record := range f.history {
			if record.Height == lastHeight {
				refuseRecord(&f.history[index], protocol.RefusalOverloaded)
				f.history[index].IsResubmitted = true
			}
		}
	}},
	"receipt from another block than the unread one": {[]Kind{KindIncompleteCheck, KindFork}, func(f *fixture) {
		f.readHeights = map[int]uint64{1: lastHeight - 1}
		for index, record := range f.history {
			if record.Height == lastHeight && record.Line%2 == 1 {
				f.history[index].BlockHash[0] ^= 1
			}
		}
	}},
	"last block only on a missing disk": {[]Kind{KindIncompleteCheck}, func(f *fixture) {
		f.truncateChain()
		f.editRun = func(run *Run) { run.Nodes = []*NodeSummary{{Index: 0, Height: lastHeight - 1}} }
	}},
	"missing client machine": {[]Kind{KindIncompleteCheck}, func(f *fixture) {
		f.editRun = func(run *Run) { run.Histories = run.Histories[:1] }
	}},
}

func (f *fixture) truncateChain() {
	f.records = f.records[:lastHeight]
	f.editRun = func(run *Run) {
		for _, node := range run.Nodes {
			node.StateDigest = nil
		}
	}
}

func TestCorruptedRunFails(t *testing.T) {
	for name, test := range corruptions {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t)
			test.corrupt(f)
			requireKinds(t, test.expected, f.evaluateRun().Violations)
		})
	}
}

func TestViolationsAreBoundedAndCounted(t *testing.T) {
	var first, merged Violations
	for range 25 {
		first.addf(KindFork, "message")
	}
	merged.merge(slices.Concat(first, first)...)
	merged.addf(KindCrash, "message")
	require.Len(t, merged, maxViolationsPerKind+1)
	require.Equal(t, "fork: message (and 40 more)", merged[maxViolationsPerKind-1].String())
}

func BenchmarkChecker(b *testing.B) {
	const transactionCount = 100_000
	f := newGenesisFixture(b, transactionCount)
	operations := make([]loadgen.Operation, transactionCount)
	for index := range operations {
		leg := newLeg(rand.Uint64N(transactionCount), rand.Uint64N(transactionCount), 1)
		operations[index] = loadgen.Operation{Kind: loadgen.KindTransfer, Legs: []loadgen.Leg{leg}}
	}
	f.commitBlock(operations...)
	f.certifyChain()
	historyPath := f.writeHistory(0, 1)
	// Of three machines, 0 runs the model and 1 verifies the signatures of height 1.
	for machineIndex, name := range []string{"model", "signatures", "history"} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				checker, _ := f.newChecker(machineIndex, 3)
				if checker.AddBlock(f.records[1]); name == "history" {
					_, err := checker.CheckHistory(historyPath, loadgen.Reads{})
					require.NoError(b, err)
				}
				require.Empty(b, checker.summary.Violations)
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*transactionCount), "ns/tx")
		})
	}
}
