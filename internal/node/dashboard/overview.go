package dashboard

import (
	"cmp"
	"net/http"
	"slices"
	"strconv"

	"nerova.example/ledger/internal/ledger/rules"
	"nerova.example/ledger/internal/node/monitoring"
	"nerova.example/ledger/internal/nodeinfo"
	"nerova.example/ledger/protocol"
)

type overview struct {
	PageVersion     string                 `json:"page_version"`
	Genesis         protocol.Hash          `json:"genesis"`
	Parameters      protocol.Parameters    `json:"parameters"`
	ProtocolVersion protocol.Version       `json:"protocol_version"`
	Height          uint64                 `json:"height"`
	NetworkHeight   uint64                 `json:"network_height"`
	Node            nodeSummary            `json:"node"`
	Upgrade         upgradeSummary         `json:"upgrade"`
	Validators      []monitoring.Validator `json:"validators"`
	Divergence      *nodeinfo.Divergence   `json:"divergence"`
	EvidenceCount   int                    `json:"evidence_count"`
	// Liveness is nil unless Node.HasLiveness.
	Liveness         *nodeinfo.QuorumStatus `json:"liveness"`
	SuspendedIndexes []int                  `json:"suspended_indexes"`
	Storage          *storageSummary        `json:"storage"`
	// Blocks holds the recent blocks above the requested height, oldest first.
	Blocks      []blockSummary `json:"blocks"`
	BlocksError string         `json:"blocks_error,omitempty"`
}

type nodeSummary struct {
	Release      int           `json:"release"`
	Mode         nodeinfo.Mode `json:"mode"`
	Reason       string        `json:"reason"`
	Progress     string        `json:"progress,omitempty"`
	IsReady      bool          `json:"is_ready"`
	HasLiveness  bool          `json:"has_liveness"`
	Round        uint32        `json:"round"`
	PeerCount    int           `json:"peer_count"`
	PendingCount int           `json:"pending_count"`
	ClockSkewMs  int64         `json:"clock_skew_ms"`
}

type storageSummary struct {
	Fields             []nodeinfo.Field `json:"fields"`
	Warnings           []string         `json:"warnings"`
	IsRefusingPayments bool             `json:"is_refusing_payments"`
}

type upgradeSummary struct {
	Version         protocol.Version `json:"version"`
	ReadyPower      uint64           `json:"ready_power"`
	RequiredPower   uint64           `json:"required_power"`
	TotalPower      uint64           `json:"total_power"`
	ScheduledHeight uint64           `json:"scheduled_height"`
	// IsSupported is false if this node lacks the rules of Version or signals another digest for them.
	IsSupported bool           `json:"is_supported"`
	NotBeforeMs uint64         `json:"not_before_ms,omitzero"`
	Slip        *nodeinfo.Slip `json:"slip,omitempty"`
}

func (s *server) getOverview(request *http.Request, sample *monitoring.Sample) (any, error) {
	afterHeight, err := strconv.ParseUint(cmp.Or(request.FormValue("after"), "0"), 10, 64)
	if err != nil {
		return nil, newInputError("after is %.40q, expected a height", request.FormValue("after"))
	}
	system, readiness := sample.System, sample.Readiness
	scheduledHeight, _ := system.EstimateConfirmation(sample.Header)
	response := overview{
		PageVersion: s.pageVersion, Genesis: system.Genesis, Parameters: system.Parameters, ProtocolVersion: system.Version,
		Height: sample.Header.Height, NetworkHeight: sample.NetworkHeight,
		Node: nodeSummary{
			Release: sample.Release, Mode: sample.Mode, Reason: sample.Reason, IsReady: sample.IsServingState(), HasLiveness: sample.HasLiveness,
			Round: sample.Round, PeerCount: sample.ConnectedPeerCount, PendingCount: sample.PendingCount, ClockSkewMs: sample.ClockSkew.Milliseconds(),
		},
		Upgrade: upgradeSummary{
			Version: readiness.Version, ReadyPower: readiness.Power, RequiredPower: readiness.RequiredPower,
			TotalPower: readiness.TotalPower, ScheduledHeight: scheduledHeight, NotBeforeMs: system.NotBeforeMs, Slip: sample.Slip,
			IsSupported: slices.Contains(sample.Supported, readiness.Version) &&
				system.ClassifySignal(sample.PublicKey, readiness.VersionDigest) != rules.SignalMismatched,
		},
		Validators: sample.Validators, Divergence: sample.Divergence, EvidenceCount: sample.EvidenceCount,
		SuspendedIndexes: system.Proposers.ListSuspended(system.Validators, sample.Header.Height+1),
	}
	// A current node lacks the votes of a quorum when it has just started, not because validators failed.
	if quorum := sample.Topology.ComputeQuorumStatus(); sample.IsCurrent && !quorum.HasQuorum() {
		response.Node.HasLiveness, response.Validators = false, markLivenessUnknown(sample.Validators, monitoring.LivenessConnected)
	} else if !sample.IsCurrent && sample.Mode == nodeinfo.ModeVoting && quorum.HasQuorum() {
		// Votes age by height, so those of the last block would count for as long as no further one commits.
		response.Node.HasLiveness, response.Validators = false, markLivenessUnknown(sample.Validators, monitoring.LivenessVoting)
	} else if sample.HasLiveness {
		response.Liveness = quorum
	}
	if storage := sample.Storage; storage != nil {
		response.Storage = &storageSummary{Fields: storage.ListFields(), Warnings: storage.ListWarnings(), IsRefusingPayments: storage.PauseReason != ""}
	}
	if sample.Progress != nil {
		response.Node.Progress = sample.Progress.String()
	}
	// An operator needs the status most when the block log is damaged.
	if s.Ledger != nil {
		if response.Blocks, err = s.blocks.listBlocks(s.Ledger, sample, afterHeight); err != nil {
			response.BlocksError = err.Error()
		}
	}
	return response, nil
}

// markLivenessUnknown returns a copy in which no other validator has the liveness replaced.
func markLivenessUnknown(validators []monitoring.Validator, replaced monitoring.Liveness) []monitoring.Validator {
	validators = slices.Clone(validators)
	for index := range validators {
		if validators[index].Liveness == replaced && !validators[index].IsSelf {
			validators[index].Liveness = monitoring.LivenessUnknown
		}
	}
	return validators
}

func (s *server) getEvidence(request *http.Request, sample *monitoring.Sample) (any, error) {
	return s.runExclusively(request.Context(), func() (any, error) { return nodeinfo.LoadEvidence(s.EvidencePath, sample.System.Genesis) })
}
