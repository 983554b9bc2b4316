package apitest

import (
	"cmp"
	"context"
	"math"
	"slices"

	"nerova.example/ledger/internal/ledger/rules"
	"nerova.example/ledger/internal/nodeinfo"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
	"nerova.example/ledger/protocol/trie"
)

// Behavior describes how a node differs from a healthy, honest one.
type Behavior struct {
	// Mode and Reason appear in the status. The default is voting.
	Mode   nodeinfo.Mode
	Reason string
	// Health is reported with the height of the node, and with the unavailability that Mode implies.
	Health nodeinfo.Health
	// Refusal answers every submitted transaction.
	Refusal *protocol.Refusal
	// IsCensoring admits transactions and never forwards them.
	IsCensoring bool
	// Lag is subtracted from the height that the node reports and proves.
	Lag int
	// StatusLag is subtracted from the height of the status alone, as if that were cached.
	StatusLag int
	// EditOutcome modifies each outcome. The receipt and its header are copies.
	EditOutcome func(*nodeinfo.Outcome)
	// EditSystem modifies the result of GetSystem.
	EditSystem func(*rules.System)
}

// Node implements api.Backend. Each node omits another validator's signature,
// so nodes send different valid certificates for the same header.
type Node struct {
	network *Network
	index   int

	// The network's mutex guards the remaining fields.
	behavior   Behavior
	received   protocol.Transactions
	batchCount int
	waits      []*wait
	headers    map[int]*protocol.CertifiedHeader
}

type wait struct {
	isWatch bool
	// ids maps the index of each pending entry to its ID.
	ids     map[int]protocol.TransactionID
	deliver func([]nodeinfo.Outcome)
}

// AddNode returns a healthy node.
func (n *Network) AddNode() *Node {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	node := &Node{network: n, index: len(n.nodes), headers: make(map[int]*protocol.CertifiedHeader)}
	n.nodes = append(n.nodes, node)
	return node
}

func (n *Node) lock() (unlock func()) {
	n.network.mutex.Lock()
	return n.network.mutex.Unlock
}

// SetBehavior replaces the node's behavior.
func (n *Node) SetBehavior(behavior Behavior) {
	defer n.lock()()
	n.behavior = behavior
}

// ListReceived returns every transaction that was submitted to the node.
func (n *Node) ListReceived() protocol.Transactions {
	defer n.lock()()
	return slices.Clip(n.received)
}

// CountBatches returns the number of calls of Submit.
func (n *Node) CountBatches() int {
	defer n.lock()()
	return n.batchCount
}

// CountPending returns the number of entries that await an outcome.
func (n *Node) CountPending() (count int) {
	defer n.lock()()
	for _, pending := range n.waits {
		count += len(pending.ids)
	}
	return count
}

// CountWatched is CountPending for the entries of Watch alone.
func (n *Node) CountWatched() (count int) {
	defer n.lock()()
	for _, pending := range n.waits {
		if pending.isWatch {
			count += len(pending.ids)
		}
	}
	return count
}

// DeliverToPending gives outcome, a dispute or a refusal, to every pending entry.
func (n *Node) DeliverToPending(outcome nodeinfo.Outcome) {
	defer n.lock()()
	for _, pending := range n.waits {
		for outcome.Index = range pending.ids {
			pending.deliver([]nodeinfo.Outcome{outcome})
		}
	}
	if !outcome.IsDisputed {
		n.waits = nil
	}
}

// GetPoolOccupancy reports a mempool that is never full.
func (n *Node) GetPoolOccupancy() (count, limit int) { return 0, math.MaxInt32 }

func (n *Node) Submit(encoded [][]byte, deliver func([]nodeinfo.Outcome), options nodeinfo.SubmitOptions) (cancel func()) {
	if options.Sequencer != nil {
		options.Sequencer.FinishVerification()
		options.Sequencer.WaitForEarlierBatches()
	}
	defer n.lock()()
	n.batchCount++
	isInBatch := make(map[protocol.TransactionID]bool)
	added := &wait{ids: make(map[int]protocol.TransactionID), deliver: deliver}
	for index, data := range encoded {
		transaction, err := protocol.DecodeTransaction(data)
		if err != nil {
			deliver([]nodeinfo.Outcome{{Index: index, Refusal: protocol.NewRefusal(protocol.RefusalMalformed, "%v", err)}})
			continue
		}
		n.received = append(n.received, transaction)
		if n.behavior.Refusal != nil {
			deliver([]nodeinfo.Outcome{{Index: index, Refusal: n.behavior.Refusal}})
			continue
		}
		if isInBatch[transaction.ID()] && options.ChargeCopy != nil {
			options.ChargeCopy(transaction.SignerCount())
		}
		isInBatch[transaction.ID()] = true
		if added.ids[index] = transaction.ID(); !n.behavior.IsCensoring {
			n.network.pool = append(n.network.pool, transaction)
		}
	}
	return n.addWait(added)
}

func (n *Node) Watch(ids []protocol.TransactionID, deliver func([]nodeinfo.Outcome), _ nodeinfo.BlockLoadLimit) (cancel func()) {
	defer n.lock()()
	added := &wait{ids: make(map[int]protocol.TransactionID), deliver: deliver, isWatch: true}
	for index, id := range ids {
		added.ids[index] = id
	}
	return n.addWait(added)
}

func (n *Node) addWait(added *wait) (cancel func()) {
	if !n.resolveWait(added) {
		n.waits = append(n.waits, added)
	}
	return func() {
		defer n.lock()()
		added.ids = nil
	}
}

