package digest

import (
	"cmp"
	"context"
	"math"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/base/bulk"
	"github.com/meridian-network/belay/internal/base/sleep"
	"github.com/meridian-network/belay/internal/safety"
)

// The nodes may prune a block's receipts, and then it can never be hashed again. So each block is corroborated soon
// after its digest, whether or not any claim differs. Finality and the archive wait for that.

const (
	// A chain's job looks for new blocks each rehashPace, and takes rehashBatch of them at once.
	rehashPace, rehashBatch = 250 * time.Millisecond, 8
	// After a failure it goes back to the unfinalized blocks within longWait, and to the final ones within maxRehashPause.
	maxRehashPause = 10 * time.Second
)

// rehashJob is how far one chain's second hashings have come. Its unfinalized blocks never wait for its final ones.
type rehashJob struct {
	chain int
	// Each attempt, while it is under way, owns the fields beside it.
	unfinalized *attempt
	// passed is the last block that has been tried. If any has failed, the job begins again at the finalized head when again is due.
	passed api.Block
	again  backoff

	final *attempt
	// swept is the finalized head's number at the last sweep of the ledger.
	swept  uint64
	missed backoff

	finality finalityWait
	saving   saveJob
}

// backoff is a pause that doubles with each failure in a row.
type backoff struct {
	pause time.Duration
	// due is zero unless a pause has begun.
	due time.Time
}

func (b *backoff) begin(longest time.Duration) {
	if b.due.IsZero() {
		b.pause = min(max(rehashPace, 2*b.pause), longest)
		b.due = time.Now().Add(b.pause)
	}
}

// end reports whether a pause has just run out.
func (b *backoff) end() bool {
	if b.due.IsZero() || time.Now().Before(b.due) {
		return false
	}
	b.due = time.Time{}
	return true
}

func (d *Digester) keepRehashing(ctx context.Context) {
	var jobs []*rehashJob
	var told hashedReports
	saved := time.Now()
	for looked := time.Now(); sleep.For(ctx, pace); {
		snapshot, changed := d.Replica.Watch()
		state, due, awaited := snapshot.State, time.Since(looked) >= rehashPace, false
		for len(jobs) < min(len(d.Chains()), len(state.Network().Chains)) {
			jobs = append(jobs, &rehashJob{chain: len(jobs)})
		}
		for _, job := range jobs {
			// An order that waits at a peer holds a connection. So in a burst, only finality's are given.
			if d.noteFinalityWait(job, state) {
				awaited = true
			} else if !due || d.putsOffSpareWork(job.chain) {
				continue
			}
			d.advanceJob(ctx, job, state.Chain(job.chain))
		}
		if due {
			looked = time.Now()
		}
		if time.Since(saved) >= savePace {
			saved = time.Now()
			d.saveAwaited(ctx, jobs, state)
		}
		if due || awaited {
			d.reportHashed(ctx, &told, jobs, state, awaited)
		}
		if !awaited {
			sleep.Unless(ctx, rehashPace-pace-time.Since(looked), changed)
		}
	}
}

// advanceJob begins on a chain's unfinalized blocks and on its final ones, unless it is busy with them or has none.
func (d *Digester) advanceJob(ctx context.Context, job *rehashJob, c safety.Chain) {
	if job.unfinalized == nil || job.unfinalized.ended() {
		if batch := job.nextUnfinalized(c, d.ledger); len(batch) > 0 {
			class := bulk.Spare
			if !job.finality.since.IsZero() {
				class = bulk.Awaited
			}
			job.unfinalized = d.begin(job.unfinalized, func() error { return d.rehashUnfinalized(ctx, job, batch, class) })
		}
	}
	if job.final == nil || job.final.ended() {
		job.missed.end()
		lowest, _ := d.Logs.Filler.Lowest(c.ID())
		mayTry := job.missed.due.IsZero() && d.ledger.openFinal(c, lowest, math.MaxUint64) != nil
		if mayTry || job.swept != c.Height(api.Finalized) {
			job.final = d.begin(nil, func() error { d.rehashFinal(ctx, job, c, lowest); return nil })
		}
	}
}

