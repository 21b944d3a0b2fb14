package ethrpc

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/rlp"
	"github.com/go-json-experiment/json"
)

// A copy of a block lets a validator that hears no node read that block for itself. It is a run of RLP strings:
//
//	header | receipt 0 | receipt 1 | ...
//
// The header is in JSON, as 12f1ce31 needs it, unless it could only be read raw.
// The block's hash commits to all of it, so a bit that its sender has flipped makes it fail, and cannot change what is read.

// text returns a header as a copy has it.
func (v *verified) text() []byte {
	if v.fields == nil {
		return v.rlp
	}
	return bytes.Replace(v.fields, []byte(noField+","), []byte("{"), 1) // or it would be there twice
}

func decodeHeader(text []byte) (_ Header, err error) {
	var read verified
	if bytes.HasPrefix(text, []byte("{")) {
		err = json.Unmarshal(text, &read, frugal)
	} else {
		err = read.setRaw(text)
	}
	return read.Header, err
}

// Copy reads a block from any node, and writes a copy. It calls open only once the block
// is verified. Two nodes may serve it at the same moment, and open is then called for each.
func (c *Chain) Copy(ctx context.Context, hash common.Hash, open func() io.Writer) error {
	header, err := c.wholeHeader(ctx, hash)
	if err != nil {
		return err
	}
	if header.ReceiptRoot == types.EmptyReceiptsHash {
		writeCopy(open(), header, nil)
		return nil
	}
	_, err = fromReply(ctx, c, header.Header, func(method receiptsMethod, conn *conn, f *flow) (struct{}, error) {
		return struct{}{}, conn.spooled(c, method, header.Header, f, func(receipts [][]byte) error {
			writeCopy(open(), header, receipts)
			return nil
		})
	})
	return err
}

func (c *Chain) wholeHeader(ctx context.Context, hash common.Hash) (verified, error) {
	return fromAny(ctx, c, 0, c.headerTime.patience(minHeaderPatience), func(ctx context.Context, n *Node, _ func(time.Duration)) (verified, error) {
		return ask(ctx, n.headers, func(conn *conn) (verified, error) {
			header, err := conn.verifiedHeader(hash.Hex())
			if err == nil && header.Hash != hash {
				err = fmt.Errorf("%w: asked for %v, got %v", errFalse, hash, header.Hash)
			}
			return header, err
		})
	})
}

// writeCopy reports no error: that would be no fault of a node's, and the reader notices a short copy.
func writeCopy(to io.Writer, header verified, receipts [][]byte) {
	w := bufio.NewWriter(to)
	for _, text := range append([][]byte{header.text()}, receipts...) {
		_, _ = w.Write(appendRLPHead(nil, rlpString, len(text)))
		_, _ = w.Write(text)
	}
	_ = w.Flush()
}

// ReadCopy verifies a copy, and hashes its logs. The caller must check that it is of the block that it wants.
func (c *Chain) ReadCopy(from io.Reader) (header Header, logs *Logs, err error) {
	memory, part := c.copies.Borrow(), newLogsPart()
	defer memory.Repay()
	err = c.limits.withSpool(&c.spooledBytes, from, false, func(s *spool) error {
		fields, rest, err := rlp.SplitString(s.reply)
		if err == nil {
			header, err = decodeHeader(fields)
		}
		var receipts [][]byte
		for err == nil && len(rest) > 0 {
			var receipt []byte
			receipt, rest, err = rlp.SplitString(rest)
			receipts, err = append(receipts, receipt), cmp.Or(err, longEnough(receipt), memory.Grow(spooledReceiptBytes))
		}
		if err != nil {
			return fmt.Errorf("%w: %.200s", ErrBadReply, err.Error()) // The error itself may point into the file.
		}
		if err := verify(header, hashLeaves(receipts, true, true)); err != nil {
			return err
		}
		return addLogs(receipts, memory, c.limits.maxBlockLogs, part)
	})
	if err != nil {
		return Header{}, nil, err
	}
	return header, joinLogs([]*logsPart{part}), nil
}
