package transfers

import (
	"bytes"
	"errors"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/base/format"
	"github.com/meridian-network/belay/internal/ethrpc"
	"github.com/meridian-network/belay/message"
)

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func openStore(t testing.TB, dir string, budgetBytes int64) *store {
	s := newStore(dir, budgetBytes)
	if err := s.open(); !errors.Is(err, errDamaged) {
		must(t, err)
	}
	t.Cleanup(func() { must(t, s.each((*series).close)) })
	return s
}

// traffic makes blocks in which every third log consumes a message: mostly of the last few blocks, and else older.
type traffic struct {
	*rand.Rand
	chains int
}

func newTraffic(chains int) traffic { return traffic{rand.New(rand.NewPCG(1, 2)), chains} }

func (r traffic) hash() (hash common.Hash) {
	for k := range hash {
		hash[k] = byte(r.Uint32())
	}
	return hash
}

func (r traffic) logs(number uint64, count int) *ethrpc.Logs {
	logs, place := &ethrpc.Logs{Hashes: make([]common.Hash, count)}, uint32(0)
	for index := range count {
		place += r.Uint32N(3)
		logs.Emitters = append(logs.Emitters, place)
		if age := r.Uint64N(3); index%3 == 0 {
			if r.IntN(10) == 0 {
				age = r.Uint64N(300)
			}
			chain := message.ChainIDFromUint64(r.Uint64N(uint64(r.chains)))
			at := message.Position{ChainID: chain, BlockNumber: 1000 + number - age, LogIndex: r.Uint32N(50)}
			claim := message.Claim{Position: at, Checksum: r.hash()}
			logs.Consumed = append(logs.Consumed, ethrpc.Consumed{LogIndex: uint32(index), Claim: claim})
		}
	}
	return logs
}

func blockAt(chain int, number uint64) api.ChainBlock {
	hash := common.BytesToHash([]byte(numberKey(number + 1)))
	return api.ChainBlock{ChainID: message.ChainIDFromUint64(uint64(chain)), Block: api.Block{Number: number, Hash: hash}}
}

func (s *store) consumersOf(claim message.Claim) map[Delivery]bool {
	q, found := newSearch([]message.Claim{claim}), map[Delivery]bool{}
	s.eachConsumer(q.source, func(b api.ChainBlock, c consumed) error {
		return c.find(q, func(_ int, place uint32) { found[Delivery{ChainBlock: b, Place: place}] = true })
	})
	return found
}

// fill records some blocks, and returns what a search for each message must find.
func (s *store) fill(t *testing.T, chains, blocks, logsEach int) map[message.Claim]map[Delivery]bool {
	r, want := newTraffic(chains), map[message.Claim]map[Delivery]bool{}
	popular := r.logs(0, 1).Consumed[0].Claim
	want[popular] = map[Delivery]bool{}
	for number := range uint64(blocks) {
		b, logs := blockAt(int(number%3), number), r.logs(number, logsEach)
		logs.Consumed[0].Claim = popular
		for _, m := range logs.Consumed {
			if want[m.Claim] == nil {
				want[m.Claim] = map[Delivery]bool{}
			}
			want[m.Claim][Delivery{ChainBlock: b, Place: logs.Emitters[m.LogIndex]}] = true
		}
		if s.putDeliveries(&deliveries{b, Link{Time: 10 * number}, consumedOf(logs)}); number%8 == 0 {
			must(t, s.deliveries.flush())
		}
	}
	return want
}

func TestEachDeliveryIsFoundAndNoOther(t *testing.T) {
	for name, shape := range map[string][3]int{"usual": {4, 30, 60}, "too wide to index": {1 << 30, 1, 3*maxIndexedRanges + 90}} {
		t.Run(name, func(t *testing.T) {
			dir := t.TempDir()
			s := openStore(t, dir, 16<<20)
			want := s.fill(t, shape[0], shape[1], shape[2])
			for range 2 {
				for claim, deliveries := range want {
					if got := s.consumersOf(claim); !maps.Equal(got, deliveries) {
						t.Fatalf("%+v has the deliveries %v, and not %v", claim, got, deliveries)
					}
					if claim.Checksum[1]++; len(s.consumersOf(claim)) > 0 {
						t.Fatalf("another message in the place of %+v has deliveries", claim)
					}
				}
				must(t, errors.Join(s.each((*series).flush), s.each((*series).close)))
				s = openStore(t, dir, 16<<20)
			}
		})
	}
}

