# Every change, by release

[The changelog](../CHANGELOG.md) once listed each change and fix, and had grown to 40 kB. It now has only what users gain, and the steps of an upgrade.
These are its long lists, as they stood at 5256c82e. A block that *falls* here is one that is undone.

## After 12f1ce31

### Added

- A route may have [a least age](../docs/running/routes.md), such as `belay routes set --to CHAIN --min-age 12s`. A message is `too-young` until all that it depends on is posted, or that far below its own chain's head.
- A chain's key may set a level or an age for the routes to that chain, with `belay_setRoute`. It cannot lower what an operator has set.
- With `transactions.listen`, an agent keeps a transaction until its message is old enough.
- `belay exposure --to CHAIN` and `belay_threats` show whose rollback would reach one chain. `belay routes what-if` shows what each age would have stopped, and the wait that it adds.
- `belay incident NOTICE` and `belay_incident` tell how a cascade went. `belay_doubt_to_notice_seconds` and the alert `BelayLateNotice` show a notice that came after 10 s.
- A chain's agents share [one agreed record of each rebuild](../docs/using/rebuilds.md). `belay rebuild CHAIN` shows it, and `stop`, `start`, `cancel`, `close` and `retry` change it. Its methods are `belay_rebuildRecord`, `belay_setRebuildRecord` and `admin_setRebuildRecord`.
- Agents call validators over TLS, at `listen.agents`.
- `belay init` takes `--archive`, `--archive-endpoint`, `--archive-region`, `--archive-credentials` and `--index-budget-mb`.
- `belay doctor` fails a disk that is too small for the expiry window, and `belay status` warns of `disk-filling`.
- `admin_abandonChain` and `admin_readmitChain` take `after`, so that a delayed copy does nothing. Both clients send it.
- The Go client takes a dialler, `Options.Dial`, and `NewAdminWith` takes options.
- Meridian: `network.rebuild_speed`, `min_age` in `set_route`, `AGENTS=true scripts/chaos.sh`, and the workloads `heavy-blocks` and `target-*`. `scripts/measure.sh` also prints a run's course, and why it is invalid.
- Chains' nodes, admin credentials, `auto_halt` and `abandon_after` are [agreed settings](../docs/running/settings.md). `belay config get` prints them, and `belay config apply FILE [--dry-run]` has every voter test them and changes the whole cluster, with no restart.
- A chain's entry with `override: true` gives one validator nodes of its own. `belay status` lists each override, and says where the voters' files differ.
- `belay doctor` warns of a settlement node that calls its head finalized.
- `belay members invite` on a voter prints a `belay join` command, which sets up and runs a new validator. With `--replace` those two replace a voter, and no file is edited or copied. Its token works once, expires, and pins the cluster's authority.
- Validators renew their own certificates. For that and for tokens, `belay init` now gives each voter `ca-key.pem`. `belay certs reissue` makes a new authority after a theft.
- [A stream of blocks](../docs/using/following.md) gives one chain's blocks at a level, with undo, from a cursor that works on every validator: `belay_subscribe("blocks")`, `belay_blocks`, and `followLogs` in both clients. It causes no call to a node.
- `waitForLevel` takes a receipt's `block`, and then reads no node and serves a crowd from one call. In Go that is `AwaitBlock`, and on the wire `belay_awaitBlocks`.
- `examples/viem` has a relayer and an exchange's deposit watcher, which follow rollbacks and survive their own restarts.
- Meridian's `cluster.followers`, and chaos seeds from 700000, put streams of blocks before the judge.
- Meridian: with `network.engine_api`, derived chains seal through their real agents. `stock-peak-sealed.yaml` sets it.
- Meridian's report has `untouched_check_ms`: the checks that name no block which fell.

### Changed

