# While validators are behind, a shallow rollback takes seconds and many notices

**Open,** as two listed issues.

**Who found it.** A model, in [runs on separate machines](../target-over-links.md).

**How it showed.** At the target, with blocks 3 to 7 s behind, a rollback of one block took 8.5 s, and one took 13 notices. With 600 chains the worst took 0.9 s, and one took 20 notices. With 1,200 it was 5.8 s, and 34.
The deep rollbacks of those runs took under 0.7 s, but for one of 2.4 s with 1,200 chains. At twice the target, *cascade* was broken. No notice was wrong.

**A small case.** Forty chains that announce and declare, with 2,500 messages a second, and all three voters stopped for 93% of the time (`slow_cpu`). Each rollback comes 0.2 s after a block. This was one run, and it was valid, with no violation.

| The rollback | Notices | Cascade |
|---|---|---|
| One block, in the calm | 1 | 28 ms |
| One block, while behind | 2, and the second says `invalid-message` | 4,241 ms |
| Two blocks, while behind | 10, over 1.3 s | 1,260 ms |

**The causes** are read from those notices and from the code. The agreed log of that run was not read.

- **Many notices.** The announcement is agreed before the other chains' newest blocks are. Each of those falls as it is agreed, by its declaration, so each record of heads gives a notice. *Containment* allows that. To gather them would only delay the first chains. It is `unread-consumer`, one step earlier.
- **Seconds.** The dropped block itself had not been agreed, and a consumer's declaration was agreed only after the announcement. [That link is not marked](announced-and-never-agreed.md), as the chain may have gone back to the block unseen. So the consumer waits for a refutation, which needs two new blocks of its source. It is `C-idle-source`.

**No cure was built.** A declaration says which notices its sequencer had seen, and not which announcements. To order the two needs a new word from sequencers.

**Tests.** `TestCascade_AConsumerFallsInTimeThoughItIsSlowToBeRead` and `TestAnnouncement_AConsumerFallsInTimeThoughItsDeclarationIsAgreedAfterTheAnnouncement` are expected to fail.
