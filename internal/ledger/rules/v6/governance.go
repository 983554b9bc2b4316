package v6

import "nerova.example/ledger/internal/ledger/rules"

// configureGovernance adds the regional election. journal/regions.md derives the settings.
func configureGovernance(config *rules.Config) {
	config.Election.HasStandby, config.Election.WholeSetPeriod = true, 64
}
