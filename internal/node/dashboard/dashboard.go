// Package dashboard serves a node's read-only web page. The page is the files in
// static, as written, and polls the JSON endpoints below /dashboard/api. Those
// are private to the page and carry no proofs; programs use the client API.
package dashboard

import (
	"cmp"
	"context"
	"crypto/sha256"
	"embed"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"

	"nerova.example/ledger/internal/node/monitoring"
	"nerova.example/ledger/internal/nodeinfo"
	"nerova.example/ledger/internal/storage/blocklog"
	nerovav1 "nerova.example/ledger/proto/nerova/v1"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/trie"
)

// contentSecurityPolicy allows only the page's own files. Trusted Types without
// any policy make the browser reject every assignment of a string as markup.
const contentSecurityPolicy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; " +
	"base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'; trusted-types 'none'"

//go:embed static
var staticFiles embed.FS

// Ledger is the committed data of a node. No method may wait for the event loop.
type Ledger interface {
	GetEarliestHeight() uint64
	ReadHeader(height uint64) (protocol.CertifiedHeader, error)
	ReadRecord(height uint64) (*blocklog.Record, error)
	GetBlockLatency(height uint64) nodeinfo.BlockLatency
	GetTimeline(height uint64) (*nerovav1.GetTimelineResponse, error)
	FindTransaction(id protocol.TransactionID) nodeinfo.TransactionState
	ProveKey(ctx context.Context, key protocol.Hash, minHeight uint64) (*trie.Proof, *protocol.CertifiedHeader, error)
}

// Config names the sources of the dashboard.
type Config struct {
	Sampler *monitoring.Sampler
	// Ledger is nil while the node loads a snapshot.
	Ledger       Ledger
	EvidencePath string
}

type server struct {
	Config
	blocks blockCache
	// pageVersion identifies the static files, so that an open tab notices an upgrade.
	pageVersion string
	// workSlot admits one request at a time that decodes a block or verifies evidence.
	workSlot chan struct{}
}

// Register adds the static files, which hold no data, to public, and the JSON
// endpoints to authenticated. A browser cannot send a token when it loads a page.
func Register(public, authenticated *http.ServeMux, config Config) {
	s := &server{Config: config, pageVersion: computePageVersion(), workSlot: make(chan struct{}, 1)}
	public.HandleFunc("GET /{$}", func(w http.ResponseWriter, request *http.Request) { serveFile(w, request, "index.html") })
	public.HandleFunc("GET /dashboard/version.js", func(w http.ResponseWriter, _ *http.Request) {
		setSecurityHeaders(w.Header())
		w.Header().Set("Content-Type", "text/javascript")
		fmt.Fprintf(w, "export const PAGE_VERSION = %q;\n", s.pageVersion)
	})
	public.HandleFunc("GET /dashboard/{name}", func(w http.ResponseWriter, request *http.Request) {
		serveFile(w, request, request.PathValue("name"))
	})
	authenticated.Handle("GET /dashboard/api/overview", s.newJSONHandler(s.getOverview))
	authenticated.Handle("GET /dashboard/api/evidence", s.newJSONHandler(s.getEvidence))
	authenticated.Handle("GET /dashboard/api/search", s.newJSONHandler(s.searchLedger))
}

func computePageVersion() string {
	hasher := sha256.New()
	entries, _ := staticFiles.ReadDir("static") // Reading embedded files does not fail.
	for _, entry := range entries {
		contents, _ := staticFiles.ReadFile("static/" + entry.Name())
		hasher.Write(contents)
	}
	return hex.EncodeToString(hasher.Sum(nil)[:8])
}

// checkPage refuses the scripts of earlier releases, which would misreport what they do
// not know. They compare no versions, but they show the message of an error.
func checkPage(request *http.Request) error {
	if request.Header.Get("Sec-Fetch-Site") == "same-origin" && !request.URL.Query().Has("page") {
		return newInputError("the node has been upgraded: reload this page")
	}
	return nil
}

func setSecurityHeaders(header http.Header) {
	header.Set("Content-Security-Policy", contentSecurityPolicy)
	header.Set("X-Content-Type-Options", "nosniff")
	header.Set("Referrer-Policy", "no-referrer")
	header.Set("Cross-Origin-Resource-Policy", "same-origin")
	header.Set("Cache-Control", "no-store")
}

func serveFile(w http.ResponseWriter, request *http.Request, name string) {
	setSecurityHeaders(w.Header())
	http.ServeFileFS(w, request, staticFiles, "static/"+name)
}

// errorResponse has the same field as the API's errors, such as that of a missing token.
type errorResponse struct {
	Message string `json:"message"`
}

func (s *server) newJSONHandler(respond func(*http.Request, *monitoring.Sample) (any, error)) http.HandlerFunc {
	return func(w http.ResponseWriter, request *http.Request) {
		setSecurityHeaders(w.Header())
		w.Header().Set("Content-Type", "application/json")
		var response any
		sample, err := s.Sampler.ReadSample(request.Context())
		if err = cmp.Or(checkPage(request), err); err == nil {
			response, err = respond(request, sample)
		}
		if refusal, isRefusal := errors.AsType[*protocol.Refusal](err); isRefusal && refusal.Code == protocol.RefusalMalformed {
			response = errorResponse{refusal.Message}
			w.WriteHeader(http.StatusBadRequest)
		} else if err != nil {
			response = errorResponse{err.Error()}
			w.WriteHeader(http.StatusServiceUnavailable)
		}
		_ = json.NewEncoder(w).Encode(response) // A failure means that the client is gone.
	}
}

func newInputError(format string, arguments ...any) error {
	return protocol.NewRefusal(protocol.RefusalMalformed, format, arguments...)
}
