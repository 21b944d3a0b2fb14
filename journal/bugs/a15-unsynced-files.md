# A15: files that a command had confirmed were lost with the power

**How it showed.** After "The backup is in FILE" and a power cut, there was no FILE. After `init` and a cut, every key and configuration was empty.

**Cause.** `init` synced nothing. `backup`, `certs renew`, `nodes` and `chains add` synced the file, and not its folder. `found` and `restore` synced only two of the folders that they may make.

**Cure.** Each syncs the file and its folder, as does `serve` for the secret that it creates. `internal/base/durable` does it, except in `internal/config`, which the simulator imports and so may import nothing else of Belay's.

**Test.** `TestWhatACommandSaysIsWrittenOutlastsALossOfPower` runs each command under `strace`, and replays its calls on a disk that keeps only what was synced. That is stricter than a cut of ext4,
where one sync often saves other files too, and it needs no root.

**Cost.** A few dozen syncs in `init`. `make test` needs `strace`.

**A separate model's review** found the same mistake in the memory file that `restore` and `recover` write beside the configuration, which keeps revoked names. Its folder is now synced too, and the same test shows it.
Without `strace`, or where `ptrace` is forbidden, that test fails at once and says why.
