# B13: a notice that was held up names blocks newer than its moment (open)

**How it shows.** A drops A1, and the record of that is held up. A goes back to A1. B then builds B2 on B1, which had consumed from A1. The notice names B1 and B2, though A1 was never rolled back while B2 existed.
B1 rightly falls, and invalid is for ever for all that is built on it. So no sound block is harmed.

**Cause.** The core refuses a fall if a *consumer* has come since the validator looked (`safety/fall.go`). It lets pass what was built on an older consumer.

**What was tried.** Refusing the fall if any block that it would name has come since. That is one line, and the test then passes. It was not kept: any new block of any dependent chain, between the look and the append,
then refuses the record. A dependent chain that builds faster than one append takes could hide the rollback from every other chain. That would be the worse bug.

**Test.** `TestANoticeThatWasHeldUpNamesNoBlockThatIsNewerThanItsMoment`, expected to fail. The simulation's excuse `newer` is this bug.
