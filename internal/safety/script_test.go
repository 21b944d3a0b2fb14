package safety_test

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/cockroachdb/datadriven"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/safety"
	"github.com/meridian-network/belay/message"
)

// TestScripts runs the stories in testdata, whose README gives their language.
// The model checks each step too. Regenerate their output with -rewrite.
func TestScripts(t *testing.T) {
	datadriven.Walk(t, "testdata/scripts", func(t *testing.T, path string) {
		var s *script
		datadriven.RunTest(t, path, func(t *testing.T, d *datadriven.TestData) string {
			words := []string{d.Cmd}
			for _, arg := range d.CmdArgs {
				words = append(words, arg.String())
			}
			if d.Cmd != "chains" {
				s.t = t
				return s.run(strings.Join(words, " "))
			}
			s = newScript(t, len(d.CmdArgs))
			for line := range strings.Lines(d.Input) {
				s.run("block " + line)
			}
			return ""
		})
	})
}

type script struct {
	*harness
	out                   strings.Builder
	settlement, finalized *block
	// held has observations to deliver later. While holding names one, none is delivered.
	held    map[string]observation
	holding string
	backup  backup
}

func newScript(t reporter, chains int) *script {
	h := newHarness(t, chains)
	return &script{harness: h, settlement: h.model.settlement, finalized: h.model.finalized, held: map[string]observation{}}
}

// run returns what some commands print, and then each chain that they changed.
func (s *script) run(lines ...string) string {
	s.out.Reset()
	before := describeChains(s.state)
	for _, line := range lines {
		s.do(strings.Fields(line))
	}
	for _, line := range describeChains(s.state) {
		if !slices.Contains(before, line) {
			s.printf("%s\n", line)
		}
	}
	s.restart()
	return s.out.String()
}

func (s *script) printf(format string, args ...any) { fmt.Fprintf(&s.out, format, args...) }

func (s *script) do(words []string) {
	each := func(do func(*block)) func([]string) {
		return func(names []string) {
			for _, name := range names {
				do(s.block(name))
			}
		}
	}
	head := each(func(b *block) { s.follow(b, s.sendIfNews) })
	command := map[string]func(args []string){
		"block":      s.define,
		"head":       head,
		"see":        func(names []string) { head(names); s.digestAll() },
		"digest":     each(s.digestOne),
		"post":       s.post,
		"post-final": func(args []string) { s.addBatches(args); s.finalized = s.settlement; s.showSettlement(0) },
		"reorg":      func(args []string) { s.settlement = s.block(args[0]); s.post(args[1:]) },
		"reorg-omit": func(args []string) { s.settlement = s.block(args[0]); s.do(append([]string{"omit"}, args[1:]...)) },
		"finalize":   each(func(b *block) { s.finalized = b; s.send(s.observeSettlement(s.settlement, b)) }),
		"lagging":    each(func(b *block) { s.send(s.observeSettlement(b, b)) }),
		"unfinalize": s.contradictFinality,
		"hold":       func(args []string) { s.holding = args[0]; s.do(args[1:]); s.holding = "" },
		"deliver":    func(args []string) { s.send(s.held[args[0]]) },
		"add-chain":  each(func(anchor *block) { s.send(s.observeNewChain(anchor)) }),
		"bare-head":  each(func(b *block) { s.send(s.observeHead(b)) }),
		"displace":   func(args []string) { s.send(s.observeConflict(chainNamed(args[0]))) },
		"misplaced":  each(func(b *block) { b.misplaced = true; s.send(s.observeMisplaced(b)) }),
		"declare":    s.declare,
		"omit":       func(args []string) { s.addBatches(args); s.showSettlement(1 << chainNamed(args[0])) },
		"read":       func(args []string) { s.send(s.observePosting(chainNamed(args[0]))) },
		"announce":   s.announce,
		"unsent":     s.unsent,
		"doubt":      s.doubt,
		"unposted":   s.unposted,
		"abandon":    s.abandon,
		"readmit":    func(args []string) { s.send(s.observeReadmit(chainNamed(args[0]))) },
		"void":       each(func(b *block) { s.send(s.observeVoid(b)) }),
		"backup":     func([]string) { s.backup = backup{s.state, s.model.clone()} },
		"restore":    s.restore,
		"rivals":     s.rivals,
		"orders":     s.orders,
		"confirm":    func([]string) { s.send(s.observeConfirmation()) },
		"settlement": func([]string) { s.showSettlement(0) },
		"halt":       s.halt,
		"resume":     func(args []string) { s.sendHalting(&safety.Resume{Halt: s.number(args[0])}) },
		"explain":    each(func(b *block) { s.printf("%s\n", describeReport(s.compareBlock(b))) }),
		"exposure":   each(s.exposure),
		"record":     s.record,
		"vouch":      s.vouch,
		"age":        s.age,

		"hashed-once":  each(func(b *block) { s.send(s.observeHashedOnce(b)) }),
		"hashed-twice": each(func(b *block) { s.send(s.observeHashedTwice(b)) }),
	}[words[0]]
	if command == nil {
		s.t.Fatalf("no command %q", words[0])
	}
	command(words[1:])
}

