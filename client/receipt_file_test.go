package client

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/node/api/apitest"
	"nerova.example/ledger/protocol"
)

// commitAcrossTransitions returns one group before and one after a change of
// the whole validator set and of the protocol version.
func commitAcrossTransitions(t testing.TB) (*cluster, *ChainProof, []ReceiptGroup) {
	c := newCluster(t, 1)
	ledger := c.newClient(Config{HedgeDelay: inactiveHedgeDelay})
	var groups []ReceiptGroup
	var checkpoint protocol.Checkpoint
	for _, options := range []apitest.BlockOptions{{NextCommittee: new(apitest.NewCommittee(t, 4)), NextVersion: 2}, {}} {
		submitAll(t.Context(), ledger, c.SignTransfers(3))
		c.waitForPending(0, 3)
		checkpoint = c.CommitBlock(options)
	}
	for block, err := range ledger.StreamBlocks(t.Context(), BlockRange{To: 2}) {
		require.NoError(t, err)
		var group ReceiptGroup
		for index, transaction := range block.Transactions {
			group = append(group, CommittedTransaction{Body: transaction.Body(), Receipt: block.BuildReceipt(index)})
		}
		groups = append(groups, group)
	}
	// The writer starts at a checkpoint, but the reader has only genesis.
	proof, err := c.newClient(Config{Checkpoint: &checkpoint}).GetChainProof(t.Context(), []protocol.AssetID{0})
	require.NoError(t, err)
	return c, proof, groups
}

func encodeReceiptFile(t testing.TB, proof *ChainProof, groups ...ReceiptGroup) []byte {
	var contents bytes.Buffer
	require.NoError(t, WriteReceiptFile(&contents, proof, func(yield func(ReceiptGroup, error) bool) {
		for _, group := range groups {
			yield(group, nil)
		}
	}))
	return contents.Bytes()
}

func verifyReceiptFile(contents []byte, genesis protocol.Hash) (entries ReceiptGroup, err error) {
	file, err := OpenReceiptFile(bytes.NewReader(contents), genesis)
	if err != nil {
		return nil, err
	}
	for entry, err := range file.VerifyReceipts() {
		if err != nil {
			return nil, err
		}
		entries = append(entries, entry)
	}
	return entries, nil
}

func TestReceiptFileVerifiesFromGenesisAlone(t *testing.T) {
	t.Parallel()
	c, proof, groups := commitAcrossTransitions(t)
	contents := encodeReceiptFile(t, proof, groups...)
	actual, err := verifyReceiptFile(contents, c.Genesis)
	require.NoError(t, err)
	require.Equal(t, slices.Concat(groups...), actual)
	chain, err := proof.Verify(c.Genesis)
	require.NoError(t, err)
	require.Equal(t, "EUR", chain.Assets[0].Code)

	_, err = verifyReceiptFile(contents, protocol.Hash{1})
	require.ErrorContains(t, err, "belongs to the network")
	_, err = verifyReceiptFile(encodeReceiptFile(t, proof, groups[0], groups[0][1:]), c.Genesis)
	require.ErrorContains(t, err, "repeats transaction")
	forged := groups[1][0]
	header := forged.Receipt.Block.Header
	header.Version, header.ValidatorsHash = 1, c.GenesisCommittee.Set.Hash()
	forged.Receipt.Block = c.GenesisCommittee.CertifyHeader(c.Genesis, header)
	_, err = verifyReceiptFile(encodeReceiptFile(t, proof, ReceiptGroup{forged}), c.Genesis)
	require.ErrorIs(t, err, protocol.ErrIneligible)
}

func TestEveryByteOfAReceiptFileIsVerified(t *testing.T) {
	t.Parallel()
	c, proof, groups := commitAcrossTransitions(t)
	contents, stride := encodeReceiptFile(t, proof, groups[1]), 1
	if testing.Short() {
		stride = 13
	}
	for offset := 0; offset < len(contents); offset += stride {
		_, err := verifyReceiptFile(contents[:offset], c.Genesis)
		require.Error(t, err, "truncated at %d", offset)
		contents[offset] ^= 1
		_, err = verifyReceiptFile(contents, c.Genesis)
		require.Error(t, err, "modified at %d", offset)
		contents[offset] ^= 1
	}
}

func FuzzReceiptFile(f *testing.F) {
	c, proof, groups := commitAcrossTransitions(f)
	f.Add(encodeReceiptFile(f, proof, groups...))
	f.Fuzz(func(t *testing.T, contents []byte) {
		entries, _ := verifyReceiptFile(contents, c.Genesis)
		for _, entry := range entries {
			require.Equal(t, groups[entry.Receipt.Block.Header.Height-1][entry.Receipt.Index].Body, entry.Body)
		}
	})
}
