package client_test

import (
	"context"
	"errors"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/client"
	"github.com/meridian-network/belay/internal/rpc/rpctest"
	"github.com/meridian-network/belay/message"
)

func TestBeforeSeal(t *testing.T) {
	a, b, other := message.ChainIDFromUint64(2), message.ChainIDFromUint64(3), message.ChainIDFromUint64(4)
	both := []message.ChainID{a, b}
	halt := func(chain message.ChainID) func(*cluster) {
		return func(c *cluster) { _, _ = c.Halt(t.Context(), api.HaltRequest{ChainID: chain}) }
	}
	owe := func(firstReplaced uint64) func(*cluster) {
		return func(c *cluster) { c.Owe(&api.Rebuild{FirstReplaced: *rpctest.Block(firstReplaced)}) }
	}
	for name, c := range map[string]struct {
		event  func(*cluster)
		want   client.Action
		halted []message.ChainID
	}{
		"nothing happened":          {func(*cluster) {}, client.Seal, nil},
		"a notice touches a source": {func(c *cluster) { c.Publish(api.Fall{ChainID: b}); c.Publish() }, client.Recheck, nil},
		"a notice touches another":  {func(c *cluster) { c.Publish(api.Fall{ChainID: other}) }, client.Seal, nil},
		"all is halted":             {halt(message.ChainID{}), client.LeaveOut, both},
		"this chain is halted":      {halt(rpctest.Chain), client.LeaveOut, both},
		"one source is halted":      {halt(b), client.LeaveOut, both[1:]},
		"a halt, and a notice":      {func(c *cluster) { halt(b)(c); c.Publish(api.Fall{ChainID: a}) }, client.Recheck, both[1:]},
		"another chain is halted":   {halt(other), client.Seal, nil},
		"a rebuild is owed":         {owe(99), client.Rebuild, nil},
		"it has already obeyed":     {owe(98), client.Seal, nil},
		"no quorum":                 {func(c *cluster) { c.validators[0].cutOff.Store(true) }, client.LeaveOut, both},
		"no validator":              {func(c *cluster) { c.validators[0].Stop() }, client.LeaveOut, both},
	} {
		t.Run(name, func(t *testing.T) {
			cluster := startCluster(t, 1)
			cluster.Publish()
			c.event(cluster)
			draft := client.Draft{ChainID: rpctest.Chain, Sources: both, Notice: 1, OnBranch: func(b api.Block) bool { return b == *rpctest.Block(99) }}
			d := cluster.connect(t, client.Options{}).BeforeSeal(t.Context(), draft)
			if d.Action != c.want || !slices.Equal(d.Halted, c.halted) || d.MaySeal(time.Hour) != (c.want == client.Seal) || (d.Rebuild != nil) != (c.want == client.Rebuild) {
				t.Errorf("got %+v", d)
			}
		})
	}
}

func TestALateGoAheadHasLapsed(t *testing.T) {
	const blockTime = 20 * time.Millisecond
	cluster := startCluster(t, 1)
	cluster.validators[0].delay.Store(int64(blockTime))
	d := cluster.connect(t, client.Options{}).BeforeSeal(t.Context(), client.Draft{ChainID: rpctest.Chain})
	if d.Action != client.Seal || d.MaySeal(blockTime) {
		t.Errorf("got %+v", d)
	}
}

// follow returns the numbers of the notices after a cursor, as they come.
func follow(t *testing.T, belay *client.Client, after uint64) <-chan uint64 {
	numbers, ended := make(chan uint64, 1000), make(chan error)
	go func() {
		ended <- belay.FollowNotices(t.Context(), after, func(notice api.Notice) { numbers <- uint64(notice.Number) })
	}()
	t.Cleanup(func() {
		if err := <-ended; !errors.Is(err, context.Canceled) {
			t.Error(err)
		}
	})
	return numbers
}

func TestNoticesComeOnceAndInOrderWhileValidatorsAreLost(t *testing.T) {
	cluster := startCluster(t, 5)
	cluster.Publish()
	cluster.Publish()
	numbers := follow(t, cluster.connect(t, client.Options{}), 2)
	next := uint64(3)
	// The first three are followed. Losing all of them needs a new subscription.
	for _, fault := range []func(){
		func() {},
		func() { cluster.validators[0].Stop() },
		func() { cluster.validators[1].cutOff.Store(true) },
		func() { cluster.validators[3].cutOff.Store(true) },
		func() { cluster.validators[2].cutOff.Store(true) },
	} {
		for i := range 100 {
			if cluster.Publish(); i == 50 {
				fault()
			}
		}
		for range 100 {
			if got := <-numbers; got != next {
				t.Fatalf("got notice %d, want %d", got, next)
			}
			next++
		}
	}
}

func TestAPausedValidatorHoldsUpNoNotice(t *testing.T) {
	cluster := startCluster(t, 2)
	belay := cluster.connect(t, client.Options{})
	cluster.validators[0].pause(t)
	numbers := follow(t, belay, 0)
	if cluster.Publish(); <-numbers != 1 {
		t.Error("wrong notice")
	}
}

func TestAForgottenCursorIsAnError(t *testing.T) {
	cluster := startCluster(t, 2)
	cluster.Publish()
	cluster.Publish()
	cluster.Forget(1)
	err := cluster.connect(t, client.Options{}).FollowNotices(t.Context(), 0, func(api.Notice) { t.Error("a notice came after a gap") })
	if code(err) != api.CodeCursorTooOld {
		t.Errorf("got %v", err)
	}
}

