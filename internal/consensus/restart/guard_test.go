package restart

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"
	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/consensus/peers"
	"nerova.example/ledger/internal/network/effect"
	"nerova.example/ledger/internal/network/transport"
	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/internal/platform/vfs/memfs"
	"nerova.example/ledger/internal/storage/signer"
	"nerova.example/ledger/protocol"
)

const validatorCount = 4

// script drives the Guard of validator 0 of four equal validators, with a real signing record.
type script struct {
	t          *testing.T
	keys       []protocol.PublicKey
	validators *protocol.ValidatorSet
	disk       *memfs.FS
	signer     *signer.Signer
	table      *peers.Table
	guard      *Guard
	now        time.Duration
	head       uint64
	// nonce is the number of starts.
	nonce uint64
}

func deriveKey(index int) *protocol.PrivateKey {
	return protocol.NewKeyFromSeed([protocol.SeedSize]byte{byte(index)})
}

func newScript(t *testing.T) *script {
	s := &script{t: t, disk: memfs.New()}
	var members []protocol.Validator
	for index := range validatorCount {
		s.keys = append(s.keys, deriveKey(index).PublicKey())
		members = append(members, protocol.Validator{PublicKey: s.keys[index], Power: 1, Operator: "operator"})
	}
	var err error
	s.validators, err = protocol.NewValidatorSet(members)
	require.NoError(t, err)
	return s
}

// TestScripts runs testdata/. Each command prints its effects and then the mode. The flag
// -rewrite regenerates that output.
func TestScripts(t *testing.T) {
	datadriven.Walk(t, "testdata", func(t *testing.T, path string) {
		s := newScript(t)
		require.NoError(t, signer.CreateRecord(s.disk, "/signer", s.keys[0]))
		datadriven.RunTest(t, path, func(_ *testing.T, command *datadriven.TestData) string {
			output := s.performEffects(s.runCommand(command))
			current := s.table.NewView(s.head+1, s.validators)
			mode, reason := s.guard.GetMode(current)
			return output + strings.TrimSpace(fmt.Sprintf("%s can_sign=%t %s", mode, s.guard.CanSign(current), reason))
		})
	})
}

func (s *script) runCommand(command *datadriven.TestData) (effects effect.List) {
	var senders []int
	var height, voteHeight uint64
	nonce := s.nonce
	command.MaybeScanArgs(s.t, "from", &senders)
	command.MaybeScanArgs(s.t, "head", &s.head)
	command.MaybeScanArgs(s.t, "height", &height)
	command.MaybeScanArgs(s.t, "vote", &voteHeight)
	command.MaybeScanArgs(s.t, "nonce", &nonce)
	ballot := protocol.Ballot{Version: 1, Height: voteHeight, Type: protocol.VotePrevote, BlockHash: protocol.Hash{1}}
	switch command.Cmd {
	case "start":
		s.startProcess(command)
	case "sign":
		_, err := s.signer.Execute(signer.Request{Ballots: []protocol.Ballot{ballot}})
		require.NoError(s.t, err)
	case "hello":
		return s.guard.HandleHello(s.keys[1], wire.Hello{}, s.head)
	case "advance":
		s.now += helloInterval
	case "status":
		s.setStatus(senders[0], height)
	case "reply":
		reply := wire.HelloReply{Nonce: nonce, Height: height}
		if voteHeight > 0 {
			reply.LastVote = &protocol.Vote{Ballot: ballot}
			if !command.HasArg("forged") {
				reply.LastVote.Signature = deriveKey(0).Sign(ballot.ComputeDigest(s.guard.config.Genesis))
			}
		}
		for _, sender := range senders {
			effects.Add(s.guard.HandleHelloReply(s.now, s.keys[sender], reply)...)
			s.setStatus(sender, 0)
		}
	default:
		s.t.Fatalf("%s: unknown command %q", command.Pos, command.Cmd)
	}
	return append(effects, s.guard.Advance(s.now, s.table.NewView(s.head+2, s.validators), func() []protocol.PublicKey { return s.keys[1:] })...)
}

func (*script) GetPeerInfo(protocol.PublicKey) (transport.PeerInfo, bool) {
	return transport.PeerInfo{}, true
}

func (s *script) setStatus(index int, height uint64) {
	s.table.HandleStatus(s.now, s.table.RegisterPeer(s.keys[index]), wire.Status{Height: height, Versions: []protocol.VersionDigest{{}}})
}

func (s *script) startProcess(command *datadriven.TestData) {
	if s.disk.Crash(0); command.HasArg("wiped") {
		s.disk = memfs.New()
	} else if command.HasArg("copied") {
		s.disk = s.disk.Clone()
	}
	var err error
	genesis := protocol.Hash{1}
	s.signer, err = signer.Open(s.disk, "/signer", "/signing.mark", deriveKey(0), genesis)
	require.NoError(s.t, err)
	if command.HasArg("overridden") {
		require.NoError(s.t, s.signer.OverrideFence())
	}
	s.now, s.nonce, s.table = 0, s.nonce+1, peers.NewTable(s.keys[0], 1, nil, s)
	s.guard = NewGuard(Config{Key: s.keys[0], Genesis: genesis, Nonce: s.nonce, GetSignerState: s.signer.GetState, GetVersion: func() protocol.Version { return 1 }})
}

func (s *script) performEffects(effects effect.List) (output string) {
	for _, requested := range effects {
		switch e := requested.(type) {
		case effect.Wake:
			continue
		case effect.Send:
			output += fmt.Sprintf("send %T%+v to %d peers\n", e.Message, e.Message, len(e.Recipients))
			continue
		case MarkStale:
			require.NoError(s.t, s.signer.MarkStale())
		case SetFence:
			_, err := s.signer.Execute(signer.Request{Fence: &e.Height})
			require.NoError(s.t, err)
		}
		output += fmt.Sprintf("%T%+v\n", requested, requested)
	}
	if timeout, isRequired := s.guard.FindRequiredTimeout(s.head+1, 1); isRequired {
		output += fmt.Sprintf("requires a timeout at height %d, round %d\n", timeout.Height, timeout.Round)
	}
	if resumption := s.guard.PlanResumption(s.head + 1); resumption.Last != nil && s.guard.CanSign(s.table.NewView(s.head+1, s.validators)) {
		output += fmt.Sprintf("resumes after a %s, and repeats %d votes\n", resumption.Last.Type, len(resumption.Votes))
	}
	return output
}