- An unannounced rollback's notice waits for the chain's second new block, and for settlement. Validators take no agent's word that a block was never sent, and every rebuild stops the batcher.
- A log is invalid only once two validators have hashed its block alike, or a sole voter twice. Until then a mismatch gets retry, and `belay status` says `hashed-once` if that lasts.
- A block is finalized, and archived, only once it has been hashed twice. If that cannot be done while its chain is heard, the status says `awaits-hashing`. Meanwhile the block's report says that it waits for `hashing`.
- Notices allow for voters' clocks that are 2 s slow beside nodes that trail. A refutation takes about a second longer.
- Chains with only the `safe` and `finalized` tags, such as Arbitrum Nitro, are no longer supported.
- A derived chain's activation comes from its rollup nodes. While its fork has no date, its messages get retry, with the trouble `no-activation`.
- A derived block is credited to the block of settlement that has its batch. Its finality also needs the nodes' `finalized_l2`.
- A notice is told, and an act is acknowledged, only once the archive has it, unless the store is down. That costs one write. A start of the whole cluster waits until the store answers.
- `belay init` demands an archive, or `--no-archive`. With that it refuses an expiry window that exceeds the voters' budget.
- The pool's filter admits messages only while the node's blocks pass through `engine.listen`. No rebuild begins beside a sequencer whose blocks do not.
- A rebuilt chain stands still until its replacement block is posted, which adds `batcher.hold` and one batch's time to land. The record stays open until every agent has seen its end, or `belay rebuild forget` is run.
- On the Engine API, a message whose source block is in doubt waits in the pool for a later block.
- `belay chains add` refuses a chain that a restore may have lost, unless it had consumed no message by then.
- While the archive is down, `belay chains add`, `belay members skip` and a restart beside a dead voter wait. If most voters have moved or are skipped, the cluster starts only once all their former addresses refuse connections.
- Every validator goes by the strictest of the voters' `auto_halt`. An admin credential works only while most voters list it.
- `admin_setFailsafeEnabled(false)` lifts only what its own WebSocket has set, and `true` replies at once.
- With one of three voters dead, another's process may crash, and serves again as soon as it starts. A voter keeps a note in `/dev/shm` for that.
- Most stories run on a fake clock, and `BELAY_CLOCK=real` plays any on real processes. `make quick` leaves out whole runs, `test/e2e` and the heavy stories.
- After a deep rollback, validators hash published blocks first, and no longer repeat each other's. Second hashings, drafts, transfers and clients with no key give way.
- Hashing a log takes a third less without AVX-512. Checks cost less during a halt and in single calls with a key, and an agent's filter answers four times as many.
- A validator of over 12 chains takes 8 MB for each further one as it starts, and not in its first busy seconds.
- Meridian takes less CPU at the target, and more memory. A heavy run warms up for up to 30 s longer.
- `belay nodes`, `belay admins` and `belay chains add` change every validator from any one voter, and edit no file.
- Nodes' URLs and admin secrets are encrypted in the agreed log, in backups and in the archive.
- A restore adds a chain that its backup lacks by itself, if the restoring voter remembers it.
- `belay status` and the console show troubles that began together on several chains as one. Of more than 24 chains, the command lists those that need attention; `--all` lists everything. `belay_status` gains `summary`, and each node a `cause`.
- `belay init` asks many chains at once. Of more than 80 tests, `belay doctor` lists only the failures and warnings, unless given `--all`.
- `belay members skip` no longer starts a restored cluster. Leave that voter out of `voters` instead.
- A forged check of a large block waits for a second hashing of only its log, if the chain has an agent of this release. Whole second hashings wait until a burst is over.
- An agent keeps a block's receipts for up to a minute, until both validators have read them.
- A validator that is behind hashes no block ahead, and no longer asks the nodes for receipts because it is itself slow to read them.
- `belay_digest_logs_total` has the outcome `single_log`.
- A held check takes about 70 bytes, from 530, so a halt's checks fit in their budget. New checks are decided before those that were held.
- A check that rests on a chain whose timestamps have fallen behind causes no polls, and is held on the check stream as `unconfirmed`, even with *give back*. It is given back once another validator may know.
- A block that depends on one in doubt gets retry at once, where it could be valid for 5 ms more.
- Above 50,000 checks a second, a validator gathers them for up to 5 ms, and not 2.
- The Go client no longer stops sending while many batches each wait for one check, runs the callbacks of many held checks apart from new answers, and retries little while validators are overloaded.
- A key's single checks over HTTP, as a stock pool sends them, cost a validator about half as much. One of 4 cores answers 100,000 a second, with a p99 of 30 to 217 ms.
- An agent on the Engine API declares a block's links from its access lists and one receipt for each source, so a stock chain's rollback takes one notice. A notice lists such a block in `blocksUncounted` until its receipts have been read.
- That agent holds a block with messages, until 1.5 s after its timestamp at most, while the gate warns that the chain's own branch will fall.
- A forged message falls within milliseconds of its proof, as its blocks are read again during the wait.
- A chain's new branch that consumed from blocks which its own rollback undoes falls just after that notice, and not 3 s later.
- Between regions, a leader that is lost during a rollback or a halt is replaced two round trips sooner.
- The documents give placements across regions that keep checks within 50 ms, and `regions-near.yaml` measures one.
- `belay_status` encodes a status of 120 chains in 0.3 ms, from 1.4.
- Meridian keeps whole runs of `target.yaml` valid, starts them after 18 s, and judges them in half the time. It needs up to 30 GB for them.
- `scripts/measure.sh` shows freshness, consumption, retries and the simulator's own lateness for each span of a run.

