package rules

import (
	"fmt"

	"nerova.example/ledger/internal/ledger/election"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
)

// FirstRegionsVersion is the protocol version that introduced regions.
const FirstRegionsVersion protocol.Version = 6

// RegionState is the state value of protocol.KeyRegions. The zero value is an absent entry.
type RegionState struct {
	// ChangeCount is that of the Membership of System.Validators.
	ChangeCount uint64
	// Current belongs to System.Validators, and Next to System.NextValidators.
	Current, Next protocol.Regions
}

// EncodeTo implements codec.Encoder.
func (s RegionState) EncodeTo(w *codec.Writer) {
	w.Uint64(s.ChangeCount)
	s.Current.EncodeTo(w)
	s.Next.EncodeTo(w)
}

// ReadRegionState decodes the state value of protocol.KeyRegions, which may be absent.
func ReadRegionState(r *codec.Reader) RegionState {
	if r.Len() == 0 {
		return RegionState{}
	}
	return RegionState{ChangeCount: r.Uint64(), Current: protocol.ReadRegions(r), Next: protocol.ReadRegions(r)}
}

func (s RegionState) isEqual(other RegionState) bool {
	return s.ChangeCount == other.ChangeCount && s.Current.Equal(other.Current) && s.Next.Equal(other.Next)
}

// GetMembership returns the membership of the height that s governs.
func (s *System) GetMembership() election.Membership {
	return election.Membership{Validators: s.Validators, Regions: s.Regions.Current, ChangeCount: s.Regions.ChangeCount}
}

// GetNextMembership returns the membership of the height after that. No block changes it.
func (s *System) GetNextMembership() election.Membership {
	next := election.Membership{Validators: s.NextValidators, Regions: s.Regions.Next, ChangeCount: s.Regions.ChangeCount}
	if s.Version >= FirstRegionsVersion && s.hasMembershipChange() {
		next.ChangeCount++
	}
	return next
}

func (s *System) hasMembershipChange() bool {
	return s.Validators.Hash() != s.NextValidators.Hash() || !s.Regions.Current.Equal(s.Regions.Next)
}

// checkRegions checks what indexing the names by validator relies on.
func (s *System) checkRegions() error {
	for _, members := range [...]election.Membership{s.GetMembership(), s.GetNextMembership()} {
		if names := members.Regions.Names; names != nil && len(names) != members.Validators.Len() {
			return fmt.Errorf("regions have %d names for %d validators", len(names), members.Validators.Len())
		}
	}
	return nil
}

// advanceMembership makes the next validators and their regions the current ones.
func (c *Context) advanceMembership() {
	if c.parent.hasMembershipChange() {
		next, system := c.parent.GetNextMembership(), c.EditSystem()
		system.Validators, system.Regions.Current, system.Regions.ChangeCount = next.Validators, next.Regions, next.ChangeCount
	}
}
