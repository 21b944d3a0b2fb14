# The journal

There is one entry for each decision: the problem, what was tried, the numbers, and the wrong guesses. An entry's figures are those
of its own day. [Performance](../docs/guarantees/performance.md) has the present ones. Language models did all the work that it records, the testing and the reviews included.

The work between 12f1ce31 and d86e8271 is kept as that one commit. Hashes from in between, such as 5256c82e and b4a707c2, which entries and patches name, no longer resolve.

To begin, read [the graph's shape](graph-shape.md), [one gate](gate.md), [falls that wait for nothing](quick-falls.md) and [the target on one machine](target.md).

[Open leads](open-leads.md) has what is suspected, and what has not been tried.

## The core

- [The graph's shape](graph-shape.md): why a block keeps its reach, and not its messages or its links.
- [Cycles](cycles.md): telling a sound ring of blocks from a circular one.
- [Invalid is for ever](invalid-is-for-ever.md): why a consumer stays down when its log comes back.
- [Blocks that come back](returning-blocks.md): announced rewinds, replicas that trail, and chains that flap.
- [A batch that differs from what was published](conflicts.md): displacing at once against holding a trial first; and junk.
- [Derived chains](derived.md): turning a safe head into batches, and what unposted can mean.
- [What shows that a derived chain's block is posted](proof-of-derivation.md), and why [its activation comes from its nodes](activation-from-the-nodes.md).
- [Declared links](declared-links.md): naming a block's dependents before its receipts are read.
- [Routes, exposure and heads](routes.md): a table for each check's route, counts that the core only stores, and what a route's level buys.
- [A least age for a route](least-age.md): why two timestamps do not do, a cut for each age, and what 12 s buys and costs.
- [What the core costs](core-costs.md): a height's records, many halts, a block in memory, and the bound on them all.

## The gate: when a block falls

- [One gate](gate.md): the evidence for all that cannot be taken back.
- [A gate that can be read](readable-gate.md): its names and manner, and the size of the product.
- [Read, or unreached](read-or-unreached.md): why no wait ends in a guess, the timers that are left, and where Belay is late instead.
- [Doubts](doubts.md): what only looks like a rollback, and why the gate waits.
- [One rule says that a node is current](current-nodes.md): timestamps against the voters' clock, a sole voter, and an abandon that outlasts old heads.
- [A rival proves nothing until it has a child](childless-rivals.md): its cost, the time won back, and a replica's low head.
- [Falls that wait for nothing](quick-falls.md): the sequencer's word, the agent's, the fence, and the warning.
- [Several nodes](nodes.md): when a block stands, is in doubt or has fallen.
- [Witnesses](witnesses.md): what a verdict must have heard, and why settlement is part of it.
- [Announcing and abandoning](announcing.md): what it is worth to be told of a rewind, and to stop waiting for a dead chain.
- [An announcement binds its chain](binding-announcements.md): no guesses at late copies, or at taking back.
- [Numbered announcements](numbered-announcements.md): why a client numbers from what Belay has recorded; and `nextNotice`.
- [A missing log proves nothing](missing-logs.md): what an abandon fells.
- [The cascade's path](cascade-path.md): each step from a rewind to the last chain, beside its floor.
- [What no system can do](what-no-system-can-do.md): the limits of the promises, each with its proof.
- [The late notices that were looked at again](late-notices-left.md): one more cure, and why the others stay.
- [Two histories](two-histories.md): why each late notice must wait, and those that are only uncured.
- [Clocks that are 2 s slow, and scenes that failed by chance](slow-clocks.md).
- [A forgery's cascade, and a stock chain's second notice](reading-ahead.md)

## The agreed log

- [The agreed log on raft](raft.md): a passive engine in place of an embedded etcd, held against it on the same tests.
- [The first engine of the agreed log](engine.md): a log in one etcd key, and a quick failover.
- [A voter that comes back](returning-voter.md): trusting no disk, not even for who the voters are, and the models of that rule.
- [Sealing a notice](seal.md): how one log shows which of its notices were agreed.
- [Elections with no deadline](elections.md): voters say whom they back, so that no wait grows.
- [A clean restart beside a dead voter](clean-restart.md), the operator's word after a crash, and full disks.
- [The roll call](roll-call.md): replacing a silent leader at once, when a notice waits.
- [The read path](read-path.md): floors against linearizable reads.
- [A paced read barrier](paced-barrier.md), and cheap streams between peers.
- [Formats](formats.md): numbered rules, stopping at what a later release wrote, and the saved data of each release.
- [Agreed settings](agreed-settings.md): the strictest limit, and credentials that most voters list.
- [Full links](full-links.md): the agreed log, and a rejoin, when bandwidth is short.

## Restores

- [Anchors and restores](anchors-and-restores.md): beginning in the middle of a history, with no guess.
- [Chains that a restore has lost](lost-chains.md): why no anchor is guessed.
- [The takeover on settlement](takeover.md).
- [Should every skip need a takeover?](skips-and-takeovers.md): tried, and not kept. A skip needs an archive instead.
- [The agreed log in the object store](log-copy.md): tails against whole backups, and drills that share the bucket.
- [A backup's notices after a restore](notices-after-a-restore.md).
- [Old voters and full disks](old-voters-and-full-disks.md): seven cases, and what retry or refusal cures in each.

## Checks, clients and floods

- [The target on one machine](target.md): why it collapsed, what each change gave, and what is left.
- [Where the time goes](where-the-time-goes.md): the whole target beside its limit, phase by phase, and why the last are last.
- [The target, after the work on overload](the-target-after-overload.md): the same table again, why runs differ a hundredfold, and what stands in the way.
- [The target's other shapes](other-shapes.md): the runs behind today's figures, with the ones that collapsed.
- [The target over real links](target-over-links.md), with 600 chains and twice the load.
- [Peak beside 12f1ce31](peak-beside-12f1ce31.md): what is quicker, and what the proofs cost.
- [Each interface, fast chains and a week, beside 12f1ce31](interfaces-beside-12f1ce31.md): single calls no longer collapse, and a new cluster is slow to archive a week.
- [The target, after the cures for stalls and floods](the-target-after-the-stalls.md): slower, and larger.
- [The target, at the end](the-target-at-the-end.md): what had made it slower, the wrong guesses, and what stands in the way.
- [Scaling out](scale-out.md): twice the target, what each validator repeats, and 1,200 chains.
- [The target on separate machines](target-on-machines.md): the loops that made a slow cluster slower, six validators, and the promises at that load.
- [Deciding a check](deciding-checks.md): one decision, a table of blocks, waiting by block, and overload.
- [The front door, and its client](front-door.md): reading checks quickly, bounding them, and hedging.
- [The check stream](check-stream.md), and [the clients' retry budget](retry-budget.md).
- [Checks that wait](waiting.md): holding one check without holding up its batch.
- [The TypeScript client](typescript-client.md): why not viem's own transports, and where it is simpler than the Go client.
- [Calls that did other than they said](strict-calls.md): unknown fields, and incomplete answers.
- [Overload, and the return of a silent chain](overload.md).
- [Catching up comes before checks that can only wait](catching-up-before-checks.md), and [what checks cost at the target](what-checks-cost.md).
- [Floods](floods.md): why the public waits its turn, and is not refused at once.
- [Slots, not prices](slots.md): clients are charged the time that they take, and why not a process at idle priority.
- [A stream of blocks](stream-of-blocks.md), and waits for a crowd.
- [What a check costs at the target](checks-at-the-target.md), and [the pool's single calls to an agent](filter-calls.md).
- [Checks in a burst](checks-in-a-burst.md): why checks collapsed after a deep rollback, the small held record, and what a check costs now.
- [The OP Stack's single calls to a validator](single-calls.md): a shortcut beneath fasthttp, against a loop on `epoll`.
- [A stock chain's cascade](stock-cascades.md): links from access lists, and holding a block.

## Reading the chains

- [Sharing the work](sharing-the-work.md): who digests which block, and keeping bursts away from checks.
- [Stepping in](stepping-in.md): evidence in place of timers, second readings, and one notice for late consumers.
- [Valid needs one hashing, and invalid two](second-hashing.md): each copy's sum against two validators' hashings, and why finality does not wait.
- [One slow validator](slow-validator.md): overtaking, resting, and a leader that hands over.
- [Simpler digesting](simpler-digesting.md): which mechanisms and timers went, and why the rest stayed.
- [Bursts of receipts, and 1,200 chains](bursts.md): how a full link made more work, and each bottleneck after that.
- [Reading from any node](any-node.md): hedging, and bounds on what nodes and clients can cost.
- [Nodes behind providers and proxies](providers.md): rate limits, polls for strangers, large and pruned receipts, compression and headers.
- [Catching up](catching-up.md): its pace after an outage, and the time left.
- [Polls](polls.md): asking few nodes, sharing polls, and what an idle chain costs.
- [Moving a block's logs](moving-logs.md): JSON against eth/70 on stock geth, and a transaction for each log.
- [Digesting receipts](receipts.md): streaming a huge block, and hashing it in parallel.
- [Compact receipts, and hashing near its limit](compact-receipts.md).
- [A vast batch](vast-batches.md): reading a settlement block that does not fit in memory.
- [Hours of unposted blocks](unposted-hours.md): what it costs to hold them, and to roll them all back.
- [The agent](agent.md): asking after the drop, a lost state file, who may speak, and falling back to the nodes.
- [Acting for a stock sequencer](stock-sequencers.md): obeying with no list of steps, a failsafe that asks at each poll, and a block with only deposits.
- [One agreed record for each rebuild](rebuild-record.md).
- [One order of work](one-order-of-work.md), [the cost of a log](cost-of-a-log.md), and [what 120 idle chains cost](idle-work.md).
- [Lateness is not loss](lateness-is-not-loss.md): how a validator tells its own full link from a slow sender, and each rule's gain.
- [A link that queues for seconds](a-long-queue.md): telling its delay by the polls, ending races, and the order of blocks on a narrow link.
- [Slow checks](slow-checks.md): what the slowest wait for, and why that is not won back.
- [Hashing near its kernel](hashing-near-the-kernel.md), and [the work for each chain](work-for-each-chain.md).

## Keeping history

- [The log index](log-index.md): keyed fingerprints against whole hashes.
- [Sealed segments](sealed-segments.md): a week read by address, two holders for each segment, and pages from peers.
- [The archive](archive.md): a week of history in an object store, against the validators' own disks; what vouches for a page; who gets the reads.
- [A dead chain's only copies](only-copies.md): receipts, scrubbing, and marks of finality.
- [No last copy is deleted for room](no-last-copy.md): why a node is no copy, and what it costs to read another before each deletion.
- [Who may delete](who-may-delete.md): each path that deletes or overwrites, its proof, and a model of faults.
- [A search for three mistakes](what-passed-for-well.md): errors taken for "none", settings that only files have, and health that hides a stopped log.
- [Archive what no disk has](archive-what-no-disk-has.md): single blocks, a given-up copy's digests, and blocks' transactions.
- [The record of transfers](transfers.md): deliveries by block, hashes kept once until they fall, and a fixed share.
- [Following a transaction](transactions.md): finding one that was undone, with no index.
- [The log index as a store, its filling and its archive](log-index-split.md).

## Running it

- [Operations](operations.md): adding a chain, halting automatically, and changing voters.
- [Credentials, the record of acts, and deployment](who-did-what.md).
- [Saying what is wrong](diagnosis.md): one diagnosis for every screen, and limits that are learned.
- [One list of troubles](troubles.md): for the status, the log and the alerts, with or without a quorum.
- [The console and the report](console.md): legible at 120 chains, and without colour.
- [Switches that are off by default](switches.md).
- [Telling how a cascade went](incidents.md): what a validator remembers of each, and why only in memory.
- [An operator's view of 120 chains](many-chains-for-an-operator.md): grouped troubles, and a quicker `init`.
- [Joining with a token](joining.md): where a token is kept, who signs, and why a stale list of voters stops nothing.

## Meridian, and how Belay is tested

- [The judge](judge.md): a second model of the truth, and whether it catches anything.
- [Judging a chain's word, agents and derived chains](judging-words.md): how Meridian reads those promises, and what its first runs found.
- [Judging doubts](judging-doubts.md): how the four judges time a wait, and forbid a notice that has no proof.
- [Simulated chains](simulated-chains.md): 120,000 real logs a second, cheaply and without accidents.
- [Simulated nodes](simulated-nodes.md): replicas that cost little, nodes that mislead, and a transaction for each log.
- [A quicker simulator](quick-simulator.md): its limit, what each change gave, and de916af3's figures under it.
- [A simulator that fits](a-simulator-that-fits.md): shared prefixes of Keccak, hashing before the start, and what is still late at the target.
- [The entry points' load](entry-load.md): waking on time, and retrying without a storm.
- [Cheaper entry points](cheaper-entry-points.md), and statuses.
- [Real faults, without root](real-faults.md): partitions, slow links, kills and bad disks.
- [Showing overload](showing-overload.md): narrow links and capped CPU, in Meridian and in the simulation.
- [Capacity, return and history](capacity.md): finding a validator's limit, and what set it.
- [Simulating whole clusters](simulation.md): the real validator under a seeded scheduler, and what still has a stand-in.
- [Auditing several nodes](audit.md): one world with every arrangement, and forbidding a retry on a busy machine.
- [Testing the core](testing-the-core.md): a naive model, a million histories, and breaking it on purpose.
- [What the core's model and the mutants did not see](bugs/e-the-cores-model-and-mutants.md): doubts, lapses, and three planted defects that no test noticed.
- [Fake chains](fake-chains.md): which tests share one, and why the others do not.
- [Real timestamps for the tests' chains](test-chains.md): fillers, and why not a chain that always builds.
- [Stories on a fake clock](fake-clock.md): a bubble for each story's process, a network in memory, and CI's stages.
- [Quicker tests](quicker-tests.md): what runs side by side, and what cannot.
- [Steadier tests](steadier-tests.md): why `make test` has stages, and what a thousand repeats found.
- [Shaking the tests](shaking-the-tests.md): how rests before statements find the tests that fail by chance, and what they found.
- [Moving code](moves.md): taking `validator` apart, with the same simulated traces before and after; and the side files.

## Attempts to break it

- [Hostile rounds](hostile-rounds.md): four attacks of about an hour each, what they broke, what held, and what is still open.
- [Trying to break the gate](breaking-the-gate.md): how nodes leave a doubt, odd refusals, and slow validators.
- [Trying to break the quick paths](breaking-quick-paths.md): a word that rested on clocks, an agent that starved other chains, and what held.
- [Trying to break derived chains](breaking-derived.md): an abandon that finalized too much, and a restore that felled a finalized block.
- [Trying to break the barrier, restarts and the check stream](breaking-the-log.md): three losses after a skip, and what held.
- [Trying to break recovery](breaking-recovery.md): slow and damaged stores, two restores in a row, and old voters.
- [Breaking the agent](breaking-the-agent.md): programs that die or restart during a rebuild, and two faults of routes.
- [Breaking the holders](breaking-the-holders.md).
- [Trying to break the storage and the upgrade](testing-storage-and-upgrades.md): four losses of logs, and what held.
- [A second round of attacks](second-attacks.md): what a model that had not written the defences got past them, and what still does.
- [Trying to break the last changes](breaking-the-last-changes.md): three wrong answers about abandoned derived chains, and a slow validator that held up the rest.
- [Breaking the cures for halts and crashes](breaking-halts-and-crashes.md): a note that outlived its history, and what held.
- [Trying to break the rules for current nodes, siblings, derivation and activation](breaking-current-nodes.md).
- [Trying to break the cures of storage and restores](breaking-last-copies.md): two losses that stay, and what held.
- [Hunting with chaos](hunting-with-chaos.md): three times the faults, power loss, and a slow disk.
- [New seeds, after the doubts](seeds-after-the-doubts.md): what the simulation found, and three questions about the gate.
- [Software that we did not write](real-software.md): what go-ethereum and viem turned up.
- [Following the documents](following-the-documents.md): a new user's walk through routes, transfers, credentials and recovery.
- [Following the rewritten documents](following-the-rewritten-documents.md): a second walk, from the README to an upgrade and back.
- [A newcomer's walk](newcomer.md): a third, with a join token, restores on new machines, and an agent on go-ethereum.
- [Trying ages and streams](trying-ages-and-streams.md): a crowd that kept returning to a paused validator, a relayer that stuck, and what held.
- [Breaking the cures for stopped clocks, second hashings and skips](breaking-clocks-hashings-and-skips.md): seven holes that were mended.
- [Trying to break the cures for unsaved logs, overheard keys and stuck pools](breaking-saved-logs-and-keys.md): one piece of wrong advice, and what held.
- [Trying to break the quicker log and core](breaking-the-quicker-log.md): upgrades under faults, and states compared between releases.
- [Testing 62735a4c](testing-62735a4c.md): eleven bugs, what held, and the leads.
- [Testing 87178bba](testing-87178bba.md): nine bugs, and a record of 39 million checks.
- [Trying to break removals, voids and floods](breaking-operations-and-floods.md): two more ways to lose a last copy.
- [Trying to break ties, fading and late nodes](breaking-ties-and-fading.md): three ways to undo a sound block.
- [Trying to break resignations and the cures for overload](breaking-resignations.md): a second leader that stayed on a narrow link, and what held.
- [Trying to break ties, fresh safe heads and one validator's error](breaking-safe-heads-and-errors.md): retries beside a healthy op-node, an error told of the wrong low heads, and a wider judge.
- [Trying to break the cures for last copies and restores](breaking-last-copies-and-restores.md): two more losses.
- [Trying to break kept transactions and cursors](breaking-kept-transactions-and-cursors.md): a cancelled delivery that came back, and what held.

## Runs and bugs

- [The last sweep](last-sweep.md): seeds, chaos, mutants, the models and the audit, with every failure and its cause.
- [The last promise check](last-promise-check.md): how each promise fared, and every run that failed.
- [Where the documents disagreed](where-the-documents-disagreed.md): 20 contradictions at 12f1ce31, and what became of each.
- [The last timings](last-timings.md): every run behind the figures in the manual.
- [The cost of the cures](cost-of-the-cures.md): `peak` and `stock-peak` at 659892ff, and after the bug fixes that followed it.
- [The promise check after de916af3](promise-check-after-de916af3.md), and [the test runs up to it](test-runs-to-de916af3.md).
- [The promise check after the quick paths](check-after-quick-paths.md): every run that failed, and why.
- [A run in which no notice came](a-stalled-log.md).
- [The first version's figures](baseline.md), and [performance up to de916af3](performance-to-de916af3.md).
- [Leads that were traced, or did not repeat](traced-leads.md).
- [Mutants and judges after the cures](mutants-after-the-cures.md).
- [The last promise runs](last-promise-runs.md), and [the other last checks](last-checks.md).
- [The promise runs that failed, played again](promise-runs-named.md), and [the chaos seeds that once failed](regressions.md).
- [Every change, by release](changes-in-full.md), with what each fix cost.
- [bugs/](bugs) has a file for each bug: how it showed, its cause, its cure, its test, and what the cure cost.
- [The failures at baa0000](failures-at-baa0000.md), where many of those began, and [the bugs that were found before that](bugs-found.md).
- [The tests that were replaced](tests-replaced.md), and [the reviews of them](tests-reviewed.md).
- [Reviewing the judges](reviewing-the-judges.md): which allowances the contract bears out, and the wrong answer that one hid.
- [Reviewing the tests again](reviewing-the-tests-again.md): what changed in the judges and the simulator as routes, transfers and the target came.
- [The last reading of the judges](last-reading-of-judges.md): each change since de916af3 that allows more, and the sentence that allows it.
- [A review of the tests that the cures changed](reviewing-the-cures-tests.md): no judge hides a wrong answer; two promises got weaker, and two late cases need marks.
