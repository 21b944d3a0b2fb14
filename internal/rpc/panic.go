package rpc

import (
	"net/http"
	"runtime/debug"

	"github.com/meridian-network/belay/api"
)

// errPanicked is also how [check.Panicked] goes out. To an OP Stack client that is a retry, as op-reth drops the transaction on other codes.
var errPanicked = &api.Error{Code: api.CodeInternal, Message: "this validator has a bug, and could not answer; its log has the details"}

// survive does some work for a client, and reports whether it ended without a panic. Every validator has the same
// state, so a question that could crash one could crash them all. To go on is safe because that state is immutable: a
// method only reads it, or proposes a record. Records are applied on another goroutine, where a panic stops the validator.
func (s *Server) survive(method string, work func()) (ended bool) {
	defer func() {
		if cause := recover(); cause != nil {
			s.metrics.panics.WithLabelValues(method).Inc()
			s.panicLog.Do(func() {
				s.log.Error("a method panicked", "method", method, "panic", cause, "stack", string(debug.Stack()))
			})
		}
	}()
	work()
	return true
}

// survivingPages does the same for the public listener's pages.
func (s *Server) survivingPages(w http.ResponseWriter, r *http.Request) {
	if !s.survive("page", func() { s.publicPages.ServeHTTP(w, r) }) {
		http.Error(w, errPanicked.Message, http.StatusInternalServerError)
	}
}
