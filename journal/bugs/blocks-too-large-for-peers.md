# Peers refused a block that the settings allow

**Who found it.** A model that read 12f1ce31's design. It was not shown on real processes.

**How it shows.** With `max_block_logs` above 3.9 million, such a block's fingerprints are refused by each peer, and count as damaged when they are read back from the archive.

**Cause.** The decoder trusted a block's head with at most 60 MiB, and the peer listener took no larger body. Neither went by the setting.

**Cure.** The decoder makes room 60 MiB at a time, as the bytes arrive. The listener's bound grows with the setting. To cap the setting instead would have stopped a validator that runs today.

**Cost.** A block that large is copied once more for each step.

**Tests.** `TestABlockOfMillionsOfLogsTravelsAndAFalseSizeTakesLittleMemory`, `TestAPeerMaySendTheLargestBlockThatTheSettingsAllow`.
