package world

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/rpc"

	"github.com/meridian-network/belay/audit/record"
	"github.com/meridian-network/belay/audit/truth"
)

// Address is where a node listens. The audit has a network namespace to itself.
func Address(n record.Node) string { return fmt.Sprintf("127.0.0.1:%d", 8000+int(n.Chain)+10*n.Index) }

// URL is what validators are told of a node: half of them push heads, and half must be polled.
func URL(n record.Node) string {
	return [...]string{"ws://", "http://"}[(int(n.Chain)+n.Index)%2] + Address(n)
}

// Serve starts every node, for as long as the process lives. The last chain's offers no raw receipts, nor does any third node.
func (w *World) Serve() error {
	for id, n := range w.nodes {
		server := rpc.NewServer()
		err := server.RegisterName("eth", ethService{w, n})
		if id.Chain != record.LastChain && id.Index < 2 {
			err = errors.Join(err, server.RegisterName("debug", debugService{ethService{w, n}}))
		}
		socket, listenErr := net.Listen("tcp", Address(id))
		if err := errors.Join(err, listenErr); err != nil {
			return err
		}
		n.listener = &listener{Listener: socket}
		sockets := server.WebsocketHandler([]string{"*"})
		go func() {
			_ = http.Serve(n.listener, http.HandlerFunc(func(rw http.ResponseWriter, r *http.Request) {
				if r.Header.Get("Upgrade") != "" {
					sockets.ServeHTTP(rw, r)
					return
				}
				server.ServeHTTP(rw, r)
			}))
		}()
	}
	return nil
}

type ethService struct {
	w    *World
	node *node
}

func (n ethService) find(which rpc.BlockNumberOrHash) (d *draft, falseReceipts bool) {
	n.w.mu.RLock()
	defer n.w.mu.RUnlock()
	var b *truth.Block
	hash, byHash := which.Hash()
	number, _ := which.Number()
	switch t := n.w.truth; {
	case byHash && n.node.has(t, t.Blocks[hash], n.w.recorder.Now()):
		b = t.Blocks[hash]
	case byHash:
	case number == rpc.LatestBlockNumber:
		b = n.node.shown(t)
	case number < 0:
		b = n.node.final
	default:
		b = n.node.shown(t).At(uint64(number))
	}
	if b == nil {
		return nil, false
	}
	return n.w.blocks[b.Hash], n.node.FalseReceipts
}

func (n ethService) block(which rpc.BlockNumberOrHash) (json.RawMessage, error) {
	d, _ := n.find(which)
	if d == nil {
		return json.RawMessage("null"), nil
	}
	header, err := d.header.MarshalJSON()
	if err != nil {
		return nil, err
	}
	return append(header[:len(header)-1], `,"transactions":[],"uncles":[]}`...), nil
}

func (n ethService) ChainId() hexutil.Uint64 { return hexutil.Uint64(n.node.Chain) }

func (n ethService) GetBlockByNumber(number rpc.BlockNumber, _ bool) (json.RawMessage, error) {
	return n.block(rpc.BlockNumberOrHashWithNumber(number))
}

func (n ethService) GetBlockByHash(hash common.Hash, _ bool) (json.RawMessage, error) {
	return n.block(rpc.BlockNumberOrHashWithHash(hash, false))
}

func (n ethService) GetBlockReceipts(which rpc.BlockNumberOrHash) (types.Receipts, error) {
	d, lying := n.find(which)
	switch {
	case d == nil:
		return nil, errors.New("block not found")
	case lying && len(d.receipts) > 0:
		return d.receipts[1:], nil
	}
	return append(types.Receipts{}, d.receipts...), nil
}

func (n ethService) NewHeads(ctx context.Context) (*rpc.Subscription, error) {
	notifier, ok := rpc.NotifierFromContext(ctx)
	if !ok {
		return nil, rpc.ErrNotificationsUnsupported
	}
	subscription, wake := notifier.CreateSubscription(), make(chan struct{}, 1)
	n.w.mu.Lock()
	defer n.w.mu.Unlock()
	n.node.subscribers[wake] = true
	go n.push(notifier, subscription, wake)
	return subscription, nil
}

func (n ethService) push(notifier *rpc.Notifier, subscription *rpc.Subscription, wake chan struct{}) {
	var last *draft
	for {
		select {
		case <-wake:
			if d, _ := n.find(rpc.BlockNumberOrHashWithNumber(rpc.LatestBlockNumber)); d != last {
				last = d
				_ = notifier.Notify(subscription.ID, d.header) // A failure ends the subscription.
			}
		case <-subscription.Err(): //nolint:errcheck // However it ended, it is over.
			n.w.mu.Lock()
			defer n.w.mu.Unlock()
			delete(n.node.subscribers, wake)
			return
		}
	}
}

type debugService struct{ eth ethService }

func (n debugService) GetRawReceipts(which rpc.BlockNumberOrHash) ([]hexutil.Bytes, error) {
	receipts, err := n.eth.GetBlockReceipts(which)
	raw := make([]hexutil.Bytes, len(receipts))
	for i := 0; i < len(raw) && err == nil; i++ {
		raw[i], err = receipts[i].MarshalBinary()
	}
	return raw, err
}
