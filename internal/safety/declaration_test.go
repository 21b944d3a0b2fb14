package safety_test

import (
	"testing"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/safety"
)

// declaration returns the declaration that one block consumes from some others.
func (s *script) declaration(name string, sources ...string) *safety.Declaration {
	d := &safety.Declaration{Chain: uint32(s.block(name).chain), Block: s.block(name).ref(), Messages: 1}
	for _, source := range sources {
		d.Links = append(d.Links, safety.Link{Chain: uint32(s.block(source).chain), Block: s.block(source).ref()})
	}
	return d
}

func mustApply(t *testing.T, state *safety.State, records ...safety.Record) *safety.State {
	t.Helper()
	for _, record := range records {
		record, err := safety.Decode(safety.Encode(record))
		if err == nil {
			state, err = state.Apply(record)
		}
		if err == nil {
			state, err = safety.Restore(state.Checkpoint())
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	return state
}

// B1 consumes from A1 alone, and its sequencer says that it consumes from C1 as well.
func TestAFalseDeclarationHarmsOnlyItsOwnBlockAndOnlyUntilItsDigest(t *testing.T) {
	s := newScript(t, 3)
	s.run("block B1 A1.0", "see A1 C1", "head B1")
	declaration, _ := s.declaration("B1", "A1", "C1").Digest(s.state)
	declared, digest := mustApply(t, s.state, declaration), s.observeLogs(s.block("B1"), skipNone).record
	if again, _ := s.declaration("B1", "A1").Digest(declared); again != nil || declared.Chain(1).At(1).Digested || declared.Chain(1).Height(api.CrossUnsafe) != 0 {
		t.Errorf("a declared block counts as digested, or can be declared again: %v", again)
	}
	rollback := s.observeRollback(s.block("C1")).record
	notices, _ := mustApply(t, declared, rollback).Notices(0)
	if len(notices) != 1 || len(notices[0].Chains) != 2 || notices[0].Chains[0].ChainID != idOf(1) || notices[0].Chains[0].MessagesLost != 1 {
		t.Errorf("before the digest: %s", describeNotices(notices))
	}
	s.same("after the digest", describeChain(mustApply(t, declared, digest, rollback).Chain(1)), "B: B1 cross-unsafe")
}

func TestADeclarationWaitsForNewBlocksAndIsUnsureOfFallenOnes(t *testing.T) {
	s := newScript(t, 3)
	s.run("see A1", "head A1' B1")
	for _, c := range []struct {
		declaration   *safety.Declaration
		links, unsure int
		early         bool
	}{
		{s.declaration("B1", "A1'"), 1, 0, false},
		{s.declaration("B1", "A1"), 0, 1, false},
		{s.declaration("B1", "A1'", "C1"), 1, 1, true},
		{s.declaration("B1", "A1", "C1"), 0, 2, false},
		{s.declaration("B2", "A1'"), 0, 0, true},
		{s.declaration("A1", "B1"), 0, 0, false},
	} {
		digest, early := c.declaration.Digest(s.state)
		if early != c.early || (digest == nil) != (c.links+c.unsure == 0) || digest != nil && (len(digest.Links) != c.links || len(digest.Unsure) != c.unsure) {
			t.Errorf("%+v gives %+v, and early is %v", c.declaration, digest, early)
		}
	}
}

// Each of two digests waits for what the other has compared, so together they are complete.
func TestDigestsThatAddUpReplaceTheDeclaredLinks(t *testing.T) {
	s := newScript(t, 4)
	s.run("block B1 A1.0 D1.0", "see A1 C1 D1", "head B1")
	declaration, _ := s.declaration("B1", "C1").Digest(s.state)
	half := func(compared, awaited string) *safety.Digest {
		d := *s.observeLogs(s.block("B1"), skipNone).record.(*safety.Digest)
		d.Links, d.Edges, d.Waits = s.declaration("B1", compared).Links, nil, []safety.Wait{{Chain: uint32(s.block(awaited).chain), Number: 1}}
		return &d
	}
	complete := mustApply(t, s.state, declaration, half("A1", "D1"), half("D1", "A1"))
	for source, live := range map[string]uint64{"C1": 1, "A1": 0, "D1": 0} {
		if got := mustApply(t, complete, s.observeRollback(s.block(source)).record).Chain(1).Height(api.LocalUnsafe); got != live {
			t.Errorf("without %s, chain B is live up to %d, want %d", source, got, live)
		}
	}
}

// A sequencer cannot roll a posted block back, so neither may its word bring one down.
func TestAPostedBlockDoesNotFallByADeclaration(t *testing.T) {
	s := newScript(t, 3)
	s.run("block B1 A1.0", "see A1 C1", "head B1", "hold batch post B1")
	declaration, _ := s.declaration("B1", "C1").Digest(s.state)
	batch, rollback := s.held["batch"].record, s.observeRollback(s.block("C1")).record
	postedFirst, _ := mustApply(t, s.state, batch).Apply(declaration)
	for order, state := range map[string]*safety.State{"declared first": mustApply(t, s.state, declaration, batch), "posted first": postedFirst} {
		if b := mustApply(t, state, rollback).Chain(1); b.Height(api.LocalUnsafe) != 1 || b.Posted() != 1 {
			t.Errorf("%s: %s", order, describeChain(b))
		}
	}
}

// B1 consumes nothing. A1 is announced as dropped, B1 is declared to consume from it, and A1 falls before B1 is digested.
func TestAFalseDeclarationBindsThoughItsSourceIsAlreadyAnnounced(t *testing.T) {
	s := newScript(t, 2)
	s.run("head A1 B1", "doubt A1..A1", "declare B1 A1", "unposted A")
	s.same("whether A1 stands", s.state.Chain(0).IsLive(s.block("A1").ref()), false)
	if s.run("see B1"); s.state.Chain(1).IsLive(s.block("B1").ref()) {
		t.Errorf("B1 stands, though the source that it declared has fallen: %q", describeChains(s.state))
	}
}

func TestAnUnsureLinkInvalidatesABlockOnlyIfItsSourceIsGoneBeforeItsDigestAndItsBatch(t *testing.T) {
	for what, c := range map[string]struct {
		steps  []string
		stands bool
	}{
		"the source had fallen":           {[]string{"head A0", "declare B1 A1"}, false},
		"the source was invalid":          {[]string{"void A1", "declare B1 A1"}, false},
		"the source's rival was final":    {[]string{"head A1'", "digest A1'", "post-final A1'", "declare B1 A1"}, false},
		"the source was yet to come":      {[]string{"declare B1 A2", "head A2", "head A1"}, false},
		"the fall overtook the digest":    {[]string{"doubt A1..A1", "declare B1 A1", "hold early digest B1", "unposted A", "deliver early"}, false},
		"the batch came after the fall":   {[]string{"head A0", "declare B1 A1", "post B1"}, false},
		"the block was away as it fell":   {[]string{"declare B1 A1", "head B0", "head A0", "head B2"}, false},
		"it was declared while away":      {[]string{"head B0", "declare B1 A1", "head A0", "head B2"}, false},
		"the digest came first":           {[]string{"doubt A1..A1", "declare B1 A1", "digest B1", "unposted A"}, true},
		"the batch came first":            {[]string{"doubt A1..A1", "declare B1 A1", "post B1", "unposted A"}, true},
		"the announcement was dropped":    {[]string{"doubt A1..A1", "declare B1 A1", "post A1"}, true},
		"the source returned":             {[]string{"head A0", "declare B1 A1", "head A2"}, true},
		"it returned ahead of the proof":  {[]string{"head A0", "declare B1 A1", "hold proof digest B1", "head A2", "deliver proof"}, true},
		"it fell again after the batch":   {[]string{"head A0", "declare B1 A1", "post B1", "head A2", "head A0"}, true},
		"the block may have been final":   {[]string{"head A0", "restore", "confirm", "head B1", "declare B1 A1", "settlement", "head A0"}, true},
		"a restore came as it was away":   {[]string{"head A0", "declare B1 A1", "head B0", "restore", "confirm", "settlement", "head A0 B0", "head B2"}, true},
		"a restore came before the proof": {[]string{"head A0", "declare B1 A1", "restore", "confirm", "settlement", "head A0"}, true},
	} {
		s := newScript(t, 2)
		s.run("head A1 B1")
		s.run(c.steps...)
		if s.run("see B1"); s.state.Chain(1).Height(api.CrossUnsafe) == 1 != c.stands || s.state.Chain(1).IsInvalid(s.block("B1").ref()) == c.stands {
			t.Errorf("%s: %q", what, describeChains(s.state))
		}
	}
}

// A1 has fallen already. B1 names it, but did consume that log, and may have drawn on the new one.
func TestATrueDeclarationOfAFallenBlockIsLeftToTheMessages(t *testing.T) {
	s := newScript(t, 2)
	s.define([]string{"A1'", "reemits=A1"})
	s.run("block B1 A1.0", "see A1", "see A1'", "head B1", "declare B1 A1", "see B1")
	s.same("chain B", describeChain(s.state.Chain(1)), "B: B1 cross-unsafe")
}

// Only then can B1 have drawn on a rival after the notice.
func TestADeclarationIsLateOnlyIfItsSourceHasBeenFallenEverSince(t *testing.T) {
	for what, c := range map[string]struct {
		steps []string
		late  bool
	}{
		"it had fallen":        {[]string{"head A1'", "declare B1 A1"}, true},
		"it stood":             {[]string{"declare B1 A1", "head A1'"}, false},
		"it was declared anew": {[]string{"declare B1 A1", "head A1' B1", "declare B1 A1"}, false},
		"it has been back":     {[]string{"head A1'", "declare B1 A1", "head A2", "head A1'"}, false},
	} {
		s := newScript(t, 2)
		s.run("see A1")
		s.run(c.steps...)
		s.run("head B1")
		b1 := s.block("B1").ref()
		if fallen := s.state.FallenDeclared(1, b1); len(fallen) != 1 || s.state.DeclaredLate(1, b1, fallen[0]) != c.late {
			t.Errorf("%s: B1 is bound by %v, and late should be %v", what, fallen, c.late)
		}
	}
}

func TestNoBlockIsRefutedForALinkThatItHasNotDeclared(t *testing.T) {
	s := newScript(t, 3)
	s.run("head A1 B1 C1", "head A0 C0", "declare B1 A1")
	if _, err := s.deliver(s.refuteDeclaration(s.block("B1"), s.block("C1"))); err == nil {
		t.Errorf("it was: %q", describeChains(s.state))
	}
}

// Nothing is recorded between the block and its digest.
func TestAFalseDeclarationBindsThoughItComesBeforeItsBlock(t *testing.T) {
	for _, steps := range [][]string{{"declare B1 A1", "head B1"}, {"hold late declare B1 A1", "head B1", "deliver late"}} {
		s := newScript(t, 2)
		s.run("see A1", "head A0")
		s.run(steps...)
		if s.run("digest B1"); s.state.Chain(1).IsLive(s.block("B1").ref()) {
			t.Errorf("after %q, B1 stands: %q", steps, describeChains(s.state))
		}
	}
}

// B1 joins the branch by a batch alone, which settlement drops before B1's header is read.
func TestADeclarationBindsThoughItsBlockHasLeftTheBranchUnread(t *testing.T) {
	s := newScript(t, 2)
	s.run("see A1", "declare B1 A1", "head A0", "post B1", "reorg S0", "head B0")
	s.same("whether B1 is on the branch", s.state.Chain(1).Has(s.block("B1").ref()), false)
	if s.run("head B1", "digest B1"); !s.state.Chain(1).IsInvalid(s.block("B1").ref()) {
		t.Errorf("B1 stands: %q", describeChains(s.state))
	}
}

// None that was acknowledged gives way to a later one, so one that finds no room is not acknowledged.
func TestDeclarationsOfBlocksThatNeverComeTakeBoundedRoom(t *testing.T) {
	s := newScript(t, 2)
	s.run("see A1")
	madeUp := func(k int, number uint64) *safety.Declaration {
		d := s.declaration("B1", "A1")
		d.Block.Number, d.Block.Hash[31] = number, byte(1+k)
		return d
	}
	s.same("the record for a height that is never final", madeUp(0, 1<<40).Ahead(s.state), (*safety.Digest)(nil))
	state, sizes := s.state, map[int]int{}
	for k := range 100 {
		record := madeUp(k, 1).Ahead(s.state) // It was made while there was room.
		if next, err := state.Apply(record); err == nil {
			state = next
		}
		sizes[k] = len(state.Checkpoint())
	}
	s.same("the size of a checkpoint", sizes[99], sizes[63])
	for k := range 100 {
		s.same("whether it is settled", madeUp(k, 1).Settled(state), k < 64)
	}
	s.same("the record for one more", madeUp(0, 2).Ahead(state), (*safety.Digest)(nil))

	s.run("hold head head B1", "deliver head", "hold digest digest B1", "deliver digest", "hold final post-final B1")
	state = mustApply(t, state, s.held["head"].record, s.held["digest"].record, s.held["final"].record)
	if d := madeUp(0, 2); !d.Settled(mustApply(t, state, d.Ahead(state))) {
		t.Error("there is no room, though that height is final")
	}
}

func TestABlockIsOvertakenOnceItsDeclaredSourceArrivesOnAnInvalidOne(t *testing.T) {
	s := newScript(t, 2)
	s.run("see A1")
	s.run("void A1")
	s.run("head B1")
	s.block("B1").nextNotice = 1
	s.run("declare B1 A2")
	s.run("head A2")
	if s.state.Chain(1).IsLive(s.block("B1").ref()) {
		t.Error("B1 is still live")
	}
}
