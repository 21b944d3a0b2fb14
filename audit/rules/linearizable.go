package rules

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/anishathalye/porcupine"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/meridian-network/belay/audit/record"
)

// board is the model's state: the last number given out, and the halts in force.
type board struct {
	last    hexutil.Uint64
	inForce []record.Halt
	served  map[string]int // for inTurn; it follows from the steps taken, so Equal ignores it
	leaps   int            // likewise
}

// step is an operation with its outcome: it tells whether that outcome fits a board, and gives the next.
type step func(board) (bool, board)

var model = porcupine.Model{
	Init: func() any { return board{} },
	Step: func(state, input, _ any) (bool, any) { return input.(step)(state.(board)) },
	Equal: func(a, b any) bool {
		return a.(board).last == b.(board).last && slices.Equal(a.(board).inForce, b.(board).inForce)
	},
}

// Once every voter has stopped, halts' numbers leap by at least minLeap, and by less than maxLeap.
const minLeap, maxLeap = 1 << 20, 1 << 32

// haltStep demands numbers without gaps, but for those that the failsafe took before the first order, and for
// at most as many leaps as there have been restarts. An order has one halt at a time.
func haltStep(h record.Halt, restarts int) step {
	return func(b board) (bool, board) {
		twice := slices.ContainsFunc(b.inForce, func(other record.Halt) bool { return other.Reason == h.Reason })
		next := board{h.Number, append(slices.Clip(b.inForce), h), b.served, b.leaps}
		if b.last != 0 && h.Number >= b.last+minLeap {
			next.leaps++
			return !twice && h.Number < b.last+maxLeap && next.leaps <= restarts, next
		}
		return !twice && (b.last == 0 || h.Number == b.last+1), next
	}
}

func resumeStep(number hexutil.Uint64) step {
	return func(b board) (bool, board) {
		b.inForce = slices.DeleteFunc(slices.Clone(b.inForce), func(h record.Halt) bool { return h.Number == number })
		return true, b
	}
}

func readStep(shown []record.Halt) step {
	return func(b board) (bool, board) { return slices.Equal(b.inForce, shown), b }
}

// failsafeStep demands that the failsafe read as set exactly while a halt covers every chain.
func failsafeStep(enabled bool) step {
	return func(b board) (bool, board) {
		return enabled == slices.ContainsFunc(b.inForce, func(h record.Halt) bool { return h.ChainID == 0 }), b
	}
}

// history lists the operations. An order of unknown outcome may take effect at
// any later time; it is closed only where that changes nothing, which keeps the search small.
func (e *evidence) history(statuses []record.Status) (ops []porcupine.Operation) {
	add := func(from, to record.Time, s step) {
		ops = append(ops, porcupine.Operation{Input: s, Call: int64(from), Return: int64(to)})
	}
	start := e.operatorsBegan()
	for _, s := range e.halts {
		if s.known == record.Never {
			continue // Nobody ever saw it, so it has not happened yet.
		}
		add(s.sent, s.known, haltStep(s.Halt, e.startsBetween(start, s.known)))
		// Only the first resume to take effect does anything, so a halt's resumes are one
		// operation, from the first that was sent until it is known to have been lifted.
		if s.resuming <= s.lifted && s.resuming != record.Never {
			add(s.resuming, s.lifted, resumeStep(s.Number))
		}
	}
	var reads []read
	for _, s := range statuses {
		reads = append(reads, read{s.Call, fmt.Sprint(s.Halts), readStep(s.Halts)})
	}
	for _, f := range e.Failsafes {
		reads = append(reads, read{f.Call, fmt.Sprint(f.Enabled), failsafeStep(f.Enabled)})
	}
	for _, r := range inTurn(narrowest(slices.DeleteFunc(reads, func(r read) bool { return r.Sent <= start }))) {
		add(r.Sent, r.Received, r.step)
	}
	return ops
}

func (e *evidence) startsBetween(from, to record.Time) (count int) {
	for _, start := range e.Starts {
		if from < start.Sent && start.Sent < to {
			count++
		}
	}
	return count
}

type read struct {
	record.Call
	result string
	step   step
}

// narrowest drops each read that spans another with the same result, since it
// fits wherever that one does. The search is exponential in the reads that overlap.
func narrowest(reads []read) (kept []read) {
	slices.SortFunc(reads, func(a, b read) int { return cmp.Compare(a.Received, b.Received) })
	lastSent := map[string]record.Time{}
	for _, r := range reads {
		if r.Sent > lastSent[r.result] {
			kept, lastSent[r.result] = append(kept, r), r.Sent
		}
	}
	return kept
}

// inTurn makes reads with one result take effect in their order, which spares the search their every subset. It loses
// no history: after narrowest, the later of two both began and ended later, so two that took effect out of turn could swap.
func inTurn(reads []read) []read {
	total := map[string]int{}
	for i, r := range reads {
		turn := total[r.result]
		total[r.result]++
		reads[i].step = func(b board) (bool, board) {
			if fits, _ := r.step(b); !fits || b.served[r.result] != turn {
				return false, b
			}
			served := map[string]int{}
			maps.Copy(served, b.served)
			if served[r.result]++; turn+1 == total[r.result] {
				delete(served, r.result)
			}
			b.served = served
			return true, b
		}
	}
	return reads
}

func linearizable(e *evidence) (t tally) {
	ops := e.history(e.Statuses)
	t.examined = len(ops)
	if result := porcupine.CheckOperationsTimeout(model, ops, 2*time.Minute); result != porcupine.Ok {
		t.violations = append(t.violations, fmt.Sprint("Porcupine says ", result))
	}
	// The doctored record has one stale read: it shows a halt after that halt's resume was acknowledged.
	for _, s := range e.halts {
		if i := slices.IndexFunc(e.Statuses, func(status record.Status) bool { return status.Sent > s.lifted }); i >= 0 {
			doctored := slices.Clone(e.Statuses)
			doctored[i].Halts = append([]record.Halt{s.Halt}, doctored[i].Halts...)
			t.doctored = 1
			if porcupine.CheckOperationsTimeout(model, e.history(doctored), time.Minute) == porcupine.Illegal {
				t.caught = 1
			}
			break
		}
	}
	return t
}
