package monitoring

import (
	"context"
	"strconv"

	"github.com/prometheus/client_golang/prometheus"
)

// keyLabelLength is the number of digits of a public key that the commands accept as its prefix.
const keyLabelLength = 16

// validatorCollector exports the series that grow with the validator set.
type validatorCollector struct{ sampler *Sampler }

// Describe implements prometheus.Collector.
func (validatorCollector) Describe(chan<- *prometheus.Desc) {}

// Collect implements prometheus.Collector.
func (c validatorCollector) Collect(output chan<- prometheus.Metric) {
	sample, err := c.sampler.ReadSample(context.Background())
	if err != nil {
		return
	}
	w := gaugeWriter(output)
	for _, validator := range sample.Validators {
		labels := prometheus.Labels{"validator": validator.PublicKey.String()[:keyLabelLength], "operator": validator.Operator}
		if validator.LastSeenMs != 0 {
			w.writeGauge("nerova_validator_last_seen_timestamp_seconds", "Time of the validator's last message or vote.", float64(validator.LastSeenMs)/1000, labels)
		}
		if validator.HeightCount > 0 {
			w.writeGauge("nerova_validator_vote_ratio", "Share of the recent heights at which the validator voted.", validator.VoteShare, labels)
			w.writeGauge("nerova_validator_late_vote_ratio", "Share of the recent heights at which it voted late.", validator.LateShare, labels)
		}
		labels["region"], labels["release"], labels["build"] = validator.Region, strconv.Itoa(validator.Release), validator.Build
		labels["state"], labels["signal"] = validator.GetState(), string(validator.Signal)
		w.writeGauge("nerova_validator_info", "1, with what this node knows about the validator.", 1, labels)
	}
}

// writeAttendance writes the sums that the default scrape has in place of validatorCollector's series.
func (w gaugeWriter) writeAttendance(s *Sample) {
	w.writeGauge("nerova_build_info", "1, with the commit of this binary.", 1, prometheus.Labels{"build": s.Build})
	if !s.HasLiveness {
		return
	}
	var offlinePower, latePower uint64
	for _, validator := range s.Validators {
		if validator.Liveness == LivenessOffline {
			offlinePower += validator.Power
		} else if validator.IsLate {
			latePower += validator.Power
		}
		if validator.IsSelf {
			w.writeGauge("nerova_vote_ratio", "Share of the recent heights at which this node voted, or 0 before the first.", validator.VoteShare, nil)
		}
	}
	w.writeGauge("nerova_offline_power", "Power that this node cannot reach.", float64(offlinePower), nil)
	w.writeGauge("nerova_late_power", "Connected power most of whose recent votes were late.", float64(latePower), nil)
}
