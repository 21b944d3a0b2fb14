package fill

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"time"

	"github.com/meridian-network/belay/internal/base/intake"
	"github.com/meridian-network/belay/internal/logindex"
)

// Validators send each other blocks as [logindex.Format.EncodeBlock] gives them.
//
//	POST /index/blocks                     here is a new block
//	PUT  /index/blocks                     replace your reading of this block, which is wrong
//	GET  /index/blocks/CHAIN/NUMBER/HASH   give me this one; a zero hash means the final one
//	GET  ... ?disk                         give me what your disk has of it, even if that is damaged
//	GET  ... ?down-to=NUMBER               give me this one, and then those of its ancestors that you can
//	GET  ... ?below                        tell me where your segments below this number end, and where the final blocks that you serve do
const (
	blocksPath = "/index/blocks"
	diskQuery  = "disk"
	// damagedHeader is set in a denial of a block that the disk has, but not whole.
	damagedHeader = "Belay-Damaged"

	// A block that is not pushed is pulled by whoever needs it, so pushes to a
	// dead or slow peer are simply dropped.
	maxPushesPerPeer = 64
	// peerTimeout bounds a small exchange, and is the span of [intake.Within] for one of a block.
	peerTimeout = 5 * time.Second
	// maxDiskServings keeps peers that are filling up from crowding out checks.
	maxDiskServings = 32
)

// Register adds the handlers that peers' fillers call.
func (f *Filler) Register(mux *http.ServeMux) {
	mux.HandleFunc("POST "+blocksPath, f.receive)
	mux.HandleFunc("PUT "+blocksPath, f.receive)
	mux.HandleFunc("GET "+blocksPath+"/{chain}/{number}/{hash}", f.serve)
	mux.HandleFunc("POST "+pagesPath, f.servePages)
	mux.HandleFunc("GET "+sealedPath, f.serveSealed)
	mux.HandleFunc("GET "+storedPath+"/{chain}/{number}/{hash}", f.serveStored)
	mux.HandleFunc("GET "+proofPath+"/{chain}/{first}", f.serveProof)
}

func (f *Filler) push(addr string, p *logindex.Packed) {
	if !f.countPush(addr, +1) {
		pushesTotal.WithLabelValues("dropped").Inc()
		return
	}
	f.spawn(func() {
		defer f.countPush(addr, -1)
		outcome := "sent"
		if f.send(addr, p) != nil {
			outcome = "failed"
		}
		pushesTotal.WithLabelValues(outcome).Inc()
	})
}

// countPush changes the number of pushes under way to a peer, if the limit allows.
func (f *Filler) countPush(addr string, change int) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	switch count := f.pushing[addr] + change; {
	case count > maxPushesPerPeer:
		return false
	case count == 0:
		delete(f.pushing, addr)
	default:
		f.pushing[addr] = count
	}
	return true
}

func (f *Filler) send(addr string, p *logindex.Packed) (err error) {
	ctx, end := intake.Within(f.ctx, peerTimeout)
	defer end(&err)
	body, sizeBytes := f.index.Format.EncodeBlock(p)
	method := http.MethodPost
	if p.Corrects {
		method = http.MethodPut
	}
	request, err := http.NewRequestWithContext(ctx, method, f.transport.URL(addr, blocksPath), intake.Sending(ctx, body))
	if err != nil {
		return err
	}
	request.ContentLength = sizeBytes
	response, err := f.transport.Client.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusNoContent {
		return fmt.Errorf("%s: %s", addr, response.Status)
	}
	return nil
}

func (f *Filler) receive(w http.ResponseWriter, r *http.Request) {
	p, err := f.index.Format.DecodeBlock(f.link.Begin().On(r.Context(), nil).Reader(r.Body))
	if err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	if r.Method == http.MethodPut {
		f.correct(p.AsCorrection())
	} else if _, held := f.index.Header(p.ID()); !held { // The copy that is held may have been hashed twice.
		f.index.Add(p)
	}
	w.WriteHeader(http.StatusNoContent)
}

var errNotHeldWhole = fmt.Errorf("%w whole", logindex.ErrNotHeld)

// askFor returns the body of a peer's reply, if that has a block.
func (f *Filler) askFor(ctx context.Context, addr string, id logindex.BlockID, query string) (io.ReadCloser, error) {
	body, header, err := f.getWithHeader(ctx, addr, fmt.Sprintf("%s/%s/%d/%s?%s", blocksPath, id.Chain, id.Number, id.Hash, query))
	f.noteHashedOnce(header, id.Chain)
	return body, err
}

// transferOf is [Filler.askFor], with the reply counted as a transfer's.
func (f *Filler) transferOf(ctx context.Context, t *intake.Transfer, addr string, id logindex.BlockID, query string) (*intake.Body, error) {
	return t.Open(ctx, func(ctx context.Context) (io.ReadCloser, error) { return f.askFor(ctx, addr, id, query) })
}

