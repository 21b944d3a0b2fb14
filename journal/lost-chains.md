# Chains that a restore has lost

## The problem

A chain that was added after the backup is not in the restored log. Belay trusts all that is below a chain's anchor, and judges all that is above it, so the chain's finalized answers depend on that anchor. Four tests on real processes gave a wrong one:

| Bug | With no note of the anchor | Result |
|---|---|---|
| low-anchor | The operator wrote a lower anchor in the configuration. | A finalized block became invalid. |
| a high anchor | The operator wrote a higher one. | An invalid block was finalized. |
| both-behind | `--new-anchor` read the chain's history, while its nodes and settlement's were both behind. | A finalized block became invalid. |
| a forgotten chain | The operator confirmed without the chain. No flag or file was wrong. | Its finalized consumers became invalid. |

A model that reviewed the known issues found the second and the fourth.

## Options

None was timed, as none is on a path that checks take.

| Option | Why not |
|---|---|
| Post each added chain's anchor on settlement, and add it once that is final. A restored cluster meets that log. | It is the only one that needs no surviving record. But each `chains add` would take a transaction and 15 minutes, which breaks its callers. Chains that earlier releases added have no such log, so they would need the notes anyway. |
| Keep `--new-anchor`, and bound its reading by the time of the restore. | It reads only above the new anchor. The old one may be lower still, if the chain had posted little when it was added, so only a reading from genesis is sound. Nodes prune that. |
| Sign each chain's entry in the configuration with the cluster's key. | It is a second kind of note, and 12f1ce31 would refuse the field during an upgrade. |
| After a restore, refuse for ever each chain that is older than it. | One recovery with no archive would bar every existing rollup. |
| **Believe only Belay's own notes, and wait where a chain may be lost.** | Taken. |

## The design

- An anchor comes from the log, or from a validator's `belay.yaml.memory.chains`. A configuration only shows that a chain may be missing. `--new-anchor` and its reading are deleted, which is about 260 lines.
- The confirmation notes the time. A block that is no later, or that may have been finalized, is not refuted for an unknown chain. It waits, and the status says how to end that. The second condition reads no clock.
- No new chain is added until every chain has finalized past that time. A consumer that waits keeps its chain from that, so a lost chain which anything consumed from cannot come back as a new one. After that time a new anchor is no lower than any old one.
- `chains add` is acknowledged only once the archive has it, as [every act is](log-copy.md#a-notice-waits-for-the-store). So a cluster with an archive needs none of this.

A first design let a noted chain be added after the confirmation too. It would have missed the steps by which a restored chain catches up, and shown lower finalized heads. The operator recovers again instead.

## What it costs

- If every note is lost and other chains have consumed from the lost one, only a new cluster goes on.
- A block with a forged chain ID that was on its chain at the confirmation needs a void.
- A new chain waits for about one finality delay after a restore, and for as long as any chain stands still and is not retired.

## A lost chain that seems new

That design left one wrong answer. A lost chain that nothing consumed from could later be added as a new one, and an invalid block that it had kept was then trusted. Two questions end that.

**May this chain be a lost one?** The archive is told of each chain before the log is, by an empty object. The log's copy is not enough, as the store may go down just as a chain is added.
So after a restore from the archive's latest copy, only a chain with such an object may be lost. The confirmation puts those in the log. The first version listed them at each `chains add`, and a second model added a lost chain after a move to a new bucket. After any other restore, any chain may be, and the core remembers that for good.

**Does its anchor matter?** A block that consumes nothing is sound whether it is trusted or judged. So such a chain is added if it had consumed nothing by the confirmation, and its anchor is later than that. Otherwise it is refused.

| Option | Why not |
|---|---|
| A log on settlement for each added chain | As above: a transaction and 15 minutes for every cluster, and no help for chains that earlier releases added. |
| Refuse every chain that is older than such a restore | It is simpler by 70 lines. But a cluster with no archive that had only replaced its takeover secret could then add no existing rollup. |
| Read every such chain, after any restore | It needs no object and no mark in the core. But a real chain's nodes have pruned its early receipts, so a cluster with an archive would be refused too. |
| Take the operator's word that the cluster never had it | That is the guess which went wrong. |

**The cost.** `chains add` says retry while the store is down. After a restore that went without the archive's latest copy, it reads a chain from its genesis. If that has consumed a message, or its nodes have pruned, only its note or a new cluster helps.

**What stays.** A void is lost with the log, on any chain, and so is a block's declaration of its links. If the chain has kept that block, it may be finalized. That is no-archive: every disk and bucket that held the act is lost.

**Tests.** `cmd/belay/lost_chains_test.go`, `test/stories/restore_lost_chain_test.go`.
