package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"

	"github.com/spf13/cobra"

	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/internal/operations/datadir"
	"nerova.example/ledger/internal/operations/remotesigner"
	"nerova.example/ledger/internal/platform/vfs"
	"nerova.example/ledger/internal/storage/signer"
	"nerova.example/ledger/protocol"
)

// signerStatus is the result of 'signer status'. Only a node learns the active node, and only the signer's home lists the authorized ones.
type signerStatus struct {
	PublicKey        protocol.PublicKey  `json:"public_key"`
	Record           string              `json:"record"`
	LastSignedHeight uint64              `json:"last_signed_height"`
	FenceHeight      uint64              `json:"fence_height"`
	ActiveNode       *string             `json:"active_node,omitempty"`
	AuthorizedNodes  []remotesigner.Node `json:"authorized_nodes,omitempty"`
}

func newSignerStatusCommand() *cobra.Command {
	command := &cobra.Command{Use: "status", Short: "Show the signing record, from a signer's home or through a node's credential", Args: cobra.NoArgs}
	home := addHomeFlag(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		readReport := fetchSignerStatus
		if remotesigner.IsSignerHome(*home) {
			readReport = readSignerStatus
		}
		report, err := readReport(*home)
		if err != nil {
			return err
		}
		return printResult(command, report, report.writeText)
	}
	return command
}

func newSignerStatus(key protocol.PublicKey, state signer.State) *signerStatus {
	report := &signerStatus{PublicKey: key, Record: "intact", LastSignedHeight: state.GetLastBallot().Height, FenceHeight: state.FenceHeight}
	if !state.HasRecord {
		report.Record = "missing"
	} else if state.IsStale {
		report.Record = "stale"
	}
	return report
}

func fetchSignerStatus(home string) (*signerStatus, error) {
	if !remotesigner.HasCredential(home) {
		return nil, fmt.Errorf("%s is the home of neither a signer nor a node that uses one", home)
	}
	key, _, err := datadir.LoadIdentity(home)
	if err != nil {
		return nil, err
	}
	reply, err := key.(*remotesigner.Client).Execute(signer.Request{})
	report := newSignerStatus(key.PublicKey(), reply.State)
	report.ActiveNode = &reply.State.Holder.Node
	return report, err
}

func readSignerStatus(home string) (*signerStatus, error) {
	settings, err := remotesigner.LoadSettings(home)
	if err != nil {
		return nil, err
	}
	record, err := signer.ReadRecord(vfs.OS, config.SignerDirectory(home))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	report := newSignerStatus(settings.PublicKey, signer.State{Record: record, HasRecord: err == nil})
	if report.AuthorizedNodes = settings.Nodes; remotesigner.IsRevoked(home) {
		report.Record = "revoked"
	}
	return report, nil
}

func (r *signerStatus) writeText(w io.Writer) {
	fmt.Fprintf(w, "Public key:\t%s\nRecord:\t%s\nLast signed height:\t%d\nFence height:\t%d\n", r.PublicKey, r.Record, r.LastSignedHeight, r.FenceHeight)
	if r.ActiveNode != nil {
		fmt.Fprintf(w, "Active node:\t%s\n", cmp.Or(*r.ActiveNode, "none"))
	}
	for _, node := range r.AuthorizedNodes {
		fmt.Fprintf(w, "Authorized node:\t%s%s\n", node.Name, map[bool]string{true: ", also for governance"}[node.AllowsGovernance])
	}
}
