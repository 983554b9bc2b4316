package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/consensus"
	"nerova.example/ledger/internal/consensus/peers"
	"nerova.example/ledger/internal/ledger/sigverify"
	"nerova.example/ledger/internal/network/transport"
	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/protocol"
)

// stubEnvironment has a stopped clock. It skips asynchronous work and collects the completions.
type stubEnvironment struct {
	Environment
	Observer
	completions []func()
}

func (*stubEnvironment) Now() time.Duration                { return 0 }
func (*stubEnvironment) ObserveStage(Stage, time.Duration) {}
func (e *stubEnvironment) RunAsync(_, done func())         { e.completions = append(e.completions, done) }

func (*stubEnvironment) GetPeerInfo(protocol.PublicKey) (transport.PeerInfo, bool) {
	return transport.PeerInfo{}, true
}

func (e *stubEnvironment) completeTasks() {
	for ; len(e.completions) > 0; e.completions = e.completions[1:] {
		e.completions[0]()
	}
}

// newStubReplica returns a validator without a chain, at height 1 with three live peers.
func newStubReplica(t *testing.T) (*Replica, *stubEnvironment) {
	t.Helper()
	members := make([]protocol.Validator, 4)
	for index := range members {
		members[index] = protocol.Validator{PublicKey: protocol.NewKeyFromSeed([protocol.SeedSize]byte{byte(index)}).PublicKey(), Power: 1, Operator: "bank"}
	}
	validators, err := protocol.NewValidatorSet(members)
	require.NoError(t, err)
	environment := new(stubEnvironment)
	table := peers.NewTable(members[0].PublicKey, 1, nil, environment)
	self := &peer{Peer: table.Self()}
	r := &Replica{
		environment: environment, observer: environment, capacity: capacity{blockLimit: initialBlockLimit},
		table: table, self: self, peersByKey: map[protocol.PublicKey]*peer{self.Key(): self},
	}
	r.current, r.next = r.newHeight(1, validators), r.newHeight(2, validators)
	r.current.machine = consensus.NewMachine(1, 1, validators)
	for _, other := range r.peers {
		table.HandleSession(other.Key(), true)
		table.HandleStatus(0, other.Peer, wire.Status{ProposeFrom: 1, ProposeUntil: peers.NoProposeLimit})
	}
	return r, environment
}

// buildUnsignedTransactions returns count distinct transactions with payloadSize bytes of payload.
func buildUnsignedTransactions(t *testing.T, count, payloadSize int) sigverify.HintedList {
	t.Helper()
	list := make(sigverify.HintedList, count)
	for index := range list {
		var err error
		body := protocol.Body{Nonce: uint64(index), Signers: []protocol.PublicKey{{}}, Payload: make([]byte, payloadSize)}
		list[index].Transaction, err = body.AttachSignatures(protocol.Signature{})
		require.NoError(t, err)
	}
	return list
}
