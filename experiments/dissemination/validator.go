package main

import (
	"encoding/json"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"nerova.example/ledger/internal/ledger/sigverify"
	"nerova.example/ledger/internal/network/transport"
	"nerova.example/ledger/protocol"
)

const (
	// maxMachineDialCount bounds the dials in progress of all validators on a machine.
	maxMachineDialCount = 256
	dialPollInterval    = 200 * time.Millisecond
)

var genesis = protocol.Hash{1}

// experiment holds the parameters that all validators share.
type experiment struct {
	addresses       []string
	variants        []variant
	blockCount      int
	maxDialCount    int
	firstStartTime  time.Time
	outputDirectory string
}

// validator runs the trials of all variants over one set of connections.
type validator struct {
	*experiment
	index      int
	key        *protocol.PrivateKey
	keys       []protocol.PublicKey
	validators *protocol.ValidatorSet
	// Both lists start after index, so that no validator is every sender's last recipient.
	allIndexes, peerIndexes []uint16
	verifier                *sigverify.Verifier
	transport               *transport.Transport
	peerCount               atomic.Int64
	trials                  []*trial
}

func (e *experiment) runValidator(index int, listener net.Listener) (err error) {
	v := &validator{experiment: e, index: index, key: deriveKey("validator", index), verifier: sigverify.New()}
	var members []protocol.Validator
	for other := range e.addresses {
		v.keys = append(v.keys, deriveKey("validator", other).PublicKey())
		v.allIndexes = append(v.allIndexes, uint16((index+1+other)%len(e.addresses)))
		members = append(members, protocol.Validator{PublicKey: v.keys[other], Power: 1, Operator: "operator"})
	}
	v.peerIndexes = v.allIndexes[:len(v.keys)-1]
	if v.validators, err = protocol.NewValidatorSet(members); err != nil {
		return err
	}
	if err := v.createTrials(); err != nil {
		return err
	}
	logger := slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: slog.LevelError}))
	v.transport, err = transport.New(transport.Config{Key: v.key, Genesis: genesis, Listener: listener, Logger: logger, Handler: v})
	if err != nil {
		return err
	}
	defer v.transport.Close()
	v.connectPeers()
	var results []result
	for _, t := range v.trials {
		results = append(results, t.run())
	}
	path := filepath.Join(e.outputDirectory, fmt.Sprintf("%s%d-%d.json", summaryPrefix, e.firstStartTime.Unix(), index))
	return os.WriteFile(path, mustSucceed(json.Marshal(results)), 0o600)
}

func (v *validator) createTrials() error {
	startTime := v.firstStartTime
	for index, selected := range v.variants {
		t := &trial{
			validator: v, variant: selected, firstKind: uint8(index) * kindCount, startTime: startTime,
			hasUnverified: make(chan struct{}, 1), heights: make([]heightState, v.blockCount+1), segments: map[segmentID]*segment{},
			result: result{StartTimeMs: startTime.UnixMilli(), ValidatorCount: len(v.keys)},
		}
		if err := t.generateLoad(); err != nil {
			return err
		}
		v.trials, startTime = append(v.trials, t), startTime.Add(t.computeDuration(v.blockCount))
	}
	return nil
}

// connectPeers dials the half of the peers that follows v.index; the others dial v.
func (v *validator) connectPeers() {
	lacksAddress := func(peer transport.Peer) bool { return peer.Address == "" }
	var peers, pending []transport.Peer
	for _, index := range v.peerIndexes {
		peers = append(peers, transport.Peer{PublicKey: v.keys[index]})
	}
	for position := 0; slices.ContainsFunc(peers, lacksAddress); time.Sleep(dialPollInterval) {
		pending = slices.DeleteFunc(pending, v.isConnected)
		// As in a node, the transport's timers follow the number of peers with an address.
		for index, peer := range peers {
			if v.isConnected(peer) || time.Now().After(v.firstStartTime) {
				peers[index].Address = v.addresses[v.peerIndexes[index]]
			}
		}
		for ; position < len(v.keys)/2 && len(pending) < v.maxDialCount; position++ {
			peers[position].Address = v.addresses[v.peerIndexes[position]]
			pending = append(pending, peers[position])
		}
		v.transport.SetPeers(slices.Clone(peers))
	}
}

func (v *validator) isConnected(peer transport.Peer) bool {
	_, isConnected := v.transport.GetPeerInfo(peer.PublicKey)
	return isConnected
}

// HandleMessage implements transport.Handler.
func (v *validator) HandleMessage(from protocol.PublicKey, _ transport.Lane, kind uint8, payload []byte) {
	sender, _ := v.validators.FindIndex(from)
	v.trials[kind/kindCount].handleMessage(sender, kind%kindCount, payload)
}

// HandlePeerChange implements transport.Handler.
func (v *validator) HandlePeerChange(_ protocol.PublicKey, isConnected bool) {
	if isConnected {
		v.peerCount.Add(1)
	} else {
		v.peerCount.Add(-1)
	}
}

// HandleDuplicateKey implements transport.Handler.
func (*validator) HandleDuplicateKey(protocol.PublicKey) {}
