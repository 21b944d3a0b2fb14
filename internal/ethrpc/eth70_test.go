//go:build eth70

package ethrpc

// A prototype of reading receipts over devp2p's eth/70, held against JSON on one stock geth:
//
//	unshare -rn sh -c 'ip link set lo up; go test -tags eth70 ./internal/ethrpc -run xxx -bench Routes -benchtime 5x -cpu 4'

import (
	"bytes"
	"crypto/ecdsa"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"math/big"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/consensus/beacon"
	"github.com/ethereum/go-ethereum/consensus/ethash"
	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/p2p/rlpx"
	"github.com/ethereum/go-ethereum/params"
	"github.com/ethereum/go-ethereum/rlp"

	"github.com/meridian-network/belay/internal/base/budget"
	"github.com/meridian-network/belay/internal/base/hashing"
	"github.com/meridian-network/belay/internal/config"
)

const routeLogs = 77_000

func sure[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// startGeth returns a node with one block, whose every transaction emits one log of three topics and 160 random bytes.
func startGeth(b *testing.B) (pid int, key *ecdsa.PublicKey, block *types.Block) {
	dir, user, nodeKey, contract := b.TempDir(), sure(crypto.GenerateKey()), sure(crypto.GenerateKey()), common.Address{0xc0}
	rules := *params.MergedTestChainConfig
	rules.ChainID, rules.PragueTime, rules.OsakaTime = big.NewInt(901), nil, nil
	genesis := &core.Genesis{Config: &rules, GasLimit: 1e10, Difficulty: new(big.Int), BaseFee: big.NewInt(7), Alloc: types.GenesisAlloc{
		crypto.PubkeyToAddress(user.PublicKey): {Balance: big.NewInt(1e18)},
		// calldatacopy(0, 64, 160); log3(0, 160, 1, calldataload(0), calldataload(32))
		contract: {Balance: new(big.Int), Code: common.FromHex("60a06040600037602035600035600160a06000a3")},
	}}
	random := rand.NewChaCha8([32]byte{})
	_, blocks, _ := core.GenerateChainWithGenesis(genesis, beacon.New(ethash.NewFaker()), 1, func(_ int, g *core.BlockGen) {
		g.SetParentBeaconRoot(common.Hash{})
		for nonce := range uint64(routeLogs) {
			data := make([]byte, 224)
			_, _ = random.Read(data)
			g.AddTx(types.MustSignNewTx(user, g.Signer(), &types.DynamicFeeTx{Nonce: nonce, To: &contract, Gas: 50_000, GasFeeCap: big.NewInt(7), Data: data}))
		}
	})
	path := strings.TrimSpace(string(sure(exec.Command("go", "-C", "../../tools/geth", "tool", "-n", "geth").Output())))
	for _, step := range []struct {
		verb, file string
		content    []byte
	}{{"init", "genesis.json", sure(json.Marshal(genesis))}, {"import", "chain.rlp", sure(rlp.EncodeToBytes(blocks[0]))}} {
		_ = os.WriteFile(filepath.Join(dir, step.file), step.content, 0o600)
		if said, err := exec.Command(path, "--datadir", dir, step.verb, filepath.Join(dir, step.file)).CombinedOutput(); err != nil {
			b.Fatalf("%s%v", said, err)
		}
	}
	geth := exec.Command(path, "--datadir", dir, "--datadir.minfreedisk", "0", "--ipcdisable", "--nodiscover", "--nat", "none", "--networkid", "901",
		"--syncmode", "full", "--nodekeyhex", common.Bytes2Hex(crypto.FromECDSA(nodeKey)), "--http", "--http.api", "eth,debug")
	if err := geth.Start(); err != nil {
		b.Fatal(err)
	}
	b.Cleanup(func() { _ = geth.Process.Kill(); _ = geth.Wait() })
	return geth.Process.Pid, &nodeKey.PublicKey, blocks[0]
}

// The codes of devp2p's messages. Those of eth follow the base protocol's sixteen.
const helloCode, pingCode, pongCode, statusCode, getReceiptsCode, receiptsCode = 0, 2, 3, 16, 16 + 0x0f, 16 + 0x10

type ethPeer struct {
	*rlpx.Conn
	wireBytes int
}

func dialPeer(key *ecdsa.PublicKey) *ethPeer {
	own, p := sure(crypto.GenerateKey()), &ethPeer{Conn: rlpx.NewConn(sure(net.Dial("tcp", "127.0.0.1:30303")), key)}
	sure(p.Handshake(own))
	sure(p.Write(helloCode, sure(rlp.EncodeToBytes([]any{uint(5), "belay", []any{[]any{"eth", uint(70)}}, uint(0), crypto.FromECDSAPub(&own.PublicKey)[1:]}))))
	p.await(helloCode)
	p.SetSnappy(true)
	sure(p.Write(statusCode, bytes.Clone(p.await(statusCode)))) // Its own status is one that it accepts.
	return p
}

func (p *ethPeer) await(want uint64) []byte {
	for {
		code, data, size, err := p.Read()
		p.wireBytes += sure(size, err)
		if code == want {
			return data
		} else if code == pingCode {
			sure(p.Write(pongCode, []byte{rlpList}))
		}
	}
}

// receipts reads page after page. It asks for the next before it works on the last.
func (p *ethPeer) receipts(hash common.Hash, to *slicer) error {
	ask := func(first int) {
		sure(p.Write(getReceiptsCode, sure(rlp.EncodeToBytes([]any{uint(1), uint(first), []common.Hash{hash}}))))
	}
	ask(0)
	for got := 0; ; {
		var page struct {
			ID     uint64
			More   bool
			Blocks [][]slimReceipt
		}
		if err := rlp.DecodeBytes(p.await(receiptsCode), &page); err != nil || len(page.Blocks) != 1 {
			return errors.Join(err, ErrBadReply)
		}
		if got += len(page.Blocks[0]); page.More {
			ask(got)
		}
		for rest := page.Blocks[0]; len(rest) > 0; rest = rest[min(len(rest), 128):] {
			if err := restore(rest[:min(len(rest), 128)], to); err != nil {
				return err
			}
		}
		if !page.More {
			return nil
		}
	}
}

// slimReceipt is a receipt without its bloom, which the receipt root nevertheless commits to.
type slimReceipt struct {
	Type                  byte
	Status, GasUsed, Logs rlp.RawValue
}

// restore computes some receipts' blooms, and passes them on as the trie holds them.
func restore(receipts []slimReceipt, to *slicer) error {
	batch, counts, total := hashing.NewBatch(), make([]int, len(receipts)), 0
	defer batch.Release()
	var log rawLog
	for i, r := range receipts {
		logs, _, err := rlp.SplitList(r.Logs)
		for err == nil && len(logs) > 0 {
			logs, err = log.next(logs)
			batch.Add(log.address[:], nil)
			for k := range log.topics {
				batch.Add(log.topics[k][:], nil)
			}
			counts[i] += 1 + len(log.topics)
		}
		total += counts[i]
	}
	hashes := make([]common.Hash, total)
	batch.Sum(hashes)
	var encoded []byte
	for i, r := range receipts {
		var bloom types.Bloom
		for _, h := range hashes[:counts[i]] {
			for k := 0; k < 6; k += 2 {
				bloom[255-(int(h[k])<<8|int(h[k+1]))&2047>>3] |= 1 << (h[k+1] & 7)
			}
		}
		hashes, encoded = hashes[counts[i]:], encoded[:0]
		if r.Type != 0 {
			encoded = append(encoded, r.Type)
		}
		encoded = appendRLPHead(encoded, rlpList, len(r.Status)+len(r.GasUsed)+3+len(bloom)+len(r.Logs))
		encoded = append(appendRLPString(append(append(encoded, r.Status...), r.GasUsed...), bloom[:]), r.Logs...)
		if err := errors.Join(to.write(encoded), to.endReceipt()); err != nil {
			return err
		}
	}
	return nil
}

func processTime(pid int) time.Duration {
	var user, system time.Duration
	fields := strings.Fields(string(sure(os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid)))))
	sure(fmt.Sscan(fields[13]+" "+fields[14], &user, &system))
	return (user + system) * 10 * time.Millisecond
}

