package checker

import (
	"bytes"
	"cmp"
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/ledger/genesis"
	"nerova.example/ledger/internal/ledger/release"
	"nerova.example/ledger/internal/ledger/rules"
	"nerova.example/ledger/internal/nodeinfo"
	"nerova.example/ledger/internal/storage/blocklog"
	"nerova.example/ledger/internal/storage/state/entryfile"
	"nerova.example/ledger/internal/testnet/checker/model"
	"nerova.example/ledger/internal/testnet/loadgen"
	"nerova.example/ledger/protocol"
)

const (
	validatorCount = 4
	accountCount   = 4
	lastHeight     = 36
	signalHeight   = 14
	startMs        = 1_800_000_000_000
)

// fixture is a correct run, executed by the real rules, with a block every second
// and the activations of versions 2 and 3. Tests corrupt its fields.
type fixture struct {
	testing.TB
	genesis          *genesis.Document
	genesisHash      protocol.Hash
	initialHeight    uint64
	lastLine         uint64
	externalIDPrefix string
	balancesPath     string
	keys             []*protocol.PrivateKey
	signer           *loadgen.Signer
	// records is indexed by height.
	records  []*blocklog.Record
	state    rules.MemoryState
	history  []loadgen.HistoryRecord
	reads    loadgen.Reads
	timeline Timeline
	// readHeights limits the blocks that a client machine, given by its index, has read.
	readHeights map[int]uint64
	// editRun changes the summaries before they are evaluated.
	editRun func(*Run)
}

func newGenesisFixture(t testing.TB, accountCount uint64) *fixture {
	return newGenesisFixtureAtVersion(t, accountCount, 1)
}

func newGenesisFixtureAtVersion(t testing.TB, accountCount uint64, version protocol.Version) *fixture {
	f := &fixture{TB: t, genesis: genesis.New("test", startMs, release.NewRegistry().Supported()[version-1]), editRun: func(*Run) {}}
	f.genesis.Parameters.ActivationDelay = 3
	for index := range validatorCount {
		f.keys = append(f.keys, protocol.NewKeyFromSeed([32]byte{byte(index)}))
		f.genesis.AddValidator(f.keys[index].PublicKey(), 1, "operator", "")
		f.timeline.Observations = append(f.timeline.Observations,
			Observation{Validator: index, Process: ProcessRunning, Release: 3, Mode: nodeinfo.ModeVoting})
	}
	f.genesis.AddAsset(protocol.Asset{Code: "EUR"}, protocol.Amount{})
	f.balancesPath = filepath.Join(t.TempDir(), "balances")
	sorter := entryfile.NewSorter(f.balancesPath)
	var balances []genesis.Balance
	for account := range accountCount {
		balance := genesis.Balance{Address: loadgen.DeriveKey(account).PublicKey().Address(), Amount: protocol.NewAmount(100)}
		balances = append(balances, balance)
		require.NoError(t, sorter.Add(genesis.NewBalanceEntry(balance.Address, 0, balance.Amount)))
	}
	require.NoError(t, sorter.Finish())
	var err error
	f.state, err = f.genesis.SealBalances(balances)
	require.NoError(t, err)
	f.genesisHash = f.genesis.Hash()
	f.signer = loadgen.NewSigner(f.genesisHash, time.UnixMilli(startMs))
	f.records = []*blocklog.Record{{CertifiedHeader: f.genesis.Checkpoint().CertifiedHeader}}
	return f
}

func newFixture(t testing.TB) *fixture {
	f := newGenesisFixture(t, accountCount)
	f.reads.Streams = make([][]loadgen.BlockRead, 1)
	for height := uint64(1); height <= lastHeight; height++ {
		from, to := height%accountCount, height*7%(accountCount+1)
		f.commitBlock(
			loadgen.Operation{Kind: loadgen.KindTransfer, Legs: []loadgen.Leg{newLeg(from, to, height*37%130+1)}},
			loadgen.Operation{Kind: loadgen.KindTransfer, Legs: []loadgen.Leg{newLeg(from, 0, 1)}, Reference: "INV"},
			loadgen.Operation{Kind: loadgen.KindSettlement, Legs: []loadgen.Leg{newLeg(from, to, 1000), newLeg(to, from, 1000+height)}},
		)
		read := loadgen.BlockRead{AtMs: int64(height)*1000 + 100, Height: height}
		values, _ := f.state.GetMany([]protocol.Hash{computeAccountKey(0)})
		amount, _ := protocol.DecodeBalance(values[0])
		f.reads.Streams[0] = append(f.reads.Streams[0], read)
		f.reads.Balances = append(f.reads.Balances, loadgen.BalanceRead{BlockRead: read, Amount: amount})
	}
	resubmission := f.history[0]
	resubmission.Op, resubmission.OriginalLine, resubmission.Line = loadgen.KindResubmit, resubmission.Line, 1001
	f.history = append(f.history, resubmission)
	f.timeline.EndMs = (lastHeight + 1) * 1000
	f.certifyChain()
	return f
}

