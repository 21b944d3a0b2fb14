# The late notices that were looked at again

A review had argued that several late notices have a cure. Two were [cured](bugs/d-tangle.md#since-closed) or [narrowed](bugs/c-settlement-hangs.md). This has one more cure, and why the others stay. None of those was built.

## A dead chain that never caught up (cured)

In simulated seed 8100203, at af84389f, a restored cluster abandoned a dead chain. Nobody could read that chain's last posted block, so it stayed behind for ever. And an abandon spared whatever waited for a chain that was behind.
But a lost log can only have finalized what was posted. So a waiter is now spared only while the chain may have posted more than is known.
The script `restores/dead-chain-with-an-unread-block-holds-up-no-waiter` shows it.

## Those that stay

| Issue | The cure that was proposed | Why not |
|---|---|---|
| C13-further-batch | Send the chain back to the head that was proven. | That head is no longer the settled one. A chain that obeyed would build a rival of its further batch, and be sent back again. It is only late if the chain builds nothing meanwhile, so the chain would gain no time. |
| C13-waits-in-a-row | Compare the message with both branches. | It needs two readings of a posted block's receipts, from nodes that are on its rival. If they go over to it, the conflict no longer waits. And it covers one of the issue's five cases. |
| C-distant-low-head | Overlap the last request with the 8 s. | That request already runs within settlement's second, unless the node is 350 ms away. From 500 ms the low head is a doubt anyway. Only polls that overlap would cure that, and the proof that a node has not restarted keeps them on one connection. |
| C-restart, the wait for settlement | Put the wait in the agreed log. | A note on disk already carries it over a restart. What is left is a reboot of every machine. No clock outlasts that, so nothing would show that settlement's nodes had not moved and then frozen. |
| C16-no-room | Keep the state on disk. | The core would no longer be a pure function of memory. [A rollback of that many blocks](unposted-hours.md) already takes seconds, and from disk it would miss the 10 s. |

`belay status` now says `awaits-next-block` for a sending back, and for a rival behind nodes that may have frozen. It used to say only that the nodes did not agree.

## Where the manual had gone beyond the promises

| It said | Could Belay keep the promise? | Now |
|---|---|---|
| A late consumer waits until its source reaches the message's block, and not for any new block. | No. Below that block the log may yet reappear, and a node that thawed block by block once felled such a consumer. | Part of C-idle-source |
| A WebSocket that is cut counts as a break of a second. | No. A validator whose clocks stood still sees the same after a slow restart. | C-cut-socket |

## Cascades that are in time, but slow

**Consumers of an announced block that was never agreed.** No notice orders their declarations against the block's return. One could be given when the first consumer comes, but the core has no clock
to keep that within 10 s of the announcement, and the chain may have gone back unseen. Felling only those that had declared before the announcement is sound, and leaves the worst case as it is.

**Stock chains that roll back a block just after it is consumed.** Nothing is declared, so the link shows only in the receipts of both blocks. At 7 µs a log, peak's largest block takes its node 540 ms.
We looked for a proof that needs only the consumer's: if the source's old block stood after the consumer was seen, the message either rests on it or is wrong.
But a ring that is rebuilt publishes one of its blocks first, and that block would fall.

## Two judges

The strict check called a block live after its notice in chaos seed 500064. The block had only been rolled back, and had returned, though its source had fallen meanwhile. The rule saw a return only of a sound block.
A new run of that seed did not repeat it, so `TestADoomedBlockMayReturnUntilANoticeCallsItInvalid` stages it.

In simulated seed 1000000000128, a derived chain returned to a block and posted it, and settlement dropped that batch 0.3 s later. The judge had forgotten that it was posted. That is mended.

Seed 1000000001071, with `-only 'abandon|dies|dark|silent|restart|reorg'`, still fails. An abandoned derived chain's only node is down as its batch lands. The judge counts those blocks as posted, though no node has called them safe.

That was the judge's fault, and is mended. A derived chain's block is posted only if its nodes call it safe. So the simulation gives an abandoned one no new batch. But one reorganization in six brings its old batches back, and those counted again.
The seed itself passes at four commits that were tried, so its build is lost. With every reorganization made to bring its batches back, seed 1000000001010 failed in the same way, and passes with `postedAgain`.
