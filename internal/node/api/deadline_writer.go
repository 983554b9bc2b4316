package api

import (
	"net/http"
	"time"
)

// deadlineWriter bounds the time to send each message of a response, but not
// the time between messages. Setting a deadline fails only on a closed
// connection, which the next write reports.
type deadlineWriter struct {
	http.ResponseWriter
	request    *http.Request
	controller *http.ResponseController
	timeout    time.Duration
	isArmed    bool
}

func newDeadlineWriter(w http.ResponseWriter, request *http.Request, timeout time.Duration) *deadlineWriter {
	return &deadlineWriter{ResponseWriter: w, request: request, controller: http.NewResponseController(w), timeout: timeout}
}

func (w *deadlineWriter) Write(data []byte) (int, error) {
	if !w.isArmed {
		w.isArmed = true
		_ = w.controller.SetWriteDeadline(time.Now().Add(w.timeout))
	}
	return w.ResponseWriter.Write(data)
}

// Flush implements http.Flusher.
func (w *deadlineWriter) Flush() {
	if w.controller.Flush() == nil {
		w.isArmed = false
		_ = w.controller.SetWriteDeadline(time.Time{})
	}
}

// finishResponse waits until an HTTP/2 client has accepted the buffered bytes.
// The server would wait for that too, but after the call has released its memory.
func (w *deadlineWriter) finishResponse() {
	if w.isArmed && w.request.ProtoMajor == 2 {
		_ = w.request.Body.Close() // It only discards input.
		w.Flush()
	}
}

// Unwrap supports http.ResponseController.
func (w *deadlineWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }
