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
func (s *Server) GetCPUBacklog(clientName string) (backlog time.Duration) {
	for _, share := range s.authenticator.listQuotas()[clientName].reads {
		share.cpu.limiter.mutex.Lock()
		backlog += share.cpu.backlog
		share.cpu.limiter.mutex.Unlock()
	}
	return backlog
}

const CPUBurst = cpuBurst

// CallCost is the least CPU time that a read is charged.
const CallCost = callCost

// ExhaustCPUShare gives a client the largest debt, and returns the delay of its next batch.
func (s *Server) ExhaustCPUShare(clientName string) time.Duration {
	return s.authenticator.listQuotas()[clientName].submissions.bulk.debt.chargeUnproductiveWork(time.Hour)
}

// ExhaustReadShare gives a client the largest debt of reads.
func (s *Server) ExhaustReadShare(clientName string) {
	for _, share := range s.authenticator.listQuotas()[clientName].reads {
		share.cpu.chargeRead(time.Hour)
	}
}

// HasDelayedSubmissions reports whether anything was ever charged to a debt that a client's transactions wait for.
func (s *Server) HasDelayedSubmissions(clientName string) bool {
	client := s.authenticator.listQuotas()[clientName]
	client.reads[bulkReads].cpu.limiter.mutex.Lock()
	defer client.reads[bulkReads].cpu.limiter.mutex.Unlock()
	return !client.submissions.small.debt.drainedAt.IsZero() || !client.submissions.bulk.debt.drainedAt.IsZero()
}
