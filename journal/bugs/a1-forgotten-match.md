# A1: a match outlived the rollback of its source

**How it showed.** A validator matched B1 with A1, and was paused before it had reported that. A1 was rolled back, or found invalid, and A was finalized more than 2,048 blocks
further. The validator woke, and B1 was finalized.

**Cause.** The digester took "below the finalized head, and not remembered as gone" for "final", and dropped the link. The core forgets final and gone blocks alike.

**Cure.** A link is dropped only if the log index has marked that very block final. Otherwise the block is read and matched again (`dropFinalLinks`).

**Tests.** `TestCascade_AMatchFromBeforeALongPauseFinalizesNoConsumerOfARolledBackLog`, `TestAMatchWithABlockThatWasRolledBackAndForgottenCompletesNoDigest`, and
`TestAMatchWithAForgottenBlockCountsOnlyIfTheIndexCallsThatFinal`, which has the invalid source.

In every fourth seed the simulation now has [small horizons](../simulation.md#small-horizons). With the cure taken out, seeds 23 and 175 broke *support*: `scripts/simulated-defects.sh 'forgotten block'`.

**Cost.** One more reading of a block whose source became final while the index had no mark for it. No format changes.

## What a separate model's review found

Nothing. With three voters, it had the sleeper wake behind a checkpoint, 2,600 final blocks later. The consumer of a source that was final was finalized, and that of one that was voided fell.
