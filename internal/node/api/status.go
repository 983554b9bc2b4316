package api

import (
	"context"
	"encoding/json"
	"time"

	"nerova.example/ledger/internal/ledger/rules"
	"nerova.example/ledger/internal/nodeinfo"
	nerovav1 "nerova.example/ledger/proto/nerova/v1"
	"nerova.example/ledger/protocol"
)

// GetStatus implements nerovav1connect.LedgerServiceHandler.
func (s *service) GetStatus(ctx context.Context, _ *nerovav1.GetStatusRequest) (*nerovav1.GetStatusResponse, error) {
	status, system := s.backend.GetStatus(), s.backend.GetSystem()
	if getCall(ctx).isLimited() {
		// A divergence report names transactions and balances. The other two measure the traffic of other clients.
		status.Divergence, status.PendingCount, status.Storage = nil, 0, nil
	}
	response := &nerovav1.GetStatusResponse{
		GenesisHash: s.genesisHash, NetworkName: system.Parameters.NetworkName,
		PublicKey: status.PublicKey.String(), ValidatorIndex: int32(status.ValidatorIndex), Release: uint32(status.Release),
		Mode: string(status.Mode), Reason: status.Reason, IsCurrent: status.IsCurrent, CanSign: status.CanSign,
		Height: status.Header.Height, BlockHash: status.Header.ComputeHash().String(), BlockTimeMs: status.Header.TimeMs,
		ProtocolVersion: uint32(status.Header.NextVersion), Round: status.Round, NetworkHeight: status.NetworkHeight,
		PendingCount: uint32(status.PendingCount), EvidenceCount: uint32(status.EvidenceCount),
		ClockSkewMs: convertToMilliseconds(status.ClockSkew), Storage: encodeStorage(status.Storage),
	}
	if pair := status.Pair; pair != nil {
		response.Pair = &nerovav1.Pair{
			IsActive: pair.IsActive, PartnerState: string(pair.Partner.State), PartnerName: pair.Partner.Name,
			PartnerRelease: uint32(pair.Partner.Release), PartnerHeight: pair.Partner.Height,
		}
	}
	response.TotalPower = system.Validators.TotalPower()
	response.Operator, response.Power = findOperatorAndPower(system.Validators, status.PublicKey)
	response.Region, response.Build = findRegion(system, status.PublicKey), status.Build
	for _, version := range status.Supported {
		response.SupportedVersions = append(response.SupportedVersions, uint32(version))
	}
	for _, peer := range status.Peers {
		response.Peers = append(response.Peers, encodePeer(peer, system))
	}
	for _, suspension := range system.Proposers.ListActive(system.Validators, status.Header.Height+1) {
		operator, _ := findOperatorAndPower(system.Validators, suspension.Proposer)
		endHeight, _ := suspension.EstimateEnd(system.GetMoment(status.Header))
		response.Suspensions = append(response.Suspensions, &nerovav1.Suspension{PublicKey: suspension.Proposer.String(), Operator: operator, EndHeight: endHeight})
	}
	if progress := status.Progress; progress != nil {
		response.Reason += "; " + progress.String()
		response.SyncProgress = &nerovav1.SyncProgress{
			Stage: progress.Stage, Fraction: progress.Fraction, RemainingMs: uint64(progress.Remaining.Milliseconds()),
			BlocksPerSecond: progress.BlocksPerSecond, BytesPerSecond: progress.BytesPerSecond,
		}
	}
	if status.Divergence != nil {
		report, err := json.Marshal(status.Divergence)
		if err != nil {
			return nil, s.convertError(ctx, err)
		}
		response.DivergenceReport = string(report)
	}
	return response, nil
}

func encodePeer(peer nodeinfo.Peer, system *rules.System) *nerovav1.Peer {
	message := &nerovav1.Peer{
		PublicKey: peer.PublicKey.String(), IsConnected: peer.IsConnected, IsLive: peer.IsLive, CanSign: peer.CanSign,
		Release: uint32(peer.Release), Height: peer.Height, RoundTripMs: convertToMilliseconds(peer.RoundTrip), CanRelay: peer.CanRelay,
		Region: findRegion(system, peer.PublicKey), Build: peer.Build,
	}
	for _, relay := range peer.Relays {
		message.Relays = append(message.Relays, relay.String())
	}
	for _, index := range peer.MissingLinks {
		message.MissingLinks = append(message.MissingLinks, uint32(index))
	}
	message.Operator, message.Power = findOperatorAndPower(system.Validators, peer.PublicKey)
	return message
}

func findRegion(system *rules.System, key protocol.PublicKey) string {
	if index, isValidator := system.Validators.FindIndex(key); isValidator {
		return system.Regions.Current.GetName(index)
	}
	return ""
}

func findOperatorAndPower(validators *protocol.ValidatorSet, key protocol.PublicKey) (operator string, power uint64) {
	if index, isValidator := validators.FindIndex(key); isValidator {
		return validators.At(index).Operator, validators.At(index).Power
	}
	return "", 0
}

func convertToMilliseconds(duration time.Duration) float64 {
	return float64(duration.Microseconds()) / 1000
}
