# The log's copy trails by as long as a write takes (open: slow-copy)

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

The second should save a notice where writes are slow but do end, but that half is untried. It would break the promised wait for every notice on such a store. None was kept.

While a store takes no write, a notice can be told or be safe from the loss of every disk, but not both.

**Test.** `TestRestoreHasANoticeThatWasToldOverASecondAgoThoughTheStoreIsSlow`, which is marked.
