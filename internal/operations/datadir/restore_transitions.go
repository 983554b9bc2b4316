package datadir

import (
	"cmp"
	"context"
	"math"
	"slices"

	"nerova.example/ledger/internal/platform/privilege"
	"nerova.example/ledger/internal/synchronization/snapshot"
	"nerova.example/ledger/protocol"
)

// loadJoinedHistory verifies the backup's transitions and the archive's later ones. If the archive has
// lost the file of a later one, its blocks supply it.
func (p *restorePlan) loadJoinedHistory(ctx context.Context) (err error) {
	if !p.joinsLogs {
		return nil
	}
	p.history, err = privilege.LoadAsCaller(func(directory string) (protocol.TransitionChain, error) {
		backup, err := p.openSourceLog(directory)
		if err != nil {
			return protocol.TransitionChain{}, err
		}
		defer backup.log.Close()
		return snapshot.LoadTransitions(snapshot.NewGenesisChain(backup.genesis), backup.log)
	}, p.backupDirectory)
	if err != nil {
		return err
	}
	own, err := p.openSourceLog(p.home)
	if err != nil {
		return err
	}
	defer own.log.Close()
	// Both reads return what precedes any damage. Verifying the blocks finds a transition that neither returns.
	transitions, _ := own.log.ReadTransitions(p.backupRange.LastHeight, math.MaxInt)
	for _, extent := range own.log.ListExtents() {
		if extent.LastHeight > p.backupRange.LastHeight {
			recorded, _ := own.log.VerifyBlockFile(extent.FirstHeight, func(int64) error { return ctx.Err() })
			transitions = append(transitions, recorded...)
		}
	}
	transitions = slices.DeleteFunc(transitions, func(transition protocol.Checkpoint) bool {
		return transition.Header.Height <= p.backupRange.LastHeight || transition.Header.Height > p.lastKeptHeight
	})
	slices.SortFunc(transitions, func(a, b protocol.Checkpoint) int { return cmp.Compare(a.Header.Height, b.Header.Height) })
	transitions = slices.CompactFunc(transitions, func(a, b protocol.Checkpoint) bool { return a.Header.Height == b.Header.Height })
	p.history, err = p.history.AppendTransitions(transitions, p.history)
	return cmp.Or(ctx.Err(), err)
}
