package checker

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/internal/ledger/genesis"
	"nerova.example/ledger/internal/nodeinfo"
	"nerova.example/ledger/internal/platform/vfs"
	"nerova.example/ledger/internal/storage/blocklog"
	"nerova.example/ledger/internal/storage/state"
	"nerova.example/ledger/internal/testnet/checker/model"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/trie"
)

// maxTransitions bounds the version and validator set changes of one run. Later
// ones are not read, which shows as invalid certificates.
const maxTransitions = 1 << 12

// NodeInput names the home directory of a stopped node.
type NodeInput struct {
	Index   int
	Home    string
	Genesis *genesis.Document
	// ScanState reads every state entry, to compare it with the ledger model.
	// One node suffices, because the others are compared by state root.
	ScanState bool
	// FromHeight shrinks the summary by omitting earlier headers, which the hash
	// of a later one covers. It must not exceed the height that a Checker reached.
	FromHeight uint64
}

// NodeSummary describes one node's disk.
type NodeSummary struct {
	Index      int        `json:"index"`
	Height     uint64     `json:"height"`
	Violations Violations `json:"violations"`
	// LastClientHeight is the highest stored height with a client transaction, or 0.
	LastClientHeight uint64 `json:"last_client_height,omitempty"`
	// PrecommitHeights holds the heights at which the validator is known to have signed a precommit.
	PrecommitHeights lineSet `json:"precommit_heights,omitempty"`
	// Headers are consecutive and end at Height.
	Headers     []HeaderSummary `json:"headers"`
	StateHeight uint64          `json:"state_height"`
	// StateDigest is nil unless the state was scanned.
	StateDigest *model.Digest `json:"state_digest,omitempty"`
}

// SummarizeNode verifies every header and certificate that a node stores, its
// log's checksums, its state root and its reports. It writes nothing. A missing
// directory, as after a wipe, is not a violation; an unreadable one is.
func SummarizeNode(input NodeInput) *NodeSummary {
	inspector := nodeInspector{input: input, name: describeNode(input.Index), NodeSummary: &NodeSummary{Index: input.Index}}
	stateRoot, stateErr := inspector.readState()
	for _, err := range []error{stateErr, inspector.verifyLog(stateRoot), inspector.readEvidence(), inspector.readDivergence()} {
		if err != nil {
			inspector.Violations.addf(KindUnreadableData, "%s: %v", inspector.name, err)
		}
	}
	if path := config.ConflictPath(input.Home); !isMissing(path) {
		inspector.Violations.addf(KindFork, "%s has seen conflicting certificates; see %s", inspector.name, path)
	}
	return inspector.NodeSummary
}

func describeNode(index int) string { return fmt.Sprintf("validator %d", index) }

type nodeInspector struct {
	*NodeSummary
	input NodeInput
	name  string
}

func isMissing(path string) bool {
	_, err := os.Stat(path)
	return errors.Is(err, fs.ErrNotExist)
}

// readLog calls read with a node's block log, if it has one.
func readLog(home string, read func(*blocklog.Log) error) error {
	if isMissing(config.BlocksDirectory(home)) {
		return nil
	}
	log, err := blocklog.Open(vfs.OS, config.BlocksDirectory(home), blocklog.Options{ReadOnly: true})
	if err != nil {
		return err
	}
	return errors.Join(read(log), log.Close())
}

// readState returns the state root, or nil if the node has no state.
func (n nodeInspector) readState() (root *protocol.Hash, err error) {
	directory := config.StateDirectory(n.input.Home)
	store, err := state.Open(vfs.OS, directory, state.Options{ReadOnly: true})
	if errors.Is(err, state.ErrNotInitialized) || errors.Is(err, state.ErrImportIncomplete) || isMissing(directory) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, store.Close()) }()
	view := store.AcquireView()
	defer view.Release()
	n.StateHeight = view.Height()
	if n.input.ScanState {
		if n.StateDigest, err = computeStateDigest(view); err != nil {
			return nil, err
		}
	}
	return new(view.Root()), nil
}

