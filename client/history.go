package client

import (
	"slices"
	"sync"

	"nerova.example/ledger/protocol"
)

// history is the verified knowledge of which validator set and protocol version
// are eligible at each height.
type history struct {
	mutex sync.Mutex
	chain protocol.TransitionChain
	// latest is the highest verified header.
	latest protocol.Header
	// advanceCount is the number of times that latest has changed.
	advanceCount uint64
	// assetTableHeight is the height at which latest first had its current asset table.
	assetTableHeight uint64
}

func (h *history) getChain() protocol.TransitionChain {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.chain
}

// addHeader records a header whose certificate validators have signed.
func (h *history) addHeader(block *protocol.CertifiedHeader, validators *protocol.ValidatorSet) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.advanceTo(block.Header)
	if block.Header.IsTransition() {
		checkpoint := protocol.Checkpoint{CertifiedHeader: *block}
		if block.Header.NextValidatorsHash == validators.Hash() {
			checkpoint.NextValidators = validators
		}
		h.chain = h.chain.InsertTrusted(checkpoint)
	}
}

// addTransitions records fetched, which starts with a known checkpoint. It
// rejects a chain that does not link to what is known above it, because an
// omitted transition would extend a set's eligibility.
func (h *history) addTransitions(fetched protocol.TransitionChain) error {
	if len(fetched.Checkpoints()) == 1 {
		return nil
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	merged, err := h.chain.MergeWith(fetched)
	if err == nil {
		err = merged.CheckSuccession(h.latest)
	}
	if err == nil {
		h.chain = merged
		h.advanceTo(fetched.GetLatest().Header)
	}
	return err
}

// addTrustedCheckpoint records genesis or the configured checkpoint.
func (h *history) addTrustedCheckpoint(checkpoint protocol.Checkpoint) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.chain = h.chain.InsertTrusted(checkpoint)
	h.advanceTo(checkpoint.Header)
}

func (h *history) advanceTo(header protocol.Header) {
	if header.Height > h.latest.Height {
		previous, _ := h.latest.FindAssetTable()
		if table, hasTable := header.FindAssetTable(); hasTable && table != previous {
			h.assetTableHeight = header.Height
		}
		h.latest = header
		h.advanceCount++
	}
}

// haveAssetsChangedAfter takes a height that was once the latest. Before headers
// commit to the asset table, an existing asset cannot change.
func (h *history) haveAssetsChangedAfter(height uint64) bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.assetTableHeight > height
}

// findCheckpoint returns the last checkpoint below height whose set is known.
func (h *history) findCheckpoint(height uint64) (protocol.Checkpoint, bool) {
	for _, checkpoint := range slices.Backward(h.getChain().Checkpoints()) {
		if checkpoint.Header.Height < height && checkpoint.NextValidators != nil {
			return checkpoint, true
		}
	}
	return protocol.Checkpoint{}, false
}

func (h *history) getLatest() protocol.Header {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.latest
}

func (h *history) getProgress() (height, advanceCount uint64) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.latest.Height, h.advanceCount
}
