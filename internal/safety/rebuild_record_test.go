package safety_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"pgregory.net/rapid"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/safety"
)

// recordChange is a change of a rebuild's record, as the model knows it.
type recordChange struct {
	after, version uint64
	stage          api.RebuildStage
	writer         string
}

// changeRecord gives a change to the core and to the model. The model keeps every change that it has taken, and takes
// one more only if that was made from the last.
func (h *harness) changeRecord(chain int, change recordChange) error {
	c := &h.model.chains[chain]
	var last recordChange
	if len(c.recordChanges) > 0 {
		last = c.recordChanges[len(c.recordChanges)-1]
	}
	var want error
	switch {
	case h.model.unconfirmed:
		want = safety.ErrStale
	case change.version <= change.after:
		want = safety.ErrInvalidRecord
	case change.version == last.version && change.stage == last.stage && change.writer == last.writer:
		want = safety.ErrNoNews
	case change.after != last.version:
		want = safety.ErrStale
	default:
		c.recordChanges = append(c.recordChanges[:len(c.recordChanges):len(c.recordChanges)], change)
	}
	before := h.state.Fingerprint()
	record := api.RebuildRecord{Version: hexutil.Uint64(change.version), Stage: change.stage, Writer: change.writer}
	err := h.apply(&safety.SetRebuildRecord{Chain: uint32(chain), After: change.after, Record: record})
	if !errors.Is(err, want) || (h.state.Fingerprint() == before) != (want != nil) {
		h.t.Fatalf("%+v: the core says %v, and the model %v", change, err, want)
	}
	for i := range h.model.chains {
		h.compareRebuildRecord(i)
	}
	return err
}

func (h *harness) compareRebuildRecord(chain int) {
	var want recordChange
	if all := h.model.chains[chain].recordChanges; len(all) > 0 {
		want = all[len(all)-1]
	}
	got := h.state.RebuildRecord(chain)
	h.same("the rebuild's record", recordChange{want.after, uint64(got.Version), got.Stage, got.Writer}, want)
}

// record takes a chain, a stage, a writer, the version that it had read, and perhaps the version to write.
func (s *script) record(args []string) {
	change := recordChange{stage: api.RebuildStage(args[1]), writer: args[2], after: s.number(args[3])}
	if change.version = change.after + 1; len(args) > 4 {
		change.version = s.number(args[4])
	}
	if err := s.changeRecord(chainNamed(args[0]), change); err != nil {
		s.printf("refused: %v\n", err)
	}
	now := s.state.RebuildRecord(chainNamed(args[0]))
	s.printf("version %d is %s, by %s\n", uint64(now.Version), now.Stage, now.Writer)
}

func TestARebuildsRecordAgreesWithItsModel(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		h := newHarness(t, 2)
		for range 30 {
			chain := rapid.IntRange(0, 1).Draw(t, "chain")
			read := uint64(h.state.RebuildRecord(chain).Version) + 1
			change := recordChange{
				after:  rapid.Uint64Range(read-min(read, 2), read).Draw(t, "after"),
				stage:  rapid.SampledFrom(api.RebuildStages[:2]).Draw(t, "stage"),
				writer: fmt.Sprint(rapid.IntRange(0, 1).Draw(t, "writer")),
			}
			change.version = change.after + rapid.Uint64Range(0, 2).Draw(t, "step")
			_ = h.changeRecord(chain, change) // It compares the outcome with the model's.
			if rapid.Bool().Draw(t, "restart") {
				h.restart()
			}
		}
	})
}

func TestAMalformedRebuildRecordIsRefused(t *testing.T) {
	for name, spoil := range map[string]func(*safety.SetRebuildRecord){
		"no such chain": func(r *safety.SetRebuildRecord) { r.Chain = 2 },
		"no stage":      func(r *safety.SetRebuildRecord) { r.Record.Stage = "" },
		"odd batcher":   func(r *safety.SetRebuildRecord) { r.Record.Batcher = "odd" },
		"a leap":        func(r *safety.SetRebuildRecord) { r.Record.Version = 1 << 40 },
		"many names":    func(r *safety.SetRebuildRecord) { r.Record.Agents = make([]string, api.MaxRebuildNames+1) },
		"a long text":   func(r *safety.SetRebuildRecord) { r.Record.Kept = strings.Repeat("k", api.MaxRebuildTextBytes+1) },
		"an escape":     func(r *safety.SetRebuildRecord) { r.Record.LeftPaused = []string{"\x1b[2J"} },
	} {
		record := &safety.SetRebuildRecord{Record: api.RebuildRecord{Version: 1, Stage: api.StageStopping}}
		state := newHarness(t, 2).state
		mustApply(t, state, record)
		spoil(record)
		if _, err := state.Apply(record); !errors.Is(err, safety.ErrInvalidRecord) {
			t.Errorf("%s gives %v", name, err)
		}
	}
}

func TestARebuildsRecordWaitsForItsRules(t *testing.T) {
	state := foundedBy(t, safety.Rules3)
	record := &safety.SetRebuildRecord{Record: api.RebuildRecord{Version: 1, Stage: api.StageStopping}}
	if _, err := state.Apply(record); !errors.Is(err, safety.ErrInvalidRecord) {
		t.Errorf("under rules 3 it gives %v", err)
	}
	mustApply(t, mustApply(t, state, &safety.Activate{Rules: safety.Rules4}), record)
}