func TestTheDiskIsBoundedAndTrafficPushesNoUndoneBlockOut(t *testing.T) {
	const budget, blocks = 8 << 20, 40
	s, r := openStore(t, t.TempDir(), budget), newTraffic(4)
	undone, logs := r.hash(), r.logs(0, 30_000)
	s.putUndone(blockAt(1, 0), &Contents{Hashes: undone[:]}, Fate{Notice: 7})
	for number := range uint64(blocks) {
		s.putDeliveries(&deliveries{blockAt(0, number), Link{Time: number}, consumedOf(logs)})
		s.putContents(blockAt(0, number), &Contents{Hashes: make([]byte, 128<<10)})
		must(t, s.each((*series).flush))
		total := int64(0)
		entries, _ := os.ReadDir(s.dir)
		for _, entry := range entries {
			info, _ := entry.Info()
			total += info.Size()
		}
		if total > budget {
			t.Fatalf("after %d blocks the record takes %d bytes", number, total)
		}
	}
	oldest, newest := blockAt(0, 0), blockAt(0, blocks-1)
	if s.link(oldest) != nil || s.hasContents(oldest) || s.link(newest) == nil || !s.hasContents(newest) {
		t.Error("the oldest block is kept, or the newest is not")
	}
	if s.deliveries.losses.Load() == 0 || s.reachesBelow(oldest.ChainID, 2) {
		t.Error("the loss of the oldest blocks is not known")
	}
	if got := s.undoneThatMayHold(blockAt(1, 0).ChainID, undone); !slices.Equal(got, []api.ChainBlock{blockAt(1, 0)}) {
		t.Errorf("the undone transaction is in %v", got)
	}
}

// Whichever page is spoiled, a search is right or the loss is counted, which makes the answer incomplete.
func TestDamageIsNoticed(t *testing.T) {
	s := openStore(t, t.TempDir(), 16<<20)
	want := s.fill(t, 2, 9, 60)
	must(t, s.each((*series).close))
	path := s.deliveries.list()[0].path
	sound, err := os.ReadFile(path)
	must(t, err)
	size, noticed := os.Getpagesize(), 0
	for page := 2; page < len(sound)/size; page++ {
		dir, spoiled := t.TempDir(), bytes.Clone(sound)
		copy(spoiled[page*size:], bytes.Repeat([]byte{0x5a}, size))
		must(t, os.WriteFile(filepath.Join(dir, filepath.Base(path)), spoiled, 0o600))
		s := openStore(t, dir, 16<<20)
		for claim, deliveries := range want {
			if got := s.consumersOf(claim); len(s.deliveries.list()) == 0 {
				noticed++
				break
			} else if !maps.Equal(got, deliveries) {
				t.Fatalf("with page %d spoiled, %+v has the deliveries %v", page, claim, got)
			}
		}
	}
	if noticed == 0 {
		t.Error("no damage was met")
	}
}

func TestMemoryIsBoundedWhileNothingCanBeWritten(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "transfers")
	must(t, os.WriteFile(dir, nil, 0o600))
	s := openStore(t, dir, 1<<30)
	for number := range uint64(2 * maxUnwrittenBytes >> 20) {
		s.putContents(blockAt(0, number), &Contents{Hashes: make([]byte, 1<<20)})
	}
	if s.blocks.flush() == nil || s.blocks.unwrittenBytes > maxUnwrittenBytes+1<<20 {
		t.Fatalf("the flush did not fail, or %d bytes wait", s.blocks.unwrittenBytes)
	}
	must(t, errors.Join(os.Remove(dir), s.blocks.flush()))
	if !s.blocks.hasRoom() || !s.hasContents(blockAt(0, 0)) {
		t.Error("what had waited was not written")
	}
}

