package sim

import (
	"nerova.example/ledger/internal/ledger/genesis"
	"nerova.example/ledger/internal/ledger/rules"
	"nerova.example/ledger/protocol"
)

// regionNames names the rows of roundTripsMs, the most central first.
var regionNames = [len(roundTripsMs)]string{"us-east", "us-west", "eu-west", "eu-central", "asia"}

// regionPlan says where the hosts run, and what the ledger knows about that.
type regionPlan struct {
	// byKey, unless nil, replaces the random regions. The host of key index i runs in region byKey[i % len(byKey)].
	byKey []int
	// isRecorded puts the region of each initial validator into the ledger: in the genesis
	// if that has protocol version 6, and otherwise through governance once that version is active.
	isRecorded bool
	// preferred needs isRecorded. Regions without an initial validator are omitted.
	preferred []int
}

// newFleetRegionPlan spreads the hosts evenly over all regions.
func newFleetRegionPlan(isRecorded, isPreferred bool) regionPlan {
	plan := regionPlan{byKey: []int{0, 1, 2, 3, 4}, isRecorded: isRecorded || isPreferred}
	if isPreferred {
		plan.preferred = plan.byKey
	}
	return plan
}

func (s *simulation) listPreferredRegions() (names []string) {
	for _, region := range s.plan.regions.preferred {
		for _, validator := range s.hosts[:s.plan.validatorCount] {
			if validator.region == region {
				names = append(names, regionNames[region])
				break
			}
		}
	}
	return names
}

// recordRegions adds the regions to document, or schedules their proposal.
func (s *simulation) recordRegions(document *genesis.Document) {
	switch {
	case !s.plan.regions.isRecorded:
	case document.Version < rules.FirstRegionsVersion:
		s.scheduleAfter(s.plan.blockInterval, s.proposeRegionsWhenActive)
	default:
		for index := range document.Validators {
			document.Validators[index].Region = regionNames[s.hosts[index].region]
		}
		document.PreferredRegions = s.listPreferredRegions()
	}
}

func (s *simulation) proposeRegionsWhenActive() {
	if s.ledger.system.Version < rules.FirstRegionsVersion {
		s.scheduleAfter(s.plan.blockInterval, s.proposeRegionsWhenActive)
		return
	}
	var actions []protocol.Action
	for _, validator := range s.ledger.system.NextValidators.Validators() {
		actions = append(actions, protocol.SetRegion{PublicKey: validator.PublicKey, Region: regionNames[s.hostsByKey[validator.PublicKey][0].region]})
	}
	s.enactActions(append(actions, protocol.SetPreferredRegions{Regions: s.listPreferredRegions()})...)
}

// enactActions submits a proposal of the first validator, and every validator's approval once it is open.
func (s *simulation) enactActions(actions ...protocol.Action) {
	proposal := s.signOperation(protocol.Propose{Actions: actions}, longValidity, s.hosts[0].key)
	s.submitTransaction(proposal)
	s.approveWhenOpen(proposal.ID())
}
