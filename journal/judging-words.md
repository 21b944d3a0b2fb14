# Judging a chain's word, agents and derived chains

## The problem

Three features change what is true of a run. An announcement can fell blocks that its chain still has, or has posted. An agent can speed a fall. A derived chain has no batch that Belay can read.
Meridian had to offer each, and judge it from the promises, with no code of the validator's.

## A chain's word

The judge already let a notice choose where two outcomes are allowed. An announcement is one more ground for that choice. It needs a call that was sent before the notice, whose reply names that notice if it got one.

| The promises say | The judge takes |
|---|---|
| "unless Belay has already read their batch" | A status with a lower notice number showed the block as posted. Statuses are polled, so a batch that was read just before is missed. |
| "unless a sound child of `last` was reported" | The same, for a local-unsafe head |
| "a healthy, near quorum" | No validator was disturbed lately, the sequencer reaches them all, and links take at most 10 ms. A stall of 50 ms in the simulator or in a bare write counts as a fault of the machine. |

Two old allowances went. The clock of an announced rollback began at the acknowledgement, but the reply now waits for the notice, so a slow notice would have hidden itself. And one announcement
exempted every late consumer of the run from the need for proof. Declarations are now recorded, and each binds only its own block.

`false_word` reuses the sequencer's handling of blocks that were posted and never published. A chain that only dropped the blocks would take their batch for invalid, and might never post again.

## Agents

An agent's word binds nobody, so the judge gained no allowance. A dead agent does not even put off recovery.
The agent's `hold` is 1 ms and not its default 10 s. With 10 s, `sent: true` could not be staged, and runs with and without agents would have different batches. Either way Meridian holds back what a rollback needs, so the report gives sent rollbacks apart.

A sequencer's push runs in the simulator's process, mostly in goroutines of `net/http` and in the kernel. Timing the calls would miss that. So the process profiles itself, and counts the samples that carry the push's label.

## Derived chains

Taking the batches on settlement as the truth would be wrong whenever a node cannot derive. So each node records its safe head, and a batch counts only once `agree` nodes have called its blocks safe, and while the chain is on them.

The promises let Belay credit a safe block to any later block of settlement. The judge therefore keeps two moments of finality: the earliest, for what Belay may say, and the latest, for what it must.
The latest is the judge's own choice, from the 2 s that it gives Belay for anything new.

The strict check does not know derived chains. Meridian has no derived node that serves only the `safe` tag, and no derived chain that leaves a safe block unless it is told to.

## What the first runs found

56 seeds from 500000 up ran 65 times, three to five at a time on five cores of a busy machine. Each ran on the features that there were by then, so few ran on the last commit.
Two still failed in the last round, and are the last two rows here.

| In | Seed | What |
|---|---|---|
| Belay | 500007, 500005, 500011 | A safe block that had fallen came back as live from a remembered safe head, though its nodes had left it and its log had not reappeared. One rollback got five notices. |
| Belay | 500005, 500009 | Just after a quorum returned, a forced abandon rolled back blocks that had been safe for 10 and 33 s. The judge passed the second, as Belay had had under 2 s to learn of them. |
| The judge | 500005, 500009 | It finalized a derived block that its chain later left, and panicked. |
| The judge | | It called a consumer late by a fall of its log that came after the notice, in a block that had re-emitted it. |
| The strict check | 500004 | A block that consumed its own chain's log was dead for ever after a flap. |
| The strict check | 500014 | It did not let a consumer fall that came between a log's reappearance and the notice. |
| The strict check | 500004, 500046, `words.yaml` | It refused three true causes: a source that Belay never agreed on, a cycle through a forged block, and a block felled by a false word. |
| Belay | 500039 | A derived chain ignored its notice. Its fallen blocks were shown as local-unsafe again, and two more notices felled them. |
| The strict check, by one reading | 500064 | Rolled-back blocks returned by their batch, and one status showed them before a notice felled them for another cause. It counts a return only if the block is truly sound. |
