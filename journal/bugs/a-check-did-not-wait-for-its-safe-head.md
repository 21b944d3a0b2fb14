# A check did not wait for the safe head that it had asked for

**Who found it.** A model that was [trying to break the cure](../breaking-safe-heads-and-errors.md) of [`unseen-return`](unseen-return.md), with three voters as real processes. That cure brought it.

**How it showed.** A cross-safe log got retry, though its chain's one op-node answered every request within 1 s. 87178bba gave no retry in these cases.

| The op-node | Checks that got retry | After the cure |
|---|---|---|
| takes 5 ms for its status, and 900 ms for a record | 16 of 30 | none |
| is 450 ms away | 8 of 10 | none |
| is 600 ms away | 42 of 44 | none |

**The cause.** A check waited until a second after the node's last *answered* request. That had often passed before the check came.

**The cure.** The second counts from the oldest unanswered request, as it does for heads. The first try left 4 retries of 44 at 600 ms: a reply to the poller hid that a check's request was under way. So the second begins again at each reply.
The poller's own replies serve checks at once, before it asks for records.

**Cost.** None was seen. A check that gets retry may now wait for up to a second, until a hung op-node is overdue.

**Test.** `TestARollupNodeHasASecondToAnswerEachRequestOfACheck` fails without it.
