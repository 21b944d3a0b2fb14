# Trying to break the quick paths

The aim was a false notice or a wrong answer from [the falls that wait for nothing](quick-falls.md), [the agent](agent.md), or the clients' helpers for a sequencer.

## What broke

**The agent's word rested on clocks.** A sequencer's machine goes back, with its node and its agent's file, just as a batch lands. If the block is dated ahead of the clocks, the new agent calls it unsent.
With a real agent and validator, a posted block and its sound consumer fell at once. The agent cannot know better, but a validator can: it saw the block before that process started.
So each process draws a number. A validator that meets a new one notes the chain's height, from the agreed state and from nodes asked a second after the start, and takes its word only above that.
The word is now false only if a block is first shown more than a second after its publication, by nodes that trail. The timestamps stay, as a further guard for that case.
Refusing the word when the file is missing would not have done, as an old file looks like a current one.

**A lying agent starved other chains.** A frame of 64 bytes can expand to 30 MB, which one worker then hashes. Workers serve streams in turn, whatever a job's size, and a draft needs no published block.
Now a frame has at most about 4 MB, and waits a turn for each 256 kB. These are rough times for another chain's block of 20,000 logs, on three busy cores. `BenchmarkBesideLongFrames` gives the last two.

| Beside three made-up drafts | |
|---|---|
| none | 43 ms |
| frames of 30 MB | 29 s |
| frames of 4 MB | 2.9 to 5.3 s |
| the same, waiting their turns | 0.20 to 0.27 s |

A node's long receipts still take one turn each. The node must send every byte of those, and is asked only for a block that has been shown. That was not measured.

**`AnnounceLost` felled sound blocks** for a sequencer whose node was still catching up. A node that lacks a cross-safe block has plainly not recovered, so the clients now refuse.
They cannot tell a node that lacks only later blocks from one that has lost them.

**Smaller things.** `cross_unsafe_l2` showed the batcher a held block's hash. `SentBlocks` was said to start at the head, though a chain that has lost sent blocks may build the same ones again.
The manual did not say that a dead agent stops its batcher, or that the sequencer's URL must not trail.

## What held

| Tried | Result |
|---|---|
| An `unsent` announcement with a revoked key, at a voter that had slept through the revoking; another chain's key | refused |
| One at a voter that had slept through its block's batch, or its child | `posted`; `built-upon` |
| A late copy after a restore had lost its number, before and after the confirmation | refused; then `posted` or `built-upon` |
| One number at three voters at once, with the same blocks and with different ones | one notice, and each reply true |
| 107 kills of an agent, while batchers read by number, tag and hash, in batches, over HTTP and a WebSocket | none of 10,328 words, and no saved height, was below a block that a batcher had |
| Subscriptions, raw blocks, receipts and logs through the batcher's port | refused |
| A batcher that bypasses its agent | named by `belay status` |
| Ten runs of Meridian with agents, each with about 25 rollbacks, flaps, forgeries and conflicts near a seal; replicas up to 600 ms behind; agents killed, and leaders, agents and sequencers paused | no false notice |

In two of those runs the judge accused a true notice, and was mended. The consumer was older than the notice, and its log had reappeared in a rival that fell later.
