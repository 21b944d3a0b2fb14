# Fake chains: which stay, and why

Five pieces of test code each played a chain's node, and one package's tests had a sixth. Whenever Belay asked
nodes something new, each had to learn it.

## What was joined

The strict check's node now gives the answers of `test/chaintest`. That package has the JSON-RPC methods, the
look-ups by hash, number and tag, and the log of a batch. A caller gives it a `View`: what the node knows while it
answers one request. The strict check keeps its sequencers, which write the history, the journal that carries
blocks to each node's process, and the ailments that delay or refuse a reply.

`chaintest.Endpoint` could not be used as it stood. It lives in the test's process, and scenes kill and pause
nodes. It also serves only standard methods, where the strict check's nodes serve geth's raw receipts and headers.
With one set of methods, one of Belay's two ways to read a block would have lost its tests. So there are two sets
over the same look-ups. The change saves no lines: it leaves one place in which to add a method.

## What stays

| Fake | Why it is apart |
|---|---|
| `test/chaintest` | Stories, scenes and packages' tests share it. All its hashing is go-ethereum's. |
| `meridian/internal/chain` | It is shipped, and is built for speed, with Belay's own Keccak. The strict check is a second opinion on Meridian, so it must not rest on this. |
| `audit/world` | The audit shares no code with Belay, and `chaintest` imports `api` and `message`. |
| `test/simulation` | Its nodes stand in for `ethrpc` under a seeded scheduler. They have no HTTP, JSON or real clock, so that a seed repeats. |
| `internal/ethrpc/node_test.go` | It tests the wire, with replies that go-ethereum's server cannot give: batches refused or reordered, spoiled WebSocket frames, and the OP Stack's deposit receipts. Its benchmarks need replies that are already encoded. |

The fakes in the tests of `logindex` and `digest` implement those packages' small Go interfaces, and serve no calls.
