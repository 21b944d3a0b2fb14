package ethrpc

import (
	"errors"
	"fmt"
	"io"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/rlp"
	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
)

func (c *conn) jsonReceipts(params string, to *slicer) error {
	reply := struct {
		Result receiptStream `json:"result"`
		Error  *refusal      `json:"error"`
	}{Result: receiptStream{to}}
	err := c.exchange(c.compose("eth_getBlockReceipts", params), maxReceiptsBytes, func(body io.Reader) error {
		return json.UnmarshalRead(body, &reply)
	})
	_, syntactic := errors.AsType[*jsontext.SyntacticError](err)
	_, semantic := errors.AsType[*json.SemanticError](err)
	switch {
	case reply.Error != nil:
		return reply.Error
	case errors.Is(err, ErrNotFound):
		return ErrNotFound
	case syntactic || semantic:
		return fmt.Errorf("%w: %w", ErrBadReply, err)
	}
	return err
}

// receiptStream decodes an array of receipts, and holds only one at a time.
type receiptStream struct{ to *slicer }

func (s *receiptStream) UnmarshalJSONFrom(decoder *jsontext.Decoder) error {
	switch opening, err := decoder.ReadToken(); {
	case err != nil:
		return err
	case opening.Kind() == 'n':
		return ErrNotFound
	case opening.Kind() != '[':
		return errors.New("the receipts are not an array")
	}
	for decoder.PeekKind() != ']' {
		var receipt jsonReceipt
		if err := json.UnmarshalDecode(decoder, &receipt); err != nil {
			return err
		}
		encoded, err := receipt.encode()
		if err != nil {
			return err
		}
		s.to.write([]byte(hexutil.Encode(encoded)))
		if err := s.to.endReceipt(); err != nil {
			return err
		}
	}
	_, err := decoder.ReadToken()
	return err
}

// jsonReceipt is what the receipt root commits to, of a receipt from eth_getBlockReceipts.
type jsonReceipt struct {
	Type              hexutil.Uint64 `json:"type"`
	PostState         hexutil.Bytes  `json:"root"`
	Status            hexutil.Uint64 `json:"status"`
	CumulativeGasUsed hexutil.Uint64 `json:"cumulativeGasUsed"`
	Bloom             hexutil.Bytes  `json:"logsBloom"`
	Logs              []struct {
		Address common.Address `json:"address"`
		Topics  []common.Hash  `json:"topics"`
		Data    hexutil.Bytes  `json:"data"`
	} `json:"logs"`
	// An OP Stack deposit commits to these two only if it has a version.
	DepositNonce   hexutil.Uint64  `json:"depositNonce"`
	DepositVersion *hexutil.Uint64 `json:"depositReceiptVersion"`
}

// encode returns the receipt as the trie holds it. go-ethereum's own encoder
// gives nothing for a transaction type that it doesn't know.
func (r *jsonReceipt) encode() ([]byte, error) {
	const maxType = 0x7f
	if r.Type > maxType {
		return nil, fmt.Errorf("transaction type %v", r.Type)
	}
	fields := []any{r.Status, r.CumulativeGasUsed, r.Bloom, r.Logs}
	if len(r.PostState) > 0 {
		fields[0] = r.PostState
	}
	if r.DepositVersion != nil {
		fields = append(fields, r.DepositNonce, r.DepositVersion)
	}
	encoded, err := rlp.EncodeToBytes(fields)
	if r.Type != 0 {
		encoded = append([]byte{byte(r.Type)}, encoded...)
	}
	return encoded, err
}