// computeStateDigest scans several prefixes at once, because one scan alternates between reading and hashing.
func computeStateDigest(view *state.View) (*model.Digest, error) {
	const prefixDepth = 3
	var scanners errgroup.Group
	var sum atomic.Uint64
	for index := range 1 << prefixDepth {
		scanners.Go(func() error {
			var digest model.Digest
			for entry, err := range view.Entries(trie.Prefix{Bits: protocol.Hash{byte(index << (8 - prefixDepth))}, Depth: prefixDepth}) {
				if err != nil {
					return err
				}
				digest += model.ComputeEntryDigest(entry.Key, entry.Value)
			}
			sum.Add(uint64(digest))
			return nil
		})
	}
	if err := scanners.Wait(); err != nil {
		return nil, err
	}
	return new(model.Digest(sum.Load())), nil
}

func (n nodeInspector) verifyLog(stateRoot *protocol.Hash) error {
	checkpoint := n.input.Genesis.Checkpoint()
	n.compareStateRoot(checkpoint.Header, stateRoot)
	return readLog(n.input.Home, func(log *blocklog.Log) error {
		transitions, err := log.ReadTransitions(0, maxTransitions)
		if err != nil {
			return err
		}
		// Directly after a snapshot, the log has the last header but no block.
		firstHeight := max(min(log.EarliestHeight(), log.Height()), 1)
		verifier := newHeaderVerifier(n.name, checkpoint, &n.Violations)
		nextValidators := map[uint64]*protocol.ValidatorSet{}
		for _, transition := range transitions {
			if transition.Header.Height < firstHeight {
				verifier.verifyHeader(transition.CertifiedHeader, transition.NextValidators)
			}
			nextValidators[transition.Header.Height] = transition.NextValidators
		}
		for height := firstHeight; height <= log.Height(); height++ {
			certified, err := log.ReadHeader(height)
			if err != nil {
				return err
			}
			n.recordOwnPrecommit(certified.Certificate, verifier.validators)
			verifier.verifyHeader(certified, nextValidators[height])
			n.compareStateRoot(certified.Header, stateRoot)
			if n.Height = height; height >= min(n.input.FromHeight, log.Height()) {
				n.Headers = append(n.Headers, summarizeHeader(certified))
			}
		}
		if n.Height > 0 && n.StateHeight > n.Height {
			n.Violations.addf(KindLostBlock, "%s has state of height %d, but its log ends at height %d", n.name, n.StateHeight, n.Height)
		}
		return errors.Join(n.findLastClientHeight(log), log.VerifyChecksums())
	})
}

func (n nodeInspector) findLastClientHeight(log *blocklog.Log) error {
	for height := log.Height(); height >= max(log.EarliestHeight(), 1); height-- {
		record, err := log.ReadRecord(height)
		if err != nil {
			return err
		}
		if slices.ContainsFunc(record.Transactions, func(t *protocol.Transaction) bool { return !isValidatorOperation(t) }) {
			n.LastClientHeight = height
			break
		}
	}
	return nil
}

func (n nodeInspector) compareStateRoot(header protocol.Header, stateRoot *protocol.Hash) {
	if stateRoot != nil && header.Height == n.StateHeight && header.StateRoot != *stateRoot {
		n.Violations.addf(KindDivergence, "%s stores state root %s at height %d, expected %s", n.name, *stateRoot, header.Height, header.StateRoot)
	}
}

func (n nodeInspector) readEvidence() error {
	path := config.EvidencePath(n.input.Home)
	if isMissing(path) {
		return nil
	}
	content, err := os.ReadFile(path)
	for line := range bytes.Lines(content) {
		var evidence protocol.Evidence
		if err := json.Unmarshal(line, &evidence); err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
		vote := evidence.First
		n.Violations.addf(KindConflictingVotes, "%s has evidence that validator %d signed a %s for both %s and %s at height %d, round %d",
			n.name, vote.ValidatorIndex, vote.Type, vote.BlockHash, evidence.Second.BlockHash, vote.Height, vote.Round)
	}
	return err
}

// readDivergence treats every report as a violation: a node that reports one
// behaves correctly, but the releases of a run must all compute the same results.
func (n nodeInspector) readDivergence() error {
	path := config.DivergencePath(n.input.Home)
	if isMissing(path) {
		return nil
	}
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	var divergence nodeinfo.Divergence
	if err := json.Unmarshal(content, &divergence); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	n.Violations.addf(KindDivergence, "%s computed another result for height %d; see %s", n.name, divergence.Height, path)
	return nil
}