// rehashUnfinalized takes one batch after another, until it has tried every block that has a digest, or a burst begins.
func (d *Digester) rehashUnfinalized(ctx context.Context, job *rehashJob, batch []api.Block, class bulk.Class) error {
	for len(batch) > 0 && ctx.Err() == nil {
		if _, err := d.corroborateAll(ctx, job.chain, batch, class); err != nil {
			job.again.begin(longWait)
			return err
		}
		if d.putsOffSpareWork(job.chain) {
			return nil
		}
		batch = job.nextUnfinalized(d.Replica.Load().Chain(job.chain), d.ledger)
	}
	if job.again.due.IsZero() {
		job.again = backoff{}
	}
	return nil
}

// nextUnfinalized moves the job on, over blocks that have a digest. It goes back only once it has tried them all.
func (job *rehashJob) nextUnfinalized(c safety.Chain, l *ledger) (batch []api.Block) {
	hasNext := func() bool {
		return job.passed.Number < c.Height(api.LocalUnsafe) && c.At(job.passed.Number+1).Digested
	}
	if !c.Has(job.passed) || (!hasNext() && job.again.end()) {
		job.passed = c.At(c.Height(api.Finalized)).Block
	}
	for len(batch) < rehashBatch && hasNext() {
		if job.passed = c.At(job.passed.Number + 1).Block; !l.has(c, job.passed) {
			batch = append(batch, job.passed)
		}
	}
	return batch
}

// rehashFinal takes the final blocks that were missed, from the lowest that the index keeps, for as long as any succeeds.
func (d *Digester) rehashFinal(ctx context.Context, job *rehashJob, c safety.Chain, lowest uint64) {
	if job.swept != c.Height(api.Finalized) {
		job.swept = c.Height(api.Finalized)
		d.sweep(c)
	}
	for job.missed.due.IsZero() && ctx.Err() == nil && !d.Link.IsReserved() {
		open := d.ledger.openFinal(c, lowest, job.swept)
		if open == nil {
			job.missed = backoff{}
			return
		}
		if d.corroborateFinal(ctx, job.chain, c, drawBatch(open)) == 0 {
			job.missed.begin(maxRehashPause)
		}
	}
}

// drawBatch draws a run of blocks. Some may never be corroborated, and must not hold up the others.
func drawBatch(open safety.Spans) safety.Span {
	drawn := open[rand.IntN(len(open))]
	first := drawn.From + rand.N((drawn.To-drawn.From)/rehashBatch+1)*rehashBatch
	return safety.Span{From: first, To: min(drawn.To, first+rehashBatch-1)}
}

// corroborateFinal returns how many of a batch of final blocks it has corroborated.
func (d *Digester) corroborateFinal(ctx context.Context, chain int, c safety.Chain, batch safety.Span) int {
	var blocks []api.Block
	for number := batch.From; number <= batch.To; number++ {
		if hash := d.finalAt(c, number); hash != (common.Hash{}) {
			blocks = append(blocks, api.Block{Number: number, Hash: hash})
		}
	}
	corroborated, _ := d.corroborateAll(ctx, chain, blocks, bulk.Spare)
	d.sweep(c)
	return corroborated
}

// finalAt returns zero if the hash is not known.
func (d *Digester) finalAt(c safety.Chain, number uint64) common.Hash {
	if number == c.Height(api.Finalized) {
		return c.At(number).Hash
	}
	hash, _ := d.Logs.Index.Final(c.ID(), number)
	return hash
}

func (d *Digester) sweep(c safety.Chain) {
	d.ledger.sweep(c, func(number uint64) common.Hash { return d.finalAt(c, number) })
}

// corroborateAll returns how many blocks it has corroborated, and why the first of the others failed.
func (d *Digester) corroborateAll(
	ctx context.Context, chain int, blocks []api.Block, class bulk.Class,
) (corroborated int, _ error) {
	var all sync.WaitGroup
	failures := make([]error, len(blocks))
	for k, b := range blocks {
		all.Go(func() { failures[k] = d.corroborateInTime(ctx, blockQuestion(chain, b), class) })
	}
	all.Wait()
	for _, err := range failures {
		if err == nil {
			corroborated++
		}
	}
	return corroborated, cmp.Or(failures...)
}
