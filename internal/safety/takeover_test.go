package safety_test

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/safety"
)

func operatorKey(seed byte) ed25519.PrivateKey {
	return ed25519.NewKeyFromSeed(bytes.Repeat([]byte{seed}, ed25519.SeedSize))
}

func foundedWith(t *testing.T, networkKey byte, keys ...ed25519.PrivateKey) *safety.State {
	state := mustApply(t, new(safety.State), &safety.Network{
		Key: [32]byte{networkKey}, Settlement: safety.ChainSpec{ID: idOf(9)}, Chains: []safety.ChainSpec{{ID: idOf(0)}},
	})
	for _, key := range keys {
		state, _ = state.Apply(&safety.TakeoverKey{Key: safety.PublicKeyOf(key)}) // Only the first is news.
	}
	return viaCheckpoint(t, state)
}

// restoredAt restores a state while settlement's head has some number.
func restoredAt(t *testing.T, saved *safety.State, key ed25519.PrivateKey, head, noticeBase uint64) *safety.State {
	state := mustApply(t, saved, &safety.Restored{NoticeBase: noticeBase})
	return viaCheckpoint(t, state.WithTakeover(safety.PublicKeyOf(key), api.Block{Number: head}, false))
}

func takeoverOf(t *testing.T, restored *safety.State, key ed25519.PrivateKey) safety.SignedTakeover {
	signed, genuine := restored.ParseTakeover(restored.SignTakeover(key))
	if !genuine {
		t.Fatal("a cluster does not know its own takeover")
	}
	return signed
}

func nextSettlementBlock(state *safety.State, takeovers ...safety.SignedTakeover) *safety.Settlement {
	head, _, revision := state.SettlementHeads()
	block := safety.SettlementBlock{Hash: common.Hash{byte(head.Number + 1)}, Takeovers: takeovers}
	return &safety.Settlement{Revision: revision, Base: head, Blocks: []safety.SettlementBlock{block}}
}

func TestSettlementAndNoClockOrdersTakeovers(t *testing.T) {
	key, stranger := operatorKey(1), operatorKey(2)
	backup := foundedWith(t, 1, key)
	live := restoredAt(t, backup, key, 100, 5000)
	own := takeoverOf(t, live, key)
	live = mustApply(t, live, live.Confirmation())
	at := func(head, noticeBase uint64) safety.SignedTakeover {
		return takeoverOf(t, restoredAt(t, backup, key, head, noticeBase), key)
	}
	altered := at(99, 6000)
	altered.After = 101
	type posted = []safety.SignedTakeover
	for name, c := range map[string]struct {
		posted posted
		ends   bool
	}{
		"a later one, from a slow clock":    {posted{own, at(101, 4000)}, true},
		"an earlier one, from a fast clock": {posted{at(99, 6000)}, false},
		"its own, twice":                    {posted{own, own}, false},
		"a rival before its own":            {posted{at(100, 4000), own}, true},
		"a rival after its own":             {posted{own, at(100, 6000)}, false},
		"an earlier one that was altered":   {posted{altered}, false},
		"a stranger's":                      {posted{takeoverOf(t, restoredAt(t, foundedWith(t, 1, stranger), stranger, 101, 6000), stranger)}, false},
		"another network's":                 {posted{takeoverOf(t, restoredAt(t, foundedWith(t, 2, key), key, 101, 6000), key)}, false},
	} {
		after := viaCheckpoint(t, mustApply(t, live, nextSettlementBlock(live, c.posted...)))
		_, err := after.Apply(nextSettlementBlock(after))
		if after.TakenOver() != c.ends || errors.Is(err, safety.ErrStale) != c.ends {
			t.Errorf("%s: the cluster has ended: %t, and its next record gives %v", name, after.TakenOver(), err)
		}
	}
}

