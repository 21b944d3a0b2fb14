package logcopy

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/meridian-network/belay/internal/base/format"
	"github.com/meridian-network/belay/internal/raftlog"
	"github.com/meridian-network/belay/internal/raftlog/protocol"
	"github.com/meridian-network/belay/test/eventually"
	"github.com/meridian-network/belay/test/s3test"
)

var (
	key        = [32]byte{1}
	checkpoint = bytes.Repeat([]byte("a secret"), 1<<12)
)

// byRecords takes each record for an act.
var byRecords = Judge{
	Holds: func(log, other *raftlog.Copy) bool { return len(log.Records) >= len(other.Records) },
	Reflects: func(log *raftlog.Copy, summary []byte) bool {
		return len(log.Records) >= must(strconv.Atoi(string(summary)))
	},
	Confirmed: func(*raftlog.Copy) bool { return true },
}

// voter is a log in memory, with a writer that the test drives step by step.
type voter struct {
	*Writer
	t       *testing.T
	history protocol.History
	records [][]byte // after the entry 1
}

func newVoter(t *testing.T, server *s3test.Server, restore uint64, histories ...uint64) *voter {
	v := &voter{t: t, history: protocol.History{Name: histories[0], Earlier: histories[1:]}}
	owner := func() *Owner {
		return &Owner{Key: key, Restore: restore, History: histories[0], Summary: fmt.Append(nil, len(v.records))}
	}
	v.Writer = NewWriter(must(Open(&server.Archive, "test", byRecords)), v, owner, slog.New(slog.DiscardHandler))
	t.Cleanup(v.store.Close)
	return v
}

func (v *voter) Whole() *raftlog.Copy {
	whole := v.Tail(1)
	whole.Checkpoint = checkpoint
	return whole
}

func (v *voter) Tail(after uint64) *raftlog.Copy {
	tail := &raftlog.Copy{History: v.history, Term: 1, Index: 1 + uint64(len(v.records))}
	if after > 0 {
		tail.Records = v.records[after-1:]
	}
	return tail
}

func (v *voter) check(err error) {
	if v.t.Helper(); err != nil {
		v.t.Fatal(err)
	}
}

func (v *voter) agrees(count int) *voter {
	for range count {
		v.records = append(v.records, fmt.Append(nil, "a secret ", len(v.records)))
	}
	return v
}

func (v *voter) writesTail() *voter {
	v.check(v.copyNews(v.t.Context()))
	return v
}

func (v *voter) writesWhole() *voter {
	v.check(v.copyWhole(v.t.Context()))
	v.check(v.tidy(v.t.Context()))
	return v
}

// begins writes a history's first objects, as a running writer does.
func (v *voter) begins() *voter { return v.writesTail().writesWhole().writesTail() }

// finds demands that a restore is offered just the logs of some voters.
func (v *voter) finds(want ...*voter) {
	v.t.Helper()
	found, err := v.store.Latest(v.t.Context(), key)
	v.check(err)
	same := func(c Found, w *voter) bool {
		return c.History.Name == w.history.Name && reflect.DeepEqual(c.Contents(), w.Whole().Contents())
	}
	if !slices.EqualFunc(found, want, same) {
		v.t.Fatalf("it finds %v, which are not the %d logs wanted", found, len(want))
	}
}

func fileOf(t *testing.T, server *s3test.Server, suffix string) string {
	files := server.LogCopy()
	k := slices.IndexFunc(files, func(path string) bool { return strings.HasSuffix(path, suffix) })
	if k < 0 {
		t.Fatalf("no file of %v ends in %s", files, suffix)
	}
	return files[k]
}

func TestATailHoldsOnlyNewEntriesAndNoObjectShowsASecret(t *testing.T) {
	server := s3test.Start(t)
	v := newVoter(t, server, 0, 1).agrees(2).begins().agrees(3).writesTail().writesTail()
	v.finds(v)
	if tail := must(os.ReadFile(fileOf(t, server, "/3-6"))); len(tail) > 200 || len(server.LogCopy()) != 3 {
		t.Errorf("the tail has %d bytes, and the files are %v", len(tail), server.LogCopy())
	}
	for _, file := range server.LogCopy() {
		if bytes.Contains(must(os.ReadFile(file)), []byte("a secret")) {
			t.Errorf("%s is not encrypted", file)
		}
	}
	if found, err := v.store.Latest(t.Context(), [32]byte{2}); len(found) > 0 || err != nil {
		t.Errorf("another cluster of that name finds %v and %v", found, err)
	}
}

