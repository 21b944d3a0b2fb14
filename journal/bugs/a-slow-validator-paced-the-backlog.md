# A slow validator set the pace of a backlog (K18, cured in part)

**Who found it.** A model that [tried to break the cures](../breaking-the-last-changes.md#a-very-slow-validator-took-its-share-back), in the planner's model. A sweep of that model found the cause.

**The cause.** A validator whose fetches take under a second takes its whole share back once the others are overloaded. In a backlog every validator's own blocks are overdue, so nobody overtook.
The quick ones went on to their newer blocks, while the slow one's oldest waited for room, and every chain waited for those. Overdue blocks also went behind all of an overtaker's own.

**The cure.** A validator that has begun all its own blocks of some age takes the others' overdue blocks of that age first. If it is behind itself, it takes only those that nobody has begun, which repeats nothing.

These are the longest waits in the model, with three validators and blocks every 2 s. *Backlog* is after three rounds come at once, and *onset* is in the 10 s after the third validator slows.

| Chains; a healthy fetch; the slow one's | Case | Beside a dead one | Before | Now |
|---|---|---|---|---|
| 60; 200 ms; 800 ms | backlog | 3.95 s | 5.75 s | 4.2 s |
| 60 or 120; 300 ms; 900 ms | backlog | 5.95 s | 8 s or more | 6.4 s |
| 120; 300 ms; 6 s | onset | 1.45 s | 2.65 s | **2.65 s** |
| 120; 350 ms; 1.4 s | onset | 1.7 s | 4.75 s | **3.35 s** |
| 120; 350 ms; 700 ms | steady | 1.7 s | 3.65 s | **3.35 s** |

**What it costs.** Beside a validator that is 1.5 to 3 times as slow, 6 to 15% of a backlog's blocks are read twice, where it was 3 to 17%. Validators that are alike repeat none. Nothing changes while the link is full.

**What failed.** The first try took any block that had no claim. `TestNeitherLagNorABacklogMakesMoreWork` then started 4,000 blocks 5,750 times. A heartbeat lists only 1,023 claims, and a validator that trails the log misses a claim that has ended. Both now forbid it.

**Not built.** Heartbeats could give each validator's time for a fetch, so that one which is over 1.5 times as slow stays resting. Chains differ in size, so those times compare badly. An owner and a standby for each chain would have the same question of when the standby begins.

**What is left.** The bold rows. A block is overdue only after one and a half times a usual fetch with its wait for room, which is 1.6 s at that load. What is lost meanwhile is made up from an eighth of spare time.
No real run was made at that size.

**Tests.** `TestAValidatorThatIsThreeTimesAsSlowDelaysABacklogLittleMoreThanADeadOne` and `TestValidatorsThatAreAlikeRepeatNothingOfABacklog`. `TestNearFullLoadAValidatorThatSlowsDelaysLittleMoreThanADeadOne` is marked.

`TestAtPeakASlowLinkCausesNoRetryAfterARollback` has lost its mark. Its workload held once at 62735a4c and once with this cure, with a core for each validator, of which the busiest used 0.6. So that was the processor, and not this cure. It may fail on a slower one.
