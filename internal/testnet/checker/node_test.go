package checker

import (
	"encoding/json"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/internal/nodeinfo"
	"nerova.example/ledger/internal/platform/vfs"
	"nerova.example/ledger/internal/storage/blocklog"
	"nerova.example/ledger/internal/storage/state"
	"nerova.example/ledger/internal/storage/state/entryfile"
	"nerova.example/ledger/protocol"
)

func (f *fixture) writeLog(write func(*blocklog.Log) error) (home string) {
	home = f.TempDir()
	log, err := blocklog.Open(vfs.OS, config.BlocksDirectory(home), blocklog.Options{})
	require.NoError(f, err)
	require.NoError(f, write(log))
	require.NoError(f, log.Close())
	return home
}

func (f *fixture) appendRecords(log *blocklog.Log, height uint64) (err error) {
	for err == nil && log.Height() < height {
		err = log.Append(f.records[log.Height()+1])
	}
	return err
}

func (f *fixture) writeState(home string, height uint64) {
	_, err := state.Import(vfs.OS, config.StateDirectory(home), height, entryfile.IterateSlice(f.state))
	require.NoError(f, err)
}

func (f *fixture) writeJSON(path string, value any) {
	encoded, err := json.Marshal(value)
	require.NoError(f, err)
	require.NoError(f, os.WriteFile(path, encoded, 0o600))
}

func TestShortWipedAndSnapshotNodesPass(t *testing.T) {
	const windowHeight, snapshotHeight, finalHeight = lastHeight, lastHeight + 1, lastHeight + 3
	f := newFixture(t)
	for range finalHeight - lastHeight {
		f.commitBlock()
	}
	for _, record := range f.records[snapshotHeight:] {
		record.Header.TimeMs += protocol.MaxValidityMs
	}
	f.certifyChain()
	var transitions []protocol.Checkpoint
	for _, record := range f.records {
		if record.Header.IsTransition() {
			transitions = append(transitions, protocol.Checkpoint{CertifiedHeader: record.CertifiedHeader, NextValidators: record.NextValidators})
		}
	}
	installSnapshot := func(log *blocklog.Log) error {
		return log.InstallSnapshot(transitions, func(yield func(*blocklog.Record, error) bool) {
			for _, record := range f.records[windowHeight : snapshotHeight+1] {
				if !yield(&blocklog.Record{CertifiedHeader: record.CertifiedHeader, Results: record.Results}, nil) {
					return
				}
			}
		})
	}
	homes := []string{
		f.writeLog(func(log *blocklog.Log) error {
			require.NoError(t, installSnapshot(log))
			return f.appendRecords(log, finalHeight)
		}),
		f.writeLog(installSnapshot),
		t.TempDir(),
		f.writeLog(func(log *blocklog.Log) error { return f.appendRecords(log, snapshotHeight) }),
	}
	f.writeState(homes[0], finalHeight)

	checker, _ := f.newChecker(0, 1)
	require.NoError(t, checker.AddBlocksFromHomes(t.Context(), homes))
	require.EqualValues(t, finalHeight, checker.Height())
	require.Empty(t, checker.summary.Violations)

	checker, _ = f.newChecker(0, 1)
	require.NoError(t, checker.AddBlocksFromHomes(t.Context(), homes[:3]))
	requireKinds(t, []Kind{KindIncompleteCheck}, checker.summary.Violations)

	f.editRun = func(run *Run) {
		for index, home := range homes {
			run.Nodes[index] = SummarizeNode(NodeInput{Index: index, Home: home, Genesis: f.genesis, ScanState: true, FromHeight: finalHeight})
		}
		require.Len(t, run.Nodes[3].Headers, 1)
		require.True(t, run.Nodes[0].PrecommitHeights.containsLine(finalHeight))
		require.Empty(t, run.Nodes[3].PrecommitHeights)
		require.EqualValues(t, lastHeight, run.Nodes[3].LastClientHeight)
	}
	verdict := f.evaluateRun()
	require.Empty(t, verdict.Violations)
	require.EqualValues(t, finalHeight, verdict.Checked.StateHeight)
}

func TestCorruptedHomeFails(t *testing.T) {
	for expected, corrupt := range map[Kind][]func(f *fixture, home string){
		KindConflictingVotes: {func(f *fixture, home string) { f.writeJSON(config.EvidencePath(home), protocol.Evidence{}) }},
		KindUnreadableData:   {func(f *fixture, home string) { f.writeJSON(config.EvidencePath(home), "text") }},
		KindDivergence: {
			func(f *fixture, home string) {
				f.writeJSON(config.DivergencePath(home), nodeinfo.Divergence{Height: 3})
			},
			func(f *fixture, home string) { f.writeState(home, 2) },
		},
		KindLostBlock: {func(f *fixture, home string) { f.writeState(home, lastHeight) }},
	} {
		for _, apply := range corrupt {
			t.Run(string(expected), func(t *testing.T) {
				f := newFixture(t)
				home := f.writeLog(func(log *blocklog.Log) error { return f.appendRecords(log, 2) })
				apply(f, home)
				requireKinds(t, []Kind{expected}, SummarizeNode(NodeInput{Home: home, Genesis: f.genesis}).Violations)
			})
		}
	}
}

func TestOmittedHeadersAreStillVerified(t *testing.T) {
	f := newFixture(t)
	f.records[2].Certificate.Signatures[1].Signature[0] ^= 1
	home := f.writeLog(func(log *blocklog.Log) error { return f.appendRecords(log, 4) })
	requireKinds(t, []Kind{KindInvalidCertificate}, SummarizeNode(NodeInput{Home: home, Genesis: f.genesis, FromHeight: 4}).Violations)
}