func TestOneVotersObjectsStandInForAnothersThatAreDamaged(t *testing.T) {
	server := s3test.Start(t)
	v := newVoter(t, server, 0, 1).begins().agrees(2).writesTail().agrees(2).writesTail().agrees(2).writesTail()
	newVoter(t, server, 0, 1).agrees(1).begins().agrees(4).writesTail()
	swapped := must(os.ReadFile(fileOf(t, server, "/1-3")))
	for _, name := range []string{"/0-2", "/3-5"} {
		v.check(os.WriteFile(fileOf(t, server, name), swapped, 0o600))
	}
	v.finds(v)

	v.check(os.Remove(fileOf(t, server, "/2-6")))
	if found := must(v.store.Latest(t.Context(), key)); found[0].Index != 3 || found[0].Lacks != 4 {
		t.Errorf("before a gap it finds %d entries, and says that it lacks %d", found[0].Index, found[0].Lacks)
	}
	v.check(os.WriteFile(fileOf(t, server, "/1-3"), []byte{objectVersion + 1}, 0o600))
	v.check(v.store.bucket.Put(t.Context(), "format/version-2", strings.NewReader(""), 0))
	if _, err := v.store.Latest(t.Context(), key); !errors.Is(err, format.ErrLater) {
		t.Errorf("an object of a later release gives %v", err)
	}
}

// A restore may read the store between any two writes, and a voter may die there.
func TestARestoreFindsASoundCopyAtEachStepOfAStart(t *testing.T) {
	server := s3test.Start(t)
	earlier := newVoter(t, server, 0, 1).agrees(1)
	earlier.writesTail().finds()
	earlier.writesWhole().finds(earlier)

	v := newVoter(t, server, 0, 2, 1).agrees(2)
	v.writesTail().finds(earlier)
	v.agrees(1).writesTail().finds(earlier)
	v.writesWhole().finds(v)
	v.agrees(1).writesTail().finds(v)
}

func TestAWriterThatStopsAsItStartsLeavesAWholeLogAndATail(t *testing.T) {
	server := s3test.Start(t)
	v := newVoter(t, server, 0, 1).agrees(1)
	v.check(v.copyLast(t.Context()))
	v.finds(v)
	fileOf(t, server, "/2-2")
}

// A halt that comes just after a start is in the whole log alone, as the first tail has no entries.
func TestAMissingWholeLogIsNoticedThoughItsOnlyTailIsEmpty(t *testing.T) {
	server := s3test.Start(t)
	newVoter(t, server, 0, 1).agrees(1).begins()
	v := newVoter(t, server, 0, 2, 1).agrees(3).begins()
	v.check(os.Remove(fileOf(t, server, "/0-4")))
	found, err := v.store.Latest(t.Context(), key)
	if unreadable, is := errors.AsType[*UnreadableError](err); !is || len(unreadable.Others) != 1 {
		t.Errorf("it finds %v, and ends with %v", found, err)
	}
}

func TestOldCopiesAreDeletedButNoneOfAClusterThatMayStillNeedIt(t *testing.T) {
	server := s3test.Start(t)
	newVoter(t, server, 0, 1).agrees(1).begins()
	v, drill := newVoter(t, server, 0, 2, 1), newVoter(t, server, 7, 3, 2, 1)
	for _, writer := range []*voter{v, drill} {
		for range 5 {
			writer.agrees(1).writesTail().agrees(1).writesTail().writesWhole()
		}
	}
	if files := server.LogCopy(); len(files) > 2*5+1 { // Each has two whole logs, with their tails.
		t.Errorf("the files are %v", files)
	}
	v.finds(drill) // So far it looks like a real restore.
	v.agrees(1).writesTail().finds(v, drill)

	restored := newVoter(t, server, 8, 4, 2, 1).agrees(1).begins()
	v.finds(restored)
	v.agrees(1).writesTail().finds(v, restored)
	v.check(restored.runs().TakeOver(t.Context(), func(context.Context, []Found) error { return nil }))
	v.finds(restored)
}

