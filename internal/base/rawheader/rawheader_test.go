package rawheader

import (
	"math/big"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/rlp"

	"github.com/meridian-network/belay/api"
)

var prague = &types.Header{
	Number: big.NewInt(130_000_000), Time: 1_800_000_000, GasLimit: 60e6, GasUsed: 30e6, Extra: make([]byte, 9), BaseFee: big.NewInt(1e6),
	WithdrawalsHash: new(common.Hash), BlobGasUsed: new(uint64), ExcessBlobGas: new(uint64), ParentBeaconRoot: new(common.Hash), RequestsHash: new(common.Hash),
}

func TestReadAgreesWithGoEthereum(t *testing.T) {
	for _, header := range []*types.Header{{Number: new(big.Int)}, prague} {
		raw, _ := rlp.EncodeToBytes(header)
		want := api.Block{Number: header.Number.Uint64(), Hash: header.Hash()}
		if b, time := Read(raw); b != want || time != header.Time {
			t.Errorf("block %v is read as %v, with timestamp %d", want, b, time)
		}
		if _, ok := Time(raw[:len(raw)-1], api.Block{}); ok {
			t.Error("part of a header gives a timestamp")
		}
	}
}

func BenchmarkRead(b *testing.B) {
	raw, _ := rlp.EncodeToBytes(prague)
	for b.Loop() {
		Read(raw)
	}
	b.ReportMetric(float64(len(raw)), "bytes")
}
