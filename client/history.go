package client

import (
	"cmp"
	"fmt"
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
	fingerprints     blockFingerprints
	// conflict is set once two blocks of one height are certified, and is never cleared.
	conflict error
	// unlinked is a verified header that cannot follow the transition before it. Either a node has omitted
	// transitions that return to the header's set, or a retired set signed. Nothing verifies until those arrive.
	unlinked *protocol.Header
	// checkpointHeight is that of Config.Checkpoint, below which transitions may be missing.
	checkpointHeight uint64
	// genesisVersion is 0 until the genesis header is verified.
	genesisVersion protocol.Version
}

func (h *history) setGenesisVersion(version protocol.Version) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.genesisVersion = version
}

// getVersions returns the protocol version of the genesis, or 0, and the highest that is known to be active.
func (h *history) getVersions() (genesis, active protocol.Version) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.genesisVersion, max(h.genesisVersion, h.latest.NextVersion)
}

func (h *history) getChain() protocol.TransitionChain {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.chain
}

// addHeader records a header whose certificate validators have signed, unless it contradicts what is known.
func (h *history) addHeader(block *protocol.CertifiedHeader, validators *protocol.ValidatorSet) error {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	header := block.Header
	if err := h.checkConsistency(); err != nil {
		return err
	}
	// A transition may have arrived since the caller chose validators.
	if _, err := h.chain.FindValidators(header); err != nil {
		if _, hasCheckpoint := h.chain.FindCheckpoint(header.Height); hasCheckpoint && h.chain.IsEligible(header) && header.Height > h.checkpointHeight {
			h.recordHash(header.Height, block.Certificate.BlockHash)
		}
		return cmp.Or(h.conflict, err)
	}
	h.recordHash(header.Height, block.Certificate.BlockHash)
	if h.recordHash(header.Height-1, header.ParentHash); h.conflict != nil {
		return h.conflict
	}
	h.advanceTo(block.Header)
	if block.Header.IsTransition() {
		checkpoint := protocol.Checkpoint{CertifiedHeader: *block}
		if block.Header.NextValidatorsHash == validators.Hash() {
			checkpoint.NextValidators = validators
		}
		h.chain = h.chain.InsertTrusted(checkpoint)
	}
	return nil
}

func (h *history) recordHash(height uint64, hash protocol.Hash) {
	if !h.fingerprints.addHash(height, hash) && h.conflict == nil {
		h.conflict = fmt.Errorf("%w: block %s and another at height %d", ErrConflictingCertificates, hash, height)
	}
}

func (h *history) checkConsistency() error {
	if h.conflict != nil || h.unlinked == nil {
		return h.conflict
	}
	return fmt.Errorf("%w: a certified transition contradicts a certified header: %s", ErrConflictingCertificates, h.chain.CheckSuccession(*h.unlinked).Error())
}

// getUnlinkedHeight returns the height of history.unlinked, or 0.
func (h *history) getUnlinkedHeight() uint64 {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.unlinked == nil || h.conflict != nil {
		return 0
	}
	return h.unlinked.Height
}

// getInconsistency returns the reason for which no header verifies at present, or nil.
func (h *history) getInconsistency() error {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.checkConsistency()
}

// addTransitions records fetched, which starts with a known checkpoint, if it links to what is known above it.
func (h *history) addTransitions(fetched protocol.TransitionChain) error {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if len(fetched.Checkpoints()) == 1 {
		return h.checkConsistency()
	}
	merged, err := h.chain.MergeWith(fetched)
	if err == nil {
		err = merged.CheckSuccession(h.latest)
	}
	if err != nil {
		return err
	}
	return h.replaceChain(merged, fetched)
}

// addUnlinkedTransitions records a chain that addTransitions rejected. To discard it would let a
// retired set stay eligible by being first, and to prefer it would let a node extend a set by omission.
func (h *history) addUnlinkedTransitions(fetched protocol.TransitionChain) error {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	union := h.chain
	for _, transition := range fetched.Checkpoints() {
		union = union.InsertTrusted(transition)
	}
	return h.replaceChain(union, fetched)
}

// replaceChain takes a chain that includes fetched.
func (h *history) replaceChain(chain, fetched protocol.TransitionChain) error {
	for _, transition := range fetched.Checkpoints()[1:] {
		h.recordHash(transition.Header.Height, transition.Header.ComputeHash())
	}
	h.chain, h.unlinked = chain, nil
	for _, checkpoint := range append(slices.Clip(chain.Checkpoints()), protocol.Checkpoint{CertifiedHeader: protocol.CertifiedHeader{Header: h.latest}}) {
		if checkpoint.Header.Height > h.checkpointHeight && chain.CheckSuccession(checkpoint.Header) != nil {
			h.unlinked = &checkpoint.Header
			break
		}
	}
	err := h.checkConsistency()
	if err == nil {
		h.advanceTo(chain.GetLatest().Header)
	}
	return err
}

// addTrustedCheckpoint records genesis or the configured checkpoint.
func (h *history) addTrustedCheckpoint(checkpoint protocol.Checkpoint) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.chain = h.chain.InsertTrusted(checkpoint)
	if h.advanceTo(checkpoint.Header); checkpoint.Header.Height == 0 {
		h.genesisVersion = checkpoint.Header.Version
	}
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
