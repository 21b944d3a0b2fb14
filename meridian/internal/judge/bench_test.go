package judge

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/meridian/internal/history"
)

// BenchmarkTruth times the replay of three minutes in which every chain consumes
// from every other, at the peak load and at ten times that.
func BenchmarkTruth(b *testing.B) {
	for _, chains := range []int{12, 120} {
		b.Run(fmt.Sprintf("chains=%d", chains), func(b *testing.B) {
			dir := b.TempDir()
			writeBusyHistory(b, dir, chains)
			for b.Loop() {
				report, err := Judge(dir)
				if err != nil || report.BlocksUndoneLeast != 0 || report.MessagesPerSecond == 0 {
					b.Fatal(report, err)
				}
			}
		})
	}
}

func writeBusyHistory(b *testing.B, dir string, chains int) {
	const blocks, messages, blockTime, batchBlocks = 90, 6667, 2 * history.Second, 15
	hash := func(chain int, number uint64) (h common.Hash) {
		binary.BigEndian.PutUint64(h[:], uint64(chain+2)<<32|number)
		return h
	}
	record := func(node string, fill func(*history.Writer)) {
		w, err := history.Create(dir, node)
		if err != nil {
			b.Fatal(err)
		}
		if fill(w); w.Close() != nil {
			b.Fatal("cannot write the history")
		}
	}
	run := history.Run{Start: storyStart, Stop: storyStart + blocks*blockTime, ExpiryWindowSeconds: storyExpiry}
	logs := make([]history.Tag, 3*messages)
	for c := range chains {
		run.Chains = append(run.Chains, history.Chain{ID: idOf(c), Anchor: api.Block{Hash: hash(c, 0)}})
		record(fmt.Sprintf("chain-%d", c), func(w *history.Writer) {
			w.Write(&history.Block{Chain: c, Hash: hash(c, 0), Logs: logs})
			for n := uint64(1); n <= blocks; n++ {
				w.Write(&history.Block{Chain: c, Number: n, Hash: hash(c, n), Parent: hash(c, n-1), Timestamp: 2 * n, Logs: logs, Consumed: drawMessages(messages, chains, n)})
				w.Write(&history.Head{At: storyStart + moment(n)*blockTime + moment(rand.IntN(50_000)), Chain: c, Block: api.Block{Number: n, Hash: hash(c, n)}})
			}
		})
	}
	record("runner", func(w *history.Writer) {
		w.Write(&run)
		for page := uint64(1); page*batchBlocks <= blocks; page++ {
			settled := history.Settlement{At: storyStart + moment(page*batchBlocks+1)*blockTime, Block: api.Block{Number: page, Hash: hash(-1, page)}, Parent: hash(-1, page-1), Finalized: page - min(page, 2)}
			for c := range chains {
				for n := (page-1)*batchBlocks + 1; n <= page*batchBlocks; n++ {
					settled.Batches = append(settled.Batches, history.Batch{Chain: c, FirstNumber: n, Parent: hash(c, n-1), Hashes: []common.Hash{hash(c, n)}})
				}
			}
			w.Write(&settled)
		}
	})
}

// drawMessages makes 1% of a block's messages same-timestamp, 9% of any age, and the rest fresh.
func drawMessages(count, chains int, number uint64) []history.Consumed {
	consumed := make([]history.Consumed, count)
	for i := range consumed {
		source := number - 1 - rand.Uint64N(min(number, 3))
		if i%100 == 0 {
			source = number
		} else if i%10 == 0 {
			source = rand.Uint64N(number)
		}
		m := history.Message{Chain: rand.IntN(chains), Number: source, Timestamp: 2 * source, LogIndex: uint32(rand.IntN(count))}
		consumed[i] = history.Consumed{At: uint32(2*count + i), Message: m}
	}
	return consumed
}
