# Checks that could only wait took the CPU from the blocks that they waited for

**Who found it.** A model that pushed 12f1ce31 past its limits, with a quota on each validator's CPU (LM2).

**How it showed.** After an outage of 20 s at 90% of their capacity, the validators were 42 s behind 70 s later. At 150% and 300% of capacity they digested 54% and 21% of what they could in the calm. No answer was wrong.

**The cause.** Checks ran ahead of all hashing, with no bound but two slots for each core. While blocks were unread, nearly every check was read, decided and held only to be told retry. A timer then decided it again, whatever CPU was left.

**The cure.** [A reserved share for keys whose checks wait, and a held check that is woken only once its log may be absent.](../catching-up-before-checks.md)
It is partial: after such an outage the validators now catch up, but not always within the promised 20 s.

**Tests.** `TestChecksThatWaitAreRefusedWhileBlocksAreShortOfCPUUnlessTheyAreASequencers`, `TestKeysWhoseChecksWaitShareTheReserveOnlyWhileTheCPUIsShort` and `TestManyChecksThatLackTheirLogsAreWokenOnlyOnceThoseMayBeAbsent`.
`workloads/overload/cpu-outage.yaml` is the whole case.
