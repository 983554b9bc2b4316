package e2e

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/ledger/release"
	"nerova.example/ledger/internal/network/wire"
	nerovav1 "nerova.example/ledger/proto/nerova/v1"
	"nerova.example/ledger/protocol"
)

// certifyBallot returns the signatures of validators 1 to signerCount.
func (m *mockValidators) certifyBallot(ballot protocol.Ballot, signerCount uint16) protocol.Certificate {
	certificate := protocol.Certificate{Ballot: ballot}
	for index := uint16(1); index <= signerCount; index++ {
		certificate.Signatures = append(certificate.Signatures, protocol.CertificateSignature{ValidatorIndex: index, Signature: m.signVote(index, ballot).Signature})
	}
	return certificate
}

// listInvalidCertificates returns certificates of ballot with one defect each.
func (m *mockValidators) listInvalidCertificates(ballot protocol.Ballot) []protocol.Certificate {
	otherBlock, otherVersion := ballot, ballot
	otherBlock.BlockHash[0]++
	otherVersion.Version++
	replaceSignature := func(signerCount, index uint16, signature protocol.Signature) protocol.Certificate {
		certificate := m.certifyBallot(ballot, signerCount)
		certificate.Signatures[index-1].Signature = signature
		return certificate
	}
	twoThirds, repeatedSigner := m.certifyBallot(ballot, largeSetQuorum-1), m.certifyBallot(ballot, largeSetQuorum)
	repeatedSigner.Signatures[1] = repeatedSigner.Signatures[0]
	return []protocol.Certificate{
		twoThirds, repeatedSigner,
		replaceSignature(largeSetQuorum, 50, m.signVote(50, otherBlock).Signature),
		// A valid quorum precedes the bad signature.
		replaceSignature(largeSetQuorum+1, largeSetQuorum+1, m.signVote(largeSetQuorum+1, otherVersion).Signature),
		replaceSignature(largeSetSize-1, largeSetSize-1, protocol.Signature{1}),
	}
}

// checkConsensus relies on the rule that a prevote certificate opens its round.
func (m *mockValidators) checkConsensus() {
	const validRound, invalidRound = 3, 9
	timeout := m.signVote(1, protocol.Ballot{Version: 1, Height: 1, Type: protocol.VoteTimeout})
	prevote := protocol.Ballot{Version: 1, Height: 1, Round: invalidRound, Type: protocol.VotePrevote, BlockHash: protocol.Hash{1}}
	for _, certificate := range m.listInvalidCertificates(prevote) {
		m.sendMessage(wire.Vote{Vote: timeout, Certificate: &certificate})
	}
	prevote.Round = validRound
	m.sendMessage(wire.Vote{Vote: timeout, Certificate: new(m.certifyBallot(prevote, largeSetQuorum))})
	status := waitForNodeStatus(m.t, m.node.client, 0, func(status *nerovav1.GetStatusResponse) bool { return status.GetRound() > 0 })
	require.EqualValues(m.t, validRound, status.GetRound())
}

func (m *mockValidators) checkCatchUp() {
	m.sendMessage(wire.Status{Height: 1, EarliestHeight: 1, Release: 1, Versions: release.NewRegistry().Supported()[:1]})
	block, precommit := m.buildFirstBlock(1)
	for _, certificate := range m.listInvalidCertificates(precommit) {
		waitForMessage[wire.BlockRequest](m)
		m.sendMessage(wire.Block{Block: block, Certificate: certificate})
	}
	block, precommit = m.buildFirstBlock(2)
	waitForMessage[wire.BlockRequest](m)
	status := waitForNodeStatus(m.t, m.node.client, 0, func(status *nerovav1.GetStatusResponse) bool {
		// The node drops an answer that arrives while it verifies the previous one.
		m.sendMessage(wire.Block{Block: block, Certificate: m.certifyBallot(precommit, largeSetQuorum)})
		return status.GetHeight() > 0
	})
	require.Equal(m.t, precommit.BlockHash.String(), status.GetBlockHash())
}

func TestEveryReleaseRejectsOneBadSignatureAmong101OrMore(t *testing.T) {
	t.Parallel()
	for releaseNumber := oldestRelease; releaseNumber <= release.Number; releaseNumber++ {
		t.Run(fmt.Sprintf("release %d", releaseNumber), func(t *testing.T) {
			validators := startMockValidators(t, releaseNumber, 1)
			validators.checkConsensus()
			validators.checkCatchUp()
		})
	}
}
