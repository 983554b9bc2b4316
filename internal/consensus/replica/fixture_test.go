package replica

import (
	"cmp"
	"fmt"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/consensus/consensustest"
	"nerova.example/ledger/internal/consensus/mempool"
	"nerova.example/ledger/internal/ledger/sigverify"
	"nerova.example/ledger/internal/network/effect"
	"nerova.example/ledger/internal/network/transport"
	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/internal/platform/vfs/memfs"
	"nerova.example/ledger/internal/storage/bodies"
	"nerova.example/ledger/internal/storage/chain"
	"nerova.example/ledger/internal/storage/signer"
	"nerova.example/ledger/protocol"
)

// fixture is the Environment and Observer of the Replica of v0. A test acts as v1 to v3, which never offer to propose.
type fixture struct {
	t       *testing.T
	node    *consensustest.Node
	disk    *memfs.FS
	signer  *signer.Signer
	replica *Replica

	timerDeadline time.Duration
	tasks         []func()
	sent          []wire.Message
	// While holdsRequests is set, the signer's next request waits in heldRequest, which executes it and replies with any error.
	holdsRequests bool
	heldRequest   func(lostReplyErr error)
	requests      []signer.Request
	// events holds the first transmission of each vote, and the results, in order.
	events       []string
	availability Availability
	failure      error
}

func newFixture(t *testing.T) *fixture {
	t.Helper()
	f := &fixture{t: t, node: consensustest.NewNode(t), disk: memfs.New()}
	require.NoError(t, f.disk.MkdirAll("home/data"))
	require.NoError(t, signer.CreateRecord(f.disk, "home/signer", f.getKey("v0")))
	f.restartProcess()
	return f
}

func (f *fixture) getKey(name string) protocol.PublicKey { return f.node.GetKey(name).PublicKey() }

func (f *fixture) openSigner(disk *memfs.FS) *signer.Signer {
	opened, err := signer.Open(disk, "home/signer", "home/mark", f.node.GetKey("v0"), f.node.Genesis)
	require.NoError(f.t, err)
	return opened
}

func (f *fixture) restartProcess() {
	f.disk.Kill()
	f.tasks, f.sent, f.events, f.heldRequest, f.holdsRequests = nil, nil, nil, nil, false
	f.signer = f.openSigner(f.disk)
	store, err := bodies.Open(f.disk, "home/signer", 0)
	require.NoError(f.t, err)
	f.replica, err = New(Config{
		Key: f.node.GetKey("v0"), Chain: f.node.Chain, SignerState: f.signer.GetState(), Bodies: store, Pool: mempool.New(), Verifier: sigverify.New(),
		FS: f.disk, Home: "home", Release: 1, MaxSignalVersion: 1, Logger: slog.New(slog.DiscardHandler),
	}, f, f)
	require.NoError(f.t, err)
	f.replica.Advance()
}

// runFor completes tasks in no time, and fires the timers that are due within duration.
func (f *fixture) runFor(duration time.Duration) {
	endsAt := f.node.Now + duration
	for f.failure == nil && (len(f.tasks) > 0 || f.timerDeadline <= endsAt) {
		if len(f.tasks) > 0 {
			task := f.tasks[0]
			f.tasks = f.tasks[1:]
			task()
		} else {
			f.node.Now = max(f.node.Now, f.timerDeadline) + time.Microsecond
			f.replica.Advance()
		}
	}
	f.node.Now = max(f.node.Now, endsAt)
}

func (f *fixture) receiveMessage(sender string, message wire.Message) {
	f.replica.HandleMessage(f.getKey(sender), message)
	f.runFor(time.Millisecond)
}

func (f *fixture) answerHandshake(names ...string) {
	for _, name := range names {
		f.replica.HandlePeerChange(f.getKey(name), true)
		f.receiveMessage(name, wire.HelloReply{})
	}
}

