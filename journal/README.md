# The journal

One entry for each decision: the problem, what was tried, the numbers, and the wrong guesses. An entry's figures are those
of its own day. [Performance](../docs/performance.md) has the present ones.

[The first version](baseline.md) is what later ones are measured against.

Each file in [bugs/](bugs) is one bug: how it showed, its cause, its cure, its test, and what the cure cost. [The failures at baa0000](failures-at-baa0000.md) are where many began.
[The bugs that were found before that](bugs-found.md) are in one list. So are [the tests that were replaced](tests-replaced.md), with [the reviews of them](tests-reviewed.md).
[The test runs up to de916af3](test-runs-to-de916af3.md) are in one file too, and [the promise check after it](promise-check-after-de916af3.md) in another.

## The core

- [The graph's shape](graph-shape.md): why a block keeps its reach, and not its messages or its links.
- [Cycles](cycles.md): telling a sound ring of blocks from a circular one.
- [Invalid is for ever](invalid-is-for-ever.md): why a consumer stays down when its log comes back.
- [Blocks that come back](returning-blocks.md): announced rewinds, replicas that trail, and chains that flap.
- [A batch that differs from what was published](conflicts.md): displacing at once against holding a trial first; and junk.
- [Derived chains](derived.md): turning a safe head into batches, and what unposted can mean.
- [Trying to break derived chains](breaking-derived.md): an abandon that finalized too much, and a restore that felled a finalized block.
- [Testing the core](testing-the-core.md): a naive model, a million histories, and breaking it on purpose.
- [What the core's model and the mutants did not see](bugs/e-the-cores-model-and-mutants.md): doubts, lapses, and three planted defects that no test noticed.

## Agreeing and answering

- [The agreed log on raft](raft.md): a passive engine in place of an embedded etcd, held against it on the same tests.
- [The first engine of the agreed log](engine.md): a log in one etcd key, and a quick failover.
- [A voter that comes back](returning-voter.md): trusting no disk, not even for who the voters are, and the models of that rule.
- [Sealing a notice](seal.md): how one log shows which of its notices were agreed.
- [The agreed log in the object store](log-copy.md): tails against whole backups, and drills that share the bucket.
- [Trying to break recovery](breaking-recovery.md): slow and damaged stores, two restores in a row, and old voters.
- [What no system can do](what-no-system-can-do.md): the limits of the promises, each with its proof.
- [Old voters and full disks](old-voters-and-full-disks.md): seven cases, and what retry or refusal cures in each.
- [Elections with no deadline](elections.md): voters say whom they back, so that no wait grows.
- [A clean restart beside a dead voter](clean-restart.md), the operator's word after a crash, and full disks.
- [Trying to break the barrier, restarts and the check stream](breaking-the-log.md): three losses after a skip, and what held.
- [The roll call](roll-call.md): replacing a silent leader at once, when a notice waits.
- [The cascade's path](cascade-path.md): each step from a rewind to the last chain, beside its floor.
- [A paced read barrier](paced-barrier.md), and cheap streams between peers.
- [The read path](read-path.md): floors against linearizable reads.
- [Witnesses](witnesses.md): what a verdict must have heard, and why settlement is part of it.
- [The front door, and its client](front-door.md): reading checks quickly, bounding them, and hedging.
- [The TypeScript client](typescript-client.md): why not viem's own transports, and where it is simpler than the Go client.
- [The check stream](check-stream.md), and [the clients' retry budget](retry-budget.md).
- [The target on one machine](target.md): why it collapsed, what each change gave, and what is left.
- [The promise check after the quick paths](check-after-quick-paths.md): every run that failed, and why.
- [Checks that wait](waiting.md): holding one check without holding up its batch.
- [Deciding a check](deciding-checks.md): one decision, a table of blocks, waiting by block, and overload.
- [Overload, and the return of a silent chain](overload.md).
- [Floods](floods.md): why the public waits its turn, and is not refused at once.
- [Slots, not prices](slots.md): clients are charged the time that they take, and why not a process at idle priority.
- [A second round of attacks](second-attacks.md): what a model that had not written the defences got past them, and what still does.
- [Routes, exposure and heads](routes.md): a table for each check's route, counts that the core only stores, and what a route's level buys.
- [One list of troubles](troubles.md): for the status, the log and the alerts, with or without a quorum.

## Following the chains

- [One gate](gate.md): the evidence for all that cannot be taken back.
- [Read, or unreached](read-or-unreached.md): why no wait ends in a guess, the timers that are left, and where Belay is late instead.
- [Hostile rounds](hostile-rounds.md): four attacks of about an hour each, what they broke, what held, and what is still open.
- [Falls that wait for nothing](quick-falls.md): the sequencer's word, the agent's, the fence, and the warning.
- [Doubts](doubts.md): what only looks like a rollback, and why the gate waits.
- [An announcement binds its chain](binding-announcements.md): no guesses at late copies, or at taking back.
- [Several nodes](nodes.md): when a block stands, is in doubt or has fallen.
- [Announcing and abandoning](announcing.md): what it is worth to be told of a rewind, and to stop waiting for a dead chain.
- [Numbered announcements](numbered-announcements.md): why a client numbers from what Belay has recorded; and `nextNotice`.
- [Sharing the work](sharing-the-work.md): who digests which block, and keeping bursts away from checks.
- [Stepping in](stepping-in.md): evidence in place of timers, second readings, and one notice for late consumers.
- [One slow validator](slow-validator.md): overtaking, resting, and a leader that hands over.
- [Quicker tests](quicker-tests.md): what runs side by side, and what cannot.
- [Simpler digesting](simpler-digesting.md): which mechanisms and timers went, and why the rest stayed.
- [Declared links](declared-links.md): naming a block's dependents before its receipts are read.
- [Bursts of receipts, and 1,200 chains](bursts.md): how a full link made more work, and each bottleneck after that.
- [Reading from any node](any-node.md): hedging, and bounds on what nodes and clients can cost.
- [Nodes behind providers and proxies](providers.md): rate limits, polls for strangers, large and pruned receipts, compression and headers.
- [Catching up](catching-up.md): its pace after an outage, and the time left.
- [Polls](polls.md): asking few nodes, sharing polls, and what an idle chain costs.
- [Trying to break the gate](breaking-the-gate.md): how nodes leave a doubt, odd refusals, and slow validators.
- [New seeds, after the doubts](seeds-after-the-doubts.md): what the simulation found, and three questions about the gate.
- [Trying to break the quick paths](breaking-quick-paths.md): a word that rested on clocks, an agent that starved other chains, and what held.
- [The record of transfers](transfers.md): deliveries by block, hashes kept once until they fall, and a fixed share.
- [Acting for a stock sequencer](stock-sequencers.md): obeying with no list of steps, a failsafe that asks at each poll, and a block with only deposits.
- [The agent](agent.md): asking after the drop, a lost state file, who may speak, and falling back to the nodes.
- [Breaking the agent](breaking-the-agent.md): programs that die or restart during a rebuild, and two faults of routes.
- [Moving a block's logs](moving-logs.md): JSON against eth/70 on stock geth, and a transaction for each log.
- [Digesting receipts](receipts.md): streaming a huge block, and hashing it in parallel.
- [A vast batch](vast-batches.md): reading a settlement block that does not fit in memory.
- [The log index](log-index.md): keyed fingerprints against whole hashes.
- [Sealed segments](sealed-segments.md): a week read by address, two holders for each segment, and pages from peers.
- [The archive](archive.md): a week of history in an object store, against the validators' own disks; what vouches for a page; who gets the reads.
- [A missing log proves nothing](missing-logs.md): what an abandon fells.
- [A dead chain's only copies](only-copies.md): receipts, scrubbing, and marks of finality.
- [Trying to break the storage and the upgrade](testing-storage-and-upgrades.md): four losses of logs, and what held.

## Running it

- [Formats](formats.md): numbered rules, stopping at what a later release wrote, and the saved data of each release.
- [Calls that did other than they said](strict-calls.md): unknown fields, and incomplete answers.
- [Operations](operations.md): adding a chain, halting automatically, and changing voters.
- [Anchors and restores](anchors-and-restores.md): beginning in the middle of a history, with no guess.
- [Saying what is wrong](diagnosis.md): one diagnosis for every screen, and limits that are learned.
- [The console and the report](console.md): legible at 120 chains, and without colour.
- [Following a transaction](transactions.md): finding one that was undone, with no index.
- [Software that we did not write](real-software.md): what go-ethereum and viem turned up.
- [Following the documents](following-the-documents.md): a new user's walk through routes, transfers, credentials and recovery.

## The simulator

- [Simulated chains](simulated-chains.md): 120,000 real logs a second, cheaply and without accidents.
- [Simulated nodes](simulated-nodes.md): replicas that cost little, nodes that mislead, and a transaction for each log.
- [Fake chains](fake-chains.md): which tests share one, and why the others do not.
- [A quicker simulator](quick-simulator.md): its limit, what each change gave, and de916af3's figures under it.
- [Judging a chain's word, agents and derived chains](judging-words.md): how Meridian reads those promises, and what its first runs found.
- [The entry points' load](entry-load.md): waking on time, and retrying without a storm.
- [Cheaper entry points](cheaper-entry-points.md), and statuses.
- [Real faults, without root](real-faults.md): partitions, slow links, kills and bad disks.
- [The judge](judge.md): a second model of the truth, and whether it catches anything.
- [Auditing several nodes](audit.md): one world with every arrangement, and forbidding a retry on a busy machine.
- [Capacity, return and history](capacity.md): finding a validator's limit, and what set it.
- [Hunting with chaos](hunting-with-chaos.md): three times the faults, power loss, and a slow disk.
- [The late notices that were looked at again](late-notices-left.md): one more cure, and why the others stay.
- [Hours of unposted blocks](unposted-hours.md): what it costs to hold them, and to roll them all back.
- [Judging doubts](judging-doubts.md): how the four judges time a wait, and forbid a notice that has no proof.
- [Reviewing the judges](reviewing-the-judges.md): which allowances the contract bears out, and the wrong answer that one hid.
- [Reviewing the tests again](reviewing-the-tests-again.md): what changed in the judges and the simulator as routes, transfers and the target came.
- [Simulating whole clusters](simulation.md): the real validator under a seeded scheduler, and what still has a stand-in.
- [Moving code](moves.md): taking `validator` apart, with the same simulated traces before and after; and the side files.
