package main

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"slices"
	"sync"

	"github.com/spf13/cobra"

	"nerova.example/ledger/client"
	"nerova.example/ledger/internal/nodeinfo"
	nerovav1 "nerova.example/ledger/proto/nerova/v1"
)

type nodeReport struct {
	Node   string                                   `json:"node"`
	Status jsonMessage[*nerovav1.GetStatusResponse] `json:"status,omitzero"`
	Error  string                                   `json:"error,omitempty"`
	// StopHeight is the last height before a scheduled version that the node lacks, or 0.
	StopHeight uint64 `json:"stop_height,omitzero"`
}

func newStatusCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "status",
		Short: "Print each node's height, release and peers, and why it does not vote",
		Args:  cobra.NoArgs,
	}
	hasPeerTable := command.Flags().Bool("peers", false, "list every peer")
	expectedMode := command.Flags().String("wait-for", "", "wait until every node is current in this `mode`: voting, following or standby")
	var network *networkFlags
	network = setClientAction(command, func(ledger *client.Client, _ []string) error {
		if !slices.Contains([]nodeinfo.Mode{"", nodeinfo.ModeVoting, nodeinfo.ModeFollowing, nodeinfo.ModeStandby}, nodeinfo.Mode(*expectedMode)) {
			return newUsageError("--wait-for is %q, expected voting, following or standby", *expectedMode)
		}
		reports, waitErr := waitForMode(command, ledger, network.nodes, *expectedMode)
		err := printResult(command, reports, func(w io.Writer) {
			for index, report := range reports {
				if index > 0 {
					fmt.Fprintln(w)
				}
				report.writeText(w, *hasPeerTable)
			}
		})
		for _, report := range reports {
			if err == nil && report.Error != "" {
				err = &exitError{code: exitNoAnswer, cause: fmt.Errorf("no status from node %s", report.Node)}
			}
		}
		return cmp.Or(err, waitErr)
	})
	return command
}

// waitForMode returns the last reports that the timeout did not interrupt. An empty expectedMode asks once.
func waitForMode(command *cobra.Command, ledger *client.Client, nodes []string, expectedMode string) (reports []nodeReport, err error) {
	ctx := command.Context()
	isPending := func(report nodeReport) bool {
		return expectedMode != "" && (report.Status.message.GetMode() != expectedMode || !report.Status.message.GetIsCurrent())
	}
	pollUntil(ctx, func() bool {
		if latest := collectNodeReports(command, ledger, nodes); reports == nil || ctx.Err() == nil {
			reports = latest
		}
		return !slices.ContainsFunc(reports, isPending)
	})
	if slices.ContainsFunc(reports, isPending) {
		return reports, fmt.Errorf("wait for mode %s: %w", expectedMode, ctx.Err())
	}
	return reports, nil
}

func collectNodeReports(command *cobra.Command, ledger *client.Client, nodes []string) []nodeReport {
	reports := make([]nodeReport, len(nodes))
	var group sync.WaitGroup
	for index, node := range nodes {
		group.Go(func() {
			status, err := ledger.GetStatus(command.Context(), index)
			reports[index].Node, reports[index].Status.message = node, status
			if err == nil {
				reports[index].StopHeight, err = findStopHeight(command.Context(), ledger, index, status)
			}
			if err != nil {
				reports[index].Error = err.Error()
			}
		})
	}
	group.Wait()
	return reports
}

func (r nodeReport) writeText(w io.Writer, hasPeerTable bool) {
	fmt.Fprintf(w, "Node:\t%s\n", r.Node)
	if r.Error != "" {
		fmt.Fprintf(w, "Error:\t%s\n", r.Error)
		return
	}
	status := r.Status.message
	fmt.Fprintf(w, "Network:\t%s\nPublic key:\t%s\n", status.GetNetworkName(), status.GetPublicKey())
	if status.GetValidatorIndex() >= 0 {
		fmt.Fprintf(w, "Validator:\tindex %d, operator %s, power %d\n", status.GetValidatorIndex(), status.GetOperator(), status.GetPower())
	}
	if status.GetRegion() != "" {
		fmt.Fprintf(w, "Region:\t%s\n", status.GetRegion())
	}
	fmt.Fprintf(w, "Mode:\t%s\n", status.GetMode())
	if status.GetReason() != "" {
		fmt.Fprintf(w, "Reason:\t%s\n", status.GetReason())
	}
	writePair(w, status.GetPair())
	if r.StopHeight != 0 {
		fmt.Fprintf(w, "Warning:\tthe node stops after height %d; install a release that supports the scheduled protocol version\n", r.StopHeight)
	}
	writeDiagnosis(w, status)
	fmt.Fprintf(w, "Release:\t%d\nProtocol version:\t%d\n", status.GetRelease(), status.GetProtocolVersion())
	if status.GetBuild() != "" {
		fmt.Fprintf(w, "Build:\t%s\n", status.GetBuild())
	}
	fmt.Fprintf(w, "Height:\t%d at %s; now in round %d\n", status.GetHeight(), formatUnixMs(status.GetBlockTimeMs()), status.GetRound())
	if !status.GetIsCurrent() {
		fmt.Fprintf(w, "Warning:\tthe node is not current; the highest known height is %d\n", status.GetNetworkHeight())
	}
	fmt.Fprintf(w, "Pending transactions:\t%d\nClock skew:\t%d ms\n", status.GetPendingCount(), int64(status.GetClockSkewMs()))
	if status.GetEvidenceCount() > 0 {
		fmt.Fprintf(w, "Conflicting vote pairs:\t%d\n", status.GetEvidenceCount())
	}
	writeStorage(w, status.GetStorage())
	for _, suspension := range status.GetSuspensions() {
		name := fmt.Sprintf("%.16s (%s)", suspension.GetPublicKey(), suspension.GetOperator())
		if suspension.GetPublicKey() == status.GetPublicKey() {
			name = "this node"
		}
		fmt.Fprintf(w, "Suspended proposer:\t%s, until height %d\n", name, suspension.GetEndHeight())
	}
	writePeers(w, status.GetPeers(), hasPeerTable)
	var divergence bytes.Buffer
	if json.Indent(&divergence, []byte(status.GetDivergenceReport()), "", "  ") == nil {
		fmt.Fprintf(w, "Divergence report:\n%s\n", &divergence)
	}
}

func writePeers(w io.Writer, peers []*nerovav1.Peer, hasTable bool) {
	connectedCount, liveCount := 0, 0
	for _, peer := range peers {
		if peer.GetIsConnected() {
			connectedCount++
		}
		if peer.GetIsLive() {
			liveCount++
		}
	}
	fmt.Fprintf(w, "Peers:\t%d known, %d connected, %d live\n", len(peers), connectedCount, liveCount)
	writeMissingLinks(w, peers, hasTable)
	if !hasTable {
		return
	}
	fmt.Fprintln(w, "\nPEER\tOPERATOR\tPOWER\tCONNECTED\tLIVE\tRELEASE\tHEIGHT\tROUND TRIP\tREGION\tBUILD")
	for _, peer := range peers {
		fmt.Fprintf(w, "%.16s\t%s\t%d\t%t\t%t\t%d\t%d\t%.1f ms\t%s\t%s\n", peer.GetPublicKey(), peer.GetOperator(), peer.GetPower(),
			peer.GetIsConnected(), peer.GetIsLive(), peer.GetRelease(), peer.GetHeight(), peer.GetRoundTripMs(), cmp.Or(peer.GetRegion(), emptyCell), cmp.Or(peer.GetBuild(), emptyCell))
	}
}