func BenchmarkRoutes(b *testing.B) {
	pid, key, block := startGeth(b)
	c := New(config.Chain{ID: testChainID, Nodes: []string{"http://127.0.0.1:8545"}}, slog.Default())
	defer c.Close()
	header, err := c.Header(b.Context(), block.Hash())
	for tries := 0; err != nil && tries < 300; tries++ {
		time.Sleep(100 * time.Millisecond)
		header, err = c.Header(b.Context(), block.Hash())
	}
	overJSON := func(raw bool) func() (int64, error) {
		return func() (int64, error) {
			c.Nodes().Nodes[0].lacksRawReceipts.Store(!raw)
			c.receiptsBytes.Store(0)
			_, err := c.Logs(WithProgress(b.Context(), &Progress{Failures: maxStallDoublings}), header)
			return c.receiptsBytes.Load(), err
		}
	}
	var peer *ethPeer
	for _, route := range []struct {
		name string
		read func() (wireBytes int64, err error)
	}{{"eth70", func() (int64, error) {
		if peer == nil {
			peer = dialPeer(key)
		}
		peer.wireBytes = 0
		parts, err := digest(header, newLogsPart, budget.New(1<<30).Open().Borrow(), math.MaxInt64, func(to *slicer) error { return peer.receipts(header.Hash, to) })
		joinLogs(parts)
		return int64(peer.wireBytes), err
	}}, {"raw", overJSON(true)}, {"json", overJSON(false)}} {
		b.Run(route.name, func(b *testing.B) {
			wireBytes, ours, theirs := sure(route.read()), cpuTime(), processTime(pid)
			for b.Loop() {
				sure(route.read())
			}
			b.ReportMetric(float64(wireBytes)/routeLogs, "wire-B/log")
			b.ReportMetric(float64(cpuTime()-ours)/float64(b.N*routeLogs), "validator-ns/log")
			b.ReportMetric(float64(processTime(pid)-theirs)/float64(b.N*routeLogs), "node-ns/log")
		})
	}
}
