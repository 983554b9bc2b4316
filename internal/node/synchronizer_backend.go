package node

import (
	"context"
	"math"

	"nerova.example/ledger/internal/ledger/rules"
	"nerova.example/ledger/internal/nodeinfo"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/trie"
)

// GetStatus reports the progress. Its header is the last verified transition.
func (s *Synchronizer) GetStatus() nodeinfo.Status {
	history, networkHeight := s.network.fetcher.GetHistory()
	status := nodeinfo.Status{
		PublicKey: s.key.PublicKey(), ValidatorIndex: -1, Release: s.options.Release,
		Mode: nodeinfo.ModeCatchingUp, Reason: *s.reason.Load(),
		Header: history.GetLatest().Header, NetworkHeight: networkHeight, Storage: s.network.retainer.GetStorage(), Pair: s.describePair(),
	}
	if client := s.client.Load(); client != nil {
		status.Progress = new(client.GetProgress())
	}
	if reason := s.unsupportedReason.Load(); reason != nil {
		status.Mode, status.Reason, status.Progress = nodeinfo.ModeUnsupportedVersion, *reason, nil
	}
	if index, isValidator := history.GetLatest().NextValidators.FindIndex(s.key.PublicKey()); isValidator {
		status.ValidatorIndex = index
	}
	for _, entry := range s.options.Registry.Supported() {
		status.Supported = append(status.Supported, entry.Version)
	}
	for _, key := range s.network.fetcher.ListConnected() {
		status.Peers = append(status.Peers, nodeinfo.Peer{PublicKey: key, IsConnected: true})
	}
	return status
}

// GetSystem returns the verified version and validator set, with the parameters of genesis.
func (s *Synchronizer) GetSystem() *rules.System {
	_, system := s.GetHead()
	return system
}

// GetHead returns the last verified transition together with the result of GetSystem.
func (s *Synchronizer) GetHead() (protocol.Header, *rules.System) {
	history, _ := s.network.fetcher.GetHistory()
	latest := history.GetLatest()
	return latest.Header, &rules.System{
		Genesis: s.genesis.Header.ComputeHash(), Version: latest.Header.NextVersion,
		Validators: latest.NextValidators, NextValidators: latest.NextValidators, Parameters: s.document.Parameters,
	}
}

// GetGenesis returns the checkpoint at height 0.
func (s *Synchronizer) GetGenesis() protocol.Checkpoint { return s.genesis }

// GetLastHeader returns the header at height 0, because nothing is admitted.
func (s *Synchronizer) GetLastHeader() *protocol.CertifiedHeader { return &s.genesis.CertifiedHeader }

func newSynchronizingRefusal() *protocol.Refusal {
	return protocol.NewRefusal(protocol.RefusalUnavailable, "node status is %s: repairing its data directory or loading a snapshot", nodeinfo.ModeCatchingUp)
}

func refuseBatch(count int, deliver func([]nodeinfo.Outcome)) (cancel func()) {
	outcomes, refusal := make([]nodeinfo.Outcome, count), newSynchronizingRefusal()
	for index := range outcomes {
		outcomes[index] = nodeinfo.Outcome{Index: index, Refusal: refusal}
	}
	deliver(outcomes)
	return func() {}
}

// GetHealth reports that the node is unavailable.
func (*Synchronizer) GetHealth() nodeinfo.Health {
	return nodeinfo.Health{UnavailableReason: newSynchronizingRefusal().Message}
}

// GetPoolOccupancy reports no limit, so that every transaction is refused as unavailable and none as overloaded.
func (*Synchronizer) GetPoolOccupancy() (count, limit int) { return 0, math.MaxInt32 }

// CountPoolRefusals does nothing, because there is no limit.
func (*Synchronizer) CountPoolRefusals(int) {}

// Submit refuses every transaction.
func (*Synchronizer) Submit(encoded [][]byte, deliver func([]nodeinfo.Outcome), _ nodeinfo.SubmitOptions) (cancel func()) {
	return refuseBatch(len(encoded), deliver)
}

// Watch refuses every ID.
func (*Synchronizer) Watch(ids []protocol.TransactionID, deliver func([]nodeinfo.Outcome), _ nodeinfo.BlockLoadLimit) (cancel func()) {
	return refuseBatch(len(ids), deliver)
}

// ProveKey refuses.
func (*Synchronizer) ProveKey(context.Context, protocol.Hash, uint64) (*trie.Proof, *protocol.CertifiedHeader, error) {
	return nil, nil, newSynchronizingRefusal()
}

// ProveKeys refuses.
func (*Synchronizer) ProveKeys(context.Context, []protocol.Hash, uint64) ([]*trie.Proof, *protocol.CertifiedHeader, error) {
	return nil, nil, newSynchronizingRefusal()
}

// WaitForHeight refuses.
func (*Synchronizer) WaitForHeight(context.Context, uint64) error { return newSynchronizingRefusal() }

// ReadHeader refuses.
func (*Synchronizer) ReadHeader(uint64) (protocol.CertifiedHeader, error) {
	return protocol.CertifiedHeader{}, newSynchronizingRefusal()
}

// ReadEncodedBlock refuses.
func (*Synchronizer) ReadEncodedBlock(uint64) ([]byte, error) { return nil, newSynchronizingRefusal() }

// ReadResults refuses.
func (*Synchronizer) ReadResults(uint64) ([]protocol.Result, error) {
	return nil, newSynchronizingRefusal()
}

// ReadTransitions refuses.
func (*Synchronizer) ReadTransitions(uint64, int) ([]protocol.Checkpoint, error) {
	return nil, newSynchronizingRefusal()
}
