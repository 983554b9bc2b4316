package replica

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/internal/ledger/rules"
	"nerova.example/ledger/internal/nodeinfo"
	"nerova.example/ledger/internal/platform/vfs"
	"nerova.example/ledger/protocol"
)

// loadDivergence keeps a diverged node stopped across restarts.
func (r *Replica) loadDivergence() error {
	path := config.DivergencePath(r.config.Home)
	data, err := vfs.ReadFile(r.config.FS, path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	r.divergence = &nodeinfo.Divergence{}
	if err == nil {
		err = json.Unmarshal(data, r.divergence)
	}
	if err != nil {
		return fmt.Errorf("read %s: %w", path, err)
	}
	r.halt(nodeinfo.ModeDiverged, fmt.Sprintf("the local result differed from the committed block at height %d; see %s", r.divergence.Height, path))
	return nil
}

// stopDiverged handles a commit certificate for a block that this node rejected.
// Nothing of that block is written.
func (r *Replica) stopDiverged(block *candidate) {
	r.halt(nodeinfo.ModeDiverged, fmt.Sprintf("committed block %s at height %d: %v", block.hash, r.current.Height(), block.err))
	r.reportDivergence(block)
}

// reportDivergence publishes what is known so far about a block on which
// validators disagree, durably if this node is the one that is wrong.
func (r *Replica) reportDivergence(block *candidate) {
	certificate := r.current.machine.CommitCertificate()
	isCommitted := block.err != nil && certificate != nil && certificate.Ballot().BlockHash == block.hash
	if !isCommitted && r.haltMode == nodeinfo.ModeDiverged {
		return
	}
	r.divergence = &nodeinfo.Divergence{
		Height: r.current.Height(), BlockHash: block.hash, IsCommitted: isCommitted,
		Transaction: r.describeFirstDifference(block.mismatch), Sides: r.listSides(block),
	}
	if block.err != nil {
		r.divergence.Error = block.err.Error()
	}
	data, err := json.Marshal(r.divergence)
	r.logger.Error("execution results differ", "report", json.RawMessage(data))
	if err == nil && isCommitted {
		err = vfs.WriteFileAtomically(r.config.FS, config.DivergencePath(r.config.Home), data)
	}
	if err != nil {
		r.fail(fmt.Errorf("save the divergence report: %w", err))
	}
}

func (r *Replica) describeFirstDifference(m *mismatch) *nodeinfo.DivergentTransaction {
	if m == nil || m.remoteResult == nil {
		return nil
	}
	transaction := m.local.Transactions[m.firstIndex]
	report := &nodeinfo.DivergentTransaction{
		ID: transaction.ID(), Index: m.firstIndex,
		LocalCode: m.local.Results[m.firstIndex].Code.String(), RemoteCode: m.remoteResult.Code.String(),
	}
	if !m.hasRemoteEffects {
		return report
	}
	localEffects := m.local.GetEffects(m.firstIndex)
	for _, effect := range slices.Concat(localEffects, m.remoteEffects) {
		localValue, remoteValue := findValueAfter(localEffects, effect), findValueAfter(m.remoteEffects, effect)
		if !bytes.Equal(localValue, remoteValue) {
			report.Key = effect.Key
			report.KeyDescription = r.config.Chain.Registry().DescribeKey(r.head.System, transaction, effect.Key)
			report.LocalValue, report.RemoteValue = hex.EncodeToString(localValue), hex.EncodeToString(remoteValue)
			break
		}
	}
	return report
}

// findValueAfter returns the value of changed.Key after effects. Both sides agree
// on the values before the first differing transaction.
func findValueAfter(effects []rules.Effect, changed rules.Effect) []byte {
	for _, effect := range slices.Backward(effects) {
		if effect.Key == changed.Key {
			return effect.After
		}
	}
	return changed.Before
}

// listSides groups the validators by their result for block. The first side is the header's.
func (r *Replica) listSides(block *candidate) []nodeinfo.DivergenceSide {
	h, header := r.current, block.block.Header
	sides := []nodeinfo.DivergenceSide{{StateRoot: header.StateRoot, ReceiptsRoot: header.ReceiptsRoot}}
	addMember := func(member *peer, stateRoot, receiptsRoot protocol.Hash) {
		position := slices.IndexFunc(sides, func(side nodeinfo.DivergenceSide) bool {
			return side.StateRoot == stateRoot && side.ReceiptsRoot == receiptsRoot
		})
		if position < 0 {
			position, sides = len(sides), append(sides, nodeinfo.DivergenceSide{StateRoot: stateRoot, ReceiptsRoot: receiptsRoot})
		}
		side := &sides[position]
		side.IsLocal = side.IsLocal || member == r.self
		if index, isValidator := h.Validators().FindIndex(member.Key()); isValidator {
			side.Power += h.Validators().At(index).Power
		}
		if release := int(member.Status().Release); !slices.Contains(side.Releases, release) {
			side.Releases = append(side.Releases, release)
		}
	}
	if block.mismatch != nil {
		addMember(r.self, block.mismatch.local.Header.StateRoot, block.mismatch.local.Header.ReceiptsRoot)
	} else if block.executed != nil {
		addMember(r.self, header.StateRoot, header.ReceiptsRoot)
	}
	supporters := r.listHolders(block.hash)
	for index, member := range h.peers {
		if dispute := h.findDispute(index, block.hash); dispute != nil && member != r.self {
			addMember(member, dispute.StateRoot, dispute.ReceiptsRoot)
		} else if slices.Contains(supporters, index) {
			addMember(member, header.StateRoot, header.ReceiptsRoot)
		}
	}
	return sides
}
