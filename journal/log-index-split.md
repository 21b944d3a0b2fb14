# The log index as a store, its filling and its archive

**The problem.** One package of 55 files and 8,800 lines did three jobs. The store called the archive, the archive's writer was the filler with more fields, and the filler read the store's atomics.
A filler began to run as it was made, and only then got its archive and its witness. A review found that by reading. A type checker then counted 101 uses that pointed the wrong way.

| Package | Job | May import |
|---|---|---|
| `logindex` | memory, segments, seals, room | only `base` |
| `logindex/archive` | objects, what the bucket holds, and writing it | the store |
| `logindex/fill` | peers, nodes, backfill, eviction | both |

Three circles had to be cut:

| Circle | Cut |
|---|---|
| The store asks what is archived, and the archive reads the store. | An `Archive` only reads the bucket, so it is made first. Its `Writer` is made last. |
| The writer borrows blocks from the filler, and the filler reads pages from the archive. | The writer takes an interface, which the filler gives it. |
| The digester needs the filler, and the filler needs the digester as its witness. | Each chain is added with its witness. |

| Option | Outcome |
|---|---|
| Move the files, and export whatever the compiler asks for | Not enough. It does not compile, for the circles, and 336 names would have crossed. |
| Cut the circles first, put the store's atomics behind methods, and then move | Chosen. About 245 cross, counting fields. |
| A fourth package for the stored format | Not built. It would shorten the store's list, but the store would then qualify every name. |

The store's list of exported names is still long. About 30 of them are exported only as the filler's tests look inside the store. Those tests kept their assertions.
One thing moved in time: a block that no disk takes now waits in the archive's queue until its writer's task sees it, where the store began that task itself.
