# A story's paused validator woke by itself

**Found by** a model that was repeating `TestDigest_NoSoundBlockFallsThoughTheFaultyValidatorsPeersArePaused`, which had once failed under load. That run's log was lost.

**How it showed.** Of 85 runs with the race detector, five failed. Four began with over 40 validators on three cores, beside builds, and timed out before the story's fault. In the fifth, a validator was sent `SIGSTOP` and went on running.

**Cause.** The runs were in the background, and the shell that had started them ended in that second. Linux sends `SIGHUP` and `SIGCONT` to a process group that is orphaned with a stopped member, and `nohup` ignores only the first.
A stopped `sleep` woke in the same way.

**No change was made.** `make test` runs in the foreground. Start background runs with `setsid`.
