package ethrpc

import (
	"bytes"
	"slices"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/go-json-experiment/json"
)

type listedBlock struct {
	Uncles       []common.Hash `json:"uncles"`
	Transactions []common.Hash `json:"transactions"`
}

func blockListing(count int) string {
	block := listedBlock{Uncles: []common.Hash{{1}, {2}}}
	for hash := (common.Hash{}); len(block.Transactions) < count; hash = crypto.Keccak256Hash(hash[:]) {
		block.Transactions = append(block.Transactions, hash)
	}
	text, _ := json.Marshal(block)
	return string(text)
}

func FuzzSiftedHashesAreThoseOfTheJSONDecoder(f *testing.F) {
	four := blockListing(4)
	for _, reply := range []string{
		blockListing(0), blockListing(1), blockListing(600), "null", four[:len(four)-80],
		strings.ReplaceAll(four, ",", ", "), strings.Replace(four, `","0x29`, `","0xg9`, 1), strings.Replace(four, `,"0xad`, `,0,"0xad`, 1),
	} {
		f.Add(reply)
	}
	f.Fuzz(func(t *testing.T, reply string) {
		var rest bytes.Buffer
		var want, left listedBlock
		sifted, err := siftHashes(iotest.DataErrReader(iotest.HalfReader(strings.NewReader(reply))), nil, &rest)
		wantErr, gotErr := json.Unmarshal([]byte(reply), &want), json.Unmarshal(rest.Bytes(), &left)
		if err != nil || (wantErr == nil) != (gotErr == nil) {
			t.Fatalf("got the errors %v and %v, and not %v", err, gotErr, wantErr)
		}
		if got := slices.Concat(sifted, left.Transactions); wantErr == nil && !slices.Equal(got, want.Transactions) {
			t.Fatalf("got %v, and not %v", got, want.Transactions)
		}
	})
}

func BenchmarkListOf20000Transactions(b *testing.B) {
	const count = 20_000
	reply := []byte(blockListing(count))
	b.Run("decoded", func(b *testing.B) {
		for b.Loop() {
			if err := json.Unmarshal(reply, new(listedBlock), frugal); err != nil {
				b.Fatal(err)
			}
		}
	})
	b.Run("sifted", func(b *testing.B) {
		for b.Loop() {
			if hashes, err := siftHashes(bytes.NewReader(reply), make([]common.Hash, 0, count), new(bytes.Buffer)); len(hashes) != count-1 {
				b.Fatal(len(hashes), err)
			}
		}
	})
}
