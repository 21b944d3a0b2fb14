package direct

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"slices"
	"syscall"
	"testing"
	"testing/synctest"
	"time"
)

func addresses(texts ...string) (ips []netip.Addr) {
	for _, text := range texts {
		ips = append(ips, netip.MustParseAddr(text))
	}
	return ips
}

func TestADeadNameServerCostsOneWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		type answer struct {
			after time.Duration
			ips   []netip.Addr
			err   error
		}
		answers := make(chan answer, 1)
		n := names{lookUp: func(ctx context.Context, _ string) ([]netip.Addr, error) {
			next := <-answers
			select {
			case <-time.After(next.after):
				return next.ips, next.err
			case <-ctx.Done():
				return nil, ctx.Err()
			}
		}}
		first, moved := addresses("127.0.0.1"), addresses("127.0.0.2")
		for _, step := range []struct {
			what   string
			answer answer
			want   []netip.Addr
		}{
			{"the first lookup is slow", answer{5 * time.Second, first, nil}, nil},
			{"the next is slow too", answer{5 * time.Second, moved, nil}, first},
			{"no server answers", answer{time.Hour, nil, nil}, moved},
			{"the servers fail", answer{0, nil, &net.DNSError{IsTemporary: true}}, moved},
			{"they are well again", answer{0, first, nil}, first},
			{"the name is gone", answer{0, nil, &net.DNSError{IsNotFound: true}}, nil},
			{"and is not remembered", answer{5 * time.Second, first, nil}, nil},
		} {
			answers <- step.answer
			for range min(2, 1+step.answer.after/time.Second) { // Both dials share a slow lookup.
				ctx, cancel := context.WithTimeout(t.Context(), 1500*time.Millisecond)
				got, err := n.resolve(ctx, "voter")
				if cancel(); !slices.Equal(got, step.want) || (err == nil) != (got != nil) {
					t.Errorf("%s: got %v and %v, want %v", step.what, got, err, step.want)
				}
			}
			time.Sleep(time.Minute)
		}
	})
}

func TestEachAddressOfANameIsTried(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	_, port, _ := net.SplitHostPort(listener.Addr().String())
	n := names{lookUp: func(context.Context, string) ([]netip.Addr, error) {
		return addresses("127.255.255.254", "::ffff:127.0.0.1"), nil
	}}
	conn, err := n.dial(t.Context(), "tcp", "voter:"+port)
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	if conn.RemoteAddr().String() != listener.Addr().String() {
		t.Errorf("it reached %v", conn.RemoteAddr())
	}
	if _, err := n.dial(t.Context(), "tcp", "voter:0"); !errors.Is(err, syscall.ECONNREFUSED) {
		t.Errorf("where nothing listens, the error is %v", err)
	}
}

func TestBothFamiliesAreTriedEarly(t *testing.T) {
	got := withBothFamiliesFirst(addresses("::1", "::2", "::3", "127.0.0.1", "127.0.0.2"))
	if !slices.Equal(got, addresses("::1", "127.0.0.1", "::2", "::3", "127.0.0.2")) {
		t.Errorf("the order is %v", got)
	}
}
