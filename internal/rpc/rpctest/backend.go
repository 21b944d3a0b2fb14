// Package rpctest puts a scripted validator behind a real front door, for the
// tests of the front door and of the client.
package rpctest

import (
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/check"
	"github.com/meridian-network/belay/internal/query"
	"github.com/meridian-network/belay/message"
)

// The scripted network. Chain has 100 blocks: 90 are cross-unsafe, 80 posted, 70
// cross-safe and 60 finalized.
var (
	Chain      = message.ChainIDFromUint64(901)
	Settlement = message.ChainIDFromUint64(1)
	heights    = [...]uint64{api.LocalUnsafe: 100, api.CrossUnsafe: 90, api.CrossSafe: 70, api.Finalized: 60}
)

const postedHeight = 80

// Block names a block of either chain.
func Block(number uint64) *api.Block {
	return &api.Block{Number: number, Hash: common.Hash{31: byte(number)}}
}

// Message returns the true message at a position of [Chain].
func Message(block uint64, logIndex uint32) message.Message {
	at := message.Position{ChainID: Chain, BlockNumber: block, Timestamp: 2 * block, LogIndex: logIndex}
	return message.Message{Identifier: message.Identifier{Position: at}}
}

var logHash = message.LogHash(common.Address{}, common.Hash{})

// Backend is the state that scripted validators share. The zero value is ready.
type Backend struct {
	mu      sync.Mutex
	notices []api.Notice
	// forgotten is how many of the notices are no longer served.
	forgotten uint64
	published chan struct{}
	awaited   []*check.Event
	halts     []api.Halt
	routes    []api.RouteStatus
	rebuild   *api.Rebuild
	announced api.Announcement
	// arrived has the blocks above the scripted heights that have become cross-unsafe.
	arrived sync.Map
}

// Publish adds a notice in which the chains fall as given.
func (b *Backend) Publish(falls ...api.Fall) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.publish(falls...)
}

func (b *Backend) publish(falls ...api.Fall) {
	number := hexutil.Uint64(len(b.notices) + 1)
	fault := api.ChainBlock{ChainID: Chain, Block: *Block(99)}
	b.notices = append(b.notices, api.Notice{Number: number, Cause: api.CauseRollback, Fault: fault, Chains: falls})
	b.changed()
}

// Arrive makes a block above the scripted heights cross-unsafe.
func (b *Backend) Arrive(number uint64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.arrived.Store(number, true)
	b.changed()
}

func (b *Backend) changed() {
	for _, event := range b.awaited {
		event.Happen()
	}
	b.awaited = nil
	if b.published != nil {
		close(b.published)
		b.published = nil
	}
}

// Forget drops the notices up to a number.
func (b *Backend) Forget(number uint64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.forgotten = number
}

// Owe sets the rebuild that [Chain] owes.
func (b *Backend) Owe(rebuild *api.Rebuild) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.rebuild = rebuild
}

// Begin implements [check.Decider].
func (*Backend) Begin() check.Round { return check.Round{Arrived: time.Now()} }

// Pending implements [check.Decider].
func (*Backend) Pending(*check.Round) <-chan struct{} { return nil }

// Check implements [check.Decider].
func (b *Backend) Check(_ context.Context, batch *check.Batch) {
	_, changed, _ := b.noticesAfter(math.MaxUint64)
	b.answer(batch.Questions, batch.Answers)
	var next *check.Event
	for k, q := range batch.Questions {
		if q.Wait > 0 && batch.Answers[k].Verdict == api.Retry {
			if next == nil {
				next = b.nextChange(changed)
			}
			batch.Events[k] = next
		}
	}
}

// nextChange returns an event that happens when a channel of the backend's changes is closed.
func (b *Backend) nextChange(changed <-chan struct{}) *check.Event {
	b.mu.Lock()
	defer b.mu.Unlock()
	next := new(check.Event)
	if b.awaited = append(b.awaited, next); changed != b.published {
		next.Happen()
	}
	return next
}

func (b *Backend) answer(questions []check.Question, answers []api.Answer) {
	gate, _ := b.Gate(context.Background(), Chain)
	for i, q := range questions {
		if answers[i] = b.decide(q); len(gate.Halts) > 0 {
			answers[i] = api.Answer{Verdict: api.Retry, Reason: api.ReasonHalted}
			answers[i].HaltedAltogether = slices.ContainsFunc(gate.Halts, func(halt api.Halt) bool {
				return halt.CoversAllTo(q.Executing.ChainID)
			})
		} else if answers[i].Verdict == api.Valid {
			answers[i].Notice = gate.Notice
		}
	}
}

