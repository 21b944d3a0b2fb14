# A removed node finalized a block, through a validator that was cut off

**Who found it.** A model that was testing the core, at d86e8271. It came with the agreed settings, and no release had it.

**How it showed.** A voter or a reader was cut off from its peers. The operator replaced settlement's node, or added two more. Only then did the old node call its head final. Within a second of the heal, every validator said `finalized` of a block whose batch was not. A reorganization then halted every chain.

**The cause.** The validator went on reading the old node, and its record was forwarded before it had applied the change. No record said which nodes it rested on.

**The cure.** Under rules 4 the gate's records carry the count of settings by which their nodes were read, and the core refuses an earlier count. Those are `Settlement`, `Head`, `SendBack`, `Fall`, `Unpost`, `Safe`, `StillSafe` and `SetFork`.
The count is that of the watchers' nodes, and not of the validator's state, which is a moment ahead.

Raising the revisions at a change would have needed no new field. But two of those records name no revision, a revision restarts digests, and it would leave that moment open.

**Tests.** `TestSettings_ARemovedNodeFinalizesNothingThroughAVoterThatWasCutOff` and `TestARecordIsRefusedIfTheSettingsHaveChangedSinceItsNodesWereRead` fail without it. The case holds on real processes with a voter, with a reader, and with a node that is only outvoted.

**Cost.** A byte or so in each such record. Any change of the settings has those that are on their way made again.

**Two more ways,** which a model found as it tried to break that cure, on real processes:

- The look for a lower final block made its own `Settlement`, with no count. So a removed node halted every chain. It now has the count, and both its looks must be by the same nodes. `TestSettings_ARemovedNodeHaltsNothingThroughAVoterThatWasCutOff` fails without that.
- A voter and a reader that were cut off together gave each other a second reading, and a removed node made a sound block invalid: 5 runs of 8. A refutation that rests on nodes now has the count, and its proof begins again when that changes. The case then held in each run.
  `TestARefutationThatRestsOnNodesIsStaleOnceTheyHaveChanged` tests the count. Three tries at a story did not bring the cut-off pair to refute, even without the cure, so none is kept.

**By way of a relay.** A tester of the core saw, by reading, that a peer which trails the log could relay a removed node's replies. The asker then marked its record with its own count.
Relayed replies now carry the peer's count, and are no evidence under a later one. `TestAPeersRepliesAreNoEvidenceUnderLaterSettings` fails without that. It was not shown on real processes. A peer of an earlier release gives no count, and is believed as before.

**Not looked at.** An announced rollback, an automatic abandon, a `Retraction`, a `SafeGoal` and a block that is judged afresh carry no count. Nor is a watcher's wait that had begun by the old nodes begun again. A reader that lacks the key to the new nodes keeps its own.
