package e2e

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"math/big"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/beacon/engine"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/ethclient"
	"github.com/ethereum/go-ethereum/rpc"
	"github.com/golang-jwt/jwt/v5"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/message"
	"github.com/meridian-network/belay/test/eventually"
)

// gethPath builds the geth command, at the version that tools/geth pins.
var gethPath = sync.OnceValues(func() (string, error) {
	cmd := exec.Command("go", "-C", moduleRoot+"/tools/geth", "tool", "-n", "geth")
	cmd.Stderr = os.Stderr
	path, err := cmd.Output()
	return strings.TrimSpace(string(path)), err
})

var (
	userKey = sure(crypto.GenerateKey())
	user    = crypto.PubkeyToAddress(userKey.PublicKey)
)

// geth is an unmodified go-ethereum node with no peers. The test is its sequencer, or its consensus client.
type geth struct {
	*ethclient.Client
	t          *testing.T
	id         message.ChainID
	host       string
	secretFile string
	engine     *rpc.Client
	genesis    api.Block
	// moving is held to move the head or change the replicas, while settlement builds by itself.
	moving  sync.Mutex
	command []string
	process *os.Process
	// replicas are given each block that this node seals.
	replicas []*geth
	// guard, unless nil, is an agent's engine.listen. Each head that this node seals is then chosen through that.
	guard *rpc.Client
}

// block is one that a node has sealed, with the transaction and the message of each call.
type block struct {
	api.Block
	transactions []common.Hash
	messages     []message.Message
}

// startGeth takes the names of forks to turn on, besides those of go-ethereum's development network.
func startGeth(t *testing.T, id uint64, host, namespaces string, forks ...string) *geth {
	path, err := gethPath()
	must(t, err)
	dir, secret := t.TempDir(), randomHash()
	write := func(name string, content []byte) string {
		must(t, os.WriteFile(filepath.Join(dir, name), content, 0o600))
		return filepath.Join(dir, name)
	}
	g := &geth{t: t, id: message.ChainIDFromUint64(id), host: host, secretFile: write("jwt.hex", []byte(secret.Hex()))}
	g.command = []string{path, "--datadir", dir, "--datadir.minfreedisk", "0", "--cache", "16", "--ipcdisable", "--verbosity", "2",
		"--override.genesis", write("genesis.json", genesis(path, id, forks)), "--networkid", fmt.Sprint(id), "--syncmode", "full",
		"--config", write("config.toml", []byte("[Node.P2P]\nListenAddr = ''")), "--nodiscover", "--maxpeers", "0", "--nat", "none",
		"--http", "--http.addr", host, "--http.api", namespaces + ",testing,txpool",
		"--ws", "--ws.addr", host, "--ws.api", namespaces,
		"--authrpc.addr", host, "--authrpc.jwtsecret", g.secretFile}
	g.Client = sure(ethclient.Dial(g.httpURL()))
	g.engine = sure(rpc.DialOptions(t.Context(), g.engineURL(), rpc.WithHTTPAuth(func(header http.Header) error {
		token, err := jwt.NewWithClaims(jwt.SigningMethodHS256, jwt.MapClaims{"iat": time.Now().Unix()}).SignedString(secret[:])
		header.Set("Authorization", "Bearer "+token)
		return err
	})))
	g.start()
	g.finalize(g.genesis)
	return g
}

// start runs the node on its own disk, and waits until it answers.
func (g *geth) start() {
	cmd := exec.Command(g.command[0], g.command[1:]...)
	start(g.t, cmd)
	g.process = cmd.Process
	eventually.Succeeds(g.t, func() error { return g.engine.Call(&g.genesis, "eth_getBlockByNumber", "0x0", false) })
	g.forkchoice(g.blockAt("latest"), api.Block{}) // Until it hears this, geth takes itself for syncing, and ignores blocks that it once had.
}

// saveState restarts the node cleanly, so that after a kill it comes back at its present head.
// One that has saved nothing comes back at genesis, and then insists on syncing from peers.
func (g *geth) saveState() {
	must(g.t, g.process.Signal(syscall.SIGTERM))
	sure(g.process.Wait())
	g.start()
}