// Every voter has started on an old disk, so the later history holds less.
func TestACopyThatHoldsMoreThanALaterHistoryIsNeverDeleted(t *testing.T) {
	server := s3test.Start(t)
	newVoter(t, server, 0, 1).agrees(9).begins()
	v := newVoter(t, server, 0, 2, 1)
	for range 3 {
		v.agrees(1).writesTail().writesWhole()
	}
	if kept, err := v.store.Named(t.Context(), key, "1"); err != nil || len(kept.Records) != 9 {
		t.Errorf("the earlier copy is not kept whole: %v", err)
	}
}

func TestAFlippedBitInAnObjectsVersionIsDamage(t *testing.T) {
	server := s3test.Start(t)
	v := newVoter(t, server, 0, 1).begins().agrees(2).writesTail().writesWhole()
	data := must(os.ReadFile(fileOf(t, server, "/0-3")))
	data[0] ^= 0x10
	v.check(os.WriteFile(fileOf(t, server, "/0-3"), data, 0o600))
	v.finds(v)
}

func TestAnAuditCallsForAWholeLogOnlyIfARestoreWouldFallShort(t *testing.T) {
	for lost, fallsShort := range map[string]bool{"/0-1": false, "/1-3": false, "/0-3": false, "/3-5": true, "/5-7": true} {
		server := s3test.Start(t)
		v := newVoter(t, server, 0, 1).begins().agrees(2).writesTail().writesWhole()
		v.agrees(2).writesTail().agrees(2).writesTail()
		v.check(os.Remove(fileOf(t, server, lost)))
		if v.check(v.audit(t.Context())); v.HasStored(7) == fallsShort || v.whole.Load().covers(v.wanted.Load()) == fallsShort {
			t.Errorf("without %s, that the log counts as stored is %v", lost, v.HasStored(7))
		}
	}
}

func TestTheCountIsWrittenAgainToAStoreThatHasLostEverything(t *testing.T) {
	server, count := s3test.Start(t), raftlog.Count{Latest: 3}
	v := newVoter(t, server, 0, 1)
	v.Hurry(count)
	v.begins().check(os.RemoveAll(server.Folder()))
	v.check(v.audit(t.Context()))
	if counts, err := v.writesTail().store.Counts(t.Context()); !slices.Equal(counts, []raftlog.Count{count}) {
		t.Errorf("the store gives %v and %v", counts, err)
	}
}

func TestWholeLogsThatFailedInAnOutageDoNotProlongIt(t *testing.T) {
	w, refused := NewWriter(nil, nil, nil, slog.New(slog.DiscardHandler)), errors.New("refused")
	w.renewed.note(time.Now().Add(-2*downAfter), refused)
	w.renewed.note(time.Now(), refused)
	if !w.storeIsDown() {
		t.Error("a store that refuses every whole log is not down")
	}
	w.report(progress{began: time.Now(), err: refused})
	if w.report(progress{began: time.Now()}); w.storeIsDown() {
		t.Error("the store is down, though the tails have come back since")
	}
}

func TestTheCopyGoesOnAfterAnOutage(t *testing.T) {
	for _, missed := range []int{3, maxTailEntries + 1} {
		server := s3test.Start(t)
		v := newVoter(t, server, 0, 1).begins()
		server.Kill()
		if err := v.agrees(missed).copyNews(t.Context()); err == nil {
			t.Fatal("a write to a dead store has succeeded")
		}
		server.Restart()
		v.writesTail()
		if needsWhole := !v.whole.Load().covers(v.wanted.Load()); needsWhole != (missed > maxTailEntries) {
			t.Fatalf("after %d entries, that it wants a whole log is %v", missed, needsWhole)
		} else if needsWhole {
			v.writesWhole()
		}
		v.finds(v)
	}
}

