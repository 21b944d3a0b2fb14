# Declared links

**The problem.** A block can fall with its source only once Belay knows what it consumes. That came from the digest, which needs the block's receipts:
85 MB for the busiest chain of `real-peak.yaml`. So a rollback 150 ms after a block waited for the largest consumer's receipts, and took a second notice.

**The choice** was between waiting for the digest, and letting the sequencer say what it consumes as it seals. Both are in the code, since a sequencer
that tells Belay nothing must still be told. These are the worst cascades of single runs between machines ([which](performance-to-de916af3.md#the-machines)):

| | Waiting for the digest | With declared links (d63061a) |
|---|---|---|
| `real-peak.yaml`, healthy | 410, 473, 581, 622, 701, 722, 763 ms; 2 notices | **19 to 46 ms; 1 notice** |
| `real-scale.yaml`, healthy | 2,972 and 4,002 ms; up to 7 notices | **72 to 102 ms; 1 notice** |
| `many-chains.yaml` | 1,484 ms; 14 notices | 1,987 ms; 23 notices |

The builds in the first column also differ in [how they fetch](bursts.md). At 1,200 chains it did not help. There the shallow rollback comes 200 ms after 1,200 blocks and a settlement
block with 18,000 hashes. My guess is that most declarations are still on their way then, and that each one which finds its source fallen makes a notice of its own.

**How it works.** The core already took a digest in pieces, each of which only adds links. A declaration is such a piece, so the cascade needed no new rule.
The validator holds the declaration until its block is agreed, and appends it along with other digests. It used to reply at once, lest the client take it
for a slow one. That [lost declarations](bugs/d-lost-declaration.md), so it now records them ahead of their blocks, and replies after that.

**What a lie can do.** A link only lowers cuts, so a false one harms the declared block and its consumers, which the sequencer could have rolled back anyway.
The declared links lapse once the block is posted, or once digests have matched all of its messages, so the harm ends there.

**Links name hashes.** A block number would do for most, and the sequencer would not have to wait for a source of its own timestamp. But if that source has just been replaced,
the number means one block to the sequencer and another to Belay, and a sound block would be invalid for ever. For the same reason a link to a block that has
already fallen is left to the digest: the log may have reappeared. If it proves false, [the source's nodes decide](bugs/d-false-declaration.md).

**What it broke.** Blocks now fell before anyone had begun to fetch them. Checks still ask about their logs, so all twelve validators fetched each for itself,
and checks took a second. A large block now stays with its digester for 5 s, whatever becomes of it (032085c).

**How it is tested.** By `go test ./internal/safety ./test/stories -run Declar`, and by the judge in every workload and chaos seed with `announce_rewinds`. The core's model and
the simulation of whole clusters have true and false declarations. The audit declares only blocks that were made up.
