package checker

import (
	"slices"

	"nerova.example/ledger/internal/storage/blocklog"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
)

// readinessTally checks that a version activates only after enough power has
// signaled it for the whole activation delay.
type readinessTally struct {
	parameters protocol.Parameters
	signals    map[protocol.PublicKey]protocol.Signal
	// readyHeight is the height since which the next version has had enough power, or 0.
	readyHeight uint64
	// readyMs is the block time of readyHeight.
	readyMs uint64
	// delayMs is activation_delay from version 6, which measures it in block time.
	delayMs uint64
	// hasGovernance disables the check, because the parameters may have changed.
	hasGovernance bool
}

// blockTimeVersion is the first version whose activation_delay is in seconds.
const blockTimeVersion protocol.Version = 6

func newReadinessTally(genesisVersion protocol.Version, parameters protocol.Parameters) *readinessTally {
	unitMs := parameters.BlockIntervalMs
	if genesisVersion >= blockTimeVersion {
		unitMs = 1000
	}
	return &readinessTally{parameters: parameters, signals: map[protocol.PublicKey]protocol.Signal{}, delayMs: unitMs * parameters.ActivationDelay}
}

func (t *readinessTally) hasDelayPassed(header protocol.Header) bool {
	if header.Version >= blockTimeVersion {
		return header.TimeMs >= t.readyMs+t.delayMs
	}
	return header.Height >= t.readyHeight+t.parameters.ActivationDelay
}

func (t *readinessTally) checkBlock(record *blocklog.Record, validators *protocol.ValidatorSet, violations *Violations) {
	header := record.Header
	if header.NextVersion > header.Version {
		if !t.hasGovernance && (t.readyHeight == 0 || !t.hasDelayPassed(header)) {
			violations.addf(KindEarlyActivation, "height %d confirms version %d before %d/%d of power has signaled it for activation_delay %d",
				header.Height, header.NextVersion, t.parameters.ReadinessNumerator, t.parameters.ReadinessDenominator, t.parameters.ActivationDelay)
		}
		t.readyHeight = 0
	}
	t.recordSignals(record)
	if !t.isReady(header.NextVersion+1, validators) {
		t.readyHeight = 0
	} else if t.readyHeight == 0 {
		t.readyHeight, t.readyMs = header.Height, header.TimeMs
	}
}

func (t *readinessTally) recordSignals(record *blocklog.Record) {
	for index, transaction := range record.Transactions {
		if record.Results[index].Code != protocol.ResultSucceeded {
			continue
		}
		kind := transaction.Format().Kind
		t.hasGovernance = t.hasGovernance || kind == protocol.KindPropose || kind == protocol.KindDelegatedGovernance
		if kind == protocol.KindSignal {
			// A malformed signal decodes as one that lists no version.
			t.signals[transaction.Signer(0)], _ = codec.Decode(transaction.Payload(), protocol.ReadAnySignal)
		}
	}
}

func (t *readinessTally) isReady(version protocol.Version, validators *protocol.ValidatorSet) bool {
	powers := map[protocol.Hash]uint64{}
	var highestPower uint64
	for _, validator := range validators.Validators() {
		versions := t.signals[validator.PublicKey].Versions
		if index := slices.IndexFunc(versions, func(v protocol.VersionDigest) bool { return v.Version == version }); index >= 0 {
			powers[versions[index].Digest] += validator.Power
			highestPower = max(highestPower, powers[versions[index].Digest])
		}
	}
	return highestPower*t.parameters.ReadinessDenominator >= validators.TotalPower()*t.parameters.ReadinessNumerator
}
