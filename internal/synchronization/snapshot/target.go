package snapshot

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"nerova.example/ledger/internal/ledger/rules"
	"nerova.example/ledger/internal/platform/periodic"
	"nerova.example/ledger/internal/synchronization/recovery"
	"nerova.example/ledger/protocol"
)

const (
	// minComparedPeers must answer before a target is selected. After
	// comparisonTimeout one is enough, because a follower may have no more.
	minComparedPeers  = 3
	comparisonTimeout = 10 * time.Second
	// maxSourceCount bounds the peers that retain a view for one Client.
	maxSourceCount = 16
	// leaseLeadHeights is how far above the network's height a state is leased,
	// so that the request reaches every source before it commits that height.
	leaseLeadHeights = 2
	// selectionTimeout is how long a Client waits for the network to commit the
	// leased height, and for most sources to retain the same one.
	selectionTimeout = 4 * time.Second
	// Intervals between two queries, before and after the target is selected.
	selectionInterval = 200 * time.Millisecond
	renewalInterval   = 10 * time.Second
)

// selectTarget returns the certified header of a state that peers retain.
func (c *Client) selectTarget(ctx context.Context) (protocol.CertifiedHeader, error) {
	c.progress.beginStage(StageHistory)
	var selection targetSelection
	for startedAt := time.Now(); ; {
		if err := periodic.Sleep(ctx, selectionInterval); err != nil {
			return protocol.CertifiedHeader{}, err
		}
		result, err := c.queryPeers(ctx, selection.leases)
		if err != nil {
			return protocol.CertifiedHeader{}, err
		}
		awaitsPeers := len(result.offers) < minComparedPeers && time.Since(startedAt) < comparisonTimeout && !c.hasEveryValidatorAnswered(result)
		hasRefusal := slices.Contains(slices.Collect(maps.Values(result.hasRefused)), true)
		if c.config.ShouldResume(ctx, recovery.Offers{
			Elapsed: time.Since(startedAt), Count: len(result.offers), AwaitsPeers: awaitsPeers, AreValidatorsRecovering: hasRefusal && c.isNetworkHalted(result),
		}) {
			return protocol.CertifiedHeader{}, ErrLocalStateKept
		}
		if len(result.offers) == 0 || awaitsPeers {
			continue
		}
		if version := result.history.GetLatest().Header.NextVersion; version > c.config.MaxVersion {
			return protocol.CertifiedHeader{}, fmt.Errorf("%w: the network runs protocol version %d, this release supports up to %d",
				rules.ErrUnsupportedVersion, version, c.config.MaxVersion)
		}
		best, holderCount := c.findBestSnapshot(result)
		isCommon := 2*holderCount > min(len(result.offers), maxSourceCount)
		if holderCount > 0 && (isCommon || c.isResumable(best.Header.Height) || selection.hasTimedOut()) {
			c.logger.Info("selected a snapshot", "height", best.Header.Height, "state_root", best.Header.StateRoot,
				"compared_peer_count", len(result.offers), "source_count", holderCount, "is_resumed", c.isResumable(best.Header.Height))
			return best, nil
		}
		selection.updateLeases(result, c.isNetworkHalted(result))
	}
}

// hasEveryValidatorAnswered reports whether no other history can arrive from a validator. It
// includes the last locally known set, because a forged history can name any set.
func (c *Client) hasEveryValidatorAnswered(result *queryResult) bool {
	validators := slices.Concat(c.localHistory.GetLatest().NextValidators.Validators(), result.history.GetLatest().NextValidators.Validators())
	return !slices.ContainsFunc(validators, func(validator protocol.Validator) bool {
		_, hasOffered := result.offers[validator.PublicKey]
		return !hasOffered && !c.lacksState(result, validator.PublicKey)
	})
}