func newLeg(from, to, amount uint64) loadgen.Leg {
	return loadgen.Leg{From: from, To: to, Amount: protocol.NewAmount(amount)}
}

func computeAccountKey(account uint64) protocol.Hash {
	return protocol.ComputeBalanceKey(loadgen.DeriveKey(account).PublicKey().Address(), 0)
}

func (f *fixture) commitBlock(operations ...loadgen.Operation) {
	registry, parent := release.NewRegistry(), f.records[len(f.records)-1].Header
	system, err := rules.LoadSystem(f.genesisHash, f.state)
	require.NoError(f, err)
	height, firstRecord := parent.Height+1, len(f.history)
	due, isDue := system.FindDueUpgrade(height)
	input := rules.Input{Parent: parent, TimeMs: parent.TimeMs + 1000, NextVersion: system.Version}
	if isDue {
		input.NextVersion = due.Version
	}
	for _, operation := range operations {
		operation.Line, operation.AtMs = uint64(len(f.history)+2), int64(height)*1000-500
		transaction, err := f.signer.SignOperation(operation)
		require.NoError(f, err)
		record := loadgen.HistoryRecord{
			Line: operation.Line, AtMs: operation.AtMs, DoneMs: operation.AtMs + 700, Op: operation.Kind,
			ID: transaction.ID(), Version: transaction.Format().Version,
		}
		if registry.Check(system, transaction) != nil {
			record.Outcome, record.Code = loadgen.OutcomeRefused, string(protocol.RefusalFeatureNotActive)
		} else {
			record.Outcome, record.Height, record.Index = loadgen.OutcomeSucceeded, height, new(uint32(len(input.Transactions)))
			input.Transactions = append(input.Transactions, transaction)
		}
		f.history = append(f.history, record)
	}
	if height == signalHeight {
		input.Transactions = append(input.Transactions, f.signSignals(input.TimeMs)...)
	}
	execution, err := registry.Execute(system, f.state, input)
	require.NoError(f, err)
	f.state = f.state.ApplyWrites(execution.Writes)
	execution.Header.StateRoot = f.state.ComputeRoot()
	f.records = append(f.records, &blocklog.Record{
		CertifiedHeader: protocol.CertifiedHeader{Header: execution.Header}, Transactions: input.Transactions, Results: execution.Results,
	})
	for index := firstRecord; index < len(f.history); index++ {
		if record := &f.history[index]; record.HasReceipt() && execution.Results[*record.Index].Code != protocol.ResultSucceeded {
			record.Outcome, record.Code = loadgen.OutcomeFailed, execution.Results[*record.Index].Code.String()
		}
	}
}

// signSignals reuses the nonce of line 2, which the execution index must tolerate.
func (f *fixture) signSignals(expiryMs uint64) (signals protocol.Transactions) {
	for _, key := range f.keys {
		signal := protocol.Signal{Counter: 1, Versions: release.NewRegistry().Supported()[:3]}
		transaction, err := protocol.NewBody(f.genesisHash, expiryMs, 2, signal, key.PublicKey()).Sign(key)
		require.NoError(f, err)
		signals = append(signals, transaction)
	}
	return signals
}

func (f *fixture) certifyHeader(header protocol.Header, signers ...uint16) protocol.CertifiedHeader {
	ballot := protocol.Ballot{Version: header.Version, Height: header.Height, Type: protocol.VotePrecommit, BlockHash: header.ComputeHash()}
	certificate := protocol.Certificate{Ballot: ballot}
	for _, index := range signers {
		signature := f.keys[index].Sign(ballot.ComputeDigest(f.genesisHash))
		certificate.Signatures = append(certificate.Signatures, protocol.CertificateSignature{ValidatorIndex: index, Signature: signature})
	}
	return protocol.CertifiedHeader{Header: header, Certificate: certificate}
}

