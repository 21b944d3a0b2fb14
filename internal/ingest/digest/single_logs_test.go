package digest

import (
	"net/http"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/rlp"

	"github.com/meridian-network/belay/internal/agentlink"
	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/internal/ethrpc"
	"github.com/meridian-network/belay/internal/logindex"
	"github.com/meridian-network/belay/message"
	"github.com/meridian-network/belay/test/agenttest"
)

// This validator misreads log 0 every time. It was chosen to hash single logs of a sound peer's copy. That is then lost.
func TestAValidatorIsNotTheSecondHasherOfACopyThatItMadeAgain(t *testing.T) {
	d, _ := digesterAlone(t, nil)
	chain := d.Replica.Load().Chain(0).ID()
	agent := agenttest.New(t, chain)
	nodes := ethrpc.New(config.Chain{ID: chain, Agent: agent.Config}, d.Logger)
	t.Cleanup(nodes.Close)
	d.Chains()[0].RPC = nodes
	d.Logs.Index, _, _ = startIndex(t)

	hashOf := func(payload string) common.Hash {
		return message.LogHash(common.Address{}, message.PayloadHash(nil, []byte(payload)))
	}
	agent.Paths.HandleFunc(agentlink.LogsPath, func(w http.ResponseWriter, r *http.Request) {
		payload := map[string]string{"0": "misread", "1": "real"}[r.URL.Query().Get("i")]
		_ = rlp.Encode(w, agentlink.Logs{Count: largeLogs, Asked: []agentlink.Log{{Payload: []byte(payload)}}})
	})
	q, hashes := question{Block: blockOf(0, 1)}, slices.Repeat([]common.Hash{hashOf("real")}, largeLogs)
	block := logindex.Block{Chain: chain, Number: q.Block.Number, Hash: q.Block.Hash, Time: 1}
	isCalledForged := func(log uint32, payload string) bool {
		at := message.Position{ChainID: chain, BlockNumber: block.Number, Timestamp: block.Time, LogIndex: log}
		_ = d.corroborateLogs(t.Context(), q, []message.Position{at})
		_, differs := d.single.judge(q, &message.Claim{Position: at, Checksum: at.Checksum(hashOf(payload))})
		return differs
	}
	d.Logs.Index.Add(d.Logs.Index.Format.Pack(block, hashes))
	d.single.blocks.Add(q, singleBlock{logs: largeLogs, sum: d.Logs.Index.SumOf(block, hashes), seconds: []hasher{{self: true}}})
	if !isCalledForged(1, "forged") {
		t.Fatal("the peer's copy proves no forgery")
	}

	hashes[0] = hashOf("misread")
	d.Logs.Index.Replace(d.Logs.Index.Format.Pack(block, hashes).AsCorrection())
	if isCalledForged(0, "real") {
		t.Error("a real log is invalid, by one validator's two hashings")
	}
}
