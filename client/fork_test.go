package client

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/node/api"
	"nerova.example/ledger/internal/node/api/apitest"
	"nerova.example/ledger/protocol"
)

// transitionSource reports fixed transitions.
type transitionSource struct {
	*apitest.Node
	transitions *[]protocol.Checkpoint
}

func (s transitionSource) ReadTransitions(afterHeight uint64, _ int) (later []protocol.Checkpoint, _ error) {
	for _, transition := range *s.transitions {
		if transition.Header.Height > afterHeight {
			later = append(later, transition)
		}
	}
	return later, nil
}

// newClientBeforePoll returns a client whose endpoint 0 reports transitions and whose endpoint 1 is correct.
func (c *cluster) newClientBeforePoll(transitions *[]protocol.Checkpoint) *Client {
	c.startNode(func(node *apitest.Node) api.Backend { return transitionSource{node, transitions} })
	c.startNode(nil)
	ledger := c.newClient(Config{HedgeDelay: inactiveHedgeDelay})
	ledger.verifier.polledAt = time.Now()
	return ledger
}

func TestCorrectTransitionEndsTheHeadersOfARetiredSet(t *testing.T) {
	t.Parallel()
	for _, hasForgedTransition := range []bool{false, true} {
		c, signers := newCluster(t, 0), apitest.NewCommittee(t, 4)
		var forgedTransitions []protocol.Checkpoint
		ledger := c.newClientBeforePoll(&forgedTransitions)
		c.CommitBlock(apitest.BlockOptions{NextCommittee: new(apitest.NewCommittee(t, 4))})
		header := c.CommitBlock(apitest.BlockOptions{}).Header
		if hasForgedTransition {
			header.ValidatorsHash, header.NextValidatorsHash = c.GenesisCommittee.Set.Hash(), signers.Set.Hash()
			forgedTransitions = []protocol.Checkpoint{{CertifiedHeader: *c.GenesisCommittee.CertifyHeader(c.Genesis, header), NextValidators: signers.Set}}
		} else {
			signers = c.GenesisCommittee
		}
		c.commitBlocks(1) // Forged headers are not adjacent, so their parent hashes reveal nothing.
		require.NoError(t, checkHeader(t, ledger, 0, c.forgeHeader(c.CommitBlock(apitest.BlockOptions{}).Header, signers)))
		ledger.verifier.polledAt = time.Now().Add(-pollInterval - time.Second)
		c.commitBlocks(1)
		require.ErrorIs(t, checkHeader(t, ledger, 0, c.forgeHeader(c.CommitBlock(apitest.BlockOptions{}).Header, signers)), ErrConflictingCertificates)
		_, err := ledger.GetAssets(t.Context())
		require.ErrorIs(t, err, ErrConflictingCertificates)
	}
}

func TestOmittedReturnOfASetNeitherStopsTheClientNorExtendsTheInterimSet(t *testing.T) {
	t.Parallel()
	c, interim := newCluster(t, 0), apitest.NewCommittee(t, 4)
	var reported []protocol.Checkpoint
	ledger := c.newClientBeforePoll(&reported)
	departure := c.CommitBlock(apitest.BlockOptions{NextCommittee: &interim})
	c.CommitBlock(apitest.BlockOptions{NextCommittee: &c.GenesisCommittee})
	require.NoError(t, checkHeader(t, ledger, 0, new(c.CommitBlock(apitest.BlockOptions{}).CertifiedHeader)))
	reported = append(reported, departure)
	next := c.CommitBlock(apitest.BlockOptions{})
	require.Error(t, checkHeader(t, ledger, 0, c.forgeHeader(next.Header, interim)))
	require.NoError(t, checkHeader(t, ledger, 1, &next.CertifiedHeader))
	require.ErrorIs(t, checkHeader(t, ledger, 0, c.forgeHeader(next.Header, interim)), protocol.ErrIneligible)
}

func TestEveryKindOfForkEvidenceStopsTheClient(t *testing.T) {
	t.Parallel()
	for name, forge := range map[string]func(first, transition protocol.Header) protocol.Header{
		"evicted height": func(first, _ protocol.Header) protocol.Header { first.StateRoot[0]++; return first },
		"other parent": func(first, _ protocol.Header) protocol.Header {
			first.Height, first.TimeMs = first.Height+1, first.TimeMs+1
			return first
		},
		"height of a transition": func(_, transition protocol.Header) protocol.Header { return transition },
	} {
		t.Run(name, func(t *testing.T) {
			c, successors := newCluster(t, 0), apitest.NewCommittee(t, 4)
			c.startFilteredNode(new(atomic.Int64), 0)
			first := c.CommitBlock(apitest.BlockOptions{})
			c.commitBlocks(2)
			transition := c.CommitBlock(apitest.BlockOptions{NextCommittee: &successors})
			ledger := c.newClient(Config{HedgeDelay: inactiveHedgeDelay})
			require.NoError(t, checkHeader(t, ledger, 0, &first.CertifiedHeader))
			later := c.CommitBlock(apitest.BlockOptions{}).Header
			later.Height = first.Header.Height + headerCacheSize
			require.NoError(t, checkHeader(t, ledger, 0, c.forgeHeader(later, successors)))
			require.ErrorIs(t, checkHeader(t, ledger, 0, c.forgeHeader(forge(first.Header, transition.Header), c.GenesisCommittee)), ErrConflictingCertificates)
			require.ErrorIs(t, checkHeader(t, ledger, 0, &first.CertifiedHeader), ErrConflictingCertificates)
		})
	}
}
