# The log's copy trails by as long as a write takes (slow-copy)

This is cured for a store that answers: see [the design](../log-copy.md#a-notice-waits-for-the-store). What follows is how it showed, and what was tried first.

**Who found it.** A model that read the rules of recovery.

**How it shows.** The store leaves writes unanswered. A notice is made, and a second later every disk is lost. The restore lacks that notice.

**Cause.** A notice waits at most 80 ms for the store.

**What is cured.** [A key's revocation](revoked-key-came-back.md) is acknowledged only once it is stored, as a halt is.

**What was tried for notices.** [The patch](../experiments/notices-wait-for-the-store.patch) has the last try. It also makes the marked test read the notice, and not only the block's standing.

| A notice waits | Result |
|---|---|
| until it is stored, or its request's time is up | It is told after some seconds, and still lost. |
| until it is stored, or the store is down, with retry meanwhile | It is told when the write times out, after 5 s, and still lost. `TestANoticeWaitsOnlyAMomentForAStoreThatHangs` fails, which holds the promised 100 ms. |
| until it is stored, with retry meanwhile | No notice is told in 60 s. `TestRestore_AValidatorStartsTellsAndStopsThoughItsArchiveHangs` fails. So an outage of the store would stop every notice, where 10 s are promised. |

**A store that is slow, but answers.** The last two tries were also run with a gateway that delays every write. One voter made a notice, a client read it, and a second later the disk was lost.
Each case ran three times, with the same outcome. The times run from the cascade until the client has the notice.

| Each write takes | As it is | Until stored, or the store is down | Until stored |
|---|---|---|---|
| 0.3 s | kept, under 0.1 s | kept, 0.2 to 0.3 s | kept, 0.2 s |
| 2 s | **lost**, under 0.1 s | kept, 3.2 to 3.3 s | kept, 2.7 to 3.3 s |
| 4 s | **lost**, under 0.1 s | kept, 7.2 s | kept, 6.7 to 7.2 s |
| 7 s, so it times out | **lost**, under 0.1 s | **lost**, 3.7 to 3.8 s | not told in 60 s |

For the second try, the patch's `lacksNewsOf` returns `!at.IsZero() && last.err == nil && last.began.Before(at)`.

So the second try does cure the loss of a notice where writes end within their 5 s. Every notice then waits for up to two writes, where 100 ms are promised, and that comes out of the cascade's 10 s.
It does nothing for acts, or for a slower store. It was not run with three voters, or under load.

While a store takes no write, a notice can be told or be safe from the loss of every disk, but not both.

**Tests.** `test/stories/restore_slow_store_test.go`. `TestRestoreHasANoticeThatWasToldWhileTheStoreWasDown` stays marked, as part of no-archive.
