package check

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/match"
	"github.com/meridian-network/belay/message"
)

// wait is what a queue knows of a check that waits, beside its question.
type wait struct {
	// until is when the wait is up, as [held.since] counts.
	until time.Duration
	// last is the retry that the check is held with. It is zero until then, while the check waits for nodes.
	last api.Answer
	// sure is set if no other validator could have done better than that retry.
	sure bool
}

func (w *wait) isHeld() bool { return w.last.Verdict != "" }

// record is a check that waits, in about 70 bytes if it has one message. It has no pointers, so the collector never
// looks at the millions that a halt leaves. A record never leaves the process.
//
//	length (4) | until (8) | ID (8) | flags | reason | level | give back | wait | old enough at | executing | claim...
//	executing: chain | timestamp | timeout
//	claim:     chain | number | timestamp | index | checksum (32) | found | [hash of the block that has it (32)]
//
// Other numbers are varints. A chain is a length, and its ID without the leading zeros.
type record []byte

// The places of a record's fixed fields, and the length of them all.
const (
	untilAt = 4
	idAt    = untilAt + 8
	flagsAt = idAt + 8
	fixed   = flagsAt + 4
)

const (
	isHeld = 1 << iota
	isSure
	isHaltedAltogether
	isPosted
	isUnbound
)

func flagIf(flag byte, set bool) byte {
	if set {
		return flag
	}
	return 0
}

// reasons numbers those that a queue has met. They come from the decider, so they are few.
type reasons []api.Reason

func (all *reasons) numberOf(reason api.Reason) byte {
	k := slices.Index(*all, reason)
	if k < 0 {
		k, *all = len(*all), append(*all, reason)
	}
	return byte(k) //nolint:gosec // There are a dozen.
}

// encode overwrites a record. hits is empty, or has one for each claim.
func (all *reasons) encode(r record, q *Question, hits []match.Hit, w *wait) record {
	r = binary.LittleEndian.AppendUint32(r[:0], 0)
	r = binary.LittleEndian.AppendUint64(r, uint64(w.until)) //nolint:gosec // It is read back the same way.
	r = binary.LittleEndian.AppendUint64(r, q.ID)
	flags := flagIf(isHeld, w.isHeld()) | flagIf(isSure, w.sure) | flagIf(isHaltedAltogether, w.last.HaltedAltogether) |
		flagIf(isPosted, q.Posted) | flagIf(isUnbound, q.Unbound)
	r = append(r, flags, all.numberOf(w.last.Reason), byte(q.MinLevel), byte(q.GiveBack))
	r = binary.AppendUvarint(binary.AppendVarint(r, int64(q.Wait)), w.last.OldEnoughAt)
	r = appendChain(r, &q.Executing.ChainID)
	r = binary.AppendUvarint(binary.AppendUvarint(r, uint64(q.Executing.Timestamp)), uint64(q.Executing.Timeout))
	for k := range q.Claims {
		claim := &q.Claims[k]
		r = binary.AppendUvarint(appendChain(r, &claim.ChainID), claim.BlockNumber)
		r = binary.AppendUvarint(binary.AppendUvarint(r, claim.Timestamp), uint64(claim.LogIndex))
		if r = append(r, claim.Checksum[:]...); k < len(hits) && hits[k].Found {
			r = append(append(r, 1), hits[k].Block.Hash[:]...)
		} else {
			r = append(r, 0)
		}
	}
	binary.LittleEndian.PutUint32(r, uint32(len(r))) //nolint:gosec // A request has 4 MiB at most.
	return r
}

func appendChain(r record, id *message.ChainID) record {
	digits := id[:]
	for len(digits) >= 8 && binary.BigEndian.Uint64(digits) == 0 {
		digits = digits[8:]
	}
	for len(digits) > 0 && digits[0] == 0 {
		digits = digits[1:]
	}
	return append(append(r, byte(len(digits))), digits...) //nolint:gosec // An ID has 32.
}

// records yields those that follow each other in some bytes.
type records []byte

func (all records) each(yield func(record) bool) {
	for len(all) > 0 {
		length := binary.LittleEndian.Uint32(all)
		if !yield(record(all[:length])) {
			return
		}
		all = all[length:]
	}
}

func (r record) until() time.Duration {
	return time.Duration(binary.LittleEndian.Uint64(r[untilAt:])) //nolint:gosec // See encode.
}

func (r record) isHeld() bool { return r[flagsAt]&isHeld != 0 }

// decodeWait reads all but the executing chain and the claims, and returns a reader of those.
func (all reasons) decodeWait(r record, q *Question, w *wait) (rest fields) {
	flags, reason := r[flagsAt], all[r[flagsAt+1]]
	*q = Question{
		ID: binary.LittleEndian.Uint64(r[idAt:]), MinLevel: api.Level(r[flagsAt+2]), GiveBack: GiveBack(r[flagsAt+3]),
		Posted: flags&isPosted != 0, Unbound: flags&isUnbound != 0,
	}
	asked, length := binary.Varint(r[fixed:])
	q.Wait, rest = time.Duration(asked), fields(r[fixed+length:])
	*w = wait{until: r.until(), sure: flags&isSure != 0}
	if oldEnoughAt := rest.number(); r.isHeld() {
		w.last = retry(reason)
		w.last.HaltedAltogether, w.last.OldEnoughAt = flags&isHaltedAltogether != 0, oldEnoughAt
	}
	return rest
}

// decode adds a record's check to a batch. Its Claims may point to an old copy of the batch's, which is as good.
func (all reasons) decode(r record, b *Batch) {
	b.Questions, b.waits = append(b.Questions, Question{}), append(b.waits, wait{})
	q, first := &b.Questions[len(b.Questions)-1], len(b.Claims)
	rest := all.decodeWait(r, q, &b.waits[len(b.waits)-1])
	rest.chain(&q.Executing.ChainID)
	q.Executing.Timestamp = hexutil.Uint64(rest.number())
	q.Executing.Timeout = hexutil.Uint64(rest.number())
	for len(rest) > 0 {
		b.Claims, b.foundIn = append(b.Claims, message.Claim{}), append(b.foundIn, common.Hash{})
		claim := &b.Claims[len(b.Claims)-1]
		rest.chain(&claim.ChainID)
		claim.BlockNumber = rest.number()
		claim.Timestamp = rest.number()
		claim.LogIndex = uint32(rest.number()) //nolint:gosec // It was one.
		claim.Checksum = common.Hash(rest.take(common.HashLength))
		if found := rest.take(1)[0] != 0; found {
			b.foundIn[len(b.foundIn)-1] = common.Hash(rest.take(common.HashLength))
		}
	}
	q.Claims = slices.Clip(b.Claims[first:])
}

// fields is the part of a record that is yet to be read.
type fields []byte

func (f *fields) take(length int) (taken []byte) {
	taken, *f = (*f)[:length], (*f)[length:]
	return taken
}

func (f *fields) number() uint64 {
	n, length := binary.Uvarint(*f)
	*f = (*f)[length:]
	return n
}

// chain reads into an ID that is zero.
func (f *fields) chain(id *message.ChainID) {
	digits := f.take(int(f.take(1)[0]))
	copy(id[len(id)-len(digits):], digits)
}