func TestAReceiptIsMadeFromTheOutline(t *testing.T) {
	r, b := newTraffic(4), blockAt(2, 9)
	logs := r.logs(9, 300)
	logs.Emitters[299] += 1000
	want, consumed := map[int][]ethrpc.ReceiptLog{}, logs.Consumed
	for index, place := range logs.Emitters {
		payload := ethrpc.Payload{Origin: common.Address{byte(index)}, Hash: r.hash()}
		at := message.Position{ChainID: b.ChainID, BlockNumber: 9, Timestamp: 18, LogIndex: uint32(index)}
		if index%3 == 0 {
			at, consumed = consumed[0].Position, consumed[1:]
		}
		m := message.Message{Identifier: message.Identifier{Origin: payload.Origin, Position: at}, PayloadHash: payload.Hash}
		logs.Payloads = append(logs.Payloads, payload)
		want[int(place)] = append(want[int(place)], ethrpc.ReceiptLog{Index: uint32(index), Message: m, Consumes: index%3 == 0})
	}
	s := openStore(t, t.TempDir(), 16<<20)
	hashes := make([]common.Hash, logs.Emitters[299]+1)
	hashes[logs.Emitters[299]] = r.hash()
	s.putContents(b, newContents(ethrpc.Header{Time: 18}, hashes, outlineOf(logs)))
	contents := s.contents(b)
	if last, _ := contents.Emitter(299); !slices.Equal(contents.Transactions(), hashes) || last != hashes[len(hashes)-1] {
		t.Fatal("the transactions' hashes have changed")
	}
	for place := range int(logs.Emitters[299]) + 2 {
		if got, whole := contents.Receipt(b.ChainID, 9, place, 0); !whole || !slices.Equal(got.Logs, want[place]) {
			t.Fatalf("transaction %d has %+v, and not %+v", place, got, want[place])
		}
	}
}

func TestARationHoldsWhateverIsOffered(t *testing.T) {
	const seconds = 600
	for _, cost := range []int{3000, 77_000, 1_000_000} {
		r, began, spent := newRations(), time.Now(), 0
		for now := began; now.Sub(began) < seconds*time.Second; now = now.Add(pace) {
			for ; r.mayRead(now, true); spent += cost {
				r.payForRead(now, true, cost)
			}
			if !r.mayRead(now, false) {
				t.Fatal("large blocks have spent the ration of small ones")
			}
		}
		if earned := seconds * largePerSecond; spent < earned || spent > earned+3*largePerSecond+cost {
			t.Errorf("blocks of %d got %d transactions read, having earned %d", cost, spent, earned)
		}
	}
}

func TestALaterFormatIsRefused(t *testing.T) {
	dir := t.TempDir()
	must(t, errors.Join(CheckFormat(dir), os.WriteFile(filepath.Join(dir, "version-2"), nil, 0o600)))
	if err := CheckFormat(dir); !errors.Is(err, format.ErrLater) {
		t.Errorf("got %v", err)
	}
}

func TestSparesTakeOnlyTheRoomThatUndoneBlocksLeave(t *testing.T) {
	const budgetBytes, blocks = 16 << 20, 20
	s, contents := openStore(t, t.TempDir(), budgetBytes), &Contents{Hashes: make([]byte, 64<<10)}
	for number := range uint64(4 * blocks) {
		s.putSpare(blockAt(1, number), contents)
		must(t, s.each((*series).flush))
	}
	for number := range uint64(blocks) {
		s.putUndone(blockAt(0, number), contents, Fate{})
		must(t, s.each((*series).flush))
		if taken := s.undone.diskBytes() + s.spares.diskBytes(); taken > budgetBytes/4 {
			t.Fatalf("together they take %d bytes", taken)
		}
	}
	if !s.hasUndone(blockAt(0, 0)) || s.contents(blockAt(1, 4*blocks-1)) == nil {
		t.Error("an undone block is gone, or the newest spare")
	}
}
