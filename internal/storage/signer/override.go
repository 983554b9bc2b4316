package signer

import "fmt"

// BlockLog is the stopped node's block log, with which an operator's command is checked.
type BlockLog struct {
	// Home locates it in messages.
	Home       string
	ReadHeight func() (uint64, error)
}

// CheckOverride returns why the operator must not call OverrideFence. It refuses a validator that is not
// fenced, because the override would disable the check at its next start. It also refuses to lower
// a mark that proves a block whose parent the log lacks, which no lock of another validator restores.
func (s *Signer) CheckOverride(log BlockLog) error {
	isIntact, committedHeight := s.HasRecord() && !s.Record().IsStale, s.getForgottenCommitHeight()
	if !isIntact && committedHeight == 0 {
		return nil
	}
	switch height, err := log.ReadHeight(); {
	case err != nil:
		return err
	case isIntact && height >= s.Record().FenceHeight:
		return fmt.Errorf("the validator in %s is not fenced; after a restore, start the node once and read its status", log.Home)
	case committedHeight > height+1:
		return fmt.Errorf("the high-water mark shows that block %d was committed, but the blocks in %s end at height %d; "+
			"run the node until it has caught up, or see docs/runbooks/lost-history.md, or docs/runbooks/divergence.md after a fork",
			committedHeight, log.Home, height)
	}
	return nil
}

// ShowsCommitAfter reports whether the record or a mark proves that a block above height was committed.
func (s *Signer) ShowsCommitAfter(height uint64) bool {
	return s.Record().GetLastBallot().Height > height+1 || s.getForgottenCommitHeight() > height
}

// OverrideFence durably clears the fence and creates a missing record. Recorded ballots still
// bind; the operator accepts the risk of contradicting forgotten ones.
func (s *Signer) OverrideFence() error {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	record := s.getRecordOrZero()
	record.clearedFenceHeight = max(record.clearedFenceHeight, record.FenceHeight, minClearedFenceHeight)
	record.FenceHeight, record.IsOverridden, record.IsStale = 0, true, false
	if err := s.markFile.checkOverride(record.Record); err != nil {
		return err
	}
	return s.storeOverride(record, false)
}

// storeOverride is storeRecord for a record that was just overridden. The caller holds writeMutex.
func (s *Signer) storeOverride(record storedRecord, discardsVotes bool) error {
	if err := s.storeRecord(record); err != nil {
		return err
	}
	return s.volatileMark.applyOverride(s.getRecordOrZero(), discardsVotes)
}

// CheckDiscardVotes returns the error with which DiscardVotes would refuse, and changes nothing.
func (s *Signer) CheckDiscardVotes() error {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	return s.markFile.checkOverride(Record{})
}

// DiscardVotes is OverrideFence that also forgets the recorded ballots and lock, so that the
// key can sign their heights again. The operator abandons the blocks that they belong to, and
// the caller has discarded their bodies, because bodies.Store ignores the heights below a saved one.
func (s *Signer) DiscardVotes() error {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	if err := s.markFile.checkOverride(Record{}); err != nil {
		return err
	}
	// If the record was lost, only a volatile mark has the abandoned height.
	clearedHeight := max(s.Record().getHighestStep().Height, s.volatileMark.getHighestHeight(), minClearedFenceHeight)
	return s.storeOverride(storedRecord{Record: Record{IsOverridden: true}, clearedFenceHeight: clearedHeight}, true)
}