func (f *fixture) receiveVotes(voteType protocol.VoteType, round int, blockHash protocol.Hash, names ...string) {
	for _, name := range names {
		f.receiveMessage(name, wire.Vote{Vote: f.node.SignVote(name, voteType, round, blockHash)})
	}
}

// proposeTransfer completes the handshake, and returns the hash of the block that v0 then proposes.
func (f *fixture) proposeTransfer() protocol.Hash {
	require.NoError(f.t, f.replica.config.Pool.Add(f.node.SignTransfer(1), nil))
	f.answerHandshake("v1", "v2")
	f.runFor(500 * time.Millisecond)
	index := slices.IndexFunc(f.sent, func(message wire.Message) bool { return message.Kind().WithoutRanges() == wire.KindProposal })
	require.NotEqual(f.t, -1, index, "no proposal was sent")
	return f.sent[index].(wire.Proposal).Vote.BlockHash
}

func (f *fixture) Now() time.Duration { return f.node.Now }
func (f *fixture) WallTimeMs() uint64 { return f.node.WallTimeMs() }
func (f *fixture) RequestAdvance()    { f.timerDeadline = f.Now() }

func (f *fixture) SetTimer(deadline time.Duration) { f.timerDeadline = deadline }
func (f *fixture) IsBusy() bool                    { return false }

func (f *fixture) RunAsync(task effect.Run, done func(error)) {
	f.tasks = append(f.tasks, func() { done(task.Work()) })
}

func (f *fixture) CallSigner(request signer.Request, done func(signer.Reply, error)) {
	require.Nil(f.t, f.heldRequest, "two requests are in flight")
	f.requests = append(f.requests, request)
	execute := func(lostReplyErr error) {
		f.heldRequest = nil
		reply, err := f.signer.Execute(request)
		done(reply, cmp.Or(err, lostReplyErr))
	}
	if f.holdsRequests {
		f.heldRequest = execute
	} else {
		f.tasks = append(f.tasks, func() { execute(nil) })
	}
}

// releaseRequests answers the held request and all later ones.
func (f *fixture) releaseRequests() {
	require.NotNil(f.t, f.heldRequest, "no request is in flight")
	f.holdsRequests = false
	f.heldRequest(nil)
	f.runFor(time.Millisecond)
}
func (*fixture) CancelSends(func(protocol.PublicKey, wire.Subject) bool) {}

func (*fixture) GetUplinkRate() int { return 0 }

func (f *fixture) GetPeerInfo(protocol.PublicKey) (transport.PeerInfo, bool) {
	return transport.PeerInfo{}, true
}

// Send requires that each vote would survive a power loss at this instant.
func (f *fixture) Send(message wire.Message, recipients ...protocol.PublicKey) {
	require.NotContains(f.t, recipients, f.getKey("v0"))
	f.sent = append(f.sent, message)
	var vote protocol.Vote
	switch message := message.(type) {
	case wire.Vote:
		vote = message.Vote
	case wire.Proposal:
		vote = message.Vote
	default:
		return
	}
	if event := fmt.Sprint(vote.Type, " ", vote.Round); !slices.Contains(f.events, event) {
		require.Contains(f.t, f.openSigner(f.disk.CloneDurable()).Record().Ballots, vote.Ballot)
		f.events = append(f.events, event)
	}
}

func (f *fixture) HandleDecision(*protocol.CertifiedHeader, *chain.Results) {
	f.events = append(f.events, "decision")
}

func (f *fixture) HandleCommit(_ *chain.Head, executed *chain.Executed) {
	f.events = append(f.events, fmt.Sprint("commit of ", len(executed.Transactions)))
}

func (f *fixture) HandleAvailability(availability Availability) { f.availability = availability }
func (f *fixture) HandleFailure(err error)                      { f.failure = err }
func (f *fixture) HandleDisputed([]protocol.TransactionID)      {}
func (f *fixture) ObserveStage(Stage, time.Duration)            {}
