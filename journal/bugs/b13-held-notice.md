# B13: a notice that was held up names blocks newer than its moment (open)

**How it shows.** A drops A1, and the record of that is held up. A goes back to A1. B then builds B2 on B1, which had consumed from A1. The notice names B1 and B2, though A1 was never rolled back while B2 existed.
B1 rightly falls, and invalid is for ever for all that is built on it. So no sound block is harmed.

**Cause.** The core refuses a fall if a *consumer* has come since the validator looked (`safety/fall.go`). It lets pass what was built on an older consumer.

**What was tried.** Refusing the fall if any block that it would name has come since. That is one line, and the test then passes. It was not kept: any new block of any dependent chain, between the look and the append,
then refuses the record. A dependent chain that builds faster than one append takes could hide the rollback from every other chain. That would be the worse bug.

**A second attempt** added what that lacked. Each validator stopped recording the new blocks of dependent chains while a fall waited, so that the next moment covered all that the notice would name.
The test passed, and 400 simulated seeds gave no false notice. It was undone all the same, as it made the ordinary cascade worse:

- With no fault, on `cascades.yaml`, a notice named 7 of the 12 blocks that fell. The other five were published during the wait, and were never recorded. Their messages were not counted as lost, and no call could say that they were invalid.
- A validator that hears a chain's replicas, and not its sequencer's node, sees no low head. It would go on recording the dependents, and hold that notice up. This was seen by reading, and not staged.

**The two worlds.** Nodes may trail by a second, and B2 is newer than that. In one world A1 is still rolled back, and the notice must cover B2. In the other A has just gone back to A1, and it must not name B2. The replies are the same.
A second notice for the newer blocks would be true in both. But then nearly every cascade would take two, and the contract wants one "as far as it is known".

**What was cured.** A record that is held up for longer is now refused: see [B-held-record](b-held-record.md).

**Test.** `TestANoticeThatWasHeldUpNamesNoBlockThatIsNewerThanItsMoment`, expected to fail. The simulation and Meridian's judge count this bug by name.

## Since closed

The promise now states [this limit](../what-no-system-can-do.md), and the marked test has been replaced.
