package client

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/node/api/apitest"
	nerovav1 "nerova.example/ledger/proto/nerova/v1"
	"nerova.example/ledger/proto/nerova/v1/nerovav1connect"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
)

var assetChainTimeMs = uint64(time.Now().UnixMilli())

// assetTableNode answers every GetAssets call with one table, whatever its min_height.
type assetTableNode struct {
	nerovav1connect.UnimplementedLedgerServiceHandler
	table *nerovav1.AssetTable
}

func (n assetTableNode) GetAssets(context.Context, *nerovav1.GetAssetsRequest) (*nerovav1.GetAssetsResponse, error) {
	return &nerovav1.GetAssetsResponse{Table: n.table}, nil
}

func (assetTableNode) GetTransitions(context.Context, *nerovav1.GetTransitionsRequest) (*nerovav1.GetTransitionsResponse, error) {
	return &nerovav1.GetTransitionsResponse{}, nil
}

// certifyAssets returns a block of height whose header commits to assets.
func (c *cluster) certifyAssets(version protocol.Version, height uint64, assets []protocol.Asset, signers apitest.Committee) *protocol.CertifiedHeader {
	const settlementCountSize = 4
	validatorsHash := c.GenesisCommittee.Set.Hash()
	return signers.CertifyHeader(c.Genesis, protocol.Header{
		Version: version, NextVersion: version, Height: height, TimeMs: assetChainTimeMs + height,
		ValidatorsHash: validatorsHash, NextValidatorsHash: validatorsHash,
		Extension: append(make([]byte, settlementCountSize), codec.Encode(protocol.NewAssetTable(assets))...),
	})
}

func (c *cluster) startAssetTableNode(block *protocol.CertifiedHeader, assets []protocol.Asset) (url string) {
	var encoded codec.Writer
	codec.WriteList(&encoded, assets)
	_, handler := nerovav1connect.NewLedgerServiceHandler(assetTableNode{table: &nerovav1.AssetTable{Assets: encoded, CertifiedHeader: codec.Encode(block)}})
	server := httptest.NewUnstartedServer(handler)
	server.Config.Protocols = new(http.Protocols)
	server.Config.Protocols.SetUnencryptedHTTP2(true)
	server.Start()
	c.t.Cleanup(server.Close)
	return server.URL
}

func TestFalseOrStaleAssetTableIsRejectedAndFailsOver(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 0)
	activation := c.CommitBlock(apitest.BlockOptions{NextVersion: 4, TimeMs: assetChainTimeMs})
	validators, euro, dollar := c.GenesisCommittee, protocol.Asset{Code: "EUR", Scale: 2}, protocol.Asset{Code: "USD", Scale: 2}
	expected, rescaled := []protocol.Asset{euro, dollar}, []protocol.Asset{euro, {Code: "USD"}}
	latest := c.certifyAssets(4, 5, expected, validators)
	correctNode := c.startAssetTableNode(latest, expected)
	for name, faulty := range map[string]struct{ node, expectedError string }{
		"changed scale":       {c.startAssetTableNode(latest, rescaled), "does not commit"},
		"changed order":       {c.startAssetTableNode(latest, []protocol.Asset{dollar, euro}), "does not commit"},
		"omitted asset":       {c.startAssetTableNode(latest, expected[:1]), "does not commit"},
		"repeated last asset": {c.startAssetTableNode(latest, []protocol.Asset{euro, dollar, dollar}), "does not commit"},
		"header of version 3": {c.startAssetTableNode(c.certifyAssets(3, 6, rescaled, validators), rescaled), "not eligible"},
		"stale header":        {c.startAssetTableNode(c.certifyAssets(4, 3, expected[:1], validators), expected[:1]), "expected at least 5"},
		"foreign signers":     {c.startAssetTableNode(c.certifyAssets(4, 6, rescaled, apitest.NewCommittee(t, 4)), rescaled), "signature"},
	} {
		t.Run(name, func(t *testing.T) {
			ledger, err := New(Config{Endpoints: []string{faulty.node, correctNode}, Genesis: c.Genesis, Checkpoint: &activation})
			require.NoError(t, err)
			defer ledger.Close()
			proof, err := ledger.fetchAssetProof(t.Context(), ledger.endpoints[1], 1)
			require.NoError(t, err)
			proven, err := proof.verifyInclusion()
			require.NoError(t, err)
			require.Equal(t, dollar, proven)

			assets, err := ledger.GetAssets(t.Context(), WithEndpoint(0))
			require.NoError(t, err)
			require.Equal(t, expected, assets)

			_, err = ledger.fetchAssets(t.Context(), ledger.endpoints[0], ledger.GetVerifiedHeight())
			require.ErrorContains(t, err, faulty.expectedError)
			_, err = ledger.fetchAssetProof(t.Context(), ledger.endpoints[0], 1)
			require.ErrorContains(t, err, faulty.expectedError)
		})
	}
}
