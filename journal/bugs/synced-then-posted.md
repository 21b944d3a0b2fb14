# After a sync, the next batch finalizes the synced blocks too early

- **Found by:** a model that was making the last check. It is open, and has no marked test. No fix was tried.
- **How it showed:** An op-node syncs to an unposted block, and the chain then posts. That block was finalized 11 s before its batch. If settlement dropped the batch, it stayed cross-safe or finalized with none.
- **Cause, by reading:** Once the safe head is above the finalized one, `syncStatus` leaves `UnvettedTime` zero, and `derivedFinal` clears the leap. The credit that began at the sync also keeps its old `readTo`.
- **A fix to try:** Keep the synced head unvetted until it moves itself, and use no `readTo` from before the batch.
- **To show it:** Run [the recorder](../experiments/recorder.patch) with `-direct -scene syncpost -chains d,i -finality 15 -n 17 -variant reorg`. Its op-node is a mock. With no sync, or with only tags, the answers are right.
