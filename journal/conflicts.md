# A batch that differs from what was published

Settlement outranks the sequencer, and an invalid posted block is skipped. So a forged batch may displace sound blocks, and then be skipped itself.

## Displace at once, or try the rival first

At aadf8e7 a posted rival was first digested against a supposed state in which it had won, and displaced the published blocks only if it was sound. That was a *trial*.
Until it ended, the chain was *disputed*, and it and its dependents said retry. Some never ended: no node served the rival, or two rivals waited for each other. A fifth of the
model's disorderly worlds ended with a dispute open, and the property that found them had been made to skip them.

Now a conflicting batch is a rollback, at once. No judgment waits for another.

`go test ./test/stories -run xxx -bench Conflict` has C consume from B, and B from A, with a block on each every 250 ms and sequencers that obey their notices. A posts a rival of
its eighth newest block. For the next 20 s it counts the blocks that notices undo, and the time for which C's newest log is not valid. These are three runs of each, in turn, on a quiet machine of 8 cores.

| The batch is | Trials (aadf8e7): blocks undone | Seconds at retry | **At once** (e79c737): blocks undone | Seconds at retry |
|---|---|---|---|---|
| Sound | 20, 20, 20 | 0.25 | 20, 21, 20 | 0.25 |
| Forged | 0 | 0 | 22, 21, 21 | 0.25 |
| Unserved | 0 | 19.75, and it does not end | 28, 28, 28 | 1.25 |

An unserved batch costs more blocks because its header is awaited for a second, in case it is only misplaced. An operator voids it after 5 s, which ends the wait for chain A itself. The old build has no such command.

So trials do save blocks from a forged batch. But only a chain's own batcher can post one, and the same key can undo the same blocks with a sound rival. Trials protected against a mistake and not against an
attack, and their price was a stall with no end, a second way to digest, and several of the wrong answers of [the gate](gate.md). We kept the half of the saving that is cheap: a batch whose block is
*already known* to be invalid, or to have consumed from one that fell, displaces nothing (`TestBatch_AnInvalidBatchThatWasInFlightDisplacesNothing`).

## Replaying history

Settlement does not record which posted blocks were invalid. A cluster that is restored from an earlier backup must skip the same ones. It used to guess: where two batches posted siblings, the chain's
head decided. That was wrong for a chain that never obeyed, and could finalize the wrong block. Now the commands list the posted blocks that the chains have left, and the operator voids them. The core guesses nothing.

## Junk

A chain can post any number of hashes, and none need be real. The core holds 16,384 for each chain, beyond those of settled blocks whose headers have been read. For the rest it keeps the settlement block's name, and reads it when there is room.

That alone was not enough, as an independent attack showed. Junk that extends nothing is ignored, but stayed until the block before it was final. A real batch behind it was left unread, so its blocks counted as
unposted: they could be rolled back, falsely, and if finality needed them it never came.

| Option | |
|---|---|
| Let nothing fall as unposted while a batch is unread | Needed in any case. Alone, it lets a chain hide its rollback until finality. |
| Forget ignored batches | Wrong. One counts after all if an earlier batch proves invalid. |
| **Both, and read a forgotten batch again if it comes to count** | Ignored hashes are shed once they take half the room. One stub for each settlement block says where to read from. |

## Misplaced batches

A batch may put a real block at the wrong height, or on the wrong parent. A conflict therefore waits for the posted block's header, for up to a second. A chain can post thousands of those and serve each header slowly.

An unbroken run of conflicts now has 4 s in all, and the next is then taken on trust, like one whose header no node serves. That may displace blocks with a batch that proves misplaced. So I first kept the
chain at retry instead, unless its nodes had also left a live block. A second attack then hid a low head, and another chain's forgery, behind such a stream. The chain can undo the same blocks with a sound rival,
so trust gives it nothing new, and the stall did.