func (b *Backend) decide(q check.Question) api.Answer {
	level := api.Finalized
	for _, claim := range q.Claims {
		if _, arrived := b.arrived.Load(claim.BlockNumber); arrived {
			claim = Message(heights[api.CrossUnsafe], 0).Claim()
		}
		switch {
		case claim.ChainID != Chain:
			return api.Answer{Verdict: api.Invalid, Reason: api.ReasonUnknownChain}
		case claim.BlockNumber > heights[api.LocalUnsafe]:
			return api.Answer{Verdict: api.Retry, Reason: api.ReasonNotSeen}
		case claim.Checksum != claim.Position.Checksum(logHash):
			return api.Answer{Verdict: api.Invalid, Reason: api.ReasonNoSuchLog}
		case uint64(q.Executing.Timestamp+q.Executing.Timeout) > claim.Timestamp+message.DefaultExpiryWindowSeconds:
			return api.Answer{Verdict: api.Invalid, Reason: api.ReasonExpired}
		}
		for claim.BlockNumber > heights[level] {
			level--
		}
		if level < q.MinLevel || q.Posted && claim.BlockNumber > postedHeight {
			return api.Answer{Verdict: api.Retry, Reason: api.ReasonBelowLevel}
		}
	}
	return api.Answer{Verdict: api.Valid, Level: level}
}

// Status implements [rpc.Backend].
func (b *Backend) Status(ctx context.Context) (api.Status, error) {
	gate, err := b.Gate(ctx, Chain)
	heads := api.Heads{
		LocalUnsafe: Block(heights[api.LocalUnsafe]), CrossUnsafe: Block(heights[api.CrossUnsafe]),
		CrossSafe: Block(heights[api.CrossSafe]), Finalized: Block(heights[api.Finalized]),
	}
	return api.Status{
		Chains:     []api.ChainStatus{{ChainID: Chain, Heads: heads, Posted: Block(postedHeight), Rebuild: gate.Rebuild}},
		Settlement: api.SettlementStatus{ChainID: Settlement, Head: Block(20), Finalized: Block(10)},
		Halts:      gate.Halts,
		Notice:     gate.Notice,
	}, err
}

// LastKnown implements [rpc.Backend].
func (b *Backend) LastKnown(ctx context.Context) (api.LastKnown, error) {
	status, err := b.Status(ctx)
	return api.LastKnown{Stale: true, AsOf: time.Unix(1, 0).UTC(), Status: status, Halts: status.Halts, Notices: []api.Notice{}}, err
}

