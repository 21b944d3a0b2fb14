package fill

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/internal/base/hedge"
	"github.com/meridian-network/belay/internal/base/sleep"
	"github.com/meridian-network/belay/internal/logindex"
	"github.com/meridian-network/belay/internal/logindex/pace"
	"github.com/meridian-network/belay/message"
)

// A validator asks a peer for many pages in one request. A block may be a thousand times the size of a page.
//
//	POST /index/pages   | question | question | ...      gives   | answer | answer | ...
//
//	question   | chain 32 | number 8 | hash 32, or zero for the final block | page 4 |
//	answer     | 0 |   if the peer lacks it, or   | 1 | record | page, unless that is beyond the block's logs |
const (
	pagesPath     = "/index/pages"
	questionBytes = 76

	// A peer is sent the questions that have gathered every gatherPause, up to maxQuestions in a request.
	gatherPause, maxQuestions = 2 * time.Millisecond, 128
	// maxPageExchanges bounds one class's requests that are under way to one peer.
	maxPageExchanges = 32
	// questionsPerReader is how many reads of a peer's disk are made one after another.
	questionsPerReader = 16
)

// pageQuestion is one page that is wanted of one peer.
type pageQuestion struct {
	id logindex.PageID
	// answer gets the page, or nil.
	answer chan *logindex.Page
}

// route names the questions that go together. Each class has its own, so that none waits for another's.
type route struct {
	addr  string
	class class
}

// questions has those that have yet to be sent. A route is in waiting for as long as it has a sender.
type questions struct {
	mu      sync.Mutex
	waiting map[route][]pageQuestion
	// exchanges has each route's channel of tokens.
	exchanges sync.Map
}

// readPeersPage asks a page's holders for it: the second if the first lacks it, or is slow.
func (f *Filler) readPeersPage(id logindex.PageID, c class) (*logindex.Page, pace.Cost, error) {
	peers := f.likeliestHolders(id.Segment())
	peers = peers[:min(logindex.HoldersPerSegment, len(peers))]
	id.BlockID = f.index.Resolve(id.BlockID)
	ask := func(ctx context.Context, k int, _ func(time.Duration)) (*logindex.Page, error) {
		return f.askForPage(ctx, route{peers[k], c}, id)
	}
	p, err := hedge.First(f.ctx, len(peers), replyPatience, ask)
	return p, pace.PeerPage, err
}

