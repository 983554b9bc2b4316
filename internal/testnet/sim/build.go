package sim

import (
	"sync"

	"nerova.example/ledger/internal/ledger/election"
	"nerova.example/ledger/internal/ledger/release"
	"nerova.example/ledger/internal/ledger/rules"
	"nerova.example/ledger/internal/ledger/rules/rulestest"
)

const (
	// OldestRelease is the oldest release that the latest one accepts as a peer.
	OldestRelease = 4
	// defectTriggerAmount is in no conformance vector, so its defect leaves the rules digests unchanged.
	defectTriggerAmount = 666
	// vectorTriggerAmount is in the conformance vectors, so its defect changes a rules digest.
	vectorTriggerAmount = 1
)

// build identifies a binary.
type build struct {
	// release selects the capabilities that the build offers to its peers.
	release int
	// newestVersion is the last protocol version that the build has. It can be below release, so that every activation is simulated.
	newestVersion int
	// isDefective moves one unit too many in a transfer of defectTriggerAmount.
	isDefective bool
	// hasOtherDigest means that the build reads its newest version differently.
	hasOtherDigest bool
}

// newBuild returns the oldest supported release that has the protocol versions up to newestVersion.
func newBuild(newestVersion int) build {
	return build{release: max(newestVersion, OldestRelease), newestVersion: newestVersion}
}

// addDefect returns b with isDefective set.
func (b build) addDefect() build {
	b.isDefective = true
	return b
}

// registries caches a *rules.Registry for each build, because creating one runs the conformance vectors.
var registries sync.Map

func (b build) getRegistry() *rules.Registry {
	b.release = 0
	if cached, exists := registries.Load(b); exists {
		return cached.(*rules.Registry)
	}
	registry := rules.NewRegistry(b.listDefinitions()...)
	registries.Store(b, registry)
	return registry
}

func (b build) listDefinitions() (definitions []rules.Definition) {
	for _, definition := range release.ListDefinitions()[:b.newestVersion] {
		if b.isDefective {
			definition = rulestest.AddDefect(definition, defectTriggerAmount)
		}
		if b.hasOtherDigest && int(definition.Version) == b.newestVersion {
			definition = rulestest.AddDefect(definition, vectorTriggerAmount)
		}
		definitions = append(definitions, definition)
	}
	return definitions
}

// getElection returns the round schedule and ranking of the next height.
func (s *simulation) getElection() election.Schedule {
	return release.ListDefinitions()[s.ledger.header.NextVersion-1].Config.Election
}
