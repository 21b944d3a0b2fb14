// Package floor times the least that any cascade must take: one notification, one
// quorum write and one push, over bare TCP and with none of Belay's code.
//
//	chain's machine ──notification──▶ first voter's ──record──▶ the other voters'
//	                ◀─────push─────── fsync         ◀───ack──── fsync
//
// It begins and ends on one machine, so no two clocks are compared.
package floor

import (
	"context"
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"time"
)

const (
	// frameBytes is about the size of a rollback's record, and of its notice.
	frameBytes = 512
	patience   = 2 * time.Second
)

// A frame's first byte says what it is.
const (
	notification byte = iota
	record
)

// Link is a connection to a relay, made when first needed and again after a failure.
type Link struct {
	Addr string

	mu   sync.Mutex
	conn net.Conn
}

// Time notifies the relay, and returns how long its push took to come.
func (l *Link) Time() (time.Duration, error) { return l.exchange(notification) }

func (l *Link) exchange(kind byte) (took time.Duration, err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.conn == nil {
		if l.conn, err = net.DialTimeout("tcp", l.Addr, patience); err != nil {
			return 0, err
		}
	}
	frame, began := [frameBytes]byte{kind}, time.Now()
	_ = l.conn.SetDeadline(began.Add(patience)) // If it is closed, the write says so.
	if _, err = l.conn.Write(frame[:]); err == nil {
		_, err = io.ReadFull(l.conn, frame[:])
	}
	if err != nil {
		_, l.conn = l.conn.Close(), nil
	}
	return time.Since(began), err
}

// Close ends the connection.
func (l *Link) Close() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.conn != nil {
		_, l.conn = l.conn.Close(), nil
	}
}

// relay stands in for one voter.
type relay struct {
	file   *os.File
	others []*Link
}

// Serve stands in for one voter until ctx ends. It writes to a file at path, which
// belongs on that voter's disk, and others are the addresses of the other voters' relays.
func Serve(ctx context.Context, listener net.Listener, path string, others []string) error {
	defer listener.Close()
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	defer os.Remove(path)
	defer file.Close()
	r := &relay{file: file}
	for _, addr := range others {
		link := &Link{Addr: addr}
		defer link.Close()
		r.others = append(r.others, link)
	}
	defer context.AfterFunc(ctx, func() { _ = listener.Close() })()
	for {
		conn, err := listener.Accept()
		if ctx.Err() != nil {
			return nil
		} else if err != nil {
			return err
		}
		go r.serve(ctx, conn)
	}
}

func (r *relay) serve(ctx context.Context, conn net.Conn) {
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	var frame [frameBytes]byte
	for {
		_, err := io.ReadFull(conn, frame[:])
		if err == nil && frame[0] == notification {
			err = r.commit()
		} else if err == nil {
			err = r.write()
		}
		if err == nil {
			_, err = conn.Write(frame[:])
		}
		if err != nil {
			return
		}
	}
}

// commit returns once a majority of the relays have a record on disk.
func (r *relay) commit() error {
	voters := len(r.others) + 1
	written := make(chan error, voters)
	go func() { written <- r.write() }()
	for _, other := range r.others {
		go func() {
			_, err := other.exchange(record)
			written <- err
		}()
	}
	acks := 0
	for range voters {
		if <-written == nil {
			if acks++; acks > voters/2 {
				return nil
			}
		}
	}
	return errors.New("no majority")
}

// write goes to the same place each time, so that the file's size never has to be synced.
func (r *relay) write() error {
	if _, err := r.file.WriteAt(make([]byte, frameBytes), 0); err != nil {
		return err
	}
	return r.file.Sync()
}
