# Activation was off with every current dependency-set file

**Who found it.** A model that was comparing Belay with the OP Stack's present files.

**How it showed.** With the fork a day ahead, a log was valid, and its consumer was finalized. `init` and `doctor` gave no warning.

**The cause.** The file no longer has `activationTime`. Belay called `optimism_rollupConfig`, and ignored its times.

**The cure.** [The cluster follows the rollup nodes' time.](../activation-from-the-nodes.md)

**Tests.** `TestInitTakesTheActivationFromTheRollupNodes`, `TestDerived_NoLogIsAMessageBeforeTheForkThatItsRollupNodeGives`, `TestDerived_AChainIsFollowedBeforeItsForkHasADate`, `TestDerived_NoMessageIsJudgedByAForkThatMayHaveBeenMoved`.
