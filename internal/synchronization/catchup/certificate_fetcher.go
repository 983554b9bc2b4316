package catchup

import (
	"slices"
	"time"

	"nerova.example/ledger/internal/ledger/rules"
	"nerova.example/ledger/internal/network/effect"
	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/protocol"
)

const (
	// A further peer is asked for a certificate every certificateRetryDelay, up to maxCertificateRequests for each height.
	certificateRetryDelay  = 100 * time.Millisecond
	maxCertificateRequests = 3
)

// CertificateFetched reports the verified commit certificate of the child of the head.
type CertificateFetched struct{ Certificate *protocol.VerifiedCertificate }

// CertificateFetcher downloads the commit certificate of one height without its block. Collectors serve votes for one
// height after the commit, and a download can take longer. A validator that has the proposal and its transactions
// then needs one round trip for the height, and gains on the network. The zero value has sent no request.
type CertificateFetcher struct {
	// awaited holds the asked peers that have not answered.
	asked, awaited []protocol.PublicKey
	nextRequestAt  time.Duration
	hasFetched     bool
}

// HasFetched reports whether a peer has supplied the certificate.
func (c *CertificateFetcher) HasFetched() bool { return c.hasFetched }

// Advance asks the first of claimants that has not been asked. Those are the peers that claim to have committed height.
func (c *CertificateFetcher) Advance(now time.Duration, height uint64, claimants []protocol.PublicKey) (effects effect.List) {
	if len(c.asked) == maxCertificateRequests {
		return nil
	}
	index := slices.IndexFunc(claimants, func(key protocol.PublicKey) bool { return !slices.Contains(c.asked, key) })
	if index >= 0 && now >= c.nextRequestAt {
		c.asked, c.awaited, c.nextRequestAt = append(c.asked, claimants[index]), append(c.awaited, claimants[index]), now+certificateRetryDelay
		effects.Send(wire.HeaderRequest{AfterHeight: height - 1, Height: height}, claimants[index])
	}
	return append(effects, effect.Wake{At: max(c.nextRequestAt, now+claimPollInterval)})
}

// HandleHeader verifies one answer of each asked peer. system governs the height of certified.
func (c *CertificateFetcher) HandleHeader(sender protocol.PublicKey, system *rules.System, certified protocol.CertifiedHeader) effect.List {
	index := slices.Index(c.awaited, sender)
	if index < 0 || c.hasFetched {
		return nil
	}
	c.awaited = slices.Delete(c.awaited, index, index+1)
	var certificate *protocol.VerifiedCertificate
	var err error
	return effect.List{effect.Run{Name: "verify certificate", Work: func() error {
		certificate, err = certified.Verify(system.Genesis, system.Version, system.Validators)
		return nil
	}, Done: func(time.Duration) effect.List {
		if err != nil {
			return nil
		}
		c.hasFetched = true
		return effect.List{CertificateFetched{Certificate: certificate}}
	}}}
}
