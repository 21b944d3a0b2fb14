# Numbered announcements

**Problem.** A client sends an announcement to several validators, and a copy can arrive after the chain has gone back. In de916af3 about 270 lines guessed whether a call was such a copy, and a true repeat could be ignored.

| Option | Verdict |
|---|---|
| The call names the latest notice that its sender has seen | Only argued, in a review. It cannot tell apart two calls with no notice between them. |
| An optional number | A review tried it: 29 of 48 stories passed, and in 15 others the sequencer took its word back. Calls with no number would keep every guess. |
| A required number | Chosen. Programs that make the raw call must add it. |

A number is used up even if its blocks stand, since they may be posted now and not when a copy arrives.

## Which number a client takes

| Option | Verdict |
|---|---|
| The wall clock | A clock that goes back would silence the chain. |
| A counter of the calls sent | It must be saved. Without that, a call that was given up before a restart may have a higher number than the next, and work after it. |
| One more than the highest that Belay has recorded | Chosen. Once a call is acknowledged, every earlier one is passed. Nothing is saved. |

So a call that was given up, and the next, may have one number. The reply says `passed` if the other came first, and the client takes a new number.
Every reply has `lastAnnouncement`, because `belay_gate` may say retry just when a chain's nodes are down. A running client does not lower its number after a restore.

Meridian used to send announcements side by side. It now sends one at a time, and gives up that of a flap once the chain has gone back, since a flap can be quicker than a call.

## `nextNotice`

A block that is sealed just before a notice arrives must otherwise wait for its source's next block. In the review's trial that made the worst cascade 2.4 s.
The core now fells it in the record that brings the last of the three: the notice, the declaration or the block.

The trial searched each chain's four newest blocks after every record. The first version here searched 256, and `TestNoRecordReadsAChainsBacklog` caught it.
Blocks that gave a `nextNotice` are now marked in the index of unmatched blocks, and only those are read.

## Sending it

An announcement used to go through the clients' race for reads. That asked a second validator only after 5 ms or more, or 250 ms more once its allowance was spent. It also took the wait for the agreed log as slowness, and so turned checks away from sound validators.
Announcements and declarations now share a path of their own. An announcement goes to two validators at once, and to one more every 100 ms. The number makes the copies harmless, and each costs one record. The gain was not measured by itself.

## Mistakes that the clients now prevent

| Mistake | Help |
|---|---|
| A source's hash is looked up after the seal, when it may have gone. In a review's trial `nextNotice` then gained nothing. | `Draft.Add` takes the hash with the message. |
| The batcher reads a block just as the sequencer calls it unsent. | `SentBlocks`: the batcher notes and then reads, and the sequencer drops and then looks. |
| After a crash, a sequencer reads Belay's head from the status, which gives none while it is in doubt. | `AnnounceLost` searches by `belay_block`, in steps that double. |
