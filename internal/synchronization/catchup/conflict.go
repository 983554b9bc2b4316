package catchup

import (
	"encoding/json"
	"errors"
	"fmt"
	"math"

	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/internal/platform/vfs"
	"nerova.example/ledger/internal/storage/blocklog"
	"nerova.example/ledger/protocol"
)

// ConflictError holds two certified headers that cannot be in one chain. A quorum
// of a current or a retired validator set has signed a second history.
type ConflictError struct {
	First  protocol.CertifiedHeader `json:"first"`
	Second protocol.CertifiedHeader `json:"second"`
}

func (e *ConflictError) Error() string {
	return fmt.Sprintf("conflicting certificates: block %s at height %d and block %s at height %d are not in one chain",
		e.First.Header.ComputeHash(), e.First.Header.Height, e.Second.Header.ComputeHash(), e.Second.Header.Height)
}

// Save durably writes both headers as JSON.
func (e *ConflictError) Save(fs vfs.FS, path string) error {
	report, err := json.Marshal(e)
	if err != nil {
		return err
	}
	return vfs.WriteFileAtomically(fs, path, report)
}

// HeaderLog is the part of *blocklog.Log that a LocalHistory reads.
type HeaderLog interface {
	ReadHeader(height uint64) (protocol.CertifiedHeader, error)
	ReadTransitions(afterHeight uint64, maxCount int) ([]protocol.Checkpoint, error)
}

// LocalHistory compares peers' headers with the committed ones. Its methods read the disk.
type LocalHistory struct {
	Genesis protocol.Checkpoint
	Log     HeaderLog
	// Validators is the current set.
	Validators *protocol.ValidatorSet
	// Up to TrustedHeight only current validators can prove a conflict. Otherwise the
	// keys of any retired quorum could stop a running network.
	TrustedHeight uint64
}

func isNotHeld(err error) bool {
	return errors.Is(err, blocklog.ErrPruned) || errors.Is(err, blocklog.ErrNotCommitted)
}

// AnswerRequest returns no header if the log has none that matches request.
func (h LocalHistory) AnswerRequest(request wire.HeaderRequest) (wire.Headers, error) {
	transitions, err := h.Log.ReadTransitions(request.AfterHeight, 1)
	if err != nil || request.Height <= request.AfterHeight {
		return wire.Headers{}, err
	}
	certified, err := h.Log.ReadHeader(request.Height)
	if len(transitions) > 0 && (transitions[0].Header.Height <= request.Height || isNotHeld(err)) {
		certified, err = transitions[0].CertifiedHeader, nil
	} else if isNotHeld(err) {
		return wire.Headers{}, nil
	}
	return wire.Headers{Headers: []protocol.CertifiedHeader{certified}}, err
}

// CompareHeader reports whether the log holds the block of remote. If it holds
// another at that height, the error is a *ConflictError or says why remote proves nothing.
func (h LocalHistory) CompareHeader(remote protocol.CertifiedHeader) (isEqual bool, err error) {
	height := remote.Header.Height
	held, err := h.AnswerRequest(wire.HeaderRequest{AfterHeight: height - 1, Height: height})
	if err != nil || len(held.Headers) == 0 || held.Headers[0].Header.Height != height {
		return false, err
	}
	local := held.Headers[0]
	if local.Header.ComputeHash() == remote.Header.ComputeHash() {
		return true, nil
	}
	governing, err := h.findGoverning(remote.Header)
	if err == nil {
		_, err = remote.Verify(h.Genesis.Header.ComputeHash(), governing.Header.NextVersion, governing.NextValidators)
	}
	if err != nil {
		return false, err
	}
	return false, h.checkSigners(&ConflictError{First: local, Second: remote}, governing.NextValidators)
}

// findGoverning returns the checkpoint that names the set of header's height. A
// transition may also come from a set that retired above TrustedHeight: it then
// excludes the local transition, and neither proves the other false.
func (h LocalHistory) findGoverning(header protocol.Header) (protocol.Checkpoint, error) {
	transitions, err := h.Log.ReadTransitions(0, math.MaxInt)
	chain := protocol.NewTransitionChain(h.Genesis.Header.ComputeHash(), append([]protocol.Checkpoint{h.Genesis}, transitions...)...)
	height := header.Height
	for _, local := range transitions {
		hasSameSigners := local.Header.ValidatorsHash == header.ValidatorsHash && local.Header.Version == header.Version
		if hasSameSigners && header.IsTransition() && local.Header.Height > h.TrustedHeight {
			height = min(height, local.Header.Height)
		}
	}
	return chain.FindGoverning(height), err
}

// checkSigners returns conflict unless retired validators contradict a trusted block.
func (h LocalHistory) checkSigners(conflict *ConflictError, signingSet *protocol.ValidatorSet) error {
	var currentPower uint64
	for _, signature := range conflict.Second.Certificate.Signatures {
		if index, isMember := h.Validators.FindIndex(signingSet.At(int(signature.ValidatorIndex)).PublicKey); isMember {
			currentPower += h.Validators.At(index).Power
		}
	}
	if header := conflict.Second.Header; header.Height <= h.TrustedHeight && !h.Validators.ExceedsOneThird(currentPower) {
		return fmt.Errorf("a retired quorum has certified another block, %s", header.ComputeHash())
	}
	return conflict
}
