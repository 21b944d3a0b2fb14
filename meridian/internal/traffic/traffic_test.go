package traffic

import (
	"math"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/meridian/internal/workload"
)

func TestQuotasAddUpToTheRate(t *testing.T) {
	w := workload.Default()
	w.Network.Chains, w.Network.BlockTimeOverrides = 120, map[int]time.Duration{3: time.Second}
	plan, total := NewPlan(w, time.Unix(1000, 0)), 0
	for chain, pace := range plan.Chains {
		for number := pace.Anchor + 1; number <= pace.NumberAt(plan.Start.Add(1000*time.Second)); number++ {
			total += plan.Quota(chain, number, 50)
		}
	}
	if math.Abs(float64(total-50_000)) > 120 {
		t.Errorf("%d messages in 1000 s at 50 a second", total)
	}
}

func TestReemittedLogsKeepTheirIndex(t *testing.T) {
	plan := NewPlan(workload.Default(), time.Unix(1000, 0))
	old := plan.Describe(0, 5, 0, 5000)
	for _, share := range []float64{0, 0.3, 1} {
		rebuilt, same := plan.Describe(0, 5, 1, 5000), 0
		rebuilt.Layers[0].Reemit = share
		rebuilt.Layers = append(rebuilt.Layers, old.Layers...)
		for i := range old.Logs {
			if plan.Message(rebuilt.Log(i)) == plan.Message(old.Log(i)) {
				same++
			}
		}
		if got := float64(same) / float64(old.Logs); math.Abs(got-share) > 0.1*share*(1-share) {
			t.Errorf("%.3f of the logs came back, want %.1f", got, share)
		}
	}
}

func TestNoTwoLogsHaveTheSamePayload(t *testing.T) {
	plan, seen := NewPlan(workload.Default(), time.Unix(1000, 0)), map[common.Hash]Log{}
	for k := range 4 * 4 * 3 {
		block := plan.Describe(k%4, uint64(k/4%4), k/16, 300)
		logs := make([]Log, block.Logs)
		for i := range logs {
			logs[i] = block.Log(i)
		}
		for i, m := range plan.AppendMessages(nil, logs) {
			if other, repeated := seen[m.PayloadHash]; repeated || m != plan.Message(logs[i]) {
				t.Fatalf("%+v has the wrong message, or the payload of %+v", logs[i], other)
			}
			seen[m.PayloadHash] = logs[i]
		}
	}
}

func TestALogBeyondTheTablesHasItsMessageToo(t *testing.T) {
	plan, log := NewPlan(workload.Default(), time.Unix(1000, 0)), Log{Number: 1, Index: maxTabled, Content: 7}
	if got, want := plan.AppendMessages(nil, []Log{log})[0], plan.Message(log); got != want {
		t.Errorf("got %v, want %v", got, want)
	}
}

func TestZipfFallsOffByItsExponent(t *testing.T) {
	for _, skew := range []float64{0, 0.5, 1, 1.1, 2} {
		zipf, counts := NewZipf(100, skew), make([]float64, 100)
		for i := range 1_000_000 {
			counts[zipf.Rank(float64(i)/1_000_000)]++
		}
		if got := math.Log2(counts[39] / counts[79]); math.Abs(got-skew) > 0.03 {
			t.Errorf("exponent %.3f, want %.1f", got, skew)
		}
	}
}

func TestWeightedSkipsZeroWeights(t *testing.T) {
	w := NewWeighted(0, 1, 0, 3, 0)
	for draw, want := range map[float64]int{0: 1, 0.24: 1, 0.25: 3, 0.999999: 3} {
		if got := w.Pick(draw); got != want {
			t.Errorf("Pick(%v) = %d, want %d", draw, got, want)
		}
	}
}

func TestUsersAreDrawnAsUnevenlyAsByTheFormula(t *testing.T) {
	for _, skew := range []float64{0, 1, 1.1} {
		exact, table := NewZipf(30_000_000, skew), newZipfTable(30_000_000, skew)
		for draw := 0.0; draw < 1; draw += 0.00037 {
			if got, want := float64(table.rank(draw)), float64(exact.Rank(draw)); math.Abs(got-want) > 1+want/100 {
				t.Fatalf("skew %v, draw %v: user %v, want %v", skew, draw, got, want)
			}
		}
	}
}

func TestBlocksUnderASecondApartShareTimestamps(t *testing.T) {
	w := workload.Default()
	w.Network.BlockTime = 400 * time.Millisecond
	pace := NewPlan(w, time.Unix(1000, 0)).Chains[0]
	for i, want := range []uint64{1000, 1000, 1000, 1001, 1001, 1002} {
		if got := pace.Timestamp(pace.Anchor + uint64(i)); got != want {
			t.Errorf("block %d after the anchor has the timestamp %d, want %d", i, got, want)
		}
	}
}
