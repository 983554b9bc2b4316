package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/ledger/sigverify"
	"nerova.example/ledger/internal/network/effect"
	"nerova.example/ledger/protocol"
)

func TestTransactionThatCommitsDuringItsAdoptionStaysOutOfThePool(t *testing.T) {
	f := newFixture(t)
	r := f.replica
	batch := sigverify.HintedList{{Transaction: f.node.SignTransfer(1)}}
	adoption := r.followerLink.AdoptTransactions(r.table.RegisterPeer(protocol.PublicKey{1}), batch, r.head, f.WallTimeMs())[0].(effect.Run)
	require.NoError(t, adoption.Work())

	require.NoError(t, r.config.Pool.Add(batch[0].Transaction, nil))
	blockHash := f.proposeTransfer()
	f.receiveVotes(protocol.VotePrecommit, 0, blockHash, "v1", "v2", "v3")
	require.Contains(t, f.events, "commit of 2")
	r.perform(adoption.Done(f.Now()))
	f.runFor(time.Millisecond)

	require.Zero(t, r.config.Pool.Len())
}
