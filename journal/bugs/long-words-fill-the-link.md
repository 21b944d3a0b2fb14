# Peers' words filled a thin link, and kept the log slow

**Who found it.** A model that was drawing thin links in the simulation. It is a lead, and was not shown on real processes.

**How it showed.** Six validators had links of 9 Mbit/s, and settlement had blocks of 250 ms. Replies to `/word` took 70% of every link, 14 s after the fault had ended. A cascade missed its 10 s.

**The cause.** A word names each block of settlement that has been read and that the log lacks, twice. While there is any, each peer is asked twenty times a second. With a slow log a word grew from 2 to 15 kB.

**The cure.** After a long word, a peer rests for as long as keeps it to about 30 kB a second. That is 500 ms at most, or 200 ms while a notice waits, since a word counts for only 1 s.

**Test.** `TestAPeerWhoseWordIsLongIsAskedLessOftenButBeforeThatIsOld`.

**The seed still failed.** It was 6000094. In the 12 s after its fault, all words took 2.8 MB/s without the cure and 1.0 with it, of links that carry 6.6 in all. Both runs broke *recovery* at 60 s, with the log about 40 blocks of settlement behind. Why it stays behind was not traced.

**A try that showed no gain.** [Passing on only once what several peers say alike](../experiments/distinct-words.patch) left 1.4 MB/s, in one run, which broke *cascade*.

**Cost.** While settlement's blocks wait for the log, an unannounced rollback's notice can be 150 ms later.

**A second cure.** Most of a block's entry is the 16 blocks that lead to it, which the next entry repeats. So a word that names several blocks is compressed, for an asker that says that it takes that. Earlier releases do not.
The test is `TestAnAnswerIsCompressedOnlyForAnAskerThatTakesIt`. Its gain in that seed was not measured, as the seed no longer draws that run. A word still grows with the backlog, up to 256 blocks.

With the later work on overload, 130 seeds from 6000000 had no violation. At 62735a4c, one of 90 had: 6000078, in which a follower trailed a leader whose link stayed full. That was not traced, and draws another run now.

A seed draws another run after any change. Look for it with `make simulate SEED=6000000 SEEDS=1000`. A trace says how full each link is.
