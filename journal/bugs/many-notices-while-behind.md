# While validators are behind, a shallow rollback takes seconds and many notices

**Open.** It has no test.

**Who found it.** A model, in [runs on separate machines](../target-over-links.md).

**How it showed.** At the target, with blocks 3 to 7 s behind, a rollback of one block took 8.5 s, and one took 13 notices. With 600 chains the worst took 0.9 s, and one took 20 notices. With 1,200 it was 5.8 s, and 34.
The deep rollbacks of those runs took under 0.7 s, but for one of 2.4 s with 1,200 chains. At twice the target, *cascade* was broken. No notice was wrong.

**The cause** was not traced. Probably the dropped block's consumers had not yet been read or declared, so each fell by a notice of its own as it was digested.

**The case.** `workloads/many-chains.yaml` with 600 chains and no readers. Look at the rollback at 36.2 s.
