package external

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"nerova.example/ledger/protocol"
)

func startScript(ctx context.Context, t *testing.T, script string) (*Signer, error) {
	path := filepath.Join(t.TempDir(), "signer")
	require.NoError(t, os.WriteFile(path, []byte("#!/bin/sh\n"+script), 0o700))
	return StartSigner(ctx, path)
}

func TestSignerAcceptsOnlyValidSignatures(t *testing.T) {
	key, digest := protocol.GenerateKey(), protocol.Hash{1}
	expected, invalid := key.Sign(digest), key.Sign(protocol.Hash{2})
	signer, err := startScript(t.Context(), t, fmt.Sprintf("echo %s; for line in %x %x secret; do read digest; echo $line; done", key.PublicKey(), expected[:], invalid[:]))
	require.NoError(t, err)
	signature, err := signer.SignDigest(digest)
	require.NoError(t, err)
	require.Equal(t, expected, signature)
	for _, expectedError := range []string{"invalid for its public key", "a line of 6 bytes", "closed its output"} {
		_, err = signer.SignDigest(digest)
		require.ErrorContains(t, err, expectedError)
	}
	_, err = startScript(t.Context(), t, "exit 1")
	require.ErrorContains(t, err, "returned no public key")
}

func TestCancellationInterruptsAnUnresponsiveSigner(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	signer, err := startScript(ctx, t, fmt.Sprintf("echo %s; sed d; exit", protocol.GenerateKey().PublicKey()))
	require.NoError(t, err)
	time.AfterFunc(10*time.Millisecond, cancel)
	_, err = signer.SignDigest(protocol.Hash{})
	require.ErrorIs(t, err, context.Canceled)
}

func TestConcurrentRequestsArePipelined(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	key, digests := protocol.GenerateKey(), []protocol.Hash{{1}, {2}, {3}}
	// The program answers only after it has read every request.
	script := fmt.Sprintf("echo %s; read a; read b; read c; for digest in $a $b $c; do case $digest in", key.PublicKey())
	for _, digest := range digests {
		signature := key.Sign(digest)
		script += fmt.Sprintf(" %s) echo %x;;", digest, signature[:])
	}
	signer, err := startScript(ctx, t, script+" esac; done")
	require.NoError(t, err)
	var group errgroup.Group
	for _, digest := range digests {
		group.Go(func() error { _, err := signer.SignDigest(digest); return err })
	}
	require.NoError(t, group.Wait())
}
