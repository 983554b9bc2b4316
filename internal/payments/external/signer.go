// Package external signs through a child process that has access to the key, such as an
// adapter for a PKCS #11 token or a KMS. docs/keys.md specifies the protocol.
package external

import (
	"bufio"
	"cmp"
	"context"
	"encoding"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"sync"

	"nerova.example/ledger/protocol"
)

// Signer is a protocol.Signer. One process serves all of its signatures. Concurrent calls are pipelined.
type Signer struct {
	ctx       context.Context
	program   string
	publicKey protocol.PublicKey

	responses *bufio.Scanner

	mutex    sync.Mutex
	requests io.Writer
	// lastAnswered is closed once the response to the latest request is read.
	lastAnswered chan struct{}
}

// StartSigner runs program until ctx ends, and reads its public key.
func StartSigner(ctx context.Context, program string) (*Signer, error) {
	process := exec.CommandContext(ctx, program)
	process.Stderr = os.Stderr
	requests, inputErr := process.StdinPipe()
	responses, outputErr := process.StdoutPipe()
	if err := errors.Join(inputErr, outputErr); err != nil {
		return nil, err
	} else if err := process.Start(); err != nil {
		return nil, fmt.Errorf("start signer: %w", err)
	}
	// Wait closes the pipes, which interrupts a read even if a descendant of the process holds them.
	context.AfterFunc(ctx, func() { _ = process.Wait() })
	s := &Signer{ctx: ctx, program: program, requests: requests, responses: bufio.NewScanner(responses), lastAnswered: make(chan struct{})}
	close(s.lastAnswered)
	if err := s.readResponse("public key", &s.publicKey); err != nil {
		return nil, err
	}
	return s, s.publicKey.Validate()
}

// PublicKey implements protocol.Signer.
func (s *Signer) PublicKey() protocol.PublicKey { return s.publicKey }

// SignDigest implements protocol.Signer. It verifies the signature.
func (s *Signer) SignDigest(digest protocol.Hash) (protocol.Signature, error) {
	signature, err := s.SignMessage(digest[:])
	if err == nil && !s.publicKey.Verify(digest, signature) {
		err = fmt.Errorf("signer %s returned a signature that is invalid for its public key and digest %s", s.program, digest)
	}
	return signature, err
}

// SignMessage returns the unverified signature of a message of any length, such as that of a TLS handshake.
func (s *Signer) SignMessage(message []byte) (signature protocol.Signature, err error) {
	answered := make(chan struct{})
	s.mutex.Lock()
	fmt.Fprintf(s.requests, "%x\n", message) // readResponse reports that the process has exited.
	previousAnswered := s.lastAnswered
	s.lastAnswered = answered
	s.mutex.Unlock()
	<-previousAnswered
	err = s.readResponse("signature", &signature)
	close(answered)
	return signature, err
}

// readResponse never quotes the line, which a misconfigured program might fill with a secret.
func (s *Signer) readResponse(name string, value encoding.TextUnmarshaler) error {
	if !s.responses.Scan() {
		return fmt.Errorf("signer %s returned no %s: %w", s.program, name, cmp.Or(s.ctx.Err(), s.responses.Err(), errors.New("it closed its output")))
	} else if value.UnmarshalText(s.responses.Bytes()) != nil {
		return fmt.Errorf("signer %s printed a line of %d bytes, expected a hexadecimal %s", s.program, len(s.responses.Bytes()), name)
	}
	return nil
}
