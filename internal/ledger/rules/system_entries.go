package rules

import (
	"fmt"
	"slices"

	"nerova.example/ledger/internal/ledger/election"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
	"nerova.example/ledger/protocol/trie"
)

// LoadSystem decodes the system state of the network genesis.
func LoadSystem(genesis protocol.Hash, reader StateReader) (*System, error) {
	loader := &systemLoader{reader: reader}
	active := loadSingleValue(loader, protocol.KeyRules, protocol.ReadVersionDigest)
	system := &System{
		Genesis: genesis, Version: active.Version, RulesDigest: active.Digest,
		Validators:     loadSingleValue(loader, protocol.KeyValidators, protocol.ReadValidatorSet),
		NextValidators: loadSingleValue(loader, protocol.KeyNextValidators, protocol.ReadValidatorSet),
		Parameters:     loadSingleValue(loader, protocol.KeyParameters, protocol.ReadParameters),
		Schedule:       loadSingleValue(loader, protocol.KeySchedule, readSchedule),
		PausedAssets:   loadSingleValue(loader, protocol.KeyPausedAssets, protocol.ReadAssetSet),
		Assets:         loader.loadAssets(),
		Proposals:      loader.loadProposals(),
		Proposers:      loadSingleValue(loader, protocol.KeyProposerRecord, election.ReadRecord),
		Regions:        loadSingleValue(loader, protocol.KeyRegions, ReadRegionState),
		PaymentPolicy:  loadSingleValue(loader, protocol.KeyPaymentPolicy, protocol.ReadPaymentPolicy),
	}
	system.GovernanceAccounts = loadSingleValue(loader, protocol.KeyGovernanceAccounts, protocol.ReadGovernanceAccounts)
	system.ClosedProposals = loadSingleValue(loader, protocol.KeyClosedProposals, protocol.ReadClosedProposals)
	system.NotBeforeMs = loadSingleValue(loader, protocol.KeyActivationTime, readNotBefore)
	if loader.err == nil {
		system.Signals = loader.loadSignals(system.NextValidators)
	}
	if loader.err == nil {
		loader.err = system.checkRegions()
	}
	if loader.err != nil {
		return nil, fmt.Errorf("load system state: %w", loader.err)
	}
	if system.Validators.Hash() == system.NextValidators.Hash() {
		system.NextValidators = system.Validators
	}
	return system, nil
}

// systemLoader reads state values. After the first error it returns zero values.
type systemLoader struct {
	reader StateReader
	err    error
}

func loadValues[T any](loader *systemLoader, count int, computeKey func(index int) protocol.Hash, read func(*codec.Reader) T) []T {
	keys, decoded := make([]protocol.Hash, count), make([]T, count)
	for index := range keys {
		keys[index] = computeKey(index)
	}
	var values [][]byte
	if loader.err == nil {
		values, loader.err = loader.reader.GetMany(keys)
	}
	for index := 0; index < count && loader.err == nil; index++ {
		var err error
		if decoded[index], err = codec.Decode(values[index], read); err != nil {
			loader.err = fmt.Errorf("decode %T at key %s: %w", decoded[index], keys[index], err)
		}
	}
	return decoded
}

func loadSingleValue[T any](loader *systemLoader, kind protocol.KeyKind, read func(*codec.Reader) T) T {
	return loadValues(loader, 1, func(int) protocol.Hash { return protocol.ComputeSystemKey(kind) }, read)[0]
}

func (l *systemLoader) loadAssets() []protocol.Asset {
	count := loadSingleValue(l, protocol.KeyAssetCount, func(r *codec.Reader) int { return r.Count(protocol.MaxAssets, 0) })
	computeKey := func(index int) protocol.Hash { return protocol.ComputeAssetKey(protocol.AssetID(index)) }
	return loadValues(l, count, computeKey, protocol.ReadAsset)
}

func (l *systemLoader) loadProposals() []*protocol.Proposal {
	ids := loadSingleValue(l, protocol.KeyProposalIDs, func(r *codec.Reader) []protocol.Hash {
		return codec.ReadList(r, trie.MaxValueSize/protocol.HashSize, protocol.HashSize, protocol.ReadHash)
	})
	computeKey := func(index int) protocol.Hash { return protocol.ComputeProposalKey(ids[index]) }
	proposals := loadValues(l, len(ids), computeKey, protocol.ReadProposal)
	for index, proposal := range proposals {
		if l.err == nil && proposal.ID != ids[index] {
			l.err = fmt.Errorf("proposal at key %s has ID %s, expected %s", computeKey(index), proposal.ID, ids[index])
		}
	}
	return proposals
}

func (l *systemLoader) loadSignals(validators *protocol.ValidatorSet) map[protocol.PublicKey]*protocol.Signal {
	computeKey := func(index int) protocol.Hash { return protocol.ComputeSignalKey(validators.At(index).PublicKey) }
	signals := map[protocol.PublicKey]*protocol.Signal{}
	for index, signal := range loadValues(l, validators.Len(), computeKey, readOptionalSignal) {
		if signal != nil {
			signals[validators.At(index).PublicKey] = signal
		}
	}
	return signals
}

func readOptionalSignal(r *codec.Reader) *protocol.Signal {
	if r.Len() == 0 {
		return nil
	}
	return new(protocol.ReadAnySignal(r))
}

