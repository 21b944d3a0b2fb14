package ethrpc

import (
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"math/big"
	"net/http"
	"reflect"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/ethereum/go-ethereum/common"
)

// largeBlock is one whose receipts a proxy will not send in one reply.
type largeBlock struct {
	*proxy
	header Header
	// in is the block in which the node says that the transactions are.
	in atomic.Pointer[common.Hash]
}

// behindSmallProxy takes batches of up to maxCalls. It refuses its fifth request for receipts as one too many.
func behindSmallProxy(t *testing.T, maxCalls int) *largeBlock {
	b := new(largeBlock)
	var hashes []common.Hash
	var receipts []map[string]any
	answer := func(r testRequest) map[string]any {
		result := map[string]any{"hash": b.header.Hash, "transactions": hashes}
		if r.Method == "eth_getTransactionReceipt" {
			result = receipts[common.HexToHash(r.Params[0].(string)).Big().Int64()]
			result["blockHash"] = b.in.Load()
		}
		return map[string]any{"id": r.ID, "result": result}
	}
	var served atomic.Int64
	b.proxy = behindProxy(t, func(w http.ResponseWriter, _ *http.Request, body string) bool {
		switch calls := strings.Count(body, "eth_getTransactionReceipt"); {
		case strings.Contains(body, "Receipts"):
			return refuse(w, http.StatusInternalServerError, -32020, "backend response too large")
		case calls > maxCalls:
			return refuse(w, http.StatusRequestEntityTooLarge, -32014, "too many RPC calls in batch request")
		case calls > 0 && served.Add(1) == 5:
			return refuse(w, http.StatusTooManyRequests, codeOverRateLimit, "over rate limit")
		case calls == 0 && !strings.Contains(body, "eth_getBlockByHash"):
			return false
		}
		b.with(func() { _, _ = w.Write(answerEach(body, answer)) })
		return true
	})
	made, _ := traffic(300, 1)
	b.header = b.add(made...)
	b.in.Store(&b.header.Hash)
	b.with(func() {
		if err := json.Unmarshal(b.blocks[b.header.Hash].json, &receipts); err != nil {
			t.Error(err)
		}
		for k := range receipts {
			hashes = append(hashes, common.BigToHash(big.NewInt(int64(k))))
		}
	})
	return b
}

func answerEach(body string, answer func(testRequest) map[string]any) []byte {
	var one testRequest
	if json.Unmarshal([]byte(body), &one) == nil {
		return mustJSON(answer(one))
	}
	var batch []testRequest
	var replies []any
	_ = json.Unmarshal([]byte(body), &batch)
	for _, r := range batch {
		replies = append([]any{answer(r)}, replies...) // any order is allowed
	}
	return mustJSON(replies)
}

func TestReceiptsThatAreRefusedAsTooLargeAreReadByTransaction(t *testing.T) {
	for _, maxCalls := range []int{1000, 20, 1} {
		b := behindSmallProxy(t, maxCalls)
		logs, err := b.chain.Logs(t.Context(), b.header)
		if err != nil || len(logs.Hashes) == 0 {
			t.Fatalf("with batches of %d: %v", maxCalls, err)
		}
		var copied bytes.Buffer
		if err := b.chain.Copy(t.Context(), b.header.Hash, func() io.Writer { return &copied }); err != nil {
			t.Fatal(err)
		}
		if _, again, err := b.chain.ReadCopy(&copied); err != nil || !reflect.DeepEqual(logs.Hashes, again.Hashes) {
			t.Errorf("with batches of %d, a copy has other logs: %v", maxCalls, err)
		}
	}
}

func TestReceiptsOfAnotherBranchAreNoFalseData(t *testing.T) {
	b := behindSmallProxy(t, 1000)
	b.in.Store(&common.Hash{1})
	if _, err := b.chain.Logs(t.Context(), b.header); !errors.Is(err, ErrNotFound) || errors.Is(err, errFalse) {
		t.Errorf("the error is %v", err)
	}
}

func TestReceiptsAreNotReadByTransactionForAClient(t *testing.T) {
	b := behindSmallProxy(t, 1)
	if _, err := b.chain.Logs(ForClient(t.Context()), b.header); err == nil || b.requests.Load() > 10 {
		t.Errorf("a client caused %d requests, and got %v", b.requests.Load(), err)
	}
}
