// Package seal is the part of an agent that stands on the Engine API, between a stock sequencer and its node.
// It does what the client's BeforeSeal and DeclareLinks do for a sequencer that has code for Belay.
//
// When the sequencer fetches a block that the node has built, the agent checks that block's messages. If they may not
// be sealed, the sequencer gets the same block without them. So the chain goes on, even while Belay is down.
package seal

import (
	"bytes"
	"encoding/json"
	"io"
	"log/slog"
	"net/http"
	"net/http/httputil"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/common/lru"
	jsonv1 "github.com/go-json-experiment/json/v1" // It does as encoding/json does, in half the time.

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/api/direct"
	"github.com/meridian-network/belay/client"
	"github.com/meridian-network/belay/internal/agent/engine"
	"github.com/meridian-network/belay/internal/agent/upstream"
	"github.com/meridian-network/belay/internal/agentlink"
	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/message"
)

const (
	forkchoicePrefix, getPayloadPrefix = "engine_forkchoiceUpdatedV", "engine_getPayloadV"
	// codeUnknownPayload is the Engine API's error at which a sequencer begins its block anew.
	codeUnknownPayload = -38001
	// codeInvalidForkchoice is the one at which it reads its head from the node again.
	codeInvalidForkchoice = -38002
	// remembered bounds the blocks that are being built, and those whose links are yet to be declared.
	remembered = 16
	// troubleAfterEmptied is how many blocks in a row must lose their messages before an operator is told.
	troubleAfterEmptied = 10
)

// Veto fails if a forkchoice of a head must not reach the node. builds says that it begins a block from the pool.
type Veto func(head common.Hash, builds bool) error

// Guard serves the Engine API to one sequencer.
type Guard struct {
	// MayChoose, unless nil, has a say in each forkchoice. Set it before the first call.
	MayChoose Veto

	chain     message.ChainID
	blockTime time.Duration
	minLevel  api.Level
	hasKey    bool
	belay     *client.Client
	node      *engine.Node
	logger    *slog.Logger
	// receipts is the node's ordinary port. The Engine API's need not serve them.
	receipts *upstream.Client
	// evict makes the pool drop its cross-chain transactions, or else the next block would have them again.
	evict func(why string)
	// canEvict is set if the pool heeds that.
	canEvict bool
	// forward passes the sequencer's own token on, so only those whom the node lets in get anything done.
	forward httputil.ReverseProxy

	// building has a recipe for each payload ID, and sealed has the blocks that passed and are not yet the head.
	building  *lru.Cache[string, engine.Recipe]
	sealed    *lru.Cache[common.Hash, checkedBlock]
	published chan checkedBlock
	// parents has the parent of each block that was fetched, and is not yet the head.
	parents *lru.Cache[common.Hash, api.Block]
	// head is the last that the node has shown, and chosen the last that it has accepted from the sequencer, whose
	// own clock dates it. All three are used only within [engine.Node.Alone].
	head, chosen datedHead
	clock        sequencerClock
	// requested has the last heads that the node was asked for through the guard, by a caller that it lets in.
	requested *lru.Cache[common.Hash, struct{}]
	// sawABlock is set once the sequencer has published a block through this process.
	sawABlock atomic.Bool

	passed, emptied, declared atomic.Uint64
	mu                        sync.Mutex
	emptiedInARow             int
	emptiedFor                error
	// keyRefused is set if the last declaration was refused for its key.
	keyRefused atomic.Bool
}

// New returns the guard of an agent whose configuration has engine.listen.
func New(
	cfg *config.Agent,
	belay *client.Client,
	node *engine.Node,
	evict func(string),
	logger *slog.Logger,
) (*Guard, error) {
	target, err := url.Parse(cfg.Engine.URL)
	if err != nil {
		return nil, err
	}
	return &Guard{
		chain:     cfg.Chain,
		blockTime: cfg.BlockTime,
		minLevel:  cfg.Engine.MinLevel,
		hasKey:    cfg.Belay.Key != "",
		belay:     belay,
		node:      node,
		logger:    logger,
		receipts:  upstream.New(cfg.Node),
		evict:     evict,
		canEvict:  cfg.Filter != nil && !cfg.Engine.PlainGeth,
		forward: httputil.ReverseProxy{
			Transport: direct.Transport,
			Rewrite: func(r *httputil.ProxyRequest) {
				r.Out.URL, r.Out.Host = new(*target), ""
				r.Out.Header.Set("Accept-Encoding", "identity")
			},
			ErrorLog: slog.NewLogLogger(logger.Handler(), slog.LevelDebug),
		},
		building: lru.NewCache[string, engine.Recipe](
			remembered,
		),
		sealed:    lru.NewCache[common.Hash, checkedBlock](remembered),
		parents:   lru.NewCache[common.Hash, api.Block](remembered),
		requested: lru.NewCache[common.Hash, struct{}](remembered),
		published: make(chan checkedBlock, remembered),
	}, nil
}

