package httpapi

import (
	"cmp"
	"context"
	"errors"
	"io"
	"net/http"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"nerova.example/ledger/internal/gateway"
	"nerova.example/ledger/internal/iso20022"
	"nerova.example/ledger/internal/operations/credentials"
	"nerova.example/ledger/protocol/hold"
)

const (
	xmlContentType = "application/xml; charset=utf-8"
	// maxMessageMemory bounds the estimated memory of all messages in progress.
	maxMessageMemory = iso20022.MaxMessageSize + 256<<20
)

func (s *Server) listMessageRoutes() []route {
	return []route{
		{method: http.MethodPost, path: "/v1/iso20022/outgoing", scopes: credentials.ScopeSubmit, parameters: []string{"duration_ms"}, handle: s.serveOutgoingMessage},
		{method: http.MethodPost, path: "/v1/iso20022/incoming", scopes: readScopes, handle: s.serveIncomingMessage},
		{method: http.MethodGet, path: "/v1/iso20022/camt.053", scopes: readScopes, parameters: []string{"account", "asset", "since", "until"}, handle: s.serveCashStatement},
		{method: http.MethodGet, path: "/v1/iso20022/camt.054", scopes: readScopes, parameters: []string{"account", "cursor", "limit", "wait_ms"}, handle: s.serveNotification},
	}
}

// messageBody holds the memory of a message, and times out only if the client stalls.
type messageBody struct {
	input      io.Reader
	controller *http.ResponseController
	memory     *semaphore.Weighted
	// size counts the bytes that were read, and reservedSize those that memory has granted.
	size, reservedSize int64
	// failure is an error that says nothing about the message.
	failure error
}

func (b *messageBody) Read(destination []byte) (int, error) {
	_ = b.controller.SetReadDeadline(time.Now().Add(transferTimeout)) // It fails only on a closed connection.
	size, err := b.input.Read(destination)
	if b.size += int64(size); err != nil && !errors.Is(err, io.EOF) {
		b.failure = gateway.NewError(gateway.CodeInvalidRequest, "read the body: %v", err)
	}
	return size, err
}

// discardRest serves the many clients that read no response before they have sent the whole body.
func (b *messageBody) discardRest(contentLength int64) {
	if contentLength <= iso20022.MaxMessageSize {
		_, _ = io.CopyN(io.Discard, b.input, iso20022.MaxMessageSize-b.size)
	}
}

// reservationMutex makes a refusal and its release atomic, so messages that grow at the same time are never all refused.
var reservationMutex sync.Mutex

func (b *messageBody) reserveMemory(size int64) error {
	reservationMutex.Lock()
	defer reservationMutex.Unlock()
	if !b.memory.TryAcquire(size) {
		b.releaseMemory()
		b.failure = gateway.NewError(gateway.CodeOverloaded, "the messages in progress have the maximum of %d bytes", maxMessageMemory)
		return b.failure
	}
	b.reservedSize += size
	return nil
}

func (b *messageBody) releaseMemory() {
	b.memory.Release(b.reservedSize)
	b.reservedSize = 0
}

func (s *Server) serveOutgoingMessage(w http.ResponseWriter, r *request) error {
	p := &parameters{Values: r.query}
	durationMs := p.parseInteger("duration_ms", 63)
	if p.err != nil {
		return p.err
	} else if p.Has("duration_ms") && (durationMs < hold.MinDurationMs || durationMs > hold.MaxDurationMs) {
		return gateway.NewError(gateway.CodeInvalidRequest, "duration_ms is %d, expected %d to %d", durationMs, hold.MinDurationMs, hold.MaxDurationMs)
	}
	return s.serveMessage(w, r, gateway.MessageOptions{HoldDuration: time.Duration(durationMs) * time.Millisecond})
}

func (s *Server) serveIncomingMessage(w http.ResponseWriter, r *request) error {
	return s.serveMessage(w, r, gateway.MessageOptions{IsIncoming: true})
}

// serveMessage answers with a report unless the failure says nothing about the message, which the client then repeats.
func (s *Server) serveMessage(w http.ResponseWriter, r *request, options gateway.MessageOptions) error {
	if s.identifiers == nil {
		return gateway.NewError(gateway.CodeInvalidRequest, "the gateway runs without --accounts, so it knows no IBAN or BIC")
	}
	body := &messageBody{input: r.Body, controller: http.NewResponseController(w), memory: s.messageMemory}
	defer body.releaseMemory()
	message, err := iso20022.ReadMessage(body, iso20022.Options{
		Accounts: s.identifiers, Size: r.ContentLength, ReserveMemory: body.reserveMemory,
	})
	status := http.StatusOK
	if err != nil {
		body.releaseMemory()
		body.discardRest(r.ContentLength)
	}
	switch {
	case body.failure != nil:
		return body.failure
	case err != nil:
		if status = http.StatusBadRequest; errors.Is(err, iso20022.ErrTooLarge) {
			status = http.StatusRequestEntityTooLarge
		}
	default:
		_ = body.controller.SetReadDeadline(time.Time{}) // Its expiry would cancel the request.
		if err := s.service.ExecuteMessage(r.Context(), message, options); err != nil {
			return err
		} else if iso20022.CountStatuses(message.Transactions)[iso20022.StatusPending] > 0 {
			status = http.StatusAccepted
		}
	}
	writeXML(w, status, func(output io.Writer) error { return iso20022.WriteReport(output, message, time.Now()) })
	return nil
}

// writeXML ignores a failed write: the client gets an incomplete document, and repeats its request.
func writeXML(w http.ResponseWriter, status int, write func(io.Writer) error) {
	w.Header().Set("Content-Type", xmlContentType)
	w.WriteHeader(status)
	_ = write(&streamWriter{w: w, hasStarted: true})
}

func (s *Server) writeStatement(w http.ResponseWriter, statement *iso20022.Statement) {
	writeXML(w, http.StatusOK, func(output io.Writer) error {
		return iso20022.WriteStatement(output, statement, cmp.Or(s.identifiers, new(iso20022.Accounts)), time.Now())
	})
}

// replaceIdentifier replaces an IBAN or a BIC in the parameter account by its address.
func (s *Server) replaceIdentifier(p *parameters) {
	if party := cmp.Or(s.identifiers, new(iso20022.Accounts)).FindParty(p.Get("account")); party != nil {
		p.Set("account", party.Address.String())
	}
}

func (s *Server) serveCashStatement(w http.ResponseWriter, r *request) error {
	p := &parameters{Values: r.query}
	s.replaceIdentifier(p)
	query := p.parseStatementQuery()
	if p.err != nil {
		return p.err
	}
	statement, err := s.service.BuildStatement(r.Context(), query)
	if err == nil {
		s.writeStatement(w, statement)
	}
	return err
}

func (s *Server) serveNotification(w http.ResponseWriter, r *request) error {
	p := &parameters{Values: r.query}
	s.replaceIdentifier(p)
	account := p.parseAddress("account")
	query, err := p.parseEventQuery()
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(r.Context())
	defer cancel()
	defer context.AfterFunc(s.draining, cancel)()
	notification, page, err := s.service.BuildNotification(ctx, account, query)
	if err == nil {
		w.Header().Set("Next-Cursor", page.Next.String())
		s.writeStatement(w, notification)
	}
	return err
}
