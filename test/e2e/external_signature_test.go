package e2e

import (
	"encoding/json"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/testnet/loadgen"
	"nerova.example/ledger/protocol"
)

func TestExternalSignaturesMustCoverRelease4Cancel(t *testing.T) {
	t.Parallel()
	const exitCodeError, sign = 1, "nerova transaction sign draft.json"
	p, key := startKeyedPayer(t), loadgen.DeriveKey(0)
	contents := " --asset EUR --amount 1 --payment-id rent --to " + protocol.Address{1}.String()
	p.requireExitCode(0, fmt.Sprintf("nerova transaction create transfer --output draft.json --signer %s --from %s%s", key.PublicKey(), key.PublicKey().Address(), contents))
	var report struct {
		Digest        protocol.Hash   `json:"digest"`
		CancelDigests []protocol.Hash `json:"release_4_cancel_digests"`
	}
	require.NoError(t, json.Unmarshal([]byte(p.requireExitCode(0, "nerova transaction inspect --json draft.json")), &report))
	formatFlag := func(digest protocol.Hash) string {
		signature, err := key.SignDigest(digest)
		require.NoError(t, err)
		return fmt.Sprintf(" --signature %x", signature[:])
	}
	require.Contains(t, p.requireExitCode(exitCodeError, sign+formatFlag(report.Digest)), report.CancelDigests[0].String())
	p.requireExitCode(0, sign+formatFlag(report.Digest)+formatFlag(report.CancelDigests[0])+"; nerova transaction submit draft.json")
	p.requireExitCode(exitCodeTransactionFailed, getReleasePath(4)+" transfer --key treasury.key"+contents)
}
