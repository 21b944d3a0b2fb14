# D-two-clusters: a command went to another cluster than `$BELAY_CONFIG` named

**How it showed.** The README has its reader run `source runs/up/env`, and then start a second cluster. `docs/running/operations.md` offers `$BELAY_CONFIG` in place of `--config`.
With that set to the second cluster's file, every command went to the demo's. `belay halt` said that the halt was in force, and the cluster that was meant went on saying valid.

**Cause.** A `--config` that was typed outranked `$BELAY_RPC`, `$BELAY_ADMIN` and `$BELAY_JWT_SECRET`. The same file, given by its variable, did not.

**Cure.** Nothing says which variable was left in the shell, so the command refuses, unless the addresses include the file's own. A flag that is typed settles it.

**Test.** `TestVariablesThatNameTwoClustersHaltNeither`.

**Cost.** A script that takes its secret from `$BELAY_CONFIG`, and only other validators' addresses from a variable, must now give `--admin` or `--rpc`. The container image sets `$BELAY_CONFIG`.
