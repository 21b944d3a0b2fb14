# Short of CPU, the status advised voiding sound blocks

**Who found it.** A model that played an operator on call, at 12f1ce31. Another saw it on full links.

**How it showed.** Three validators were slowed during a tenfold burst. Each blamed the chains, and said that `belay void` ends the wait. Taken once, that undid 25 sound blocks, 21 of them posted, and the wait went on. Left alone, the cluster caught up with no notice.

**The cause.** A block that is unread for 10 s was its chain's fault, unless clients overloaded the validator at that very second.

**The cure.** No void or forced abandon is advised for a stall, and the shortage is named, while any of these holds:

- The validator has been overloaded, or its hashing has had a backlog, in the last 11 s.
- Two chains are being read, but over 5 s late. Or several are that late, and they are most of all.

Nor is a void advised of the next unread block of a chain that is being read.

**What failed.** The first version passed its tests. On real processes the status still offered voids, through `awaits-hashing`, which is newer than the find. Such a block is cross-safe, and its batch is final. That trouble now never names a void.

| Validators stopped for 99% of the time, for 75 s | Statuses that advise a void or a forced abandon |
|---|---|
| Before | 39 of 68 |
| After | 0 of 74 |

Those are single runs, of three chains with 1,500 messages a second before the burst. Full links were not run. The rule for late chains does not depend on what is short.

**Tests.** `TestAVoidOfAnUnreadBlockIsAdvisedOnlyIfTheValidatorsKeepUp`, `TestAValidatorThatIsBusyInWavesAdvisesNothingUndoneUntilTheyEnd` and `TestNoVoidIsAdvisedOfABlockThatOnlyAwaitsItsSecondHashing`.

**Cost.** If most chains' nodes really serve no receipts, or a flood goes on, the status names no way out. The commands still work.

**What is left.** If only one chain is read late for want of bandwidth, its consumers' stall still names a forced abandon. So does a doubt of over 10 s in a plain rollback, as with a childless rival. Neither status calls a node broken into, unless it has served false data.

**What the cure broke.** A model that tried to break it gave two of three chains a block that no node served. The status blamed idle validators, and named no void. That was the known issue `lost-or-behind`.
A chain no longer counts as late while all its nodes say that they lack a block. Their answers show that the validator keeps up with them. `TestDiagnosis_AVoidIsAdvisedThoughTheNodesOfMostChainsDenyABlock` shows it.