func TestReads(t *testing.T) {
	cluster := startCluster(t, 1)
	cluster.Publish()
	belay, ctx := cluster.connect(t, client.Options{}), t.Context()
	status, err1 := belay.Status(ctx)
	byNumber, err2 := belay.BlockByNumber(ctx, rpctest.Chain, 7)
	byHash, err3 := belay.BlockByHash(ctx, rpctest.Chain, rpctest.Block(8).Hash)
	exposure, err4 := belay.Exposure(ctx, rpctest.Chain, 9)
	notices, err5 := belay.Notices(ctx, 0)
	node, err6 := belay.Node(ctx)
	must(t, errors.Join(err1, err2, err3, err4, err5, err6))
	if status.Notice != 1 || byNumber.Block.Number != 7 || byHash.Block.Number != 8 || exposure.Chains[0].RebuildOn.Number != 8 || len(notices) != 1 || !node.Ready {
		t.Errorf("got %+v", []any{status, byNumber, byHash, exposure, notices, node})
	}
}

func TestAHaltWhoseReplyIsLostIsBegunOnce(t *testing.T) {
	cluster := startCluster(t, 2)
	admin, err := client.NewAdmin(cluster.adminURLs, rpctest.Secret)
	must(t, err)
	resume := cluster.validators[0].pause(t)
	number, err := admin.Halt(t.Context(), api.HaltRequest{Reason: "drill"})
	must(t, err)
	must(t, admin.Resume(t.Context(), api.ResumeRequest{Halt: 1}))
	resume()
	if err := admin.Call(t.Context(), nil, "admin_resume", api.ResumeRequest{Halt: 2}); code(err) != api.CodeRefused {
		t.Errorf("resuming a second halt got %v", err)
	}
	admin.Close()
	halts, err := cluster.connect(t, client.Options{}).Halts(t.Context())
	if must(t, err); number != 1 || len(halts) != 1 || halts[0].Resumed == nil {
		t.Errorf("halt %d, of %+v", number, halts)
	}
}

func TestAWrongSecretFailsAtOnce(t *testing.T) {
	admin, err := client.NewAdmin(startCluster(t, 2).adminURLs, [32]byte{9})
	must(t, err)
	defer admin.Close()
	if _, err := admin.Halt(t.Context(), api.HaltRequest{}); !errors.Is(err, client.ErrUnauthorized) {
		t.Errorf("got %v", err)
	}
}

// DeclareLinks takes much longer than a read, as it does when it waits for the agreed log.
func (v *validator) DeclareLinks(context.Context, message.ChainID, api.Declaration) error {
	time.Sleep(50 * time.Millisecond)
	if v.declarations.Add(1); v.unsureOfOdd.Load() {
		return &api.Error{Code: api.CodeRetry, Message: "not recorded"}
	}
	return nil
}

func TestADeclarationGoesToOneValidatorAtATimeUntilItIsRecorded(t *testing.T) {
	cluster := startCluster(t, 3)
	cluster.validators[0].unsureOfOdd.Store(true)
	belay := cluster.connect(t, client.Options{Key: rpctest.SequencerKey})
	must(t, belay.DeclareLinks(t.Context(), rpctest.Chain, api.Declaration{Block: *rpctest.Block(1)}))
	belay.Close()
	for k, want := range []int64{1, 1, 0} {
		if got := cluster.validators[k].declarations.Load(); got != want {
			t.Errorf("validator %d got %d copies, want %d", k, got, want)
		}
	}
}

func TestADraftDeclaresTheHighestBlockThatItDrewOnOfEachOtherChain(t *testing.T) {
	cluster := startCluster(t, 1)
	cluster.Publish(api.Fall{ChainID: rpctest.Chain})
	belay := cluster.connect(t, client.Options{})
	own, other := rpctest.Chain, message.ChainIDFromUint64(2)
	leftOut, unhashed := message.ChainIDFromUint64(3), message.ChainIDFromUint64(4)
	from := func(chain message.ChainID, number uint64) api.ChainBlock {
		return api.ChainBlock{ChainID: chain, Block: *rpctest.Block(number)}
	}
	draft := client.Draft{ChainID: own}
	draft.Add(from(other, 7), api.Answer{Notice: 2})
	draft.Add(from(other, 6), api.Answer{Notice: 1})
	for _, source := range []api.ChainBlock{from(own, 8), from(leftOut, 8), {ChainID: unhashed}} {
		draft.Add(source, api.Answer{Notice: 2})
	}
	draft.LeaveOut([]message.ChainID{leftOut})
	if draft.Notice != 1 || !slices.Equal(draft.Sources, []message.ChainID{other, own, unhashed}) {
		t.Fatalf("the draft is %+v", draft)
	}
	sealed := *rpctest.Block(9)
	want := api.Declaration{Block: sealed, Messages: 4, Links: []api.ChainBlock{from(other, 7)}, NextNotice: 2}
	if got := belay.BeforeSeal(t.Context(), draft).Declaration(sealed); !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v, want %+v", got, want)
	}
}

func TestADoubtIsPassedOnAndChangesNoAction(t *testing.T) {
	cluster, source := startCluster(t, 1), message.ChainIDFromUint64(2)
	cluster.validators[0].doubt.Store(&[]api.ChainBlock{
		{ChainID: rpctest.Chain, Block: *rpctest.Block(9)}, {ChainID: source, Block: *rpctest.Block(5)},
	})
	belay := cluster.connect(t, client.Options{})
	for head, hold := range map[uint64]bool{8: false, 9: true} {
		onBranch := func(b api.Block) bool { return b.Number <= head }
		d := belay.BeforeSeal(t.Context(), client.Draft{ChainID: rpctest.Chain, OnBranch: onBranch})
		if d.Action != client.Seal || d.Hold != hold || d.Doubts(source, 4) || !d.Doubts(source, 5) {
			t.Errorf("on block %d, got %+v", head, d)
		}
	}
}
