package discovery

import (
	"encoding/binary"
	"fmt"
	"io"
	"math"
	"time"

	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
)

const (
	// maxOfferedTransitionCount bounds one offer. The next offer continues after the last verified transition.
	maxOfferedTransitionCount = 64
	// maxTransitionSize exceeds a header with the certificate and the members of the largest set.
	maxTransitionSize = 512 * protocol.MaxValidators
	// maxCommitGapTicks is the time within which a connected quorum of the current set commits a block.
	maxCommitGapTicks = int(5 * time.Second / tickInterval)
)

// TransitionLog holds the committed changes of the validator set and the protocol version.
type TransitionLog interface {
	ReadTransitions(afterHeight uint64, maxCount int) ([]protocol.Checkpoint, error)
}

// CanOfferTransitions implements transport.TransitionExchange. No transition admits a follower.
func (d *Directory) CanOfferTransitions() bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.isValidator(d.publicKey)
}

// NeedsTransitions implements transport.TransitionExchange. A connected quorum supplies them with its blocks,
// unless all its members are behind and therefore commit nothing.
func (d *Directory) NeedsTransitions() bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	var connectedPower uint64
	for index := range d.current.Len() {
		if validator := d.current.At(index); validator.PublicKey == d.publicKey || d.sessions[validator.PublicKey] != nil {
			connectedPower += validator.Power
		}
	}
	return !d.current.IsQuorum(connectedPower) || d.tickCount-d.lastCommitTick >= maxCommitGapTicks
}

// SendTransitions implements transport.TransitionExchange.
func (d *Directory) SendTransitions(stream io.ReadWriter) error {
	var afterHeight uint64
	if err := binary.Read(stream, binary.BigEndian, &afterHeight); err != nil {
		return err
	}
	transitions, err := d.config.Log.ReadTransitions(afterHeight, maxOfferedTransitionCount)
	if err != nil {
		return err
	}
	message := binary.BigEndian.AppendUint32(nil, uint32(len(transitions)))
	for _, transition := range transitions {
		encoded := codec.Encode(transition)
		message = append(binary.BigEndian.AppendUint32(message, uint32(len(encoded))), encoded...)
	}
	_, err = stream.Write(message)
	return err
}

// ReceiveTransitions implements transport.TransitionExchange. It admits the last set
// that follows by valid certificates from the latest one that this node knows.
func (d *Directory) ReceiveTransitions(stream io.ReadWriter) error {
	latest, err := d.loadLatestCheckpoint()
	if err != nil {
		return err
	}
	if err := binary.Write(stream, binary.BigEndian, latest.Header.Height); err != nil {
		return err
	}
	var count uint32
	if err := binary.Read(stream, binary.BigEndian, &count); err != nil {
		return err
	}
	chain := protocol.NewTransitionChain(d.config.Genesis, latest)
	for range min(count, maxOfferedTransitionCount) {
		transition, err := readTransition(stream)
		if err == nil {
			chain, err = chain.AppendTransitions([]protocol.Checkpoint{transition}, protocol.TransitionChain{})
		}
		if err != nil {
			return fmt.Errorf("offered transition after height %d: %w", chain.GetLatest().Header.Height, err)
		}
		d.admitProvenSet(transition)
	}
	return nil
}

func readTransition(stream io.Reader) (protocol.Checkpoint, error) {
	var size uint32
	if err := binary.Read(stream, binary.BigEndian, &size); err != nil {
		return protocol.Checkpoint{}, err
	} else if size > maxTransitionSize {
		return protocol.Checkpoint{}, fmt.Errorf("size is %d bytes, expected at most %d", size, maxTransitionSize)
	}
	encoded := make([]byte, size)
	if _, err := io.ReadFull(stream, encoded); err != nil {
		return protocol.Checkpoint{}, err
	}
	return codec.Decode(encoded, protocol.ReadCheckpoint)
}

// loadLatestCheckpoint returns the last proven or committed transition. It fails if the log lacks
// the one that installed the node's validators, because a retired set could certify a successor of an earlier one.
func (d *Directory) loadLatestCheckpoint() (protocol.Checkpoint, error) {
	d.mutex.Lock()
	latest := d.committed
	d.mutex.Unlock()
	transitions, err := d.config.Log.ReadTransitions(latest.Header.Height, math.MaxInt)
	if err != nil {
		return latest, err
	} else if len(transitions) > 0 {
		latest = transitions[len(transitions)-1]
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.committed = latest
	if d.proven.Header.Height > latest.Header.Height {
		return d.proven, nil
	} else if hash := latest.Header.NextValidatorsHash; hash != d.current.Hash() && hash != d.next.Hash() {
		return latest, fmt.Errorf("the block log lacks the transitions after height %d", latest.Header.Height)
	}
	return latest, nil
}

func (d *Directory) admitProvenSet(transition protocol.Checkpoint) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if transition.Header.Height > d.proven.Header.Height {
		d.proven, d.isPeerListStale = transition, true
	}
}

// expireProvenSet leaves the admission to SetValidators once the log has reached the proven transition.
func (d *Directory) expireProvenSet() {
	d.mutex.Lock()
	height := d.proven.Header.Height
	d.mutex.Unlock()
	if height == 0 {
		return
	}
	// An error also means that the log lists such a transition.
	if reached, err := d.config.Log.ReadTransitions(height-1, 1); len(reached) == 0 && err == nil {
		return
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.proven.Header.Height == height {
		d.proven, d.isPeerListStale = protocol.Checkpoint{}, true
	}
}
