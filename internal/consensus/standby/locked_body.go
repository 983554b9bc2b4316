package standby

import (
	"time"

	"nerova.example/ledger/internal/network/effect"
	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/internal/storage/signer"
	"nerova.example/ledger/protocol"
)

// A lock that lasts for lockedBodyDelay belongs to a stalled height. The request for its body is repeated at that interval.
const lockedBodyDelay = 500 * time.Millisecond

// lockedBody is the progress of a standby's copy of the block on which the validator is locked. A precommit promises that the
// validator can supply its block, and a follower receives only committed ones.
type lockedBody struct {
	requestAt time.Duration
	// requestedHash is that of the unanswered request, and savedHash that of the last durable copy.
	requestedHash, savedHash protocol.Hash
}

func (s *Supervisor) advanceLockedBody(previous signer.State) {
	lock, now, body := s.signerState.Lock, s.host.Now(), &s.lockedBody
	switch {
	case lock == nil || lock.Height != s.getHeadHeight()+1 || lock.BlockHash == body.savedHash:
	case previous.Lock == nil || previous.Lock.Ballot != lock.Ballot:
		body.requestAt = now + lockedBodyDelay
	case now >= body.requestAt:
		body.requestAt, body.requestedHash = now+lockedBodyDelay, lock.BlockHash
		s.host.Send(wire.BodyRequest{Reference: wire.Reference{Height: lock.Height, Hash: lock.BlockHash}}, s.getVotingKey())
	}
}

// saveLockedBody stores block where a replica that resumes its height loads it. That replica executes it before any vote.
func (s *Supervisor) saveLockedBody(block *protocol.Block) {
	hash := block.Header.ComputeHash()
	if hash != s.lockedBody.requestedHash || block.Header.Height != s.getHeadHeight()+1 {
		return
	}
	s.lockedBody.requestedHash = protocol.Hash{}
	s.current.RunAsync(effect.Run{Name: "save block", Work: func() error { return s.config.Replica.Bodies.SaveBlock(block) }}, func(err error) {
		if err != nil {
			s.observer.HandleFailure(err)
			return
		}
		s.lockedBody.savedHash = hash
	})
}
