package check

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/match"
	"github.com/meridian-network/belay/message"
)

func TestARecordKeepsAllOfItsCheck(t *testing.T) {
	if n := reflect.TypeFor[Question]().NumField() + reflect.TypeFor[api.Answer]().NumField(); n != 14 {
		t.Fatalf("a question and an answer have %d fields: put any new one in the record, and in this test", n)
	}
	random := rand.New(rand.NewPCG(1, 2))
	number, flag := func() uint64 { return random.Uint64() >> random.IntN(65) }, func() bool { return random.IntN(2) == 0 }
	bytes := func() (some [32]byte) {
		for k := random.IntN(33); k < len(some); k++ {
			some[k] = byte(random.IntN(3) * random.IntN(128))
		}
		return some
	}
	var all reasons
	var want, got Batch
	for range 2000 {
		q := Question{
			ID: number(), Wait: time.Duration(number()), MinLevel: api.Levels[random.IntN(4)], Posted: flag(), Unbound: flag(),
			GiveBack:  GiveBack(random.IntN(3)),
			Executing: api.Executing{ChainID: bytes(), Timestamp: hexutil.Uint64(number()), Timeout: hexutil.Uint64(number())},
		}
		hits := make([]match.Hit, random.IntN(4))
		for k := range hits {
			at := message.Position{ChainID: bytes(), BlockNumber: number(), Timestamp: number(), LogIndex: uint32(number())}
			q.Claims, hits[k].Block.Hash = append(q.Claims, message.Claim{Position: at, Checksum: bytes()}), bytes()
			hits[k].Found = flag()
			want.foundIn = append(want.foundIn, map[bool]common.Hash{true: hits[k].Block.Hash}[hits[k].Found])
		}
		w := wait{until: time.Duration(number()), sure: flag()}
		if flag() {
			w.last = retry([]api.Reason{api.ReasonHalted, api.ReasonTooYoung, api.ReasonNotSeen}[random.IntN(3)])
			w.last.HaltedAltogether, w.last.OldEnoughAt = flag(), number()
		}
		want.Questions, want.waits = append(want.Questions, q), append(want.waits, w)
		all.decode(all.encode(nil, &q, hits, &w), &got)
	}
	for k, q := range got.Questions {
		if q.Claims = append([]message.Claim(nil), q.Claims...); !reflect.DeepEqual(q, want.Questions[k]) {
			t.Fatalf("%+v came back as %+v", want.Questions[k], q)
		}
	}
	if !slices.Equal(got.waits, want.waits) || !slices.Equal(got.foundIn, want.foundIn) {
		t.Error("a wait, or where a log was found, came back changed")
	}
}

func TestEachWaitEndsOnceAndOnTimeHoweverItsPageIsShared(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	q, events := openQueue(nil, nil), []*Event{new(Event), new(Event), new(Event)}
	until, now := map[uint64]time.Duration{}, time.Duration(0)
	for id := uint64(0); id < 20_000 || len(until) > 0; id++ {
		if growing := id < 20_000 && id/2000%2 == 0; growing {
			until[id] = now + time.Duration(random.IntN(60_000))*time.Microsecond
			question := Question{ID: id, Claims: make([]message.Claim, 1<<random.IntN(8)>>5)}
			q.park(&question, nil, &wait{until: until[id], last: notSeen}, events[random.IntN(3)], true)
		}
		for now += 40 * time.Microsecond; q.expiring.next() <= now; {
			q.expireIn(q.expiring[0], now)
		}
		for _, r := range q.results {
			if at, open := until[r.ID]; !open || at > now || now-at > expirySlack+40*time.Microsecond || r.Answer != notSeen {
				t.Fatalf("at %v, a wait until %v ends with %+v", now, at, r)
			}
			delete(until, r.ID)
		}
		q.DropResults()
	}
	if q.bytes != 0 || q.holding != 0 || len(q.groups)+len(q.expiring) > 0 || slices.ContainsFunc(events, (*Event).Awaited) {
		t.Errorf("it still has %d bytes, and %d checks", q.bytes, q.holding)
	}
}
