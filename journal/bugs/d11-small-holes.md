# D11: an API key in an error, and the peer port

| How it showed | Cause | Cure | Test |
|---|---|---|---|
| A node's URL under a wrong key of the file was echoed, with its API key. | Only a password was hidden, and providers put the key in the path. | An error about the file gives a URL only as far as its host. | `TestANodesURLUnderAWrongKeyIsNotEchoed` |
| A peer port without TLS answered any `Host`, so a web page could reach it. | It checked only the cluster's name, which a page of the same origin can send. | It refuses any `Origin`, and any name but `localhost`, that of `listen.peer`, and those in `listen.hosts`. | `TestWithoutTLSNoWebPageIsAnswered` |
| A stranger could take all 4,096 connections. | At the limit, the listener stopped accepting. | Strangers and members have separate room. Each new connection gets in, and the oldest of whoever has most is closed for it. | `TestStrangersCannotTakeAllTheConnections`, `TestWhoeverHasMostConnectionsMakesRoom` |

**Cost.** With `insecure_peers`, a validator that its peers know by another name needs that name in `listen.hosts`. Strangers' handshakes still take CPU time, as the threat model says.

## What a separate model's review found

Nothing. With 2,500 silent strangers on each of two voters' peer ports, the third rejoined and a halt was agreed at once. The other two cures were only read.
