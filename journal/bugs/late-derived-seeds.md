# One simulated derived seed in 150 failed by lateness

**Found** by a model that ran the simulation. At 30ed157d, 13 of 1,980 new derived seeds failed, and none of 620 others. One was a wrong answer: a retirement that was applied by 659892ff's rules (1000100000713).
Each of the rest was traced. Most were also replayed with the judge's limit lifted, to see whether the wait ends.

| Cause | Seeds, less 1000100000000 | Now |
|---|---|---|
| Two judgments in a row each wait for a 12 s block | 265, 353, 504, 1000656 | Counted as `slow-derived-chain`, until 3 s after that block, and for four blocks at most |
| An announcement of a safe block waits for its credit | 232, 1000803, 1000813, 1001067, 1001075 | Counted as `announced-safe-block`, while a status names that block, and no longer than the credit takes |
| The judge called a chain untold while it owed a rebuild below a safe block | 277, 1000746 | The clock starts once it no longer owes that. A chain may also leave a block that waits for a retired one. |
| The operator did not revive a dead derived chain whose consumers were cross-safe in the backup | 1001093 | It does. |

Two later seeds added forms of listed bugs: a forgery of a slow chain's safe block, and a reorganization that is recorded together with settlement's next block.
On the gate's later cures, 3 of 960 seeds failed. Two were Belay's: a forgery of a far block that was never refuted, and a low head that hid a conflict's rival. In the third a block was final before its own timestamp, which now counts as `late-credit`.
One of CI's seeds then had a validator start with its wall clock an hour ahead. It vouched for nothing until settlement's second block, probably as the first looked old. That counts as `C-restart`. Neither form has a story of its own.
Seeds 1000040001086 and 1000000000019 draw other runs at 30ed157d, and pass.

**Tests.** Each class has a marked story in `test/stories/derived_late_test.go`. Each story brings about what Belay waits for, and fits its mark only if that ends the wait.
One did not, which showed a hang: a low head that waited for silent op-nodes hid the rival that came later.

## Wrong tries

- The first test for `announced-safe-block` asked only whether a settled block had ever been announced. It took in seed 1000656, which has another cause.
- Seed 8000003 seemed to be `stopped-clock`. It was the simulation's: its wall clock lost the stalls before a check, if that check was then paused.

## The judge is stricter

- `C-dead-rival` began the clock again at any rival batch. It now needs a header that no node served.
- Halts were resumed within a second, so none met a restore. Odd seeds now have one that is never resumed. Every status must have it, also after the restore of a later backup.
- Two new faults take several steps: a chain leaves the source of a cross-safe block, and a chain posts the consumer of a log that comes and goes. They are aimed at four of [the planted defects](../simulation.md#planted-defects), and surely find two.

One allowance stays. A restore may forget a verdict from after its backup, if the chains show no trace of it, as "a restore knows only its copy of the agreed log".
