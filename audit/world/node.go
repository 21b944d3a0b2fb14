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
)

// Address is where a chain's node listens. The audit has a network namespace to itself.
func Address(id record.ChainID) string { return fmt.Sprintf("127.0.0.1:%d", 8000+id) }

// URL is what validators are told of a node: half of them push heads, and half must be polled.
func URL(id record.ChainID) string { return [...]string{"ws://", "http://"}[id%2] + Address(id) }

// Serve starts every chain's node, for as long as the process lives. The last offers no raw receipts.
func (w *World) Serve() error {
	for id := range w.chains {
		server := rpc.NewServer()
		err := server.RegisterName("eth", node{w, id})
		if id != record.LastChain {
			err = errors.Join(err, server.RegisterName("debug", debugNode{node{w, id}}))
		}
		listener, listenErr := net.Listen("tcp", Address(id))
		if err := errors.Join(err, listenErr); err != nil {
			return err
		}
		sockets := server.WebsocketHandler([]string{"*"})
		go func() {
			_ = http.Serve(listener, http.HandlerFunc(func(rw http.ResponseWriter, r *http.Request) {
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

type node struct {
	w  *World
	id record.ChainID
}

func (n node) find(which rpc.BlockNumberOrHash) (d *draft, lying bool) {
	n.w.mu.RLock()
	defer n.w.mu.RUnlock()
	c := n.w.chains[n.id]
	if hash, ok := which.Hash(); ok {
		if b := n.w.truth.Blocks[hash]; b == nil || b.Chain != n.id || b.Published == record.Never {
			return nil, false
		}
		return n.w.blocks[hash], c.lying
	}
	number, _ := which.Number()
	head, wanted := c.head.Number-min(c.lag, c.head.Number), uint64(max(0, number))
	switch {
	case number == rpc.LatestBlockNumber:
		wanted = head
	case number < 0 && n.id == record.Settlement:
		wanted = n.w.final.Number - min(c.lag, n.w.final.Number)
	}
	if b := n.w.truth.Blocks[c.head.Hash].At(wanted); b != nil && wanted <= head {
		return n.w.blocks[b.Hash], c.lying
	}
	return nil, false
}

func (n node) block(which rpc.BlockNumberOrHash) (json.RawMessage, error) {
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

func (n node) ChainId() hexutil.Uint64 { return hexutil.Uint64(n.id) }

func (n node) GetBlockByNumber(number rpc.BlockNumber, _ bool) (json.RawMessage, error) {
	return n.block(rpc.BlockNumberOrHashWithNumber(number))
}

func (n node) GetBlockByHash(hash common.Hash, _ bool) (json.RawMessage, error) {
	return n.block(rpc.BlockNumberOrHashWithHash(hash, false))
}

func (n node) GetBlockReceipts(which rpc.BlockNumberOrHash) (types.Receipts, error) {
	d, lying := n.find(which)
	switch {
	case d == nil:
		return nil, errors.New("block not found")
	case lying && len(d.receipts) > 0:
		return d.receipts[1:], nil
	}
	return append(types.Receipts{}, d.receipts...), nil
}

func (n node) NewHeads(ctx context.Context) (*rpc.Subscription, error) {
	notifier, ok := rpc.NotifierFromContext(ctx)
	if !ok {
		return nil, rpc.ErrNotificationsUnsupported
	}
	subscription, wake := notifier.CreateSubscription(), make(chan struct{}, 1)
	n.w.mu.Lock()
	defer n.w.mu.Unlock()
	n.w.chains[n.id].subscribers[wake] = true
	go n.push(notifier, subscription, wake)
	return subscription, nil
}

func (n node) push(notifier *rpc.Notifier, subscription *rpc.Subscription, wake chan struct{}) {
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
			delete(n.w.chains[n.id].subscribers, wake)
			return
		}
	}
}

type debugNode struct{ node node }

func (n debugNode) GetRawReceipts(which rpc.BlockNumberOrHash) ([]hexutil.Bytes, error) {
	receipts, err := n.node.GetBlockReceipts(which)
	raw := make([]hexutil.Bytes, len(receipts))
	for i := 0; i < len(raw) && err == nil; i++ {
		raw[i], err = receipts[i].MarshalBinary()
	}
	return raw, err
}
