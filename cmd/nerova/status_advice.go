package main

import (
	"context"
	"fmt"
	"io"
	"math"
	"slices"

	"nerova.example/ledger/client"
	"nerova.example/ledger/internal/nodeinfo"
	"nerova.example/ledger/internal/operations/governance"
	nerovav1 "nerova.example/ledger/proto/nerova/v1"
)

// warningClockSkewMs is the skew above which a validator stops proposing.
const warningClockSkewMs = 5000

// adviceByMode tells an operator what to do about a node that does not vote.
var adviceByMode = map[nodeinfo.Mode]string{
	nodeinfo.ModeStarting:           "if this lasts, look up the reason in docs/runbooks/lost-quorum.md; --peers and the log show each connection",
	nodeinfo.ModeCatchingUp:         "wait; if the height does not rise, add a current node with 'nerova peer add'",
	nodeinfo.ModeFenced:             "wait for the other validators to commit that height; if they have no quorum, see 'nerova fence --help'",
	nodeinfo.ModeDuplicateKey:       "stop all processes with this key, then start exactly one",
	nodeinfo.ModeDiverged:           "keep the divergence report, install a correct release, then run 'nerova repair'; for conflicting certificates, contact the other operators",
	nodeinfo.ModeUnsupportedVersion: "restart on a release that supports the active version; it continues from this disk",
}

// findStopHeight returns nodeReport.StopHeight for the node at endpointIndex.
func findStopHeight(ctx context.Context, ledger *client.Client, endpointIndex int, status *nerovav1.GetStatusResponse) (uint64, error) {
	schedule, err := ledger.GetUpgradeStatus(ctx, client.WithOnlyEndpoint(endpointIndex))
	if err != nil || slices.Contains(status.GetSupportedVersions(), schedule.GetNextVersion()) {
		return 0, err
	}
	return schedule.GetScheduledHeight(), nil
}

// writeDiagnosis explains what the mode alone does not.
func writeDiagnosis(w io.Writer, status *nerovav1.GetStatusResponse) {
	if advice := adviceByMode[nodeinfo.Mode(status.GetMode())]; advice != "" {
		fmt.Fprintf(w, "Next step:\t%s\n", advice)
	}
	if math.Abs(status.GetClockSkewMs()) > warningClockSkewMs {
		fmt.Fprintln(w, "Warning:\tcorrect the clock: a validator stops proposing at a skew of 5 s, and refuses proposals at 10 s")
	}
	if nodeinfo.Mode(status.GetMode()) == nodeinfo.ModeFollowing && status.GetIsCurrent() && !status.GetCanSign() {
		fmt.Fprintln(w, "Signing:\tthis follower could not vote as a validator yet, or its build does not report that; see docs/governance.md")
	}
	topology, err := governance.DecodeTopology(status)
	if err != nil {
		return // A follower sees no votes.
	}
	if quorum := topology.ComputeQuorumStatus(); status.GetIsCurrent() && !quorum.HasQuorum() {
		fmt.Fprintln(w, "Live power:\tunknown until the votes of a quorum are seen")
	} else {
		writeQuorumStatus(w, quorum)
	}
}

func writeQuorumStatus(w io.Writer, quorum *nodeinfo.QuorumStatus) {
	fmt.Fprintf(w, "Live power:\t%d of %d; %d required\n", quorum.LivePower, quorum.TotalPower, quorum.QuorumPower)
	if len(quorum.CriticalOperators) > 0 {
		fmt.Fprintf(w, "Spare power:\t%d; the network halts if one of these operators fails: %s\n", quorum.SparePower, formatOperators(quorum.CriticalOperators))
	} else {
		fmt.Fprintf(w, "Spare power:\t%d\n", quorum.SparePower)
	}
	if len(quorum.NotLive) > 0 {
		fmt.Fprintf(w, "Not live:\t%s\n", formatOperators(quorum.NotLive))
	}
}
