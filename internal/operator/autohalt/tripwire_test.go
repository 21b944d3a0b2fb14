package autohalt

import (
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/internal/safety"
	"github.com/meridian-network/belay/message"
)

// story is three chains with a block each second, under a tripwire.
type story struct {
	*testing.T
	*Tripwire
	file   config.AutoHalt
	state  *safety.State
	hashes uint64
	// wall dates the notices, unless it is zero.
	wall time.Time
}

func begin(t *testing.T, limits config.AutoHalt) *story { return beginWith(t, 3, limits) }

func beginWith(t *testing.T, chains uint64, limits config.AutoHalt) *story {
	s := &story{T: t, Tripwire: New(limits), file: limits, state: new(safety.State)}
	network := &safety.Network{Settlement: safety.ChainSpec{ID: message.ChainIDFromUint64(9)}}
	for id := range chains {
		network.Chains = append(network.Chains, safety.ChainSpec{ID: message.ChainIDFromUint64(id + 1), AnchorTime: 1})
	}
	s.apply(network)
	s.pass(10)
	return s
}

func (s *story) apply(record safety.Record) {
	s.Helper()
	if _, falls := record.(*safety.Fall); falls && !s.wall.IsZero() {
		record = &safety.Dated{UnixMilli: uint64(s.wall.UnixMilli()), Record: record}
	}
	after, err := s.state.Apply(record)
	if err != nil {
		s.Fatal(err)
	}
	s.Observe(s.state, after)
	s.state = after
}

// build replaces a chain's last blocks with one, which comes some seconds after its parent.
func (s *story) build(chain int, replaced, seconds uint64) {
	c := s.state.Chain(chain)
	base := c.At(c.Top() - replaced)
	s.hashes++
	header := safety.Header{Hash: common.Hash{byte(s.hashes), byte(s.hashes >> 8)}, Time: base.Time + seconds}
	if replaced > 0 {
		s.apply(&safety.Fall{Chain: uint32(chain), Settlement: s.state.Basis(chain).Settlement, First: c.At(base.Number + 1).Block, Newest: s.state.Newest()})
	}
	s.apply(&safety.Head{Chain: uint32(chain), Revision: s.state.Chain(chain).Revision(), Base: base.Block, Headers: []safety.Header{header}})
}

func (s *story) pass(seconds int) {
	chains := len(s.state.Network().Chains)
	for i := range chains * seconds {
		s.build(i%chains, 0, 1)
	}
}

func (s *story) wantDue(words string) {
	s.Helper()
	if due := s.Due(); (due == nil) != (words == "") || due != nil && !strings.Contains(due.Key+" "+due.Reason, words) {
		s.Fatalf("want %q to be due, got %+v", words, due)
	}
}

func TestOffByDefault(t *testing.T) {
	s := begin(t, config.AutoHalt{})
	s.build(0, 10, 1)
	s.wantDue("")
}

func TestOneIncidentTakesOneResume(t *testing.T) {
	s := begin(t, config.AutoHalt{CascadeBlocks: 3})
	s.build(0, 2, 1)
	s.wantDue("")
	s.build(0, 3, 1)
	s.build(1, 4, 1)
	s.wantDue("auto-halt-notice-2 notice 2 replaces 3 blocks")

	s.apply(&safety.Halt{Key: "an operator's"})
	s.wantDue("notice 2")
	s.apply(&safety.Halt{Key: s.Due().Key})
	s.build(1, 3, 1)
	s.apply(&safety.Resume{Halt: 2})
	s.wantDue("")
	s.build(2, 3, 1)
	s.wantDue("notice 5")

	s.Done(&Trip{})
	s.wantDue("notice 5")
	s.Done(s.Due())
	s.wantDue("")
}

func TestTheRateIsByTheChainsTime(t *testing.T) {
	s := begin(t, config.AutoHalt{Rollbacks: 3, Within: 10 * time.Second})
	for range 5 { // These are applied in an instant, as by a validator that is catching up.
		s.pass(6)
		s.build(0, 1, 1)
	}
	s.wantDue("")
	s.build(2, 0, 1<<30) // One chain's clock cannot hide a rollback.
	s.build(1, 1, 1)
	s.wantDue("notice 6 makes 3 rollbacks within 10s")
}

func TestAFurtherNoticeOfARollbackIsNotAnother(t *testing.T) {
	s := begin(t, config.AutoHalt{})
	s.build(0, 1, 1)
	notices, _ := s.state.Notices(0)
	further := notices[0]
	further.Number, further.Chains = 2, nil
	all := cascades{map[origin]*cascade{}, map[message.ChainID]lastFall{}}
	if !all.add(notices[0]).first || all.add(further).first {
		t.Error("only the first notice of a rollback must count")
	}
}

// drop rolls back a chain's last blocks, and builds none.
func (s *story) drop(chain int, blocks uint64) {
	c := s.state.Chain(chain)
	s.apply(&safety.Fall{
		Chain: uint32(chain), Settlement: s.state.Basis(chain).Settlement, First: c.At(c.Top() + 1 - blocks).Block,
		Newest: s.state.Newest(),
	})
}

func TestARollbackThatIsProvenInStepsCountsOnce(t *testing.T) {
	s := begin(t, config.AutoHalt{Rollbacks: 2, Within: time.Hour})
	s.drop(0, 2)
	s.restart()
	s.build(0, 1, 1)
	s.wantDue("")
	s.build(0, 2, 1)
	s.wantDue("notice 3 makes 2 rollbacks")
}

func TestACascadesNoticesAddUp(t *testing.T) {
	s := begin(t, config.AutoHalt{CascadeBlocks: 3})
	s.build(0, 2, 1)
	s.drop(1, 2)
	s.drop(0, 2)
	s.wantDue("")
	s.restart()
	s.drop(0, 1)
	s.wantDue("notice 4 brings a cascade to 3 blocks")

	s.apply(&safety.Halt{Key: s.Due().Key})
	s.apply(&safety.Resume{Halt: 1})
	s.drop(0, 1)
	s.wantDue("")
}

func TestAHaltIsLackedOnlyInTheStatesBetweenItAndItsNotice(t *testing.T) {
	s := begin(t, config.AutoHalt{CascadeBlocks: 2})
	before := s.state
	s.build(0, 2, 1)
	s.pass(5)
	between := s.state
	s.apply(&safety.Halt{Key: s.Due().Key})
	s.apply(&safety.Resume{Halt: 1})
	for _, state := range []*safety.State{before, between, s.state} {
		if lackedFor, lacks := s.LackedIn(state); lacks != (state == between) || (lacks && lackedFor != 5*time.Second) {
			t.Errorf("at notice %d and halt %d, it is lacked: %v, for %v", state.LatestNotice(), len(state.Halts()), lacks, lackedFor)
		}
	}
}

func TestTheAgreedLimitsTakeThePlaceOfTheFiles(t *testing.T) {
	s := begin(t, config.AutoHalt{CascadeBlocks: 2})
	s.build(0, 1, 1)
	s.apply(&safety.Configure{Settings: safety.Settings{AutoHalt: safety.AutoHalt{Rollbacks: 3, WithinMS: 60_000}}})
	s.build(1, 2, 1)
	s.wantDue("")
	s.restart()
	s.build(2, 1, 1)
	s.wantDue("notice 3 makes 3 rollbacks within 1m")
}
