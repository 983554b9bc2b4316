package signer

import (
	"errors"
	"fmt"
	"slices"
	"sync"
)

// MaxNoteSize bounds Request.Note at a server.
const MaxNoteSize = 1024

// The reasons for which only a Shared signer refuses a request.
var (
	ErrRevoked       = errors.New("the node does not hold the signer's current epoch")
	ErrOutdatedNonce = errors.New("the signer has restarted, or its record has become stale, since the node read its state")
	ErrGrantRefused  = errors.New("the signer's epoch has changed, or its holder is active")
)

// Process identifies one process of a node.
type Process struct {
	// Node is the name under which the signer has authorized the node.
	Node string
	// ID is random, and is never 0.
	ID uint64
}

// Grant asks for the next epoch. It is a compare-and-swap, so a late request revokes no later holder.
type Grant struct {
	// Epoch must be the current one.
	Epoch uint64
	// RequestCount, unless it is nil, must be that of the holder: a takeover fails if the holder has sent a request since.
	RequestCount *uint64
}

// NodeStatus describes the last request of a node.
type NodeStatus struct {
	Process
	// RequestCount counts the requests of Process.
	RequestCount uint64
	// Note is the last Request.Note of Process that was not empty.
	Note []byte
}

// Sharing is the part of a State that only a Shared signer sets. It is not durable.
type Sharing struct {
	// Nonce is never 0. It changes at each start of the signer, and whenever the record becomes stale.
	// The handshake that yields a fence must begin after the node has read it.
	Nonce uint64
	// Epoch counts the grants since the start of the signer. Holder has the last one, and is zero before the first.
	Epoch  uint64
	Holder Process
	// Nodes has the last process of each node, in the order of their first requests.
	Nodes []NodeStatus
}

// GetHolderRequestCount returns the RequestCount of Holder, or 0 if there is none or another process of its node has followed it.
func (s Sharing) GetHolderRequestCount() uint64 {
	if index := slices.IndexFunc(s.Nodes, func(node NodeStatus) bool { return node.Process == s.Holder }); index >= 0 {
		return s.Nodes[index].RequestCount
	}
	return 0
}

// Shared is the Service of a Signer that outlives its nodes, or that two nodes use. It is safe for concurrent use.
//
// Epochs only select the node that votes. Safety does not depend on them, because the Signer checks every ballot
// against the record and the lock (model/takeover.pml). So they need no disk, and no backup holds one.
type Shared struct {
	// mutex makes a grant and the state in its reply atomic.
	mutex   sync.Mutex
	signer  *Signer
	sharing Sharing
}

// NewShared returns the Service of signer, which has no other client. nonce must be random for each call.
func NewShared(signer *Signer, nonce uint64) *Shared {
	// The nonce only increments, so it never wraps around to 0.
	return &Shared{signer: signer, sharing: Sharing{Nonce: nonce>>1 + 1}}
}

// Execute implements Service. The reply holds the State after a refusal too.
func (s *Shared) Execute(request Request) (reply Reply, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	wasStale := s.signer.Record().IsStale
	if err = s.admitRequest(request); err == nil {
		reply, err = s.signer.Execute(request)
	}
	// An earlier handshake may have counted the power of the record that is now known to be stale.
	if !wasStale && s.signer.Record().IsStale {
		s.sharing.Nonce++
	}
	reply.State = s.getState()
	return reply, err
}

// ImportRecord is Signer.ImportRecord. Every node must then read the state again.
func (s *Shared) ImportRecord(exported []byte) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	previous := s.signer.record.Load()
	err := s.signer.ImportRecord(exported, false)
	if s.signer.record.Load() != previous {
		s.sharing.Nonce++
	}
	return err
}

// GetState returns the state, and counts as no request.
func (s *Shared) GetState() State {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.getState()
}

func (s *Shared) getState() State {
	state := s.signer.GetState()
	state.Sharing = s.sharing
	state.Nodes = slices.Clone(s.sharing.Nodes)
	return state
}

func (s *Shared) admitRequest(request Request) error {
	s.recordRequest(request)
	isSigning := len(request.ListBallots()) > 0 || request.Fence != nil
	switch {
	case !isSigning && request.Grant == nil:
		return nil
	case request.Nonce != s.sharing.Nonce:
		return ErrOutdatedNonce
	case request.Grant != nil && (isSigning || request.MarksStale || request.Sender.ID == 0):
		return errors.New("a grant needs a sender, and a request of its own")
	case request.Grant != nil:
		return s.grantEpoch(request.Sender, *request.Grant)
	case s.sharing.Epoch == 0 || request.Sender != s.sharing.Holder || request.Epoch != s.sharing.Epoch:
		return fmt.Errorf("%w: the request names epoch %d, and node %q holds epoch %d", ErrRevoked, request.Epoch, s.sharing.Holder.Node, s.sharing.Epoch)
	}
	return nil
}

func (s *Shared) recordRequest(request Request) {
	if request.Sender.ID == 0 {
		return
	}
	index := slices.IndexFunc(s.sharing.Nodes, func(node NodeStatus) bool { return node.Node == request.Sender.Node })
	if index < 0 {
		index, s.sharing.Nodes = len(s.sharing.Nodes), append(s.sharing.Nodes, NodeStatus{})
	}
	node := &s.sharing.Nodes[index]
	if node.Process != request.Sender {
		*node = NodeStatus{Process: request.Sender}
	}
	node.RequestCount++
	if len(request.Note) > 0 {
		node.Note = slices.Clone(request.Note)
	}
}

func (s *Shared) grantEpoch(sender Process, grant Grant) error {
	if s.sharing.Holder == sender && s.sharing.Epoch == grant.Epoch+1 {
		return nil // The first reply was lost.
	}
	if grant.Epoch != s.sharing.Epoch || (grant.RequestCount != nil && *grant.RequestCount != s.sharing.GetHolderRequestCount()) {
		return fmt.Errorf("%w: node %q holds epoch %d", ErrGrantRefused, s.sharing.Holder.Node, s.sharing.Epoch)
	}
	s.sharing.Epoch, s.sharing.Holder = s.sharing.Epoch+1, sender
	return nil
}
