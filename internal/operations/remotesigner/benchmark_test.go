package remotesigner

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/internal/platform/vfs"
	"nerova.example/ledger/internal/platform/votingkey"
	"nerova.example/ledger/internal/storage/signer"
	"nerova.example/ledger/protocol"
)

func BenchmarkStatement(b *testing.B) {
	f := newFixture(b, true)
	f.startSigner()
	genesis := f.document.Hash()
	statement := votingkey.Statement{Domain: protocol.DomainSegment, Value: slices.Concat(genesis[:], make([]byte, 200))}
	for name, key := range map[string]votingkey.Key{"embedded": f.key, "remote": f.newClient(f.primary)} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				_, err := votingkey.Sign(key, statement)
				require.NoError(b, err)
			}
		})
	}
}

// BenchmarkPrecommit has the lock of 150 validators in each request and each reply.
func BenchmarkPrecommit(b *testing.B) {
	f := newFixture(b, true)
	f.startSigner()
	home, client := f.createNodeHome(f.key), f.newClient(f.primary)
	embedded, err := signer.Open(vfs.OS, config.SignerDirectory(home), config.Default().SigningMarkPath(home), f.key, f.document.Hash())
	require.NoError(b, err)
	defer embedded.Close()
	request, signatures := acquireEpoch(b, client, 1), make([]protocol.CertificateSignature, 101)
	for index := range signatures {
		signatures[index].ValidatorIndex = uint16(index)
	}
	var height uint64
	for name, service := range map[string]signer.Service{"embedded": embedded, "remote": client} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				height++
				precommit := withVote(request, height, 0, protocol.VotePrecommit, 1)
				precommit.Lock.Signatures = signatures
				require.NoError(b, executeRequest(service, precommit))
			}
		})
	}
}
