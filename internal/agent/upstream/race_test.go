package upstream

import (
	"context"
	"sync"
	"testing"
	"time"
)

// A call whose context has ended takes the connection away from under the others.
func TestCallsThatRunOutOfTimeCrashNoOther(t *testing.T) {
	ended, end := context.WithCancel(t.Context())
	end()
	u := New("http://127.0.0.1:1").Within(time.Millisecond)
	var callers sync.WaitGroup
	for range 4 {
		callers.Go(func() {
			for range 300 {
				if u.Call(ended, nil, "eth_chainId") == nil {
					t.Error("a call succeeded after its context had ended")
				}
				u.Close()
			}
		})
	}
	callers.Wait()
}
