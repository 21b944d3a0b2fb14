# Trying to break kept transactions, cursors, and two bounds for overload

A model that had written none of them tried the changes after 87178bba to the agent, the stream, the TypeScript client, passes and repeated polls. It ran the real programs beside go-ethereum 1.17.10 and mock chains, on four shared cores. It saw no wrong answer.

## What broke

**A cancelled delivery came back,** in 2 of 2 runs. Its sender had replaced it by a payment. The payment's block was undone, the node lost its pool, and the agent offered the delivery again. 87178bba did not.
[That is cured](bugs/kept-transactions-were-lost-as-they-ripened.md), and the case then held once. By reading, a replacement that is itself kept is offered just after the one that it replaced, so a block may come between them.

## What held

| Case | Runs | Result |
|---|---|---|
| A rebuild undoes about 8,000 of 12,000 kept transactions | 2 | All got into blocks again. |
| Prompt relayers | 1 | All 9,000 got into blocks. |
| A waiting message beside large transactions | 4 | The blocks were filled. |
| The source of 7,000 kept deliveries is rolled back, and their nonces are used again | 1 | All the new ones got in, and no old one. |
| Senders go on while Belay is halted, has no quorum, hangs, and is dead | 1 | All 1,739 got in. A reply took 2.1 s at most, and 0.3 s with no message. |
| The queue under rollbacks and 20 faults | 1 | None was lost of 4,965 that were kept. |
| The streams, under 50 rollbacks, with returns, voids and faults | 2 | 292,000 events, and no wrong `undo` |
| The doctor's test of four keys, at this build and at 12f1ce31, also with a validator paused or dead | 2 | Each was judged rightly. Validators refused each declaration. |
| A chain's connections are dropped in silence while 40 others' nodes hang | 5 | Its next message was valid within 0.6 s. At 87178bba it took up to 6 s, in 8 runs. |

## Runs that failed for other reasons

- The first two cases failed three times beside other work, with empty blocks. The test's sequencer gave the node 200 ms to build. In the one run that was traced, the cores had no idle time, and the node had not finished by then. With 1.2 s they held.
- Another run of the queue lost one sound block, and no kept transaction. go-ethereum had exited uncleanly, and came back a block lower. It had probably been told to stop before it had its handler.
- **Not explained:** in a ninth run with hung nodes, the validator of 87178bba refused connections. Its log was not kept, and it did not happen again.

## Only read

- Work with a pass also stands in the ordinary line, so the bound on passes cannot keep it waiting for ever. Its turn ends after 250 ms, so on a thin link the bound is a rate.
- No run made a notice be forgotten. Notices are also bounded by 16,384 falls, so where each lists 120 chains only about 137 are kept, and an early cursor is refused that much sooner.
- After a deep rollback of their own source, deliveries that are kept again wait behind a gap, unchecked. They take room until their senders go on, or for an hour.
- No OP Stack program was run. The TypeScript client's order of validators was run only in its test.

## The tests

All four replaced tests are as strict: the stream's model, the rig of `young`, "Belay has no word", and the TypeScript check that is held over HTTP.
The model's judge now accepts one thing more, a fall whose new head is a rival at or above the block's height. That does undo the block.

21 new or changed Go tests ran 16 to 64 times each, with the race detector and with rests put into their goroutines. Two TypeScript tests ran 20 times. None of those 552 runs failed.
