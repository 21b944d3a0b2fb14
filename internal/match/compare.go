package match

import (
	"errors"
	"math/rand/v2"
	"slices"
	"sort"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/logindex"
	"github.com/meridian-network/belay/internal/logindex/fill"
	"github.com/meridian-network/belay/internal/safety"
	"github.com/meridian-network/belay/internal/verdict"
	"github.com/meridian-network/belay/message"
)

// recentBlocks of each chain are nearly always in memory, and most messages name one of them.
const recentBlocks = 8

// Admit applies the rules that need no source block. It returns the index of the
// claim's chain, or else why the message is wrong. on is the executing chain's, or [safety.AnyDestination].
// A hit may know its claim's chain already.
func (h *Hit) Admit(state *safety.State, claim *message.Claim, on int, executing, timeout uint64) (int, api.Reason) {
	chain, known := h.Chain, h.Found || h.Unread
	if !known {
		chain, known = state.IndexOf(claim.ChainID)
	}
	if !known {
		return 0, api.ReasonUnknownChain
	}
	executesTooSoon := on != safety.AnyDestination && isTooSoonToExecute(state.Chain(on).Activation(), executing)
	if executesTooSoon || claim.Timestamp < state.Chain(chain).Activation() {
		return 0, api.ReasonNotActivated
	}
	switch err := message.CheckTime(claim.Timestamp, executing, timeout, state.Network().ExpiryWindowSeconds); {
	case err == nil:
		return chain, ""
	case errors.Is(err, message.ErrExpired):
		return 0, api.ReasonExpired
	}
	return 0, api.ReasonBeforeSource
}

// Logs is a validator's log index, and the means to fill it.
type Logs struct {
	Index  *logindex.Index
	Filler *fill.Filler
	// Asker is who waits for what is missing.
	Asker fill.Asker
	// Lacks, unless nil, is told of each block whose fingerprints lack a claim's log. It must not block.
	Lacks func(message.ChainID, api.Block)
	// Corroborated, unless nil, reports whether two validators have hashed a block alike, or at least the log that a claim
	// names, unless that is nil. If not, it has that done. It must not block.
	Corroborated func(message.ChainID, api.Block, *message.Claim, fill.Asker) bool
	// Coming, unless nil, reports whether a block's digester is about to share its logs.
	Coming func(message.ChainID, api.Block) bool
	// Yield, unless nil, lets other clients go first. A client chooses how many claims there are, and each may read the disk.
	Yield func()
}

// Trusts reports whether a claim that differs from a block's fingerprints is surely wrong. One faulty processor may have made them.
// It is true of the zero block. With no claim, it speaks of any.
func (l Logs) Trusts(c safety.Chain, b api.Block, claim *message.Claim) bool {
	return b == (api.Block{}) || l.Corroborated == nil || l.Corroborated(c.ID(), b, claim, l.Asker)
}

// WantFallen has a block fetched that is no longer live. It may have fallen while
// it was being digested, and then a fetch would only double the work.
func (l Logs) WantFallen(c safety.Chain, b api.Block) {
	if l.Coming == nil || !l.Coming(c.ID(), b) {
		l.want(c, b)
	}
}

// ConsumedBy returns the logs as the new blocks of one chain ask for them.
func (l Logs) ConsumedBy(chain int) Logs {
	l.Asker = fill.DigestOf(chain)
	return l
}

// want has a block fetched.
func (l Logs) want(c safety.Chain, b api.Block) {
	if l.Asker.Digests() {
		l.Filler.Need(c.ID(), b.Number, b.Hash)
	} else {
		l.Filler.Want(c.ID(), b.Number, b.Hash)
	}
}

// FinalAt returns the hash of a chain's final block at a height. If the index lacks it, it is asked for.
func (l Logs) FinalAt(chain message.ChainID, number uint64) (hash common.Hash, known bool) {
	at := message.Position{ChainID: chain, BlockNumber: number}
	if hash, known = l.Index.FinalAt(at); !known {
		l.Filler.WantFinal(at, fill.Public)
	}
	return hash, known
}

// Fallen returns the gone blocks with a number, in the order of their notices. If there are more than the
// core lists at once, it is another part of them each time, so that whoever keeps asking sees them all.
func Fallen(c safety.Chain, number uint64) []api.Block {
	fallen := c.Gone(number)
	if len(fallen) < safety.MaxSiblings {
		return fallen
	}
	return c.GoneAround(number, rand.Uint64())
}

// PrefetchMissed has the disk begin on the old ones among the claims that a [Table] did not find. It only saves time.
func (l Logs) PrefetchMissed(state *safety.State, claims []*message.Claim, hits []Hit) {
	for k, claim := range claims {
		if hits[k].Found || hits[k].Unread {
			continue
		}
		if i, known := state.IndexOf(claim.ChainID); known && claim.BlockNumber+recentBlocks < state.Chain(i).Top() {
			l.Index.Prefetch(claim.Position)
		}
	}
}

// Compare looks for a claim's log on its chain. It never waits for the network.
func (l Logs) Compare(c safety.Chain, claim message.Claim) verdict.Finding {
	if l.Yield != nil {
		l.Yield()
	}
	switch n := claim.BlockNumber; {
	case n < c.Height(api.Finalized):
		return l.compareFinal(c, claim)
	case mayBeOutOfDate(c, n):
		return verdict.Finding{Outcome: verdict.NotSeen}
	case n <= c.Top():
		return l.compareWith(c, c.At(n), claim)
	}
	top := c.At(c.Top())
	finding := l.absent(c, lastNeeded(c, claim.Timestamp), claim)
	// Blocks may share a timestamp, so the block may yet come until the chain has passed the message's.
	if top.Time <= claim.Timestamp {
		if finding.Lost == (api.Block{}) {
			return verdict.Finding{Outcome: verdict.NotSeen}
		}
		finding.Unbuilt, finding.Abandoned = claim.BlockNumber, c.Abandoned()
	}
	return finding
}

