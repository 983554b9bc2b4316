package sim

import (
	"cmp"
	"fmt"
	"slices"

	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/internal/ledger/conformance"
	"nerova.example/ledger/internal/ledger/genesis"
	"nerova.example/ledger/internal/ledger/release"
	"nerova.example/ledger/internal/platform/vfs/memfs"
	"nerova.example/ledger/internal/storage/signer"
	"nerova.example/ledger/protocol"
)

func (s *simulation) createHosts() {
	for keyIndex := range s.plan.powers {
		s.addHost(keyIndex)
	}
}

func (s *simulation) addHost(keyIndex int) *host {
	r := s.getStream("host", len(s.hosts))
	added := &host{
		index: len(s.hosts), keyIndex: keyIndex, key: conformance.DeriveValidatorKey(keyIndex),
		disk: memfs.New(), build: newBuild(max(s.plan.genesisVersion, s.plan.minRelease)),
		clockError: r.drawDuration(-s.plan.maxClockError, s.plan.maxClockError),
	}
	if s.plan.isWideArea {
		added.region = r.IntN(len(roundTripsMs))
	}
	if regions := s.plan.regions.byKey; regions != nil {
		added.region = regions[keyIndex%len(regions)]
	}
	if s.plan.hasMixedReleases {
		added.build.release += r.IntN(release.Number - added.build.release + 1)
	}
	publicKey := added.key.PublicKey()
	requireNoError(signer.CreateRecord(added.disk, config.SignerDirectory(homeDirectory), publicKey))
	s.hosts = append(s.hosts, added)
	s.hostsByKey[publicKey] = append(s.hostsByKey[publicKey], added)
	return added
}

func (s *simulation) createGenesis() {
	registry := newBuild(s.plan.targetVersion).getRegistry()
	// The name varies the genesis hash, and the operators vary the proposer ranking.
	document := genesis.New(fmt.Sprintf("sim-%d", s.options.Seed), genesisTimeMs, registry.Supported()[s.plan.genesisVersion-1])
	document.Parameters.BlockIntervalMs = uint64(s.plan.blockInterval.Milliseconds())
	document.Parameters.ActivationDelay = s.plan.activationDelay
	if s.plan.hasLowReadinessThreshold {
		document.Parameters.ReadinessNumerator, document.Parameters.ReadinessDenominator = 7, 10
	}
	for index, validator := range s.hosts[:s.plan.validatorCount] {
		operator := fmt.Sprintf("operator-%d-%d", s.options.Seed, s.getStream("operator").IntN(min(60, 2*s.plan.validatorCount)))
		document.AddValidator(validator.key.PublicKey(), s.plan.powers[index], operator, "")
	}
	s.recordRegions(document)
	document.AddAsset(protocol.Asset{Code: "EUR", Scale: 2, Issuer: getAddress(0)}, protocol.Amount{})
	document.AddAsset(protocol.Asset{Code: "USD", Scale: 2, Issuer: getAddress(issuerIndex)}, protocol.Amount{})
	balances := []genesis.Balance{{Address: getAddress(sharedAccountIndex), Asset: restrictedAsset, Amount: protocol.NewAmount(openingBalance)}}
	for index := range accountCount {
		balances = append(balances, genesis.Balance{Address: getAddress(index), Amount: protocol.NewAmount(openingBalance)})
	}
	state, err := document.SealBalances(balances)
	requireNoError(err)
	s.genesis = document.Checkpoint()
	s.ledger = newLedger(registry, s.genesis.Header, state)
}