func TestARestoreOffersOnlyATakeoverThatAllOldVotersHeed(t *testing.T) {
	first, second := operatorKey(1), operatorKey(2)
	backup := foundedWith(t, 1, first)
	unchanged := restoredAt(t, backup, second, 100, 5000)
	waiting := unchanged.WithNewKey(safety.PublicKeyOf(second))
	drill := mustApply(t, backup, &safety.Restored{NoticeBase: 5000})
	drill = drill.WithTakeover(safety.PublicKeyOf(second), api.Block{Number: 100}, true)
	for name, c := range map[string]struct {
		saved   *safety.State
		offered bool
	}{
		"a log with no key":                       {foundedWith(t, 1), false},
		"a log with another key":                  {backup, false},
		"a log that had this key first":           {foundedWith(t, 1, second, first), true},
		"a log that had another first":            {foundedWith(t, 1, first, second), false},
		"a restored log that has kept its key":    {mustApply(t, unchanged, unchanged.Confirmation()), false},
		"a restored log whose old voters may run": {waiting, false},
		"a restored log that was confirmed":       {mustApply(t, waiting, waiting.Confirmation()), true},
		"a drill's log":                           {drill, false},
		"a drill's log that was confirmed":        {mustApply(t, drill, drill.Confirmation()), false},
	} {
		if offered := restoredAt(t, c.saved, second, 101, 6000).SignTakeover(second) != nil; offered != c.offered {
			t.Errorf("%s: a takeover is offered: %t", name, offered)
		}
	}

	// The secret has changed since the backup.
	changed, takeover := foundedWith(t, 1, first, second), takeoverOf(t, restoredAt(t, backup, first, 100, 5000), first)
	if !mustApply(t, changed, nextSettlementBlock(changed, takeover)).TakenOver() {
		t.Error("a takeover by the former secret is ignored")
	}
}

// Settlement's nodes have restarted far behind by the second restore.
func TestARestoreIsLaterThanTheOneWhoseLogItContinues(t *testing.T) {
	key := operatorKey(1)
	first := restoredAt(t, foundedWith(t, 1, key), key, 100, 5000)
	posting := func(state *safety.State, in uint64) *safety.Takeovers {
		return &safety.Takeovers{In: api.Block{Number: in}, Signed: []safety.SignedTakeover{takeoverOf(t, state, key)}}
	}
	second := restoredAt(t, mustApply(t, first, posting(first, 101)), key, 50, 6000)
	if after, _ := second.Apply(posting(first, 101)); after.TakenOver() {
		t.Error("the first restore's takeover stops the second")
	}
	second = restoredAt(t, first, key, 50, 6000)
	if after, _ := first.Apply(posting(second, 102)); !after.TakenOver() {
		t.Error("the first restore ignores the second's takeover")
	}
}

func TestARestoredClusterHeedsTheSecretOfAnOlderBackup(t *testing.T) {
	first, second := operatorKey(1), operatorKey(2)
	backup := foundedWith(t, 1, first)
	takeover := takeoverOf(t, restoredAt(t, backup, first, 200, 7000), first)
	ends := func(live *safety.State) bool {
		live = mustApply(t, live, live.Confirmation())
		return mustApply(t, live, nextSettlementBlock(live, takeover)).TakenOver()
	}
	live := restoredAt(t, restoredAt(t, backup, second, 100, 5000), second, 101, 6000)
	if !ends(live) {
		t.Error("the cluster ignores a takeover that a restore would wait out")
	}
	if ends(viaCheckpoint(t, live.WithNewKey(safety.PublicKeyOf(second)))) {
		t.Error("a secret that the operator has had forgotten stops the cluster")
	}
}

// The voters had a second secret by the newer backup. A cluster that was restored from the older never hears of that.
func TestNoRestoreOffersATakeoverThatTheHeirOfAnOlderBackupIgnores(t *testing.T) {
	first, second := operatorKey(1), operatorKey(2)
	live := restoredAt(t, foundedWith(t, 1, first), first, 100, 5000)
	live, offered := mustApply(t, live, live.Confirmation()), 0
	for _, key := range []ed25519.PrivateKey{first, second} {
		next := restoredAt(t, foundedWith(t, 1, first, second), key, 200, 6000)
		if next.SignTakeover(key) == nil {
			continue
		}
		if offered++; !settle(t, live, takeoverOf(t, next, key)).TakenOver() {
			t.Error("the running cluster ignores a takeover that the restore would wait out")
		}
	}
	if offered == 0 {
		t.Error("no secret gives a takeover")
	}
}

func TestAReaderCanNeitherGiveAKeyNorEndTheWaitForATakeover(t *testing.T) {
	for _, record := range []safety.Record{&safety.TakeoverKey{}, &safety.Takeovers{}, &safety.TakeoverDropped{}} {
		if safety.Observes(safety.Encode(record)) {
			t.Errorf("a reader may append a %T", record)
		}
	}
}

// settle has settlement's next block agreed.
func settle(t *testing.T, state *safety.State, takeovers ...safety.SignedTakeover) *safety.State {
	return viaCheckpoint(t, mustApply(t, state, nextSettlementBlock(state, takeovers...)))
}

// reorganize replaces settlement's head.
func reorganize(t *testing.T, state *safety.State, takeovers ...safety.SignedTakeover) *safety.State {
	record := nextSettlementBlock(state, takeovers...)
	record.Replaces, record.Base = record.Base, state.SettlementAt(record.Base.Number-1)
	record.Blocks[0].Hash[1] = byte(record.Revision) | 1
	return viaCheckpoint(t, mustApply(t, state, record))
}

