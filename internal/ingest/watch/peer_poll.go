package watch

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/meridian-network/belay/internal/base/latest"
	"github.com/meridian-network/belay/internal/base/sleep"
	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/internal/verdict"
)

// peerPoll asks the other validators for their word, and sums it up. Each is asked at its own pace, so that a distant one holds up no other.
type peerPoll struct {
	*Exchange
	answered latest.Prompt

	mu    sync.Mutex
	peers []*polledPeer
	// alive has those that were, when last summed up. lost is [verdict.Peers.Lost].
	alive []string
	lost  time.Time
}

// polledPeer is one peer.
type polledPeer struct {
	addr string
	// asking, unless zero, is when the request was sent that is under way.
	asking time.Time
	// asked is when the last was sent that has ended, with word or err. It is zero if the peer has been dead since, or no word was needed.
	asked time.Time
	took  time.Duration
	word  word
	err   error
	// seen and peersSaw are the blocks that it last named, at a time and in a life. They outlast that, in an entry with no address.
	seen, peersSaw []ReadBlock
	given          time.Time
	life           uint64
}

// slowness is how long the peer's last request took, or the present one has.
func (p *polledPeer) slowness(now time.Time) time.Duration {
	return max(p.took, now.Sub(cmp.Or(p.asking, now)))
}

// rests reports whether the peer is left alone for now, as its last reply was long. That names each block of settlement
// which the log lacks. So it grows when the log is slow, and could fill the link that the log needs.
func (p *polledPeer) rests(now time.Time, noticeWaits bool) bool {
	// An entry takes about 90 bytes, which makes 30 kB a second. So do four chains' heights.
	const perEntry, chainsPerEntry = 3 * time.Millisecond, 4
	entries, longest := 0, verdict.MaxLag/2
	for _, b := range slices.Concat(p.word.Seen, p.word.PeersSaw) {
		entries += 1 + len(b.Way) + len(b.Others) + len(b.Through)/chainsPerEntry
	}
	if noticeWaits {
		longest = verdict.MaxLag / 5
	}
	return now.Sub(p.asked) < min(time.Duration(entries)*perEntry, longest)
}

// keepAskingForWord asks every live validator, and often for as long as any watcher needs that.
func (e *Exchange) keepAskingForWord(ctx context.Context) {
	var requests sync.WaitGroup
	defer requests.Wait()
	c := &peerPoll{Exchange: e, answered: latest.NewPrompt()}
	for paced, asked := (time.Time{}), (time.Time{}); sleep.Unless(ctx, hearingPace-time.Since(paced), c.answered); {
		c.mu.Lock()
		if now := time.Now(); now.Sub(paced) >= hearingPace {
			paced = now
			switch {
			case !c.isDue(asked, now):
			case c.needed(asked, now):
				asked = now
				c.ask(ctx, &requests, now)
			default:
				c.forget(func(*polledPeer) bool { return true })
			}
		}
		c.sumUp()
		c.mu.Unlock()
	}
}

// isDue reports whether the peers may be asked again. A notice that waits for their word is not kept to [askingPace].
func (c *peerPoll) isDue(asked, now time.Time) bool {
	return now.Sub(asked) >= askingPace(len(c.watchers())) || c.settlement().NeedsTelling(now)
}

// needed is given when the peers were last asked.
func (c *peerPoll) needed(asked, now time.Time) bool {
	needs := func(w *Watcher) bool { return w.NeedsWord(now) }
	return now.Sub(asked) > standbyPace || !c.settlement().Reaches(now) || c.settlement().NeedsTelling(now) ||
		c.mayAbandon() || len(c.peersRead.Load()) > 0 || slices.ContainsFunc(c.watchers(), needs)
}

// mayAbandon reports whether a chain's silence is being timed. A voter that hears it for a moment may stop before it is next asked.
func (c *peerPoll) mayAbandon() bool {
	state := c.replica.Load().State
	for k, lasted := range c.silences.Load().lasted {
		if k > 0 && lasted > 0 && c.abandonAfter() > 0 && !state.Chain(k-1).Abandoned() {
			return true
		}
	}
	return false
}

func (c *peerPoll) peer(addr string) *polledPeer {
	if k := slices.IndexFunc(c.peers, func(p *polledPeer) bool { return p.addr == addr }); k >= 0 {
		return c.peers[k]
	}
	c.peers = append(c.peers, &polledPeer{addr: addr})
	return c.peers[len(c.peers)-1]
}