func (f *Filler) askForPage(ctx context.Context, to route, id logindex.PageID) (*logindex.Page, error) {
	q := pageQuestion{id, make(chan *logindex.Page, 1)}
	if f.questions.add(to, q) {
		f.spawn(func() { f.keepSending(to) })
	}
	select {
	case p := <-q.answer:
		if p == nil {
			return nil, logindex.ErrNotHeld
		}
		return p, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// add reports whether the route needs a sender.
func (all *questions) add(to route, q pageQuestion) (first bool) {
	all.mu.Lock()
	defer all.mu.Unlock()
	if all.waiting == nil {
		all.waiting = map[route][]pageQuestion{}
	}
	waiting, hasSender := all.waiting[to]
	all.waiting[to] = append(waiting, q)
	return !hasSender
}

// take returns the questions that have gathered. If there are none, the route no longer has a sender.
func (all *questions) take(to route) []pageQuestion {
	all.mu.Lock()
	defer all.mu.Unlock()
	taken := all.waiting[to]
	if all.waiting[to] = nil; len(taken) == 0 {
		delete(all.waiting, to)
	}
	return taken
}

// keepSending sends a route's questions until none come. It fails those that a slow peer has no room for.
func (f *Filler) keepSending(to route) {
	stored, _ := f.questions.exchanges.LoadOrStore(to, make(chan struct{}, maxPageExchanges))
	exchanges := stored.(chan struct{})
	for taken := f.questions.take(to); len(taken) > 0; taken = f.questions.take(to) {
		for some := range slices.Chunk(taken, maxQuestions) {
			select {
			case exchanges <- struct{}{}:
				f.spawn(func() {
					reply, _ := f.exchangePages(to.addr, some) // With no reply, each question fails.
					<-exchanges
					f.deliver(some, reply)
				})
			default:
				f.deliver(some, nil)
			}
		}
		sleep.For(f.ctx, gatherPause)
	}
}

func (f *Filler) exchangePages(addr string, asked []pageQuestion) (reply []byte, _ error) {
	ctx, cancel := context.WithTimeout(f.ctx, MaxWait)
	defer cancel()
	body := make([]byte, 0, len(asked)*questionBytes)
	for _, q := range asked {
		body = appendQuestion(body, q.id)
	}
	url := f.transport.URL(addr, pagesPath)
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, url, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	response, err := f.transport.Client.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("%s: %s", addr, response.Status)
	}
	reply = make([]byte, len(asked)*logindex.MaxAnswerBytes+1)
	read, _ := io.ReadFull(response.Body, reply) // It always ends sooner. The sums tell what has come.
	return reply[:read], nil
}

func appendQuestion(data []byte, id logindex.PageID) []byte {
	data = binary.BigEndian.AppendUint64(append(data, id.Chain[:]...), id.Number)
	return binary.BigEndian.AppendUint32(append(data, id.Hash[:]...), id.Page)
}

func decodeQuestion(data []byte) logindex.PageID {
	at := logindex.Height{Chain: message.ChainID(data), Number: binary.BigEndian.Uint64(data[32:])}
	return logindex.PageID{BlockID: logindex.BlockID{Height: at, Hash: common.Hash(data[40:])}, Page: binary.BigEndian.Uint32(data[72:])}
}

// deliver gives each question its answer from a reply. All fail from the first whose answer is missing or damaged.
func (f *Filler) deliver(asked []pageQuestion, reply []byte) {
	for _, q := range asked {
		var p *logindex.Page
		p, reply = f.index.Format.DecodeAnswer(q.id, reply)
		q.answer <- p
	}
}

func (f *Filler) servePages(w http.ResponseWriter, r *http.Request) {
	body, err := io.ReadAll(io.LimitReader(r.Body, maxQuestions*questionBytes))
	if err != nil || len(body)%questionBytes != 0 {
		http.Error(w, "the questions are cut short", http.StatusBadRequest)
		return
	}
	lots := slices.Collect(slices.Chunk(body, questionsPerReader*questionBytes))
	var reading sync.WaitGroup
	for k := range lots {
		if answer := func() { lots[k] = f.answerQuestions(lots[k]) }; k < len(lots)-1 {
			reading.Go(answer)
		} else {
			answer()
		}
	}
	reading.Wait()
	reply := slices.Concat(lots...)
	writeBody(w, bytes.NewReader(reply), int64(len(reply)))
}

func (f *Filler) answerQuestions(asked []byte) []byte {
	reply := make([]byte, 0, len(asked)/questionBytes*logindex.MaxAnswerBytes)
	for q := range slices.Chunk(asked, questionBytes) {
		id := decodeQuestion(q)
		if f.hashedOnce(id.Chain, id.Number, id.Number) {
			reply = append(reply, 0)
		} else {
			reply = f.index.AppendAnswer(reply, id)
		}
	}
	return reply
}

// likeliestHolders returns the live peers: a segment's holders, then the other voters, and then the readers.
func (f *Filler) likeliestHolders(id logindex.SegmentID) []string {
	voters := f.index.ListVoters()
	f.index.Format.RankFor(id, voters)
	rank := func(addr string) uint {
		return uint(slices.IndexFunc(voters, func(v logindex.Voter) bool { return v.Peer == addr })) //nolint:gosec // -1 comes last.
	}
	peers := slices.Clone(f.peers())
	slices.SortStableFunc(peers, func(a, b string) int { return cmp.Compare(rank(a), rank(b)) })
	return peers
}
