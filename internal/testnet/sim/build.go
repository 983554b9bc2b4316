package sim

import (
	"sync"

	"nerova.example/ledger/internal/ledger/election"
	"nerova.example/ledger/internal/ledger/release"
	"nerova.example/ledger/internal/ledger/rules"
	"nerova.example/ledger/internal/ledger/rules/rulestest"
)

const (
	// defectTriggerAmount is in no conformance vector, so its defect leaves the rules digests unchanged.
	defectTriggerAmount = 666
	// vectorTriggerAmount is in the conformance vectors, so its defect changes a rules digest.
	vectorTriggerAmount = 1
)

// build identifies a binary.
type build struct {
	release int
	// isDefective moves one unit too many in a transfer of defectTriggerAmount.
	isDefective bool
	// hasOtherDigest means that the build reads its newest version differently.
	hasOtherDigest bool
}

// registries caches a *rules.Registry for each build, because creating one runs the conformance vectors.
var registries sync.Map

func (b build) getRegistry() *rules.Registry {
	if cached, exists := registries.Load(b); exists {
		return cached.(*rules.Registry)
	}
	var definitions []rules.Definition
	for _, definition := range release.ListDefinitions()[:b.release] {
		if b.isDefective {
			definition = rulestest.AddDefect(definition, defectTriggerAmount)
		}
		if b.hasOtherDigest && int(definition.Version) == b.release {
			definition = rulestest.AddDefect(definition, vectorTriggerAmount)
		}
		definitions = append(definitions, definition)
	}
	registry := rules.NewRegistry(definitions...)
	registries.Store(b, registry)
	return registry
}

// getElection returns the round schedule and ranking of the next height.
func (s *simulation) getElection() election.Schedule {
	return release.ListDefinitions()[s.ledger.header.NextVersion-1].Config.Election
}