// certifyChain recomputes every hash and certificate, as a quorum that agrees on
// a defective result would.
func (f *fixture) certifyChain() {
	for parentHeight, record := range f.records[1:] {
		header := record.Header
		header.ParentHash, header.TransactionCount = f.records[parentHeight].Header.ComputeHash(), uint32(len(record.Transactions))
		header.PayloadHash, header.ReceiptsRoot = record.Transactions.ComputeHash(), protocol.NewReceiptsTree(record.Results).Root()
		record.CertifiedHeader = f.certifyHeader(header, 0, 1, 2)
		if header.IsTransition() {
			record.NextValidators = f.genesis.Checkpoint().NextValidators
		}
	}
	for index, record := range f.history {
		f.history[index].BlockHash = f.records[record.Height].Certificate.BlockHash
	}
	for index, read := range f.reads.Balances {
		hash := f.records[read.Height].Certificate.BlockHash
		f.reads.Balances[index].Hash, f.reads.Streams[0][index].Hash = hash, hash
	}
}

func (f *fixture) findRecord(outcome loadgen.Outcome) *loadgen.HistoryRecord {
	return &f.history[slices.IndexFunc(f.history, func(r loadgen.HistoryRecord) bool { return r.Outcome == outcome })]
}

// writeHistory writes the lines that equal machineIndex modulo machineCount.
func (f *fixture) writeHistory(machineIndex, machineCount int) string {
	var content bytes.Buffer
	for _, record := range f.history {
		if int(record.Line)%machineCount == machineIndex {
			require.NoError(f, json.NewEncoder(&content).Encode(record))
		}
	}
	path := filepath.Join(f.TempDir(), "history.jsonl")
	require.NoError(f, os.WriteFile(path, content.Bytes(), 0o600))
	return path
}

func (f *fixture) newChecker(machineIndex, machineCount int) (*Checker, loadgen.Reads) {
	config := Config{Genesis: f.genesis, StartTime: time.UnixMilli(startMs), ShardIndex: machineIndex, ShardCount: machineCount}
	var reads loadgen.Reads
	if machineIndex == 0 {
		config.BalancesPath, reads = f.balancesPath, f.reads
	}
	config.InitialHeight, config.LastLine, config.ExternalIDPrefix = f.initialHeight, f.lastLine, f.externalIDPrefix
	checker, err := NewChecker(config)
	require.NoError(f, err)
	return checker, reads
}

// evaluateRun checks the run as a fleet with two client machines does, through JSON.
func (f *fixture) evaluateRun() *Verdict {
	const machineCount = 2
	run := Run{Genesis: f.genesis, StartTime: time.UnixMilli(startMs), Timeline: f.timeline}
	for machineIndex := range machineCount {
		checker, reads := f.newChecker(machineIndex, machineCount)
		for _, record := range f.records[1:] {
			if limit, isLimited := f.readHeights[machineIndex]; !isLimited || record.Header.Height <= limit {
				checker.AddBlock(record)
			}
		}
		summary, err := checker.CheckHistory(f.writeHistory(machineIndex, machineCount), reads)
		require.NoError(f, err)
		run.Histories = append(run.Histories, summary)
	}
	var digest model.Digest
	for _, entry := range f.state {
		digest += model.ComputeEntryDigest(entry.Key, entry.Value)
	}
	last := summarizeHeader(f.records[len(f.records)-1].CertifiedHeader)
	for index := range validatorCount {
		run.Nodes = append(run.Nodes, &NodeSummary{
			Index: index, Height: last.Height, Headers: []HeaderSummary{last}, StateHeight: last.Height, StateDigest: &digest,
			LastClientHeight: last.Height,
		})
	}
	f.editRun(&run)
	encoded, err := json.Marshal(run)
	var decoded Run
	require.NoError(f, cmp.Or(err, json.Unmarshal(encoded, &decoded)))
	return EvaluateRun(decoded)
}

func requireKinds(t *testing.T, expected []Kind, violations Violations) {
	t.Helper()
	var actual []Kind
	for _, violation := range violations {
		if !slices.Contains(actual, violation.Kind) {
			actual = append(actual, violation.Kind)
		}
	}
	require.ElementsMatch(t, expected, actual, "%v", violations)
}