// isNetworkHalted reports whether no block can commit before a validator has loaded a snapshot.
func (c *Client) isNetworkHalted(result *queryResult) bool {
	validators := result.history.GetLatest().NextValidators
	var power uint64
	for _, validator := range validators.Validators() {
		if !c.lacksState(result, validator.PublicKey) {
			power += validator.Power
		}
	}
	return !validators.IsQuorum(power)
}

func (c *Client) lacksState(result *queryResult, key protocol.PublicKey) bool {
	return key == c.config.PublicKey || result.hasRefused[key]
}

func (c *Client) isResumable(height uint64) bool {
	return c.resumeHeight != nil && *c.resumeHeight == height
}

// findBestSnapshot prefers the interrupted target, because a newer root needs
// every chunk compared again. Otherwise it takes the most holders.
func (c *Client) findBestSnapshot(result *queryResult) (best protocol.CertifiedHeader, bestCount int) {
	log := c.config.Log
	// A state below the log is useful only if the network has no later one.
	minHeight := max(min(log.Height()+1, result.networkHeight), log.EarliestHeight()-1, c.settings.CheckpointHeight,
		min(c.minRetryHeight, result.networkHeight))
	counts := map[uint64]int{}
	for _, offer := range result.offers {
		for _, certified := range offer.Snapshots {
			height := certified.Header.Height
			if height < minHeight && !c.isResumable(height) {
				continue
			}
			if counts[height] == 0 {
				counts[height] = len(listHolders(result, height))
			}
			if c.isResumable(height) {
				return certified, counts[height]
			}
			if counts[height] > bestCount || (counts[height] == bestCount && height > best.Header.Height) {
				best, bestCount = certified, counts[height]
			}
		}
	}
	return best, bestCount
}

// listHolders returns the leases that renew height at the peers that retain it.
func listHolders(result *queryResult, height uint64) map[protocol.PublicKey]*uint64 {
	leases := map[protocol.PublicKey]*uint64{}
	for key := range result.sources {
		if result.hasSnapshot(key, height) {
			leases[key] = &height
		}
	}
	return leases
}

// targetSelection asks the sources to retain one height that they have yet to commit.
type targetSelection struct {
	leases                map[protocol.PublicKey]*uint64
	leasedHeight          uint64
	networkHeight         uint64
	startedAt, advancedAt time.Time
}

func (s *targetSelection) hasTimedOut() bool {
	return s.leases != nil && time.Since(s.startedAt) > selectionTimeout
}

func (s *targetSelection) updateLeases(result *queryResult, isHalted bool) {
	lead := uint64(leaseLeadHeights)
	if s.leases == nil {
		s.startedAt, s.advancedAt, s.networkHeight = time.Now(), time.Now(), result.networkHeight
	} else if result.networkHeight > s.networkHeight {
		// The heights of a query are as old as its slowest answer.
		lead += result.networkHeight - s.networkHeight
		s.advancedAt, s.networkHeight = time.Now(), result.networkHeight
	}
	switch {
	case !isHalted && (s.leases == nil || result.networkHeight > s.leasedHeight+1):
		s.leasedHeight = result.networkHeight + lead
	case isHalted || time.Since(s.advancedAt) > selectionTimeout:
		// The network may be waiting for this node.
		s.leasedHeight = result.networkHeight
	default:
		return
	}
	// The order of a map is random, which spreads receivers over the peers.
	s.leases = map[protocol.PublicKey]*uint64{}
	for key := range result.offers {
		if len(s.leases) < maxSourceCount {
			s.leases[key] = new(s.leasedHeight)
		}
	}
}

// renewLeases also keeps comparing histories, with peers that connect later too.
// It returns the error that ends it.
func (c *Client) renewLeases(ctx context.Context, height uint64) error {
	for {
		if _, err := c.queryPeers(ctx, listHolders(c.lastQuery.Load(), height)); err != nil {
			return err
		}
		if err := periodic.Sleep(ctx, renewalInterval); err != nil {
			return err
		}
	}
}
