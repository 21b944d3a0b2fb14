# Two acts were acknowledged before the archive had them

**Found by** a testing model, on real processes at d86e8271, beside a store that took 1 s for each request.

**How it showed.** `belay members revoke` returned in 0.1 s. The voters were lost, and after a restore the revoked reader served again. A `belay admins remove` that was repeated after a time-out was lost alike.

**Cause.** Only `Change` waited for the archive. A change of the members goes round it, and a change of the settings that found nothing to do returned before it.

**Cure.** Both now wait, through the same function as `Change`.

**Cost.** One write to the archive for a revocation.

**Left.** Adding, replacing and removing a voter do not wait. A restore takes its voters from the operator's files.

**Tests.** `TestRestore_AMembersAcknowledgedRevocationIsInASlowStore`, `TestRestore_ARepeatedChangeOfTheSettingsIsInASlowStore`.
