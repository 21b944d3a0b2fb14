# A source's rivals outran a refutation

**Symptom.** A source replaced a block twice a second. A forged message that named it fell after 2 to 6 s, and now and then after 10 or 12.

**Cause.** A refutation needs one block of the source that stood after the consumer was seen. Only the nodes' latest replies could show that. Each rival was agreed once in 2 s, when the last had fallen, and was left again within milliseconds. If no look came in between, the next chance was 2 s later, at the same moment of settlement's slot. The first guess was that settlement's timestamps came too late. A trace showed that they were in time, and that the look was missing.

**Cure.** [`Successor`](../../internal/verdict/successor.go) also goes by the heads that each node has shown in the last 8 s. Such a head must be agreed, and must itself be dated late enough, as old replies cannot be asked for again. Settlement is then read as of the time at which it was shown.

The first cure began again whenever that block fell. At one moment of the slot its fall always came with the reading that it waited for, so it never ended. The older rule hid that, until [it was made stricter](refuted-by-a-newer-block.md).

To keep the fallen block was then wrong in one case, which a separate model's review found. A batch that had been unread displaced it, so the chain had only been astray. Settlement dropped that batch while the posted sibling's logs were still unread, and the kept block would have refuted a sound consumer of the sibling. The search now begins again once settlement has reorganized.

| Thirteen moments of the slot, on the fake clock | Slowest |
|---|---|
| Before | 12.0 s |
| After | 6.1 s |

To refute while that rival is still live would save 2 s more. It was left out, as the notice would then rest on a block that its chain is known to have left.

**Tests.** `TestForgery_NoRivalNeedStandForLong`, `TestABlockThatStoodAfterItsConsumerIsASuccessorThoughItsNodesHaveLeftIt`, `TestABlockThatABatchHasDisplacedIsNoSuccessorOnceTheBatchIsDropped`
