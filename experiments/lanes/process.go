package main

import (
	"errors"
	"fmt"
	"log/slog"
	"math"
	"net"
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	"nerova.example/ledger/experiments/lanes/lanes"
	"nerova.example/ledger/internal/ledger/sigverify"
	"nerova.example/ledger/internal/network/effect"
	"nerova.example/ledger/internal/network/transport"
	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
)

const peerPort = "7700"

// process is a host that runs one validator on the ledger's transport, with real signatures.
type process struct {
	*sigverify.Verifier
	scenario  *scenario
	validator *validator
	transport *transport.Transport
	startTime time.Time
	calls     chan func()
	// transfers are signed before the start, as clients would sign them elsewhere.
	transfers []sigverify.Hinted
}

// runProcess measures the validator with index. It must be alone in its network namespace.
func runProcess(s *scenario, index int, addresses []string, startTime time.Time) (result, error) {
	p := &process{Verifier: sigverify.New(), scenario: s, startTime: startTime, calls: make(chan func(), 1<<16)}
	for signer := newLoad(s, index, true); signer.nextAt != math.MaxInt64; signer.drawArrival() {
		p.transfers = append(p.transfers, signer.createTransfer(signer.nextAt))
	}
	p.validator = newValidator(s, p, index, p, newLoad(s, index, true))
	listener, err := net.Listen("tcp", net.JoinHostPort(addresses[index], peerPort))
	if err != nil {
		return result{}, err
	}
	if p.transport, err = transport.New(transport.Config{
		Key: s.keys[index], Genesis: genesis, Listener: listener, Handler: p, Logger: slog.Default(),
	}); err != nil {
		return result{}, err
	}
	defer p.transport.Close()
	var peers []transport.Peer
	for other, key := range s.keys {
		peers = append(peers, transport.Peer{PublicKey: key.PublicKey(), Address: net.JoinHostPort(addresses[other], peerPort)})
	}
	p.transport.SetPeers(peers)
	if time.Until(startTime) < 2*time.Second {
		return result{}, errors.New("signing the load left under 2 s until -start-time")
	}
	time.Sleep(time.Until(startTime))
	p.validator.wakeAt(0)
	p.scheduleSamples()
	for end := time.After(s.getLoadEnd() + drainDuration); ; {
		select {
		case call := <-p.calls:
			if p.validator.now = time.Since(startTime); !s.hasCrashed(index, p.validator.now) {
				call()
			}
		case <-end:
			return p.validator.finishResult(), nil
		}
	}
}

// scheduleSamples reads the namespace's counters and the CPU time once a second.
func (p *process) scheduleSamples() {
	measured := &p.validator.result
	var previous procfs.NetDevLine
	var previousCPUTime time.Duration
	for second := range len(measured.SentBytes) {
		at := time.Duration(second) * time.Second
		p.scheduleCall(0, at, func() {
			var usage syscall.Rusage
			mustSucceed(0, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
			counters, cpuTime := mustSucceed(mustSucceed(procfs.Self()).NetDev()).Total(), time.Duration(usage.Utime.Nano()+usage.Stime.Nano())
			if at > p.scenario.warmup {
				measured.SentBytes[second] = int(counters.TxBytes - previous.TxBytes)
				measured.LinkBytes += int(counters.RxBytes - previous.RxBytes)
			}
			if p.scenario.isMeasured(at - time.Second) {
				measured.CPUTime += cpuTime - previousCPUTime
			}
			previous, previousCPUTime = counters, cpuTime
		})
	}
}

// VerifyAsValidator implements lanes.Verifier.
func (*process) VerifyAsValidator(key protocol.PublicKey, digest protocol.Hash, signature protocol.Signature) bool {
	return key.VerifyAsValidator(digest, signature)
}

func (p *process) createTransfer(_ int, at time.Duration) sigverify.Hinted {
	if len(p.transfers) == 0 { // The arrivals are drawn anew, so a few more may occur.
		return p.validator.load.createTransfer(at)
	}
	next := p.transfers[0]
	p.transfers = p.transfers[1:]
	return next
}

func (p *process) scheduleCall(_ int, at time.Duration, call func()) {
	time.AfterFunc(time.Until(p.startTime.Add(at)), func() { p.calls <- call })
}

func (p *process) runTask(_ int, task effect.Run) {
	go func() {
		mustSucceed(0, task.Work())
		p.calls <- func() { p.validator.perform(task.Done(p.validator.now)) }
	}()
}

func (p *process) sendMessage(_ int, message wire.Message, recipients []int) {
	payload, connection := codec.Encode(message), transport.LaneBulk
	if isConsensusMessage(message) {
		connection = transport.LaneConsensus
	}
	for _, recipient := range recipients {
		p.transport.Send(p.scenario.keys[recipient].PublicKey(), connection, uint8(message.Kind()), payload)
	}
}

// HandleMessage implements transport.Handler.
func (p *process) HandleMessage(from protocol.PublicKey, _ transport.Lane, kind uint8, payload []byte) {
	var message wire.Message
	if wire.Kind(kind) == kindBallot {
		message = mustSucceed(codec.Decode(payload, readBallot))
	} else {
		message = mustSucceed(lanes.Decode(wire.Kind(kind), payload))
	}
	select {
	case p.calls <- func() {
		p.validator.countMessage(message, len(payload))
		p.validator.handleMessage(p.validator.findIndex(from), message)
	}:
	default:
		panic(fmt.Sprintf("event queue is full at %d calls", cap(p.calls)))
	}
}

// HandlePeerChange implements transport.Handler. The experiment repeats no ballot, so a lost session spoils a run.
func (p *process) HandlePeerChange(peer protocol.PublicKey, isConnected bool) {
	if !isConnected && p.scenario.isMeasured(time.Since(p.startTime)) {
		slog.Error("lost a session during the load", "peer", peer)
	}
}

// HandleDuplicateKey implements transport.Handler.
func (*process) HandleDuplicateKey(protocol.PublicKey) {}
