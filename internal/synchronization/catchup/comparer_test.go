package catchup

import (
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/network/effect"
	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/protocol"
)

type singlePeer struct{ claimedHeight uint64 }

func (singlePeer) ListKeys() []protocol.PublicKey { return []protocol.PublicKey{{1}} }

func (p singlePeer) GetClaimedHeight(protocol.PublicKey) uint64 { return p.claimedHeight }

// The peer's chain forks before the local transition, and keeps the genesis set.
func TestChainThatCannotReachTheCheckpointIsRefuted(t *testing.T) {
	history, retired, current := newHistory(t, 1)
	for name, testCase := range map[string]struct {
		checkpointHeight, claimedHeight uint64
		isReplaying, isConflict         bool
	}{
		"stalled below the checkpoint": {checkpointHeight: 9, claimedHeight: 9, isConflict: true},
		"replaying":                    {checkpointHeight: 9, claimedHeight: 9, isReplaying: true},
		"peer below the checkpoint":    {checkpointHeight: 9, claimedHeight: 8},
		"checkpoint reached":           {checkpointHeight: 4, claimedHeight: 9},
	} {
		comparer := NewComparer(0, ComparerConfig{
			Genesis: history.Genesis, Log: history.Log, Peers: singlePeer{testCase.claimedHeight},
			CheckpointHeight: testCase.checkpointHeight, Logger: slog.New(slog.DiscardHandler),
		}, headHeight-1)
		comparer.SetHead(headHeight-1, current.Set)
		isConflict := false
		for now := time.Second; now < 15*time.Second; now += time.Second {
			if testCase.isReplaying && now == 8*time.Second {
				comparer.SetHead(headHeight, current.Set)
			}
			for effects := comparer.Advance(now, 0); len(effects) > 0; effects = effects[1:] {
				switch next := effects[0].(type) {
				case effect.Run:
					require.NoError(t, next.Work())
					effects = append(effects, next.Done(now)...)
				case effect.Send:
					request, isRequest := next.Message.(wire.HeaderRequest)
					require.True(t, isRequest)
					forked := retired.CertifyHeader(history.Genesis.Header.ComputeHash(), protocol.Header{
						Height: request.Height, Version: 1, NextVersion: 1, ValidatorsHash: retired.Set.Hash(), NextValidatorsHash: retired.Set.Hash(),
					})
					effects = append(effects, comparer.HandleHeaders(now, next.Recipients[0], []protocol.CertifiedHeader{*forked})...)
				case ConflictFound:
					isConflict = true
				}
			}
		}
		require.Equal(t, testCase.isConflict, isConflict, name)
	}
}
