package remotesigner

import (
	"encoding/base64"
	"errors"
	"fmt"

	"nerova.example/ledger/internal/storage/signer"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
)

// Each call is a POST of a JSON envelope to its name. A node and its signer may run different releases, so
// the fields of these types, and of signer.Request and signer.Reply, keep their names and meanings.
const (
	pathPrefix    = "/v1/"
	callExecute   = "execute"
	callStatement = "statement"
	callHandshake = "handshake"
	callImport    = "import"
	callRevoke    = "revoke"

	// maxMessageSize is ten times a request with a lock of 1,000 validators.
	maxMessageSize = 1 << 20
	// maxBallotCount allows one ballot of each type, and two early ones.
	maxBallotCount = 6
)

type requestEnvelope[Argument any] struct {
	Genesis  protocol.Hash
	Argument Argument
}

type replyEnvelope[Result any] struct {
	Result Result
	// Code is empty after a success. Otherwise Message describes the error.
	Code, Message string `json:",omitempty"`
}

// binaryLock has the ledger's encoding in JSON. As objects, the signatures of 150 validators cost a precommit 3 ms.
type binaryLock protocol.Certificate

// MarshalText implements encoding.TextMarshaler.
func (l *binaryLock) MarshalText() ([]byte, error) {
	return base64.StdEncoding.AppendEncode(nil, codec.Encode(protocol.Certificate(*l))), nil
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (l *binaryLock) UnmarshalText(text []byte) error {
	encoded, err := base64.StdEncoding.AppendDecode(nil, text)
	if err == nil {
		*(*protocol.Certificate)(l), err = codec.Decode(encoded, protocol.ReadCertificate)
	}
	return err
}

// executeArgument is a signer.Request, whose own Lock is hidden.
type executeArgument struct {
	signer.Request
	Lock *binaryLock
}

// executeResult is a signer.Reply, whose own Lock is hidden.
type executeResult struct {
	Signatures []protocol.Signature
	signer.State
	Lock *binaryLock
}

// ErrRefused is any refusal without a more specific error.
var ErrRefused = errors.New("the signer refused the request")

const (
	codeRefused = "refused"
	// codeUnavailable is for the signer's own failures, such as a full disk. They must not stop a node.
	codeUnavailable = "unavailable"
)

// refusals maps the other codes to their errors. No error wraps two of them.
var refusals = map[string]error{
	codeRefused:      ErrRefused,
	"fenced":         signer.ErrFenced,
	"conflict":       signer.ErrConflict,
	"regression":     signer.ErrRegression,
	"missing_lock":   signer.ErrMissingLock,
	"not_early":      signer.ErrNotEarly,
	"locked":         signer.ErrLocked,
	"revoked_epoch":  signer.ErrRevoked,
	"outdated_nonce": signer.ErrOutdatedNonce,
	"grant_refused":  signer.ErrGrantRefused,
}

func getErrorCode(err error) string {
	for code, refusal := range refusals {
		if errors.Is(err, refusal) {
			return code
		}
	}
	return codeUnavailable
}

// remoteError has the signer's message, and wraps the error of its code.
type remoteError struct {
	message string
	cause   error
}

func (e remoteError) Error() string { return e.message }

func (e remoteError) Unwrap() error { return e.cause }

// validateRequest rejects what JSON can express and the record's format cannot.
func validateRequest(request signer.Request) error {
	if len(request.ListBallots()) > maxBallotCount {
		return fmt.Errorf("the request has %d ballots, maximum is %d", len(request.ListBallots()), maxBallotCount)
	}
	if len(request.Note) > signer.MaxNoteSize {
		return fmt.Errorf("the note has %d bytes, maximum is %d", len(request.Note), signer.MaxNoteSize)
	}
	for _, ballot := range request.ListBallots() {
		if _, err := codec.Decode(codec.Encode(ballot), protocol.ReadBallot); err != nil {
			return fmt.Errorf("ballot: %w", err)
		}
	}
	return nil
}
