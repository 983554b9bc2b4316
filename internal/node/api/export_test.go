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

// CallCost is the least CPU time that a read is charged.
const CallCost = callCost

// ExhaustCPUShare gives a client the largest debt, and returns the delay of its next batch.
func (s *Server) ExhaustCPUShare(clientName string) time.Duration {
	return s.authenticator.listQuotas()[clientName].cpu.chargeUnproductiveWork(time.Hour)
}
