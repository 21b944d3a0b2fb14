package digest

import (
	"cmp"
	"context"
	"errors"
	"io"
	"net/url"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/base/bulk"
	"github.com/meridian-network/belay/internal/base/hedge"
	"github.com/meridian-network/belay/internal/base/sleep"
)

// No header commits to a log's hash. So a claim that matches a fingerprint is surely right, but one that differs may
// only have met a faulty processor. A validator's copy of a block is corroborated once two validators have each
// hashed the block, and got just that. Until then a mismatch proves nothing.

const (
	// knowledgePatience is how long the peers get to say what they know, before one of the others is asked to read.
	knowledgePatience = 200 * time.Millisecond
	// idlePatience is peerPatience for a hashing that can wait, and burstPatience for one that has to.
	idlePatience, burstPatience = 5 * time.Second, 20 * time.Second
	// slownessPace is how often a peer that has such an order is looked at.
	slownessPace = 250 * time.Millisecond
)

var (
	errHashingsDiffer = errors.New("two hashings of the block differ")
	errNoFingerprints = errors.New("the validator is of a release that gives no sum of fingerprints")
	errFallen         = errors.New("the block is no longer live")
	errNotHeld        = errors.New("the log index lacks the block")
)

// hasher is a validator that may hash a block.
type hasher struct {
	addr string
	self bool
	knowledge
	// answered is false if it has not said what it knows. It may be slow, or of 12f1ce31, which remembers no hashing.
	answered bool
}

// corroborate sees to it that this validator's copy of a block is corroborated. It repairs a wrong one.
func (d *Digester) corroborate(ctx context.Context, q question, class bulk.Class) error {
	err := d.compareHashings(ctx, q, class)
	if !errors.Is(err, errHashingsDiffer) {
		return err
	}
	if _, unread := d.audit(ctx, q); unread != nil {
		return err
	}
	return d.compareHashings(ctx, q, class) // The audit may have repaired the copy.
}

// compareHashings lists a block in the ledger, if two validators' hashings bear out this validator's copy.
func (d *Digester) compareHashings(ctx context.Context, q question, class bulk.Class) error {
	c := d.Replica.Load().Chain(int(q.Chain))
	if d.ledger.has(c, q.Block) {
		return nil
	}
	held, err := d.heldSum(ctx, q)
	if err != nil {
		return err
	}
	hashers := d.askHashers(ctx, q, held)
	k := slices.IndexFunc(hashers, func(h hasher) bool { return h.Corroborated != 0 })
	switch {
	case held == 0 && (k < 0 || q.Block.Number >= c.Height(api.Finalized)):
		d.Logs.Filler.Want(c.ID(), q.Block.Number, q.Block.Hash)
		return errNotHeld
	case k < 0:
		err = d.hashUntilTwoAgree(ctx, order{question: q, expected: held, class: class}, hashers)
	case held != 0 && held != hashers[k].Corroborated:
		if err = d.Logs.Filler.TakeCorrection(ctx, hashers[k].addr, c.ID(), q.Block, hashers[k].Corroborated); err == nil {
			d.alarm(q, "its fingerprints were wrong, and have been repaired")
		}
		fallthrough
	default: // If it is not held, its pages come from the peers.
		held = hashers[k].Corroborated
	}
	if err == nil {
		d.ledger.add(d.Replica.Load().Chain(int(q.Chain)), q.Block, held)
	}
	return err
}

// heldSum is [logindex.Index.HeldSum]. For an earlier version's copy, it is the sum of a reading that matches it.
func (d *Digester) heldSum(ctx context.Context, q question) (uint64, error) {
	c := d.Replica.Load().Chain(int(q.Chain))
	if sum := d.Logs.Index.HeldSum(c.ID(), q.Block); sum != 0 || !d.indexed(c, q.Block) {
		return sum, nil
	}
	if sound, err := d.audit(ctx, q); !sound {
		return 0, cmp.Or(err, errNotHeld)
	}
	own, _ := d.hashings.Get(q)
	return own.Fingerprints, nil
}

// askHashers returns the live validators, with what they know of a block. It waits for no more once they bear out a sum.
func (d *Digester) askHashers(ctx context.Context, q question, sum uint64) []hasher {
	ctx, cancel := context.WithTimeout(ctx, knowledgePatience)
	defer cancel()
	peers := d.Health.Peers()
	replies := make(chan hasher, len(peers))
	for _, addr := range peers {
		go func() {
			h := hasher{addr: addr}
			// A request that is cancelled costs its connection, so this one outlasts the wait for it.
			ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), peerSilence)
			defer cancel()
			h.answered = d.post(ctx, addr, knowledgePath, url.Values{}, q, func(reply io.Reader) error {
				return readMessage(reply, &h.knowledge)
			}) == nil
			replies <- h
		}()
	}
	hashers := []hasher{{addr: cmp.Or(d.addressOf(d.Health.Name)...), self: true, answered: true}}
	hashers[0].Own, _ = d.hashings.Get(q)
	for len(hashers) <= len(peers) && !bearOut(hashers, sum) && ctx.Err() == nil {
		select {
		case h := <-replies:
			hashers = append(hashers, h)
		case <-ctx.Done():
		}
	}
	for _, addr := range peers {
		if !slices.ContainsFunc(hashers, func(h hasher) bool { return h.addr == addr }) {
			hashers = append(hashers, hasher{addr: addr})
		}
	}
	return d.inTurn(q, hashers)
}

func bearOut(hashers []hasher, sum uint64) bool {
	agreeing := 0
	for _, h := range hashers {
		if h.Corroborated == sum {
			agreeing += 2
		} else if h.Own.Fingerprints == sum {
			agreeing++
		}
	}
	return sum != 0 && agreeing >= 2
}

