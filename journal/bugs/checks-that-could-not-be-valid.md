# Some stories' checks could never be valid

- **Found by:** a model that was mending the gate, by reading.
- **Cause:** The stories' `checkOf` executed in 2023. A log with the time of day was then invalid as `before-source`, so a story that demanded "never valid" of it asserted nothing.
- **Fix:** The check executes no earlier than its message.
- **Tests:** `TestDerived_AnExecutionLayerSyncPostsNothing` is such a story.
