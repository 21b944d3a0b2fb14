package rpc

import (
	"bytes"
	"encoding/json"
	"slices"
	"sync"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/message"
)

// A cascade waits while its notice is written for each chain. By reflection that takes longer than to send it, so the
// falls are written here, to the same bytes. The rest is the library's. See journal/cascade-path.md.

// fallBytes is a little more than a fall takes.
const fallBytes = 1400

// noticeCache holds recent notices, so that each is prepared once however many subscribe. A number never names two.
type noticeCache [MaxNotices]struct {
	mu       sync.Mutex
	prepared *preparedNotice
}

// preparedNotice is a notice that is ready to be written.
type preparedNotice struct {
	number hexutil.Uint64
	falls  []api.Fall
	// places has the index of each chain's fall.
	places map[message.ChainID]int
	// before and after are its JSON on either side of the falls, and whole returns that with all of them.
	before, after []byte
	whole         func() []byte
}

func (c *noticeCache) prepare(notice *api.Notice) *preparedNotice {
	slot := &c[notice.Number%MaxNotices]
	slot.mu.Lock()
	defer slot.mu.Unlock()
	if slot.prepared == nil || slot.prepared.number != notice.Number {
		slot.prepared = prepareNotice(*notice)
	}
	return slot.prepared
}

func prepareNotice(notice api.Notice) *preparedNotice {
	const opening = `"chains":[`
	p := &preparedNotice{number: notice.Number, falls: notice.Chains, places: make(map[message.ChainID]int, len(notice.Chains))}
	for k := range slices.Backward(p.falls) {
		p.places[p.falls[k].ChainID] = k
	}
	notice.Chains = []api.Fall{}
	text, _ := json.Marshal(&notice) // None of its types can fail.
	end := bytes.LastIndex(text, []byte(opening)) + len(opening)
	p.before, p.after = text[:end], text[end:]
	p.whole = sync.OnceValue(func() []byte { return p.with(p.falls) })
	return p
}

// marshalNotices returns some notices as JSON. Each sequencer asks for the last one whenever its stream is late.
func marshalNotices(page []api.Notice) []byte {
	text := []byte{'['}
	for _, notice := range page {
		text = append(append(text, prepareNotice(notice).whole()...), ',')
	}
	text[len(text)-1] = ']'
	return text
}

// hasNoFalls picks the notices that are left to the library, which writes null for a nil list.
func hasNoFalls(notice api.Notice) bool { return len(notice.Chains) == 0 }

// textFor returns the notice as JSON. Given a chain, it lists that one alone, or none.
func (p *preparedNotice) textFor(only *message.ChainID) []byte {
	if only == nil {
		return p.whole()
	}
	if k, listed := p.places[*only]; listed {
		return p.with(p.falls[k : k+1])
	}
	return p.with(nil)
}

func (p *preparedNotice) with(falls []api.Fall) []byte {
	b := append(make([]byte, 0, len(p.before)+len(falls)*fallBytes+len(p.after)), p.before...)
	for k := range falls {
		if k > 0 {
			b = append(b, ',')
		}
		b = appendFall(b, &falls[k])
	}
	return append(b, p.after...)
}

func appendFall(b []byte, f *api.Fall) []byte {
	id, _ := f.ChainID.MarshalText() // It cannot fail.
	b = append(append(b, `{"chainID":"`...), id...)
	b = appendBlock(append(b, `","firstReplaced":`...), f.FirstReplaced)
	b = appendBlock(append(b, `,"lastReplaced":`...), f.LastReplaced)
	b = appendBlock(append(b, `,"rebuildOn":`...), f.RebuildOn)
	if f.Via != nil {
		id, _ = f.Via.ChainID.MarshalText()
		b = append(append(b, `,"via":{"chainID":"`...), id...)
		b = append(appendBlock(append(b, `","block":`...), &f.Via.Block), '}')
	}
	b = appendQuantity(append(b, `,"messagesLost":`...), uint64(f.MessagesLost))
	b = appendHeads(append(b, `,"old":`...), &f.Old)
	b = appendHeads(append(b, `,"new":`...), &f.New)
	if f.BlocksUncounted > 0 {
		b = appendQuantity(append(b, `,"blocksUncounted":`...), uint64(f.BlocksUncounted))
	}
	return append(b, '}')
}

func appendHeads(b []byte, heads *api.Heads) []byte {
	b = appendBlock(append(b, `{"local-unsafe":`...), heads.LocalUnsafe)
	b = appendBlock(append(b, `,"cross-unsafe":`...), heads.CrossUnsafe)
	b = appendBlock(append(b, `,"cross-safe":`...), heads.CrossSafe)
	return append(appendBlock(append(b, `,"finalized":`...), heads.Finalized), '}')
}
