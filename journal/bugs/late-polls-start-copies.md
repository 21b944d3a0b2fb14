# Late polls make a validator sync and copy those chains' logs

**Open.** It costs time, and no answer is wrong.

**Who found it.** A model that was profiling validators with too few cores.

**How it shows.** Run `many-chains.yaml` with 300 chains, no readers, 1,500 messages and 500 checks a second and a deep rollback, with the simulator on the same three cores. Once polls are late, `keepCopying` takes 0.09 of the validators' 1.85 cores, and not 0.02. Nearly half of that is syncing files.

**The cause.** A chain counts as unserved once no node has answered a request of the last second. Its index may then be the only copy, so the validator syncs it, and copies what it lacks from its peers. It does not ask whether it is itself the slow one.

**Why it is left.** To wait longer would put off the saving of a last copy when the nodes have really gone, and that outranks time. A cure could spare the chains that a peer still hears.

It has no test.
