package dashboard

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/ledger/rules"
	"nerova.example/ledger/internal/node/monitoring"
	"nerova.example/ledger/internal/nodeinfo"
	"nerova.example/ledger/protocol"
)

const (
	validatorCount = 150
	operatorCount  = 60
	lastHeight     = 1_234_567
	longOperator   = "cooperative-settlement-bank-of-the-northern-provinces"
	markup         = `<img src=x onerror=alert(1)>`
)

// fakeNode is validator 0 of a large network in the middle of an upgrade.
type fakeNode struct {
	Ledger
	keys            []*protocol.PrivateKey
	system          *rules.System
	evidencePath    string
	headerReadCount atomic.Int64

	mutex  sync.Mutex
	status nodeinfo.Status
}

func newFakeNode(t testing.TB) *fakeNode {
	n := &fakeNode{
		evidencePath: filepath.Join(t.TempDir(), "evidence.jsonl"),
		system:       &rules.System{Version: 1, Parameters: protocol.NewDefaultParameters(markup), Signals: map[protocol.PublicKey]*protocol.Signal{}},
	}
	var members []protocol.Validator
	var peers []nodeinfo.Peer
	for index := range validatorCount {
		n.keys = append(n.keys, protocol.GenerateKey())
		key, operator := n.keys[index].PublicKey(), index%operatorCount
		release := []int{2, 1, 2, 3, 2, 1, 2}[operator%7]
		members = append(members, protocol.Validator{PublicKey: key, Power: 10, Operator: fmt.Sprintf("operator-%d", operator)})
		peers = append(peers, nodeinfo.Peer{PublicKey: key, IsConnected: operator%25 != 12, IsLive: operator != 30, Release: release})
		if release > 1 {
			n.system.Signals[key] = &protocol.Signal{Versions: []protocol.VersionDigest{{Version: 2, Digest: protocol.Hash{1}}}}
		}
	}
	members[59].Operator, members[119].Operator = longOperator, longOperator
	n.system.Signals[members[2].PublicKey].Versions[0].Digest = protocol.Hash{2}
	validators, err := protocol.NewValidatorSet(members)
	require.NoError(t, err)
	n.system.Validators, n.system.NextValidators = validators, validators
	n.status = nodeinfo.Status{
		PublicKey: members[0].PublicKey, Release: 2, Mode: nodeinfo.ModeVoting, IsCurrent: true,
		Header: protocol.Header{Height: lastHeight}, Peers: peers[1:],
	}
	return n
}

func (n *fakeNode) newConfig() Config {
	return Config{Sampler: monitoring.NewSampler(n), Ledger: n, EvidencePath: n.evidencePath}
}

func (n *fakeNode) updateStatus(update func(*nodeinfo.Status)) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	update(&n.status)
}

func (n *fakeNode) GetStatus() (status nodeinfo.Status) {
	n.updateStatus(func(current *nodeinfo.Status) { status = *current })
	return status
}

func (n *fakeNode) GetSystem() *rules.System { return n.system }

func (n *fakeNode) GetEarliestHeight() uint64 { return 1 }

func (n *fakeNode) ReadHeader(height uint64) (protocol.CertifiedHeader, error) {
	n.headerReadCount.Add(1)
	return protocol.CertifiedHeader{Header: protocol.Header{
		Version: 1, NextVersion: 1, Height: height, TimeMs: 1000 * height, TransactionCount: uint32(3000 + height*height%401),
		ProposerIndex: uint16(height % validatorCount), ValidatorsHash: n.system.Validators.Hash(),
	}}, nil
}

func (n *fakeNode) GetBlockLatency(height uint64) nodeinfo.BlockLatency {
	commit := time.Duration(350+height*height%53) * time.Millisecond
	return nodeinfo.BlockLatency{Commit: commit, ReceiptMedian: commit + time.Second/2, ReceiptP99: commit + time.Second}
}

func (n *fakeNode) writeEvidence(t *testing.T, validatorIndex uint16) {
	key := n.keys[validatorIndex]
	signVote := func(blockHash protocol.Hash) protocol.Vote {
		ballot := protocol.Ballot{Version: 1, Height: lastHeight, Type: protocol.VotePrevote, BlockHash: blockHash}
		return protocol.Vote{Ballot: ballot, ValidatorIndex: validatorIndex, Signature: key.Sign(ballot.ComputeDigest(n.system.Genesis))}
	}
	line, err := json.Marshal(protocol.Evidence{PublicKey: key.PublicKey(), First: signVote(protocol.Hash{1}), Second: signVote(protocol.Hash{2})})
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(n.evidencePath, append(line, '\n'), 0o600))
}
