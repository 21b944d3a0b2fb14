package source

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/trie"
)

// maxReceiptsBytes bounds the reply that carries a block's receipts.
const maxReceiptsBytes = 1 << 30

// fromReceipts folds a block's logs, in order, into parts, and returns them if
// the receipts match the header.
func fromReceipts[Part any](ctx context.Context, c *Chain, header Header, add func(*Part, *rawLog)) ([]*Part, error) {
	if header.ReceiptRoot == types.EmptyReceiptsHash {
		return nil, nil
	}
	return fromAny(ctx, c, func(e *endpoint) (parts []*Part, err error) {
		via := func(fetch func(*conn, string) (encodedReceipts, error)) error {
			return e.receipts.do(ctx, func(conn *conn) error {
				receipts, err := fetch(conn, `["`+header.Hash.Hex()+`"]`)
				if err != nil {
					return err
				}
				if types.DeriveSha(receipts, trie.NewStackTrie(nil)) != header.ReceiptRoot {
					return fmt.Errorf("%w: the receipts of %v don't match its root", ErrBadReply, header.Block())
				}
				parts = []*Part{new(Part)}
				var log rawLog
				for _, receipt := range receipts {
					if err := log.each(receipt, func() { add(parts[0], &log) }); err != nil {
						return fmt.Errorf("%w: %w", ErrBadReply, err)
					}
				}
				return nil
			})
		}
		if !e.lacksRawReceipts.Load() {
			if err := via((*conn).rawReceipts); !answered(err) {
				return parts, err
			} else if refused, ok := errors.AsType[*refusal](err); ok && refused.Code == codeNoSuchMethod {
				e.lacksRawReceipts.Store(true)
			}
		}
		if err = via((*conn).jsonReceipts); err != nil {
			e.lacksRawReceipts.Store(false)
		}
		return parts, err
	})
}

type encodedReceipts []hexutil.Bytes

func (r encodedReceipts) Len() int                            { return len(r) }
func (r encodedReceipts) EncodeIndex(i int, to *bytes.Buffer) { to.Write(r[i]) }

func (c *conn) rawReceipts(params string) (receipts encodedReceipts, err error) {
	reply, err := c.fetch(c.compose("debug_getRawReceipts", params), maxReceiptsBytes)
	if err == nil {
		err = c.decode(reply, &receipts)
	}
	return receipts, err
}

func (c *conn) jsonReceipts(params string) (receipts encodedReceipts, err error) {
	var decoded []jsonReceipt
	reply, err := c.fetch(c.compose("eth_getBlockReceipts", params), maxReceiptsBytes)
	if err == nil {
		err = c.decode(reply, &decoded)
	}
	receipts = make(encodedReceipts, len(decoded))
	for i := 0; i < len(decoded) && err == nil; i++ {
		receipts[i], err = decoded[i].encode()
	}
	return receipts, err
}
