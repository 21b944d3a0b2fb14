# Cures that are written, and not yet merged

Each patch in [`experiments/unmerged`](experiments/unmerged) applies with `git apply -3`. None has passed `make test` whole, nobody has tried to break one, and nobody has checked its changes to existing tests. Delete each as it is merged.

| Patch | Its rule | What it lacks |
|---|---|---|
| `gate` | Nothing is unposted until settlement is read. A derived chain is known only by its nodes. Checks and refutations share one test of proof. | 11 of the simulation's 20 derived seeds fail, and so do 94 and 98; 98 may be a new hang. Three stories fail, of a denied header, a dead voter's batch, and a slow chain that froze. No timed story was run, and three lack an assertion against an early fall. It stops sending two fields that 659892ff's validators read. |
| `histories` | No log displaces one that holds more. No cluster starts from a known loss. | A rolling upgrade with the real 659892ff. A voter that rejoins a running cluster still replaces its log unread. Four new stories were not seen to fail for want of the cure. |
| `bounds` | JSON is nested 32 deep at most. The last copy of a log is kept. One chain's messages and edges are bounded. | Tests of the last two, and a bound at the agent's listeners. Both stress tests of memory timed out, and a sound ring of over 2^20 edges no longer rises. |
| `clients` | The agent moves a head only on a fresh look. The clients announce and declare only what they know, and report a change truly. | The changelog's lines |
| `marked-stories` | Stories that show open bugs | Their entries in the known issues, and `gate`'s `harness_controls_test.go` |
| `recorder`, `connectors` | The harnesses that show the finds below | Their cases are to be moved onto the project's own. |

## Finds that are open

Each repeated three times on 659892ff, beside a control that passed.

| Found by a model that was | What happens | Cause |
|---|---|---|
| recording clients' answers | `auto_halt` never fires for a chain that alternates between two branches. A late notice of one rollback halts a second time. | `Tripwire.count` tells rollbacks apart by their first block, and forgets them at a halt. |
| the same | `belay_block` calls a dropped block of settlement live while settlement is unheard. | `settlementBlockIn` does not ask whether the head stands. |
| testing the clients | `AnnounceLost` fells sound consumers when a derived chain's node restarts behind. | It falls back on the finalized head. `clients` has a cure. |
| the same | A pool keeps a rolled-back message if the filter's replies are lost for 4 s. | The failsafe is spent whether or not its reply arrives. |
| the same | A filter that is cut off says that the failsafe is off, for a block time after a halt. | It answers from the last review. `clients` has a cure. |
| the same | With `plain_geth` and `engine.listen`, every block is empty after one rollback. | The undone transaction returns to a pool that has no failsafe. |
| the same | A false `sole_source` goes unnoticed while the batcher polls. | `SyncStatus` raises the released height to the safe head. |
| the same | With settlement down, the filter refuses an empty check that a validator passes. | It takes `settlement-unread` for a halt. |

A model that was testing the operator's tools saw once that overlapping edits of the configuration undo each other, as `config.Edit` takes no lock.
By reading, `init member` drops `admins` and `listen.tls`, and an unreadable memory file counts as empty.