// kill gives the node no chance to write what it holds in memory.
func (g *geth) kill() {
	must(g.t, g.process.Kill())
	sure(g.process.Wait())
}

// genesis is that of go-ethereum's development network, with the contracts and a user who can pay.
func genesis(gethPath string, id uint64, forks []string) []byte {
	var g map[string]any
	sure(0, json.Unmarshal(sure(exec.Command(gethPath, "--dev", "dumpgenesis").Output()), &g))
	g["config"].(map[string]any)["chainId"], g["gasLimit"] = id, hexutil.Uint64(60e6)
	delete(g["config"].(map[string]any), "bogotaTime") // No version of the Engine API takes that fork's blocks yet.
	for _, fork := range forks {
		g["config"].(map[string]any)[fork+"Time"] = 0
	}
	accounts := g["alloc"].(map[string]any)
	accounts[user.Hex()] = types.Account{Balance: new(big.Int).Lsh(common.Big1, 100)}
	for _, c := range []contract{emitter, inbox} {
		accounts[c.address.Hex()] = types.Account{Code: c.code(), Balance: common.Big0}
	}
	return sure(json.Marshal(g))
}

func (g *geth) httpURL() string   { return "http://" + g.host + ":8545" }
func (g *geth) wsURL() string     { return "ws://" + g.host + ":8546" }
func (g *geth) engineURL() string { return "http://" + g.host + ":8551" }

// blockAt takes a number or a tag.
func (g *geth) blockAt(name any) (b api.Block) {
	must(g.t, g.engine.Call(&b, "eth_getBlockByNumber", name, false))
	return b
}

func (g *geth) rewind(to api.Block) {
	g.moving.Lock()
	defer g.moving.Unlock()
	g.choose(to, api.Block{})
}

func (g *geth) finalize(final api.Block) {
	g.moving.Lock()
	defer g.moving.Unlock()
	g.choose(g.blockAt("latest"), final)
}

func (g *geth) choose(head, final api.Block) {
	g.forkchoice(head, final)
	if got := g.blockAt("latest"); got != head {
		g.t.Fatalf("chain %v is at %v, want %v", g.id, got, head)
	}
}

func (g *geth) forkchoice(head, final api.Block) {
	forkchoice := map[string]common.Hash{"headBlockHash": head.Hash, "safeBlockHash": final.Hash, "finalizedBlockHash": final.Hash}
	must(g.t, g.engine.Call(nil, "engine_forkchoiceUpdatedV3", forkchoice, nil))
}

// standBehind has the node's blocks pass through an agent on its host, from its present head on.
func (g *geth) standBehind() {
	g.guard = g.dialGuard()
	eventually.Succeeds(g.t, func() error { return g.chooseThroughGuard(g.blockAt("latest")) })
}

func (g *geth) chooseThroughGuard(head api.Block) error {
	if g.guard == nil {
		return nil
	}
	return g.guard.Call(nil, "engine_forkchoiceUpdatedV3", map[string]common.Hash{"headBlockHash": head.Hash}, nil)
}

func (g *geth) wholeBlock(number uint64) *types.Block {
	return sure(g.BlockByNumber(context.Background(), new(big.Int).SetUint64(number)))
}

// execute gives the node a block over the Engine API, as a consensus client does. Its head stays where it is.
func (g *geth) execute(b *types.Block) api.Block {
	var reply engine.PayloadStatusV1
	payload := engine.BlockToExecutableData(b, nil, nil, nil).ExecutionPayload
	must(g.t, g.engine.Call(&reply, "engine_newPayloadV4", payload, []common.Hash{}, b.BeaconRoot(), []hexutil.Bytes{}))
	if reply.Status != engine.VALID {
		g.t.Fatalf("chain %v did not take block %d: %s", g.id, b.NumberU64(), sure(json.Marshal(reply)))
	}
	return api.Block{Number: b.NumberU64(), Hash: b.Hash()}
}

// take executes blocks, and makes each the head in turn.
func (g *geth) take(blocks ...*types.Block) {
	for _, b := range blocks {
		g.choose(g.execute(b), api.Block{})
	}
}