func (s *script) number(text string) uint64 {
	n, err := strconv.ParseUint(text, 10, 64)
	if err != nil {
		s.t.Fatalf("%v", err)
	}
	return n
}

// block returns the block with a name, building it if need be. Its parent is the
// block below with as many primes, or else with fewer. Its timestamp is its number.
func (s *script) block(name string) *block {
	if b := s.byName[name]; b != nil {
		return b
	}
	plain := strings.TrimRight(name, "'")
	number := s.number(plain[1:])
	if number == 0 {
		return s.build(int(name[0]-'A'), nil, 0)
	}
	parent := fmt.Sprintf("%c%d%s", name[0], number-1, name[len(plain):])
	for s.byName[parent] == nil && strings.HasSuffix(parent, "'") {
		parent = parent[:len(parent)-1]
	}
	b := s.build(int(name[0]-'A'), s.block(parent), number)
	delete(s.byName, b.name)
	b.name, b.logs, s.byName[name] = name, []*consumed{nil}, b
	return b
}

// define gives a block its logs, as in "A2 emit B1.0 forged:B1.0", or options.
func (s *script) define(words []string) {
	b := s.block(words[0])
	b.logs = nil
	for _, word := range words[1:] {
		option, value, _ := strings.Cut(word, "=")
		switch option {
		case "at":
			b.time = s.number(value)
		case "reemits":
			b.original = s.block(value)
		case "emit":
			b.logs = append(b.logs, nil)
		default:
			word, forged := strings.CutPrefix(word, "forged:")
			from, log, _ := strings.Cut(word, ".")
			b.logs = append(b.logs, &consumed{from: s.block(from), log: int(s.number(log)), forged: forged})
		}
	}
	if b.logs == nil {
		b.logs = []*consumed{nil}
	}
}

func chainNamed(name string) int { return int(name[0] - 'A') }

func (s *script) send(o observation) (applied bool) {
	if s.holding != "" {
		s.held[s.holding] = o
		return false
	}
	notices, err := s.deliver(o)
	s.printf("%s", describeNotices(notices))
	for _, refusal := range []error{safety.ErrStale, safety.ErrNoNews, safety.ErrInvalidRecord} {
		if errors.Is(err, refusal) {
			s.printf("refused: %v\n", refusal)
		}
	}
	return err == nil
}

// sendIfNews leaves out a record that would change nothing, as a validator does.
func (s *script) sendIfNews(o observation) (applied bool) {
	if _, err := s.state.Apply(o.record); errors.Is(err, safety.ErrNoNews) && s.holding == "" {
		_, _ = s.deliver(o) // The model must agree.
		return false
	}
	return s.send(o)
}

func (s *script) rivals([]string) {
	for i := range s.model.chains {
		if rivals := s.state.Rivals(i); rivals != nil {
			s.printf("the operator is asked whether %s or %s fell\n", nameOf(rivals[0].Hash), nameOf(rivals[1].Hash))
		}
	}
}

func skipNone(*consumed) bool { return false }

func (s *script) digestOne(b *block) { s.send(s.observeLogs(b, skipNone)) }

// digestAll digests live blocks for as long as that brings news.
func (s *script) digestAll() {
	for before := (*safety.State)(nil); before != s.state; {
		before = s.state
		for _, c := range s.model.chains {
			for _, b := range c.top.path()[1:] {
				if s.model.readable(b) {
					notices, _ := s.deliver(s.observeLogs(b, skipNone))
					s.printf("%s", describeNotices(notices))
				}
			}
		}
	}
}

func (s *script) post(batches []string) {
	s.addBatches(batches)
	s.showSettlement(0)
}

// addBatches adds a settlement block with batches such as A1..A3.
func (s *script) addBatches(batches []string) {
	s.settlement = s.build(settlementChain, s.settlement, 0)
	for _, batch := range batches {
		ends := strings.Split(batch, "..")
		first, last := s.block(ends[0]), s.block(ends[len(ends)-1])
		s.settlement.batches = append(s.settlement.batches, last.path()[first.number:])
	}
	s.printf("in %s\n", s.settlement)
}

func (s *script) showSettlement(omitted uint64) {
	s.send(s.observePartOfSettlement(s.settlement, s.settlement.number, s.finalized, omitted))
}

// declare takes a block, and then the sources that its sequencer names.
func (s *script) declare(names []string) {
	var blocks []*block
	for _, name := range names {
		if number, given := strings.CutPrefix(name, "next-notice="); given {
			blocks[0].nextNotice = s.number(number)
		} else {
			blocks = append(blocks, s.block(name))
		}
	}
	if o, ok := s.observeAhead(blocks[0], blocks[1:]...); ok && !s.model.live(blocks[0]) {
		s.send(o)
	} else if o, ok := s.observeDeclaration(blocks[0], blocks[1:]...); ok {
		s.send(o)
	}
}

