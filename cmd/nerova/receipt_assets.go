package main

import (
	"cmp"
	"fmt"
	"maps"

	"github.com/spf13/cobra"

	"nerova.example/ledger/protocol"
)

// receiptAssets holds the proven asset definitions with which a receipt file is shown.
type receiptAssets struct {
	command *cobra.Command
	network *networkFlags
	proven  map[protocol.AssetID]protocol.Asset
	// unproven holds the assets for which a warning was printed.
	unproven   map[protocol.AssetID]bool
	hasFetched bool
}

// newReceiptAssets adds the assets of the genesis file, if one was loaded, to those that the receipt file proves.
func newReceiptAssets(command *cobra.Command, network *networkFlags, proven map[protocol.AssetID]protocol.Asset) *receiptAssets {
	for id, asset := range network.genesisAssets {
		proven[protocol.AssetID(id)] = cmp.Or(proven[protocol.AssetID(id)], asset.Asset)
	}
	return &receiptAssets{command: command, network: network, proven: proven, unproven: map[protocol.AssetID]bool{}}
}

// resolveAssets fetches the definitions that ids lack if --node is given, and warns once of each that remains unproven.
func (a *receiptAssets) resolveAssets(ids []protocol.AssetID) {
	for _, id := range ids {
		if _, isProven := a.proven[id]; !isProven && !a.hasFetched && a.command.Flags().Changed("node") {
			a.hasFetched = true
			if err := a.fetchAssets(); err != nil {
				printWarning(a.command, "read the assets from --node: "+err.Error())
			}
		}
		if _, isProven := a.proven[id]; !isProven && !a.unproven[id] {
			a.unproven[id] = true
			printWarning(a.command, fmt.Sprintf("the file does not prove the code and decimals of asset %d, "+
				"so its amounts are shown only in smallest units; --node supplies that proof", id))
		}
	}
}

func (a *receiptAssets) fetchAssets() error {
	ledger, err := a.network.openClient()
	if err != nil {
		return err
	}
	defer ledger.Close()
	assets, err := fetchAssetsByID(a.command.Context(), ledger)
	maps.Copy(a.proven, assets)
	return err
}
