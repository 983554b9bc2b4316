package remotesigner

import (
	"cmp"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"nerova.example/ledger/internal/network/transport"
	"nerova.example/ledger/internal/platform/votingkey"
	"nerova.example/ledger/internal/storage/signer"
	"nerova.example/ledger/protocol"
)

// server answers the requests of the authorized nodes.
type server struct {
	key     *watchedKey
	genesis protocol.Hash
	shared  *signer.Shared
	// custody guards the record against a request after the revocation.
	custody    *custody
	nodes      atomic.Pointer[[]Node]
	metrics    *metrics
	logger     *slog.Logger
	refusalLog rate.Sometimes
}

func (s *server) findNode(state *tls.ConnectionState) (Node, error) {
	key, _ := transport.GetPeerKey(*state) // No node has the zero key.
	nodes := *s.nodes.Load()
	index := slices.IndexFunc(nodes, func(node Node) bool { return node.TLSKey == key })
	if index < 0 {
		s.metrics.unauthorizedClients.Inc()
		return Node{}, fmt.Errorf("TLS key %s is not authorized; see 'nerova signer authorize'", key)
	}
	return nodes[index], nil
}

func (s *server) newHandler() http.Handler {
	mux := http.NewServeMux()
	registerCall(s, mux, callExecute, func(node Node, argument executeArgument) (executeResult, error) {
		argument.Request.Lock = (*protocol.Certificate)(argument.Lock)
		reply, err := s.executeRequest(node, argument.Request)
		return executeResult{reply.Signatures, reply.State, (*binaryLock)(reply.State.Lock)}, err
	})
	registerCall(s, mux, callStatement, s.signStatement)
	registerCall(s, mux, callHandshake, s.signHandshake)
	registerCall(s, mux, callImport, s.importRecord)
	registerCall(s, mux, callRevoke, s.custody.revokeSigner)
	return http.MaxBytesHandler(mux, maxMessageSize)
}

func registerCall[Argument, Result any](s *server, mux *http.ServeMux, name string, handle func(Node, Argument) (Result, error)) {
	mux.HandleFunc("POST "+pathPrefix+name, func(w http.ResponseWriter, request *http.Request) {
		// A connection outlives the removal of its node.
		node, err := s.findNode(request.TLS)
		if err != nil {
			http.Error(w, err.Error(), http.StatusForbidden)
			return
		}
		startedAt := time.Now()
		var reply replyEnvelope[Result]
		argument, err := decodeArgument[Argument](request.Body, s.genesis)
		if err == nil {
			reply.Result, err = handle(node, argument)
		}
		if err != nil {
			reply.Code, reply.Message = getErrorCode(err), err.Error()
			s.refusalLog.Do(func() { s.logger.Warn("refused a request", "node", node.Name, "request", name, "error", err) })
		}
		s.metrics.observeRequest(node.Name, name, reply.Code, time.Since(startedAt))
		_ = json.NewEncoder(w).Encode(reply) // The node repeats a request whose reply is lost.
	})
}

func decodeArgument[Argument any](body io.Reader, genesis protocol.Hash) (Argument, error) {
	var envelope requestEnvelope[Argument]
	encoded, err := io.ReadAll(body)
	if _, isTooLarge := errors.AsType[*http.MaxBytesError](err); isTooLarge {
		err = fmt.Errorf("%w: it exceeds %d bytes", ErrRefused, maxMessageSize)
	} else if err == nil {
		err = wrapRefusal(json.Unmarshal(encoded, &envelope))
	}
	if err == nil && envelope.Genesis != genesis {
		err = fmt.Errorf("the node belongs to network %s, and the signer to %s", envelope.Genesis, genesis)
	}
	return envelope.Argument, err
}

func wrapRefusal(cause error) error {
	if cause == nil {
		return nil
	}
	return fmt.Errorf("%w: %w", ErrRefused, cause)
}

func (s *server) executeRequest(node Node, request signer.Request) (reply signer.Reply, err error) {
	if err := validateRequest(request); err != nil {
		return reply, wrapRefusal(err)
	}
	request.Sender.Node = node.Name
	err = s.custody.runUnlessRevoked(func() error {
		reply, err = s.shared.Execute(request)
		return err
	})
	if err == nil && request.Grant != nil {
		s.logger.Info("granted an epoch", "node", node.Name, "epoch", reply.State.Epoch, "last_signed_height", reply.State.GetLastBallot().Height)
	} else if err == nil && request.ChangesFence() {
		s.logger.Warn("changed the fence", "node", node.Name, "is_stale", reply.State.IsStale, "fence_height", reply.State.FenceHeight)
	}
	return reply, err
}

func (s *server) signStatement(node Node, statement votingkey.Statement) (signature protocol.Signature, err error) {
	class, err := statement.Classify()
	switch err = cmp.Or(err, statement.CheckLifetime(time.Now())); {
	case err != nil:
		return signature, wrapRefusal(err)
	case class.Genesis != s.genesis && statement.Domain != protocol.DomainDescriptor:
		return signature, fmt.Errorf("%w: the value belongs to network %s", ErrRefused, class.Genesis)
	case class.IsGovernance && !node.AllowsGovernance:
		return signature, fmt.Errorf("%w: node %q may not sign for governance; run the command on the signer's machine with --key, "+
			"or set allow_governance in its signer.toml", ErrRefused, node.Name)
	}
	err = s.custody.runUnlessRevoked(func() error {
		signature, err = s.key.SignDigest(statement.ComputeDigest())
		return err
	})
	return signature, err
}

func (s *server) signHandshake(_ Node, message []byte) (signature protocol.Signature, err error) {
	if err := votingkey.CheckHandshake(message); err != nil {
		return signature, wrapRefusal(err)
	}
	err = s.custody.runUnlessRevoked(func() error {
		signature, err = s.key.signMessage(message)
		return err
	})
	return signature, err
}

func (s *server) importRecord(_ Node, exported []byte) (struct{}, error) {
	return struct{}{}, s.custody.runUnlessRevoked(func() error { return s.shared.ImportRecord(exported) })
}
