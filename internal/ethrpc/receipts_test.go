package ethrpc

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"
	"reflect"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/trie"

	"github.com/meridian-network/belay/internal/base/budget"
	"github.com/meridian-network/belay/message"
)

func wantLogs(t *testing.T, c *Chain, header Header, want *Logs) {
	t.Helper()
	got, err := c.Logs(t.Context(), header)
	if err != nil {
		t.Fatal(err)
	}
	if !reflect.DeepEqual(got, want) {
		t.Fatalf("got %d logs and %d consumed, which differ from the %d and %d wanted",
			len(got.Hashes), len(got.Consumed), len(want.Hashes), len(want.Consumed))
	}
}

func TestLogsOverEveryTransportAndMethod(t *testing.T) {
	for _, scheme := range []string{"http", "ws"} {
		for _, lacks := range []string{"eth_getBlockReceipts", "debug_getRawReceipts", "keep-alive"} {
			t.Run(scheme+" without "+lacks, func(t *testing.T) {
				n := newNode(t, lacks)
				c := follow(t, scheme, n)
				for _, shape := range [][2]int{{0, 0}, {1, 0}, {1, 1}, {300, 3}, {3, 700}} {
					receipts, want := traffic(shape[0], shape[1])
					wantLogs(t, c, n.add(receipts...), want)
				}
				if calls := n.count(lacks); calls > 1 {
					t.Errorf("asked %d times for a method that the node lacks", calls)
				}
			})
		}
	}
}

func TestMalformedConsumerIsReportedInPlace(t *testing.T) {
	n := newNode(t)
	plain := &types.Log{Topics: []common.Hash{message.ExecutingTopic}}
	broken := &types.Log{Address: message.Inbox, Topics: plain.Topics}
	logs, err := follow(t, "http", n).Logs(t.Context(), n.add(testReceipt{logs: []*types.Log{plain, broken}}))
	if err != nil || len(logs.Hashes) != 2 || !reflect.DeepEqual(logs.Consumed, []Consumed{{LogIndex: 1, Malformed: true}}) {
		t.Fatalf("got %+v, %v", logs, err)
	}
}

func TestReceiptRootAgreesWithGoEthereum(t *testing.T) {
	sizes := []int{4096, 4097, 4098, 65_537}
	for size := range 300 {
		sizes = append(sizes, size)
	}
	for _, size := range sizes {
		list := make(encodedList, size)
		for i := range list {
			list[i] = fmt.Appendf(testReceipt{}.encode(), "%d", i)
			if i%97 == 5 {
				list[i] = append(list[i], make([]byte, maxBatchedBytes)...)
			}
		}
		header := Header{ReceiptRoot: types.DeriveSha(list, trie.NewStackTrie(nil))}
		if _, err := digestReply(rawReceipts, header, mustJSON(list)); err != nil {
			t.Errorf("%d receipts: %v", size, err)
		}
	}
}

func digestReply(method receiptsMethod, header Header, reply []byte) ([]*logsPart, error) {
	return digest(context.Background(), header, newLogsPart, budget.New(1<<30).Open().Borrow(), math.MaxInt64, func(to *slicer) error {
		_, err := method.read(bytes.NewReader(reply), to)
		return err
	})
}

func TestBadReceiptsGiveErrorsAndAnotherNodeStepsIn(t *testing.T) {
	replace := func(pairs ...string) func([]byte) []byte {
		return func(reply []byte) []byte {
			for i := 0; i < len(pairs); i += 2 {
				reply = bytes.Replace(reply, []byte(pairs[i]), []byte(pairs[i+1]), 1)
			}
			return reply
		}
	}
	for name, spoil := range map[string]func([]byte) []byte{
		"another root":  replace("5208", "5209"),
		"half a reply":  func(reply []byte) []byte { return reply[:len(reply)/2] },
		"no receipts":   func(reply []byte) []byte { return append(reply[:bytes.IndexByte(reply, '[')], "[]}"...) },
		"an extra one":  replace("[", `["0x00",`),
		"not an array":  replace("[", `{"a":`),
		"an HTML error": func([]byte) []byte { return []byte("<html>[502]</html>") },
	} {
		t.Run(name, func(t *testing.T) {
			bad, spare := newNode(t), newNode(t)
			receipts, want := traffic(200, 2)
			header := bad.add(receipts...)
			spare.add(receipts...)
			bad.tamper = func(method string, reply []byte) []byte {
				if method == "eth_chainId" {
					return reply
				}
				return spoil(reply)
			}
			for _, scheme := range []string{"http", "ws"} {
				if logs, err := follow(t, scheme, bad).Logs(t.Context(), header); !errors.Is(err, ErrBadReply) || logs != nil {
					t.Errorf("over %s: got %v", scheme, err)
				}
			}
			wantLogs(t, follow(t, "http", bad, spare), header, want)
		})
	}
}