// Gate implements [rpc.Backend].
func (b *Backend) Gate(_ context.Context, chain message.ChainID, sources ...message.ChainID) (api.Gate, error) {
	if chain != Chain {
		return api.Gate{}, &api.Error{Code: api.CodeUnknownChain, Message: "unknown chain"}
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	inForce := slices.DeleteFunc(append([]api.Halt{}, b.halts...), func(halt api.Halt) bool { return halt.Resumed != nil })
	gate := api.Gate{Notice: hexutil.Uint64(len(b.notices)), Halts: inForce, Rebuild: b.rebuild}
	gate.LastAnnouncement = hexutil.Uint64(b.announced.Number)
	for _, notice := range b.notices {
		if len(sources) == 0 || slices.ContainsFunc(notice.Chains, func(fall api.Fall) bool { return slices.Contains(sources, fall.ChainID) }) {
			gate.SourcesNotice = notice.Number
		}
	}
	return gate, nil
}

// Header implements [rpc.Backend].
func (b *Backend) Header(_ context.Context, _ message.ChainID, block api.Block, _ bool) (query.Header, error) {
	return query.Header{Parent: Block(block.Number - 1).Hash, Time: 2 * block.Number}, nil
}

// Block implements [rpc.Backend].
func (b *Backend) Block(_ context.Context, chain message.ChainID, number *uint64, hash *common.Hash) (api.BlockReport, error) {
	if hash != nil {
		number = new(uint64(hash[31]))
	}
	return api.BlockReport{
		ChainID: chain, Block: *Block(*number), Standing: api.Live,
		ParentHash: Block(*number - 1).Hash, Timestamp: hexutil.Uint64(2 * *number),
	}, nil
}

// Transaction implements [rpc.Backend]. Every transaction consumed a message that was rolled back, and sent one.
func (b *Backend) Transaction(_ context.Context, chain message.ChainID, hash common.Hash, asked api.TransactionOptions) (api.TransactionReport, error) {
	var m message.Message
	m.Identifier.Position = message.Position{ChainID: chain, BlockNumber: 7, Timestamp: 14, LogIndex: 1}
	waiting := &api.Wait{For: api.NeedPosting, ChainID: chain, Number: 7}
	messages := []api.MessageReport{
		{Role: api.Consumed, Message: &m, Standing: api.RolledBack, Reason: api.ReasonRolledBack, Notice: 2},
		{LogIndex: 1, Role: api.Sent, Message: &m, Standing: api.Live, Level: api.CrossUnsafe, Waiting: waiting, AccessList: message.AccessList(m.Claim())},
	}
	messages[1].Deliveries = []api.Delivery{{ChainID: chain, Transaction: common.Hash{0x7b}, Block: *Block(8)}}
	block := api.BlockReport{ChainID: chain, Block: *Block(7), Standing: api.Live, Level: max(api.CrossUnsafe, asked.MinLevel), Waiting: waiting}
	return api.TransactionReport{ChainID: chain, Hash: hash, Standing: api.Live, Block: &block, Logs: 2, Messages: messages[min(asked.Skip, 2):]}, nil
}

// Undone implements [rpc.Backend]. Every notice has two pages.
func (b *Backend) Undone(_ context.Context, _ uint64, cursor *api.UndoneCursor) (api.UndonePage, error) {
	if cursor != nil {
		return api.UndonePage{Blocks: []api.UndoneBlock{{ChainBlock: cursor.ChainBlock, Transactions: []common.Hash{}, Unavailable: 1}}}, nil
	}
	chain, hash := message.ChainIDFromUint64(901), common.Hash{0x7a}
	last := api.ChainBlock{ChainID: chain, Block: *Block(7)}
	return api.UndonePage{
		Forgery: &api.Forgery{ChainBlock: last, Transaction: hash},
		Blocks:  []api.UndoneBlock{{ChainBlock: last, Transactions: []common.Hash{hash}}},
		Next:    &api.UndoneCursor{ChainBlock: api.ChainBlock{ChainID: chain, Block: *Block(6)}},
	}, nil
}

// Exposure implements [rpc.Backend].
func (b *Backend) Exposure(_ context.Context, chain message.ChainID, number uint64) (api.Exposure, error) {
	return api.Exposure{Chains: []api.Fall{{ChainID: chain, RebuildOn: Block(number - 1)}}}, nil
}

// Notices implements [rpc.Backend].
func (b *Backend) Notices(_ context.Context, after uint64) ([]api.Notice, error) {
	notices, _, err := b.noticesAfter(after)
	return notices, err
}

// FormerNotices implements [rpc.Backend]. There is one, with the number 1.
func (b *Backend) FormerNotices(_ context.Context, after uint64) ([]api.Notice, error) {
	if after > 0 {
		return nil, nil
	}
	return []api.Notice{{Number: 1, Cause: api.CauseRollback, Fault: api.ChainBlock{ChainID: Chain, Block: *Block(99)}, BeforeRestore: true}}, nil
}

// CheckCursor implements [rpc.Backend].
func (b *Backend) CheckCursor(_ context.Context, after uint64) error {
	_, _, err := b.noticesAfter(after)
	return err
}

// AwaitNotices implements [rpc.Backend].
func (b *Backend) AwaitNotices(ctx context.Context, after uint64) ([]api.Notice, error) {
	for {
		notices, published, err := b.noticesAfter(after)
		if len(notices) > 0 || err != nil {
			return notices, err
		}
		select {
		case <-published:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

func (b *Backend) noticesAfter(after uint64) ([]api.Notice, <-chan struct{}, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if after < b.forgotten {
		return nil, nil, &api.Error{Code: api.CodeCursorTooOld, Message: "the cursor is too old"}
	}
	if b.published == nil {
		b.published = make(chan struct{})
	}
	return b.notices[min(after, uint64(len(b.notices))):], b.published, nil
}

// Halts implements [rpc.Backend].
func (b *Backend) Halts(context.Context) ([]api.Halt, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	return slices.Clone(b.halts), nil
}

// Halt implements [rpc.Backend].
func (b *Backend) Halt(_ context.Context, request api.HaltRequest) (uint64, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, halt := range b.halts {
		if halt.Key == request.Key && request.Key != "" {
			return uint64(halt.Number), nil
		}
	}
	act := api.Act{By: request.By, At: time.Unix(0, 0).UTC(), Reason: request.Reason}
	b.halts = append(b.halts, api.Halt{
		Number: hexutil.Uint64(len(b.halts) + 1), Key: request.Key, Act: act,
		ChainID: request.ChainID, From: request.From, To: request.To,
	})
	return uint64(len(b.halts)), nil
}

// Resume implements [rpc.Backend].
func (b *Backend) Resume(_ context.Context, request api.ResumeRequest) error {
	b.mu.Lock()
	defer b.mu.Unlock()
	if uint64(request.Halt) > uint64(len(b.halts)) {
		return &api.Error{Code: api.CodeRefused, Message: "no such halt"}
	}
	b.halts[request.Halt-1].Resumed = &api.Act{By: request.By, At: time.Unix(0, 0).UTC(), Reason: request.Reason}
	return nil
}

// Abandon implements [rpc.Backend].
func (b *Backend) Abandon(ctx context.Context, request api.AbandonRequest) (uint64, error) {
	b.Publish(api.Fall{ChainID: request.ChainID})
	gate, err := b.Gate(ctx, request.ChainID)
	return uint64(gate.Notice), err
}

// PreviewAbandon implements [rpc.Backend].
func (b *Backend) PreviewAbandon(_ context.Context, request api.AbandonRequest) (api.Exposure, error) {
	return api.Exposure{Chains: []api.Fall{{ChainID: request.ChainID}}}, nil
}

// Readmit implements [rpc.Backend].
func (b *Backend) Readmit(context.Context, api.ReadmitRequest) error { return nil }

// Void implements [rpc.Backend].
func (b *Backend) Void(ctx context.Context, request api.VoidRequest) (uint64, error) {
	return b.Abandon(ctx, api.AbandonRequest{ChainID: request.ChainID})
}

// PreviewVoid implements [rpc.Backend].
func (b *Backend) PreviewVoid(_ context.Context, request api.VoidRequest) (api.Exposure, error) {
	return api.Exposure{Chains: []api.Fall{{ChainID: request.ChainID, FirstReplaced: &api.Block{Hash: request.Hash}}}}, nil
}

// ConfirmChains implements [rpc.Backend].
func (b *Backend) ConfirmChains(context.Context, api.ConfirmRequest) error { return nil }

// DeclareLinks implements [rpc.Backend].
func (b *Backend) DeclareLinks(context.Context, message.ChainID, api.Declaration) error { return nil }

// AnnounceRewind implements [rpc.Backend].
func (b *Backend) AnnounceRewind(_ context.Context, chain message.ChainID, a api.Announcement) (api.AnnounceReply, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if a.Number > b.announced.Number {
		b.announced = a
		b.publish(api.Fall{ChainID: chain, FirstReplaced: &a.First, LastReplaced: &a.Last})
	}
	reply := api.AnnounceReply{Outcome: api.OutcomePassed, LastAnnouncement: hexutil.Uint64(b.announced.Number)}
	if a == b.announced {
		reply.Outcome, reply.Notice = api.OutcomeRolledBack, hexutil.Uint64(len(b.notices))
	}
	return reply, nil
}

// Announced returns the last announcement that was taken.
func (b *Backend) Announced() api.Announcement {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.announced
}

// ForgetAnnouncements does to their numbers what a restore from an old backup does.
func (b *Backend) ForgetAnnouncements() {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.announced = api.Announcement{}
}

// The keys in force: that of [Chain]'s sequencer, and an entry point's.
const SequencerKey, EntryKey = "sequencer-key", "entry-key"

// Key implements [rpc.Backend].
func (b *Backend) Key(token []byte) (api.Key, bool) {
	if string(token) == SequencerKey {
		return api.Key{Name: "sequencer", ChainID: Chain}, true
	}
	return api.Key{Name: "entry"}, string(token) == EntryKey
}

// Node implements [rpc.Backend].
func (b *Backend) Node() api.Node { return api.Node{Name: "scripted", Ready: true} }
