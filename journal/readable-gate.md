# A gate that can be read

## The problem

A review of de916af3 found `internal/verdict` short only because its lines were dense. It had nine times etcd Raft's rate of `&&` and `||`, no assertions, and words that nobody would search for.
One function of 47 lines chose among eleven records, with conditions that changed the gate's state as they were tested.

## What changed

No rule did. Each has a file of its own and an example, and `doc.go` lists them. Conditions have names.

| Was | Is |
|---|---|
| loan, lend, borrow; the peers' `/loan/` | relayed replies, relay; `/relay/` |
| lapse | retraction. The file `moves` keeps its field `Lapses`. |
| dip | low head, as in the promises |
| sighting | a block of settlement that was read |
| patience, in the gate, `cluster` and `diagnosis` | timeout, delay or deadline |
| *absent*, of a replaced block and of a missing log | replaced; absent |
| `admit.Gate`, `admit.Loan`, `diagnosis.History` | `Policy`, `Reservation`, `Timeline` |

`api.Gate` and `api.History` are public, and stay. *Patience* remains in the clients, `ethrpc` and `digest`, and *sight* in `digest`.

| `internal/verdict`, without tests | de916af3 | f62500d0, before | After |
|---|---|---|---|
| Lines; files | 3,639; 19 | 4,494; 29 | 5,171; 40 |
| A file's lines: median, 90th percentile | 145, 398 | 104, 385 | 107, 262 |
| The longest function | 48 | 53 | 40 |
| Comment lines | 17% | 17% | 19% |
| Lines over 120 columns | 199 | 152 | 4 |
| `&&` and `\|\|`, per 1,000 lines | 126 | 120 | 102 |
| Lines with over two of those | 42 | 36 | 10 |
| The two mixed without brackets | 35 | 20 | 1 |
| An assignment or a bare call in an `if`'s header | 27 | 27 | 3 |
| Assertions | 0 | 0 | 31 |

A small program over `go/ast` counted these, with a tab as four columns, and with comments and blank lines among the lines. The review's own counts differ a little, and it gave 170 operators to Raft's 18.
The eight lines that are left are in `compare.go` and `table.go`, which this change did not touch. The operators hardly fell, from 540 to 527: naming a condition does not remove it.

An assertion that is wrong crashes a validator. So none is about what a node, a peer or a file gives. One on the order of the agreed heights was left out for that reason, as a checkpoint comes from a peer.

## How we know that it behaves the same

The simulation is deterministic. Seeds 1 to 40, and 1000000000001 to 1000000000020 with derived chains, ran with `-v` before and after. Their 126,804 lines of trace were equal, but for the new names.

The mutants that quoted changed lines were rewritten. One had come to match an earlier line than the guard that it names. Pointed at that guard, it survived:
since an old branch became only a doubt, the guard matters only for a block that is known from a batch. `TestANodeThatIsBackOnAFallenHeadUndoesNoBlockOfABatchUntilItMoves` now covers it.

## The product did not get smaller

The aim was a smaller product than de916af3, new features apart. **It was missed, by 29%.** `journal/experiments/product-size.sh COMMIT` counts `internal`, `cmd/belay`, `api`, `client` and `message`, without tests.

| | de916af3 | ced5fabf |
|---|---|---|
| Lines | 54,028 | 86,556 |
| The agent | | 6,653 |
| The record of transfers | | 2,513 |
| Takeovers, and the copy of the log | | 1,993 |
| Derived chains | | 1,831 |
| Roles, acts, the subscription to heads, Kubernetes | | 1,522 |
| The check stream | | 1,385 |
| Routes | | 856 |
| **Lines without those** | **54,028** | **69,803** |
| Side files, as `go doc ./internal/notes` lists them | 8 | 7, and de916af3's eighth is only read |
| Peer endpoints | 13 | 17 |
| Lines in `internal` that name a duration | 171 | 289 |
| Of those, in `verdict` | 18 | 18 |

A file counts whole, by its path, so a feature's lines in older files count as old. The rest of the growth is mostly work on speed, overload, sealed history, real providers and upgrades.
The four new endpoints serve pages and sealed segments, transfers, and credentials. An agent has two side files of its own.

There was nothing to delete cheaply. `deadcode ./cmd/belay` finds only public functions of `client`. A search for repeated runs of six lines found imports, declarations of commands and a few short look-alikes.
To shrink it, mechanisms would have to merge: `/word` and `/hearing` both ask peers what they hear, three places notice the validator's own pause, and four set facts aside after a restore. None of that was tried.

## When settlement is unreached

The manual had listed it as a limit that, after a low head's 8 s, one second of silence makes settlement unreached. The promises already allow it.
The second begins no earlier than the end of the 8 s. A healthy node has shown every block published over a second ago, so by then it would have shown any batch from before the drop. A node that has not is not healthy, and settlement is not reached.
A batch that lands later leaves the notice true of the moment of the drop. The 3 s that other rollbacks allow are a grace, for a node that is only restarting.