func (s *script) abandon(args []string) {
	s.send(s.observeSilence(chainNamed(args[0]), slices.Contains(args, "force"), slices.Contains(args, "retire")))
}

// restore goes back to the last backup, if there is one.
func (s *script) restore(args []string) {
	if s.backup.state != nil {
		s.state, s.restarted, *s.model = s.backup.state, nil, *s.backup.model.clone()
	}
	s.send(s.observeRestore(slices.Contains(args, "sole")))
}

// orders prints what each chain would be told to do.
func (s *script) orders([]string) {
	for i := range s.model.chains {
		if order := s.state.Order(i); order != nil {
			s.printf("%c is told to rebuild on %s\n", 'A'+i, nameOf(order.RebuildOn.Hash))
		}
	}
}

// announce takes the blocks that a sequencer has dropped, such as A2..A4.
func (s *script) announce(args []string) {
	ends := strings.Split(args[0], "..")
	s.send(s.observeRewind(s.block(ends[0]), s.block(ends[len(ends)-1])))
}

// doubt takes the same, and has the announcement wait.
func (s *script) doubt(args []string) {
	ends := strings.Split(args[0], "..")
	s.send(s.observeAnnouncement(dropped{first: s.block(ends[0]), last: s.block(ends[len(ends)-1])}))
}

// unsent takes the same, with the sequencer's word that its batcher never had them.
func (s *script) unsent(args []string) {
	ends := strings.Split(args[0], "..")
	s.send(s.observeUnsent(dropped{first: s.block(ends[0]), last: s.block(ends[len(ends)-1])}))
}

// unposted invalidates the blocks of a chain's oldest announcement that waits, or else those that have lost their batch.
func (s *script) unposted(args []string) {
	if chain := chainNamed(args[0]); len(s.model.chains[chain].waiting) > 0 {
		s.send(s.observeUnposted(s.model.chains[chain].waiting[0]))
	} else {
		s.send(s.observeLostBatch(s.model.lostItsBatch(chain)))
	}
}

func (s *script) contradictFinality([]string) {
	_, finalized, revision := s.state.SettlementHeads()
	s.sendHalting(&safety.Settlement{Revision: revision, Base: api.Block{Number: finalized.Number}})
}

// halt takes a key, and perhaps a chain, and how many halts its proposer knew of.
func (s *script) halt(args []string) {
	halt := &safety.Halt{Key: args[0], Act: safety.Act{Reason: args[0]}}
	for _, arg := range args[1:] {
		if after, given := strings.CutPrefix(arg, "after="); given {
			halt.After = s.number(after)
		} else {
			halt.ChainID = idOf(chainNamed(arg))
		}
	}
	s.sendHalting(halt)
}

// sendHalting sends a record of which the model knows nothing, and prints the halts.
func (s *script) sendHalting(record safety.Record) {
	if err := s.apply(record); err != nil {
		s.printf("refused: %v\n", err)
	}
	for _, halt := range s.state.HaltsInForce() {
		s.printf("halt %d in force: %s\n", halt.Number, halt.Reason)
	}
	var stopped []string
	for from := range s.model.chains {
		for to := range s.model.chains {
			if from != to && s.state.Halted(idOf(from), idOf(to)) {
				stopped = append(stopped, fmt.Sprintf("%c->%c", 'A'+from, 'A'+to))
			}
		}
		if s.state.Halted(idOf(from), message.ChainID{}) {
			stopped = append(stopped, fmt.Sprintf("%c->?", 'A'+from))
		}
	}
	s.printf("stopped: %v\n", stopped)
}

func (s *script) exposure(b *block) {
	if falls, ok := s.compareExposure(b); ok {
		s.printf("if %s rolled back:\n%s", b, describeFalls(falls))
	} else {
		s.printf("%s cannot roll back\n", b)
	}
}

// vouch takes the chains that are silent, whose posted blocks settlement still shows, and those whose blocks are all old.
func (s *script) vouch(args []string) {
	observed := make([]safety.Observation, len(s.model.chains))
	for i := range observed {
		c := s.state.Chain(i)
		observed[i].Through = c.Top()
		if slices.Contains(args, "silent="+letterOf(c.ID())) {
			observed[i].Through = c.Posted()
		}
		if slices.Contains(args, "old="+letterOf(c.ID())) {
			observed[i].Young = c.Top() + 1
		}
	}
	var names []string
	for i, height := range s.compareVouch(observed) {
		names = append(names, nameOf(s.state.Chain(i).At(height).Hash))
	}
	s.printf("vouches up to %v\n", names)
}
