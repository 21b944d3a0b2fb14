package ethrpc

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/rlp"
	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
)

func readJSONReceipts(body io.Reader, to *slicer) ([]byte, error) {
	stream := &receiptStream{to: to, memory: holding{loan: to.memory}}
	reply := struct {
		Result receiptList `json:"result"`
		Error  *refusal    `json:"error"`
	}{Result: receiptList{stream}}
	err := json.UnmarshalRead(metered{body, stream.pay}, &reply, frugal)
	_, syntactic := errors.AsType[*jsontext.SyntacticError](err)
	_, semantic := errors.AsType[*json.SemanticError](err)
	switch {
	case reply.Error != nil:
		return nil, reply.Error
	case errors.Is(err, ErrNotFound):
		return nil, ErrNotFound
	case (syntactic || semantic) && !tooLarge(err):
		return nil, fmt.Errorf("%w: %w", ErrBadReply, err)
	}
	return nil, err
}

// receiptStream decodes receipts. It holds one log as JSON, and one receipt's logs in RLP.
type receiptStream struct {
	to *slicer
	// logs has the present receipt's, each encoded.
	logs []byte
	// unusedBytes have been read since the last log or receipt ended. The decoder
	// keeps a buffer that fits the longest such run.
	unusedBytes, mostUnusedBytes int64
	memory                       holding
}

// pay borrows for what has been read, before it is decoded.
func (s *receiptStream) pay(bytes int) error {
	s.unusedBytes += int64(bytes)
	s.mostUnusedBytes = max(s.mostUnusedBytes, s.unusedBytes)
	return s.to.fail(s.memory.resize(replyCopies*s.mostUnusedBytes + int64(cap(s.logs))))
}

// makeRoom borrows before logs grows, and for both of its buffers, as the old one is held until it has been copied.
func (s *receiptStream) makeRoom(bytes int) error {
	needed := len(s.logs) + bytes
	if needed <= cap(s.logs) {
		return nil
	}
	size := needed + needed/4
	if err := s.to.fail(s.memory.resize(replyCopies*s.mostUnusedBytes + int64(cap(s.logs)+size))); err != nil {
		return err
	}
	s.logs = append(make([]byte, 0, size), s.logs...)
	return nil
}

// eachElement calls decode for each element of an array. It returns ifNull for a null.
func eachElement(decoder *jsontext.Decoder, ifNull error, decode func() error) error {
	switch opening, err := decoder.ReadToken(); {
	case err != nil:
		return err
	case opening.Kind() == 'n':
		return ifNull
	case opening.Kind() != '[':
		return errors.New("it is not an array")
	}
	for decoder.PeekKind() != ']' {
		if err := decode(); err != nil {
			return err
		}
	}
	_, err := decoder.ReadToken()
	return err
}

type receiptList struct{ *receiptStream }

func (s receiptList) UnmarshalJSONFrom(decoder *jsontext.Decoder) error {
	return eachElement(decoder, ErrNotFound, func() error {
		s.logs, s.unusedBytes = s.logs[:0], 0
		receipt := jsonReceipt{Logs: logList(s)}
		if err := json.UnmarshalDecode(decoder, &receipt); err != nil {
			return err
		}
		before, after, err := receipt.around(len(s.logs))
		switch {
		case err != nil:
			return err
		case len(s.logs) <= maxPooledBytes:
			return cmp.Or(s.to.write(before), s.to.write(s.logs), s.to.write(after), s.to.endReceipt())
		}
		whole := append(slices.Insert(s.logs, 0, before...), after...)
		s.logs = nil
		return cmp.Or(s.pay(0), s.to.adopt(whole))
	})
}

type logList struct{ *receiptStream }

func (s logList) UnmarshalJSONFrom(decoder *jsontext.Decoder) error {
	count := int64(0)
	return eachElement(decoder, nil, func() error {
		var log struct {
			Address *common.Address `json:"address"`
			Topics  topicList       `json:"topics"`
			Data    hexutil.Bytes   `json:"data"`
		}
		if err := json.UnmarshalDecode(decoder, &log); err != nil {
			return err
		}
		if log.Address == nil {
			return errLogShape
		}
		if count++; count > s.to.logsLeft.Load() {
			return s.to.fail(errTooManyLogs)
		}
		encoded, err := rlp.EncodeToBytes(&log)
		if err = cmp.Or(err, s.makeRoom(len(encoded))); err == nil {
			s.logs, s.unusedBytes = append(s.logs, encoded...), 0
		}
		return err
	})
}

type topicList []common.Hash

func (l *topicList) UnmarshalJSONFrom(decoder *jsontext.Decoder) error {
	return eachElement(decoder, nil, func() error {
		if *l = append(*l, common.Hash{}); len(*l) > maxTopics {
			return errLogShape
		}
		return json.UnmarshalDecode(decoder, &(*l)[len(*l)-1])
	})
}

// jsonReceipt is what the receipt root commits to, of a receipt from eth_getBlockReceipts.
type jsonReceipt struct {
	Type              hexutil.Uint64 `json:"type"`
	PostState         hexutil.Bytes  `json:"root"`
	Status            hexutil.Uint64 `json:"status"`
	CumulativeGasUsed hexutil.Uint64 `json:"cumulativeGasUsed"`
	Bloom             hexutil.Bytes  `json:"logsBloom"`
	Logs              logList        `json:"logs"`
	// An OP Stack deposit commits to these two only if it has a version.
	DepositNonce   hexutil.Uint64  `json:"depositNonce"`
	DepositVersion *hexutil.Uint64 `json:"depositReceiptVersion"`
}

// around returns what comes before and after the logs, in the receipt as the trie holds it.
// go-ethereum's own encoder gives nothing for a transaction type that it doesn't know.
func (r *jsonReceipt) around(logsBytes int) (before, after []byte, err error) {
	const maxType = 0x7f
	if r.Type > maxType {
		return nil, nil, fmt.Errorf("transaction type %v", r.Type)
	}
	var head []byte
	if len(r.PostState) > 0 {
		before = appendRLPString(before, r.PostState)
	} else {
		before = rlp.AppendUint64(before, uint64(r.Status))
	}
	before = appendRLPString(rlp.AppendUint64(before, uint64(r.CumulativeGasUsed)), r.Bloom)
	before = appendRLPHead(before, rlpList, logsBytes)
	if r.DepositVersion != nil {
		after = rlp.AppendUint64(rlp.AppendUint64(after, uint64(r.DepositNonce)), uint64(*r.DepositVersion))
	}
	if r.Type != 0 {
		head = []byte{byte(r.Type)}
	}
	head = appendRLPHead(head, rlpList, len(before)+logsBytes+len(after))
	return append(head, before...), after, nil
}

// appendRLPString encodes a string of more than one byte.
func appendRLPString(to, s []byte) []byte {
	return append(appendRLPHead(to, rlpString, len(s)), s...)
}
