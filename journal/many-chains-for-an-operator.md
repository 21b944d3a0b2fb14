# An operator's view of 120 chains

**The problem.** With 120 chains, `belay status` printed 250 lines, and one fault showed in the console as 120 troubles, each with the advice to abandon its chain.
`doctor` printed 490 lines. On two cores beside the simulator, `init` took 12 s and `doctor` 15 s.

## Groups

| Option | Outcome |
|---|---|
| Group in `diagnosis` itself | The alerts, the log and each chain's lane need one entry for each chain, and programs read that field. |
| Group in the command and again in the console | One rule in two languages. |
| **A second list, `summary`, sent only if there is a group** | Chosen. Both readers take it in place of `diagnosis`. |

A group is four or more chains with one kind of trouble, each within 30 s of another. A node is frozen after four block times, so one fault reaches chains of different speeds at different times.
A group's advice never says to abandon: a fault that 120 chains share is most likely the validator's own.

The table lists the chains with the rarest states first. One silent chain makes most others wait for it, and it is the one to look at.

## `init` and `doctor`

`init` asked the chains one after another, about 25 round trips each. It now asks 64 at once. `doctor` already asked all at once, and was bound by the processor: it hashed up to 40,000 logs of each chain to estimate the disk.
Only the sum over the chains is used, so the sample now shrinks as the chains grow in number.

On `target-idle.yaml` at block 370, with the command on 8 cores of its own. The 360 simulated nodes shared a machine whose load average was over 500, so each round trip was slow.

| | Before | After |
|---|---|---|
| `init` | 41, 83 and 34 s | 3.2, 3.3 and 2.6 s |
| `doctor` | 1.2, 1.5 and 0.8 s | 1.0, 0.7 and 1.3 s |
| `doctor`'s lines | 491 | 4 |

With one node a chain, a minute after the start, and the network and the command on 8 cores of their own, `init` went from 4.2, 4.1 and 3.8 s to 1.2, 1.4 and 1.3 s. `doctor` went from 1.2 or 1.3 s to 0.9 or 1.0 s.

`init` still checks every batch since the chains began, so its time grows with their history. About 6 s of processor time is left, for some 70,000 headers.

## A plain rollback accused its node

While Belay waits to act on a rollback, the chain's only node is off the agreed branch. After a second, every validator of 12f1ce31 logged that it "may have been broken into".
Some waits had each gained an exception since, but not all. Now nodes that are enough to agree, and show one rival, never dissent. And only false data gets those words, as a replica that trails a rollback is on another branch too.
`TestDiagnosis_APlainRollbackAccusesNoNode` has two cases. A sole node whose head is only low is still called behind, as it may be.