// ListEntries returns the state entries that LoadSystem reads, sorted by key.
func (s *System) ListEntries() []trie.Entry {
	entries := listSystemWrites(&System{}, s)
	slices.SortFunc(entries, trie.CompareEntries)
	return entries
}

// systemWrites accumulates the writes that turn one System into another.
type systemWrites []trie.Entry

func listSystemWrites(before, after *System) []trie.Entry {
	if before == after {
		return nil
	}
	// The short entries are always rewritten, the others only if they changed.
	var writes systemWrites
	writes.put(protocol.ComputeSystemKey(protocol.KeyRules), protocol.VersionDigest{Version: after.Version, Digest: after.RulesDigest})
	writes.put(protocol.ComputeSystemKey(protocol.KeySchedule), after.Schedule)
	writes.put(protocol.ComputeSystemKey(protocol.KeyParameters), after.Parameters)
	writes.put(protocol.ComputeSystemKey(protocol.KeyAssetCount), assetCount(len(after.Assets)))
	writes.put(protocol.ComputeSystemKey(protocol.KeyProposalIDs), proposalIDs(after.Proposals))
	if before.PausedAssets != after.PausedAssets {
		writes.put(protocol.ComputeSystemKey(protocol.KeyPausedAssets), after.PausedAssets)
	}
	if before.Validators != after.Validators {
		writes.put(protocol.ComputeSystemKey(protocol.KeyValidators), after.Validators)
	}
	if before.NextValidators != after.NextValidators {
		writes.put(protocol.ComputeSystemKey(protocol.KeyNextValidators), after.NextValidators)
	}
	for index, asset := range after.Assets {
		if index >= len(before.Assets) || asset != before.Assets[index] {
			writes.put(protocol.ComputeAssetKey(protocol.AssetID(index)), asset)
		}
	}
	if before.Proposers != after.Proposers {
		writes.put(protocol.ComputeSystemKey(protocol.KeyProposerRecord), after.Proposers)
	}
	if !slices.Equal(before.GovernanceAccounts, after.GovernanceAccounts) {
		writes.put(protocol.ComputeSystemKey(protocol.KeyGovernanceAccounts), after.GovernanceAccounts)
	}
	if before.PaymentPolicy != after.PaymentPolicy {
		writes.put(protocol.ComputeSystemKey(protocol.KeyPaymentPolicy), after.PaymentPolicy)
	}
	if !before.Regions.isEqual(after.Regions) {
		writes.put(protocol.ComputeSystemKey(protocol.KeyRegions), after.Regions)
	}
	if !slices.Equal(before.ClosedProposals, after.ClosedProposals) {
		writes.put(protocol.ComputeSystemKey(protocol.KeyClosedProposals), after.ClosedProposals)
	}
	writes.updateNotBefore(before.NotBeforeMs, after.NotBeforeMs)
	writes.updateSignals(before, after)
	writes.updateProposals(before.Proposals, after.Proposals)
	return writes
}

func (w *systemWrites) put(key protocol.Hash, value codec.Encoder) {
	*w = append(*w, trie.Entry{Key: key, Value: codec.Encode(value)})
}

func (w *systemWrites) delete(key protocol.Hash) { *w = append(*w, trie.Entry{Key: key}) }

func (w *systemWrites) updateNotBefore(beforeMs, afterMs uint64) {
	switch key := protocol.ComputeSystemKey(protocol.KeyActivationTime); afterMs {
	case beforeMs:
	case 0:
		w.delete(key)
	default:
		w.put(key, notBefore(afterMs))
	}
}

func (w *systemWrites) updateSignals(before, after *System) {
	for _, validator := range after.NextValidators.Validators() {
		if key := validator.PublicKey; after.Signals[key] != nil && after.Signals[key] != before.Signals[key] {
			w.put(protocol.ComputeSignalKey(key), after.Signals[key])
		}
	}
	if len(before.Signals) == 0 {
		return
	}
	for _, validator := range before.NextValidators.Validators() {
		if key := validator.PublicKey; before.Signals[key] != nil && after.Signals[key] == nil {
			w.delete(protocol.ComputeSignalKey(key))
		}
	}
}

func (w *systemWrites) updateProposals(before, after []*protocol.Proposal) {
	unmatched := make(map[protocol.Hash]*protocol.Proposal, len(before))
	for _, proposal := range before {
		unmatched[proposal.ID] = proposal
	}
	for _, proposal := range after {
		if unmatched[proposal.ID] != proposal {
			w.put(protocol.ComputeProposalKey(proposal.ID), proposal)
		}
		delete(unmatched, proposal.ID)
	}
	for _, proposal := range before {
		if unmatched[proposal.ID] != nil {
			w.delete(protocol.ComputeProposalKey(proposal.ID))
		}
	}
}

type notBefore uint64

func (n notBefore) EncodeTo(w *codec.Writer) { w.Uint64(uint64(n)) }

func readNotBefore(r *codec.Reader) (timeMs uint64) {
	if r.Len() == 0 {
		return 0
	}
	return r.Uint64()
}

type assetCount uint32

func (c assetCount) EncodeTo(w *codec.Writer) { w.Uint32(uint32(c)) }

type proposalIDs []*protocol.Proposal

func (p proposalIDs) EncodeTo(w *codec.Writer) {
	w.Uint32(uint32(len(p)))
	for _, proposal := range p {
		proposal.ID.EncodeTo(w)
	}
}