### Fixed

Wrong answers:

- A node that trailed its chain, or froze with no true `block_time`, passed for a current one. One that imported old blocks ended a dead chain's abandon.
- A replica's low head or stay on a sibling, a rewind by way of a sibling, and a voter whose clocks stood still each undid a sound block. A chain whose nodes froze on a sibling was sent back for nothing.
- A sequencer's node that restarted on an old sibling undid the blocks above it. A sole voter that had been suspended answered by its old readings.
- One faulty processor made real logs invalid. A flipped bit in an old block's timestamp, or in the block number of a message that waits, undid a sound block.
- An op-node's sync, or one wrong field of its status, finalized a block that had no batch.
- A posted block of a derived chain was rolled back while its op-node was reading its batch, or when its node had lost it.
- A restore that had lost a chain made finalized blocks invalid, or finalized an invalid one.
- `auto_halt` counted a cascade twice, or missed one that came in two notices.
- An announcement's reply named a notice that had replaced nothing.

Losses:

- The index's budget, or a low disk, deleted the last copy of unexpired logs.
- A dead chain's logs were lost if no disk took them, and its archived logs after `restore --copy none`.
- An undone block's transactions were lost by a restore from an earlier backup.
- A slow store, or one that refused one voter's writes, lost notices that had been told, and snapshots of the voters' machines served while it was down.
- A restored cluster ignored a later backup's takeover, and a former admin secret could stop a cluster.

The agent:

- A rebuild could start a second sequencer, let the invalid block be posted, or leave its chain stopped.
- The batcher got a block before `batcher.hold` had passed, just after the agent's start or while its chain flapped.
- A late forkchoice undid a sound block.
- A batch of the old branch that landed late undid the rebuilt one. A late stop left the batcher or a conductor stopped.
- Rebuilds stalled beside an op-node with `--l2.follow.source`, and over 32 blocks with `engine.plain_geth`.
- A block that lost its messages on the Engine API kept its refunds of gas.
- Rebuilds failed on go-ethereum after Amsterdam, and with a batcher that stops twice with no error, as Base's does.

Stalls:

- A stalled or closed reader of standard error held up a validator or an agent. `/readyz` now fails while the agreed log is not being applied.
- A forgery of a block beyond an idle chain's head was not refuted by a posted block that ruled it out.
- A check of an old message could get `not-indexed` because a spare node hung.
- After a restore, a chain stalled on a conflict that lay below two posted rivals.
- A revoked admin secret never works again. A restore or an old disk keeps the later settings if any voter remembers them.
- A plain rollback no longer accuses the chain's nodes of being broken into.
- A fork that adds a field to a node's headers stops nothing if the node serves `debug_getRawHeader`. Otherwise the status names the cause.
- `belay init` and `belay doctor` work behind a proxy that closes each connection, such as HAProxy with `option httpclose`.
- `voters` in a file need not be kept up to date, while it names a present voter and two or more are left. A removed voter that is still listed no longer stops a restart, and an old disk waits for voters that were added since.
- Damage to an open file of the record of transfers no longer ends its validator.
- A notice is pushed to sequencers before watchers and held checks hear of it.
- A flood of checks of old messages no longer has a segment read for each, or asks the peers without end.
- A forged message falls in time though its source replaces the named block twice a second. It could take 12 s.
- A posted block no longer waits for ever with a consumer on which it depends, if a later batch has its sibling.
- A chain that is seen off a block before that block's batch is agreed is sent back up to one block of settlement sooner.
- A message is not refuted by a block that came after its consumer, until settlement is read as of that block. A chain that posted a block and left it unseen could make a sound consumer fall.
- A long version no longer widens the console on a phone.

## 12f1ce31

### Added