// get returns the body of a peer's reply, unless that is a refusal.
func (f *Filler) get(ctx context.Context, addr, path string) (io.ReadCloser, error) {
	body, _, err := f.getWithHeader(ctx, addr, path)
	return body, err
}

func (f *Filler) getWithHeader(ctx context.Context, addr, path string) (io.ReadCloser, http.Header, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, f.transport.URL(addr, path), nil)
	if err != nil {
		return nil, nil, err
	}
	response, err := f.transport.Client.Do(request)
	if err != nil {
		return nil, nil, err
	} else if response.StatusCode == http.StatusOK {
		return response.Body, response.Header, nil
	}
	defer response.Body.Close()
	if response.Header.Get(damagedHeader) != "" {
		return nil, nil, fmt.Errorf("%s: %w", addr, errNotHeldWhole)
	}
	// A peer that has yet to open its index also says "not found", but in words.
	if response.StatusCode == http.StatusNotFound && response.Header.Get("Content-Type") == "" {
		return nil, nil, fmt.Errorf("%s: %w", addr, logindex.ErrNotHeld)
	}
	return nil, nil, fmt.Errorf("%s: %s", addr, response.Status)
}

// pull calls replying when the peer has begun to send the block.
func (f *Filler) pull(
	ctx context.Context, transfer *intake.Transfer, addr string, id logindex.BlockID, replying func(),
) (_ *logindex.Packed, err error) {
	ctx, end := intake.Within(ctx, peerTimeout)
	defer end(&err)
	body, err := f.transferOf(ctx, transfer, addr, id, "")
	if err != nil {
		return nil, err
	}
	defer body.Close()
	replying()
	return f.index.Format.DecodeBlock(body)
}

// pullFromDisk returns a block as a peer's disk has it.
func (f *Filler) pullFromDisk(ctx context.Context, addr string, id logindex.BlockID) (_ *logindex.Patchwork, err error) {
	ctx, end := intake.Within(ctx, peerTimeout)
	defer end(&err)
	body, err := f.transferOf(ctx, f.link.Begin(), addr, id, diskQuery)
	if err != nil {
		return nil, err
	}
	defer body.Close()
	r, err := f.index.Format.DecodeHead(body)
	if err != nil || !r.Answers(id) {
		return nil, cmp.Or(err, errOtherBlock)
	}
	pages, err := logindex.ReadPages(r, body)
	return &logindex.Patchwork{Record: r, Pages: pages}, err
}

// serve's usual refusals have no body, which the asker would have to read to keep its connection.
func (f *Filler) serve(w http.ResponseWriter, r *http.Request) {
	id, err := parseBlockPath(r)
	if err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	if r.URL.RawQuery == belowQuery {
		f.serveEndsBelow(w, id.Height)
		return
	}
	if f.mayYetLink(id) {
		w.WriteHeader(http.StatusServiceUnavailable)
		return
	}
	id = f.index.Resolve(id)
	p, fromDisk := f.index.Memory.Block(id), r.URL.RawQuery == diskQuery
	if p != nil && fromDisk && f.index.Save(r.Context(), id) != nil {
		p = nil
	}
	if p == nil {
		select {
		case f.diskServings <- struct{}{}:
			defer func() { <-f.diskServings }()
		case <-r.Context().Done():
			w.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		if !fromDisk {
			p = f.index.Disk.ReadBlock(id)
		} else if held := f.index.Disk.ReadAsItIs(id); held != nil {
			p = &logindex.Packed{Record: held.Record, Pages: held.Pages}
		}
	}
	switch {
	case p != nil:
		f.serveRun(w, r, p)
	case f.index.Disk.HasAny(id):
		w.Header().Set(damagedHeader, "true")
		w.WriteHeader(http.StatusNotFound)
	case f.index.Disk.IsUnread(id.Segment()):
		w.WriteHeader(http.StatusServiceUnavailable)
	default:
		w.WriteHeader(http.StatusNotFound)
	}
}

func writeBody(w http.ResponseWriter, body io.Reader, sizeBytes int64) {
	w.Header().Set("Content-Type", "application/octet-stream")
	w.Header().Set("Content-Length", strconv.FormatInt(sizeBytes, 10))
	_, _ = io.Copy(w, body) // the asker notices a short body
}

func parseBlockPath(r *http.Request) (id logindex.BlockID, err error) {
	id.Number, err = strconv.ParseUint(r.PathValue("number"), 10, 64)
	err = errors.Join(err,
		id.Chain.UnmarshalText([]byte(r.PathValue("chain"))),
		id.Hash.UnmarshalText([]byte(r.PathValue("hash"))))
	return id, err
}
