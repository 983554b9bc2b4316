package httpapi

import (
	"bufio"
	"context"
	"encoding"
	"errors"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"nerova.example/ledger/internal/gateway"
	"nerova.example/ledger/protocol"
)

// defaultEventWait is below the idle timeout of common proxies.
const defaultEventWait = 20 * time.Second

var contentsParameters = []string{"to", "asset", "amount", "reference", "message_digest"}

func (s *Server) listReadRoutes() []route {
	newRoute := func(path string, handle func(http.ResponseWriter, *request) error, parameters ...string) route {
		return route{method: http.MethodGet, path: path, scopes: readScopes, parameters: parameters, handle: handle}
	}
	return []route{
		newRoute("/v1/payments", newJSONHandler(s.getStatus), append([]string{"payer", "payment_id", "created_at"}, contentsParameters...)...),
		newRoute("/v1/holds", newJSONHandler(s.getHold), "payer", "payment_id"),
		newRoute("/v1/assets", newJSONHandler(s.listAssets)),
		newRoute("/v1/accounts", newJSONHandler(s.listAccounts)),
		newRoute("/v1/balances", newJSONHandler(s.getBalances), "account", "asset", "min_height"),
		newRoute("/v1/statement", s.serveStatement, "account", "asset", "since", "until"),
		newRoute("/v1/events", s.serveEvents, "cursor", "accounts", "types", "limit", "wait_ms"),
	}
}

func newJSONHandler[Response any](read func(context.Context, *parameters) (Response, error)) func(http.ResponseWriter, *request) error {
	return func(w http.ResponseWriter, r *request) error {
		response, err := read(r.Context(), &parameters{Values: r.query})
		if err == nil {
			writeJSON(w, http.StatusOK, &response)
		}
		return err
	}
}

// parameters converts the values of a query, and keeps the first error. An absent parameter yields the zero value.
type parameters struct {
	url.Values
	err error
}

func (p *parameters) recordError(name string, err error) {
	if err != nil && p.err == nil {
		p.err = gateway.NewError(gateway.CodeInvalidRequest, "parameter %s: %.300s", name, err.Error())
	}
}

func (p *parameters) parseText(name string, value encoding.TextUnmarshaler) {
	if p.Has(name) {
		p.recordError(name, value.UnmarshalText([]byte(p.Get(name))))
	}
}

func (p *parameters) parseAddress(name string) (address protocol.Address) {
	p.parseText(name, &address)
	return address
}

func (p *parameters) parseInteger(name string, bitCount int) uint64 {
	if !p.Has(name) {
		return 0
	}
	value, err := strconv.ParseUint(p.Get(name), 10, bitCount)
	if err != nil {
		p.recordError(name, errors.New(strconv.Quote(p.Get(name))+" is not an integer within range"))
	}
	return value
}

// parseTime accepts a date, which means midnight UTC. A client that has not escaped the plus sign of a zone sends a space.
func (p *parameters) parseTime(name string) time.Time {
	text := strings.ReplaceAll(p.Get(name), " ", "+")
	value, err := time.Parse(time.DateOnly, text)
	if err != nil && p.Has(name) {
		value, err = time.Parse(time.RFC3339, text)
	}
	if p.Has(name) && (err != nil || value.Unix() < 0) {
		p.recordError(name, errors.New(strconv.Quote(p.Get(name))+" is neither a date nor a time with a zone from 1970 on, such as 2027-01-31T09:30:00Z"))
	}
	return value
}

func (s *Server) getStatus(ctx context.Context, p *parameters) (gateway.Outcome, error) {
	query := gateway.StatusQuery{Identity: gateway.Identity{From: p.parseAddress("payer"), PaymentID: p.Get("payment_id"), CreatedAt: p.parseTime("created_at")}}
	if slices.ContainsFunc(contentsParameters, p.Has) {
		query.Contents = &gateway.Contents{To: p.parseAddress("to"), Asset: p.Get("asset"), Amount: p.Get("amount"), Reference: p.Get("reference")}
		p.parseText("message_digest", &query.Contents.MessageDigest)
	}
	if p.err != nil {
		return gateway.Outcome{}, p.err
	}
	return s.service.GetStatus(ctx, query)
}

func (s *Server) getHold(ctx context.Context, p *parameters) (gateway.Outcome, error) {
	payer := p.parseAddress("payer")
	if p.err != nil {
		return gateway.Outcome{}, p.err
	}
	return s.service.GetHold(ctx, payer, p.Get("payment_id"))
}

type assetsResponse struct {
	Assets []gateway.Asset `json:"assets"`
}

func (s *Server) listAssets(ctx context.Context, _ *parameters) (assetsResponse, error) {
	assets, err := s.service.ListAssets(ctx)
	return assetsResponse{assets}, err
}

