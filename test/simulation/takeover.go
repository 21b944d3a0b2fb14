package main

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/test/simulation/sched"
)

// Some seeds end with their cluster being given up, though it runs on with a quorum. "Voters that were given up say
// nothing valid, and open no gate, from 10 s after the takeover is posted on settlement, or four of its block times and
// 2 s if their nodes froze."

// takeover is a successor's log on settlement.
type takeover struct {
	// data is nil until an operator has signed it, and in until it is posted.
	data []byte
	in   *block
	// allowance is for how long the voters may go on after that.
	allowance time.Duration
}

func (w *world) endsInTakeover() bool { return w.seed%8 == 2 }

// TakeoverSecret is what the key that signs a takeover comes from. A restore refuses a saved log that names none.
func (m *machine) TakeoverSecret() (secret [32]byte) {
	if m.endsInTakeover() || m.restoration.planned {
		secret[0] = 1
	}
	return secret
}

// giveUp posts a takeover in settlement's next block, and may hide that from the voters.
func (w *world) giveUp() {
	s := w.settlement
	w.insist(func(m *machine) error {
		if w.takeover.data = m.validator.SuccessorsTakeover(s.head.Block()); w.takeover.data == nil {
			return errRefused
		}
		return nil
	}, func() {
		const forGood = never / 2
		w.note("the cluster is given up")
		switch w.random.IntN(5) {
		case 0:
			w.cut(s, w.machines, forGood)
		case 1:
			w.afflictFor(forGood, s.nodes, "is frozen", keepHead)
		case 2:
			w.afflictFor(forGood, s.nodes, "refuses requests as too many", throttle)
		case 3:
			sched.At(w.between(0, s.blockTime+cascadeWithin), func() { w.crashAll() })
		}
	})
}

// postTakeover puts it in a new block of settlement, if it is waiting.
func (w *world) postTakeover(s *block) {
	if r := &w.restoration; r.takeover != nil && r.waiting {
		s.takeover = r.takeover
	}
	t := &w.takeover
	if t.data == nil || t.in != nil {
		return
	}
	w.note("%v has the takeover", s)
	w.count("path: a takeover is posted")
	t.in, t.allowance = s, w.settlement.validAfterRollback(now())
	w.every(200*ms, func() { w.anyMachine().client((*machine).readGate) })
	sched.At(t.allowance+quietLasts, w.end)
}

// isGivenUp reports whether a request of some time came after the voters had to stop.
func (w *world) isGivenUp(sent time.Duration) bool {
	return w.takeover.in != nil && sent > w.takeover.in.born+w.takeover.allowance
}

func (m *machine) readGate() {
	sent := now()
	gate, err := m.validator.Gate(context.Background(), m.chains[0].id)
	if err == nil && len(gate.Halts) == 0 && m.isGivenUp(sent) {
		m.violate("durability", "a voter that was given up opens a gate", "%s", m.name)
	}
}

// TakeoversIn returns the data of a settlement block's takeover logs.
func (m *machine) TakeoversIn(hash common.Hash) [][]byte {
	if t := m.takeover; t.in != nil && t.in.Hash == hash {
		return [][]byte{t.data}
	}
	if s := m.byHash[hash]; s != nil && s.takeover != nil {
		return [][]byte{s.takeover}
	}
	return nil
}

// postIfAsked has the operator post the takeover that a confirmation has asked for, in each block until that succeeds.
func (w *world) postIfAsked(refusal error) {
	const codeBytes = 46 // The log's data follows the code.
	if _, code, asks := strings.Cut(fmt.Sprint(refusal), "and this data: "); asks {
		w.count("path: a restored cluster asks for its takeover")
		w.restoration.takeover = common.FromHex(code)[codeBytes:]
	}
}