// Passed reports whether a head came to the node through the guard. Its parent will do, as the node may show a head
// before it replies to the call.
func (g *Guard) Passed(head, parent common.Hash) bool {
	return g.requested.Contains(head) || g.requested.Contains(parent)
}

// Report adds this part to the agent's status. It never waits.
func (g *Guard) Report(status *agentlink.Status) {
	status.Parts.Engine = &api.AgentEngine{
		Passed: hexutil.Uint64(g.passed.Load()), Emptied: hexutil.Uint64(g.emptied.Load()),
		Declared: hexutil.Uint64(g.declared.Load()),
	}
	if g.keyRefused.Load() {
		status.Troubles = append(status.Troubles, "Belay refuses its belay.key, so it declares no links: give it a new one")
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.emptiedInARow >= troubleAfterEmptied {
		status.Troubles = append(status.Troubles, "its chain's blocks lose their messages: "+g.emptiedFor.Error())
	}
}

type call struct {
	ID     json.RawMessage   `json:"id"`
	Method string            `json:"method"`
	Params []json.RawMessage `json:"params"`
}

func (c call) guarded() bool {
	return strings.HasPrefix(c.Method, forkchoicePrefix) || strings.HasPrefix(c.Method, getPayloadPrefix)
}

// param leaves into as it is if the call has no such parameter. The node refuses one that is malformed.
func (c call) param(i int, into any) {
	if i < len(c.Params) {
		_ = json.Unmarshal(c.Params[i], into)
	}
}

type reply struct {
	Version string          `json:"jsonrpc"`
	ID      json.RawMessage `json:"id"`
	Result  json.RawMessage `json:"result,omitempty"`
	Error   *api.Error      `json:"error,omitempty"`
}

// ServeHTTP passes a request to the node. It refuses any form in which a payload could get by unread.
func (g *Guard) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if r.Header.Get("Upgrade") != "" {
		http.Error(w, "the agent serves the Engine API over HTTP only", http.StatusBadRequest)
		return
	}
	body, err := io.ReadAll(http.MaxBytesReader(w, r.Body, upstream.MaxBytes))
	var single call
	var batch []call
	if err == nil && json.Unmarshal(body, &single) != nil {
		err = json.Unmarshal(body, &batch)
	}
	if err != nil || slices.ContainsFunc(batch, call.guarded) {
		http.Error(
			w,
			"want JSON-RPC, with no engine_forkchoiceUpdated or engine_getPayload in a batch",
			http.StatusBadRequest,
		)
		return
	}
	r.Body = io.NopCloser(bytes.NewReader(body))
	forward := g.forward
	if single.guarded() {
		forward.ModifyResponse = func(response *http.Response) error { return g.intercept(r, single, response) }
	}
	if strings.HasPrefix(single.Method, forkchoicePrefix) {
		g.passForkchoice(w, r, single, &forward)
	} else {
		forward.ServeHTTP(w, r)
	}
}

// intercept reads the node's reply to a guarded call, and may put another in its place.
func (g *Guard) intercept(r *http.Request, c call, response *http.Response) error {
	if response.StatusCode != http.StatusOK {
		return nil
	}
	defer response.Body.Close()
	body, err := io.ReadAll(io.LimitReader(response.Body, upstream.MaxBytes))
	if err != nil {
		return err
	}
	var got reply
	if err := jsonv1.Unmarshal(body, &got); err != nil {
		return err
	}
	switch {
	case got.Error != nil:
	case strings.HasPrefix(c.Method, forkchoicePrefix):
		g.noteForkchoice(c, issuedAt(r), got.Result)
	default:
		if other, replaced := g.judgeFetched(r.Context(), c, got.Result); replaced {
			if body, err = json.Marshal(other); err != nil {
				return err
			}
		}
	}
	response.Body, response.ContentLength = io.NopCloser(bytes.NewReader(body)), int64(len(body))
	response.Header.Set("Content-Length", strconv.Itoa(len(body)))
	return nil
}