// assignRoles selects the hosts that are faulty throughout the fault phase.
func (s *simulation) assignRoles() {
	if s.plan.defect == defectOnFortyPercent {
		s.assignWidespreadDefect()
	}
	needsDefect := s.plan.defect == defectOnOneValidator
	for _, candidate := range s.shuffleHosts(s.getStream("role")) {
		switch {
		case !s.canBecomeFaulty(candidate):
		case needsDefect:
			needsDefect, candidate.build.isDefective, candidate.isFaultyByRole = false, true, true
			s.incrementCounter("fault/defect_on_one_validator")
		case len(s.plan.behaviors) > 0:
			s.makeByzantine(candidate)
			if s.plan.hasTwins {
				s.makeByzantine(s.addHost(candidate.keyIndex))
				s.incrementCounter("byzantine/twin")
			}
		}
	}
}

func (s *simulation) makeByzantine(target *host) {
	target.isByzantine, target.isFaultyByRole, target.build = true, true, s.plan.getTargetBuild()
}

// assignWidespreadDefect puts the defect on about 40% of power, and never on more than 60%.
func (s *simulation) assignWidespreadDefect() {
	totalPower := s.ledger.system.Validators.TotalPower()
	var power uint64
	for _, candidate := range s.shuffleHosts(s.getStream("role")) {
		if added := s.plan.powers[candidate.keyIndex]; 5*power < 2*totalPower && 5*(power+added) <= 3*totalPower {
			candidate.build.isDefective = true
			power += added
		}
	}
	// Uneven powers can leave the others a quorum. The defective hosts then diverge and lose their disks.
	for _, candidate := range s.hosts {
		candidate.isFaultyByRole = candidate.build.isDefective && 3*power < totalPower
	}
	s.incrementCounter("fault/defect_on_forty_percent")
}

// canBecomeFaulty enforces the fault model: the hosts for which isFaulty holds
// have less than one third of the power of each validator set.
func (s *simulation) canBecomeFaulty(candidate *host) bool {
	for _, powers := range [][]uint64{s.plan.powers, s.plan.changedPowers} {
		var faultyPower, totalPower uint64
		for index, power := range powers {
			if totalPower += power; index == candidate.keyIndex || s.isFaulty(s.hosts[index]) {
				faultyPower += power
			}
		}
		if 3*faultyPower >= totalPower {
			return false
		}
	}
	return true
}

func (s *simulation) isFaulty(target *host) bool {
	return target.isFaultyByRole || target.clockStep != 0 || target.hasLostDisk
}

func (s *simulation) shuffleHosts(r random) []*host {
	shuffled := slices.Clone(s.hosts)
	r.Shuffle(len(shuffled), func(i, j int) { shuffled[i], shuffled[j] = shuffled[j], shuffled[i] })
	return shuffled
}

// scheduleUpgrades finishes in the first half of the fault phase, so that most activations meet faults.
func (s *simulation) scheduleUpgrades() {
	r := s.getStream("upgrade")
	for position, target := range s.shuffleHosts(r) {
		upgraded := s.plan.getTargetBuild()
		upgraded.isDefective = target.build.isDefective
		if position == 0 && s.plan.hasLaggard && !target.isByzantine {
			if upgraded.hasOtherDigest = r.drawBool(50); !upgraded.hasOtherDigest {
				s.incrementCounter("fault/stale_release")
				continue
			}
			s.incrementCounter("fault/other_rules_digest")
		}
		s.scheduleAt(r.drawDuration(0, cmp.Or(s.plan.upgradesEndAt, s.plan.faultsEndAt/2)), func() { s.installBuild(target, upgraded) })
	}
}

// repairHosts ends the fault phase as operators would: every host gets the
// correct target release, and a diverged one an empty disk.
func (s *simulation) repairHosts() {
	s.writeTrace("the fault phase ends")
	correct := s.plan.getTargetBuild()
	for _, target := range s.hosts {
		if target.isByzantine || target.build.isDefective {
			s.killHost(target, 0)
		}
		// A node that diverges while it drains reports the mode draining, but still writes its report.
		if target.hasDiverged || (target.build.isDefective && target.hasDivergenceReport()) {
			s.replaceDisk(target, memfs.New())
		}
		if target.index != target.keyIndex {
			target.stoppedUntil = never
		}
		s.installBuild(target, correct)
	}
}
