# Adding a chain took back the OP Stack's finalized timestamp

**How it showed.** An independent tester of the clients and connectors added a chain that was final 60 s earlier than the others. `supervisor_syncStatus` then gave a `finalizedTimestamp` and a `safeTimestamp` that were 60 s lower, with no notice.

**The cause.** Both are the lowest over all chains, and a chain is added with an anchor that is earlier than every finalized head.

**The cure.** While the new chain is behind, no figure is right. The lower one goes back. The former one, or one that leaves the chain out, calls its blocks final before they are. So the method says retry.
When a chain is added, the core notes the two timestamps that the earlier chains have reached: [its floor](../internal/safety/floor.go). A chain that is below a floor is `joining` in `belay_status`.
The floor is agreed, so it holds on every validator and across restarts. For a chain that is added after a restore, it is taken once the others have caught up. If a notice lowers the others' cross-safe heads, it falls with them.

**Tests.** The story `TestSyncStatusDoesNotGoBackWhenAChainIsAdded`, which fails without the cure. It replaces the tester's script, which waited for an answer while the new chain stood still. The story wants retry there, and the former figures once the chain has caught up.
The core's model has the floors too, and every random history demands that the lowest finalized timestamp which may be told never falls, and the cross-safe one only after a notice.

**Cost.** After `chains add` there is no sync status until the new chain is final as far as the others were. That usually takes one more of its batches to become final, and lasts for as long as the chain posts nothing, unless it is retired.
The other `supervisor_` methods, and checks, go on. An added chain's part of a checkpoint has two more fields, which earlier builds cannot read.
