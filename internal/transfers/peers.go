package transfers

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/rlp"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/base/format"
	"github.com/meridian-network/belay/internal/base/intake"
)

const (
	peersPath   = "/transfers"
	peerTimeout = 2 * time.Second
	maxAsked    = 256
	// A peer adds nothing more to a reply of fullReplyBytes. The last block may take it up to maxReplyBytes.
	fullReplyBytes, maxReplyBytes = 1 << 20, 64 << 20
	// blockOverheadBytes is charged for each block that is copied, as it costs work however small it is.
	blockOverheadBytes = 2048
)

// peerRequest names what a validator lacks.
type peerRequest struct {
	Deliveries []api.ChainBlock
	Contents   []api.ChainBlock
	// History asks for the deliveries of final blocks, and of as many of their ancestors as fit.
	History []api.ChainBlock
	// Hashes asks for the hashes of single transactions.
	Hashes []Places
}

// peerReply has as much of that as the peer has, and as fits.
type peerReply struct {
	Deliveries []*deliveries
	Contents   []blockContents
	// Hashes is in the order of the request. A list is empty if the peer lacks that block.
	Hashes [][]common.Hash
	// Full is set if the peer may have more.
	Full bool
}

type blockContents struct {
	Block    api.ChainBlock
	Contents *Contents
}

func (d *deliveries) bytes() int { return blockOverheadBytes + len(d.Consumed) }

func (c *Contents) bytes() int { return blockOverheadBytes + len(c.Hashes) + c.Outline.bytes() }

func (r *Record) servePeer(w http.ResponseWriter, request *http.Request) {
	var asked peerRequest
	body, err := io.ReadAll(request.Body)
	if err == nil {
		err = format.DecodeMessage(body, &asked)
	}
	if err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	reply, _ := rlp.EncodeToBytes(r.store.answer(&asked)) // RLP can express all these types.
	w.Header().Set("Content-Length", fmt.Sprint(len(reply)))
	_, _ = w.Write(reply) // The peer asks again.
}

func (s *store) answer(asked *peerRequest) *peerReply {
	reply, size := new(peerReply), 0
	addDeliveries := func(b api.ChainBlock) *deliveries {
		if size >= fullReplyBytes {
			return nil
		}
		d := s.deliveriesOf(b)
		if d != nil {
			reply.Deliveries, size = append(reply.Deliveries, d), size+d.bytes()
		}
		return d
	}
	for _, b := range asked.Deliveries {
		addDeliveries(b)
	}
	for _, b := range asked.Contents {
		if size >= fullReplyBytes {
			break
		}
		if c := s.contents(b); c != nil {
			reply.Contents, size = append(reply.Contents, blockContents{b, c}), size+c.bytes()
		}
	}
	for _, b := range asked.History {
		for d := addDeliveries(b); d != nil; d = addDeliveries(b) {
			b.Block = api.Block{Number: b.Block.Number - 1, Hash: d.Link.Parent}
		}
	}
	for _, places := range asked.Hashes {
		reply.Hashes = append(reply.Hashes, s.hashesAt(places))
	}
	reply.Full = size >= fullReplyBytes
	return reply
}

func (r *Record) askPeer(ctx context.Context, peer string, asked *peerRequest) (_ *peerReply, err error) {
	ctx, end := intake.Within(ctx, peerTimeout)
	defer end(&err)
	body, _ := rlp.EncodeToBytes(asked) // RLP can express all these types.
	var response *http.Response
	counted, err := r.Link.Begin().Open(ctx, func(ctx context.Context) (io.ReadCloser, error) {
		request, err := http.NewRequestWithContext(ctx, http.MethodPost, r.Transport.URL(peer, peersPath), bytes.NewReader(body))
		if err == nil {
			response, err = r.Transport.Client.Do(request)
		}
		if err != nil {
			return nil, err
		}
		return response.Body, nil
	})
	if err != nil {
		return nil, err
	}
	defer counted.Close()
	if response.StatusCode != http.StatusOK || response.ContentLength < 0 || response.ContentLength > maxReplyBytes {
		return nil, fmt.Errorf("the peer says %s, in %d bytes", response.Status, response.ContentLength)
	}
	body, reply := make([]byte, response.ContentLength), new(peerReply)
	if _, err := io.ReadFull(counted, body); err != nil {
		return nil, err
	}
	return reply, format.DecodeMessage(body, reply)
}

