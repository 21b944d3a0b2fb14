# The admin token and the backup went through `HTTP_PROXY`

**Who found it.** A model that was testing Belay against its libraries and its machine, at 12f1ce31.

**How it showed.** With a plain admin listener at a private address, the proxy got the token and the whole backup. Other admin calls went directly.

**The cause.** Each client had its library's defaults, which differ.

**The cure.** One rule, in `api/direct`: no proxy, and no redirect. A validator never used either to reach a node, so no working cluster needs one. `internal/rpcdial` gives go-ethereum's client that rule, and the headers after a URL's `#`, which `init` and `chains add` had dropped. A lint refuses the defaults.

**Tests.** `TestNoCommandGoesThroughAProxy`, `TestEveryClientGoesStraightToItsServer`, and the TypeScript client's `a redirect is not followed`.

**Cost.** A user of a proxy or a redirect must give the server's own address. gorilla/websocket, which go-ethereum brought, is now imported directly.

## The clients that were looked at

| Client | Used a proxy | Followed redirects |
|---|---|---|
| The Go client's backup, and its WebSockets for notices, heads, blocks and held checks | yes | yes |
| Its calls (fasthttp), its check stream, and its pushes to an agent | no | no |
| The TypeScript client's calls (`fetch`) | only if Node is told to | yes |
| Its WebSockets (`ws`) | no | no |
| `init`, `chains add` and others that call a node by go-ethereum's client | yes, also for WebSockets | yes |
| The agent's calls of its node, op-node, batcher, conductors and another filter | yes, also for WebSockets | yes |
| The agent's own Engine API calls | yes | yes |
| The sequencer's Engine API calls that it passes on | yes | no |
| A validator's calls of peers, and `belay join` | no | yes |
| Its calls of nodes (`ethrpc`), of agents (`agentlink`), and of the store (minio-go and fasthttp) | no | no |

Each now does neither, but that a Node program's own choice of a proxy stands. Meridian, the audit and the tests are no part of the product, and are unchanged.
