# Following the rewritten documents

After the documents were rewritten, a model that had read none of the code followed them in a fresh clone of 0446724c, with `--help` as its only other guide.
It ran its clusters as processes on one machine, on the demo's 12 chains, and on three go-ethereum nodes in `--dev` mode.

## What held

| Followed | Result |
|---|---|
| The README: `make demo` and its lines, `go install`, `make demo-stock` | Each did what it says. |
| `make release` | Both archives were built. The one for amd64 ran with no Go on the path, and every link in its documents led somewhere. |
| The exchange, with the packed client in a new project | It credited a deposit on the demo, and withdrew that at the notice. |
| The relayer and two batchers, on go-ethereum and `BatchInbox.sol` | The transfer became final. A second relayer found the first delivery, and sent none. |
| A lost quorum: two voters killed, one started, `members skip` | Checks got retry, and were valid again after the skip. The record of halts was whole. |
| Members: replacing a dead voter, making a reader a voter, removing it, an emptied disk, renewing certificates | Each worked. |
| A restore on the same folders, and a drill on three new voters | Both came up halted, and caught up once confirmed. The first was seen to keep the backup's halts, route, key and acts. |
| `recover` from one voter, and growing back to three | It worked, also after the dead voters had first been left in `voters`. |
| A takeover, posted on go-ethereum | The confirmation was refused for 10 s. Copies of the old voters, started later, said that they had been taken over. |
| An upgrade from de916af3 on its folders, and going back | The notices were the same byte for byte, and the halt and key were kept. The old version then restored its own backup. |
| Routes, credentials and acts | A route's halt stopped that route and not another. The role `halt` could not resume. |

These mistakes were refused, and lost nothing: a wrong level, chain, port or secret; restoring beside a serving cluster, over a log, or from a file that is no backup;
replacing a voter with one that was not started; and recovering on a removed voter.

## What misled

| What happened | Change |
|---|---|
| A voter was replaced while it was dead, and then started again. Its `belay status` said that the others were down, and offered `belay recover`. Only its log had the truth. | Its status now begins with the peer that refuses it as removed, and says what to do. |
| A second after a first start, `belay status` called both peers down, though `belay members` showed them alive. | A separate change ended the false alarms at a start. This walk did not try it. |
| `belay admins add` said the same whether it had made a secret or found a copy. With the copy forgotten, that voter refused the person on call. | It says which, and how to mend that. |
| `belay init` refused chains that were given by `--sequencer` alone, unless some other chain had a `--chain`. | It takes them. |
| The example of acts had a halt 7, but a first halt has a random number. `belay resume 1` said "record is invalid". | The example has a real number, and the command points to `belay halts`. |
| No page said how to deploy the batch inbox, or that a batcher must be set in it. With the wrong account, the batcher printed only `0xdd35f5f5`. | Deployment and the walk say so, and the batcher names the error. |
| The relayer "calls the inbox itself", but its data suits only the tests' inbox. | Its comment says what to replace. |
| The walk gave no way to find a deposit on the demo, or to undo one. | It has the commands. |
| Recovery did not say how to get onto new machines, or that this needs the folder that `init` made, with its hidden `.members`. | It says so, as does deployment. |
| In the release archive, the README's `make demo` needs Go. | The README gives `bin/meridian up`. |
| The README's rollback gave two notices, and `0+` messages lost. | The README explains both. |
| Operations said that "the commands" show stale state without a quorum. `routes` and `acts` do not. | It names those that do. |

## Left as it is

- Without a quorum, `belay backup` exits 1, where other commands exit 4.
- `belay chains confirm` asks for a yes before it says that the takeover is missing.

Not tried: systemd, containers, Kubernetes, an archive, and the program for arm64.