// askPeers begins to copy what is wanted from the peers, unless that is under way.
func (r *Record) askPeers(ctx context.Context, chains []*chain, now time.Time) {
	if r.copying {
		return
	}
	request, asked := new(peerRequest), map[*want]*chain{}
	for k := range chains {
		ch := chains[(r.turn+k)%len(chains)]
		for _, w := range ch.wants {
			if w.dueOfPeers(now) && (w.undone || !r.Link.IsReserved()) && r.addTo(request, ch, w, now) {
				asked[w], w.peers.underWay = ch, true
			}
		}
	}
	if peers := r.Peers(); len(peers) == 0 {
		r.endCopy(asked, copied{})
	} else if r.copying = len(asked) > 0; r.copying {
		r.work(ctx, func() func() {
			got := r.copyFrom(ctx, peers, request)
			return func() { r.endCopy(asked, got) }
		})
	}
}

// addTo asks for what a block lacks, as far as the rations allow, and reports whether it did.
func (r *Record) addTo(request *peerRequest, ch *chain, w *want, now time.Time) (added bool) {
	add := func(list *[]api.ChainBlock, from *ration) {
		if len(*list) < maxAsked && from.open(now) && r.hasRoomFor(w) {
			*list, added = append(*list, w.ChainBlock), true
		}
	}
	if w != ch.hole && w.needsDeliveries() {
		add(&request.Deliveries, &r.rations.deliveries)
	}
	if w.needsContents() {
		add(&request.Contents, &r.rations.contents)
	}
	// History from before the record began must not push out what came later.
	if w == ch.hole {
		ch.fillHole = r.store.reachesBelow(ch.id, w.Block.Number)
		if ch.fillHole || !r.store.deliveries.full() {
			add(&request.History, &r.rations.deliveries)
		}
	}
	return added
}

// copied is what the peers have sent.
type copied struct {
	blocks                         map[api.ChainBlock]bool
	deliveriesBytes, contentsBytes int
	// cutShort is set if a peer may have more.
	cutShort bool
}

// copyFrom asks each peer in turn for what those before it lacked, and stores what comes.
func (r *Record) copyFrom(ctx context.Context, peers []string, request *peerRequest) (got copied) {
	got.blocks = map[api.ChainBlock]bool{}
	for _, peer := range peers {
		if len(request.Deliveries)+len(request.Contents)+len(request.History) == 0 {
			break
		}
		reply, err := r.askPeer(ctx, peer, request)
		if err != nil {
			r.Logger.Debug("could not copy from a peer's record of transfers", "peer", peer, "error", err)
			continue
		}
		for _, d := range reply.Deliveries {
			if r.store.link(d.Block) == nil {
				r.store.putDeliveries(d)
			}
			got.blocks[d.Block] = true
			got.deliveriesBytes += d.bytes()
		}
		state, _ := r.Agreed()
		for _, c := range reply.Contents {
			r.keep(state, c.Block, c.Contents)
			got.blocks[c.Block] = true
			got.contentsBytes += c.Contents.bytes()
		}
		for _, list := range []*[]api.ChainBlock{&request.Deliveries, &request.Contents, &request.History} {
			*list = slices.DeleteFunc(*list, func(b api.ChainBlock) bool { return got.blocks[b] })
		}
		got.cutShort = got.cutShort || reply.Full
	}
	return got
}

func (r *Record) endCopy(asked map[*want]*chain, got copied) {
	now := time.Now()
	r.copying = false
	r.rations.deliveries.spend(now, got.deliveriesBytes)
	r.rations.contents.spend(now, got.contentsBytes)
	for w, ch := range asked {
		if w.peers.underWay = false; !got.cutShort {
			w.peers.end(now, min(max(now.Sub(w.since)/8, minPeersPause), maxPeersPause))
		}
		if got.blocks[w.ChainBlock] {
			w.look(r.store)
			ch.settle(w)
		}
	}
}
