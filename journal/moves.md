
## Checks

`verdict/{check,support}.go` and `validator/{check,inquiry,await}.go` became `internal/check`. `verdict` keeps `Observed`, which is about readings, and exports
four more names. The two types called `Question` became one. The traces of seeds 1 to 24 were the same, byte for byte, as at 36048932.

## The peers' word

`validator/{word,canvass,hearing,moves}.go` became `watch.Exchange`, beside the watchers whose evidence it carries. Asking a peer went to `cluster.Asker`, as a restore needs it too.
`rivals.go` only words a question for the operator, and went to `diagnosis`. The traces of seeds 1 to 20 were the same, byte for byte, as at c40b89b6.

## Taking `validator` apart

At de916af3, 89 of the last 206 commits to the product had touched `validator`. It gathered the peers' evidence, restored clusters, acted for operators, decided checks and answered queries.

| `internal/validator`, without tests | Lines | Methods of `Validator` |
|---|---|---|
| At 36048932 | 6,341 | 142 |
| After the moves above and below | 1,707 | 41 |

| Move | Lines | What it takes from the shell |
|---|---|---|
| `config/provision` to `provision` | | |
| `digest.Source`, for first readings. Second readings always use `digest.Chain.RPC`. | | |
| `notes` | 246 | two paths |
| `recovery` | 1,489 | for each of five types, up to six fields |
| `operator` | 1,013 | `Options`, and `Sources` once the chains are followed |
| `quorum`, `chainspec` and `lookup`, which those share | 294 | the replica and its confirmer |
| `query` | 774 | the quorum, the checker, the nodes and the index |
| `retention` | 286 | the quorum, the log and the index's filler |

After each move, the traces of seeds 1 to 24 were the same, byte for byte, as before it. Seeds 11 to 24 ran with `-restores`. The simulation does not call `query`, and has no object store, so there the evidence is the stories.

- `Validator` embeds `operator.Operator` and `query.Explainer`, so the front door calls them with nothing in between.
- Recovery and the operator called each other. What they shared was a confirmed read, a confirmed change, and the search for a new chain's batches. With those in `quorum` and `provision`, only `operator` imports `recovery`.
- One shortcut failed. The operator was to find a member in the log's list, without the whole of `Node()`. That changed 2 of the 24 traces, first by under a millisecond, so it was undone.
- The status, the gate, the notices and announcements stay. The status describes every part, and the others were being changed at the time.

## The side files

Eight kinds of side file had their paths, readers and writers in six source files of two packages, with two JSON libraries. `notes` now has the paths, the version, and the three ways to write.
Each file's meaning stays with its user: moving the types too would have made `notes` import the log's protocol, the watchers and the core.

The simulation used to replace each reader and writer by itself. It kept the memory and the moves, always lost the voters and the counts, and never wrote the chains or the digests.
It now replaces only `notes/disk.go`, so it keeps any new side file unasked. That changed the traces, and is a commit of its own.

- A reboot loses or tears what was not synced. One reboot in two also loses the voters and the counts, so the old case is still met.
- There is no object store. A seed that takes a backup has one made-up digest agreed, and a validator that has noted it must get it back after a restore.
- Nothing writes de916af3's `log.counts`, so the simulation only ever finds it missing.
