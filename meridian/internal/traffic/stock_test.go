package traffic

import (
	"testing"
	"time"

	"github.com/meridian-network/belay/meridian/internal/workload"
)

func TestAStockGivesEveryLogItsOwnHashes(t *testing.T) {
	for _, others := range []float64{0, 0.3, 1, 2.7} {
		w := workload.Default()
		w.Traffic.OtherLogsPerMessage = others
		plan := NewPlan(w, time.Unix(1000, 0))
		const messages = 150
		first, second, tooMany := plan.Describe(0, 5, 0, messages), plan.Describe(0, 5, 1, messages), plan.Describe(1, 5, 0, messages)
		stock := NewStock(plan, make([]byte, (3*messages-1)*HashesBytes))
		for _, block := range []Block{first, second, tooMany} {
			if err := stock.Add(t.Context(), block); err != nil {
				t.Fatal(err)
			}
		}
		reemitting := plan.Describe(0, 5, 2, 2*messages)
		reemitting.Layers = append([]Layer{{Seed: reemitting.Layers[0].Seed, Reemit: 0.5}}, first.Layers...)
		var logs []Log
		for index := range reemitting.Logs {
			logs = append(logs, first.Log(index), second.Log(index), tooMany.Log(index), reemitting.Log(index))
		}
		for i, got := range stock.AppendHashes(nil, logs)[:len(logs)] {
			m := plan.Message(logs[i])
			if want := (Hashes{m.PayloadHash, m.Claim().Checksum}); got != want {
				t.Fatalf("with %g other logs a message, %+v has %x, want %x", others, logs[i], got, want)
			}
		}
		for k := range messages {
			_, inSecond := stock.find(second.Message(k))
			_, inTooMany := stock.find(tooMany.Message(k))
			if inSecond == nil || inTooMany != nil {
				t.Fatalf("with %g other logs a message, message %d: want it in stock only for the blocks that fit", others, k)
			}
		}
	}
}
