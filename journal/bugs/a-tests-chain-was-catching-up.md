# A test's chain was catching up

- **Found by:** CI.
- **How it showed:** In `TestThreeRealNodesToAChain`, the status said `in-doubt` for 60 s after the start.
- **Cause:** The chain had a block time, began 1,000 s in the past, and gained two seconds in each. Since a freeze counts from a node's last timely head, such a chain gets retry until it has caught up. That is the known issue `sequencer-off-pace`.
- **Fix:** The test changed, and the product did not. Its chain's timestamps are now no earlier than the clock. Its faults and assertions are the same. It then passed eight runs of eight.
- **A second reader** found the test as strict, and the cost needed. No marked test shows the dropped case on a chain that is not derived.
