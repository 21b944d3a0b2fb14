package question

import (
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/client"
)

// fullClient returns a validator that never answers, and a client that has as many checks for it as it will take.
func fullClient(t *testing.T) (net.Listener, *client.Client) {
	t.Helper()
	silent, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	c, err := client.New([]string{"http://" + silent.Addr().String()}, client.Options{Timeout: time.Minute})
	if err != nil {
		t.Fatal(err)
	}
	var full atomic.Bool
	submit := func() {
		c.Submit(api.Check{}, nil, func(_ api.Answer, err error) { full.CompareAndSwap(false, errors.Is(err, client.ErrBacklog)) })
	}
	for !full.Load() {
		for !full.Load() {
			submit()
		}
		time.Sleep(100 * time.Millisecond) // Batches may still be leaving the queue.
		full.Store(false)
		submit()
	}
	return silent, c
}

func TestAQuestionOutwaitsAFullQueue(t *testing.T) {
	silent, c := fullClient(t)
	ended := make(chan time.Time, 1)
	const wait = 300 * time.Millisecond
	began := time.Now()
	(&Asker{Client: c}).Submit(&Question{Check: api.Check{WaitMS: 300}}, func(api.Answer) { ended <- time.Now() })
	_ = silent.Close() // The queue now drains, with errors.
	if took := (<-ended).Sub(began); took < wait-10*time.Millisecond {
		t.Errorf("it was given up after %v, want %v", took, wait)
	}
	c.Close()
}

func TestEveryQuestionBehindAFullQueueEndsAtItsDeadline(t *testing.T) {
	silent, c := fullClient(t)
	defer c.Close()
	defer silent.Close()
	asker, began := &Asker{Client: c}, time.Now()
	var open sync.WaitGroup
	for range 10_000 {
		open.Add(1)
		asker.Submit(&Question{Check: api.Check{WaitMS: 300}}, func(api.Answer) {
			if took := time.Since(began); took < 300*time.Millisecond {
				t.Errorf("a question was given up after %v", took)
			}
			open.Done()
		})
	}
	open.Wait()
}