func TestAClusterWaitsAgainIfSettlementDropsItsTakeover(t *testing.T) {
	key := operatorKey(1)
	restored := restoredAt(t, foundedWith(t, 1, key), key, 0, 5000)
	own, unvouched := takeoverOf(t, restored, key), &safety.ConfirmChains{NoticeBase: 5000, Unvouched: true}
	waitedIn := func(hash common.Hash) *safety.Takeovers {
		return &safety.Takeovers{In: api.Block{Number: 1, Hash: hash}, Signed: []safety.SignedTakeover{own}}
	}
	waited := mustApply(t, restored, waitedIn(common.Hash{1}))
	droppedEarly := mustApply(t, waited, &safety.TakeoverDropped{In: waited.TakeoverPostedIn()})
	live := settle(t, mustApply(t, waited, unvouched), own)
	dropped := reorganize(t, live)
	shortening := nextSettlementBlock(live)
	shortening.Replaces, shortening.Base, shortening.Blocks = shortening.Base, live.SettlementAt(0), nil
	again := settle(t, dropped, own)
	afterLateRecord, _ := again.Apply(waitedIn(common.Hash{1}))
	offBranch := mustApply(t, mustApply(t, restored, waitedIn(common.Hash{9})), unvouched)
	for name, c := range map[string]struct {
		state *safety.State
		waits bool
	}{
		"it stands":                            {settle(t, live), false},
		"a later block is dropped":             {reorganize(t, settle(t, live, own)), false},
		"it is dropped":                        {dropped, true},
		"it is dropped, and not yet replaced":  {mustApply(t, live, shortening), true},
		"it is dropped before confirmation":    {droppedEarly, true},
		"it is dropped before it is read":      {settle(t, offBranch), true},
		"it is posted again":                   {again, true},
		"the first wait's record comes late":   {afterLateRecord, true},
		"it is posted again, and waited out":   {mustApply(t, again, &safety.Takeovers{In: again.TakeoverPostedIn()}), false},
		"the operator then vouches":            {mustApply(t, dropped, restored.Confirmation()), false},
		"the operator had vouched at the time": {reorganize(t, settle(t, mustApply(t, waited, waited.Confirmation()), own)), false},
	} {
		if waits := viaCheckpoint(t, c.state).AwaitsTakeover(); waits != c.waits {
			t.Errorf("%s: the cluster waits: %t", name, waits)
		}
	}
	if _, err := droppedEarly.Apply(unvouched); !errors.Is(err, safety.ErrStale) {
		t.Errorf("a confirmation that comes just after the drop gives %v", err)
	}
}

// Both restores are from one backup. The second's nodes are behind, so it names a lower head.
func TestOneOfTwoClustersStopsThoughTheLaterNamesTooLowAHead(t *testing.T) {
	key, other := operatorKey(1), operatorKey(2)
	backup := foundedWith(t, 1, key, other)
	first, second := restoredAt(t, backup, key, 2, 5000), restoredAt(t, backup, key, 1, 6000)
	own, low := takeoverOf(t, first, key), takeoverOf(t, second, key)
	lowByOther := takeoverOf(t, restoredAt(t, foundedWith(t, 1, other), other, 1, 6000), other)
	spent := takeoverOf(t, restoredAt(t, backup, key, 0, 4000), key)
	live := settle(t, settle(t, mustApply(t, first, first.Confirmation()), spent))
	heir := restoredAt(t, live, key, 3, 7000)
	heir = settle(t, mustApply(t, heir, heir.Confirmation()))
	for name, c := range map[string]struct {
		state *safety.State
		ends  bool
	}{
		"the first has posted nothing":             {settle(t, live, low), true},
		"the second finds the first's takeover":    {settle(t, live, own, low), false},
		"the second does not heed the first's key": {settle(t, live.WithNewKey(safety.PublicKeyOf(other)), own, lowByOther), true},
		"the first's takeover is then dropped":     {reorganize(t, settle(t, live, own, low), low), true},
		"a stranger posts an old takeover again":   {settle(t, live, spent), false},
		"the same, after one more restore":         {settle(t, heir, spent, own), false},
	} {
		if c.state.TakenOver() != c.ends {
			t.Errorf("%s: the cluster has ended: %t", name, !c.ends)
		}
	}
	found := &safety.Takeovers{In: api.Block{Number: 3}, Signed: []safety.SignedTakeover{own, low}}
	if !mustApply(t, second, found).TakenOver() {
		t.Error("the second goes on beside the first, whose takeover it has found")
	}
}