// ask sends a request to each live peer that has none under way, and does not rest.
func (c *peerPoll) ask(ctx context.Context, requests *sync.WaitGroup, now time.Time) {
	for _, addr := range c.Health.Peers() {
		if p := c.peer(addr); p.asking.IsZero() && !p.rests(now, c.settlement().NeedsTelling(now)) {
			p.asking = now
			requests.Go(func() { c.askOne(ctx, p, now) })
		}
	}
}

func (c *peerPoll) askOne(ctx context.Context, p *polledPeer, asked time.Time) {
	var said word
	err := c.Ask(ctx, p.addr, wordPath, &said)
	if err == nil {
		if c.takeWord(p.addr, said, asked); c.votes(p) {
			c.noteHeard(said.Unheard, time.Now())
		}
	} else {
		said = word{}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	p.asking, p.asked, p.took, p.word, p.err = time.Time{}, asked, time.Since(asked), said, err
	if len(said.Sources) > 0 {
		if said.Life != p.life {
			c.peers = append(c.peers, &polledPeer{seen: p.seen, peersSaw: p.peersSaw, given: p.given})
		}
		p.seen, p.peersSaw, p.given, p.life = said.Seen, said.PeersSaw, time.Now(), said.Life
	}
	c.answered.Send()
}

// forget drops the word of some peers, all but the blocks that they have read.
func (c *peerPoll) forget(which func(*polledPeer) bool) {
	for _, p := range c.peers {
		if which(p) {
			p.asked, p.took, p.word, p.err = time.Time{}, 0, word{}, nil
		}
	}
	c.peers = slices.DeleteFunc(c.peers, func(p *polledPeer) bool {
		return p.asked.IsZero() && p.asking.IsZero() && len(p.seen)+len(p.peersSaw) == 0
	})
}

// sumUp tells settlement's watcher what the peers have said.
func (c *peerPoll) sumUp() {
	now, alive := time.Now(), c.Health.Peers()
	c.forget(func(p *polledPeer) bool { return !slices.Contains(alive, p.addr) })
	if slices.ContainsFunc(c.alive, func(addr string) bool { return !slices.Contains(alive, addr) }) {
		c.lost = now
	}
	c.alive = alive
	told := Told{Asked: now, Peers: verdict.Peers{All: now, Lost: c.lost}}
	var live []*polledPeer
	for _, addr := range alive {
		p := c.peer(addr)
		live = append(live, p)
		quick, near := p.slowness(now) < verdict.OverdueSlowPeerWait, p.slowness(now) < verdict.SlowPeerWait
		if quick {
			told.Asked = earliest(told.Asked, p.asked)
		}
		if quick || (near && !c.Health.PeerIsCutOff(addr)) {
			told.All = earliest(told.All, p.asked)
		}
	}
	if s := c.silences.Load(); now.Sub(s.looked) > verdict.LongPause || now.Sub(s.resumed) < verdict.ShortPause {
		told.All = time.Time{} // After a pause, peers that are alive seem dead for a moment.
	}
	peersRead, seen := c.readBlocks()
	told.Seen = seen
	told.Most = c.mostAnswered(live, now)
	c.peersRead.Store(peersRead)
	c.settlement().NoteTold(told)
}

func earliest(a, b time.Time) time.Time { return slices.MinFunc([]time.Time{a, b}, time.Time.Compare) }

// readBlocks returns those that still count: the peers' own, and all.
func (c *peerPoll) readBlocks() (own, all []ReadBlock) {
	state := c.replica.Load().State
	for _, p := range c.peers {
		p.seen, p.peersSaw = c.settlement().Standing(state, p.seen, p.given), c.settlement().Standing(state, p.peersSaw, p.given)
		own, all = append(own, p.seen...), slices.Concat(all, p.seen, p.peersSaw)
	}
	return own, all
}

// votes reports whether a peer, or with nil this validator, is a voter.
func (c *peerPoll) votes(p *polledPeer) bool {
	return slices.ContainsFunc(c.replica.Load().Voters, func(voter config.Voter) bool {
		return p == nil && voter.Name == c.config.Name || p != nil && voter.Peer == p.addr
	})
}

func (c *peerPoll) quorum() int { return len(c.replica.Load().Voters)/2 + 1 }

// mostAnswered is [verdict.Peers.Most].
func (c *peerPoll) mostAnswered(live []*polledPeer, now time.Time) time.Time {
	var asked []time.Time
	if c.votes(nil) {
		asked = append(asked, now)
	}
	for _, p := range live {
		if p.err == nil && c.votes(p) {
			asked = append(asked, p.asked)
		}
	}
	if slices.SortFunc(asked, time.Time.Compare); len(asked) >= c.quorum() {
		return asked[len(asked)-c.quorum()]
	}
	return time.Time{}
}
