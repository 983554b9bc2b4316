package divergence

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"nerova.example/ledger/internal/consensus/execution"
	"nerova.example/ledger/internal/consensus/peers"
	"nerova.example/ledger/internal/ledger/rules"
	"nerova.example/ledger/internal/network/effect"
	"nerova.example/ledger/internal/nodeinfo"
	"nerova.example/ledger/internal/storage/chain"
	"nerova.example/ledger/protocol"
)

// SaveReport asks the caller to store the report durably, which keeps the node stopped across restarts.
type SaveReport struct{ Data []byte }

// GetReport returns the latest report, or nil.
func (t *Tracker) GetReport() *nodeinfo.Divergence { return t.report }

// RecordHalt notes that the node has stopped as diverged. From then on only the committed block is reported.
func (t *Tracker) RecordHalt() { t.isHalted = true }

// UpdateReport publishes what is known so far about a block on which
// validators disagree, durably if this node is the one that is wrong.
func (t *Tracker) UpdateReport(block execution.Candidate) effect.List {
	isCommitted := block.Err != nil && t.state.IsDecided(block.Hash)
	if !isCommitted && t.isHalted {
		return nil
	}
	t.report = &nodeinfo.Divergence{
		Height: t.current.Height(), BlockHash: block.Hash, IsCommitted: isCommitted,
		Transaction: t.describeFirstDifference(block.Executed, t.mismatches[block.Hash]), Sides: t.listSides(block),
	}
	if block.ViolatesConservation() {
		t.report.Error = errors.Join(block.Executed.Violation.Cause, block.Err).Error()
	} else if block.Err != nil {
		t.report.Error = block.Err.Error()
	}
	data, err := json.Marshal(t.report)
	t.config.Logger.Error("execution results differ", "report", json.RawMessage(data))
	switch {
	case err != nil:
		return effect.List{effect.Fail{Err: fmt.Errorf("encode the divergence report: %w", err)}}
	case isCommitted:
		return effect.List{SaveReport{Data: data}}
	}
	return nil
}

func (t *Tracker) describeFirstDifference(local *chain.Executed, m *mismatch) *nodeinfo.DivergentTransaction {
	if m == nil || m.remoteResult == nil {
		return nil
	}
	transaction := local.Transactions[m.firstIndex]
	report := &nodeinfo.DivergentTransaction{
		ID: transaction.ID(), Index: m.firstIndex,
		LocalCode: local.Results[m.firstIndex].Code.String(), RemoteCode: m.remoteResult.Code.String(),
	}
	if !m.hasRemoteStateChanges {
		return report
	}
	localStateChanges := local.GetStateChanges(m.firstIndex)
	for _, change := range slices.Concat(localStateChanges, m.remoteStateChanges) {
		localValue, remoteValue := findValueAfter(localStateChanges, change), findValueAfter(m.remoteStateChanges, change)
		if !bytes.Equal(localValue, remoteValue) {
			report.Key = change.Key
			report.KeyDescription = t.config.Registry.DescribeKey(t.parent.System, transaction, change.Key)
			report.LocalValue, report.RemoteValue = hex.EncodeToString(localValue), hex.EncodeToString(remoteValue)
			break
		}
	}
	return report
}

// findValueAfter returns the value of target.Key after changes. Both sides agree
// on the values before the first differing transaction.
func findValueAfter(changes []rules.StateChange, target rules.StateChange) []byte {
	for _, change := range slices.Backward(changes) {
		if change.Key == target.Key {
			return change.After
		}
	}
	return target.Before
}

// listSides groups the validators by their result for block. The first side is the header's.
func (t *Tracker) listSides(block execution.Candidate) []nodeinfo.DivergenceSide {
	header := block.Block.Header
	sides := []nodeinfo.DivergenceSide{{StateRoot: header.StateRoot, ReceiptsRoot: header.ReceiptsRoot}}
	addMember := func(member *peers.Peer, stateRoot, receiptsRoot protocol.Hash) {
		position := slices.IndexFunc(sides, func(side nodeinfo.DivergenceSide) bool {
			return side.StateRoot == stateRoot && side.ReceiptsRoot == receiptsRoot
		})
		if position < 0 {
			position, sides = len(sides), append(sides, nodeinfo.DivergenceSide{StateRoot: stateRoot, ReceiptsRoot: receiptsRoot})
		}
		side := &sides[position]
		side.IsLocal = side.IsLocal || member == t.current.Self()
		if index, isValidator := t.current.Validators().FindIndex(member.Key()); isValidator {
			side.Power += t.current.Validators().At(index).Power
		}
		if release := int(member.Status().Release); !slices.Contains(side.Releases, release) {
			side.Releases = append(side.Releases, release)
		}
	}
	if block.Executed != nil {
		addMember(t.current.Self(), block.Executed.Header.StateRoot, block.Executed.Header.ReceiptsRoot)
	}
	supporters := t.config.Proposals.ListHolders(block.Hash)
	for index := range t.current.Len() {
		member := t.current.At(index)
		if dispute := t.findDispute(index, block.Hash); dispute != nil && member != t.current.Self() {
			addMember(member, dispute.StateRoot, dispute.ReceiptsRoot)
		} else if slices.Contains(supporters, index) {
			addMember(member, header.StateRoot, header.ReceiptsRoot)
		}
	}
	return sides
}
