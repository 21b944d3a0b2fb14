package question

import (
	"errors"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/client"
)

func TestAQuestionOutwaitsAFullQueue(t *testing.T) {
	silent, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	c, err := client.New([]string{"http://" + silent.Addr().String()}, client.Options{Timeout: time.Minute})
	if err != nil {
		t.Fatal(err)
	}
	ended := make(chan time.Time, 1)
	var full atomic.Bool
	for !full.Load() {
		c.Submit(api.Check{}, nil, func(_ api.Answer, err error) { full.CompareAndSwap(false, errors.Is(err, client.ErrBacklog)) })
	}
	const wait = 300 * time.Millisecond
	began := time.Now()
	(&Asker{Client: c}).Submit(&Question{Check: api.Check{WaitMS: 300}}, func(api.Answer) { ended <- time.Now() })
	_ = silent.Close() // The queue now drains, with errors.
	if took := (<-ended).Sub(began); took < wait-10*time.Millisecond {
		t.Errorf("it was given up after %v, want %v", took, wait)
	}
	c.Close()
}
