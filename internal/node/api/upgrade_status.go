package api

import (
	"context"
	"maps"
	"slices"

	"nerova.example/ledger/internal/ledger/rules"
	nerovav1 "nerova.example/ledger/proto/nerova/v1"
	"nerova.example/ledger/protocol"
)

// GetUpgradeStatus implements nerovav1connect.LedgerServiceHandler.
func (s *service) GetUpgradeStatus(context.Context, *nerovav1.GetUpgradeStatusRequest) (*nerovav1.GetUpgradeStatusResponse, error) {
	status := s.backend.GetStatus()
	header, system := s.backend.GetHead()
	leading := system.SummarizeReadiness()
	totalPower, requiredPower := leading.TotalPower, leading.RequiredPower
	response := &nerovav1.GetUpgradeStatusResponse{
		GenesisHash: s.genesisHash, Height: header.Height, IsCurrent: status.IsCurrent,
		ActiveVersion: uint32(system.Version), NextVersion: uint32(leading.Version),
		TotalPower: totalPower, ReadyPower: leading.Power,
		RequiredPower: requiredPower, MissingPower: requiredPower - min(leading.Power, requiredPower),
		Operators: tallyOperators(system, leading.VersionDigest),
	}
	if leading.Power > 0 {
		response.RulesDigest = leading.Digest.String()
	}
	response.ScheduledHeight, response.EstimatedTimeMs = system.EstimateConfirmation(header)
	return response, nil
}

// tallyOperators returns each operator's readiness for target, sorted by name.
func tallyOperators(system *rules.System, target protocol.VersionDigest) []*nerovav1.OperatorReadiness {
	operators := make(map[string]*nerovav1.OperatorReadiness)
	for _, validator := range system.NextValidators.Validators() {
		operator := operators[validator.Operator]
		if operator == nil {
			operator = &nerovav1.OperatorReadiness{Operator: validator.Operator}
			operators[validator.Operator] = operator
		}
		operator.ValidatorCount++
		operator.Power += validator.Power
		switch system.ClassifySignal(validator.PublicKey, target) {
		case rules.SignalReady:
			operator.ReadyCount++
			operator.ReadyPower += validator.Power
		case rules.SignalMismatched:
			operator.MismatchedPower += validator.Power
		}
	}
	sorted := make([]*nerovav1.OperatorReadiness, 0, len(operators))
	for _, name := range slices.Sorted(maps.Keys(operators)) {
		sorted = append(sorted, operators[name])
	}
	return sorted
}
