package main

import (
	"fmt"
	"io"
	"strings"

	nerovav1 "nerova.example/ledger/proto/nerova/v1"
)

// maxSummarizedLinkCount is how many lines about missing links a status has without --peers.
const maxSummarizedLinkCount = 5

// writeMissingLinks names the relays of the node's own missing links, and then those that its peers report.
func writeMissingLinks(w io.Writer, peers []*nerovav1.Peer, isComplete bool) {
	names := map[string]string{}
	for _, peer := range peers {
		names[peer.GetPublicKey()] = fmt.Sprintf("%.16s (%s)", peer.GetPublicKey(), peer.GetOperator())
	}
	var own, reported []string
	for _, peer := range peers {
		var relays, unheard []string
		for _, key := range peer.GetRelays() {
			relays = append(relays, names[key])
		}
		for _, index := range peer.GetMissingLinks() {
			if int(index) < len(peers) {
				unheard = append(unheard, names[peers[index].GetPublicKey()])
			}
		}
		if len(relays) > 0 {
			own = append(own, fmt.Sprintf("this node reaches %s through %s", names[peer.GetPublicKey()], strings.Join(relays, ", ")))
		}
		if len(unheard) > 0 {
			reported = append(reported, fmt.Sprintf("%s does not hear %s", names[peer.GetPublicKey()], strings.Join(unheard, ", ")))
		}
	}
	for index, line := range append(own, reported...) {
		if index == maxSummarizedLinkCount && !isComplete {
			fmt.Fprintln(w, "Missing link:\tsee --peers for the others")
			return
		}
		fmt.Fprintf(w, "Missing link:\t%s\n", line)
	}
}
