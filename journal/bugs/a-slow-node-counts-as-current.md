# A node that imports at over half the chain's pace counts as current

- **Found by:** a model that was making the last check. It widens `trailing-node`, and has no marked test. No fix was tried.
- **How it showed:** With a block time of 2 s, a node imported a block every 3.4 s. A dropped log was still valid 29 s after its rollback. At 4.6 s it got retry.
- **Cause, by reading:** `ageOf` bounds what each lap may lose, but not their sum.
- **To show it:** Run [the recorder](../experiments/recorder.patch) with `-direct -scene slowimport -chains in,i -block 2 -n 3.4`.
