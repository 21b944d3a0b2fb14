package capacity

import (
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/meridian-network/belay/meridian/internal/feed"
	"github.com/meridian-network/belay/meridian/internal/traffic"
	"github.com/meridian-network/belay/message"
)

const (
	// definiteAfter is how long a block has been out before it is asked about, as for
	// check_ms. A validator whose ingest falls further behind says retry, and misses.
	definiteAfter = time.Second
	refreshEvery  = 100 * time.Millisecond
)

// deck draws messages as the workload's entry points do: unevenly over chains, ages and keys.
type deck struct {
	plan         *traffic.Plan
	feeds        []*feed.Follower
	chains, ages traffic.Weighted

	// suits has the blocks to draw from, by chain and age. Only refresh changes it.
	suits     atomic.Pointer[[][feed.Oldest + 1][]*suit]
	refreshed time.Time
}

// suit is one block's messages. A message takes five hashes to derive, which is more than
// the validator spends on it, so those of fresh blocks are kept once they have been drawn.
type suit struct {
	block *traffic.Block
	ranks traffic.Zipf
	kept  []atomic.Pointer[card]
}

// card is a message in both its forms.
type card struct {
	message message.Message
	claim   message.Claim
	// forged says that the right answer is invalid.
	forged bool
}

func newDeck(plan *traffic.Plan, feeds []*feed.Follower) *deck {
	age := plan.Workload.Traffic.MessageAge
	return &deck{plan: plan, feeds: feeds, chains: traffic.NewWeighted(plan.Shares...), ages: traffic.NewWeighted(age.Fresh, age.Minutes, age.Oldest)}
}

// refresh takes in new blocks, unless it has lately. It is for one goroutine.
func (d *deck) refresh(now time.Time) {
	if now.Sub(d.refreshed) < refreshEvery {
		return
	}
	d.refreshed = now
	suits := make([][feed.Oldest + 1][]*suit, len(d.feeds))
	for chain, f := range d.feeds {
		branch := f.Branch().Through(d.plan.Chains[chain].NumberAt(now.Add(-definiteAfter)))
		for age := range feed.Oldest + 1 {
			blocks := branch.Aged(age, uint64(now.Unix()), uint64(stepPeriod.Seconds()))
			for i := range blocks {
				suits[chain][age] = append(suits[chain][age], d.suitOf(&blocks[i].Block, age))
			}
		}
	}
	d.suits.Store(&suits)
}

func (d *deck) suitOf(block *traffic.Block, age feed.Age) *suit {
	if before := d.suits.Load(); before != nil && age == feed.Fresh {
		for _, s := range (*before)[block.Chain][age] {
			if s.block.Number == block.Number {
				return s
			}
		}
	}
	s := &suit{block: block, ranks: traffic.NewZipf(block.Messages, d.plan.Workload.Checks.KeySkew)}
	if age == feed.Fresh {
		s.kept = make([]atomic.Pointer[card], block.Messages)
	}
	return s
}

func (d *deck) draw(random *rand.Rand) *card {
	suits := (*d.suits.Load())[d.chains.Pick(random.Float64())][d.ages.Pick(random.Float64())]
	s := suits[random.IntN(len(suits))]
	k := s.block.Ranked(s.ranks.Rank(random.Float64()))
	forged := random.Float64() < d.plan.Workload.Checks.Mix.Forged
	keeps := s.kept != nil && !forged
	if keeps {
		if c := s.kept[k].Load(); c != nil {
			return c
		}
	}
	m := d.plan.Message(s.block.Message(k))
	if forged {
		m.PayloadHash[random.IntN(len(m.PayloadHash))] ^= 1
	}
	c := &card{m, m.Claim(), forged}
	if keeps {
		s.kept[k].Store(c)
	}
	return c
}