func (n *Node) resolveWait(pending *wait) (isComplete bool) {
	var outcomes []nodeinfo.Outcome
	for index, id := range pending.ids {
		outcome := nodeinfo.Outcome{Index: index}
		if found, isCommitted := n.network.locations[id]; isCommitted {
			source := n.network.blocks[found.height]
			outcome.Receipt = &protocol.Receipt{
				Result: source.results[found.index], Index: uint32(found.index),
				Path: source.tree.BuildPath(found.index), Block: n.getHeader(found.height),
			}
		} else if id.ExpiryMs() < n.getHeader(n.getHeight()).Header.TimeMs {
			outcome.Refusal = protocol.NewRefusal(protocol.RefusalExpired, "expiry is before the block time")
		} else {
			continue
		}
		if n.behavior.EditOutcome != nil {
			clear(n.headers)
			n.behavior.EditOutcome(&outcome)
		}
		outcomes = append(outcomes, outcome)
		delete(pending.ids, index)
	}
	if len(outcomes) > 0 {
		pending.deliver(outcomes)
	}
	return len(pending.ids) == 0
}

func (n *Node) getHeight() int { return len(n.network.blocks) - 1 - n.behavior.Lag }

func (n *Node) getHeader(height int) *protocol.CertifiedHeader {
	if n.headers[height] == nil {
		header := n.network.blocks[height].CertifiedHeader
		if signatures := header.Certificate.Signatures; height > 0 {
			omitted := n.index % len(signatures)
			header.Certificate.Signatures = slices.Delete(slices.Clone(signatures), omitted, omitted+1)
		}
		n.headers[height] = &header
	}
	return n.headers[height]
}

func (n *Node) GetStatus() nodeinfo.Status {
	defer n.lock()()
	return nodeinfo.Status{
		Release: 3, Mode: cmp.Or(n.behavior.Mode, nodeinfo.ModeVoting), Reason: n.behavior.Reason,
		IsCurrent: true, Header: n.getHeader(n.getHeight() - n.behavior.StatusLag).Header,
		Peers: []nodeinfo.Peer{{PublicKey: n.network.committee.Set.At(2).PublicKey, IsConnected: true}},
	}
}

func (n *Node) GetHealth() nodeinfo.Health {
	defer n.lock()()
	health := n.behavior.Health
	if health.Height = uint64(n.getHeight()); cmp.Or(n.behavior.Mode, nodeinfo.ModeVoting) != nodeinfo.ModeVoting {
		health.UnavailableReason = "node mode is " + string(n.behavior.Mode)
	}
	return health
}

func (n *Node) GetSystem() *rules.System {
	defer n.lock()()
	set := n.network.committee.Set
	system := &rules.System{Version: 1, Validators: set, NextValidators: set, Parameters: protocol.NewDefaultParameters("test")}
	if n.behavior.EditSystem != nil {
		n.behavior.EditSystem(system)
	}
	return system
}

func (n *Node) GetHead() (protocol.Header, *rules.System) {
	return n.GetLastHeader().Header, n.GetSystem()
}

func (n *Node) GetGenesis() protocol.Checkpoint {
	defer n.lock()()
	return n.network.blocks[0].Checkpoint
}

func (n *Node) GetLastHeader() *protocol.CertifiedHeader {
	defer n.lock()()
	return n.getHeader(n.getHeight())
}

// ProveKey violates minHeight if Behavior.Lag is set.
func (n *Node) ProveKey(ctx context.Context, key protocol.Hash, minHeight uint64) (*trie.Proof, *protocol.CertifiedHeader, error) {
	if err := n.WaitForHeight(ctx, minHeight); err != nil {
		return nil, nil, err
	}
	defer n.lock()()
	return n.network.blocks[n.getHeight()].proveKey(key), n.getHeader(n.getHeight()), nil
}

func (n *Node) ProveKeys(ctx context.Context, keys []protocol.Hash, minHeight uint64) (proofs []*trie.Proof, _ *protocol.CertifiedHeader, _ error) {
	if err := n.WaitForHeight(ctx, minHeight); err != nil {
		return nil, nil, err
	}
	defer n.lock()()
	for _, key := range keys {
		proofs = append(proofs, n.network.blocks[n.getHeight()].proveKey(key))
	}
	return proofs, n.getHeader(n.getHeight()), nil
}

func (n *Node) WaitForHeight(ctx context.Context, height uint64) error {
	for {
		unlock := n.lock()
		isCommitted, committed := height < uint64(len(n.network.blocks)), n.network.committed
		unlock()
		if isCommitted {
			return nil
		}
		select {
		case <-committed:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (n *Node) ReadHeader(height uint64) (protocol.CertifiedHeader, error) {
	defer n.lock()()
	return *n.getHeader(int(height)), nil
}

func (n *Node) ReadEncodedBlock(height uint64) ([]byte, error) {
	defer n.lock()()
	return append(codec.Encode(n.getHeader(int(height))), codec.Encode(n.network.blocks[height].transactions)...), nil
}

func (n *Node) ReadResults(height uint64) ([]protocol.Result, error) {
	defer n.lock()()
	return slices.Clone(n.network.blocks[height].results), nil
}

func (n *Node) ReadTransitions(afterHeight uint64, maxCount int) (transitions []protocol.Checkpoint, err error) {
	defer n.lock()()
	for _, candidate := range n.network.blocks {
		if candidate.Header.Height > afterHeight && candidate.Header.IsTransition() && len(transitions) < maxCount {
			transitions = append(transitions, candidate.Checkpoint)
		}
	}
	return transitions, nil
}

// CountPoolRefusals does nothing.
func (*Node) CountPoolRefusals(int) {}
