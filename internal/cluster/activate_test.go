package cluster

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/ethereum/go-ethereum/rlp"

	"github.com/meridian-network/belay/internal/raftlog"
	"github.com/meridian-network/belay/internal/safety"
)

func TestRulesAreActivatedOnlyOnceEveryMemberHasSupportedThemForAWhile(t *testing.T) {
	older, newer := beat{Rules: safety.LatestRules - 1}, beat{Rules: safety.LatestRules + 1}
	for name, c := range map[string]struct {
		heard map[string]beat
		want  safety.Rules
	}{
		"all are upgraded":    {map[string]beat{"voter": newer, "reader": newer}, safety.LatestRules},
		"a voter is not":      {map[string]beat{"voter": older, "reader": newer}, older.Rules},
		"a reader is not":     {map[string]beat{"voter": newer, "reader": older}, older.Rules},
		"a voter is stopped":  {map[string]beat{"reader": newer}, 0},
		"a reader is stopped": {map[string]beat{"voter": newer}, safety.LatestRules},
	} {
		synctest.Test(t, func(t *testing.T) {
			p, s := newHealth("self"), new(support)
			p.Members = func() []raftlog.Member {
				return []raftlog.Member{{Name: "self", Voter: true}, {Name: "voter", Voter: true}, {Name: "reader"}}
			}
			p.hear(c.heard)
			now, rules := time.Now(), p.supportedByAll()
			if early, got := s.observe(rules, now), s.observe(rules, now.Add(supportedFor)); early != 0 || got != c.want {
				t.Errorf("%s: it activates rules %d at once, and %d later; want %d later", name, early, got, c.want)
			}
		})
	}
}

func TestAHeartbeatWithAnAddedFieldShowsThatItsSenderIsAlive(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, reply := newHealth("self"), newHealth("newer").beat()
		p.links.Store(&[]*peerLink{newPeerLink(p, raftlog.Member{Name: "newer"})})
		reply.Reply = true
		var fields []rlp.RawValue
		_ = rlp.DecodeBytes(reply.encode(), &fields)
		for range 20 { // Some stand for the optional fields that were left out.
			fields = append(fields, rlp.EmptyString)
		}
		longer, _ := rlp.EncodeToBytes(fields)
		p.receive("newer", longer)
		if heard := p.link("newer").heard.Load(); !heard.alive() || heard.Rules != safety.LatestRules {
			t.Errorf("it has heard %+v", heard)
		}
	})
}

func TestABarrierMessageWithAnAddedFieldIsRead(t *testing.T) {
	want := BarrierMessage{Reply: true, ID: 1, Voter: 2, Index: 3}
	if got, ok := decodeBarrierMessage(append(want.encode(), 9)); !ok || got != want {
		t.Errorf("got %+v, %t", got, ok)
	}
}
