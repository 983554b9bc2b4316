package votingkey

import (
	"bytes"
	"crypto/sha256"
	"crypto/sha512"
	"fmt"
	"slices"
	"strings"

	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
	"nerova.example/ledger/protocol/record"
)

// networkDomains are those of the peer messages that the voting key signs. Each value begins with the genesis hash.
var networkDomains = []protocol.Domain{
	protocol.DomainSegment,
	protocol.DomainPeerAddress,
	protocol.DomainLinkState,
	protocol.DomainNotice,
	protocol.DomainBatch,
	protocol.DomainDelegation,
}

// maintenanceKinds are those of the transactions that a node submits by itself. None lets its signer choose a payee.
var maintenanceKinds = []protocol.Kind{
	protocol.KindSignal,
	protocol.KindProposerReport,
	record.KindPrune,
}

var governanceKinds = []protocol.Kind{protocol.KindPropose, protocol.KindApprove, protocol.KindWithdraw}

// Class is what a signer must know to authorize a Statement.
type Class struct {
	// Genesis identifies the network in which the signature is valid. It is zero for a descriptor, which may precede its network.
	Genesis      protocol.Hash
	IsGovernance bool
}

// Classify returns an error for a statement that the voting key never signs, such as a ballot or a payment.
func (s Statement) Classify() (Class, error) {
	switch {
	case slices.Contains(networkDomains, s.Domain) && len(s.Value) >= protocol.HashSize:
		return Class{Genesis: protocol.Hash(s.Value)}, nil
	case s.Domain == protocol.DomainDescriptor:
		return Class{}, nil
	case s.Domain != protocol.DomainTransaction:
		return Class{}, fmt.Errorf("the voting key signs no value of %d bytes in hash domain %d", len(s.Value), s.Domain)
	}
	body, err := codec.Decode(s.Value, protocol.ReadBody)
	if err != nil {
		return Class{}, fmt.Errorf("transaction body: %w", err)
	}
	class := Class{Genesis: body.Genesis, IsGovernance: slices.Contains(governanceKinds, body.Format.Kind)}
	if len(body.Signers) != 1 || (!class.IsGovernance && !slices.Contains(maintenanceKinds, body.Format.Kind)) {
		return Class{}, fmt.Errorf("the voting key signs no transaction of kind %d with %d signers", body.Format.Kind, len(body.Signers))
	}
	return class, nil
}

// CheckHandshake accepts only the content of a CertificateVerify message (RFC 8446, section 4.4.3).
// That is longer than a digest, so its signature is valid for no value of the ledger.
func CheckHandshake(message []byte) error {
	for _, role := range []string{"server", "client"} {
		transcriptHash, found := bytes.CutPrefix(message, []byte(strings.Repeat(" ", 64)+"TLS 1.3, "+role+" CertificateVerify\x00"))
		if found && (len(transcriptHash) == sha256.Size || len(transcriptHash) == sha512.Size384) {
			return nil
		}
	}
	return fmt.Errorf("the message of %d bytes is not the CertificateVerify content of TLS 1.3", len(message))
}
