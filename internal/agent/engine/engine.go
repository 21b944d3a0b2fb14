// Package engine drives an execution node through the Engine API. It builds blocks that have only deposits, which
// can consume no message, and makes them the node's head.
package engine

import (
	"context"
	"fmt"
	"net/http"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/rpc"
	"github.com/golang-jwt/jwt/v5"
	"golang.org/x/sync/semaphore"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/api/direct"
	"github.com/meridian-network/belay/client"
	"github.com/meridian-network/belay/internal/agent/upstream"
	"github.com/meridian-network/belay/internal/config"
)

// Node is an execution node. Its calls go to the Engine API's port, which serves the usual reads too.
type Node struct {
	*upstream.Client
	// geth is the ordinary port of a plain go-ethereum node, and nil for an OP Stack node.
	geth *upstream.Client

	// unsigned is for forkchoices, each of which brings its own token.
	unsigned *upstream.Client
	secret   [32]byte
	clock    nodeClock
	moving   *semaphore.Weighted

	// reading is the reading of the pool that is under way, and lastRead the last that succeeded. Either may be nil.
	poolMu            sync.Mutex
	reading, lastRead *poolReading
}

// Open returns the node of an agent whose configuration has an engine.
func Open(cfg *config.Agent) (*Node, error) {
	secret, err := client.ReadSecret(cfg.Engine.JWTSecretFile)
	if err != nil {
		return nil, fmt.Errorf("engine.jwt_secret_file: %w", err)
	}
	n := &Node{unsigned: upstream.New(cfg.Engine.URL), secret: secret, moving: semaphore.NewWeighted(1)}
	n.Client = upstream.New(cfg.Engine.URL, Authenticate(secret), rpc.WithHTTPClient(direct.Client(&n.clock)))
	if cfg.Engine.PlainGeth {
		n.geth = upstream.New(cfg.Node)
	}
	return n, nil
}

// Authenticate makes a client sign its requests as the Engine API demands.
func Authenticate(secret [32]byte) rpc.ClientOption {
	return rpc.WithHTTPAuth(func(header http.Header) error { return sign(header, secret, time.Now().Unix()) })
}

// sign gives a request a token that was issued at a Unix time.
func sign(header http.Header, secret [32]byte, issued int64) error {
	claims := jwt.MapClaims{"iat": issued}
	token, err := jwt.NewWithClaims(jwt.SigningMethodHS256, claims).SignedString(secret[:])
	header.Set("Authorization", "Bearer "+token)
	return err
}

// Close ends the node's connections.
func (n *Node) Close() {
	n.Client.Close()
	n.unsigned.Close()
	n.geth.Close()
}

// Header is what the agent needs of a block.
type Header struct {
	Number, Timestamp, GasLimit hexutil.Uint64
	Hash, ParentHash, MixHash   common.Hash
	Miner                       common.Address
	ExtraData                   hexutil.Bytes
	// ParentBeaconBlockRoot is nil before Ecotone, and RequestsHash before Isthmus.
	ParentBeaconBlockRoot, RequestsHash *common.Hash
	// SlotNumber is nil before Amsterdam.
	SlotNumber *hexutil.Uint64

	understood bool
}

// Block names the header's block.
func (h *Header) Block() api.Block { return api.Block{Number: uint64(h.Number), Hash: h.Hash} }

// Head returns the node's latest block.
func (n *Node) Head(ctx context.Context) (head api.Block, err error) {
	err = n.Ask(ctx, &head, "eth_getBlockByNumber", "latest", false)
	if err == nil && head == (api.Block{}) {
		err = n.errNoHead()
	}
	return head, err
}

func (n *Node) errNoHead() error { return fmt.Errorf("%s has no head just now", n.Name()) }

// ByHash returns nil if the node lacks the block.
func (n *Node) ByHash(ctx context.Context, hash common.Hash) (header *Header, err error) {
	err = n.Ask(ctx, &header, "eth_getBlockByHash", hash, false)
	return header, err
}

// At returns the block of the node's branch at a height, or the zero block if the node is below that.
// After a crash go-ethereum goes back to an earlier head, and still serves by number the blocks that it had above that.
func (n *Node) At(ctx context.Context, number uint64) (api.Block, error) {
	const method = "eth_getBlockByNumber"
	var head, found api.Block
	err := n.CallAll(ctx,
		rpc.BatchElem{Method: method, Args: []any{"latest", false}, Result: &head},
		rpc.BatchElem{Method: method, Args: []any{hexutil.Uint64(number), false}, Result: &found})
	switch {
	case err != nil:
		return api.Block{}, fmt.Errorf("%s: %w", method, err)
	case head == (api.Block{}):
		return api.Block{}, n.errNoHead()
	case head.Number < number:
		return api.Block{}, nil
	}
	return found, nil
}

// Tagged returns the node's safe or finalized block, or the zero block if it has none.
// It says that with an error. Any other proves nothing.
func (n *Node) Tagged(ctx context.Context, tag string) (tagged api.Block, err error) {
	err = n.Ask(ctx, &tagged, "eth_getBlockByNumber", tag, false)
	for _, words := range []string{"block not found", "header not found", "unknown block"} {
		if upstream.Says(err, words) {
			return api.Block{}, nil
		}
	}
	return tagged, err
}

// OnBranch reports whether a block is the node's head, or an ancestor of it.
func (n *Node) OnBranch(ctx context.Context, block api.Block) (bool, error) {
	found, err := n.At(ctx, block.Number)
	return err == nil && found == block, err
}

// Forkchoice is the first parameter of engine_forkchoiceUpdated. In a [Recipe], a zero hash leaves
// that tag where it is.
type Forkchoice struct {
	Head      common.Hash `json:"headBlockHash"`
	Safe      common.Hash `json:"safeBlockHash"`
	Finalized common.Hash `json:"finalizedBlockHash"`
}

type payloadStatus struct{ Status, ValidationError string }

func (s payloadStatus) err(method string) error {
	if s.Status == "VALID" {
		return nil
	}
	return fmt.Errorf("%s: the node says %s %s", method, s.Status, s.ValidationError)
}

// Adopt makes a payload the node's head.
func (n *Node) Adopt(ctx context.Context, reason Reason, payload *Payload) error {
	method, params := newPayloadMethod(payload.version), []any{payload.execution, []common.Hash{}, payload.beaconRoot}
	if payload.version >= prague {
		params = append(params, payload.requests)
	}
	var status payloadStatus
	if err := n.Ask(ctx, &status, method, params...); wantsAnotherVersion(err) {
		return fmt.Errorf("%w: %w", errUnknownFork, err)
	} else if err != nil {
		return err
	}
	if err := status.err(method); err != nil {
		return err
	}
	return n.moveTo(ctx, reason, payload.version, payload.Block, payload.safe)
}

// MoveTo makes a block that the node holds already its head.
func (n *Node) MoveTo(ctx context.Context, reason Reason, block api.Block) error {
	return n.moveTo(ctx, reason, cancun, block, common.Hash{}) // With no attributes, any version takes any fork.
}

// moveTo makes sure of the move: a node may say VALID, and stay where it was.
func (n *Node) moveTo(ctx context.Context, reason Reason, version int, block api.Block, safe common.Hash) error {
	if _, err := n.choose(ctx, reason, version, Forkchoice{Head: block.Hash, Safe: safe}, nil); err != nil {
		return err
	}
	moved, err := n.OnBranch(ctx, block)
	if err == nil && !moved {
		err = fmt.Errorf("the node accepted %v, but its head did not move there", block)
	}
	return err
}
