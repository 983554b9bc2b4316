package api

import "net/http"

// ServeRequest handles a request without a connection.
func (s *Server) ServeRequest(w http.ResponseWriter, request *http.Request) {
	s.serveRequest(w, request)
}
