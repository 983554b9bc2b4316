package main

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/internal/ledger/genesis"
	"nerova.example/ledger/internal/nodeinfo"
)

func newEvidenceCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "evidence",
		Short: "Verify and list the conflicting votes that a node has received",
		Long:  "Verify and list the conflicting votes that a node has received. The node may be running.\nWith --json, the output includes both signatures of each pair.",
		Args:  cobra.NoArgs,
	}
	home := addHomeFlag(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		document, err := genesis.Load(config.GenesisPath(*home))
		if err != nil {
			return err
		}
		pairs, err := nodeinfo.LoadEvidence(config.EvidencePath(*home), document.Hash())
		if err != nil {
			return err
		}
		return printResult(command, pairs, func(w io.Writer) {
			if len(pairs) == 0 {
				fmt.Fprintln(w, "No conflicting votes.")
				return
			}
			fmt.Fprintln(w, "VALIDATOR\tHEIGHT\tROUND\tTYPE\tFIRST BLOCK\tSECOND BLOCK")
			for _, pair := range pairs {
				vote := pair.First
				fmt.Fprintf(w, "%s\t%d\t%d\t%s\t%.16s\t%.16s\n", pair.PublicKey, vote.Height, vote.Round, vote.Type, vote.BlockHash, pair.Second.BlockHash)
			}
		})
	}
	return command
}
