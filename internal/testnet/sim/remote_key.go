package sim

import (
	"nerova.example/ledger/internal/platform/votingkey"
	"nerova.example/ledger/protocol"
)

// remoteKey is a votingkey.Remote, so each statement is signed in a task. It fails while the host's signer is unavailable.
type remoteKey struct{ process *process }

func (p *process) getVotingKey() votingkey.Key {
	if p.simulation.options.HasRemoteKeys {
		return remoteKey{p}
	}
	return p.host.key
}

func (k remoteKey) PublicKey() protocol.PublicKey { return k.process.host.key.PublicKey() }

func (k remoteKey) SignValue(domain protocol.Domain, value []byte) (protocol.Signature, error) {
	s, host := k.process.simulation, k.process.host
	if s.now < host.signerUnavailableUntil {
		s.incrementCounter("branch/statement_not_signed")
		return protocol.Signature{}, votingkey.ErrUnavailable
	}
	s.incrementCounter("branch/statement_signed_remotely")
	return host.key.SignValue(domain, value)
}

func (remoteKey) SignHandshake([]byte) (protocol.Signature, error) {
	panic("sim: the simulated network has no TLS")
}

func (k remoteKey) GetProcessSecret() [protocol.SeedSize]byte { return k.process.host.key.Seed() }
