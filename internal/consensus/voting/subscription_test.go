package voting

import (
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/consensus"
	"nerova.example/ledger/internal/network/effect"
	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/protocol"
)

// certifiedState has a prevote certificate, and never leaves round 0.
type certifiedState struct {
	consensus.State
	certificate *protocol.VerifiedCertificate
}

func (s certifiedState) HighestCertificate() *protocol.VerifiedCertificate { return s.certificate }

// haltedValidator is a validator of 1,000 that has timed out.
type haltedValidator struct {
	*Exchange
	now time.Duration
	// These count the bundles sent, each once for all of its recipients.
	bundleCount, certificateCount int
}

func newHaltedValidator(t *testing.T) *haltedValidator {
	view := newRegionalSet(t, 1000, 0, time.Second).beginHeight(10, isAnyValidator)
	state := certifiedState{consensus.NewMachine(view.Height(), 1, view.Validators()), &protocol.VerifiedCertificate{}}
	v := &haltedValidator{Exchange: NewExchange(Config{Logger: slog.New(slog.DiscardHandler)}, 1, view, state)}
	v.AdvanceSubscription(v.now)
	v.hasTimeout = true
	return v
}

func (v *haltedValidator) countBundles(effects effect.List) {
	for _, requested := range effects {
		send, _ := requested.(effect.Send)
		if bundle, isBundle := send.Message.(wire.Bundle); isBundle && bundle.Stage <= wire.BundleSubmit && len(bundle.Votes) > 0 {
			if v.bundleCount++; bundle.Certificate != nil {
				v.certificateCount++
			}
		}
	}
}

func (v *haltedValidator) broadcastTimeout(round uint32) {
	vote := protocol.Vote{Ballot: protocol.Ballot{Height: v.view.Height(), Round: round, Type: protocol.VoteTimeout}}
	v.countBundles(v.BroadcastVote(v.now, protocol.VoteTimeout, wire.Vote{Vote: vote, Certificate: &protocol.Certificate{}}))
}

// runFor resends the votes every second, as a stalled round does, and returns the times at which the collectors changed.
func (v *haltedValidator) runFor(duration time.Duration, areCollectorsSilent bool) (replacedAt []time.Duration) {
	const step = 10 * time.Millisecond
	for range duration / step {
		if v.now += step; !areCollectorsSilent {
			v.HandleBundle(v.now, v.subscription.collectors[0], wire.Bundle{Height: v.view.Height(), Stage: wire.BundleDeliver})
		}
		previous := v.subscription.collectors[0]
		if v.countBundles(v.AdvanceSubscription(v.now)); v.subscription.collectors[0] != previous {
			replacedAt = append(replacedAt, v.now)
		}
		if v.now%time.Second == 0 {
			v.countBundles(v.RouteBroadcasts(v.now, v.ResendVotes(v.view.OtherKeys()...)))
		}
	}
	return replacedAt
}

func TestHaltedLargeSetRepeatsItsCertificateInAFifthOfTheBundles(t *testing.T) {
	v := newHaltedValidator(t)
	for round := range uint32(2) {
		v.bundleCount, v.certificateCount = 0, 0
		v.broadcastTimeout(round)
		require.Equal(t, 1, v.certificateCount, "a new timeout carries the certificate")

		require.Empty(t, v.runFor(time.Minute, false))
		require.Greater(t, v.bundleCount, 100)
		require.InDelta(t, 1+v.bundleCount/5, v.certificateCount, 1)
	}
}

func TestLargeSetReplacesSilentCollectorsAtGrowingIntervals(t *testing.T) {
	v := newHaltedValidator(t)
	v.broadcastTimeout(0)
	const ms = time.Millisecond
	require.Equal(t, []time.Duration{200 * ms, 400 * ms, 800 * ms, 1600 * ms, 3200 * ms, 6400 * ms, 9600 * ms}, v.runFor(10*time.Second, true))
}

func TestHaltedLargeSetRepeatsAProposalOnlyToAValidatorThatArrives(t *testing.T) {
	v := newHaltedValidator(t)
	countRecipients := func(effects effect.List) (count int) {
		for _, requested := range effects {
			if send, isSend := requested.(effect.Send); isSend && send.Message.Kind() == wire.KindProposal {
				count += len(send.Recipients)
			}
		}
		return count
	}
	otherKeys := v.view.OtherKeys()
	require.Equal(t, len(otherKeys), countRecipients(v.BroadcastVote(v.now, protocol.VoteProposal, wire.Proposal{})))
	require.Zero(t, countRecipients(v.RouteBroadcasts(v.now, v.ResendVotes(otherKeys...))))
	require.Equal(t, 1, countRecipients(v.OmitRelayed(v.ResendVotes(otherKeys[0]))))
}