// runs starts the writer's own goroutines.
func (v *voter) runs() *voter {
	var running sync.WaitGroup
	running.Go(func() { v.Run(v.t.Context()) })
	v.t.Cleanup(running.Wait)
	return v
}

func TestTheStoreKeepsOnlyTheFurthestCount(t *testing.T) {
	v := newVoter(t, s3test.Start(t), 0, 1).agrees(1).runs()
	for latest := range uint64(3) {
		want := raftlog.Count{From: 5, Latest: 6 + latest}
		v.Hurry(want)
		eventually.Holds(t, "the store has that count alone", func() bool {
			counts, _ := v.store.Counts(t.Context())
			return slices.Equal(counts, []raftlog.Count{want})
		})
	}
	v.check(v.TakeOver(t.Context(), func(context.Context, []Found) error { return nil }))
	v.finds(v)
}

func TestAWriterWhoseTailsHaveNoWholeLogIsFailing(t *testing.T) {
	t.Parallel()
	server := s3test.Start(t)
	proxy := httputil.NewSingleHostReverseProxy(must(url.Parse(server.Archive.Endpoint)))
	front := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.ContentLength >= int64(len(checkpoint)) {
			w.WriteHeader(http.StatusRequestEntityTooLarge)
		} else {
			proxy.ServeHTTP(w, r)
		}
	}))
	t.Cleanup(front.Close)
	server.Archive.Endpoint = front.URL
	v := newVoter(t, server, 0, 1).agrees(1).runs()
	eventually.Holds(t, "the writer is failing", v.Failing)
	eventually.Holds(t, "a restore is told of the loss", func() bool {
		_, err := v.store.Latest(t.Context(), key)
		_, unreadable := errors.AsType[*UnreadableError](err)
		return unreadable
	})
}

func TestAListingGoesOnForAsLongAsItsPagesCome(t *testing.T) {
	t.Parallel()
	const listTimeout = 10 * time.Second
	const page = `<ListBucketResult><IsTruncated>%t</IsTruncated><NextContinuationToken>more</NextContinuationToken>
		<Contents><Key>a</Key></Contents></ListBucketResult>`
	slow := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		time.Sleep(listTimeout * 11 / 20)
		fmt.Fprintf(w, page, !r.URL.Query().Has("continuation-token"))
	}))
	t.Cleanup(slow.Close)
	server := s3test.Start(t)
	server.Archive.Endpoint = slow.URL
	store := newVoter(t, server, 0, 1).store
	store.listTimeout = listTimeout
	if names, err := store.list(t.Context(), "folder"); len(names) != 2 {
		t.Errorf("it lists %v, and ends with %v", names, err)
	}
}

// Only the earlier history's tails show that the later one holds less.
func TestACopyThatNoRestoreCanReadStillShowsALoss(t *testing.T) {
	for _, missing := range []string{"/0-1", "/1-3"} {
		for agreed, lost := range map[int]int{3: 1, 4: 0} {
			server := s3test.Start(t)
			newVoter(t, server, 0, 1).begins().agrees(2).writesTail().agrees(2).writesTail()
			v := newVoter(t, server, 0, 2, 1)
			v.check(os.Remove(fileOf(t, server, missing)))
			if v.agrees(agreed).begins(); len(v.Lost.Load()) != lost {
				t.Errorf("without %s, a log of %d records lacks the copies %v", missing, agreed, v.Lost.Load())
			}
		}
	}
}

// The voter is paused just after it has written a whole log, and the others start again without it.
func TestAVoterThatSleptThroughAStartFindsNoLossInTheLaterCopy(t *testing.T) {
	server := s3test.Start(t)
	v := newVoter(t, server, 0, 1).agrees(1)
	v.check(v.copyWhole(t.Context()))
	later := newVoter(t, server, 0, 2, 1).agrees(2).begins()
	if v.check(v.tidy(t.Context())); len(v.Lost.Load()) > 0 {
		t.Errorf("it would halt the cluster for %v", v.Lost.Load())
	}
	v.finds(later)
}
