# A newcomer's walk

A model that had not seen Belay followed the README and the manual in a fresh clone, on loopback. The machine's load average was 370 to 510, so no time here is a measurement.

## What was tried

| Step | Outcome |
|---|---|
| `make demo` on two cores, the README's console block, `make demo-stock` | As written. The last also prints `http: proxy error: context canceled` a few times. |
| Three voters with an archive on versitygw; `config apply`; `admins add`; replacing a killed voter by token | As written. |
| Every disk lost, then `restore` on three new machines | A halt and a key from after the backup came back from the archive. |
| `recover` from one disk; `restore --copy none` with no archive | As written. |
| go-ethereum as settlement with `BatchInbox.sol`, and as a chain whose sequencer and batcher were small scripts | The agent held the batcher back, rebuilt after a forged message, and emptied blocks whose access list named one. |
| A takeover posted on go-ethereum; `init agent` for a running cluster | As written. |

Not tried: systemd, containers, Kubernetes, `cast`, and a derived chain outside `make demo-stock`. The fakes of op-node and op-batcher are a Go package, which a user cannot start.

## What failed, or needed a guess

The manual now covers each of these. The first three are faults of the programs, which are not mended.

- Neither `init --engine` nor `doctor agent` sees that a node is plain go-ethereum. The first rebuild then failed at each block, until `belay status` named `engine.plain_geth`.
- After a restore and a posted takeover, the restarted old voters had no quorum, which is right. But the archive's later copy stopped them first, so their status advised `belay recover`, and did not name the takeover. That advice was not followed.
- `belay rebuild 901` said that the chain had had no rebuild, while the status counted six. An agent with no op-node and no batcher uses no record.
- No page said to give clients and agents the new validators' URLs. After a restore at a new address, the agent reached nobody, and kept messages out of every block.
- Before a restore, `init member` lists the lost voters, and says that one must be running.
- "In two places" could be read as keeping the backup together with the takeover secret.
- The walk on one machine named other warnings than `doctor` gave. Its validators were unready for 5 s once, and for over 12 s once, while the demo's nodes answered late.

## The promises and the changelog

Both were compared, line by line, with those of 5256c82e. No promise was weakened, added or lost: sections moved, and *fall* and *digest* gave way to plain words.
Every step of the upgrade from 12f1ce31 is still there. One was added, as the list of changes had been the only warning that the strictest `auto_halt` now holds everywhere.
