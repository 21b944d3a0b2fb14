package digest

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/internal/base/sleep"
	"github.com/meridian-network/belay/internal/cluster"
	"github.com/meridian-network/belay/internal/ethrpc"
)

// tricklingSource takes some time over the receipts of its block 1.
type tricklingSource struct {
	Source
	takes time.Duration
}

func (tricklingSource) Header(_ context.Context, hash common.Hash) (ethrpc.Header, error) {
	return ethrpc.Header{Number: 1, Hash: hash}, nil
}

func (s tricklingSource) Logs(ctx context.Context, _ ethrpc.Header) (*ethrpc.Logs, error) {
	sleep.For(ctx, s.takes)
	return new(ethrpc.Logs), ctx.Err()
}

func TestABlockWhoseReceiptsTakeMinutesIsReadInTheEnd(t *testing.T) {
	d, _ := digesterAlone(t, func(context.Context, int) {})
	w := newWorld(t, 1, 2)
	w.publish(0, 1)
	d.Replica.Store(&cluster.Snapshot{State: w.state})
	synctest.Test(t, func(t *testing.T) {
		source := tricklingSource{takes: 10 * time.Minute}
		for began := time.Now(); time.Since(began) < 2*source.takes; {
			if _, _, err := d.read(t.Context(), source, 0, blockOf(0, 1)); err == nil {
				return
			} else if time.Since(began) == 0 {
				t.Fatal(err)
			}
		}
		t.Error("it is never read")
	})
}
