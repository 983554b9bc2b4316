package api

import (
	"context"
	"maps"
	"slices"

	"nerova.example/ledger/internal/ledger/rules"
	"nerova.example/ledger/internal/node/monitoring"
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
	response.NotBeforeMs = system.NotBeforeMs
	if slip := status.Slip; slip != nil {
		response.Slip = &nerovav1.Slip{Height: slip.Height, Count: uint32(slip.Count), Cause: string(slip.Cause), Reason: slip.Reason}
	}
	for _, validator := range monitoring.NewSample(status, system).Validators {
		response.Validators = append(response.Validators, &nerovav1.ValidatorState{
			PublicKey: validator.PublicKey.String(), Operator: validator.Operator, Power: validator.Power, Region: validator.Region,
			Release: uint32(validator.Release), Build: validator.Build, Signal: string(validator.Signal), State: validator.GetState(),
			LastSeenMs: validator.LastSeenMs, HeightCount: validator.HeightCount, VoteShare: validator.VoteShare, LateShare: validator.LateShare,
		})
	}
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
