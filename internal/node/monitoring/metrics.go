package monitoring

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"strconv"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"nerova.example/ledger/internal/ledger/rules"
	"nerova.example/ledger/internal/nodeinfo"
)

// maxConcurrentScrapes bounds the CPU time that scrapes can take. Further ones get status 503.
const maxConcurrentScrapes = 4

// maxReleaseLead bounds the values of the release label, which peers choose. A
// release further ahead of this node's is reported as 0, unknown.
const maxReleaseLead = 8

var modes = []nodeinfo.Mode{
	nodeinfo.ModeStarting, nodeinfo.ModeCatchingUp, nodeinfo.ModeVoting, nodeinfo.ModeFollowing, nodeinfo.ModeStandby, nodeinfo.ModeFenced,
	nodeinfo.ModeDraining, nodeinfo.ModeDuplicateKey, nodeinfo.ModeDiverged, nodeinfo.ModeUnsupportedVersion,
}

// NewMetricsHandler serves the metrics of the process, of the sampled status and of others.
// With the query per_validator=true, it adds series for each validator.
func NewMetricsHandler(sampler *Sampler, others ...prometheus.Gatherer) http.Handler {
	registry := prometheus.NewRegistry()
	registry.MustRegister(statusCollector{sampler})
	gatherers := append(prometheus.Gatherers{prometheus.DefaultGatherer, registry}, others...)
	validatorRegistry := prometheus.NewRegistry()
	validatorRegistry.MustRegister(validatorCollector{sampler})
	options := promhttp.HandlerOpts{MaxRequestsInFlight: maxConcurrentScrapes}
	bounded, detailed := promhttp.HandlerFor(gatherers, options), promhttp.HandlerFor(prometheus.Gatherers{gatherers, validatorRegistry}, options)
	return http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		if request.URL.Query().Get("per_validator") == "true" {
			detailed.ServeHTTP(w, request)
		} else {
			bounded.ServeHTTP(w, request)
		}
	})
}

// statusCollector derives all its gauges from one sample, so they agree with one another.
type statusCollector struct{ sampler *Sampler }

// Describe implements prometheus.Collector. The set of gauges depends on the node's mode.
func (statusCollector) Describe(chan<- *prometheus.Desc) {}

// Collect implements prometheus.Collector.
func (c statusCollector) Collect(output chan<- prometheus.Metric) {
	w := gaugeWriter(output)
	sample, err := c.sampler.ReadSample(context.Background())
	w.writeGauge("nerova_healthy", "1 if the event loop answers.", convertBool(err == nil), nil)
	if err == nil {
		w.writeNode(sample)
		w.writePair(sample.Pair)
		w.writeValidators(sample)
		w.writeAttendance(sample)
		w.writeUpgrade(sample)
		w.writeStorage(sample.Storage)
	}
}

type gaugeWriter chan<- prometheus.Metric

func (w gaugeWriter) writeGauge(name, help string, value float64, labels prometheus.Labels) {
	w <- prometheus.MustNewConstMetric(prometheus.NewDesc(name, help, nil, labels), prometheus.GaugeValue, value)
}

