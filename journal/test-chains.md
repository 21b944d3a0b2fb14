# Real timestamps for the tests' chains

## The problem

The gate counts a node as current only by its timestamps. The chains of about 870 stories and 100 tests of commands had
timestamps of 2023, no block time and no marked sequencer, and moved only when the test said so. The product spared such
chains, and a first trial of the new rules spared them by a switch. With that switch off, stories got retry in their set-up.
With it on, they tested rules that no real chain meets.

The new rules need five things of a chain:

| For | It must |
|---|---|
| any answer | have a recent timestamp, and have been seen to move since the validator started |
| a refutation | build a block after the consumer was seen |
| a rollback | put a child on the rival, or show a low head on a marked sequencer |
| "it was never posted" | have a settlement that goes on building |
| a restore | rise while the command runs |

## The options

| Option | Outcome |
|---|---|
| Edit each story | Not tried. There are 266 calls of `replace`, 301 of `Child` and 445 of `S.Add`, and each added block renames all later ones. |
| Every chain builds all the time | Rejected by reading. Each `Head()`, announcement and low head would race with the next block, and only on a slow machine. |
| Keep counting seconds, from an hour ago, with a long block time | Rejected. It keeps most stories, but each block is published an hour late, so nothing could be refuted and "nothing falls" would be empty. |
| Fillers: empty blocks that names, batches and children pass over, added at fixed points | Chosen. |

A filler belongs to the block before it, so `A2` is still the story's second block. Settlement adds two a second. A rollup
adds one on each rival, one after a validator starts, and more while it is a source in a wait for or against a notice. So a
wait against a notice runs on chains that could prove one. Each such wait adds at least one, so a story that a filler
upsets fails on every run, and not only on a slow machine. The one exception is a wait that has lasted 2 s while the status
says that it needs the chain's next block.

| Harness, under the new rules | Stories that failed |
|---|---|
| Every source builds in every wait | about 150 of 837 |
| In a wait for a notice only a source that lacks the message builds, and an announcement closes its last block | 117 of the first 144 of those. About 40 were of derived chains, most of which passed once their credit no longer went by leaps. |
| With a line or two in each of about 100 stories | none, but for marked ones and those that show a cost of the rules |

The rollups' block time is an hour, as they build on demand. Stories of frozen nodes set their own.

## What failed, and wrong guesses

- A rival first had the time of day. A log that reappears must have the same timestamp, so a rival now takes its sibling's, as on the OP Stack.
- A filler on an announced block takes the announcement back. `Block.End` forbids it.
- A reorganization of settlement came out shorter than the branch that it dropped. It now gets as many fillers.
- Settlement at two blocks a second is too quick for a node that is 0.5 s away, or serves one request a second. Those stories give it 4 or 6 s.
- One story flips the lowest bit of a timestamp, and passed in every other second. The genesis is now a multiple of 256.
- Cycles need equal timestamps, which the clock does not promise. Such stories call `countSeconds`.

## Checks of the harness

- 30 breakages of `scripts/guards.sh` about the gate, refutations and restores were each still noticed, 23 of them by a story.
- With blocks that are built at one moment stamped in different seconds, 654 of the 655 stories on the fake clock passed. The other had a flake of its own, in 4 runs of 60: a restore's polls for a new head used up its node's slow replies.

## The saved releases

They keep their blocks of 2023, which are built before their validators start. Later blocks have the time of day.
`-save-release` runs that history on the release itself, with no fillers. A release that has the new gate vouches for none of it,
so saving the next one needs a history whose timestamps are saved with it.
