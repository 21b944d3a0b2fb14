package ethrpc

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"github.com/meridian-network/belay/internal/base/unhex"
)

// ListTransactions is [Chain.Transactions] for a caller that asks about every block. It asks one node after another,
// and no more of them than must agree. It caches nothing. likely is a guess at their number, or 0.
func (c *Chain) ListTransactions(ctx context.Context, header Header, likely int) ([]common.Hash, error) {
	if header.ReceiptRoot == types.EmptyReceiptsHash {
		return nil, nil
	}
	var answers []hashList
	failures := []error{ErrNoAgreement}
	for _, n := range c.inOrder(header.Number) {
		var list hashList
		err := n.lookups.do(ctx, func(conn *conn) (err error) {
			defer conn.carry(ctx, c.limits.Link.Begin())()
			list.hashes, err = conn.transactionsOf(header.Hash, likely)
			return err
		})
		if err != nil {
			failures = append(failures, err)
			continue
		}
		answers, likely = append(answers, list), len(list.hashes)
		if list.countIn(answers) == c.Nodes().Config.MustAgree() {
			return list.hashes, nil
		}
	}
	return nil, errors.Join(failures...)
}

// Throttled reports whether so many nodes have lately refused a call as too many, that fewer are left than must agree.
func (c *Chain) Throttled() bool {
	set := c.Nodes()
	return len(slices.DeleteFunc(slices.Clone(set.Nodes), (*Node).Throttled)) < set.Config.MustAgree()
}

func (c *conn) transactionsOf(block common.Hash, likely int) ([]common.Hash, error) {
	var hashes []common.Hash
	var rest bytes.Buffer
	request := c.compose("eth_getBlockByHash", `["`+block.Hex()+`",false]`)
	err := c.exchange(request, maxReplyBytes, func(body io.Reader) (err error) {
		read := int64(0)
		pay := func(n int) error { read += int64(n); return c.memory.resize(replyCopies * read) }
		hashes, err = siftHashes(metered{body, pay}, make([]common.Hash, 0, likely), &rest)
		return err
	})
	if err != nil {
		return nil, err
	}
	var body struct {
		Hash         common.Hash   `json:"hash"`
		Transactions []common.Hash `json:"transactions"`
	}
	if err := c.decode(rest.Bytes(), &body); err != nil {
		return nil, err
	}
	if body.Hash != block {
		return nil, fmt.Errorf("%w: asked for %v, got %v", ErrBadReply, block, body.Hash)
	}
	return append(hashes, body.Transactions...), nil
}

const (
	listOpening = `"transactions":[`
	// listedBytes is the length of a hash in a list with no spaces, with its quotes and its comma.
	listedBytes = len(`"0x",`) + 2*common.HashLength
	siftBytes   = 32 << 10
)

// siftHashes takes the leading hashes out of a block's list of transactions as it arrives, and appends them to hashes.
// What it leaves in rest is the same reply with a shorter list, for the JSON decoder. That decoder would take several
// times as long for the whole list: see journal/transfers.md.
func siftHashes(reply io.Reader, hashes []common.Hash, rest *bytes.Buffer) ([]common.Hash, error) {
	r := bufio.NewReaderSize(reply, siftBytes)
	var err error
	for err == nil && !bytes.HasSuffix(rest.Bytes(), []byte(listOpening)) {
		var text []byte
		if text, err = r.ReadSlice('['); errors.Is(err, bufio.ErrBufferFull) {
			err = nil
		}
		rest.Write(text)
	}
	for err == nil {
		var text []byte
		var hash common.Hash
		if text, err = r.Peek(listedBytes); err != nil || !decodeListed(&hash, text) {
			break
		}
		hashes = append(hashes, hash)
		_, err = r.Discard(listedBytes)
	}
	if errors.Is(err, io.EOF) {
		_, err = io.CopyN(rest, r, int64(r.Buffered())) // A WebSocket's message may not be read past its end.
	} else if err == nil {
		_, err = rest.ReadFrom(r)
	}
	return hashes, err
}

func decodeListed(hash *common.Hash, text []byte) bool {
	if string(text[:3]) != `"0x` || string(text[listedBytes-2:]) != `",` {
		return false
	}
	return unhex.Checked(hash[:], text[3:listedBytes-2])
}
