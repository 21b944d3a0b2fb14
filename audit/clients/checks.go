package clients

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/rpc"

	"github.com/meridian-network/belay/audit/record"
	"github.com/meridian-network/belay/audit/truth"
	"github.com/meridian-network/belay/audit/world"
)

const (
	batchSize    = 10
	unknownChain = 9020
)

type object = map[string]any

func pick[T any](from []T) T { return from[rand.IntN(len(from))] }

// anyBlock favours the blocks whose verdict is changing: the newest, those at the edge of a level, and those just fallen or made up.
func anyBlock(t *truth.Truth, decoys []common.Hash) *truth.Block {
	v, chain := t.Now(), pick(record.Chains)
	head := pick([]truth.Cut{v.Published, v.Canonical})[chain]
	switch draw := rand.IntN(10); {
	case draw < 2 && len(decoys) > 0:
		return t.Blocks[pick(decoys[max(0, len(decoys)-20):])]
	case draw < 3 && len(decoys) > 0:
		return t.Blocks[pick(decoys)]
	case draw < 4:
		return head.At(rand.Uint64N(head.Number + 1))
	case draw < 6:
		edge := v.Level[record.CrossSafe+record.Level(rand.IntN(2))][chain].Number
		return head.At(min(head.Number, edge+rand.Uint64N(3)))
	}
	return head.At(head.Number - min(head.Number, rand.Uint64N(7)))
}

// about asks for any log of a block, at the lowest level.
func about(b *truth.Block) record.Question {
	return record.Question{Messages: []record.Message{b.Message(rand.IntN(len(b.Logs)))}, Chain: pick(record.Chains), Time: b.Time}
}

func anyQuestion(t *truth.Truth, decoys []common.Hash) record.Question {
	q := about(anyBlock(t, decoys))
	q.MinLevel = record.Level(max(0, rand.IntN(6)-2))
	q.OPStack = rand.IntN(4) == 0
	q.LocalSafe = q.OPStack && q.MinLevel == record.LocalUnsafe && rand.IntN(2) == 0
	switch m := &q.Messages[0]; rand.IntN(20) {
	case 0, 1:
		pick(world.Forgeries)(m)
	case 2: // on the last second of the window, or just after it
		q.Timeout = rand.Uint64N(100)
		q.Time = m.Time + record.ExpiryWindow - q.Timeout + rand.Uint64N(2)
	case 3:
		q.Time--
	case 4:
		q.Timeout = ^uint64(0) - rand.Uint64N(2)*q.Time // The sum overflows, or nearly.
	case 5:
		q.Malformed = true
	case 6: // of a block to come
		m.Number, m.Time = m.Number+1000, m.Time+10_000
		q.Time = m.Time
	case 10:
		q.Chain = unknownChain
	case 7, 8, 9:
		for range 1 + rand.IntN(4) {
			other := about(anyBlock(t, decoys))
			q.Messages, q.Time = append(q.Messages, other.Messages...), max(q.Time, other.Time)
		}
	}
	return q
}

func (c *client) checkSome(ctx context.Context) {
	questions := make([]record.Question, batchSize)
	c.world.Look(func(t *truth.Truth, decoys []common.Hash) {
		for i := range questions {
			questions[i] = anyQuestion(t, decoys)
		}
	})
	// A batch is answered as a whole, so one question's wait would hide the others' haste.
	alone := questions[0]
	if !alone.OPStack {
		alone.Wait = pick([]time.Duration{0, 0, 0, 300 * time.Millisecond, 4 * time.Second})
	}
	c.running.Go(func() { c.check(ctx, alone) })
	c.check(ctx, questions[1:]...)
}

// CheckOften asks every validator about a block's logs every few milliseconds, until the context ends.
func (cs *Clients) CheckOften(until context.Context, b *truth.Block) {
	cs.everywhere(func(c *client) {
		c.every(until, 5*time.Millisecond, func(ctx context.Context) { c.check(context.WithoutCancel(ctx), about(b)) })
	})
}

func (c *client) check(ctx context.Context, questions ...record.Question) {
	via := pick([]*rpc.Client{c.public, c.keyed})
	batch := make([]rpc.BatchElem, len(questions))
	for i, q := range questions {
		batch[i] = request(q)
	}
	call, err := c.timed(ctx, func(ctx context.Context) error { return via.BatchCallContext(ctx, batch) })
	if err != nil {
		return
	}
	for i, q := range questions {
		q.Keyed = via == c.keyed
		check := record.Check{Call: call, Question: q}
		result := *batch[i].Result.(*json.RawMessage)
		if refusal, ok := errors.AsType[rpc.Error](batch[i].Error); ok {
			check.Code, check.Reason = refusal.ErrorCode(), refusal.Error()
			check.Verdict = map[int]string{
				-320600: record.Invalid, -320501: record.Invalid, -32602: record.Invalid,
				-320602: record.Retry, -321401: record.Retry,
			}[check.Code]
		} else if q.OPStack && string(result) == "null" {
			check.Verdict, check.Level = record.Valid, q.MinLevel
		} else if !c.decode(call, batch[i].Method, result, &check) {
			continue
		}
		c.recorder.Write(func(r *record.Record) { r.Checks = append(r.Checks, check) })
	}
}

func request(q record.Question) rpc.BatchElem {
	executing := object{"chainID": q.Chain, "timestamp": hexutil.Uint64(q.Time), "timeout": hexutil.Uint64(q.Timeout)}
	call := rpc.BatchElem{Method: "belay_check", Result: new(json.RawMessage)}
	if q.OPStack {
		level := [...]string{"unsafe", "cross-unsafe", "safe", "finalized"}[q.MinLevel]
		if q.LocalSafe {
			level = "local-safe"
		}
		call.Method = pick([]string{"interop_checkAccessList", "supervisor_checkAccessList"})
		call.Args = []any{accessList(q), level, executing}
		return call
	}
	check := object{"minLevel": q.MinLevel.String(), "executing": executing}
	if q.Malformed || rand.IntN(3) == 0 {
		check["accessList"] = accessList(q)
	} else {
		check["messages"] = messages(q)
	}
	if ms := q.Wait.Milliseconds(); ms > 0 {
		check["wait"] = pick([]any{ms, hexutil.Uint64(ms)})
	}
	call.Args = []any{check}
	return call
}

func messages(q record.Question) (all []object) {
	for _, m := range q.Messages {
		all = append(all, object{"payloadHash": m.Payload, "identifier": object{
			"origin": m.Origin, "blockNumber": hexutil.Uint64(m.Number), "logIndex": hexutil.Uint64(m.Index),
			"timestamp": hexutil.Uint64(m.Time), "chainID": m.Chain,
		}})
	}
	return all
}

func accessList(q record.Question) (entries []common.Hash) {
	for _, m := range q.Messages {
		var lookup, chain common.Hash
		binary.BigEndian.PutUint64(chain[24:], uint64(m.Chain))
		binary.BigEndian.PutUint64(lookup[12:], m.Number)
		binary.BigEndian.PutUint64(lookup[20:], m.Time)
		binary.BigEndian.PutUint32(lookup[28:], uint32(m.Index))
		logHash := crypto.Keccak256(m.Origin[:], m.Payload[:])
		checksum := crypto.Keccak256Hash(crypto.Keccak256(logHash, lookup[:]), chain[:])
		copy(lookup[4:12], chain[24:])
		lookup[0], checksum[0] = 1, 3
		entries = append(entries, lookup, checksum)
	}
	if q.Malformed {
		return entries[:len(entries)-1]
	}
	return entries
}
