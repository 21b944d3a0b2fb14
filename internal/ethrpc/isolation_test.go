package ethrpc

import (
	"runtime"
	"strconv"
	"sync"
	"testing"

	"github.com/ethereum/go-ethereum/core/types"

	"github.com/meridian-network/belay/internal/base/budget"
	"github.com/meridian-network/belay/internal/base/bulk"
	"github.com/meridian-network/belay/internal/config"
)

// stuckPart stands for a receipt that takes very long to hash.
type stuckPart struct{ begun, end chan struct{} }

func (stuckPart) add(*rawLog) {}

func (p stuckPart) finish() int64 {
	p.begun <- struct{}{}
	<-p.end
	return 0
}

func TestLongReceiptsKeepNoOtherChainFromTheWorkers(t *testing.T) {
	replies := runtime.GOMAXPROCS(0)
	stuck := stuckPart{make(chan struct{}, replies), make(chan struct{})}
	long := testReceipt{logs: []*types.Log{{Data: make([]byte, 2*maxPooledBytes)}}}.encode()
	var reading, received sync.WaitGroup
	defer reading.Wait()
	defer close(stuck.end)
	for range replies {
		received.Add(1)
		reading.Go(func() {
			_, _, _ = fold(bulk.TaskOf(t.Context()), func() stuckPart { return stuck }, budget.New(1<<30).Open().Borrow(), 1, func(to *slicer) error {
				defer received.Done()
				return to.adopt(long)
			})
		})
	}
	received.Wait()
	<-stuck.begun

	n := newNode(t)
	receipts, _ := traffic(1000, 1)
	other, header, read := follow(t, "http", n), n.add(receipts...), make(chan error, 1)
	reading.Go(func() { _, err := other.Logs(t.Context(), header); read <- err })
	eventually(t, func() bool { return len(read) > 0 })
	if err := <-read; err != nil {
		t.Error(err)
	}
}

func TestOneChainsNodesLeaveMemoryForOtherChains(t *testing.T) {
	const budgetMB = 512
	takeMB := func(p *pool) (taken int) {
		for p.memory.Borrow().Grow(1<<20) == nil {
			taken++
		}
		return taken
	}
	limits := NewLimits(config.Tuning{}, budgetMB<<20)
	nodesOfAChain := func(count int) []*Node {
		var chain config.Chain
		for k := range count {
			chain.Nodes = append(chain.Nodes, "http://127.0.0.1/"+strconv.Itoa(k))
		}
		c := limits.New(chain, follow(t, "http", newNode(t)).logger)
		t.Cleanup(c.Close)
		return c.Nodes().Nodes
	}
	for k, n := range nodesOfAChain(7) {
		if taken := takeMB(n.receipts); k < 4 && taken < 8 {
			t.Errorf("the nodes before it left node %d only %d MB", k, taken)
		}
	}
	if taken := takeMB(nodesOfAChain(1)[0].receipts); taken < budgetMB/8 {
		t.Errorf("another chain gets only %d MB", taken)
	}
}
