package httpapi

import (
	"context"
	"maps"
	"net/http"
	"reflect"
	"slices"
	"sync"

	"github.com/go-json-experiment/json/jsontext"

	"nerova.example/ledger/internal/gateway"
	"nerova.example/ledger/internal/operations/credentials"
)

const (
	maxWriteSize  = 16 << 10
	maxBatchSize  = 16 << 20
	maxBatchCount = 10_000
)

// write is an operation that takes a JSON object.
type write struct {
	path string
	// requestType is what openapi.yaml must describe.
	requestType reflect.Type
	run         func(ctx context.Context, body []byte) (gateway.Outcome, error)
}

func newWrite[Request any](path string, call func(context.Context, Request) (gateway.Outcome, error)) write {
	return write{path, reflect.TypeFor[Request](), func(ctx context.Context, body []byte) (gateway.Outcome, error) {
		var decoded Request
		if err := decodeJSON(body, &decoded); err != nil {
			return gateway.Outcome{}, err
		}
		return call(ctx, decoded)
	}}
}

// listWrites returns the writes by their names in a batch.
func (s *Server) listWrites() map[string]write {
	return map[string]write{
		"pay":     newWrite("/v1/payments", s.service.Pay),
		"reserve": newWrite("/v1/holds", s.service.Reserve),
		"settle":  newWrite("/v1/holds/settle", s.service.Settle),
		"reject":  newWrite("/v1/holds/reject", s.service.Reject),
		"return":  newWrite("/v1/returns", s.service.Return),
		"cancel":  newWrite("/v1/cancels", s.service.Cancel),
	}
}

func (s *Server) listWriteRoutes() (routes []route) {
	writes := s.listWrites()
	for _, operation := range writes {
		routes = append(routes, route{
			method: http.MethodPost, path: operation.path, scopes: credentials.ScopeSubmit, maxBodySize: maxWriteSize,
			handle: func(w http.ResponseWriter, r *request) error {
				outcome, err := operation.run(r.Context(), r.body)
				if err == nil {
					writeJSON(w, selectHTTPStatus(outcome), &outcome)
				}
				return err
			},
		})
	}
	return append(routes, route{
		method: http.MethodPost, path: "/v1/batch", scopes: credentials.ScopeSubmit, maxBodySize: maxBatchSize,
		handle: func(w http.ResponseWriter, r *request) error { return serveBatch(w, r, writes) },
	})
}

func selectHTTPStatus(outcome gateway.Outcome) int {
	switch {
	case outcome.IsAsRequested:
		return http.StatusOK
	case outcome.Status == gateway.StatusUnknown:
		return http.StatusAccepted
	case outcome.Status == gateway.StatusFailed:
		return http.StatusUnprocessableEntity
	default:
		return http.StatusConflict
	}
}

type batchRequest struct {
	Requests batchItems `json:"requests"`
}

// batchItems leaves each element undecoded, so that a malformed one affects only its own result.
type batchItems []jsontext.Value

// UnmarshalJSONFrom stops at maxBatchCount, because a body can hold millions of tiny elements.
func (items *batchItems) UnmarshalJSONFrom(decoder *jsontext.Decoder) error {
	if token, err := decoder.ReadToken(); err != nil {
		return err
	} else if token.Kind() != '[' {
		return gateway.NewError(gateway.CodeInvalidRequest, "requests is not an array")
	}
	for decoder.PeekKind() != ']' {
		item, err := decoder.ReadValue()
		if err != nil {
			return err
		} else if len(*items) == maxBatchCount {
			return gateway.NewError(gateway.CodeTooLarge, "the batch exceeds the maximum of %d requests", maxBatchCount)
		}
		*items = append(*items, item.Clone())
	}
	_, err := decoder.ReadToken()
	return err
}

// batchResult has either an outcome or an error.
type batchResult struct {
	Outcome *gateway.Outcome `json:"outcome,omitzero"`
	Error   *gateway.Error   `json:"error,omitzero"`
}

type batchResponse struct {
	Results []batchResult `json:"results"`
}

// serveBatch runs the requests concurrently and independently.
func serveBatch(w http.ResponseWriter, r *request, writes map[string]write) error {
	var batch batchRequest
	if err := decodeJSON(r.body, &batch); err != nil {
		return err
	} else if len(batch.Requests) == 0 {
		return gateway.NewError(gateway.CodeInvalidRequest, "requests is required, and must not be empty")
	}
	results := make([]batchResult, len(batch.Requests))
	var group sync.WaitGroup
	for index, item := range batch.Requests {
		group.Go(func() {
			if outcome, err := runBatchItem(r.Context(), item, writes); err != nil {
				results[index].Error = gateway.ConvertError(err)
			} else {
				results[index].Outcome = &outcome
			}
		})
	}
	group.Wait()
	writeJSON(w, http.StatusOK, batchResponse{results})
	return nil
}

func runBatchItem(ctx context.Context, item jsontext.Value, writes map[string]write) (gateway.Outcome, error) {
	if len(item) > maxWriteSize {
		return gateway.Outcome{}, gateway.NewError(gateway.CodeTooLarge, "the request has %d bytes, maximum is %d", len(item), maxWriteSize)
	}
	var bodies map[string]jsontext.Value
	if decodeJSON(item, &bodies) == nil && len(bodies) == 1 {
		for name, body := range bodies {
			if operation, isKnown := writes[name]; isKnown {
				return operation.run(ctx, body)
			}
		}
	}
	return gateway.Outcome{}, gateway.NewError(gateway.CodeInvalidRequest, "expected an object with exactly one of the members %s", slices.Sorted(maps.Keys(writes)))
}
