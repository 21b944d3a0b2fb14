# B14: chaos seed 460148 called a canonical log absent (the judge's)

**How it showed.** Only in some runs. This time the history was kept: ten answers of `invalid`, all from one validator, for checks that were sent while it was paused.

**Cause.** One of chain 0's replicas had frozen 5 s before, and the other lagged by 7 s. Both were still heard, and both showed a branch that the chain had just left. Lacking `agree` healthy nodes,
"an answer or a notice may trail the truth by as much as any that are heard". The judge gave that lag only for nodes that were heard as the check was *sent*, and a paused validator hears none.

**Cure.** For a paused validator the judge takes the lag as it wakes, which is what a check sent at that moment would get. The recorded run then has no violation. Belay is unchanged.

## Tests that were replaced

That change to `trailing`, in `meridian/internal/judge/allowances.go`, lets pass something that the judge had refused. It has a pair of histories, "a validator that was paused may trail as the nodes do when it wakes".
The good half failed before. The bad half, in which the nodes catch up during the pause, still does.
