package discovery

import (
	"net"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/protocol"
)

type transitionList []protocol.Checkpoint

func (l transitionList) ReadTransitions(afterHeight uint64, maxCount int) ([]protocol.Checkpoint, error) {
	later := slices.DeleteFunc(slices.Clone(l), func(transition protocol.Checkpoint) bool { return transition.Header.Height <= afterHeight })
	return later[:min(len(later), maxCount)], nil
}

func signTransition(height uint64, previous, next *protocol.ValidatorSet, signers ...*testNode) protocol.Checkpoint {
	transition := protocol.Checkpoint{NextValidators: next}
	transition.Header = protocol.Header{Version: 1, NextVersion: 1, Height: height, TimeMs: height, ValidatorsHash: previous.Hash(), NextValidatorsHash: next.Hash()}
	certificate := &transition.Certificate
	certificate.Ballot = protocol.Ballot{Version: 1, Height: height, Type: protocol.VotePrecommit, BlockHash: transition.Header.ComputeHash()}
	for index, validator := range previous.Validators() {
		for _, signer := range signers {
			if signer.publicKey == validator.PublicKey {
				signature := signer.key.Sign(certificate.ComputeDigest(testGenesis))
				certificate.Signatures = append(certificate.Signatures, protocol.CertificateSignature{ValidatorIndex: uint16(index), Signature: signature})
			}
		}
	}
	return transition
}

func (n *testNode) receiveOffer(transitions ...protocol.Checkpoint) error {
	sent, received := net.Pipe()
	defer n.handleTick()
	defer func() { _ = received.Close() }()
	sender := &Directory{config: Config{Log: transitionList(transitions)}}
	go func() { _ = sender.SendTransitions(sent) }()
	return n.ReceiveTransitions(received)
}

func TestValidatorWithAnEmptyDiskAdmitsTheSuccessorsOfItsGenesisPeers(t *testing.T) {
	nodes, genesis := createNodes(t, 4, 2)
	self, successor := nodes[0], nodes[3].publicKey
	self.committed, self.config.Log = signTransition(0, genesis, genesis), transitionList{}
	second, third := buildValidatorSet(t, self, nodes[2]), buildValidatorSet(t, self, nodes[3])
	history := transitionList{signTransition(10, genesis, second, nodes...), signTransition(20, second, third, nodes...)}
	require.True(t, self.NeedsTransitions())

	require.ErrorIs(t, self.receiveOffer(signTransition(10, genesis, third, nodes[1])), protocol.ErrInvalidCertificate)
	require.ErrorIs(t, self.receiveOffer(history[1]), protocol.ErrIneligible)
	require.NotContains(t, self.addresses, successor)

	require.NoError(t, self.receiveOffer(history[0]))
	require.NoError(t, self.receiveOffer(history...))
	require.Contains(t, self.addresses, successor)
	require.NotContains(t, self.addresses, nodes[2].publicKey)

	self.config.Log = transitionList{history[0], history[1], signTransition(30, third, genesis, nodes...)}
	self.handleTick()
	require.NotContains(t, self.addresses, successor, "a proof does not outlast a committed removal")

	connectNodes(self, nodes[1])
	require.False(t, self.NeedsTransitions())
}

func TestRetiredQuorumCannotProveASuccessor(t *testing.T) {
	nodes, genesis := createNodes(t, 4, 2)
	self, current := nodes[2], buildValidatorSet(t, nodes[2])
	self.restart("node-2.test:1", current)
	self.committed, self.config.Log = signTransition(0, genesis, genesis), transitionList{}
	forged := signTransition(20, genesis, buildValidatorSet(t, nodes[3]), nodes...)

	require.ErrorContains(t, self.receiveOffer(forged), "lacks the transitions")
	self.config.Log = transitionList{signTransition(10, genesis, current, nodes...)}
	require.ErrorIs(t, self.receiveOffer(forged), protocol.ErrIneligible)
	require.NotContains(t, self.addresses, nodes[3].publicKey)
}

func TestConnectedQuorumAcceptsOffersWhileItCommitsNothing(t *testing.T) {
	nodes, genesis := createNodes(t, 1, 1)
	founder := nodes[0]
	for range int(5 * time.Second / tickInterval) {
		founder.handleTick()
	}
	require.True(t, founder.NeedsTransitions())

	founder.SetValidators(genesis, genesis)
	require.False(t, founder.NeedsTransitions())
}
