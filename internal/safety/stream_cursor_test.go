package safety_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/blockstream"
	"github.com/meridian-network/belay/internal/safety"
)

// pageAfter gives in words what a stream of the first chain has for a cursor.
func pageAfter(state *safety.State, cursor api.Block, level api.Level) string {
	events, err := (&blockstream.View{State: state, Level: level, Vouched: level}).Events(cursor)
	if refusal, refused := errors.AsType[*api.Error](err); refused {
		return map[int]string{api.CodeRetry: "retry", api.CodeCursorTooOld: "refused"}[refusal.Code]
	}
	var words []string
	for _, event := range events {
		if event.Type == api.Undo {
			words = append(words, fmt.Sprintf("undo to %d by %d", event.To.Number, event.Notice))
		} else {
			words = append(words, fmt.Sprint("apply ", event.Block.Number))
		}
	}
	return strings.Join(words, ", ")
}

func TestAStreamsUndoNamesOnlyANoticeThatUndidItsCursor(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		script, cursor string
		level          api.Level
		want           string
	}{
		"a rival has yet to reach the level": {
			"see A2; head A2'", "A2'", api.CrossUnsafe, "retry"},
		"a rival has yet to be posted": {
			"see A2; post A1..A2; reorg S0; see A2'", "A2'", api.CrossSafe, "retry"},
		"a rival had the level later": {
			"see A2; post A1..A2; reorg S0; see A2'; post A1..A2'; reorg S0; see A3", "A2", api.CrossSafe, "undo to 0 by 1"},
		"the cursor is below where the branches part": {
			"see A2; post A1..A2; reorg S0; see A2'", "A1", api.CrossSafe, "undo to 0 by 1"},
		"the cursor was found invalid after its rollback, and a rival fell later": {
			"block A1 B1.0; see B1 A1; see A1'; see B1'; post A1; see A1''", "A1", api.CrossUnsafe, "undo to 0 by 1, apply 1"},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScript(t, 2)
			story := s.run(strings.Split(c.script, "; ")...)
			if got := pageAfter(s.state, s.block(c.cursor).ref(), c.level); got != c.want {
				t.Errorf("%s got %q, and should get %q, after\n%s", c.cursor, got, c.want, story)
			}
		})
	}
}

func TestACursorThatAForgottenNoticeMayHaveLoweredIsRefused(t *testing.T) {
	t.Parallel()
	l := newLoad(t, 1, 0)
	l.round()
	l.settle(false)
	lowered := l.state.Chain(0).At(1).Block
	posting, _, _ := l.state.SettlementHeads()
	l.apply(&safety.Settlement{Replaces: posting, Blocks: []safety.SettlementBlock{{Hash: l.newHash()}}})
	var before *safety.State
	for l.state.OldestNotice() == 1 {
		before = l.state
		l.round()
		l.apply(l.rollback(0, 1))
	}
	if got := pageAfter(before, lowered, api.CrossSafe); got != "undo to 0 by 1" {
		t.Errorf("while its notice is kept, the cursor got %q", got)
	}
	if got := pageAfter(l.state, lowered, api.CrossSafe); got != "refused" {
		t.Errorf("once its notice is forgotten, the cursor got %q", got)
	}
	l.round()
	l.round()
	if got := pageAfter(l.state, l.state.Chain(0).At(3).Block, api.CrossSafe); got != "retry" {
		t.Errorf("a new cursor that has yet to reach the level got %q", got)
	}
}
