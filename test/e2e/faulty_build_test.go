package e2e

import (
	"context"
	"fmt"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

// A fault is a file name of the faulty build, which selects its behavior by that name.
const (
	// faultWrongResult moves one unit too many in a transfer of defectiveAmount.
	faultWrongResult = "wrong-result"
	// faultInflation does not debit the sender of a transfer of defectiveAmount.
	faultInflation = "inflation"
	// faultWrongRoot computes another state root for every block that writes.
	faultWrongRoot = "wrong-root"
	// faultWrongLatestVersion encodes balances differently under the latest protocol version.
	faultWrongLatestVersion = "wrong-latest-version"
	// faultOtherBlock votes for another block, and faultStaleVersion does so under the previous version.
	faultOtherBlock   = "other-block"
	faultStaleVersion = "stale-version"
	// faultConflictingVotes votes for another block and for the proposed one.
	faultConflictingVotes = "conflicting-votes"
	// faultWithheldVotes signs only proposals and timeouts.
	faultWithheldVotes = "withheld-votes"
	// faultInactiveFormat adds a transfer of protocol version 2 to its proposals.
	faultInactiveFormat = "inactive-format"
	// faultDisputedDuplicate proposes one transaction three times and disputes the first.
	faultDisputedDuplicate = "disputed-duplicate"
	// These four vote correctly, relay no shard and report every proposer. faultFailedTurn sends
	// an outline but no proposal, faultSlowTurn proposes 1.2 s late, faultEmptyTurn ignores all forwarded
	// transactions, and faultExpiredFlood forwards more than a block of expired ones to each proposer.
	faultFailedTurn   = "failed-turn"
	faultSlowTurn     = "slow-turn"
	faultEmptyTurn    = "empty-turn"
	faultExpiredFlood = "expired-flood"
	// These four use collectors even in a small set. As a collector, faultWithheldBundles passes nothing on, faultSlowBundles does so
	// 500 ms late, and faultJunkBundles adds invalid signatures. faultCorrectBundles has no other fault.
	faultCorrectBundles  = "correct-bundles"
	faultWithheldBundles = "withheld-bundles"
	faultSlowBundles     = "slow-bundles"
	faultJunkBundles     = "junk-bundles"
	// These misuse the lanes. faultEquivocatingOwner signs two versions of each batch, faultCensoringOwner ignores the
	// transactions of other nodes, faultJunkOwner fills its window with expired ones, and faultSelectiveOwner sends only to proposers.
	faultEquivocatingOwner = "equivocating-owner"
	faultCensoringOwner    = "censoring-owner"
	faultJunkOwner         = "junk-owner"
	faultSelectiveOwner    = "selective-owner"
	faultWithholdingRelay  = "withholding-relay"
	// faultClockAhead and faultClockBehind have a clock error of four hours.
	faultClockAhead  = "clock-ahead"
	faultClockBehind = "clock-behind"
	// faultSmallBlocks has a capacity of about 25 transactions a block.
	faultSmallBlocks = "small-blocks"
	// faultSlowBlockLog takes 200 ms longer to store a committed block.
	faultSlowBlockLog = "slow-block-log"

	defectiveAmount = 666
	// injectionMessage is logged with the height of each faulty vote or proposal.
	injectionMessage = "injected a fault"
)

var faults = []string{
	faultWrongResult, faultInflation, faultWrongRoot, faultWrongLatestVersion, faultOtherBlock, faultStaleVersion, faultConflictingVotes,
	faultFailedTurn, faultSlowTurn, faultEmptyTurn, faultExpiredFlood, faultCorrectBundles, faultWithheldBundles, faultSlowBundles, faultJunkBundles,
	faultEquivocatingOwner, faultCensoringOwner, faultJunkOwner, faultSelectiveOwner, faultWithholdingRelay,
	faultWithheldVotes, faultInactiveFormat, faultDisputedDuplicate, faultClockAhead, faultClockBehind, faultSmallBlocks, faultSlowBlockLog,
}

func prepareFaultyBuild(t *testing.T) {
	t.Helper()
	if testing.Short() {
		t.Skip("builds a faulty release")
	}
	require.NoError(t, buildFaultyRelease())
}

// buildFaultyRelease puts the binary of every fault into releaseDirectory.
var buildFaultyRelease = sync.OnceValue(func() error {
	command := newBuildCommand(context.Background(), append([]string{"go", "run", "-C", "../..", "./test/e2e/faultybuild", releaseDirectory}, faults...)...)
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w\n%s", command, err, output)
	}
	return nil
})