- **[An agent](../docs/using/agent.md) and [derived chains](../docs/using/derived-chains.md),** so that [a stock OP Stack rollup](../docs/using/op-stack.md) reaches every level with no change to its code.
- **Cascades in milliseconds,** when a chain or its agent says that the dropped blocks were never sent.
- **[Routes](../docs/running/routes.md):** a least level, or a halt, for the messages from one chain to another.
- **[A record of transfers](../docs/using/transfers.md),** which says whether a message was delivered, and which transactions were undone.
- **For clients:** [a binary check stream](../docs/using/check-stream.md), a subscription to heads, waiting for a transaction's level, [more help for sequencers](../docs/using/integration.md#a-sequencer), and a TypeScript client that packs. It needs viem as a peer dependency.
- **For operators:** [credentials with roles, and a record of acts](../docs/running/admins.md); [Kubernetes manifests, and secrets from the environment](../docs/running/deployment.md); [HTTP headers for hosted providers](../docs/running/operations.md#hosted-providers); chains' names in commands and JSON-RPC calls; and the last known state when there is no quorum.
- **For recovery:** [a copy of the agreed log in the archive](../docs/running/archive.md#the-copy-of-the-agreed-log), notices that stay readable after a restore, [restarting a voter while another is dead](../docs/running/members.md#restarts-and-lost-disks), and rolling upgrades from this release on.

### Changed

- **Only proof makes a block invalid.** A rate limit, a restarted node or a stale one now gives retry. A real rollback that looks the same [waits until its chain builds, posts or announces](../docs/guarantees/known-issues.md).
- A block that consumes a log after its rollback's notice gets retry until the source has rebuilt that far. It used to fall after 8 s. It falls at once if it was declared with `nextNotice`.
- An announcement rolls its blocks back even if the chain returns to them, unless it has built on the last.
- An abandon spares blocks that need only the chain's posted logs. After every voter has restarted, a forced abandon is refused until settlement has been read.
- A node counts as frozen only after at least 8 s. An idle chain's unposted blocks get retry once its sequencer's node has been unheard for 8 s.
- After 8 s without settlement, finalized logs get retry too, and `belay_gate` is closed.
- After a restore, `supervisor_syncStatus` says retry until every chain has caught up. `restore` refuses while a running voter has a later log.
- A voter with a full disk stays up, and is not ready. A leader that falls silent during a rollback or a halt is replaced within a few round trips.
- [Two voters hold each old log](../docs/running/archive.md), so a validator with an empty disk answers at once. A check waits up to a second for an old log, even with no `wait`.
- `belay status` says `slow-commits` when the voters take seconds to commit, as on a stalled disk.
- Both clients limit their retries, and Belay backs off from a node that refuses calls as too many.
- A validator takes 8 MB more for each chain beyond 12. With over 53 chains, `limits.memory_mb` is larger by default.
- The release archive has the documents. Its programs are in `bin`, and `belay` links there.

### Fixed since 659892ff

[Some bugs are still open](../README.md#known-issues).

| Fix | What it costs |
|---|---|
| No block counts as unposted because settlement or the op-nodes are silent, overdue or on a dropped branch. | Its notice waits until they are read. Checks get retry meanwhile. |
| A derived chain is known only by its nodes. No block without a batch, and no replaced one, is finalized. | It cannot be abandoned. A cross-safe check waits for its nodes. With only tags, cross-safe comes with finality. |
| Checks and refutations share one test of proof, so sound consumers do not fall by a doomed block, or by one that is due to be judged afresh. | Such a notice waits for the sources' nodes. |
| A restore undoes no sound derived block, and hides no rebuild. A chain that is added again keeps its terms. | `belay_gate` says retry until the nodes have shown how much was safe. |
| No message is valid in an activation block, on a retired chain's new blocks, after an acknowledged announcement, or between a notice and its automatic halt. `abandon_after` does not end early. | A retired chain's block that is rolled back stays halted, even if it returns. |
| Readings from before a suspension, and old blocks from a node that is catching up, do not count as fresh. | |
| No log displaces one with later halts, acts or notices. Voters that know of a loss do not serve. | They wait for an operator. A start waits up to 5 s for a store that is down. |
| The log's copy counts only once a restore could read it, and is written again if the store loses it. | A halt's reply, and a route's, waits for the archive, unless that has failed for a second. The halt acts at once. A restore fails after 10 s beside a silent store. |
| A dropped takeover leaves no two clusters serving. | A takeover counts only once it is final. |
| The last copy of a log outlasts a change of members, a shortage of disk space and an old rollback. | `/readyz` waits for a new disk's whole share. The index leaves up to 1 GiB more free. |
| One full, read-only or damaged disk costs no more than a dead voter. It stops no start of all, and no clean restart of another once all are upgraded. | |
| Nested JSON and one chain's blocks take bounded memory. | JSON may be 32 deep. Messages beyond about a million of one timestamp wait. |
| A paused or slow agent undoes no sound block, and publishes none after a halt. All agents build the same replacement. | No head moves beside a node that takes over about a second a call. A chain whose node loses blocks during a rebuild stays stopped until it has them again, or the first is voided. |
| The clients announce and declare only what they know, report a change as done, not done or unknown, and leave a validator that cannot answer. | `AnnounceLost` may wait for settlement. |
| A removed credential loses its WebSockets. The `halt` role cannot pass its limit, or turn `auto_halt` off. No URL's key reaches the status or the log. | The keys of Belay's own halts are refused. |
| `auto_halt` counts each rollback once. Reports call no dropped batch posted, and no halt hides a message's fate. A configuration that is ignored shows in the status. | `belay_exposures` says retry while settlement is unheard. |
| A rewind by way of a sibling does not undo its target. A dropped log gets retry at once after its announcement, though replicas keep it. | An unannounced rollback of several blocks waits for its second new block. |
| A cut-off node with no `block_time` refutes nothing. A validator learns from timestamps that its clocks stood still. | A forgery of an idle chain's unposted block waits for its next block or batch. With a fast wall clock, a start waits for two of settlement's blocks. Timestamps that leap ahead can make a rollback wait for settlement's next block. |
| A derived chain's unseen rival, returning block or execution-layer sync gives no false level. A retired one that leaves a finalized block causes a halt. | A cross-safe block gets retry while too few nodes call it safe, as in a reset. |
| A retirement after a restore loses no finalized log. `belay_gate` gives the rebuild of a block that is known only from its batch. | That retirement is refused until the chain's batches are taken. A derived chain cannot be retired in mid-upgrade. |
| Notices are no longer late beside posted siblings, an early declaration, a rival after a low head, 64 announcements, half-open connections, or a forgery far beyond its source's head. Receipts that take over a minute, or that a WebSocket refuses as too big, are read. | |
| A voter that rejoins erases no halt. Copies of most voters' folders do not start by themselves on Linux. A loss that shows late makes the notices' numbers leap. A backup's holder cannot forge the log's copy. | If the returning log holds more, every chain is halted, and that log is kept in `data/displaced`. |
| A throttled node does not stop the record of transfers, and a restore keeps the transactions of undone and unfinalized blocks. A chain that forges cannot flood its source's nodes. Vast batches stop neither `restore` nor `chains add`. | A backup grows by up to half of `transfers_budget_mb`, in plain use too. A chain that forges much may have a block refuted 5 s later. |
| No agent replaces a block whose batch may be on its way. A rebuild outlasts an election, a silent conductor or batcher, a dropped batch and a full disk. | A crash while the agent's disk fails leaves programs stopped. |
| The agent leaves a half-open WebSocket, and its failsafe outlasts broken connections. The clients wait for a slower validator that is not paused. | A pool that connects anew for each poll has the failsafe on for 31 polls. |
| A credential that most voters have dropped works at none. `belay status` warns if their credentials differ. | A change may wait a second for their word. If one voter of three has dropped a credential and another is down, it cannot even halt. |
| Silent or retired chains do not change `auto_halt`'s count. `belay_block` gives no final block a false number. | A hash that only a batch names may get retry. Ask by number. |
| A revoked credential works at no reader, and comes back with no new voter. It takes no backup, skips no voter and founds no cluster at a validator that has just returned. | Those may wait a second. A new voter must have the admin secret. |
| One flipped bit makes no real log invalid, as each fingerprint is computed twice. | Reading a log takes about a quarter more processor time. |
| An execution-layer sync that no validator watched finalizes no unposted block. A sibling that nobody watched is only a doubt. | After a restore or a long outage, a derived chain may wait for its next batch, with `no-safe-head` in the status. That sibling's notice waits for a block. |
| A late head, or a step back, does not thaw a frozen node. A sibling of the posted head keeps no dropped log valid. A low head delays no posted rival's notice. | A chain that catches up from far behind gets retry for its unposted logs meanwhile, and if it is derived, for posted ones too. The status says `in-doubt`. |
| A restore brings back no revoked key, withdrawn secret or unsigned copy unasked. `--new-anchor` refuses a chain whose blocks would fall. | A revocation's reply waits for the archive, as a halt's does. `--new-anchor` reads every block above the anchor, which can take hours, and refuses while the chain's nodes are behind settlement. |
| No voter leaves with a log's last copy beside a disk or a budget that stays too small. A running voter can be replaced while the history is being filled. Validators become ready beside a hole in it. | In a cluster that is short of room, a voter with older logs cannot leave until some disk has room. A dead one needs `--disk-lost`. |
| Two validators keep spare copies of a large block's transactions. | Up to 2 MB/s more of copying and writing, within the same budget. |
| With no active sequencer, a standby's agent stops the batcher. A replica's agent catches up after a restore. Conductors that were paused in mid-handover are resumed. Tiny pushed frames take bounded memory. A revoked `belay.key` shows in the status. | That batcher stays stopped while Belay cannot be asked. If Belay does not read the next sequencer's node, or that standby's host is lost, call `admin_startBatcher`. |
| An agent starts no sequencer that another has overtaken, and nothing on a block that a restore has yet to judge. | With no conductors, a repaired chain stays stopped while Belay cannot be asked. |
| Both clients call a refused change refused. A TypeScript follower that polls gets -32010 when the notices' numbers leap. | A refusal can take one more attempt's time, and a poll one more call. |
