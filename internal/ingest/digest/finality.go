package digest

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/safety"
)

// The core finalizes a block only once a [safety.Hashed] record covers it. Any voter whose copy is corroborated,
// and saved (saving.go), may propose that. The others then need no node to corroborate theirs, as they compare with it.
//
// If a chain's nodes are gone, no second hashing can be had, and its consumers' finality must not wait for ever. Its
// blocks are then finalized with one hashing. Each ledger goes on listing them, so a mismatch with them stays retry.

// hashedPace is how often the first validator in turn reports for all chains. Each later one waits as long again.
const hashedPace = 2 * time.Second

// finalityWait is one chain's finality, while it waits for a second hashing.
type finalityWait struct {
	// number is the block that it has waited for since a time, which is zero if it waits for none.
	number uint64
	since  time.Time
	// served is when its chain's nodes last counted as serving it.
	served time.Time
}

// isUnserved reports whether finality has waited for long on a chain whose nodes are gone.
func (w finalityWait) isUnserved() bool { return !w.since.IsZero() && time.Since(w.served) > longWait }

// noteFinalityWait reports whether a job's chain has a block that lacks only its second hashing to be final.
func (d *Digester) noteFinalityWait(job *rehashJob, state *safety.State) bool {
	c, w := state.Chain(job.chain), &job.finality
	number, _ := c.AwaitsHashing()
	waits := state.FinalityAwaitsHashing(job.chain)
	if !w.since.IsZero() && (!waits || number != w.number) {
		*w = finalityWait{}
		d.unhashed.Delete(job.chain)
	}
	if !waits {
		return false
	}
	if w.since.IsZero() {
		*w = finalityWait{number: number, since: time.Now(), served: time.Now()}
	}
	if !d.Unserved(c.ID()) {
		w.served = time.Now()
	}
	if time.Since(w.since) > problemAfter {
		d.unhashed.Store(job.chain, d.finalityProblem(job, state, c.At(number).Block))
	}
	return true
}

func (d *Digester) finalityProblem(job *rehashJob, state *safety.State, b api.Block) api.Problem {
	c := state.Chain(job.chain)
	if (d.ledger.has(c, b) || job.finality.isUnserved()) && (d.isReader() || !d.isSaved(state, c, b)) {
		detail := fmt.Sprintf("block %v is not finalized until some voter's disk, or the archive, has its logs", b)
		return api.Problem{Kind: api.ProblemAwaitsDisk, Block: &b, Detail: detail}
	}
	detail := fmt.Sprintf("block %v is not finalized until two validators have hashed it alike", b)
	if job.unfinalized != nil && job.unfinalized.failure() != nil {
		detail += fmt.Sprintf(": %.300s", strings.ReplaceAll(job.unfinalized.failure().Error(), "\n", "; "))
	}
	return api.Problem{Kind: api.ProblemAwaitsHashing, Block: &b, Detail: detail}
}

// hashedReports is a validator's turn to propose a [safety.Hashed] record.
type hashedReports struct {
	last *attempt
	// untold is since when it has known more than the agreed state, or zero. oldest is what it then knew of one chain.
	untold time.Time
	oldest safety.Link
}

// reportHashed proposes what this validator has corroborated: at once if finality waits, and otherwise in its turn.
func (d *Digester) reportHashed(ctx context.Context, r *hashedReports, jobs []*rehashJob, state *safety.State, awaited bool) {
	if d.isReader() || (r.last != nil && !r.last.ended()) {
		return
	}
	var record safety.Hashed
	ends := false
	for _, job := range jobs {
		if b, found := d.hashedThrough(job, state); found {
			record.Through = append(record.Through, safety.Link{Chain: uint32(job.chain), Block: b})
			ends = ends || (awaited && !job.finality.since.IsZero())
		}
	}
	if len(record.Through) == 0 {
		r.untold = time.Time{}
		return
	}
	if from, _ := state.Chain(int(r.oldest.Chain)).AwaitsHashing(); r.untold.IsZero() || from > r.oldest.Block.Number {
		r.untold, r.oldest = time.Now(), record.Through[0]
	}
	if ends || time.Since(r.untold) >= time.Duration(1+d.Health.Rank(0))*hashedPace {
		r.untold = time.Time{}
		r.last = d.begin(nil, func() error { return d.batcher.Append(ctx, &record) })
	}
}

// hashedThrough returns the highest block of a chain that finality need no longer wait for, if that is news.
func (d *Digester) hashedThrough(job *rehashJob, state *safety.State) (through api.Block, found bool) {
	c, unserved := state.Chain(job.chain), job.finality.isUnserved()
	from, awaits := c.AwaitsHashing()
	top := c.Height(api.LocalUnsafe)
	if unserved {
		top = c.Height(api.CrossSafe)
	}
	for n := from; awaits && n <= top; n++ {
		b := c.At(n).Block
		if !unserved && !d.ledger.has(c, b) {
			break
		}
		isLost := unserved && d.isGivenUp(c, b)
		if !isLost && !d.isSaved(state, c, b) {
			break
		}
		through, found = b, true
	}
	return through, found
}
