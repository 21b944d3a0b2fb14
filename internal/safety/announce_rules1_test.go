package safety

import (
	"errors"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/meridian-network/belay/api"
)

// These hold the rules of release de916af3, by which its log is replayed.

// announcedThree has a chain of three blocks, all of which are announced.
func announcedThree(t *testing.T) (s *twoChains, first Announce) {
	s = newTwoChains(t)
	s.state.rules = Rules1
	s.apply(s.next(0, 3))
	first = Announce{First: s.block(0, 1), Last: s.block(0, 3)}
	s.apply(new(first))
	return s, first
}

func (s *twoChains) wantWaiting(when string, want ...Rewind) {
	s.Helper()
	restored, err := Restore(s.state.Checkpoint())
	if got := s.state.Chain(0).Announcements(); err != nil || !slices.Equal(got, want) || !slices.Equal(restored.Chain(0).Announcements(), want) {
		s.Errorf("%s, these wait: %+v. Its checkpoint gives %v", when, got, err)
	}
}

func TestAnAnnouncementThatHasBeenNarrowedDoesNotFallWhole(t *testing.T) {
	for name, rest := range map[string]func(*twoChains) Rewind{
		"to later blocks": func(s *twoChains) Rewind { return Rewind{First: s.block(0, 2), Last: s.block(0, 3)} },
		"to a doubt":      func(s *twoChains) Rewind { return Rewind{First: s.block(0, 1), Last: s.block(0, 3), Doubt: true} },
	} {
		s, a := announcedThree(t)
		held, want := &Rewind{First: a.First, Last: a.Last, Newest: s.state.Newest(), Basis: new(s.state.Basis(0))}, rest(s)
		narrowing := &Announce{Was: a.First, First: want.First, Last: want.Last, Doubt: want.Doubt}
		s.apply(narrowing)
		s.wantWaiting(name, want)
		for _, late := range []Record{held, narrowing} {
			if _, err := s.state.Apply(late); !errors.Is(err, ErrStale) {
				t.Errorf("%s, a late %T gives %v", name, late, err)
			}
		}
	}
}

func TestADoubtEndsWithItsCauseAndInvalidatesNothing(t *testing.T) {
	for name, end := range map[string]func(*twoChains) Record{
		"they are built upon": func(s *twoChains) Record { return s.next(0, 1) },
		"they fall":           func(s *twoChains) Record { return &Fall{First: s.block(0, 1), Newest: s.state.Newest()} },
		"the first is posted": func(s *twoChains) Record {
			batch := Batch{First: 1, Parent: s.block(0, 0).Hash, Hashes: []common.Hash{s.block(0, 1).Hash}}
			return &Settlement{Blocks: []SettlementBlock{{Hash: common.Hash{9}, Batches: []Batch{batch}}}}
		},
	} {
		s, a := announcedThree(t)
		s.apply(&Announce{Was: a.First, First: a.First, Last: a.Last, Doubt: true})
		if _, err := s.state.Apply(&Rewind{First: a.First, Last: a.Last, Doubt: true}); err == nil || !s.state.Chain(0).InDoubt(1) {
			t.Fatal("it invalidates its blocks, or they are not in doubt")
		}
		if s.state.Chain(0).AwaitsFall() {
			t.Error("it awaits a fall")
		}
		s.apply(end(s))
		s.wantWaiting("once " + name)
		if kept := s.state.chains[0].rewinds; len(kept) > 0 {
			t.Errorf("once %s, it keeps blocks out: %+v", name, kept)
		}
	}
}

func TestAnAnnouncementWhoseFirstBlockIsPostedGoesOnWaitingForTheRest(t *testing.T) {
	s, a := announcedThree(t)
	batch := Batch{First: 1, Parent: s.block(0, 0).Hash, Hashes: []common.Hash{a.First.Hash}}
	s.apply(&Settlement{Blocks: []SettlementBlock{{Hash: common.Hash{9}, Batches: []Batch{batch}}}})
	s.wantWaiting("once the first is posted", Rewind{First: s.block(0, 2), Last: a.Last})
}

func TestAnnouncementsThatAreBuiltUponAtOnceEndAtOnce(t *testing.T) {
	s := newTwoChains(t)
	s.state.rules = Rules1
	s.apply(s.next(0, 3))
	s.apply(&Announce{First: s.block(0, 1), Last: s.block(0, 3), Doubt: true})
	s.apply(&Announce{First: s.block(0, 3), Last: s.block(0, 3), Doubt: true})
	s.apply(s.next(0, 1))
	s.wantWaiting("under a new block")
}

func TestAnAnnouncementWithNoNumberStopsWaitingAtTheUpgrade(t *testing.T) {
	s, _ := announcedThree(t)
	s.apply(NewRestarted(0, nil))
	s.wantWaiting("by the later rules")
}

func TestAnAnnouncementWithNoNumberDoesNothingIfItLooksLate(t *testing.T) {
	s := newTwoChains(t)
	s.state.rules = Rules1
	s.apply(s.next(0, 4))
	s.apply(&Fall{First: s.block(0, 4), Newest: s.state.Newest()})
	batch := Batch{First: 1, Parent: s.block(0, 0).Hash, Hashes: []common.Hash{s.block(0, 1).Hash}}
	s.apply(&Settlement{Blocks: []SettlementBlock{{Hash: common.Hash{9}, Batches: []Batch{batch}}}})
	for name, late := range map[string]*Announce{
		"its first is posted":    {First: s.block(0, 1), Last: s.block(0, 3)},
		"its last has a child":   {First: s.block(0, 2), Last: s.block(0, 2)},
		"its last has fallen":    {First: s.block(0, 2), Last: s.block(0, 4)},
		"a block has come since": {First: s.block(0, 2), Last: s.block(0, 9), Newest: s.state.Newest() - 2},
	} {
		if _, err := s.state.Apply(late); !errors.Is(err, ErrNoNews) {
			t.Errorf("if %s, it gives %v", name, err)
		}
	}
}

func TestAnAnnouncementWithNoNumberThatWasBuiltUponRefusesItsHeldRewind(t *testing.T) {
	s, _ := announcedThree(t)
	before := s.state.Basis(0)
	if s.apply(s.next(0, 1)); s.state.Basis(0) == before {
		t.Error("the basis is the same")
	}
}

func TestAnAnnouncementIsNarrowedOnlyToItsOwnBlocks(t *testing.T) {
	s, a := announcedThree(t)
	s.apply(&Announce{Was: a.First, First: s.block(0, 2), Last: a.Last})
	for _, first := range []api.Block{a.First, {Number: 3}} {
		if _, err := s.state.Apply(&Announce{Was: s.block(0, 2), First: first, Last: a.Last}); !errors.Is(err, ErrStale) {
			t.Errorf("narrowing it to %v gives %v", first, err)
		}
	}
}
