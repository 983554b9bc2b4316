package api

import (
	"net/http"
	"time"
)

// ServeRequest handles a request without a connection.
func (s *Server) ServeRequest(w http.ResponseWriter, request *http.Request) {
	s.serveRequest(w, request)
}

// GetCPUBacklog returns the CPU time that is charged to a client.
func (s *Server) GetCPUBacklog(clientName string) time.Duration {
	account := s.authenticator.listQuotas()[clientName].cpu
	account.limiter.mutex.Lock()
	defer account.limiter.mutex.Unlock()
	return account.backlog
}

const CPUBurst = cpuBurst
