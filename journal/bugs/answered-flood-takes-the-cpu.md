# A key's flood of answered checks takes CPU time from the blocks (open)

**Who found it.** A model that was attacking [the reserved share](../catching-up-before-checks.md), at 62735a4c and after.

**The cause.** That share binds a key only if its checks mostly get retry. A flood of checks that are invalid at once is never bound, and its slots compete with the hashers as equals.
If blocks then fall behind, it is the honest keys that are bound, as theirs are the checks that wait. By reading, short POSTs and JSON on a WebSocket also escape the share, and so does a chain's key.

**How it shows.** Meridian ran 12 chains and 1,000 checks a second. From about 3 s on, one key sent checks of 2,000 messages of an unknown chain, on 6 or 16 connections to each validator.
Each row is one run on a virtual Xeon. The simulator and the attacker had two more cores. Every run was valid, with no violation, and every notice came within 2.3 s.

| Validators, and cores each | Messages a second | Cores in the calm | The flood | Freshness p99, ms | Other checks' p99, ms |
|---|---|---|---|---|---|
| 3, 1 | 20,000 | 0.38 | none | 265 | 12 |
| | | | with an escape, so served aside | 361 | 16 |
| | 55,000 | not measured | the same | 800 | 16 |
| 1, 3 | 60,000 | not measured | the same | 565 | 22 |
| 1, 1 | 22,000 | 0.62 | none | 636 | 32 |
| | | | plain; other work took a tenth of the core | 3,453 | 2,142 |
| | | | the same, with the patch after 2 s of shortage | 3,666 | 2,414 |
| | | | plain, with the patch; a core to itself | 919 | 50 |
| | 27,000 | not measured | plain | 1,482 | 314 |
| | | | plain, with the patch | 1,558 | 231 |

So harm showed on a validator that had under twice what the calm takes. The manual asks for three times. A plain flood was not run at that size, nor on more than one core, where a key has more slots for each hasher.

**What failed.** [A patch](../experiments/greedy-keys-rest.patch) holds the greedy keys to half of the cores while blocks are short of CPU. It first looked like a cure, but that run had its core to itself, and the pair after it showed no gain.
Probably it hardly began: a shortage is declared only once a block has waited for seconds. A quicker sign, such as the public's, would slow checks at every block's burst under a high honest load.

`reserve-workers.patch` is still unmeasured. It adds hashers, and so would raise their part of the kernel's time.

**Test.** `TestAKeyThatTakesEveryCoreIsHeldBackWhileBlocksAreShortOfCPU` is expected to fail.
