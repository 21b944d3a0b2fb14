package history

import (
	"math"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"sync"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/message"
)

func samples() []Record {
	block, id := api.Block{Number: 7, Hash: common.Hash{1}}, message.ChainIDFromUint64(9)
	odd := Message{NoChain, math.MaxUint64, math.MaxUint64, math.MaxUint32, math.MaxUint32}
	return []Record{
		&Run{Name: "run", Start: 1, Chains: []Chain{{id, Second, Nodes{[]string{"a", "b"}, "a", 2}, true, block}}, Validators: []Validator{{"reader-0", false}}},
		&End{2}, &Event{Do: "kill", Sides: [][]string{{"a"}, {"b"}}}, &Halt{1, 2, 3, NoChain, &Route{1, NoChain}}, &SetRoute{1, 2, Route{0, 3}, api.CrossSafe, new(uint64(12))}, &Resume{1, 2, 3},
		&Usage{1, "node", 1.5, 2}, &Offered{1, 2, 3}, &Head{1, 2, block, Obey}, &Told{1, 2, 3}, &Seal{1, 2, block.Hash, 3},
		&Intake{At: 1, Node: "validator-0", LinkBytes: 2, ReceiptBytes: 3, Logs: 4, NeededLogs: 5},
		&View{1, "chain-1-replica-0", block}, &MadeUp{Chain: 1, Logs: []Tag{5}},
		&Announce{1, 2, 3, block, block, true, api.AnnounceReply{Outcome: api.OutcomePosted}},
		&Pushing{1, 2, "chain-1", 0.5, map[Time]float64{7: 0.25}}, &Safe{1, "chain-1", block}, &Declare{1, 2, Link{3, block.Hash}, 4, []Link{{5, block.Hash}}},
		&Abandon{1, 2, 3, 4, true, 5, 6}, &Void{1, 2, 3, block, 4},
		&Floor{At: 7, Took: 900},
		&Return{Node: "validator-1", Disk: "empty", Started: 7, Answered: 9},
		&Block{1, 7, block.Hash, common.Hash{2}, 99, []Tag{0, 5}, []Consumed{{4, Message{1, 2, 3, 4, 5}}, {9, odd}}},
		&Settlement{At: 1, Block: block, Batches: []Batch{{1, 2, block.Hash, []common.Hash{{3}}}}},
		&Notices{Received: 1, Notices: []api.Notice{{Number: 1, Cause: api.CauseCycle}}},
		&Status{1, 2, 3, api.Status{
			Notice: 4, Halt: &api.Halt{Number: 1}, Halts: []api.Halt{{Number: 1}},
			Settlement: api.SettlementStatus{ChainID: id, Head: &block, Source: api.Source{Silent: true}},
			Chains:     []api.ChainStatus{{ChainID: id, Heads: api.Heads{CrossSafe: &block}, Rebuild: &api.Rebuild{RebuildOn: block}, Source: api.Source{Silent: true}}},
		}},
		&BlockReport{1, 2, 3, api.BlockReport{Block: block, Standing: api.Live, Level: api.Finalized}},
		&BlockEvents{-1, 2, 3, api.BlocksRequest{MinLevel: api.CrossSafe, After: block}, []api.BlockEvent{{Type: api.Undo, To: block, Notice: 4}}, "no"},
		&Check{Malformed: true, Chain: UnknownChain},
		&Check{Now(), Now(), []Message{odd, {}}, api.CrossSafe, 3, 4, 5, false, true, []Attempt{
			{1, 2, 3, api.Answer{}},
			{1, 2, 3, api.Answer{Verdict: api.Valid, Level: api.Finalized, Notice: 8}},
			{1, 2, 3, api.Answer{Verdict: api.Retry, Reason: "a reason not yet invented"}},
		}},
	}
}

func write(t *testing.T, dir string, fill func(*Writer)) {
	t.Helper()
	w, err := Create(dir, "chain-1")
	if err != nil {
		t.Fatal(err)
	}
	fill(w)
	if err := w.Close(); err != nil {
		t.Fatal(err)
	}
}

func read(dir string, streams ...Stream) (records []Record, _ error) {
	for _, stream := range streams {
		files, err := Find(stream, dir)
		if err != nil {
			return nil, err
		}
		for _, file := range files {
			for r, err := range file.Records() {
				if err != nil {
					return nil, err
				}
				records = append(records, r)
			}
		}
	}
	return records, nil
}

func TestEveryRecordComesBackTheSame(t *testing.T) {
	dir, want := t.TempDir(), samples()
	write(t, dir, func(w *Writer) {
		for _, r := range want {
			w.Write(r)
		}
	})
	got, err := read(dir, Facts, Polls, Checks)
	if err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v, %v; want %+v", got, err, want)
	}
	for k := kindRun; k.blank() != nil; k++ {
		if !slices.ContainsFunc(want, func(r Record) bool { return r.kind() == k }) {
			t.Errorf("no sample of %T", k.blank())
		}
	}
}

func TestTornTailIsDroppedButDamageIsAnError(t *testing.T) {
	dir := t.TempDir()
	write(t, dir, func(w *Writer) { w.Write(&End{1}); w.Write(&End{2}) })
	files, _ := Find(Facts, dir)
	whole, _ := os.ReadFile(files[0].Path)
	for size := range len(whole) {
		_ = os.WriteFile(files[0].Path, whole[:size], 0o644)
		if got, err := read(dir, Facts); err != nil || len(got) != size/(len(whole)/2) {
			t.Errorf("%d of %d bytes: got %d records, %v", size, len(whole), len(got), err)
		}
	}
	whole[headerBytes+3]++
	_ = os.WriteFile(files[0].Path, whole, 0o644)
	if _, err := read(dir, Facts); err == nil {
		t.Error("damage went unnoticed")
	}
}

func TestTheSharesOfAFileHaveEachRecordOnce(t *testing.T) {
	dir, want := t.TempDir(), make([]int, 100)
	write(t, dir, func(w *Writer) {
		for k := range want {
			w.Write(&Offered{Checks: k}) // Each fact is a chunk.
			want[k] = 1
		}
	})
	files, err := Find(Facts, dir)
	if err != nil {
		t.Fatal(err)
	}
	shares, got := files[0].Split(500), make([]int, len(want))
	for _, share := range shares {
		for r, err := range share.Records() {
			if err != nil {
				t.Fatal(err)
			}
			got[r.(*Offered).Checks]++
		}
	}
	if len(shares) < 3 || !reflect.DeepEqual(got, want) {
		t.Errorf("%d shares had each record so many times: %v", len(shares), got)
	}
}

func TestCopiesOfAFileCountOnce(t *testing.T) {
	dir := t.TempDir()
	write(t, filepath.Join(dir, "b"), func(w *Writer) { w.Write(&End{1}) })
	files, _ := Find(Facts, dir)
	_ = os.WriteFile(filepath.Join(dir, filepath.Base(files[0].Path)), nil, 0o644)
	if again, _ := Find(Facts, dir); !slices.Equal(again, files) || files[0].Node != "chain-1" {
		t.Errorf("found %v, want %v", again, files)
	}
}

func TestConcurrentWritersLoseNothing(t *testing.T) {
	const writers, each = 4, 5000
	dir, check := t.TempDir(), &Check{Messages: make([]Message, 20)}
	write(t, dir, func(w *Writer) {
		var group sync.WaitGroup
		for range writers {
			group.Go(func() {
				for range each {
					w.Write(check)
				}
			})
		}
		group.Wait()
	})
	if got, err := read(dir, Checks); err != nil || len(got) != writers*each {
		t.Errorf("got %d records, %v", len(got), err)
	}
}
