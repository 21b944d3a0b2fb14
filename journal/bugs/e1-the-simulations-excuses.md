# E1 and E2: the simulation's judge let pass what the promises do not

**How it showed.** A separate model's review found some twenty allowances that the promises do not give, most added after a failing seed. And settlement's first node never trailed, so the commonest false notice hardly arose.
Thirteen of them went with the gate's timers. Nine were left, and a run that used one counted as clean. Other open bugs simply failed about one seed in 500, so any change to Belay could fail CI's fixed seeds.

**Cure.** The judge has no such allowance, and no flag that gives one. When it finds a promise broken, [`listed.go`](../../test/simulation/listed.go) asks whether the run shows the very cause of a known issue.
If so the run is counted under that bug's name, never as clean, and goes on. It fails once the notice is later than that cause explains. `test/lint` fails if such a name is not in the README.

| Bug | The run must show | The notice is then due |
|---|---|---|
| C-slow-settlement | a chain off its batch | 3 s after settlement's next block, or after the chain goes to the batch |
| C-slow-chain | a chain on an older branch, on the rival of a block that lost its batch, with a faulty node, or on an invalid block | 3 s after that chain's next block |
| C13-further-batch | a further batch of a chain that is yet to be sent back | the same |
| C-idle-source | a late consumer of an announced block, with a faulty sequencer's node | the same |
| C-restart | that each validator with a quorum has started or been paused since the cause, or that nobody watched a low head | as if the cause had come then; after 5 s for a rival or an announcement, or for a wait for settlement that [outlasts the restart](c-restart.md#the-judges-excuse-less) |
| C16-lost-witness | a low head whose higher blocks only dead validators saw | as if the cause had come with the rival |
| C13-waits-in-a-row | that a wrong message's source has had more blocks displaced or replaced since | as if the cause had come then |
| A21 | a restored cluster's block that needs a dead chain's logs | never, for that chain and those that wait for it |

A false notice is put down to B13-held-notice only if its record was proposed before the blocks that make it false were built, and those are on consumers that it rightly fells.
It is put down to B9 only if it fells the consumer of a log that has reappeared behind nodes which have stayed on a low head for 8 s.
One more case is counted apart, though the promises allow it: with settlement unreached, a block falls whose batch only validators had read that are now dead or cut off.
A validator whose records are only held up is not cut off, as it can still say what it has read. `make test` fails if more than 6 of its 200 seeds meet one bug.
No wrong answer to a check is put down to anything.

**The judge is stricter in two more ways.** The cascade's clock no longer stops for every chain once one meets A21. And a voter that has not rejoined in 15 s, beside a quorum, fails the run.

**The world is wider.** All of settlement's nodes may trail, and nodes may freeze during a rewind. A disk may be swapped though no other holds its promise. A chain may post a rival at any height, and chains consume from a dead one after the storm.
One way back in three is `belay recover`, from a voter's present disk or an old one. A restore may have a voter that is left running or paused, wall clocks that are set wrong, and a forced abandon or a rollback while it catches up.

**What is still narrow.** The judge does not judge a retry, which Meridian's does. A validator's state is spoiled only once it has rejoined, as a checkpoint could otherwise mend it.

**Cost.** A seed draws another run than before.

## Tests that were replaced

- The judge took a doomed batch for skipped once 10 s had gone, and then called the late notice of its conflict false. It now waits while a listed bug explains the delay, and counts that bug if the notice comes.
- With small horizons a record has 5 headers, but records come at their real pace. A restored cluster then could not read 400 blocks in 20 s, which stand for 160,000 real ones (seeds 6001519 and 6002863 at ec86ea0).
  From a restore on, a record has a twelfth of the longest chain, or 5.
- After a restore the cascade's clock ran from the confirmation, but nothing was rolled back then. Now that something is, a chain must be told within 10 s of when the chains have been read, as the promises say.
- A status that was asked for before a restore began is no longer held to what a restored cluster may show.
- `scripts/simulated-defects.sh` holds four more defects by a named test, as [the simulation no longer found them](../simulation.md#planted-defects) in some hundreds of seeds. That is weaker. Two others are now searched for with few faults,
  and the low head's defect shortens the 8 s themselves, as the old one had become harmless.
