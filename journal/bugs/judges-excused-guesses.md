# The judges excused wrong answers

**Who found it.** Models that read the judges' history, and traced the seeds that had been blamed on them.

**How it showed.** The simulation passed while Belay rolled back posted blocks, and finalized replaced ones.

**The cause.** After failing runs, the judges had come to allow more, and the simulated world to do less. They also followed sentences of the promises that are now withdrawn.

**The cure.**

- No judge excuses the fall of a posted block because settlement was unreached, or an abandon of a derived chain.
- The simulation excuses no stopped clock, no second's delay of cross-safe, and no fall of a block merely because it is judged afresh. A block has returned only if it was posted after its fall.
- Its derived chains go on deriving while they are unheard, and their nodes stall and trail. Its operator voids and retires a dead one.
- A notice that waits for settlement is counted under `settlement-overdue`, and must come within 2 s of settlement's next block.
- The strict check judges the agent's hold from one `hold` after each start.

**What is still excused.**

| Excuse | Why |
|---|---|
| An answer trails nodes that trail, for up to their time to freeze. | The promise about nodes allows it. |
| A derived block falls with no rival, if it had been safe for under 2 s. | Belay may not have heard it called safe. |
| A rival of under 2 s goes unnoticed. | It is counted under `unseen-rival`. |
| A restore forgets halts, and some verdicts. | A restore knows only its copy of the log. The judge does not yet demand the halts that the copy has. |
| A block that was sound for a moment since its notice may stand afresh. | Belay may have judged it in that moment. |

**Tests.** `scripts/simulated-defects.sh`, and the pairs of meridian's judge. Of the script's eight new defects, three were found: settlement unread for 3 s, a wait for three blocks, and a reading that is 1 s old. The last needed a question aimed at it. Two were not found in 80 seeds: a safe block that falls with no rival, and one that stands afresh by old sources. The other three have not been run to the end.

**What the strict judges found.** One wrong answer, [after a suspension](suspended-machine.md). In about 2,000 derived seeds they found none. About one in 150 still fails by lateness. By their last statuses, the causes are [known](../../docs/guarantees/known-issues.md#derived-chains-are-slower): an announced block waits for its credit, or a block waits for a slow chain before it is judged afresh. The judge does not yet count them under those names.

**Failed tries.** The first change stopped the cascade's clock whenever settlement was unreached. Those runs came out clean, with the whole 10 s left after the outage. The audit then allowed a fixed 4 s, and failed: its settlement makes blocks more slowly while the world stands still.