func (w gaugeWriter) writeNode(s *Sample) {
	for _, mode := range modes {
		w.writeGauge("nerova_status", "1 for the node's mode.", convertBool(mode == s.Mode), prometheus.Labels{"mode": string(mode)})
	}
	w.writeGauge("nerova_ready", "1 if the node admits transactions.", convertBool(s.IsReady()), nil)
	w.writeGauge("nerova_is_validator", "1 if the node's key is in the validator set.", convertBool(s.ValidatorIndex >= 0), nil)
	w.writeGauge("nerova_release", "Release of this binary.", float64(s.Release), nil)
	w.writeGauge("nerova_height", "Last committed height.", float64(s.Header.Height), nil)
	w.writeGauge("nerova_network_height", "Highest height that peers are known to have committed.", float64(s.NetworkHeight), nil)
	w.writeGauge("nerova_round", "Round of the height that is being decided.", float64(s.Round), nil)
	w.writeGauge("nerova_block_timestamp_seconds", "Time of the last committed block.", float64(s.Header.TimeMs)/1000, nil)
	w.writeGauge("nerova_mempool_transactions", "Admitted transactions that await a block.", float64(s.PendingCount), nil)
	w.writeGauge("nerova_connected_peers", "Connected validators and followers.", float64(s.ConnectedPeerCount), nil)
	w.writeGauge("nerova_relayed_peers", "Validators that this node reaches only through others.", float64(s.RelayedPeerCount), nil)
	w.writeGauge("nerova_missing_links", "Pairs of reachable validators without a working link.", float64(s.MissingLinkCount), nil)
	suspended := s.System.Proposers.ListSuspended(s.System.Validators, s.Header.Height+1)
	w.writeGauge("nerova_suspended_proposers", "Validators that rank last because a majority reported their turn.", float64(len(suspended)), nil)
	w.writeGauge("nerova_is_suspended", "1 if this node is a suspended proposer.", convertBool(slices.Contains(suspended, s.ValidatorIndex)), nil)
	w.writeGauge("nerova_clock_skew_seconds", "Local clock minus the median of the peers' clocks.", s.ClockSkew.Seconds(), nil)
	w.writeGauge("nerova_evidence_records", "Stored pairs of conflicting votes.", float64(s.EvidenceCount), nil)
	var divergenceHeight uint64
	if s.Divergence != nil {
		divergenceHeight = s.Divergence.Height
	}
	w.writeGauge("nerova_divergence_height", "Height of the latest divergence report, or 0.", float64(divergenceHeight), nil)
}

func (w gaugeWriter) writeValidators(s *Sample) {
	w.writeGauge("nerova_validators", "Members of the validator set.", float64(len(s.Validators)), nil)
	w.writeGauge("nerova_voting_power", "Total power of the validator set.", float64(s.System.Validators.TotalPower()), nil)
	if s.HasLiveness {
		w.writeGauge("nerova_live_power", "Power that is connected and was seen voting recently.", float64(s.Topology.ComputeQuorumStatus().LivePower), nil)
	}
	powerByRelease := map[int]uint64{}
	for _, validator := range s.Validators {
		if validator.Release > s.Release+maxReleaseLead {
			validator.Release = 0
		}
		powerByRelease[validator.Release] += validator.Power
	}
	for release, power := range powerByRelease {
		w.writeGauge("nerova_release_power", "Power by the release that it last reported; 0 is unknown.", float64(power),
			prometheus.Labels{"release": strconv.Itoa(release)})
	}
}

func (w gaugeWriter) writeUpgrade(s *Sample) {
	w.writeGauge("nerova_protocol_version", "Protocol version of the next height.", float64(s.System.Version), nil)
	w.writeGauge("nerova_block_interval_seconds", "Configured time between blocks.", float64(s.System.Parameters.BlockIntervalMs)/1000, nil)
	w.writeGauge("nerova_upgrade_ready_power", "Power that signals the leading rules digest of the next version.", float64(s.Readiness.Power), nil)
	w.writeGauge("nerova_upgrade_required_power", "Power that schedules the next version.", float64(s.Readiness.RequiredPower), nil)
	scheduledHeight, _ := s.System.EstimateConfirmation(s.Header)
	w.writeGauge("nerova_upgrade_scheduled_height", "Height that may confirm the next version, or 0.", float64(scheduledHeight), nil)
	w.writeGauge("nerova_upgrade_supported", "1 if this release has the next version.", convertBool(slices.Contains(s.Supported, s.Readiness.Version)), nil)
	slip := cmp.Or(s.Slip, &nodeinfo.Slip{})
	w.writeGauge("nerova_upgrade_slips", "Postponements of the next version that this process saw, with the cause of the last.", float64(slip.Count),
		prometheus.Labels{"cause": string(slip.Cause)})
	var mismatchedPower uint64
	for _, validator := range s.Validators {
		if validator.Signal == rules.SignalMismatched {
			mismatchedPower += validator.Power
		}
	}
	w.writeGauge("nerova_upgrade_mismatched_power", "Power that signals another rules digest of the next version.", float64(mismatchedPower), nil)
}

func convertBool(value bool) float64 {
	if value {
		return 1
	}
	return 0
}
