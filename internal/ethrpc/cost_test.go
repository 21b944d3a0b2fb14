package ethrpc

import (
	"bytes"
	"cmp"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"

	"github.com/meridian-network/belay/internal/logindex"
)

var recordedBlocks = flag.String("blocks", "", "a `pattern` of files with replies to eth_getBlockReceipts, for BenchmarkCostOfALog")

// BenchmarkCostOfALog goes from an agent's frames to a block's fingerprints and claims.
// GODEBUG=cpu.avx512f=off gives the cost with AVX2.
func BenchmarkCostOfALog(b *testing.B) {
	defer runtime.KeepAlive(make([]byte, 256<<20)) // A validator's heap is at least that, so it seldom collects.
	for _, shape := range [][2]int{{20_000, 1}, {1300, 7}, {37, 1}} {
		b.Run(fmt.Sprintf("%dx%d", shape[0], shape[1]), func(b *testing.B) {
			receipts, _ := traffic(shape[0], shape[1])
			measureCost(b, receipts)
		})
	}
	if files, _ := filepath.Glob(*recordedBlocks); len(files) > 0 {
		b.Run("recorded", func(b *testing.B) {
			var blocks [][]testReceipt
			for _, file := range files {
				blocks = append(blocks, recordedReceipts(b, file))
			}
			measureCost(b, blocks...)
		})
	}
}

func measureCost(b *testing.B, blocks ...[]testReceipt) {
	n := newNode(b, "json")
	c, format := follow(b, "http", n), logindex.NewFormat([32]byte{})
	var headers []Header
	var streams [][]byte
	for k, receipts := range blocks {
		headers = append(headers, n.add(receipts...))
		streams = append(streams, compactStreamOf(b, c, headers[k]))
	}
	measure := func(name string, read func(Header, io.Reader) ([]common.Hash, error)) {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			before, count := cpuTime(), 0
			for b.Loop() {
				for k, header := range headers {
					hashes, err := read(header, bytes.NewReader(streams[k]))
					if err != nil {
						b.Fatal(err)
					}
					format.Pack(logindex.Block{Hash: header.Hash}, hashes)
					count += len(hashes)
				}
			}
			b.ReportMetric(float64(cpuTime()-before)/float64(count), "cpu-ns/log")
		})
	}
	measure("first", func(header Header, stream io.Reader) ([]common.Hash, error) {
		logs, err := c.ReadCompact(b.Context(), header, stream)
		return cmp.Or(logs, new(Logs)).Hashes, err
	})
	measure("second", func(_ Header, stream io.Reader) ([]common.Hash, error) { return c.hashCompact(b.Context(), stream) })
}

func recordedReceipts(b *testing.B, file string) (receipts []testReceipt) {
	var recorded []struct {
		Logs []struct {
			Address common.Address
			Topics  []common.Hash
			Data    hexutil.Bytes
		}
	}
	text, err := os.ReadFile(file)
	if err == nil {
		err = json.Unmarshal(text, &recorded)
	}
	if err != nil {
		b.Fatal(err)
	}
	for _, one := range recorded {
		receipt := testReceipt{kind: types.DynamicFeeTxType}
		for _, log := range one.Logs {
			receipt.logs = append(receipt.logs, &types.Log{Address: log.Address, Topics: log.Topics, Data: log.Data})
		}
		receipts = append(receipts, receipt)
	}
	return receipts
}
