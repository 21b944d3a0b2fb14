package chain

import (
	"bytes"
	"encoding/hex"
	"io"
	"os"
	"reflect"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"pgregory.net/rapid"

	"github.com/meridian-network/belay/meridian/internal/traffic"
	"github.com/meridian-network/belay/meridian/internal/workload"
)

func TestGoEthereumRebuildsBlocksOfEveryShape(t *testing.T) {
	for _, logsPerTransaction := range []int{0, 1, 3} {
		plan := planWith(func(w *workload.Workload) { w.Traffic.LogsPerTransaction = logsPerTransaction })
		n := open(t, t.TempDir(), plan)
		for _, messages := range []int{0, 1, 43, 3000} {
			c := busy(plan, 2, 0, messages)
			c.Leads = messages%2 == 1
			c.Batches = []traffic.Batch{{Chain: 1, BlockHashes: make([]common.Hash, messages)}}
			if err := n.Rebuild(t.Context(), publish(t, n, grow(t, n, 1).Hash, c).Block.Hash); err != nil {
				t.Errorf("%d messages, %d logs to a transaction: %v", messages, logsPerTransaction, err)
			}
			if err := n.Move(n.At(1).Hash, 0, nil); err != nil {
				t.Fatal(err)
			}
		}
	}
}

func TestABlockThatWasBegunAheadIsTheSame(t *testing.T) {
	plan := planWith(func(w *workload.Workload) { w.Traffic.LogsPerTransaction = 1 })
	n := open(t, t.TempDir(), plan)
	rapid.Check(t, func(r *rapid.T) {
		c := busy(plan, 2, 0, rapid.IntRange(0, 2*groupItems).Draw(r, "consumed"))
		c.Logs = rapid.OneOf(rapid.IntRange(groupItems, 4*groupItems), rapid.Just(3*groupItems)).Draw(r, "logs")
		begun := must(n.Begin(t.Context(), c.Block, rapid.IntRange(0, 2*groupItems).Draw(r, "expected")))
		c.Leads = len(c.Consumed) > 0 && rapid.Bool().Draw(r, "changed since")
		want := must(n.Build(t.Context(), common.Hash{}, c))
		c.Begun = begun
		if got := must(n.Build(t.Context(), common.Hash{}, c)); begun == nil || !reflect.DeepEqual(got.Record, want.Record) {
			r.Fatalf("got block %s, want %s", got.Block.Hash, want.Block.Hash)
		}
	})
}

func TestABlockThatWasPreparedIsTheSame(t *testing.T) {
	plan := planWith(func(w *workload.Workload) { w.Traffic.LogsPerTransaction = 1 })
	n, unprepared := open(t, t.TempDir(), plan), open(t, t.TempDir(), plan)
	whole := busy(plan, 2, 0, 700)
	if err := n.Prepare(t.Context(), whole.Block, len(whole.Consumed)); err != nil || n.prepared(whole.Block) == nil {
		t.Fatalf("nothing was prepared: %v", err)
	}
	bare, leading := Contents{Block: whole.Block}, whole
	leading.Leads = true
	for name, c := range map[string]Contents{"whole": whole, "bare": bare, "leading": leading, "larger": busy(plan, 2, 0, 900)} {
		got, want := must(n.Build(t.Context(), common.Hash{}, c)), must(unprepared.Build(t.Context(), common.Hash{}, c))
		if !reflect.DeepEqual(got.Record, want.Record) {
			t.Errorf("%s: got block %s, want %s", name, got.Block.Hash, want.Block.Hash)
		}
	}
}

func TestRebuildFindsABlockThatIsNotWhatItsHeaderSays(t *testing.T) {
	n := open(t, t.TempDir(), testPlan)
	d := publish(t, n, grow(t, n, 1).Hash, busy(testPlan, 2, 0, 10))
	d.body.Contents.Consumed[3].Content++
	if err := os.WriteFile(n.disk.bodyPath(d.Block.Hash), must(d.body.file()), 0o644); err != nil {
		t.Fatal(err)
	}
	if n.Rebuild(t.Context(), d.Block.Hash) == nil {
		t.Error("a block with a changed log was rebuilt")
	}
}

func TestAppendHexIsTheStandardLibrarys(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		data := rapid.SliceOfN(rapid.Byte(), 0, 100).Draw(t, "data")
		data = append(make([]byte, rapid.IntRange(0, 20).Draw(t, "zeros")), data...)
		if got, want := appendHex([]byte("0x"), data), hex.AppendEncode([]byte("0x"), data); !bytes.Equal(got, want) {
			t.Fatalf("got %s, want %s", got, want)
		}
	})
}

func TestReceiptsThatAreNoLongerReadyAreTheSame(t *testing.T) {
	n := open(t, t.TempDir(), testPlan)
	hash := publish(t, n, grow(t, n, 1).Hash, busy(testPlan, 2, 0, 301)).Block.Hash
	readyReceipts.kept.Delete(hash)
	verify(t, dial(t, n, "ws"), hash)
}

func TestANodeTakesItsTimeOverEachLog(t *testing.T) {
	plan := planWith(func(w *workload.Workload) { w.Network.MicrosPerLog = 1000 })
	n := open(t, t.TempDir(), plan)
	hash := publish(t, n, grow(t, n, 1).Hash, busy(plan, 2, 0, 100)).Block.Hash
	client := dial(t, n, "ws").Client()
	for _, method := range []string{"debug_getRawReceipts", "eth_getBlockReceipts"} {
		began := time.Now()
		err := client.Call(new([]any), method, hash)
		if took := time.Since(began); err != nil || took < 300*time.Millisecond {
			t.Errorf("%s took %v over 300 logs of a millisecond each (%v)", method, took, err)
		}
	}
}

// The hottest block of target.yaml. Run it with -cpu 1 for the CPU time of a log.
func BenchmarkHottestBlock(b *testing.B) {
	plan := planWith(func(w *workload.Workload) { w.Traffic.LogsPerTransaction, w.Network.Users = 1, 30_000_000 })
	n, c := open(b, b.TempDir(), plan), busy(plan, 2, 0, 71_000)
	d := publish(b, n, grow(b, n, 1).Hash, c)
	for _, step := range []struct {
		name string
		do   func() error
	}{
		{"build", func() error { _, err := n.Build(b.Context(), common.Hash{}, c); return err }},
		{"prepared", func() error {
			must(0, n.Prepare(b.Context(), c.Block, len(c.Consumed)))
			_, err := n.Build(b.Context(), common.Hash{}, c)
			return err
		}},
		{"JSON", func() error { return d.receipts.writeJSON(io.Discard) }},
		{"rebuild", func() error { return n.Rebuild(b.Context(), d.Block.Hash) }},
	} {
		b.Run(step.name, func(b *testing.B) {
			for b.Loop() {
				must(0, step.do())
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*c.logCount()), "ns/log")
		})
	}
}
