# A URL's key reached the public status, and the log

**Who found it.** A model that was testing the agent.

**How it showed.** A proxy's error page quoted the path of `rollup_node`, and `belay_status` showed it to a caller with no credential. A provider's JSON-RPC error under HTTP 200 put a node's key in the validator's log.

**The cause.** Keys were removed only from a node's replies with a bad HTTP status.

**The cure.** `urlkeys` removes them from every error of a node's connection and of the agent's calls. The Go client had the same hole, by which a key in `belay.urls` could reach the agent's troubles. Its first cure covered only a bad status, as another model showed, which also found keys in an error's `data`. Unescaped keys, short passwords and the Basic form are now removed too.

**Tests.** `TestAProxysPageShowsNoKey`, `TestAProgramsOwnErrorKeepsItsCodeAndShowsNoKey`, `TestANodesOwnErrorShowsNoKey`, `TestAGatewaysPageShowsNoKey` and `TestEveryFormOfAKeyIsHidden`.

**Cost.** A word of eight letters or more that is also in the URL is left out of an error.

**The TypeScript client.** A model that was testing it later gave it a URL with a key as the password. Each call failed, with the whole URL in its error. The client now refuses such a URL at once: see `failover.test.ts`.
