package main

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"nerova.example/ledger/client"
	"nerova.example/ledger/protocol"
)

type balanceRow struct {
	Asset   string           `json:"asset"`
	AssetID protocol.AssetID `json:"asset_id"`
	// Amount has the asset's decimal places. Units counts its smallest unit.
	Amount string          `json:"amount"`
	Units  protocol.Amount `json:"units"`
	// Held is what holds reserve in addition to Amount, which can be spent.
	Held      string          `json:"held"`
	HeldUnits protocol.Amount `json:"held_units"`
	Height    uint64          `json:"height"`
	TimeMs    uint64          `json:"block_time_ms"`

	IsFrozen bool `json:"is_frozen,omitempty"`
	IsPaused bool `json:"is_paused,omitempty"`
}

func (r balanceRow) formatNotes() (text string) {
	if !r.HeldUnits.IsZero() {
		text += " (plus " + r.Held + " held)"
	}
	if r.IsFrozen {
		text += " (balance frozen)"
	}
	if r.IsPaused {
		text += " (asset paused)"
	}
	return text
}

func newBalanceCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "balance ADDRESS",
		Short:   "Print an account's balances, each verified against a certified block",
		Example: "  nerova balance --node 127.0.0.1:7401 --genesis genesis.json nrv5c1e...",
		Args:    cobra.ExactArgs(1),
	}
	assetName := command.Flags().String("asset", "", "asset `code` or ID (default: every asset)")
	setClientAction(command, func(ledger *client.Client, arguments []string) error {
		address, err := protocol.ParseAddress(arguments[0])
		if err != nil {
			return newUsageError("%w", err)
		}
		rows, err := readBalances(command, ledger, address, *assetName)
		if err != nil {
			return err
		}
		return printResult(command, map[string]any{"address": address, "balances": rows}, func(w io.Writer) {
			fmt.Fprintln(w, "ASSET\tBALANCE\tHEIGHT\tBLOCK TIME")
			for _, row := range rows {
				fmt.Fprintf(w, "%s\t%s\t%d\t%s%s\n", row.Asset, row.Amount, row.Height, formatUnixMs(row.TimeMs), row.formatNotes())
			}
		})
	})
	return command
}

func readBalances(command *cobra.Command, ledger *client.Client, address protocol.Address, assetName string) ([]balanceRow, error) {
	assets, err := ledger.GetAssets(command.Context())
	if err != nil {
		return nil, err
	}
	startID, endID := protocol.AssetID(0), protocol.AssetID(len(assets))
	if assetName != "" {
		if startID, err = findAsset(assets, assetName); err != nil {
			return nil, err
		}
		endID = startID + 1
	}
	paused, err := ledger.GetPausedAssets(command.Context())
	if err != nil {
		return nil, err
	}
	balances, err := ledger.GetBalances(command.Context(), address, startID, int(endID-startID))
	if err != nil {
		return nil, err
	}
	rows := []balanceRow{}
	for index, balance := range balances {
		assetID := startID + protocol.AssetID(index)
		rows = append(rows, balanceRow{
			Asset: assets[assetID].Code, AssetID: assetID,
			Amount: balance.Amount.FormatDecimal(assets[assetID].Scale), Units: balance.Amount,
			Held: balance.Held.FormatDecimal(assets[assetID].Scale), HeldUnits: balance.Held,
			Height: balance.Block.Header.Height, TimeMs: balance.Block.Header.TimeMs,
			IsFrozen: balance.IsFrozen, IsPaused: paused.Contains(assetID),
		})
	}
	return rows, nil
}
