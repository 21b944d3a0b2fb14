# Five small breaches of the documents

**Who found it.** A model that was testing the clients, with two others that were testing the agent and outside programs.

**How it showed.** `supernode_syncStatus` gave a zero `parentHash`. `Announce` gave up before a restore was confirmed. `AwaitTransaction` outlasted `Close`. Writes to the store obeyed `HTTPS_PROXY`. `init` failed if the `safe` tag gave "header not found".

**The cause.** The parent was never asked for. The core's passing refusal got the code of a lasting one. The wait did not watch the client. minio-go's transport has a proxy. Those words were not listed.

**The cure.** Each is mended where it arose. A finalized head's parent is left out if only a node knows it. The agent's HTTP listeners also got [the bound on nesting](nested-json.md).

**Tests.** `TestOPStack_AMonitorReadsHeadsAndHashesAsFromASupernode`, `TestAnnouncement_OutlastsTheWaitForARestoresConfirmation`, `TestAwaitTransactionEndsWithItsClient`, `TestTheStoreIsReachedThroughNoProxy`, `TestOnlyANodeThatSaysSoHasNothingFinal`, and the agent's `TestDeeplyNestedRequestsAreRefused`.

**Cost.** A store that was reached only through a proxy, against the manual, needs a direct route.
