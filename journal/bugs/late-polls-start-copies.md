# Late polls made a validator sync and copy those chains' logs

**Who found it.** A model that was profiling validators with too few cores.

**How it shows.** Run `many-chains.yaml` with 300 chains, no readers, 1,500 messages and 500 checks a second and a deep rollback, with the simulator on the same three cores. Once polls are late, `keepCopying` takes 0.09 of the validators' 1.85 cores, and not 0.02. Nearly half of that is syncing files.

**The cause.** A chain counts as unserved once no node has answered a request of the last second. Its index may then be the only copy, so the validator syncs it, and copies what it lacks from its peers. It does not ask whether it is itself the slow one.

**The cure.** A node's last reply counts for twice as long as it took, beyond that second, and for 3 s at most. The next reply cannot be expected sooner.

**Cost.** If a chain's nodes go just when its polls are slow, its last copies are saved up to 2 s later. With quick polls nothing changes.

**Test.** `TestANodeWhosePollsAreLateIsNotTakenForGone`. The case with 300 chains was not run again. Polls that are quick, but are sent over a second apart, still set it off.