func TestReceiptsOfAnUnknownBlockAreNotFound(t *testing.T) {
	for _, lacks := range []string{"eth_getBlockReceipts", "debug_getRawReceipts"} {
		_, err := follow(t, "http", newNode(t, lacks)).Logs(t.Context(), Header{Hash: common.Hash{9}})
		if !errors.Is(err, ErrNotFound) {
			t.Errorf("without %s: got %v", lacks, err)
		}
	}
}

func batchLog(inbox common.Address, b Batch) *types.Log {
	word := func(n int) []byte { id := message.ChainIDFromUint64(uint64(n)); return id[:] }
	data := bytes.Join([][]byte{word(int(b.First)), b.Parent[:], word(0x60), word(len(b.Hashes))}, nil)
	for _, hash := range b.Hashes {
		data = append(data, hash[:]...)
	}
	return &types.Log{Address: inbox, Topics: []common.Hash{batchPosted, common.Hash(b.ChainID)}, Data: data}
}

func TestBatchesAreOnlyTheInboxesDecodableLogs(t *testing.T) {
	inbox := common.Address{0xb0}
	want := []Batch{{testChainID, 7, common.Hash{6}, []common.Hash{{7}, {8}}}, {testChainID, 9, common.Hash{8}, []common.Hash{{9}}}}
	short, otherEvent := batchLog(inbox, want[0]), batchLog(inbox, want[0])
	short.Data = short.Data[:len(short.Data)-32]
	otherEvent.Topics[0][0]++
	n := newNode(t)
	header := n.add(
		testReceipt{logs: []*types.Log{short, batchLog(inbox, want[0]), otherEvent}},
		testReceipt{logs: []*types.Log{batchLog(common.Address{1}, want[0]), batchLog(inbox, want[1])}})
	got, err := follow(t, "http", n).Batches(t.Context(), header, inbox)
	if err != nil || !reflect.DeepEqual(got, want) {
		t.Fatalf("got %v, %v", got, err)
	}
}

// Every rollback waits for settlement's blocks to be read.
func TestABlockWhoseBloomHasNoBatchNeedsNoReceipts(t *testing.T) {
	inbox, n := common.Address{0xb0}, newNode(t, "debug_getRawReceipts", "eth_getBlockReceipts")
	header := n.add(testReceipt{logs: []*types.Log{batchLog(inbox, Batch{testChainID, 7, common.Hash{6}, []common.Hash{{7}}})}})
	for name, c := range map[string]struct {
		has  [][]byte
		read bool
	}{
		"nothing, as on a chain that keeps none": {nil, true},
		"the inbox and the event":                {[][]byte{inbox[:], batchPosted[:]}, true},
		"only the inbox":                         {[][]byte{inbox[:]}, false},
		"only the event":                         {[][]byte{batchPosted[:]}, false},
	} {
		var bloom types.Bloom
		for _, item := range c.has {
			bloom.Add(item)
		}
		if header.bloom = ""; c.has != nil {
			header.bloom = string(bloom[:])
		}
		if _, err := follow(t, "http", n).Batches(t.Context(), header, inbox); (err != nil) != c.read {
			t.Errorf("with a bloom that has %s, and a node that serves no receipts: %v", name, err)
		}
	}
}

// FuzzReceipts checks that no reply, in either form, passes with other logs than the block's.
func FuzzReceipts(f *testing.F) {
	n := newNode(f)
	receipts, want := traffic(3, 1)
	header := n.add(receipts...)
	f.Add(n.branch[1].raw)
	f.Add(n.branch[1].json)
	f.Fuzz(func(t *testing.T, reply []byte) {
		raw, rawErr := digestReply(rawReceipts, header, reply)
		decoded, jsonErr := digestReply(jsonReceipts, header, fmt.Appendf(nil, `{"result":%s}`, reply))
		if rawErr == nil && !reflect.DeepEqual(joinLogs(raw), want) || jsonErr == nil && !reflect.DeepEqual(joinLogs(decoded), want) {
			t.Fatal("other logs passed")
		}
	})
}

// FuzzBatch checks that a batch has exactly one encoding.
func FuzzBatch(f *testing.F) {
	seed := batchLog(common.Address{}, Batch{testChainID, 7, common.Hash{6}, []common.Hash{{7}}})
	f.Add(seed.Data)
	f.Fuzz(func(t *testing.T, data []byte) {
		batch, hashes, ok := parseBatch(seed.Topics, data)
		for hash := range slices.Chunk(hashes, common.HashLength) {
			batch.Hashes = append(batch.Hashes, common.Hash(hash))
		}
		if ok && !bytes.Equal(batchLog(common.Address{}, batch).Data, data) {
			t.Fatalf("decoded as %v", batch)
		}
	})
}