type accountsResponse struct {
	Accounts []protocol.Address `json:"accounts"`
}

func (s *Server) listAccounts(ctx context.Context, _ *parameters) (accountsResponse, error) {
	return accountsResponse{s.service.ListAccounts(ctx)}, nil
}

type balancesResponse struct {
	Balances []gateway.Balance `json:"balances"`
}

func (s *Server) getBalances(ctx context.Context, p *parameters) (balancesResponse, error) {
	account, minHeight := p.parseAddress("account"), p.parseInteger("min_height", 63)
	if p.err != nil {
		return balancesResponse{}, p.err
	}
	balances, err := s.service.GetBalances(ctx, account, p.Get("asset"), minHeight)
	return balancesResponse{balances}, err
}

func (p *parameters) parseEventQuery() (query gateway.EventQuery, err error) {
	query = gateway.EventQuery{MaxCount: int(p.parseInteger("limit", 31)), Wait: defaultEventWait}
	if p.Has("wait_ms") {
		query.Wait = time.Duration(p.parseInteger("wait_ms", 31)) * time.Millisecond
	}
	if p.Has("types") {
		for name := range strings.SplitSeq(p.Get("types"), ",") {
			query.Types = append(query.Types, gateway.EventType(name))
		}
	}
	if p.Has("accounts") {
		for text := range strings.SplitSeq(p.Get("accounts"), ",") {
			account, err := protocol.ParseAddress(text)
			p.recordError("accounts", err)
			query.Accounts = append(query.Accounts, account)
		}
	}
	// A default would silently skip the events of a reader that has lost its cursor.
	if cursor := p.Get("cursor"); cursor == "" {
		return query, gateway.NewError(gateway.CodeInvalidRequest, "cursor is required: that of an event or a page, a height, or latest")
	} else if cursor != "latest" {
		if query.From, err = gateway.ParseCursor(cursor); err != nil {
			return query, err
		}
	}
	return query, p.err
}

// serveEvents charges a page to s.unsentEvents until it is written, because its client may be slow.
func (s *Server) serveEvents(w http.ResponseWriter, r *request) error {
	query, err := (&parameters{Values: r.query}).parseEventQuery()
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(r.Context())
	defer cancel()
	defer context.AfterFunc(s.draining, cancel)()
	page, err := s.service.ReadEvents(ctx, query)
	if err != nil {
		return err
	} else if !s.unsentEvents.TryAcquire(int64(len(page.Events))) {
		return gateway.NewError(gateway.CodeOverloaded, "the answers in progress have the maximum of %d events", maxUnsentEventCount)
	}
	defer s.unsentEvents.Release(int64(len(page.Events)))
	writeJSON(w, http.StatusOK, &page)
	return nil
}

// statementBufferSize is the size up to which a statement that fails still gets an error response.
const statementBufferSize = 4 << 20

// streamWriter sends the response's header with the first bytes.
type streamWriter struct {
	w          http.ResponseWriter
	hasStarted bool
}

func (s *streamWriter) Write(data []byte) (int, error) {
	if !s.hasStarted {
		s.w.Header().Set("Content-Type", "application/json")
		s.hasStarted = true
	}
	extendWriteDeadline(s.w)
	// The next entry may be hours of blocks away.
	defer http.NewResponseController(s.w).SetWriteDeadline(time.Time{}) //nolint:errcheck // It fails only on a closed connection.
	return s.w.Write(data)
}

func (p *parameters) parseStatementQuery() gateway.StatementQuery {
	return gateway.StatementQuery{Account: p.parseAddress("account"), Asset: p.Get("asset"), Since: p.parseTime("since"), Until: p.parseTime("until")}
}

// serveStatement streams the entries before the totals, so that a statement of any length takes constant memory.
func (s *Server) serveStatement(w http.ResponseWriter, r *request) error {
	p := &parameters{Values: r.query}
	query := p.parseStatementQuery()
	if p.err != nil {
		return p.err
	}
	stream := &streamWriter{w: w}
	output, separator := bufio.NewWriterSize(stream, statementBufferSize), ""
	_, _ = output.WriteString(`{"entries":[`) // A bufio.Writer keeps its first error.
	statement, err := s.service.ReadStatement(r.Context(), query, func(event gateway.Event) error {
		_, _ = output.WriteString(separator)
		separator = ","
		_, err := output.Write(encodeJSON(&event))
		return err
	})
	if err != nil && stream.hasStarted {
		// The client must not take a part for the whole, so the response ends without its last bytes.
		s.logger.Warn("statement aborted", "account", query.Account, "error", err)
		panic(http.ErrAbortHandler)
	} else if err != nil {
		return err
	}
	_, _ = output.WriteString("]," + string(encodeJSON(&statement)[len("{"):]) + "\n")
	_ = output.Flush() // The client repeats its request.
	return nil
}
