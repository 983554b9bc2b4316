package main

import (
	"cmp"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"nerova.example/ledger/client"
	"nerova.example/ledger/internal/operations/governance"
	nerovav1 "nerova.example/ledger/proto/nerova/v1"
	"nerova.example/ledger/protocol"
)

// livenessTimeout covers a validator that has just started, or has missed one height.
const livenessTimeout = 5 * time.Second

// checkProposal returns an error if enacting proposal with the support of approver could undo another or halt the network.
// The proposals of announcedIDs count as approved by approver.
func (s *governanceSigner) checkProposal(proposal *protocol.Proposal, approver protocol.PublicKey, announcedIDs []protocol.Hash) (needsAnnouncement bool, _ error) {
	ctx := s.command.Context()
	openProposals, err := s.ledger.ListProposals(ctx)
	if err != nil {
		return false, err
	}
	for _, other := range openProposals {
		if slices.Contains(announcedIDs, other.ID) {
			other.Approvals = append(other.Approvals, approver)
		}
	}
	// The state is read last, so it includes every enacted proposal that openProposals lacks.
	state, err := governance.FetchState(ctx, s.ledger)
	if err := cmp.Or(err, state.CheckConflicts(proposal, openProposals)); err != nil || !governance.HasValidatorAction(proposal.Actions) {
		return false, err
	}
	concurrent, startHeight := state.SelectConcurrentProposals(proposal, openProposals, approver), s.ledger.GetVerifiedHeight()
	deadline := time.Now().Add(livenessTimeout + time.Duration(state.Parameters.BlockIntervalMs)*time.Millisecond)
	pollUntil(ctx, func() bool {
		var upgrade *nerovav1.GetUpgradeStatusResponse
		if upgrade, err = s.ledger.GetUpgradeStatus(ctx); err != nil {
			return true
		}
		// A node that does not answer shows nobody to be online.
		statuses := make([]*nerovav1.GetStatusResponse, s.nodeCount)
		for index := range statuses {
			statuses[index], _ = s.ledger.GetStatus(ctx, index)
		}
		observation := governance.Observation{
			Statuses: statuses, StartHeight: startHeight, MinRelease: state.FindRequiredRelease(upgrade), IsLastApproval: state.CompletesQuorum(proposal, approver),
		}
		err = state.CheckSetChanges(proposal.Actions, concurrent, observation.CheckLiveQuorum)
		return err == nil || time.Now().After(deadline)
	})
	return state.NeedsAnnouncement(proposal, openProposals, approver), err
}

// signAnnouncedApproval commits an announcement before it signs the approval, so each signature has a whole validity window.
// It then repeats checkProposal with the earlier announcements, whose approvals other machines may still submit.
func (s *governanceSigner) signAnnouncedApproval(proposal *protocol.Proposal, approver protocol.PublicKey, signers []protocol.Signer) (*protocol.Transaction, error) {
	printNotice(s.command, "Another change of the validators is open, so a second transaction announces this approval first; --timeout covers both signatures")
	announcement, err := s.ledger.SignForValidator(approver, governance.NewAnnouncement(proposal.ID), signers...)
	if err != nil {
		return nil, err
	}
	receipt, err := s.ledger.Submit(s.command.Context(), announcement, client.WithFirstSubmission())
	if err != nil {
		return nil, fmt.Errorf("the approval was not submitted, because its announcement has no receipt: %w", err)
	} else if code := receipt.Result.Code; code != protocol.ResultUnknownProposal {
		return nil, newGovernanceFailure(code)
	}
	approval, err := s.ledger.SignForValidator(approver, protocol.Approve{ProposalID: proposal.ID}, signers...)
	if err != nil {
		return nil, err
	}
	if expiryMs, endMs := approval.ID().ExpiryMs(), receipt.Block.Header.TimeMs+uint64(governance.AnnouncementLifetime.Milliseconds()); expiryMs > endMs {
		return nil, fmt.Errorf("the approval was not submitted, because it expires at %s and its announcement at %s: repeat the command", formatUnixMs(expiryMs), formatUnixMs(endMs))
	}
	announcedIDs, err := governance.FetchEarlierAnnouncements(s.command.Context(), s.ledger, approver, receipt)
	if err == nil {
		_, err = s.checkProposal(proposal, approver, announcedIDs)
	}
	return approval, err
}

// lockKey serializes the commands that sign with the same key file or program, so that each sees the
// approvals of the previous one.
func (s *governanceSigner) lockKey() (unlock func()) {
	path, isProgram := strings.CutPrefix(slices.Min(s.keyFiles), "exec:")
	if isProgram {
		path, _ = exec.LookPath(path) // loadSigners reports a missing program.
		path = filepath.Dir(path)     // A script may lock its own file.
	}
	return lockFile(s.command.Context(), path, os.O_RDONLY)
}
