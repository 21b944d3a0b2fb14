package feed

import (
	"encoding/json"
	"net/http"
	"strconv"
	"sync"
	"time"
)

const writeTimeout = 5 * time.Second

// Server is a node's end of the feed. The zero value is ready.
type Server struct {
	mu    sync.Mutex
	moves []*Block
	// grown is closed, and forgotten, when moves grows.
	grown chan struct{}
}

// Move announces that the head is now a block: one on the branch, or the child of one.
// A node that restarts announces all its moves again, in the same order.
func (s *Server) Move(head *Block) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.moves = append(s.moves, head)
	if s.grown != nil {
		close(s.grown)
		s.grown = nil
	}
}

func (s *Server) after(cursor int) ([]*Block, <-chan struct{}) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.grown == nil {
		s.grown = make(chan struct{})
	}
	return s.moves[min(cursor, len(s.moves)):], s.grown
}

// ServeHTTP streams the moves until the follower leaves.
func (s *Server) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	cursor, err := strconv.Atoi(r.URL.Query().Get("after"))
	if err != nil || cursor < 0 {
		http.Error(w, "after: want a count of moves", http.StatusBadRequest)
		return
	}
	for {
		moves, grown := s.after(cursor)
		cursor += len(moves)
		if send(w, moves) != nil {
			return
		}
		select {
		case <-grown:
		case <-time.After(heartbeat):
		case <-r.Context().Done():
			return
		}
	}
}

func send(w http.ResponseWriter, moves []*Block) error {
	conn := http.NewResponseController(w)
	if err := conn.SetWriteDeadline(time.Now().Add(writeTimeout)); err != nil {
		return err
	}
	for _, head := range moves {
		if err := json.NewEncoder(w).Encode(head); err != nil {
			return err
		}
	}
	if len(moves) == 0 {
		if _, err := w.Write([]byte{'\n'}); err != nil {
			return err
		}
	}
	return conn.Flush()
}
