# Adding a chain took back the OP Stack's finalized timestamp

**How it showed.** A model that tested the clients and connectors added a chain that was final 60 s earlier than the others. `supervisor_syncStatus` then gave a `finalizedTimestamp` and a `safeTimestamp` that were 60 s lower, with no notice.

**The cause.** Both are the lowest over all chains, and a chain is added with an anchor that is earlier than every finalized head.

**The cure.** While the new chain is behind, no figure is right. The lower one goes back. The former one, or one that leaves the chain out, calls its blocks final before they are. So the method says retry.
When a chain is added, the core notes the two timestamps that the earlier chains have reached: [its floor](../../internal/safety/floor.go). A chain that is below a floor is `joining` in `belay_status`.
The floor is agreed, so it holds on every validator and across restarts. For a chain that is added after a restore, it is taken once the others have caught up. If a notice lowers the others' cross-safe heads, it falls with them.

**Tests.** The story `TestOPStack_SyncStatusDoesNotGoBackWhenAChainIsAdded`, which fails without the cure. It replaces the testing model's script, which waited for an answer while the new chain stood still. The story wants retry there, and the former figures once the chain has caught up.
The core's model has the floors too, and every random history demands that the lowest finalized timestamp which may be told never falls, and the cross-safe one only after a notice.

**Cost.** After `chains add` there is no sync status until the new chain is final as far as the others were. That usually takes one more of its batches to become final, and lasts for as long as the chain posts nothing, unless it is retired.
The other `supervisor_` methods, and checks, go on. An added chain's part of a checkpoint has two more fields, which earlier builds cannot read.

## What a testing model found in that cure

**The story was weak, and one case was wrong.** It never looked just after the add, and it polled past wrong answers. So it passed if retry began only once the new chain had a cross-safe block, and if the floor ignored the cross-safe level.
It is now the testing model's script, shortened: every answer is held against the one before, from the add on. It fails with either of those changes.
Its case of a restore adds a chain that the cluster never had, which [now takes `newAnchor`](anchor-after-a-restore.md), so it gives that.

**Every chain was retired before one was added.** The floor was then zero, and both timestamps fell. It is now the highest that any retired chain has reached, for what was last told was the times of one of them. The same story shows it.

**A restore lost a retirement.** The chain counted again, and both timestamps fell to its own. The backup cannot know of the retirement, so each validator notes it beside its configuration (then in `internal/validator/lost_retirements.go`), with the anchors of added chains.
Such a chain is `joining` while it is behind the others, until it is retired again. `TestOPStack_SyncStatusDoesNotGoBackWhenARestoreLosesARetirement` fails without that.

**Cost, and what is left.** The note has one more field. After such a restore the sync status says retry until the operator retires the chain again, or, if the chain is to stay, takes it out of the notes.

## D-lost-retirement: a validator that had no note

**How it showed.** A validator went only by its own note. One that was down at the retirement, had lost that file, or joined later, still gave the lower timestamps.
A chain that was added meanwhile took its floor from the chain that counted again, so the timestamps also fell once that one was retired anew.

**The cure.** The confirmation already gathers the note of every voter, and of every running reader. Its record now lists the chains that any of them has as retired. The core then keeps one more floor: what the other chains have reached
once they have caught up. Such a chain is left out of every floor. All that is agreed, so it holds on a validator that starts later. To ask peers at each start would have needed every voter to be up, for ever after a restore.
A validator still goes by its own note too, and no longer writes over the retirements in a note that was copied to it (`TestSyncStatusGoesByANoteThatComesLate`).

**Tests.** `TestOPStack_SyncStatusDoesNotGoBackAtValidatorsThatMissedALostRetirement` and `TestOPStack_SyncStatusDoesNotGoBackToAChainThatIsAddedAfterALostRetirement` fail without it. The core's model has the new floor, and its confirmations now name chains.

**Cost.** The confirmation and the checkpoint have more fields if a retirement was lost, and earlier builds cannot read those. The sync status says retry on every validator until the chain is retired again, or has reached the floor.

**What is left, and why no cure is possible.** No validator that runs at the confirmation has a note. Take two histories with one backup. In the first, C is retired, and the sync status rises with A and B. In the second, C only stands still, and the sync status stays with it.
A retirement leaves no mark on settlement or on any chain, so without a note the restored cluster has the same inputs in both. C's timestamps are a fall in the first. In the second they are the only right answer, and to withhold them after every restore would break **recovery**.
So [the procedure](../../docs/running/recovery.md) says to retire the chain again at once. The README's row, and `TestOPStack_SyncStatusDoesNotGoBackThoughNoNoteHasTheLostRetirement`, are for this case alone.

## The cure of D-lost-retirement

The notes were a guess: a missing one was taken for "none was retired". Now every restore assumes that any retirement may be lost. The floor is the highest of the times with which the chains
caught up, and it goes once every chain that is not retired has reached it. The notes of retirements, and the code that gathered them, are deleted.

It costs every restore about one batch interval of retry for `supervisor_syncStatus`, and a chain that stands still must be retired. A first trial let the floor follow the newest chain until
the slowest had caught up. Now each chain raises it only until it has caught up itself.

`TestOPStack_SyncStatusDoesNotGoBackThoughNoNoteHasTheLostRetirement` demanded an answer, which no system could give. It now demands retry, and then the old timestamps.
`TestSyncStatusGoesByANoteThatComesLate` went with the notes.