// inTurn sorts the hashers of a block in the same way on every validator, so that all ask the same one to read it.
func (d *Digester) inTurn(q question, hashers []hasher) []hasher {
	place := func(h hasher) uint64 {
		place := xxhash.Sum64(append(q.Block.Hash[:], h.addr...)) >> 1
		if !h.answered || d.Health.PeerIsSlow(h.addr) {
			place |= 1 << 63
		}
		return place
	}
	slices.SortFunc(hashers, func(a, b hasher) int { return cmp.Compare(place(a), place(b)) })
	return hashers
}

// hashUntilTwoAgree has validators hash a block, until two have got what an order expects.
func (d *Digester) hashUntilTwoAgree(ctx context.Context, o order, hashers []hasher) error {
	if bearOut(hashers, o.expected) {
		return nil
	}
	k := slices.IndexFunc(hashers, func(h hasher) bool { return h.Own.Fingerprints == o.expected })
	if k < 0 {
		var err error
		k, err = d.firstToAgree(ctx, o, hashers, o.compare)
		if err != nil {
			return err
		}
	}
	first := hashers[k].Own
	return d.secondAmong(ctx, o, slices.Delete(hashers, k, k+1), first)
}

// compare returns nil if a hashing has the fingerprints that are expected. One of 12f1ce31 says nothing of those.
func (o order) compare(h hashing) error {
	switch h.Fingerprints {
	case o.expected:
		return nil
	case 0:
		return errNoFingerprints
	}
	return errHashingsDiffer
}

func (h hashing) compare(other hashing) error {
	if !h.alike(other) {
		return errHashingsDiffer
	}
	return nil
}

// secondAmong returns nil once one of some validators has hashed a block as another has.
// Only a cluster's one voter makes do with hashing it again itself, if they are dead or slow: it has a quorum without any other.
func (d *Digester) secondAmong(ctx context.Context, o order, hashers []hasher, first hashing) error {
	if !d.onlyVoter() {
		_, err := d.firstToAgree(ctx, o, hashers, first.compare)
		return err
	}
	again := o
	again.again = true
	ctx, differ := context.WithCancelCause(ctx)
	defer differ(nil)
	patience := max(readerPatience, d.patienceFor(o.class))
	_, err := hedge.First(ctx, 2, patience, func(ctx context.Context, k int, _ func(time.Duration)) (_ int, err error) {
		if k == 0 {
			k, err = d.firstToAgree(ctx, o, hashers, first.compare)
		} else {
			k, err = d.firstToAgree(ctx, again, []hasher{{self: true}}, first.compare)
		}
		if errors.Is(err, errHashingsDiffer) {
			differ(err)
		}
		return k, err
	})
	if cause := context.Cause(ctx); errors.Is(cause, errHashingsDiffer) {
		return cause // No hashing that agrees outweighs one that differs.
	}
	return err
}

// firstToAgree gives an order to one validator after another. It returns the index of one whose hashing agrees, and notes that hashing.
func (d *Digester) firstToAgree(ctx context.Context, o order, hashers []hasher, compare func(hashing) error) (int, error) {
	var differed atomic.Bool
	patience := d.patienceFor(o.class)
	k, err := hedge.First(ctx, len(hashers), patience, func(ctx context.Context, k int, wait func(time.Duration)) (_ int, err error) {
		h := &hashers[k]
		if h.self {
			h.Own, err = d.ownHashing(ctx, o, d.Health.Peers())
		} else {
			if patience > peerPatience && k+1 < len(hashers) {
				addr := h.addr // The caller may change hashers before this has begun.
				go func() { d.passOnIfSlow(ctx, addr, wait) }()
			}
			h.Own, err = d.peerHashing(ctx, o, h.addr)
		}
		if err != nil {
			return k, err
		}
		if err = compare(h.Own); errors.Is(err, errHashingsDiffer) {
			differed.Store(true)
		}
		return k, err
	})
	if differed.Load() {
		d.alarm(o.question, errHashingsDiffer.Error())
	}
	return k, err
}

// passOnIfSlow ends the patience with a peer once it says that it is slow. It often finds that out only in the burst
// that has brought it the order, and would then take seconds over its backlog while the others have none.
func (d *Digester) passOnIfSlow(ctx context.Context, addr string, wait func(time.Duration)) {
	for sleep.For(ctx, slownessPace) {
		if d.Health.PeerIsSlow(addr) {
			wait(0)
			return
		}
	}
}

// patienceFor is how long a validator gets for a hashing, before the next is asked too. In a burst each one makes it
// wait, and two would then do it once the burst is over. So does a narrow link, and the peers' are probably like this one's.
func (d *Digester) patienceFor(class bulk.Class) time.Duration {
	switch {
	case class != bulk.Published && (d.inBurst() || d.Link.State().Narrow()):
		return burstPatience
	case class == bulk.Spare:
		return idlePatience
	}
	return peerPatience
}

// peersInTurn returns the hashers other than this validator, without asking them anything.
func (d *Digester) peersInTurn(q question) (hashers []hasher) {
	for _, addr := range d.Health.Peers() {
		hashers = append(hashers, hasher{addr: addr, answered: true})
	}
	return d.inTurn(q, hashers)
}

// secondHashing returns nil once another validator has hashed a block as this one has.
func (d *Digester) secondHashing(ctx context.Context, q question, own hashing) error {
	return d.secondAmong(ctx, order{question: q, expected: own.Fingerprints}, d.peersInTurn(q), own)
}
