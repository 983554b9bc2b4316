package gateway

import (
	"context"
	"fmt"
	"sync"
	"time"

	"nerova.example/ledger/protocol"
)

const (
	// maxPendingSignatures keeps the program's pipeline full, and its backlog of abandoned requests short.
	maxPendingSignatures = 64
	// signatureTimeout bounds both the wait for the pipeline and that for the program, which is then restarted.
	signatureTimeout = 10 * time.Second
	minRestartDelay  = time.Second
)

// StartSignerFunc runs a program that has a key, until ctx ends.
type StartSignerFunc func(ctx context.Context) (protocol.Signer, error)

// ExternalKey is a protocol.Signer that restarts its program after that has failed or stalled.
type ExternalKey struct {
	ctx       context.Context
	start     StartSignerFunc
	publicKey protocol.PublicKey
	pending   chan struct{}

	mutex   sync.Mutex
	process *signerProcess
}

// signerProcess is one run of the program. It is usable until ctx ends, whose cause is then its failure.
type signerProcess struct {
	protocol.Signer
	ctx       context.Context
	stop      context.CancelCauseFunc
	startedAt time.Time
}

// StartExternalKey runs the program of start until ctx ends.
func StartExternalKey(ctx context.Context, start StartSignerFunc) (*ExternalKey, error) {
	k := &ExternalKey{ctx: ctx, start: start, pending: make(chan struct{}, maxPendingSignatures)}
	if k.process = k.startProcess(); k.process.ctx.Err() != nil {
		return nil, context.Cause(k.process.ctx)
	}
	k.publicKey = k.process.PublicKey()
	return k, nil
}

func (k *ExternalKey) startProcess() *signerProcess {
	process := new(signerProcess)
	process.ctx, process.stop = context.WithCancelCause(k.ctx)
	defer process.startTimeout().Stop()
	var err error
	if process.Signer, err = k.start(process.ctx); err != nil {
		process.stop(err)
	} else if k.publicKey != (protocol.PublicKey{}) && process.PublicKey() != k.publicKey {
		process.stop(fmt.Errorf("the restarted signer has the key %s, expected %s", process.PublicKey(), k.publicKey))
	}
	process.startedAt = time.Now()
	return process
}

func (p *signerProcess) startTimeout() *time.Timer {
	return time.AfterFunc(signatureTimeout, func() { p.stop(fmt.Errorf("the signer has not answered within %s", signatureTimeout)) })
}

// PublicKey implements protocol.Signer.
func (k *ExternalKey) PublicKey() protocol.PublicKey { return k.publicKey }

// SignDigest implements protocol.Signer.
func (k *ExternalKey) SignDigest(digest protocol.Hash) (protocol.Signature, error) {
	select {
	case k.pending <- struct{}{}:
		defer func() { <-k.pending }()
	case <-time.After(signatureTimeout):
		return protocol.Signature{}, fmt.Errorf("the signer has been busy for %s", signatureTimeout)
	}
	k.mutex.Lock()
	if k.process.ctx.Err() != nil && time.Since(k.process.startedAt) >= minRestartDelay {
		k.process = k.startProcess()
	}
	process := k.process
	k.mutex.Unlock()
	if process.ctx.Err() != nil {
		return protocol.Signature{}, context.Cause(process.ctx)
	}
	defer process.startTimeout().Stop()
	signature, err := process.SignDigest(digest)
	if err != nil {
		process.stop(err)
		return signature, context.Cause(process.ctx)
	}
	return signature, nil
}