// lastNeeded returns the block against which a claim beyond a branch is held. The first block that is later than the
// claim proves as much as the top. If it is posted, that spares the wait for an idle chain's next block. And a top that
// has a sibling in a later batch must prove sound, and may wait for the very consumer that is to be refuted.
func lastNeeded(c safety.Chain, timestamp uint64) safety.Block {
	final := c.Height(api.Finalized)
	k := sort.Search(int(c.Top()-final), func(k int) bool { return c.At(final+uint64(k)).Time > timestamp })
	return c.At(final + uint64(k))
}

// mayBeOutOfDate reports whether what a branch has at a height may be out of date, or no block of the chain at all.
func mayBeOutOfDate(c safety.Chain, n uint64) bool {
	final := c.Height(api.Finalized)
	return n > final && (c.Stale() || c.MayBeRevived(n) || (c.At(min(n, c.Top())).Time == 0 && c.Top() > final))
}

// mayHaveTime reports whether a block may have a claim's timestamp. Its own is zero if it is known only from a batch.
func mayHaveTime(block, claimed uint64) bool { return block == 0 || block == claimed }

// isTooNew reports whether a claim's timestamp rules out every ancestor of a block. Timestamps never fall along a
// chain, so that settles a careless forgery without a fetch. An anchor above genesis may have no timestamp.
func isTooNew(claim *message.Claim, number, time uint64) bool {
	return claim.Timestamp > time && (time > 0 || number == 0)
}

func (l Logs) compareFinal(c safety.Chain, claim message.Claim) verdict.Finding {
	head := c.At(c.Height(api.Finalized))
	if isTooNew(&claim, head.Number, head.Time) {
		return l.absent(c, head, claim)
	}
	hash, known := l.Index.FinalAt(claim.Position)
	if !known {
		// The same goes for the oldest block indexed, below which a node may have kept nothing.
		if number, time := l.Filler.Lowest(c.ID()); claim.BlockNumber < number && isTooNew(&claim, number, time) {
			finding := l.absent(c, head, claim)
			finding.ByCopyOf.Number = number
			finding.ByCopyOf.Hash, _ = l.Index.Final(c.ID(), number)
			return finding
		}
		return verdict.Finding{Outcome: verdict.NotIndexed, Fetching: l.Filler.WantFinal(claim.Position, l.Asker)}
	}
	block := api.Block{Number: claim.BlockNumber, Hash: hash}
	return l.compareWith(c, safety.Block{Block: block, Level: api.Finalized, Digested: true}, claim)
}

func (l Logs) compareWith(c safety.Chain, b safety.Block, claim message.Claim) verdict.Finding {
	result := logindex.Differs
	if mayHaveTime(b.Time, claim.Timestamp) {
		result = l.Index.Match(b.Hash, claim)
		if result == logindex.Differs && l.Lacks != nil {
			l.Lacks(c.ID(), b.Block)
		}
	}
	switch {
	case result == logindex.Differs:
		finding := l.absent(c, b, claim)
		if b.Level > 0 && mayHaveTime(b.Time, claim.Timestamp) {
			finding.ByCopyOf = b.Block
		}
		return finding
	case b.Level == 0 && (result == logindex.Matches || voidedUnread(c, b)):
		return verdict.Finding{
			Outcome: verdict.Absent, Block: b, Reason: api.ReasonInvalidBlock, Lost: b.Block, Unbuilt: b.Number,
			Unread: result != logindex.Matches,
		}
	case result == logindex.Matches:
		return l.found(c, b, claim)
	case b.Level == api.Finalized:
		return verdict.Finding{Outcome: verdict.NotIndexed, Fetching: l.Filler.WantFinal(claim.Position, l.Asker)}
	case b.Digested && b.Number+recentBlocks < c.Top(): // Few of its other logs will be asked about.
		return verdict.Finding{Outcome: verdict.NotIndexed, Fetching: l.Filler.WantLog(b.Hash, claim.Position, l.Asker)}
	case b.Digested:
		l.want(c, b.Block)
	case b.Level == 0:
		l.WantFallen(c, b.Block)
	default:
		// Its digester is about to share it. Asking would only double the work.
		return verdict.Finding{Outcome: verdict.NotSeen}
	}
	return verdict.Finding{Outcome: verdict.NotIndexed}
}

// voidedUnread reports whether a block was voided before it was digested. Its logs may then never be read.
func voidedUnread(c safety.Chain, b safety.Block) bool { return !b.Digested && c.FellByVoid(b.Block) }

// absent returns the finding that a block lacks a log, and looks for a gone block that had it.
func (l Logs) absent(c safety.Chain, against safety.Block, claim message.Claim) verdict.Finding {
	finding := verdict.Finding{Outcome: verdict.Absent, Block: against, Reason: api.ReasonNoSuchLog}
	for _, gone := range slices.Backward(Fallen(c, claim.BlockNumber)) {
		switch l.Index.Match(gone.Hash, claim) {
		case logindex.Matches:
			finding.Reason, finding.Lost = api.ReasonRolledBack, gone
			return finding
		case logindex.Missing:
			if claim.BlockNumber > c.Top() {
				l.WantFallen(c, gone)
			}
		case logindex.Differs:
		}
	}
	return finding
}