// catchUp takes the blocks of another node's branch that this one lacks.
func (g *geth) catchUp(with *geth) {
	from := g.blockAt("latest").Number
	for g.wholeBlock(from).Hash() != with.wholeBlock(from).Hash() {
		from--
	}
	for number, head := from+1, with.blockAt("latest"); number <= head.Number; number++ {
		g.take(with.wholeBlock(number))
	}
}

// seal executes the calls in a new block.
func (g *geth) seal(timestamp uint64, calls ...call) block {
	nonce := sure(g.NonceAt(context.Background(), user, nil))
	signed := []hexutil.Bytes{}
	for i, c := range calls {
		signed = append(signed, sure(g.sign(nonce+uint64(i), c).MarshalBinary()))
	}
	return g.sealSigned(timestamp, signed)
}

func (g *geth) sealSigned(timestamp uint64, signed []hexutil.Bytes) (b block) {
	ctx := context.Background() // Settlement may be building as the test ends.
	attributes := map[string]any{
		"timestamp": hexutil.Uint64(timestamp), "prevRandao": randomHash(), "suggestedFeeRecipient": user,
		"withdrawals": []any{}, "parentBeaconBlockRoot": common.Hash{},
	}
	if sure(g.HeaderByNumber(ctx, nil)).SlotNumber != nil {
		attributes["slotNumber"], attributes["targetGasLimit"] = hexutil.Uint64(timestamp), hexutil.Uint64(60e6)
	}
	must(g.t, g.Client.Client().Call(&b.Hash, "testing_commitBlockV1", attributes, signed, nil))
	// From here on an agent may replace an invalid block, and then refuses to go back to it.
	b.Number = sure(g.HeaderByHash(ctx, b.Hash)).Number.Uint64()
	if err := g.chooseThroughGuard(b.Block); err != nil {
		eventually.Succeeds(g.t, func() error {
			if g.blockAt("latest") == b.Block {
				return err
			}
			return nil
		})
	}
	for _, receipt := range sure(g.BlockReceipts(ctx, rpc.BlockNumberOrHashWithHash(b.Hash, false))) {
		if receipt.Status != types.ReceiptStatusSuccessful {
			g.t.Fatalf("a call in block %v of chain %v reverted", b.Block, g.id)
		}
		if len(receipt.Logs) == 0 {
			continue
		}
		b.transactions = append(b.transactions, receipt.TxHash)
		b.messages = append(b.messages, g.messageOf(receipt.Logs[0], timestamp))
	}
	for _, replica := range g.replicas {
		replica.take(g.wholeBlock(b.Number))
	}
	return b
}

func (g *geth) messageOf(log *types.Log, timestamp uint64) message.Message {
	position := message.Position{ChainID: g.id, BlockNumber: log.BlockNumber, Timestamp: timestamp, LogIndex: uint32(log.Index)}
	var topics []byte
	for _, topic := range log.Topics {
		topics = append(topics, topic[:]...)
	}
	return message.Message{
		Identifier:  message.Identifier{Origin: log.Address, Position: position},
		PayloadHash: crypto.Keccak256Hash(topics, log.Data),
	}
}

// sign takes turns among three types of transaction, whose receipts are encoded differently.
func (g *geth) sign(nonce uint64, c call) *types.Transaction {
	gas := uint64(200_000)
	if c.to == nil {
		gas = 2_000_000
	}
	price := big.NewInt(100e9)
	return types.MustSignNewTx(userKey, types.LatestSignerForChainID(new(big.Int).SetBytes(g.id[:])), []types.TxData{
		&types.LegacyTx{Nonce: nonce, To: c.to, Data: c.input, Gas: gas, GasPrice: price},
		&types.AccessListTx{Nonce: nonce, To: c.to, Data: c.input, Gas: gas, GasPrice: price},
		&types.DynamicFeeTx{Nonce: nonce, To: c.to, Data: c.input, Gas: gas, GasFeeCap: price, GasTipCap: price},
	}[nonce%3])
}

func randomHash() (hash common.Hash) {
	rand.Read(hash[:])
	return hash
}
