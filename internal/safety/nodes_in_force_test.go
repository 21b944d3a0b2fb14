package safety_test

import (
	"errors"
	"testing"

	"github.com/meridian-network/belay/internal/safety"
)

func TestARecordIsRefusedIfTheSettingsHaveChangedSinceItsNodesWereRead(t *testing.T) {
	b := withSoundBlocks(t, 2)
	base, _, _ := b.state.SettlementHeads()
	old := b.state.NodesInForce()
	b.must(&safety.Configure{Settings: safety.Settings{AbandonAfterMS: 1}})

	for name, record := range map[string]func(safety.ReadUnder) safety.Record{
		"settlement": func(under safety.ReadUnder) safety.Record {
			return &safety.Settlement{Base: base, Blocks: make([]safety.SettlementBlock, 1), ReadUnder: under}
		},
		"a fall": func(under safety.ReadUnder) safety.Record {
			return &safety.Fall{First: nameAt(0, 0, 2), Newest: b.state.Newest(), ReadUnder: under}
		},
		"a head among findings": func(under safety.ReadUnder) safety.Record {
			head := b.head(0, 0, 3)
			head.MarkRead(under)
			return &safety.Findings{Heads: []safety.Head{*head}}
		},
	} {
		if _, err := b.state.Apply(record(old)); !errors.Is(err, safety.ErrStale) && !errors.Is(err, safety.ErrNoNews) {
			t.Errorf("%s by the old nodes gives %v", name, err)
		}
		if _, err := b.state.Apply(record(b.state.NodesInForce())); err != nil {
			t.Errorf("%s by the nodes in force gives %v", name, err)
		}
	}
}
