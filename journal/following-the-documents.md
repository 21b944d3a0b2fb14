# Following the documents

A model that had read none of the code used routes, transfers and the production controls by the documents and `--help` alone, at a25dd570.
It ran three voters as processes, on three simulated chains with 6 messages a second. A proxy made the nodes drop undone blocks at once.
It then read the code, which led to the first two finds below.

## What held

| Tried | Result |
|---|---|
| `make demo-stock` | It passed. |
| The bridge's programs, with the packed client in a new project | They compiled. The exchange credited a deposit, and withdrew that at the notice. The relayer knew an undone transfer, and the batcher named its unposted sources. Simulated chains take no transactions, so neither sent one. |
| An upgrade from de916af3, with one voter missed at first | Halts and the notice were kept. That release's backup was restored later. |
| Two of three voters killed | `belay status` failed, named them and `belay recover`, and marked its state stale. The log and the metrics agreed. |
| 23 methods with the roles `read` and `halt`, over HTTP and WebSocket, alone and in batches; backups and profiles | Nothing beyond the role was served. An open WebSocket lost its rights when its secret was rotated, removed, emptied or deleted. |
| Secrets in a variable and a file | No log, metric, status, backup or folder held them. |
| `belay found` on a live cluster, with two voters emptied, and with every data folder emptied; running and stopped | Each was refused. |
| Routes' levels and one-way halts, for every pair of chains, by `belay_check`, `belay check` and the OP Stack's call | All three were right, also after a restart, a restore and a recovery. A late lift was refused. Before the confirmation a level got retry. |
| The `heads` subscription, with a quorum lost, and a reader that paused through 60 long halts | Heads were null and stale within about a second, and came back. The slow reader skipped updates, and ended on the newest. |
| Restarting one voter at a time with a later build, and a read-only mount for its configuration | All 142 checks were valid, at most 0.1 s apart. |
| `belay undone` for 12 dropped blocks: at each voter, after a crash, and on an empty disk | Each listed the same 136 transactions of 11 blocks. The source's newest block was not recorded, and each said so and failed. |
| `deliveries` of 31 messages at each voter, against the chains' receipts, before and after a restore | All were the same. Those of an anchor's messages are marked incomplete. |

Those two builds had the same rules. A timed story upgrades between different ones.

## What was found

| Find | Cure |
|---|---|
| **A rotated admin secret came back.** `init member` gives a new voter the cluster's first `jwt.hex`. The old secret then halted the cluster through that voter. | A voter refuses to add one that accepts a credential which it does not. |
| **Deleting the file of `secret: ${file:PATH}` revoked nothing.** The configuration no longer loaded, so every credential stayed, and `belay admins remove` failed. | That spelling is read as `secret_file`. |
| `belay halt --from 901 --from 902` halted only 902. | A second chain in one flag is an error. |
| `belay routes set local-unsafe` said "lifted" of a route with no setting, which a wider one still held. | It says what level still applies. |
| A halt's `by` could put lines and terminal codes into `belay status`. | Such characters are stored as `?`. |
| After a restore, `belay undone` said that the notices from N+1 to N were kept. | It refers to `belay notices`. |
| Commands refused a space after a comma between URLs. One error showed Go's `context deadline exceeded`. | Both are mended. |
| The documents left routes out of what a restore loses, and did not say how to run the bridge's programs. They did not warn that de916af3 takes a route's halt for a halt of all, and refuses `admins` in its file. | They say so now. |

Copying the present secret in `init member` was not enough for the first: the folders have usually been moved, and the command cannot know of a rotation.
A new secret for each new voter would have broken every list of admin URLs.

## What was left

- A revocation is made at each voter, and nothing warns of a voter that was missed. `belay admins` shows each one's list.
- For a second after its start, a validator says that its peers are not heard from.
- A restore takes a route's count of changes back. A lift that was sent before it could match that count again, if it were sent anew with the same `after`. This was read in the code, and not run. It has [since been mended](breaking-the-agent.md).
